"""The versions that a job record has had, which order two records after a rollback.

A counter cannot: restored metadata would count through the same numbers again. So each controller
begins a new range of versions at the current Unix time in microseconds.
"""

Lineage = tuple[tuple[int, int], ...]
"""Inclusive ranges of versions, in order. The last version is the record's own."""

INITIAL_LINEAGE: Lineage = ((0, 0),)
MAX_RANGE_COUNT = 16


def get_version(lineage: Lineage) -> int:
    """Return the newest version of `lineage`."""
    return lineage[-1][1]


def contains_version(lineage: Lineage, version: int) -> bool:
    """Return whether the record with `lineage` is known to descend from `version`."""
    return any(first <= version <= last for first, last in lineage)


def choose_version(previous: int, unix_time: float) -> int:
    """Return a version above `previous` that no controller has chosen at another time."""
    return max(previous + 1, int(unix_time * 1e6))


def merge_lineages(*lineages: Lineage) -> Lineage:
    """Return the union of `lineages`. Beyond `MAX_RANGE_COUNT`, the oldest ranges become one."""
    ranges: list[tuple[int, int]] = []
    for first, last in sorted(item for lineage in lineages for item in lineage):
        if ranges and first <= ranges[-1][1] + 1:
            ranges[-1] = (ranges[-1][0], max(ranges[-1][1], last))
        else:
            ranges.append((first, last))
    surplus_count = max(0, len(ranges) - MAX_RANGE_COUNT)
    return ((ranges[0][0], ranges[surplus_count][1]), *ranges[surplus_count + 1 :])
