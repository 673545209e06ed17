"""TCP endpoints, listening sockets and socket options."""

import ipaddress
import socket

Address = tuple[str, int]

ACCEPT_BATCH_SIZE = 16


def is_loopback(host: str) -> bool:
    """Return whether `host` is `localhost` or a loopback IP address."""
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def restore_backlog(listener: socket.socket) -> None:
    """Call this after asyncio has begun to serve `listener` with the backlog `ACCEPT_BATCH_SIZE`.

    Its backlog is also the number of connections that one iteration of the loop accepts. The
    handshakes of a whole cluster would delay the other sessions by over a second.
    """
    listener.listen(socket.SOMAXCONN)


def open_listener(host: str, port: int = 0) -> socket.socket:
    """Return a listening socket. With `port` 0 the operating system chooses the port."""
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    return socket.create_server((host, port), family=family, backlog=socket.SOMAXCONN)


def get_listener_address(listener: socket.socket) -> Address:
    """Return the host and port that `listener` is bound to."""
    return listener.getsockname()[:2]


def configure_socket(stream: socket.socket) -> None:
    """Set the options of a connected TCP socket.

    Within one machine nothing is lost, and the pacing of BBR, which may be the default, only costs
    CPU time (journal/transport.md). Reno is the algorithm that every user may select.
    """
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    if stream.getsockname()[0] == stream.getpeername()[0]:
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")
