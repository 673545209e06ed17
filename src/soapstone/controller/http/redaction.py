"""Keeps the credentials in a job's URLs from users other than its owner and operators."""

import asyncio

from aiohttp import web

from soapstone.controller.commands import accounts
from soapstone.controller.http.authorization import authenticate_user, check_owner
from soapstone.controller.term.active import ActiveController
from soapstone.protocol import api
from soapstone.spec.redaction import redact_text, redact_urls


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
    return redact_text(message)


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
