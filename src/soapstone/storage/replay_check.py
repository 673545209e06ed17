"""Replays the chains that a reader could not, and drops those that fail here too.

A reader's report alone drops nothing, because its own CPU or memory may be at fault. The replay
runs in a child process, because it imports Numba.
"""

from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager, suppress

import numpy as np

from soapstone.optimizer.state import ChunkState, format_digest, hash_chunk
from soapstone.storage.catalog import StoredChunk
from soapstone.storage.chain import Link
from soapstone.storage.keepalive import Keepalive
from soapstone.storage.messages import ChainChecked, CheckChains
from soapstone.storage.replay import replay_links
from soapstone.storage.store import ChunkStore
from soapstone.transport.child_process import connect_to_child, connect_to_parent
from soapstone.transport.connection import Connection


def check_chains(store: ChunkStore, request: CheckChains, reader: Connection) -> None:
    """Drop the first entry of each chain that twice replays to the same wrong digest.

    `reader` gets an answer after each chain. The check continues if its connection fails.
    """
    on_read = Keepalive(reader, ChainChecked(is_pending=True)).send_if_due
    with connect_to_replayer() as child:
        for number in request.numbers:
            if chain := store.find_chain(request.job_id, request.key, number):
                check_chain(store, child, chain, on_read)
            with suppress(OSError):
                reader.send(ChainChecked())


def connect_to_replayer() -> AbstractContextManager[Connection]:
    """Start a child process that replays chains."""
    return connect_to_child(__name__)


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


if __name__ == "__main__":
    _serve_store(connect_to_parent())
