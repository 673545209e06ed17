"""TCP endpoints and listening sockets."""

import socket

Address = tuple[str, int]


def open_listener(host: str, port: int = 0) -> socket.socket:
    """Return a listening socket. With `port` 0 the operating system chooses the port."""
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    return socket.create_server((host, port), family=family, backlog=socket.SOMAXCONN)


def get_listener_address(listener: socket.socket) -> Address:
    """Return the host and port that `listener` is bound to."""
    return listener.getsockname()[:2]
