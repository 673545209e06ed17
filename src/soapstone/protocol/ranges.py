"""Sets of chunk numbers, as sorted, disjoint, half-open (start, stop) ranges."""

from collections.abc import Iterable, Iterator

ChunkRanges = tuple[tuple[int, int], ...]


def merge_ranges(ranges: Iterable[tuple[int, int]]) -> ChunkRanges:
    """Return the union of `ranges`, which may overlap and be in any order."""
    merged: list[tuple[int, int]] = []
    for start, stop in sorted(ranges):
        if merged and start <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(stop, merged[-1][1]))
        elif start < stop:
            merged.append((start, stop))
    return tuple(merged)


def build_ranges(chunk_numbers: Iterable[int]) -> ChunkRanges:
    """Return the ranges that contain exactly `chunk_numbers`."""
    return merge_ranges((number, number + 1) for number in chunk_numbers)


def iterate_chunks(ranges: ChunkRanges) -> Iterator[int]:
    """Yield the chunk numbers of `ranges` in ascending order."""
    for start, stop in ranges:
        yield from range(start, stop)


def count_chunks(ranges: ChunkRanges) -> int:
    """Return the number of chunks in `ranges`."""
    return sum(stop - start for start, stop in ranges)


def subtract_ranges(ranges: ChunkRanges, removed: ChunkRanges) -> ChunkRanges:
    """Return the chunks of `ranges` that are not in `removed`."""
    return build_ranges(set(iterate_chunks(ranges)).difference(iterate_chunks(removed)))


def format_ranges(ranges: ChunkRanges, max_range_count: int = 8) -> str:
    """Return text such as "0-3, 7", abbreviated after `max_range_count` ranges."""
    parts = [f"{a}" if a + 1 == b else f"{a}-{b - 1}" for a, b in ranges[:max_range_count]]
    if len(ranges) > max_range_count:
        parts.append(f"and {count_chunks(ranges[max_range_count:])} more")
    return ", ".join(parts)
