"""Decides which of an owner's chunks are stored as snapshots, and which as gradients."""

from collections.abc import Callable, Collection, Mapping, Sequence

from soapstone.protocol.messages import StartWorker
from soapstone.protocol.ranges import iterate_chunks
from soapstone.spec.checkpoint_steps import derives_snapshots, is_checkpoint_step
from soapstone.spec.job import Job


def select_extensible_chains(
    start: StartWorker,
    interval: int,
    numbers: Collection[int],
    count_links: Callable[[str, Sequence[int]], Sequence[int]],
) -> dict[int, int]:
    """Return the link counts of those of the chunks `numbers` that both new holders have.

    `count_links` asks one holder. The longer chain counts, since a store may compact its own.
    If such chunks are the minority, return none: they would keep the others' old links on the disk.
    """
    if start.source is None or start.source.job_id != start.job_id or interval == 1:
        return {}
    shards = [shard for shard in start.source.shards if start.holders.keys() <= set(shard.holders)]
    held = [n for shard in shards for n in iterate_chunks(shard.chunks) if n in numbers]
    holder_counts = [count_links(holder, held) for holder in start.holders if held]
    rows = zip(held, *holder_counts, strict=True)
    chains = {number: max(counts) for number, *counts in rows if all(counts)}
    return chains if 2 * len(chains) >= len(numbers) else {}


class SnapshotSchedule:
    """The schedule of a generation that begins with `first_step`, for chunks of `sizes` by number.

    The chunks form `interval` `groups` of about equal size, and each step takes a snapshot of one.
    So every step writes about as many bytes, a chain has at most `interval` links, and all links
    of a group become obsolete at the same step.

    Chunks in `link_counts` extend chains of these lengths, and the longest get the first snapshots.
    The other chunks begin with a snapshot.
    """

    def __init__(
        self,
        job: Job,
        first_step: int,
        interval: int,
        sizes: Mapping[int, int],
        link_counts: Mapping[int, int] = {},
    ) -> None:
        self._job, self._first_step, self._interval = job, first_step, interval
        self._extended_chunks = set(link_counts)
        self._phases: dict[int, int] = {}
        total_size, offset, first_phase = sum(sizes.values()), 0, first_step if link_counts else 0
        for number in sorted(sizes, key=lambda number: (-link_counts.get(number, 0), number)):
            max_delay = max(0, interval - link_counts.get(number, 0))
            delay = min(offset * interval // total_size, max_delay)
            self._phases[number] = (first_phase + delay) % interval
            offset += sizes[number]
        self.groups = [
            sorted(number for number in sizes if self._phases[number] == phase)
            for phase in sorted(set(self._phases.values()))
        ]

    def list_logged_chunks(self, step: int) -> list[int]:
        """Return the chunks for which `step` stores a gradient. Steps that stay keep no log."""
        return [number for number in self._list_chains(step) if not self._is_due(number, step)]

    def list_derived_chunks(self, step: int) -> list[int]:
        """Return the chunks whose snapshot of `step` the partner computes from its own chain."""
        numbers = self._list_chains(step) if derives_snapshots(self._interval) else []
        return [number for number in numbers if self._is_due(number, step)]

    def _list_chains(self, step: int) -> list[int]:
        """Return the chunks that have a chain which `step` may extend."""
        if is_checkpoint_step(self._job, step):
            return []
        return [n for n in self._phases if step != self._first_step or n in self._extended_chunks]

    def _is_due(self, number: int, step: int) -> bool:
        return self._phases[number] == step % self._interval
