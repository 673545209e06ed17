"""Applies the command of a request at most once, in order, and only while it is authorized.

No other task runs between the checks, the command and the recording of the request's id, so the
last two share one write.
"""

import re
from collections.abc import Callable

from aiohttp import web

from soapstone.controller.http.authorization import check_authorization
from soapstone.controller.http.redaction import redact_error
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.term.active import ActiveController
from soapstone.protocol.api import API_PREFIX
from soapstone.protocol.identity import hash_bytes
from soapstone.protocol.request_order import (
    REQUEST_COUNT_HEADER,
    REQUEST_ID_HEADER,
    Attempt,
    RequestLog,
    append_request,
    check_attempt,
)
from soapstone.spec.errors import InputError

MAX_REFUSAL_COUNT = 64
MAX_REFUSAL_LENGTH = 200

_REQUEST_ID = re.compile(r"[A-Za-z0-9_-]{1,36}")
_REQUEST_COUNT = re.compile(r"[0-9]{1,18}")


def check_request(active: ActiveController, request: web.Request, log: RequestLog) -> bool:
    """Return whether `request` has yet to apply to `log`. Raise if it may not apply now."""
    check_authorization(active, request)
    return check_attempt(log, _parse_attempt(request), active.request_count_offset)


def apply_job_command(
    active: ActiveController,
    request: web.Request,
    machine: JobMachine,
    command: Callable[[], object],
) -> None:
    """Call `command`, which changes the record of `machine`, unless `request` has applied."""
    writer = machine.writer
    if check_request(active, request, writer.desired):
        _run_command(
            request, command, lambda key: writer.update(**append_request(writer.desired, key))
        )


async def apply_registry_command(
    active: ActiveController,
    request: web.Request,
    command: Callable[[], object],
) -> None:
    """Call `command`, which changes the registry, unless `request` has applied. Then confirm."""
    queue = active.coordinator.queue
    if check_request(active, request, queue.registry):
        _run_command(
            request,
            command,
            lambda key: queue.update_registry(**append_request(queue.registry, key)),
        )
    await active.confirm_registry()
    if request.path.startswith(f"{API_PREFIX}/users/"):
        version = active.read_grants.publish_grants()
        await active.wait_until(lambda: active.read_grants.is_applied(version))


def record_refusal(
    active: ActiveController, request: web.Request, job_id: str, error: Exception
) -> None:
    """Keep delayed attempts of the submission `request`, which `error` refuses, from applying.

    A job that does not exist has no request log.
    """
    queue = active.coordinator.queue
    key = _get_refusal_key(request, job_id)
    if key is not None and key not in queue.registry.refused_submissions:
        text = error.text if isinstance(error, web.HTTPException) else str(error)
        reason = redact_error(None, request, text or "").encode(errors="replace").decode()
        refusals = [*queue.registry.refused_submissions.items(), (key, reason[:MAX_REFUSAL_LENGTH])]
        queue.update_registry(refused_submissions=dict(refusals[-MAX_REFUSAL_COUNT:]))


def check_not_refused(active: ActiveController, request: web.Request, job_id: str) -> None:
    """Raise InputError if `record_refusal` was called for another attempt of `request`."""
    refusals = active.coordinator.queue.registry.refused_submissions
    if (key := _get_refusal_key(request, job_id)) is not None and key in refusals:
        raise InputError(f"an earlier attempt of this submission was refused: {refusals[key]}")


def _get_refusal_key(request: web.Request, job_id: str) -> str | None:
    request_id = request.headers.get(REQUEST_ID_HEADER)
    return hash_bytes(ascii((job_id, request_id)).encode()) if request_id else None


def _run_command(
    request: web.Request, command: Callable[[], object], record_request: Callable[[str], None]
) -> None:
    """Call `command`, and enter `request` in the request log.

    A refusal and a command without effect count too, so that no delayed attempt applies.
    """
    try:
        command()
    except (InputError, web.HTTPException):
        record_request("")
        raise
    record_request(request.headers.get(REQUEST_ID_HEADER, ""))


def _parse_attempt(request: web.Request) -> Attempt | None:
    if (request_id := request.headers.get(REQUEST_ID_HEADER)) is None:
        return None
    count = request.headers.get(REQUEST_COUNT_HEADER, "0")
    for name, value, pattern in (
        (REQUEST_ID_HEADER, request_id, _REQUEST_ID),
        (REQUEST_COUNT_HEADER, count, _REQUEST_COUNT),
    ):
        if not pattern.fullmatch(value):
            raise InputError(f"header {name}: {value!r} does not match {pattern.pattern}")
    return Attempt(request_id, int(count))
