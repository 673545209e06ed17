"""Keeps the credentials in a job's URLs from users other than its owner and operators."""

import asyncio
import json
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

    Only a backup's owner and operators get an answer from `/backup`.
    """
    body = response.body
    if path == "/backup" or not isinstance(body, bytes):
        return response
    if b"://" in body and not await _may_read_credentials(active, request, path):
        is_small = len(body) <= api.MAX_SMALL_REQUEST_BYTES
        response.body = (
            redact_urls(body) if is_small else await asyncio.to_thread(redact_urls, body)
        )
    return response


def redact_error(active: ActiveController | None, request: web.Request, message: str) -> str:
    """Return `message` without credentials, unless `request` is known to be an operator's."""
    if active is not None and _is_operator(active, request):
        return message
    redacted: str = json.loads(redact_urls(json.dumps(message).encode()))
    return redacted


def redact_urls(body: bytes) -> bytes:
    """Return the JSON `body` without the user information and query strings of its URLs."""
    return _STRING_FROM_URL.sub(_redact_string, body)


def _redact_string(match: re.Match[bytes]) -> bytes:
    return _QUERY.sub(b"?REDACTED", _USER_INFO.sub(b"://REDACTED@", match[0]))


async def _may_read_credentials(active: ActiveController, request: web.Request, path: str) -> bool:
    if (request.method, path) != ("GET", "/jobs/{job_id}/specification"):
        return _is_operator(active, request)
    try:
        await check_owner(active, authenticate_user(active, request), request.match_info["job_id"])
    except web.HTTPForbidden:
        return False
    return True


def _is_operator(active: ActiveController, request: web.Request) -> bool:
    try:
        user = authenticate_user(active, request)
    except web.HTTPUnauthorized:  # Also if the request has revoked its own token.
        return False
    return accounts.is_operator(active.coordinator.queue.registry, user)
