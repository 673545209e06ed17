"""Decodes the requests that have a job.

A large one is decoded in a thread, once for all of its repetitions that arrive meanwhile.
"""

import asyncio
import weakref
from collections.abc import Callable
from functools import partial
from typing import NamedTuple, TypeVar

import msgspec
from aiohttp import web

from soapstone.controller.shared_calls import compute_in_thread
from soapstone.controller.term.active import ActiveController
from soapstone.protocol import api
from soapstone.protocol.file_lists import decode_specification, decode_submission
from soapstone.protocol.identity import hash_bytes
from soapstone.spec.errors import InputError
from soapstone.spec.size_limits import MAX_CONFIG_BYTES, check_size

T = TypeVar("T")

# By the id of a live request, which is not hashable. Its handler may be repeated.
_bodies: dict[int, "JobBody"] = {}


class JobBody(NamedTuple):
    """The job of a request, with its `submission` if it is one. Repetitions have the same `key`."""

    specification: api.Specification
    submission: api.Submission | None
    key: str


class _RawModel(msgspec.Struct):
    config: msgspec.Raw = msgspec.Raw()
    base_config: msgspec.Raw = msgspec.Raw()


class _RawJob(msgspec.Struct):
    model: _RawModel


class _RawBody(msgspec.Struct):
    """A `Submission` has `specification`, and a `Specification` has `job`."""

    specification: "_RawBody | None" = None
    job: _RawJob | None = None


def decode_body(body: bytes, decode: Callable[[bytes], T]) -> T:
    """Return `decode(body)`, or raise InputError."""
    try:
        return decode(body)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"invalid request body: {error}") from error


async def read_job_body(
    active: ActiveController, request: web.Request, is_submission: bool = False
) -> JobBody:
    """Decode the body of `request` as a `Specification`, or as a `Submission`."""
    body = await request.read()
    if len(body) <= api.MAX_SMALL_REQUEST_BYTES:
        return decode_body(body, partial(_decode_job, hash_bytes(body), is_submission))
    if id(request) not in _bodies:
        key = await asyncio.to_thread(hash_bytes, body)
        decode = partial(decode_body, body, partial(_decode_job, key, is_submission))
        _bodies[id(request)] = await active.job_calls.await_result(
            ("body", key, is_submission), partial(compute_in_thread, decode)
        )
        weakref.finalize(request, _bodies.pop, id(request))
    return _bodies[id(request)]


def _decode_job(key: str, is_submission: bool, body: bytes) -> JobBody:
    _check_config_sizes(body)
    if not is_submission:
        return JobBody(decode_specification(body, "json"), None, key)
    submission = decode_submission(body)
    return JobBody(submission.specification, submission, key)


def _check_config_sizes(body: bytes) -> None:
    """Refuse a large config before it is decoded: millions of small lists take seconds."""
    if len(body) > MAX_CONFIG_BYTES:
        raw = msgspec.json.decode(body, type=_RawBody)
        if (job := (raw.specification or raw).job) is not None:
            for name, config in msgspec.structs.asdict(job.model).items():
                check_size(f"model.{name}", len(config), MAX_CONFIG_BYTES, "bytes of JSON")
