"""The number of concurrent streams over which an owner stores a step."""

MAX_STREAM_COUNT = 8

_CORES_PER_STREAM = 8
"""More streams end a commit no sooner, and slow the step (journal/commit-phases.md)."""

_MIN_STREAM_ELEMENTS = 1 << 24
"""A stream stores the state of this many parameters in about 0.4 s."""


def count_max_streams(core_count: int) -> int:
    """Return the most streams of a node with `core_count` cores, for any model."""
    return max(1, min(core_count // _CORES_PER_STREAM, MAX_STREAM_COUNT))


def count_commit_streams(core_count: int, element_count: int) -> int:
    """Return the streams of a node with `core_count` cores that owns `element_count` parameters."""
    return max(1, min(count_max_streams(core_count), element_count // _MIN_STREAM_ELEMENTS))
