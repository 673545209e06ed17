"""Decodes a controller's response into a value or an exception."""

from http import HTTPStatus
from typing import NamedTuple, TypeVar

import msgspec

from soapstone.client.errors import InvalidTokenError
from soapstone.protocol import api
from soapstone.spec.errors import InputError, SoapstoneError

T = TypeVar("T")

MAX_QUOTED_BYTES = 200


class Response(NamedTuple):
    """A complete HTTP response."""

    status: int
    body: bytes
    etag: str | None

    def decode_result(self, result_type: type[T]) -> T:
        """Return the body of a successful response, or raise the error that it reports."""
        if self.status == HTTPStatus.OK:
            return self.decode_body(result_type)
        message = self.decode_error()
        if self.status == HTTPStatus.UNAUTHORIZED:
            raise InvalidTokenError(message)
        is_server_error = self.status >= HTTPStatus.INTERNAL_SERVER_ERROR
        raise (SoapstoneError if is_server_error else InputError)(message)

    def decode_body(self, body_type: type[T]) -> T:
        """Return the JSON body as `body_type`, whatever the status."""
        try:
            return msgspec.json.decode(self.body, type=body_type)
        except msgspec.DecodeError as error:
            start = self.body[:MAX_QUOTED_BYTES]
            raise SoapstoneError(f"invalid response {start!r}: {error}") from error

    def decode_error(self) -> str:
        """Return the controller's error message, or the status and body of another server."""
        return self.decode_error_response().error

    def decode_error_response(self) -> api.ErrorResponse:
        """Return the body of an error, also if another server has sent it."""
        try:
            return msgspec.json.decode(self.body, type=api.ErrorResponse)
        except msgspec.DecodeError:
            start = self.body[:MAX_QUOTED_BYTES].decode(errors="replace")
            return api.ErrorResponse(f"HTTP status {self.status}: {start}")
