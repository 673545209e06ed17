"""How a matrix product is cut into steps, cache blocks and work items. No choice alters a bit.

A *step* is a run of one FMA chain: a leaf or token block, or a segment of one that is too long for
the cache. A *group* is a run of steps whose part of the right operand is packed at once. Partial
sums lie on a stack: in a buffer of one tile if their own group consumes them, otherwise in a buffer
that covers a work item's rows and one block of columns.
"""

import functools
import itertools
import math
from typing import NamedTuple

import numpy as np

from soapstone.kernels.compiler import Int64Array, Int64Matrix
from soapstone.kernels.constants import LANE_COUNT, SCRATCH_BYTES_PER_THREAD
from soapstone.kernels.simd.tile import HAS_BFLOAT16_PAIRS, TILE_BYTES, TILE_COLUMNS, TILE_ROWS

# Columns of the step table. A step resumes the stack's top entry if IS_RESUMED, adds MERGE_COUNT
# entries, and pushes the sum at LEVEL. Earlier groups pushed the entries below LOCAL_LEVEL.
START, STOP, WORD_START, WORD_COUNT = range(4)
IS_RESUMED, MERGE_COUNT, LEVEL, LOCAL_LEVEL, DESTINATION = range(4, 9)
TO_LOCAL_STACK, TO_BLOCK_STACK, TO_OUTPUT = range(3)

MAX_STACK_DEPTH = 64
MAX_SEGMENT_LENGTH = 512
MAX_GROUP_WORDS = 640
STRIP_ROWS = 48
"""Rows of the left operand that are packed at once: a multiple of TILE_ROWS and LANE_COUNT."""
PACKED_RIGHT_BYTES = 512 * 1024

# Byte offsets in a thread's scratch memory.
PACKED_RIGHT = 0
PACKED_LEFT = PACKED_RIGHT + PACKED_RIGHT_BYTES
LOCAL_STACK = PACKED_LEFT + 4 * STRIP_ROWS * (MAX_GROUP_WORDS + LANE_COUNT)
PREFETCH_QUEUE = LOCAL_STACK + MAX_STACK_DEPTH * TILE_BYTES
PREFETCH_QUEUE_BYTES = 4096
BLOCK_STACK = PREFETCH_QUEUE + 2 * PREFETCH_QUEUE_BYTES

# The cost of packing an operand, as the rows or columns of a product that take as long.
_RIGHT_PACKING_ROWS = 24
_LEFT_PACKING_COLUMNS = 8
_MAX_ITEM_ROWS = 1100
_MIN_ITEM_PRODUCTS = 2**19
_LARGE_ITEM_PRODUCTS = 2**27


class Schedule(NamedTuple):
    """The step table, the first step of each group and the end, and the buffers' dimensions."""

    steps: Int64Matrix
    groups: Int64Array
    group_words: int
    block_stack_depth: int


def _count_words(length: int, bfloat16: bool) -> int:
    if not bfloat16:
        return length
    return (length + 1) // 2 * (1 if HAS_BFLOAT16_PAIRS else 2)


def _split_leaves(boundaries: list[int], merge_counts: list[int] | None) -> list[list[int]]:
    """Return the step table's rows, without the columns that depend on the groups."""
    steps = []
    for leaf, (start, stop) in enumerate(itertools.pairwise(boundaries)):
        if stop < start:
            raise ValueError(f"boundaries must not decrease, got {start} and then {stop}")
        cuts = [start, *range(start + MAX_SEGMENT_LENGTH, stop, MAX_SEGMENT_LENGTH), stop]
        for first, last in itertools.pairwise(cuts):
            steps.append([first, last, 0, 0, first > start, 0, 0, 0, TO_LOCAL_STACK])
        if merge_counts is None:
            steps[-1][DESTINATION] = TO_OUTPUT
        else:
            steps[-1][MERGE_COUNT] = merge_counts[leaf]
    steps[-1][DESTINATION] = TO_OUTPUT
    return steps


