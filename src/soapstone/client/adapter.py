"""Sends one HTTP request with `requests`, exactly as given.

It calls a transport adapter instead of a session. An adapter reads no proxy, .netrc or CA bundle
from the environment and follows no redirect, so the token reaches only the given address.
"""

import ssl
from collections.abc import Mapping
from contextlib import closing
from typing import Any

import msgspec
import requests
from requests.adapters import HTTPAdapter

from soapstone.client.responses import Response


class _TlsContextAdapter(HTTPAdapter):
    """Verifies servers with `context` (None: the system's authorities) instead of `certifi`."""

    def __init__(self, context: ssl.SSLContext | None) -> None:
        super().__init__()
        self._context = context

    def cert_verify(self, conn: Any, url: str, verify: Any, cert: Any) -> None:
        if conn.scheme == "https":
            conn.conn_kw["ssl_context"] = self._context or ssl.create_default_context()


def send_over_new_connection(
    method: str,
    url: str,
    body: bytes | None,
    headers: Mapping[str, str],
    context: ssl.SSLContext | None,
    timeout_seconds: float,
) -> Response:
    """Return the complete response, or raise OSError with the cause that the socket reported."""
    try:
        request = requests.Request(method, url, headers, data=body).prepare()
        request.url = url  # Normalized, the path of the pin named ".." would be that of its job.
        with closing(_TlsContextAdapter(context)) as adapter:
            response = adapter.send(request, timeout=timeout_seconds)
            content = response.content
    except requests.RequestException as error:
        raise _unwrap_error(error) from None
    has_declared_end = response.raw.length_remaining == 0 or response.raw.chunked
    if not (has_declared_end or _is_json(content)):
        raise ConnectionError(f"the response ended after {len(content)} bytes of its body")
    return Response(response.status_code, content, response.headers.get("ETag"))


def _unwrap_error(error: BaseException) -> OSError:
    """Return the socket's or TLS's own error, without the text that each library layer adds."""
    if isinstance(error, OSError) and not isinstance(error, requests.RequestException):
        return error
    for cause in (error.__cause__, *error.args):
        if isinstance(cause, BaseException):
            return _unwrap_error(cause)
    return ConnectionError(repr(error))


def _is_json(content: bytes) -> bool:
    try:
        msgspec.json.decode(content, type=msgspec.Raw)
    except msgspec.DecodeError:
        return False
    return True
