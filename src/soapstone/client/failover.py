"""Delivers a request to the active controller, and retries it so that it applies at most once."""

import secrets
import ssl
import time
from collections.abc import Mapping
from http import HTTPStatus
from pathlib import Path
from typing import NamedTuple

import msgspec

from soapstone.client import http
from soapstone.client.arguments import check_token, create_tls_context, parse_address
from soapstone.client.errors import ClusterUnavailableError, UntrustedClusterError
from soapstone.client.responses import Response
from soapstone.protocol.api import WAIT_HEADER
from soapstone.protocol.request_order import (
    NOT_APPLIED_STATUS,
    OUTCOME_UNKNOWN_STATUS,
    REQUEST_COUNT_HEADER,
    REQUEST_ID_HEADER,
    CountMismatch,
)
from soapstone.spec.errors import InputError

RETRY_SECONDS = 0.1
# Each attempt costs every controller a TLS handshake, so the delay grows by this factor at most.
MAX_RETRY_FACTOR = 5
ATTEMPT_TIMEOUT_SECONDS = 3.0
MIN_UPLOAD_BYTES_PER_SECOND = 250_000
REQUEST_ID_BYTES = 8

# A proxy gives the other two for a controller that is down or silent.
_UNAVAILABLE_STATUSES = (
    HTTPStatus.SERVICE_UNAVAILABLE,
    HTTPStatus.BAD_GATEWAY,
    HTTPStatus.GATEWAY_TIMEOUT,
)


class _Delivery(NamedTuple):
    """The active controller's response. If `is_retry`, an earlier attempt may have applied."""

    response: Response
    is_retry: bool


class RequestSender:
    """Sends requests to the active one of the controllers in the comma-separated `address`."""

    def __init__(
        self, address: str, token: str, timeout_seconds: float, ca_file: Path | None
    ) -> None:
        self._urls = [parse_address(part.strip()) for part in address.split(",")]
        check_token(token)
        self._token = token
        self._timeout_seconds = timeout_seconds
        self._context = create_tls_context(ca_file)
        self._active_index = 0

    def send_request(
        self,
        method: str,
        path: str,
        request: object = None,
        extra_headers: Mapping[str, str] | None = None,
        new_token: str | None = None,
    ) -> Response:
        """Return the final response to `request`, which is retried under one request id.

        `protocol.request_order` describes the id and count headers. If the request may replace the
        sender's own token by `new_token`, a retry that is unauthorized uses `new_token`.
        """
        try:
            body = None if request is None else msgspec.json.encode(request)
        except ValueError as error:  # An integer of thousands of digits, or a surrogate in a path.
            raise InputError(f"cannot encode the request {method} {path}: {error}") from None
        headers = {
            "Authorization": f"Bearer {self._token}",
            REQUEST_ID_HEADER: secrets.token_hex(REQUEST_ID_BYTES),
            REQUEST_COUNT_HEADER: "0",
            **(extra_headers or {}),
        }
        may_have_applied = False
        while True:
            response, is_retry = self._send_to_active_controller(method, path, body, headers)
            status = response.status
            may_have_applied |= is_retry
            if status == OUTCOME_UNKNOWN_STATUS and may_have_applied:
                raise ClusterUnavailableError(
                    f"the response to {method} {path} was lost, and the cluster no longer knows "
                    "whether the request has applied"
                )
            if status in (NOT_APPLIED_STATUS, OUTCOME_UNKNOWN_STATUS):
                mismatch = response.decode_body(CountMismatch)
                headers[REQUEST_COUNT_HEADER] = str(mismatch.request_count)
                may_have_applied = False
            elif status == HTTPStatus.UNAUTHORIZED and may_have_applied and new_token is not None:
                headers["Authorization"] = f"Bearer {new_token}"
                new_token = None
            elif status != HTTPStatus.ACCEPTED:  # Still in progress, so no timeout applies.
                return response

    def _send_to_active_controller(
        self, method: str, path: str, body: bytes | None, headers: dict[str, str]
    ) -> _Delivery:
        """Try each controller in turn, from the last active one, until one serves the request."""
        deadline = time.monotonic() + self._timeout_seconds
        timeout_seconds = min(ATTEMPT_TIMEOUT_SECONDS, self._timeout_seconds)
        timeout_seconds += len(body or b"") / MIN_UPLOAD_BYTES_PER_SECOND
        is_retry = False
        waits: dict[int, float] = {}  # By index, what each controller's last answer has asked for.
        while True:
            failures = []
            untrusted_count = 0
            summary = "no controller answered"
            first_index = self._active_index
            for offset in range(len(self._urls)):
                index = (first_index + offset) % len(self._urls)
                url = self._urls[index]
                wait_seconds = min(waits.pop(index, 0.0), max(0.0, deadline - time.monotonic()))
                attempt_seconds = timeout_seconds + wait_seconds
                attempt_headers = headers | ({WAIT_HEADER: "1"} if wait_seconds else {})
                try:
                    response = http.fetch_response(
                        url, method, path, self._context, attempt_seconds, body, attempt_headers
                    )
                except OSError as error:
                    failures.append(f"{url.netloc}: {error}")
                    is_retry = True
                    untrusted_count += isinstance(error, ssl.SSLCertVerificationError)
                    continue
                if response.status not in _UNAVAILABLE_STATUSES:
                    self._active_index = index
                    return _Delivery(response, is_retry)
                is_retry = True
                summary = "the cluster cannot serve the request"
                error_response = response.decode_error_response()
                waits[index] = max(0.0, error_response.wait_seconds)
                failures.append(f"{url.netloc}: {error_response.error}")
            if untrusted_count == len(self._urls):
                raise UntrustedClusterError(f"check --ca-file ({'; '.join(failures)})")
            if time.monotonic() >= deadline:
                raise ClusterUnavailableError(f"{summary} ({'; '.join(failures)})")
            elapsed_seconds = time.monotonic() + self._timeout_seconds - deadline
            time.sleep(RETRY_SECONDS * min(1 + elapsed_seconds, MAX_RETRY_FACTOR))
