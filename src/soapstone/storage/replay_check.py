"""Replays the chains that a reader could not, and drops those that fail here too.

A reader's report alone drops nothing, because its own CPU or memory may be at fault. The replay
runs in a child process, because it imports Numba.
"""

import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress

import numpy as np

from soapstone.optimizer.state import ChunkState, format_digest, hash_chunk
from soapstone.storage.catalog import StoredChunk
from soapstone.storage.chain import Link
from soapstone.storage.keepalive import KEEPALIVE_SECONDS, Keepalive
from soapstone.storage.messages import ChainChecked, CheckChains
from soapstone.storage.replay import load_replay_kernel, replay_links
from soapstone.storage.replayer import MAX_START_SECONDS, receive_reply
from soapstone.storage.store import ChunkStore
from soapstone.transport.child_process import connect_to_child, connect_to_parent
from soapstone.transport.connection import Connection


class ChainChecker:
    """Serves the requests for one job of `store` in turn, each with a child process."""

    def __init__(self, store: ChunkStore) -> None:
        self._store = store
        self._lock = threading.Lock()
        self._progress_count = 0

    def serve_request(self, reader: Connection, request: CheckChains) -> None:
        """Drop the first entry of each chain that twice replays to the same wrong digest.

        `reader` gets an answer after each chain. The check continues if its connection fails.
        """
        send_keepalive = Keepalive(reader, ChainChecked(is_pending=True)).send_if_due

        def report_progress() -> None:
            self._progress_count += 1
            send_keepalive()

        with (
            self._hold_lock(send_keepalive),
            connect_to_replayer(self._store, report_progress) as child,
        ):
            for number in request.numbers:
                if chain := self._store.find_chain(request.job_id, request.key, number):
                    check_chain(self._store, child, chain, report_progress)
                with suppress(OSError):
                    reader.send(ChainChecked())

    @contextmanager
    def _hold_lock(self, on_progress: Callable[[], None]) -> Iterator[None]:
        """Pass on only the running request's progress, so that readers time out if it hangs."""
        progress_count = self._progress_count
        while not self._lock.acquire(timeout=KEEPALIVE_SECONDS):
            if progress_count != self._progress_count:
                progress_count = self._progress_count
                on_progress()
        try:
            yield
        finally:
            self._lock.release()


@contextmanager
def connect_to_replayer(
    store: ChunkStore, on_wait: Callable[[], None] = lambda: None
) -> Iterator[Connection]:
    """Start a child process that replays chains, and call `on_wait` until it has its kernel."""
    with store.start_checker() if store.start_checker else connect_to_child(__name__) as child:
        receive_reply(child, MAX_START_SECONDS, on_wait)
        yield child


def check_chain(
    store: ChunkStore,
    child: Connection,
    chain: Sequence[StoredChunk],
    on_read: Callable[[], None] = lambda: None,
) -> None:
    """Drop the first entry of `chain` that twice replays to the same wrong digest, if any."""
    digests = replay_in_child(store, child, chain, on_read)
    stored = [(chunk, link.digest) for chunk in chain for link in chunk.entry.links]
    pairs = zip(stored, digests, strict=True)
    wrong = [chunk for (chunk, expected), actual in pairs if actual != expected]
    if wrong and digests == replay_in_child(store, child, chain, on_read):
        store.reader.reject_chunk(wrong[0])


def replay_in_child(
    store: ChunkStore,
    child: Connection,
    chain: Sequence[StoredChunk],
    on_read: Callable[[], None] = lambda: None,
    returns_state: bool = False,
) -> list[str]:
    """Return the digest after each link of `chain`. If it `returns_state`, those bytes follow."""

    def send_piece(piece: memoryview) -> None:
        child.send_buffers([piece])
        on_read()

    links = [link for chunk in chain for link in chunk.entry.links]
    child.send((chain[-1].entry.number, chain[-1].segment_id.key.step, links, returns_state))
    for chunk in chain:
        store.reader.read_chunk(chunk, send_piece)
    digests: list[str] = child.receive(list[str])
    return digests


def _serve_store(connection: Connection) -> None:
    with suppress(OSError):
        while True:
            request = connection.receive(tuple[int, int, list[Link], bool])
            number, last_step, links, returns_state = request
            values = np.empty(links[0].byte_count, np.uint8).view(np.float32)
            state = ChunkState(*values.reshape(len(ChunkState._fields), -1))
            replayed = replay_links(state, links, connection.receive_into)
            steps = (step for step, _ in enumerate(replayed, last_step - len(links) + 1))
            connection.send([format_digest(hash_chunk(number, step, state)) for step in steps])
            if returns_state:
                connection.send_buffers([values.data.cast("B")])
            del values, state, replayed, steps  # Else the next chain's state would be a second one.


def serve_checks(connection: Connection) -> None:
    """Answer `replay_in_child`. The first message says that the child is ready."""
    load_replay_kernel()
    with suppress(OSError):
        connection.send([])
    _serve_store(connection)


if __name__ == "__main__":
    serve_checks(connect_to_parent())
