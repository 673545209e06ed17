"""Measures the rate at which payloads arrive from a worker's peers (journal/slow-links.md)."""

import threading
from collections import defaultdict
from typing import NamedTuple

MIN_PEER_BYTES = 4 << 20
"""Fewer bytes from one peer may all have been waiting in a socket buffer."""


class ReceiveRate(NamedTuple):
    """The timed bytes from all peers, and a lower bound of the link's rate, or 0 if unknown."""

    byte_count: int = 0
    bytes_per_second: float = 0.0


class ReceiveMeter:
    """Counts only time during which a payload is incomplete, so idle senders lower no rate."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._peer_bytes: dict[int, int] = defaultdict(int)
        self._peer_seconds: dict[int, float] = defaultdict(float)
        self._active_seconds = 0.0
        self._last_stop_time = 0.0

    def add_read(self, peer: int, byte_count: int, start_time: float, stop_time: float) -> None:
        """Record a read at `stop_time` that continued the payload of the read at `start_time`."""
        with self._lock:
            self._peer_bytes[peer] += byte_count
            self._peer_seconds[peer] += stop_time - start_time
            self._active_seconds += stop_time - max(start_time, self._last_stop_time)
            self._last_stop_time = stop_time

    def pop_rate(self) -> ReceiveRate:
        """Return the best rate since the last call, from any one peer or from all together.

        It is unknown with fewer than two peers, because either end of one connection may be slow.
        """
        with self._lock:
            byte_count = sum(self._peer_bytes.values())
            rates = [
                peer_bytes / self._peer_seconds[peer]
                for peer, peer_bytes in self._peer_bytes.items()
                if peer_bytes >= MIN_PEER_BYTES
            ]
            rate = max(*rates, byte_count / self._active_seconds) if len(rates) > 1 else 0.0
            self._peer_bytes.clear()
            self._peer_seconds.clear()
            self._active_seconds = 0.0
        return ReceiveRate(byte_count, rate)
