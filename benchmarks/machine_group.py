"""Lets the machines of a benchmark pass barriers together, and report figures to a coordinator.

Only JSON values travel, without authentication, so use it on a private network.
"""

import json
import socket
import sys
import time
from contextlib import suppress
from typing import Any

CONNECT_INTERVAL_SECONDS = 0.5


class _Link:
    """A connection that carries one JSON value a line."""

    def __init__(self, connection: socket.socket, timeout_seconds: float) -> None:
        connection.settimeout(timeout_seconds)
        self._file = connection.makefile("rw")

    def send_value(self, value: Any) -> None:
        print(json.dumps(value), file=self._file, flush=True)

    def receive_value(self) -> Any:
        if not (line := self._file.readline()):
            raise ConnectionError("another machine of the benchmark has ended")
        return json.loads(line)

    def close(self) -> None:
        with suppress(OSError):
            self._file.close()


class Coordinator:
    """Accepts `machine_count` members on `port`."""

    def __init__(self, port: int, machine_count: int, timeout_seconds: float) -> None:
        self._links: list[_Link] = []
        if machine_count:
            with socket.create_server(("", port), backlog=machine_count) as listener:
                listener.settimeout(timeout_seconds)
                while len(self._links) < machine_count:
                    self._links.append(_Link(listener.accept()[0], timeout_seconds))

    def pass_barrier(self, value: Any = None) -> list[Any]:
        """Wait for all members, send them `value`, and return their values.

        A member that has ended is left out, so that its loss does not end the others' run.
        """
        values = {}
        for link in self._links:
            try:
                values[link] = link.receive_value()
            except ConnectionError as error:
                print(f"warning: {error}", file=sys.stderr)
        self._links = list(values)
        for link in self._links:
            with suppress(ConnectionError):  # The next barrier reports it.
                link.send_value(value)
        return list(values.values())

    def close(self) -> None:
        """Disconnect the members, whose next barrier then raises ConnectionError."""
        for link in self._links:
            link.close()


class Member:
    """Connects to the coordinator at `host` and `port`, which may start later."""

    def __init__(self, host: str, port: int, timeout_seconds: float) -> None:
        deadline = time.monotonic() + timeout_seconds
        while time.monotonic() < deadline:
            with suppress(ConnectionRefusedError):
                connection = socket.create_connection((host, port), timeout_seconds)
                self._link = _Link(connection, timeout_seconds)
                return
            time.sleep(CONNECT_INTERVAL_SECONDS)
        raise TimeoutError(f"no coordinator at {host}:{port} within {timeout_seconds} s")

    def pass_barrier(self, value: Any = None) -> Any:
        """Send `value`, wait for all members, and return the coordinator's value."""
        self._link.send_value(value)
        return self._link.receive_value()
