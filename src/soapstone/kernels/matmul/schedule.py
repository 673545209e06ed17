"""How the sum of a matrix product is cut into steps and groups. No choice alters a bit.

A *step* is a run of one FMA chain: a leaf or token block, or a part of one that is too long for
the cache. A *group* is a run of steps whose part of the right operand is packed at once. Partial
sums lie on a stack: in a buffer of one tile if their own group consumes them, otherwise in a buffer
that covers a segment of the output.
"""

import bisect
import functools
import itertools
from typing import NamedTuple

import numpy as np

from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.jit.compiler import Int64Matrix
from soapstone.kernels.simd.bfloat16 import HAS_BFLOAT16_PAIRS
from soapstone.spec.precision import Precision

# Columns of the step table. A step resumes the stack's top entry if IS_RESUMED, adds MERGE_COUNT
# entries, and pushes the sum at LEVEL. Earlier groups pushed the entries below LOCAL_LEVEL.
START, STOP, WORD_START, WORD_COUNT = range(4)
IS_RESUMED, MERGE_COUNT, LEVEL, LOCAL_LEVEL, DESTINATION = range(4, 9)
TO_LOCAL_STACK, TO_BLOCK_STACK, TO_OUTPUT = range(3)
# Columns of the group table, after START and STOP. The group accesses the block stack's levels
# FIRST_LEVEL..STOP_LEVEL.
FIRST_STEP, STOP_STEP, FIRST_LEVEL, STOP_LEVEL, HAS_OUTPUT = range(2, 7)

MAX_STACK_DEPTH = 64
MAX_STEP_LENGTH = 512
MAX_GROUP_WORDS = 640


class SumSchedule(NamedTuple):
    """The step table, the group table, and the buffers' dimensions."""

    steps: Int64Matrix
    groups: Int64Matrix
    group_words: int
    block_stack_depth: int


def count_words(length: int, precision: Precision) -> int:
    """Return the words into which a chain of `length` terms is packed."""
    if precision == Precision.FLOAT32:
        return length
    if precision == Precision.INT8:
        return (length + 3) // 4
    return (length + 1) // 2 * (1 if HAS_BFLOAT16_PAIRS else 2)


def _split_leaves(
    boundaries: list[int], merge_counts: list[int] | None, step_length: int
) -> list[list[int]]:
    """Return the step table's rows, without the columns that depend on the groups."""
    steps = []
    for leaf, (start, stop) in enumerate(itertools.pairwise(boundaries)):
        if stop < start:
            raise ValueError(f"boundaries must not decrease, got {start} and then {stop}")
        cuts = [start, *range(start + step_length, stop, step_length), stop]
        for first, last in itertools.pairwise(cuts):
            steps.append([first, last, 0, 0, first > start, 0, 0, 0, TO_LOCAL_STACK])
        if merge_counts is None:
            steps[-1][DESTINATION] = TO_OUTPUT
        else:
            steps[-1][MERGE_COUNT] = merge_counts[leaf]
    steps[-1][DESTINATION] = TO_OUTPUT
    return steps


def _assign_levels(steps: list[list[int]], merge_counts: list[int] | None) -> None:
    """Set each step's LEVEL, and raise ValueError unless the merges form one tree."""
    depth = 0
    for step in steps:
        step[LEVEL] = depth - step[IS_RESUMED] - step[MERGE_COUNT]
        if not 0 <= step[LEVEL] < MAX_STACK_DEPTH or step[MERGE_COUNT] < 0:
            raise ValueError(
                f"merge_counts {merge_counts} is no tree of depth up to {MAX_STACK_DEPTH}"
            )
        depth = step[LEVEL] + (step[DESTINATION] != TO_OUTPUT)
    if depth:
        raise ValueError(f"merge_counts {merge_counts} leaves {depth + 1} sums instead of 1")


def _count_padded_words(step: list[int]) -> int:
    return -(-step[WORD_COUNT] // LANE_COUNT) * LANE_COUNT


def _cut_groups(steps: list[list[int]], max_words: int) -> list[tuple[int, int]]:
    """Return the bounds of groups that are long and end where few partial sums are pending."""
    ends = list(itertools.accumulate(map(_count_padded_words, steps), initial=0))
    cuts = [0]
    while cuts[-1] < len(steps):
        start = ends[cuts[-1]]
        longest = bisect.bisect_right(ends, start + max_words) - 1
        shortest = min(bisect.bisect_right(ends, start + max_words // 2), longest)
        cuts.append(min(range(longest, shortest - 1, -1), key=lambda cut: steps[cut - 1][LEVEL]))
    return list(itertools.pairwise(cuts))


def _describe_group(steps: list[list[int]], first: int, stop: int) -> list[int]:
    """Return the group table's row for the steps `first`..`stop`."""
    members = steps[first:stop]
    first_level = min(step[LEVEL] for step in members)
    written = [step[LEVEL] + 1 for step in members if step[DESTINATION] == TO_BLOCK_STACK]
    stop_level = max([members[0][LOCAL_LEVEL], *written])
    has_output = any(step[DESTINATION] == TO_OUTPUT for step in members)
    return [members[0][START], members[-1][STOP], first, stop, first_level, stop_level, has_output]


@functools.lru_cache(maxsize=1024)
def build_schedule(
    boundaries: bytes,
    merge_counts: bytes | None,
    precision: Precision,
    step_length: int = MAX_STEP_LENGTH,
) -> SumSchedule:
    """Return the schedule of a sum tree, or of separate token blocks if `merge_counts` is None.

    Both are the bytes of int64 arrays, which makes them cache keys.
    """
    merges = None if merge_counts is None else np.frombuffer(merge_counts, np.int64).tolist()
    steps = _split_leaves(np.frombuffer(boundaries, np.int64).tolist(), merges, step_length)
    _assign_levels(steps, merges)
    for step in steps:
        step[WORD_COUNT] = count_words(step[STOP] - step[START], precision)
    group_bounds = _cut_groups(steps, MAX_GROUP_WORDS)
    stack: list[list[int]] = []
    group_words = block_stack_depth = 0
    for first, stop in group_bounds:
        word_start = 0
        local_level = len(stack)
        block_stack_depth = max(block_stack_depth, len(stack))
        for producer in stack:
            producer[DESTINATION] = TO_BLOCK_STACK
        for step in steps[first:stop]:
            step[WORD_START] = word_start
            step[LOCAL_LEVEL] = local_level
            stack[step[LEVEL] :] = [] if step[DESTINATION] == TO_OUTPUT else [step]
            local_level = min(local_level, step[LEVEL])
            word_start += _count_padded_words(step)
        group_words = max(group_words, word_start)
    return SumSchedule(
        np.array(steps, np.int64),
        np.array([_describe_group(steps, *bounds) for bounds in group_bounds], np.int64),
        max(group_words, LANE_COUNT),
        block_stack_depth,
    )
