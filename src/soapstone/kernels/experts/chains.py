"""Adds the short float32 or bfloat16 chains of one expert to its accumulator, tile by tile.

With few tokens for each expert, the accumulator's bytes take as long as the products. So a *group*
of chains visits each tile once, in the order of memory, and the inner loop prefetches a later tile.
Both operands are packed in panels with a row for each word, which needs no transpose.
"""

from typing import Any, NamedTuple

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.constants import EXPERT_BLOCK_ROWS, LANE_COUNT
from soapstone.kernels.experts.operands import (
    find_chain_stop,
    get_element_bytes,
    get_entry_address,
    prefetch_entry,
    round_up,
)
from soapstone.kernels.headroom import compute_headroom_mask, get_peak_bound
from soapstone.kernels.jit.compiler import (
    Int32Matrix,
    Int64Array,
    Int64Matrix,
    inline_function,
    native_function,
    unspecialized_function,
)
from soapstone.kernels.matmul.packing import PANEL_ROW_BYTES, StridedRows
from soapstone.kernels.matmul.tile import get_tile_lock, write_output
from soapstone.kernels.rowwise.rows import load_elements
from soapstone.kernels.simd import system
from soapstone.kernels.simd import tile as tiles
from soapstone.kernels.simd.bfloat16 import HAS_BFLOAT16_PAIRS, pair_vectors, round_to_bfloat16
from soapstone.kernels.simd.tile import TILE_BYTES, TILE_COLUMNS, TILE_ROWS

BAND_ROWS = 768
"""The most accumulator rows whose left operand is packed at once."""

_MAX_BLOCK_COLUMNS = 2048
_RIGHT_BYTES = 256 * 1024
_LEFT_WORD_BYTES = 4 * TILE_ROWS
_PREFETCH_ENTRIES = 4
_PREFETCH_TILES = 1024 // TILE_COLUMNS
_TILE_ROW_LINES = 8 * TILE_COLUMNS // 64

# Byte offsets in a thread's scratch memory. The first holds the lengths of a group's chains.
_SPARE_TILE = 8 * EXPERT_BLOCK_ROWS
_WORD_ROW = _SPARE_TILE + TILE_BYTES
_PACKED_RIGHT = _WORD_ROW + 4 * (_MAX_BLOCK_COLUMNS + TILE_COLUMNS)
_PACKED_LEFT = _PACKED_RIGHT + _RIGHT_BYTES


class Group(NamedTuple):
    """The `chain_count` chains of an expert's `entries`, which take `word_count` words."""

    scratch: int
    entries: Any
    chain_count: int
    word_count: int
    bfloat16: bool


@inline_function
def _count_words(length: int, bfloat16: bool) -> int:
    return (length + 1) >> 1 << (not HAS_BFLOAT16_PAIRS) if bfloat16 else length


@inline_function
def _get_chain_length(group: Group, chain: int) -> int:
    return simd.load_scalar(np.int64, group.scratch + 8 * chain)


@inline_function
def cut_group(scratch: int, entries: Int32Matrix, boundaries: Int64Array, bfloat16: bool) -> Group:
    """Return the first chains of `entries` that have no more words than the longest chain."""
    first = 0
    chain_count = 0
    word_count = 0
    while first < len(entries):
        length = find_chain_stop(entries, first, boundaries, EXPERT_BLOCK_ROWS) - first
        if word_count + _count_words(length, bfloat16) > _count_words(EXPERT_BLOCK_ROWS, bfloat16):
            break
        simd.store(scratch + 8 * chain_count, length)
        first += length
        chain_count += 1
        word_count += _count_words(length, bfloat16)
    return Group(scratch, entries[:first], chain_count, word_count, bfloat16)


