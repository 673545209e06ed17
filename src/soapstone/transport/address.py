"""TCP endpoints, written as "host:port" or "[IPv6]:port"."""

import socket

LISTEN_BACKLOG = 4096


def parse_address(address: str) -> tuple[str, int]:
    """Return the host and port of `address`, or raise ValueError."""
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or int(port) > 65535:
        raise ValueError(f"address {address!r} is not of the form host:port")
    return host.strip("[]"), int(port)


def format_address(host: str, port: int) -> str:
    """Return the string that `parse_address` maps to (`host`, `port`)."""
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def open_listener(host: str, port: int = 0) -> socket.socket:
    """Return a listening socket. With `port` 0 the operating system chooses the port."""
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    return socket.create_server((host, port), family=family, backlog=LISTEN_BACKLOG)


def get_listener_address(listener: socket.socket) -> str:
    """Return the address that `listener` is bound to."""
    return format_address(*listener.getsockname()[:2])
