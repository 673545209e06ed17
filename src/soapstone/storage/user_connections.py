"""Bounds the threads and descriptors that the holders of read credentials take in a store."""

import threading
from collections import Counter

from soapstone.transport.connection import Connection

MAX_USER_CONNECTIONS = 256


class UserConnections:
    """Above the limit, ends the least recently used connection of the grant that has the most.

    Those that have not yet shown a valid ticket count as one grant. Any thread may call a method.
    """

    def __init__(self) -> None:
        self._grant_ids: dict[Connection, str | None] = {}  # Least recently used first.
        self._lock = threading.Lock()

    def add_connection(self, connection: Connection) -> None:
        """Count `connection`, which has completed its handshake."""
        with self._lock:
            if len(self._grant_ids) >= MAX_USER_CONNECTIONS:
                ((largest_id, _),) = Counter(self._grant_ids.values()).most_common(1)
                oldest = next(c for c, key in self._grant_ids.items() if key == largest_id)
                del self._grant_ids[oldest]
                oldest.interrupt()
            self._grant_ids[connection] = None

    def record_request(self, connection: Connection, grant_id: str) -> None:
        """Note that `connection` has sent a valid request of `grant_id`."""
        with self._lock:
            if connection in self._grant_ids:
                del self._grant_ids[connection]
                self._grant_ids[connection] = grant_id

    def remove_connection(self, connection: Connection) -> None:
        """Stop counting `connection`, if it was counted."""
        with self._lock:
            self._grant_ids.pop(connection, None)
