"""Messages which tell a waiting peer that a long request is making progress."""

import time
from contextlib import suppress

from soapstone.transport.connection import Connection

KEEPALIVE_SECONDS = 0.1


class Keepalive:
    """Sends `message` over `connection`, at most once in `KEEPALIVE_SECONDS`."""

    def __init__(self, connection: Connection, message: object) -> None:
        self._connection = connection
        self._message = message
        self._due_at = time.monotonic() + KEEPALIVE_SECONDS

    def send_if_due(self, *_: object) -> None:
        """Ignore a failed connection, which the request's answer will meet too."""
        if time.monotonic() >= self._due_at:
            self._due_at = time.monotonic() + KEEPALIVE_SECONDS
            with suppress(OSError):
                self._connection.send(self._message)
