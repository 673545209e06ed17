"""How the output of a matrix product is divided among threads. No choice alters a bit.

A *segment* is a rectangle of the output whose columns' packed right operand fits the L2 cache. A
*phase* is one group of steps of one segment, and a *unit* is one strip of a phase's rows. Units are
numbered by segment, group and strip. Each thread has a *queue* of consecutive segments.

Token blocks add as integers, in any order. So their groups can be cut into *parts* too, each with
its own queues. That gives the threads of a small output larger rectangles (journal/matmul.md).
"""

import functools
import itertools
from typing import NamedTuple

import numpy as np

from soapstone.kernels.constants import LANE_COUNT, SCRATCH_BYTES_PER_THREAD
from soapstone.kernels.jit.compiler import Int64Matrix
from soapstone.kernels.matmul.schedule import MAX_GROUP_WORDS, MAX_STACK_DEPTH
from soapstone.kernels.simd.tile import TILE_BYTES, TILE_COLUMNS, TILE_ROWS

# Columns of the segment table, whose last row holds only the unit count.
FIRST_UNIT, FIRST_ROW, STOP_ROW, FIRST_COLUMN, STOP_COLUMN, FIRST_GROUP = range(6)
# Columns of the queue table. Threads update the last four; padding keeps queues' lines apart.
STOP_UNIT, NEXT_UNIT, FINISHED_UNIT, THIEF_COUNT, IS_OWNED = range(5)
_QUEUE_PADDING = 11

STRIP_ROWS = 48
"""Rows of a unit: a multiple of TILE_ROWS and LANE_COUNT."""

# Sizes and byte offsets in a thread's scratch memory. Each packed operand has two buffers.
PACKED_RIGHT_BYTES = 512 * 1024
PACKED_LEFT_STRIDE = 4 * (MAX_GROUP_WORDS + LANE_COUNT)
PACKED_LEFT_BYTES = STRIP_ROWS * PACKED_LEFT_STRIDE
PACKED_RIGHT = 0
PACKED_LEFT = PACKED_RIGHT + 2 * PACKED_RIGHT_BYTES
LOCAL_STACK = PACKED_LEFT + 2 * PACKED_LEFT_BYTES
EDGE_BUFFER = LOCAL_STACK + MAX_STACK_DEPTH * TILE_BYTES
PATCH_LIST = EDGE_BUFFER + 1024
# A patch of 256 bytes takes 32 bytes in the list, which has a few more entries at both ends.
BLOCK_STACK = PATCH_LIST + (PACKED_RIGHT_BYTES + PACKED_LEFT_BYTES) // 8 + 4096

# The cost of fetching an operand, as the rows or columns of a product that take as long.
_FIRST_RIGHT_COST_ROWS = 64
_RIGHT_COST_ROWS = 16
_LEFT_COST_COLUMNS = 16
_MAX_SEGMENT_ROWS = 2112
_ALIGNMENT_TILES = 3
"""The most rows of tiles that `_align_cut` adds to a segment."""
_MIN_QUEUE_PRODUCTS = 2**19
_MIN_QUEUE_ELEMENTS = 48_000


class Partition(NamedTuple):
    """The segment table, and the queue table before the first unit is claimed."""

    segments: Int64Matrix
    queues: Int64Matrix
    part_count: int


