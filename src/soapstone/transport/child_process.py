"""A child process that runs one module, and is connected to its parent through standard input."""

import socket
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager

from soapstone.transport.connection import Connection


@contextmanager
def connect_to_child(module_name: str) -> Iterator[Connection]:
    """Run the module `module_name`. The exit closes the connection, and waits for the child."""
    parent_socket, child_socket = socket.socketpair()
    with child_socket:
        command = [sys.executable, "-P", "-m", module_name]
        process = subprocess.Popen(command, stdin=child_socket.fileno())
    with process, parent_socket:
        yield Connection(parent_socket)


def connect_to_parent() -> Connection:
    """Return the child's end of the connection of `connect_to_child`."""
    return Connection(socket.socket(fileno=sys.stdin.fileno()))
