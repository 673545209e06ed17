"""How threads divide an int8 product. No choice here alters a bit.

The output's rows are cut into *bands*. An item multiplies one band by a few panels. A thread
quantizes a band's left operand into its scratch memory, and keeps it for the band's further items.
"""

import functools
import math
from typing import NamedTuple

import numpy as np

from soapstone.kernels.constants import SCRATCH_BYTES_PER_THREAD
from soapstone.kernels.int8.layout import (
    LEFT_HEADER_BYTES,
    LEVEL,
    MAX_BLOCK_LENGTH,
    PADDED_LENGTH,
    SumTree,
    build_blocks,
)
from soapstone.kernels.int8.quantization import PANEL_ROW_BYTES
from soapstone.kernels.jit.compiler import Int64Array, Int64Matrix
from soapstone.kernels.simd.int8 import TILE_ROWS
from soapstone.kernels.simd.tile import TILE_COLUMNS

MAX_RUN_BYTES = 2 * MAX_BLOCK_LENGTH
"""A tile multiplies a *run* of short blocks at once, so that their sums stay in the L1 cache."""

ROW_BUFFER_BYTES = 32 << 10
"""The memory for rotating a row, or for the stack of a run."""

_CACHED_LEFT_BYTES = 700 << 10
"""The part of an L2 cache that a band's left operand should take."""

_MIN_BAND_ROWS = 128
"""With fewer rows, streaming the right operand takes more than 2.5 GB/s a core."""

_MAX_BAND_ROWS = 320
_MAX_LEFT_BYTES = 2900 << 10
_MIN_ITEM_PRODUCTS = 8 << 20

_STREAMING_COST_RATIO = 0.15
"""The time lost to loading a right element, over the time that quantizing a left one takes."""


class Partition(NamedTuple):
    """The items of `multiply`, and the layout of its scratch memory.

    The left operand is quantized for one group of blocks at a time; `groups` has their bounds. The
    stack levels below `shared_depth` outlast a group, so they exist for each panel of an item.
    """

    groups: Int64Array
    band_rows: int
    item_panels: int
    shared_depth: int
    level_bytes: int
    local_stack_offset: int
    shared_stack_offset: int


def choose_band_rows(
    shape: tuple[int, int], row_bytes: int, row_multiple: int, thread_count: int
) -> int:
    """Return the rows of a band for an output of `shape`, if a left row takes `row_bytes`."""
    row_count, column_count = shape
    max_rows = min(max(_CACHED_LEFT_BYTES // row_bytes, _MIN_BAND_ROWS), _MAX_BAND_ROWS)
    thread_rows = row_count / thread_count
    best_rows = max(thread_rows, math.sqrt(_STREAMING_COST_RATIO * thread_rows * column_count))
    band_count = max(round(row_count / best_rows), -(-row_count // max_rows))
    if band_count > thread_count:
        band_count = -(-band_count // thread_count) * thread_count
    return -(-row_count // (band_count * row_multiple)) * row_multiple


def count_item_panels(band_rows: int, row_bytes: int) -> int:
    """Return the number of panels that make an item long enough."""
    return -(-_MIN_ITEM_PRODUCTS // (band_rows * row_bytes * TILE_COLUMNS))


def _cut_groups(blocks: Int64Matrix, ends: Int64Array, max_bytes: int) -> Int64Array:
    """Return the bounds of long groups that end where few partial sums are pending."""
    cuts = [0]
    while cuts[-1] < len(blocks):
        limits = ends[cuts[-1]] + max_bytes // 2, ends[cuts[-1]] + max_bytes
        shortest, stop = np.searchsorted(ends, limits, "right").tolist()
        candidates = range(stop - 1, min(shortest, stop - 1) - 1, -1)
        cuts.append(min(candidates, key=lambda cut: blocks[cut - 1, LEVEL]))
    return np.array(cuts, np.int64)


@functools.lru_cache(maxsize=1024)
def build_partition(
    tree: SumTree,
    term_bytes: int,
    row_count: int,
    panel_count: int,
    wide_count: int,
    thread_count: int,
) -> Partition:
    """Return the partition of a product whose sum has `tree`."""
    blocks = build_blocks(tree, term_bytes)
    ends = np.append(0, np.cumsum(blocks[:, PADDED_LENGTH] + LEFT_HEADER_BYTES))
    # A wide row takes two more left rows, and one more row of each stack level.
    most_rows = _MIN_BAND_ROWS + TILE_ROWS
    max_bytes = _MAX_LEFT_BYTES // (most_rows + 2 * min(wide_count + 1, most_rows))
    groups = _cut_groups(blocks, ends, max_bytes if ends[-1] <= max_bytes else max_bytes // 3)
    row_bytes = int(np.diff(ends[groups]).max())
    shape = row_count, panel_count * TILE_COLUMNS
    band_rows = choose_band_rows(shape, row_bytes, TILE_ROWS, thread_count)
    wide_rows = min(wide_count + wide_count % 2, band_rows)
    level_bytes = (band_rows + wide_rows) * PANEL_ROW_BYTES
    local_offset = ROW_BUFFER_BYTES + (band_rows + 2 * wide_rows) * row_bytes
    shared_offset = local_offset + level_bytes * (int(blocks[:, LEVEL].max()) + 1)
    shared_depth = int(blocks[groups[1:-1] - 1, LEVEL].max(initial=-1)) + 1
    item_panels = count_item_panels(band_rows, row_bytes)
    if shared_depth:  # Each item quantizes its band anew, so it should have many panels.
        max_panels = (SCRATCH_BYTES_PER_THREAD - shared_offset) // (shared_depth * level_bytes)
        band_count = -(-row_count // band_rows)
        band_items = max(-(-panel_count // max_panels), thread_count // band_count)
        item_panels = -(-panel_count // band_items)
    return Partition(
        groups, band_rows, item_panels, shared_depth, level_bytes, local_offset, shared_offset
    )
