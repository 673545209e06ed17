"""A child process that runs one module, and is connected to its parent through standard input."""

import socket
import subprocess
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress

from soapstone.transport.connection import Connection

EXIT_TIMEOUT_SECONDS = 2.0


@contextmanager
def connect_to_child(
    module_name: str, on_start: Callable[[int], None] | None = None
) -> Iterator[Connection]:
    """Run the module `module_name`, and pass its process id to `on_start`.

    The exit closes the connection, and ends the child.
    """
    parent_socket, child_socket = socket.socketpair()
    with child_socket:
        command = [sys.executable, "-P", "-m", module_name]
        process = subprocess.Popen(command, stdin=child_socket.fileno())
    with process:
        try:
            with parent_socket:
                if on_start is not None:
                    on_start(process.pid)
                yield Connection(parent_socket)
        finally:
            with suppress(subprocess.TimeoutExpired):
                process.wait(EXIT_TIMEOUT_SECONDS)
            process.kill()


def connect_to_parent() -> Connection:
    """Return the child's end of the connection of `connect_to_child`."""
    return Connection(socket.socket(fileno=sys.stdin.fileno()))
