"""A writer's connection to one store, whose failures name that store's node."""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

from soapstone.storage import messages
from soapstone.storage.errors import StoreWriteError
from soapstone.transport.connection import Connection


class HolderConnection:
    """Calls `connect` at its first use. Every failure is a StoreWriteError for `holder`.

    `busy_seconds` sums the time of the calls, without that of `connect`.
    """

    def __init__(self, holder: str, connect: Callable[[], Connection]) -> None:
        self.holder = holder
        self.busy_seconds = 0.0
        self._connect = connect
        self._connection: Connection | None = None

    def send_message(self, message: messages.StoreMessage) -> None:
        """Send one message."""
        with self._use_connection() as connection:
            connection.send(message)

    def send_buffers(self, buffers: list[memoryview]) -> None:
        """Send `buffers` without framing."""
        with self._use_connection() as connection:
            connection.send_buffers(buffers)

    def receive_reply(self, reply_type: Any) -> Any:
        """Return the next message, of `reply_type`. A `Failure` raises StoreWriteError."""
        with self._use_connection() as connection:
            reply = connection.receive(reply_type | messages.Failure)
        if isinstance(reply, messages.Failure):
            raise StoreWriteError(self.holder, reply.reason)
        return reply

    def close(self) -> None:
        """Close the connection, if it was opened."""
        if self._connection is not None:
            self._connection.close()

    @contextmanager
    def _use_connection(self) -> Iterator[Connection]:
        try:
            if self._connection is None:
                self._connection = self._connect()
            start_time = time.perf_counter()
            yield self._connection
            self.busy_seconds += time.perf_counter() - start_time
        except OSError as error:
            raise StoreWriteError(self.holder, self._read_refusal() or error) from error

    def _read_refusal(self) -> str | None:
        """Return the reason that the store sent before it closed the connection, if any."""
        if self._connection is not None:
            with suppress(OSError):
                self._connection.socket.setblocking(False)
                return self._connection.receive(messages.Failure).reason
        return None
