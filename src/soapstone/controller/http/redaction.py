"""Keeps the credentials in a job's URLs from users other than its owner and operators."""

import asyncio
import re

from aiohttp import web

from soapstone.controller.active import ActiveController
from soapstone.controller.http.authorization import authenticate_user, check_owner
from soapstone.controller.queue import accounts
from soapstone.protocol import api

# The patterns match within one JSON string, and keep its escape sequences whole.
_STRING_FROM_URL = re.compile(rb'://(?:[^"\\]++|\\.)*+')
_USER_INFO = re.compile(rb'://(?:[^/?"\\]|\\.)*@')
# A query ends at a space, unless the next word has further parameters.
_QUERY = re.compile(rb'\?(?:[^ "\\]++|\\.| (?=(?:[^ "&\\]|\\.)*+&))++')


async def redact_response(
    active: ActiveController, request: web.Request, path: str, response: web.Response
) -> web.Response:
    """Return `response` of the route `path`, without credentials that its user may not read.

    Only a job's owner and operators get an answer to other methods than GET, or from `/backup`.
    """
    body = response.body
    if request.method != "GET" or path == "/backup" or not isinstance(body, bytes):
        return response
    if b"://" in body and not await _may_read_credentials(active, request, path):
        is_small = len(body) <= api.MAX_SMALL_REQUEST_BYTES
        response.body = (
            redact_urls(body) if is_small else await asyncio.to_thread(redact_urls, body)
        )
    return response


def redact_urls(body: bytes) -> bytes:
    """Return the JSON `body` without the user information and query strings of its URLs."""
    return _STRING_FROM_URL.sub(_redact_string, body)


def _redact_string(match: re.Match[bytes]) -> bytes:
    return _QUERY.sub(b"?REDACTED", _USER_INFO.sub(b"://REDACTED@", match[0]))


async def _may_read_credentials(active: ActiveController, request: web.Request, path: str) -> bool:
    user = authenticate_user(active, request)
    if path != "/jobs/{job_id}/specification":
        return accounts.is_operator(active.coordinator.queue.registry, user)
    try:
        await check_owner(active, user, request.match_info["job_id"])
    except web.HTTPForbidden:
        return False
    return True