@inline_function
def count_block_columns(group: Group) -> int:
    """Return the columns whose packed right operand stays in the L2 cache."""
    return min(_MAX_BLOCK_COLUMNS, _RIGHT_BYTES // (4 * group.word_count) & -TILE_COLUMNS)


@inline_function
def _get_left_panel_bytes(group: Group) -> int:
    """Return an odd number of cache lines, which includes what `_store_words` writes in excess."""
    return round_up(group.word_count * _LEFT_WORD_BYTES + 8, 64) | 64


@inline_function
def _store_words(group: Group, word: int, column_count: int, is_right: bool) -> None:
    """Copy the row of words to the row `word` of each panel of an operand."""
    source = group.scratch + _WORD_ROW
    if is_right:
        target = group.scratch + _PACKED_RIGHT + word * PANEL_ROW_BYTES
        for offset in range(0, 4 * column_count, PANEL_ROW_BYTES):
            for line in range(0, PANEL_ROW_BYTES, 64):
                simd.store(target + line, simd.load(np.float32, source + offset + line))
            target += group.word_count * PANEL_ROW_BYTES
    else:
        target = group.scratch + _PACKED_LEFT + word * _LEFT_WORD_BYTES
        for offset in range(0, 4 * column_count, _LEFT_WORD_BYTES):
            simd.store(target, simd.load(np.uint16, source + offset))
            target += _get_left_panel_bytes(group)


@unspecialized_function
def pack_group(group: Group, rows: Int64Matrix, columns: range, is_right: bool) -> None:
    """Pack `columns` of the group's entries. A bfloat16 pair has its odd entry first."""
    system.prevent_inlining()
    entries = group.entries
    element_bytes = get_element_bytes(rows)
    is_paired = group.bfloat16 and HAS_BFLOAT16_PAIRS
    zero = simd.broadcast(np.float32, 0.0)
    for index in range(_PREFETCH_ENTRIES):
        prefetch_entry(rows, entries, index, columns)
    first = 0
    word = 0
    for chain in range(group.chain_count):
        stop = first + _get_chain_length(group, chain)
        for offset in range(_count_words(stop - first, group.bfloat16)):
            index = first + ((offset << is_paired) ^ group.bfloat16)
            row = get_entry_address(rows, entries, min(index, stop - 1), columns.start)
            even_row = (
                get_entry_address(rows, entries, index - 1, columns.start) if is_paired else 0
            )
            for ahead in range(index - is_paired, index + 1):
                prefetch_entry(rows, entries, ahead + _PREFETCH_ENTRIES, columns)
            for column in range(0, len(columns), LANE_COUNT):
                words = load_elements((row, element_bytes), column, len(columns))
                words = words if index < stop else zero
                if HAS_BFLOAT16_PAIRS and is_paired:
                    evens = load_elements((even_row, element_bytes), column, len(columns))
                    words = pair_vectors(words, evens)
                elif group.bfloat16:
                    words = round_to_bfloat16(words)
                simd.store(group.scratch + _WORD_ROW + 4 * column, words)
            _store_words(group, word, len(columns), is_right)
            word += 1
        first = stop


class _Prefetches(NamedTuple):
    """The lines of the tile at `address`. Line `position >> 16` is next, and a word adds `step`."""

    address: int
    stride: int
    position: int
    step: int


@inline_function
def _prefetch_line(prefetches: _Prefetches, position: int) -> None:
    line = position >> 16
    row_address = prefetches.address + line // _TILE_ROW_LINES * prefetches.stride
    simd.prefetch_to_l2(row_address + 64 * (line % _TILE_ROW_LINES))


@inline_function
def _run_chain(left: int, right: int, word_count: int, prefetches: _Prefetches, pairs: bool) -> Any:
    """Return the tile of one chain. `pairs` is a literal."""
    tile = tiles.get_zero_tile()
    position = prefetches.position
    for _ in range(word_count):
        _prefetch_line(prefetches, position)
        if tiles.HAS_WIDE_VECTORS:
            _prefetch_line(prefetches, position + (prefetches.step >> 1))
        position += prefetches.step
        tile = tiles.update_tile(tile, left, 4, right, 1, pairs)
        left += _LEFT_WORD_BYTES
        right += PANEL_ROW_BYTES
    return tile


@native_function
def add_group(group: Group, sums: Int64Matrix, limit: float, tile_locks: int) -> tuple[int, int]:
    """Add the packed chains to `sums`. Return the headroom mask and the added integers' sum."""
    system.prevent_inlining()
    row_count, column_count = sums.shape
    stride = sums.strides[0]
    panel_count = -(-column_count // TILE_COLUMNS)
    ahead_rows, ahead_panels = divmod(_PREFETCH_TILES, panel_count)
    step = (TILE_ROWS * _TILE_ROW_LINES << 16) // group.word_count
    bound = get_peak_bound(limit)
    peaks = simd.broadcast(np.int32, 0)
    headroom_mask = 0
    lane_sums = simd.broadcast(np.int64, 0)
    checksum = 0
    for row in range(0, row_count, TILE_ROWS):
        for panel in range(panel_count):
            wraps = panel + ahead_panels >= panel_count
            upcoming = simd.get_row_address(sums, row + TILE_ROWS * (ahead_rows + wraps))
            upcoming += 2 * PANEL_ROW_BYTES * (panel + ahead_panels - wraps * panel_count)
            output = StridedRows(
                simd.get_row_address(sums, row) + 2 * PANEL_ROW_BYTES * panel,
                stride,
                min(TILE_ROWS, row_count - row),
                8 * min(TILE_COLUMNS, column_count - panel * TILE_COLUMNS),
            )
            is_whole = output.row_count == TILE_ROWS and output.row_bytes == 8 * TILE_COLUMNS
            lock = get_tile_lock(tile_locks, output)
            left = group.scratch + _PACKED_LEFT + row // TILE_ROWS * _get_left_panel_bytes(group)
            right = group.scratch + _PACKED_RIGHT + panel * group.word_count * PANEL_ROW_BYTES
            word = 0
            for chain in range(group.chain_count):
                word_count = _count_words(_get_chain_length(group, chain), group.bfloat16)
                prefetches = _Prefetches(upcoming, stride, word * step, step)
                if group.bfloat16 and HAS_BFLOAT16_PAIRS:
                    tile = _run_chain(left, right, word_count, prefetches, True)
                else:
                    tile = _run_chain(left, right, word_count, prefetches, False)
                word += word_count
                left += word_count * _LEFT_WORD_BYTES
                right += word_count * PANEL_ROW_BYTES
                tile_peaks = tiles.get_tile_peaks(tile)
                while tile_locks and system.atomic_exchange(lock, 1):
                    system.pause_cpu()  # A call would make LLVM spill every tile.
                if is_whole and not simd.any_lane(tile_peaks >= bound):
                    peaks = simd.maximum(peaks, tile_peaks)
                    lane_sums += tiles.accumulate_tile(output.address, stride, tile)
                else:
                    spare_tile = group.scratch + _SPARE_TILE
                    tiles.store_tile(spare_tile, PANEL_ROW_BYTES, tile)
                    tile_mask, tile_checksum = write_output(output, spare_tile, True, limit)
                    headroom_mask |= tile_mask
                    checksum += tile_checksum
                if tile_locks:
                    system.atomic_store(lock, 0)
    return headroom_mask | compute_headroom_mask(peaks, limit), checksum + simd.sum_lanes(lane_sums)
