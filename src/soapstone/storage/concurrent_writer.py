"""Stores an owner's chunks over several streams at once (journal/commit-phases.md).

One stream hashes, packs, encrypts and sends on one thread. That is too slow for the state that a
node with many cores owns.
"""

from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import accumulate

from soapstone.optimizer.state import ChunkState, sum_digests
from soapstone.protocol.checkpoint import StateKey
from soapstone.spec.errors import CorruptionError
from soapstone.storage.writer import AppliedGradient, StateWriter


class ConcurrentWriter:
    """Like one `StateWriter` of `states`. `create_writer(stream=index)` returns each stream's.

    A stream has a thread, connections, files and a replayer of its own, and an equal part of each
    group of chunks.
    """

    def __init__(
        self,
        create_writer: Callable[..., StateWriter],
        states: Mapping[int, ChunkState],
        stream_count: int,
    ) -> None:
        self._sizes = {number: len(states[number].weights) for number in sorted(states)}
        self._writers = [create_writer(stream=index) for index in range(stream_count)]
        self._threads = ThreadPoolExecutor(stream_count, "state-stream")

    @property
    def progress_count(self) -> int:
        """A counter that rises while any stream makes progress."""
        return sum(writer.progress_count for writer in self._writers)

    @property
    def sent_bytes(self) -> int:
        """The bytes that the last write sent to each store."""
        return sum(writer.sent_bytes for writer in self._writers)

    @property
    def holder_seconds(self) -> dict[str, float]:
        """The longest time that a stream of the last write spent on each holder's connection."""
        return _merge_seconds(writer.holder_seconds for writer in self._writers)

    @property
    def disk_seconds(self) -> dict[str, float]:
        """The longest time that each holder's disk took for a stream of the last write."""
        return _merge_seconds(writer.disk_seconds for writer in self._writers)

    @property
    def replayed_bytes(self) -> int:
        """The bytes of the redo log that a holder replayed for the last write."""
        return sum(writer.replayed_bytes for writer in self._writers)

    @property
    def replay_seconds(self) -> dict[str, float]:
        """The longest time of a stream's replay for the last write, by holder."""
        return _merge_seconds(writer.replay_seconds for writer in self._writers)

    def write_state(
        self,
        key: StateKey,
        gradients: Mapping[int, AppliedGradient],
        groups: Sequence[Iterable[int]] = (),
    ) -> tuple[str, tuple[str, ...]]:
        """Return the result of `StateWriter.write_state`, or raise when all streams have ended."""
        futures = []
        for writer, parts in zip(self._writers, self._cut_groups(groups), strict=False):
            logged = {n: gradients[n] for part in parts for n in part if n in gradients}
            futures.append(self._threads.submit(writer.write_state, key, logged, parts))
        if errors := [error for future in futures if (error := future.exception())]:
            raise max(errors, key=lambda error: isinstance(error, CorruptionError))
        results = [future.result() for future in futures]
        return sum_digests(digest for digest, _ in results), results[0][1]

    def close(self) -> None:
        """Close the connections, and end the threads."""
        for writer in self._writers:
            writer.close()
        self._threads.shutdown(wait=False)

    def _cut_groups(self, groups: Sequence[Iterable[int]]) -> list[list[list[int]]]:
        """Return the parts of `groups` for each stream that has any, and for at least one."""
        streams: list[list[list[int]]] = [[] for _ in self._writers]
        for numbers in map(list, groups or [self._sizes]):
            starts = [0, *accumulate(self._sizes[number] for number in numbers)]
            parts: dict[int, list[int]] = {}
            for number, start in zip(numbers, starts, strict=False):
                parts.setdefault(start * len(streams) // starts[-1], []).append(number)
            for index, part in parts.items():
                streams[index].append(part)
        return [parts for parts in streams if parts] or [[]]


def _merge_seconds(streams: Iterable[Mapping[str, float]]) -> dict[str, float]:
    merged: dict[str, float] = {}
    for seconds_by_holder in streams:
        for holder, seconds in seconds_by_holder.items():
            merged[holder] = max(seconds, merged.get(holder, 0.0))
    return merged
