"""Single requests to one controller, without retries."""

import ssl
from collections.abc import Mapping, Sequence
from pathlib import Path
from urllib.parse import SplitResult

import msgspec

from soapstone.client.arguments import create_tls_context, parse_address
from soapstone.client.responses import Response
from soapstone.protocol import api
from soapstone.transport.address import Address


def fetch_response(
    url: SplitResult,
    method: str,
    path: str,
    context: ssl.SSLContext | None,
    timeout_seconds: float,
    body: bytes | None,
    headers: Mapping[str, str],
) -> Response:
    """Return the response to a request for the API's `path`. Raise OSError if none arrives."""
    # Commands that send no request avoid the import time of `requests`.
    from soapstone.client.adapter import send_over_new_connection

    full_url = f"{url.scheme}://{url.netloc}{api.API_PREFIX}{path}"
    headers = {"Content-Type": "application/json", **headers}
    return send_over_new_connection(method, full_url, body, headers, context, timeout_seconds)


def send_request(
    url: SplitResult,
    method: str,
    path: str,
    context: ssl.SSLContext | None,
    timeout_seconds: float,
    body: bytes | None = None,
    token: str | None = None,
) -> tuple[int, bytes]:
    """Return the status and body of `fetch_response`, authorized by `token` if there is one."""
    headers = {} if token is None else {"Authorization": f"Bearer {token}"}
    response = fetch_response(url, method, path, context, timeout_seconds, body, headers)
    return response.status, response.body


def find_channel_address(
    addresses: Sequence[str],
    ca_file: Path | None = None,
    timeout_seconds: float = 1.0,
    accepts_standby: bool = False,
) -> Address | None:
    """Ask each controller once, and return the active one's address for nodes, or None."""
    context = create_tls_context(ca_file)
    for url in map(parse_address, addresses):
        if address := ask_controller(url, context, timeout_seconds, accepts_standby):
            return address
    return None


def ask_controller(
    url: SplitResult,
    context: ssl.SSLContext | None,
    timeout_seconds: float,
    accepts_standby: bool,
    awaits_takeover: bool = False,
) -> Address | None:
    """Return the controller's address for nodes, or None.

    If the caller `awaits_takeover`, a standby answers once it is active, or after a few seconds.
    """
    headers = {api.WAIT_HEADER: "1"} if awaits_takeover else {}
    try:
        response = fetch_response(
            url, "GET", "/controller", context, timeout_seconds, None, headers
        )
        controller = msgspec.json.decode(response.body, type=api.ControllerStatus)
    except (OSError, msgspec.DecodeError):
        return None
    is_accepted = controller.is_active or accepts_standby
    return (str(url.hostname), controller.channel_port) if is_accepted else None
