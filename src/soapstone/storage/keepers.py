"""Confirms, just before a store deletes a surplus copy, that the other copies still exist.

The controller has verified them, but a deletion can wait behind others for any time. Meanwhile the
surplus copy may have become the last one, and the controller may not know that yet.
"""

import time
from collections.abc import Callable
from contextlib import closing
from math import inf

from soapstone.protocol.checkpoint import Address, StateLocation
from soapstone.protocol.ranges import ChunkRanges, format_ranges, merge_ranges, subtract_ranges
from soapstone.storage import messages
from soapstone.storage.errors import StoreError
from soapstone.transport.connection import open_connection


def check_keepers(keepers: StateLocation, read_holding: Callable[[str], ChunkRanges]) -> None:
    """Raise StoreError unless `read_holding(name)` has all chunks that `keepers` gives `name`."""
    for name in keepers.stores:
        expected = (span for s in keepers.shards if name in s.holders for span in s.chunks)
        if missing := subtract_ranges(merge_ranges(expected), read_holding(name)):
            raise StoreError(f"node {name} has not confirmed chunks {format_ranges(missing)}")


class KeeperClient:
    """Asks other stores for their holdings. Waits at most once for a store that is unreachable."""

    def __init__(self, secret: str, timeout_seconds: float) -> None:
        self._secret, self._timeout_seconds = secret, timeout_seconds
        self._failed_at: dict[Address, float] = {}

    def confirm_copies(self, keepers: StateLocation | None, requested_at: float) -> None:
        """Call `check_keepers`. A store that has failed since `requested_at` is not asked again."""
        if keepers is not None:
            check_keepers(keepers, lambda name: self._read_holding(keepers, name, requested_at))

    def _read_holding(self, keepers: StateLocation, name: str, requested_at: float) -> ChunkRanges:
        address = keepers.stores[name]
        if self._failed_at.get(address, -inf) >= requested_at:
            return ()
        try:
            with closing(
                open_connection(address, self._secret, messages.STORE_LABEL, self._timeout_seconds)
            ) as connection:
                connection.send(messages.ListChunks(keepers.job_id, keepers.key))
                return tuple(connection.receive(messages.ChunksListed).chunks)
        except OSError:
            self._failed_at[address] = time.monotonic()
            return ()
