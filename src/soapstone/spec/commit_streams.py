"""The number of concurrent streams over which an owner stores a step."""

MAX_STREAM_COUNT = 8

_CORES_PER_STREAM = 8
"""More streams end a commit no sooner, and slow the step (journal/commit-phases.md)."""

_MIN_STREAM_ELEMENTS = 1 << 24
"""A stream stores the state of this many parameters in about 0.4 s."""


def count_commit_streams(core_count: int, element_count: int) -> int:
    """Return the streams of a node with `core_count` cores that owns `element_count` parameters."""
    counts = core_count // _CORES_PER_STREAM, element_count // _MIN_STREAM_ELEMENTS
    return max(1, min(*counts, MAX_STREAM_COUNT))
