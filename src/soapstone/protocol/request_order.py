"""Makes a request apply at most once, and never after a later one, without any clock.

A job's record and the registry each count the requests that were decided on them. Every attempt
carries its request's id and the count that it expects, and applies only at that count. So an
attempt that expects N can only become request N + 1, and any later request invalidates it. The
stored ids tell a repeated attempt whether an earlier one has applied.

A restore of the metadata can lower a count, but it also ends the term. So clients see each count
with a random offset of the term, and no attempt applies in another term than its count is from.
"""

import secrets
from typing import NamedTuple, Protocol

import msgspec

REQUEST_ID_HEADER = "Soapstone-Request-Id"
REQUEST_COUNT_HEADER = "Soapstone-Request-Count"
NOT_APPLIED_STATUS = 409
OUTCOME_UNKNOWN_STATUS = 410
RECENT_ID_COUNT = 64
# A count with its offset is below 2^53, so that every JSON decoder keeps it exact.
_OFFSET_UNIT = 2**32
_OFFSET_COUNT = 2**20


class Attempt(NamedTuple):
    """One transmission of the request `request_id`, which applies only at `request_count`."""

    request_id: str
    request_count: int


class RequestLog(Protocol):
    """The requests that have applied to a job or to the registry.

    `request_ids` has the last `RECENT_ID_COUNT` of `request_count` requests. A request that was
    refused, or that had no id, has the empty id.
    """

    @property
    def request_count(self) -> int: ...

    @property
    def request_ids(self) -> tuple[str, ...]: ...


class CountMismatch(msgspec.Struct, frozen=True):
    """The body of a response to an attempt that expects another count than `request_count`."""

    error: str
    request_count: int


class CountMismatchError(Exception):
    """An attempt was not applied. The response has `status` and `body`."""

    def __init__(self, status: int, body: CountMismatch) -> None:
        super().__init__(body.error)
        self.status = status
        self.body = body


def choose_count_offset() -> int:
    """Return the offset of a new term. It is positive, so no attempt applies at the count 0."""
    return (1 + secrets.randbelow(_OFFSET_COUNT)) * _OFFSET_UNIT


def check_attempt(log: RequestLog, attempt: Attempt | None, count_offset: int) -> bool:
    """Return True if `attempt` may apply now, and False if its request has applied before.

    Otherwise raise CountMismatchError. None stands for a request without an id, which applies.
    """
    if attempt is None:
        return True
    if attempt.request_id in log.request_ids:
        return False
    count = count_offset + log.request_count
    if attempt.request_count == count:
        return True
    later_count = log.request_count - attempt.request_count % _OFFSET_UNIT
    message = f"{REQUEST_COUNT_HEADER} is {attempt.request_count}, not {count}"
    if attempt.request_count == 0 or 0 <= later_count <= RECENT_ID_COUNT:
        status = NOT_APPLIED_STATUS
        outcome = "the request has not applied"
    else:
        status = OUTCOME_UNKNOWN_STATUS
        outcome = "an earlier attempt may have applied"
    raise CountMismatchError(status, CountMismatch(f"{message}; {outcome}", count))


def append_request(log: RequestLog, request_id: str) -> dict[str, object]:
    """Return the fields of `log` after one more request."""
    request_ids = (*log.request_ids, request_id)[-RECENT_ID_COUNT:]
    return {"request_count": log.request_count + 1, "request_ids": request_ids}
