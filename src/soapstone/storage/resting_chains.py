"""Replays the redo logs that no later snapshot replaces: of stopped jobs, and of pinned steps."""

import logging
import math
import threading
import time
from contextlib import ExitStack

from soapstone.protocol.checkpoint import StateKey
from soapstone.storage.errors import StoreError
from soapstone.storage.replay_check import check_chain, connect_to_replayer
from soapstone.storage.store import ChunkStore

logger = logging.getLogger(__name__)

MIN_REST_SECONDS = 300.0

_ChunkState = tuple[str, StateKey, int]


class RestingChains:
    """The chains of `store`. Checksums cannot show that a chain replays to its digest."""

    def __init__(self, store: ChunkStore) -> None:
        self._store = store
        self._listed_at = -math.inf
        self._previous: set[_ChunkState] = set()
        self._replayed: set[_ChunkState] = set()

    def replay_chains(self, is_cancelled: threading.Event) -> None:
        """Replay, once, each chain that was stored `MIN_REST_SECONDS` or more ago too."""
        if time.monotonic() < self._listed_at + MIN_REST_SECONDS:
            return
        self._listed_at = time.monotonic()
        logged = {
            (chunk.job_id, chunk.segment_id.key, chunk.entry.number)
            for chunk in self._store.list_chunks()
            if chunk.entry.links[-1].update is not None
        }
        resting, self._previous = logged & self._previous, logged
        self._replayed &= logged
        try:
            with ExitStack() as stack:
                child = None
                for state in sorted(resting - self._replayed, reverse=True):
                    if is_cancelled.is_set():
                        return
                    if state not in self._replayed and (chain := self._store.find_chain(*state)):
                        child = child or stack.enter_context(connect_to_replayer(self._store))
                        check_chain(self._store, child, chain)
                        self._replayed.update((state[0], c.segment_id.key, state[2]) for c in chain)
        except (StoreError, OSError) as error:
            logger.warning("the replay of stored redo logs continues at the next scrub: %s", error)