@functools.lru_cache(maxsize=1024)
def build_schedule(boundaries: bytes, merge_counts: bytes | None, bfloat16: bool) -> Schedule:
    """Return the schedule of a sum tree, or of separate token blocks if `merge_counts` is None.

    Both are the bytes of int64 arrays, which makes them cache keys.
    """
    merges = None if merge_counts is None else np.frombuffer(merge_counts, np.int64).tolist()
    steps = _split_leaves(np.frombuffer(boundaries, np.int64).tolist(), merges)
    groups = [0]
    stack: list[list[int]] = []
    word_start = group_words = local_level = block_stack_depth = 0
    for index, step in enumerate(steps):
        step[WORD_COUNT] = _count_words(step[STOP] - step[START], bfloat16)
        padded_count = -(-step[WORD_COUNT] // LANE_COUNT) * LANE_COUNT
        if word_start + padded_count > MAX_GROUP_WORDS:
            groups.append(index)
            word_start, local_level = 0, len(stack)
            block_stack_depth = max(block_stack_depth, len(stack))
            for producer in stack:
                producer[DESTINATION] = TO_BLOCK_STACK
        level = len(stack) - step[IS_RESUMED] - step[MERGE_COUNT]
        if not 0 <= level < MAX_STACK_DEPTH or step[MERGE_COUNT] < 0:
            raise ValueError(f"merge_counts {merges} is no tree of depth up to {MAX_STACK_DEPTH}")
        step[WORD_START], step[LEVEL], step[LOCAL_LEVEL] = word_start, level, local_level
        stack[level:] = [] if step[DESTINATION] == TO_OUTPUT else [step]
        local_level = min(local_level, level)
        word_start += padded_count
        group_words = max(group_words, word_start)
    if stack:
        raise ValueError(f"merge_counts {merges} leaves {len(stack) + 1} sums instead of 1")
    return Schedule(
        np.array(steps, np.int64),
        np.array([*groups, len(steps)], np.int64),
        max(group_words, LANE_COUNT),
        block_stack_depth,
    )


@functools.lru_cache(maxsize=4096)
def choose_partition(
    shape: tuple[int, int, int], group_words: int, block_stack_depth: int, thread_count: int
) -> tuple[int, int, int]:
    """Return the work items' row parts and column parts, and the most panels of a column block.

    `shape` is the rows and columns of the output and the length of the sum. A panel is
    `TILE_COLUMNS` columns. The choice minimizes the estimated time of the busiest thread.
    """
    row_count, column_count, sum_length = shape
    row_tiles, panels = -(-row_count // TILE_ROWS), -(-column_count // TILE_COLUMNS)
    stack_tiles = (SCRATCH_BYTES_PER_THREAD - BLOCK_STACK) // TILE_BYTES
    stack_tiles //= max(block_stack_depth, 1)
    block_panels = PACKED_RIGHT_BYTES // (4 * TILE_COLUMNS * group_words)
    block_panels = min(block_panels, panels, stack_tiles)
    max_item_tiles = min(stack_tiles // block_panels, _MAX_ITEM_ROWS // TILE_ROWS)
    min_row_parts = -(-row_tiles // max_item_tiles)

    def estimate_time(parts: tuple[int, int]) -> float:
        item_rows = -(-row_tiles // parts[0]) * TILE_ROWS
        item_panels = -(-panels // parts[1])
        left_packing = _LEFT_PACKING_COLUMNS * -(-item_panels // block_panels)
        columns = item_panels * TILE_COLUMNS + left_packing
        products = (item_rows + _RIGHT_PACKING_ROWS) * columns * sum_length
        rounds = -(-parts[0] * parts[1] // thread_count)
        # Among long items, more of them let fast threads take over from slow ones.
        imbalance = 0.1 * max(products - _LARGE_ITEM_PRODUCTS, 0) * (thread_count > 1)
        return rounds * (products + _MIN_ITEM_PRODUCTS) + imbalance

    candidates = {
        (row_parts, min(panels, max(1, rounds * thread_count // row_parts)))
        for row_parts in range(min_row_parts, min(row_tiles, min_row_parts + 2 * thread_count) + 1)
        for rounds in {1, 2, 3, 4, 8, 16, math.ceil(row_parts / thread_count)}
    }
    return (*min(sorted(candidates), key=estimate_time), block_panels)
