"""Estimates the disk space of a state's chunks, whose single sizes the controller does not know."""

from bisect import bisect_right
from collections import Counter
from itertools import accumulate

from soapstone.controller.environment import PlanOutline
from soapstone.protocol.checkpoint import Placement
from soapstone.protocol.ranges import ChunkRanges, count_chunks


class ChunkSizes:
    """Gives each chunk the mean size of those of its owner in `outline`.

    The sums are exact for the steps that were stored under that plan.
    """

    def __init__(self, outline: PlanOutline) -> None:
        self.outline = outline
        sizes = outline.owned_bytes or tuple(map(count_chunks, outline.owned_chunks))
        scale = outline.state_bytes / max(1, sum(sizes))
        spans = sorted(
            (start, stop, scale * size / chunk_count)
            for chunks, size in zip(outline.owned_chunks, sizes, strict=True)
            if (chunk_count := count_chunks(chunks))
            for start, stop in chunks
        )
        self._starts = [start for start, _, _ in spans]
        self._chunk_bytes = [size for _, _, size in spans]
        self._offsets = [0.0, *accumulate((stop - start) * size for start, stop, size in spans)]

    def count_bytes(self, chunks: ChunkRanges) -> int:
        """Return the size of `chunks`."""
        return round(
            sum(self._get_offset(stop) - self._get_offset(start) for start, stop in chunks)
        )

    def count_holder_bytes(self, placement: Placement) -> Counter[str]:
        """Return the size of each holder's chunks."""
        totals: Counter[str] = Counter()
        for shard in placement:
            totals.update(dict.fromkeys(shard.holders, self.count_bytes(shard.chunks)))
        return totals

    def take_chunks(self, chunks: ChunkRanges, min_bytes: int, max_bytes: float) -> ChunkRanges:
        """Return the first of `chunks` that have `min_bytes`, or all that fit in `max_bytes`."""
        taken = []
        byte_count = 0.0
        for start, stop in chunks:
            base = self._get_offset(start) - byte_count
            stops = range(start + 1, stop + 1)
            count = min(
                bisect_right(stops, base + max_bytes, key=self._get_offset),
                bisect_right(stops, base + min_bytes - 1, key=self._get_offset) + 1,
            )
            if count:
                taken.append((start, start + count))
            byte_count = self._get_offset(start + count) - base
            if count < len(stops) or byte_count > min_bytes - 1:
                break
        return tuple(taken)

    def _get_offset(self, chunk: int) -> float:
        index = bisect_right(self._starts, chunk) - 1
        return self._offsets[index] + (chunk - self._starts[index]) * self._chunk_bytes[index]