def _split_evenly(start: int, stop: int, part_count: int) -> list[tuple[int, int]]:
    cuts = [start + (stop - start) * part // part_count for part in range(part_count + 1)]
    return list(itertools.pairwise(cuts))


def _choose_part_count(element_count: int, group_count: int, queue_count: int) -> int:
    """Return the fewest equal parts that give each queue `_MIN_QUEUE_ELEMENTS`, or the most."""
    counts = [
        count
        for count in range(1, min(queue_count, group_count) + 1)
        if queue_count % count == 0 and 8 * (-group_count % count) <= group_count
    ]
    sufficient = (n for n in counts if n * element_count >= queue_count * _MIN_QUEUE_ELEMENTS)
    return next(sufficient, counts[-1])


def _choose_block_count(
    row_count: int, panel_count: int, max_panels: int, group_count: int, queue_count: int
) -> int:
    """Return the number of column blocks that minimizes a thread's time for fetching operands."""

    def estimate_cost(block_count: int) -> float:
        is_even = queue_count % block_count == 0 or block_count % queue_count == 0
        segment_count = max(1, block_count / queue_count) + (0 if is_even else 1)
        right_rows = _FIRST_RIGHT_COST_ROWS / group_count + segment_count * _RIGHT_COST_ROWS
        right_cost = right_rows * TILE_COLUMNS * panel_count / block_count
        return right_cost + _LEFT_COST_COLUMNS * row_count * block_count / queue_count

    least = -(-panel_count // max_panels)
    return min(range(least, min(panel_count, least + queue_count) + 1), key=estimate_cost)


def _assign_rectangles(
    row_tiles: int, blocks: list[tuple[int, int]], queue_count: int
) -> list[list[tuple[int, int, int, int]]]:
    """Cut the column blocks, one after the other, into equal shares of tiles for the queues."""
    queues: list[list[tuple[int, int, int, int]]] = [[] for _ in range(queue_count)]
    share = row_tiles * blocks[-1][1] / queue_count
    for first, stop in blocks:
        first_queue = int(first * row_tiles / share)
        stop_queue = min(int(stop * row_tiles / share) + 1, queue_count)
        start = 0
        for queue in range(first_queue, stop_queue):
            cut = round(((queue + 1) * share - first * row_tiles) / (stop - first))
            # Fewer rows would not amortize packing the block's right operand once more.
            min_row_tiles = min(share / (stop - first) / 8, _RIGHT_COST_ROWS / TILE_ROWS)
            cut = row_tiles if cut >= row_tiles - min_row_tiles or queue == stop_queue - 1 else cut
            if cut > start + min_row_tiles or start < cut == row_tiles:
                queues[queue].append((start, cut, first, stop))
                start = cut
    return [rectangles for rectangles in queues if rectangles]


def _get_middle_row(rectangles: list[tuple[int, int, int, int]]) -> float:
    """Return the middle row of the tallest of `rectangles`."""
    first, stop, *_ = max(rectangles, key=lambda rectangle: rectangle[1] - rectangle[0])
    return (first + stop) / 2


def _align_cut(tile: int, row_count: int) -> int:
    """Return the row nearest to row `tile` of tiles that starts a line of a transposed operand."""
    row = tile * TILE_ROWS
    return row_count if row >= row_count else min(round(row / LANE_COUNT) * LANE_COUNT, row_count)


@functools.lru_cache(maxsize=1024)
def build_partition(
    shape: tuple[int, int, int],
    sum_layout: tuple[int, int, int],
    thread_count: int,
    accumulate: bool,
) -> Partition:
    """Divide an output among at most `thread_count` queues.

    `shape` is the output's rows and columns and the sum's length. `sum_layout` is the schedule's
    group count, `group_words` and `block_stack_depth`.
    """
    row_count, column_count, sum_length = shape
    group_count, group_words, stack_depth = sum_layout
    row_tiles = -(-row_count // TILE_ROWS)
    panel_count = -(-column_count // TILE_COLUMNS)
    product_count = max(row_count, _RIGHT_COST_ROWS) * column_count * sum_length
    queue_count = min(thread_count, 1 + product_count // _MIN_QUEUE_PRODUCTS)
    part_count = 1
    if accumulate and not stack_depth:
        part_count = _choose_part_count(row_count * column_count, group_count, queue_count)
    queue_count //= part_count
    stack_tiles = (SCRATCH_BYTES_PER_THREAD - BLOCK_STACK) // TILE_BYTES // max(stack_depth, 1)
    max_panels = min(
        PACKED_RIGHT_BYTES // (4 * TILE_COLUMNS * group_words),
        stack_tiles // (2 * _ALIGNMENT_TILES),
    )
    block_count = _choose_block_count(row_count, panel_count, max_panels, group_count, queue_count)
    blocks = _split_evenly(0, panel_count, block_count)
    segments = []
    queues = []
    unit = 0
    # Row-wise kernels give thread i the i-th range of rows, and so does this order, if it can.
    shares = sorted(_assign_rectangles(row_tiles, blocks, queue_count), key=_get_middle_row)
    parts = _split_evenly(0, group_count, part_count)
    for part, rectangles in itertools.product(range(part_count), shares):
        first_unit = unit
        (first_group, stop_group) = parts[part]
        offset = part % len(rectangles)  # The parts then rarely add to one tile at the same time.
        rotated = rectangles[offset:] + rectangles[:offset]
        for first_tile, stop_tile, first_panel, stop_panel in rotated:
            max_tiles = min(
                stack_tiles // (stop_panel - first_panel) - _ALIGNMENT_TILES,
                _MAX_SEGMENT_ROWS // TILE_ROWS,
            )
            columns = first_panel * TILE_COLUMNS, min(stop_panel * TILE_COLUMNS, column_count)
            band_count = -(-(stop_tile - first_tile) // max_tiles)
            for first, stop in _split_evenly(first_tile, stop_tile, band_count):
                rows = _align_cut(first, row_count), _align_cut(stop, row_count)
                if rows[0] == rows[1]:
                    continue
                segments.append((unit, *rows, *columns, first_group))
                unit += (stop_group - first_group) * -(-(rows[1] - rows[0]) // STRIP_ROWS)
        queues.append((unit, first_unit, first_unit, 0, False, *[0] * _QUEUE_PADDING))
    segments.append((unit, 0, 0, 0, 0, 0))
    return Partition(np.array(segments, np.int64), np.array(queues, np.int64), part_count)
