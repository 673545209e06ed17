"""The weight gradients of experts in int8, for several micro-batches at once.

A chain of `gradients.py` is one quantized block. A work item quantizes each of its operands once,
and adds a group of chains to a tile of the accumulator while that is in the L1 cache.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.checksums import get_accumulator_checksum
from soapstone.kernels.constants import EXPERT_BLOCK_ROWS, LANE_COUNT
from soapstone.kernels.experts.assignments import get_item, get_share
from soapstone.kernels.experts.gradients import (
    GradientOperands,
    locate_share,
    prepare_operands,
    rotate_blocks,
)
from soapstone.kernels.experts.int8_products import list_tile_rows
from soapstone.kernels.experts.operands import (
    ROW,
    find_chain_stop,
    get_element_bytes,
    get_entry_address,
    prefetch_entry,
)
from soapstone.kernels.int8 import blocks
from soapstone.kernels.int8.kernel import load_row_scales
from soapstone.kernels.int8.layout import HEADER_BYTES, ROTATION_SIZE, GradientRounding
from soapstone.kernels.int8.rounding import (
    TOTALS_BYTES,
    Rounding,
    add_tile,
    build_rounding,
    clear_totals,
    flush_totals,
    get_column_bits,
    get_row_bits,
)
from soapstone.kernels.int8.token_rows import get_rounding_arguments
from soapstone.kernels.jit.compiler import (
    Float32Array,
    Int32Matrix,
    Int64Array,
    Int64Matrix,
    inline_function,
    unspecialized_function,
)
from soapstone.kernels.matmul.packing import PANEL_ROW_BYTES, StridedRows
from soapstone.kernels.matmul.tile import get_tile_lock
from soapstone.kernels.simd import int8, system
from soapstone.kernels.simd.tile import TILE_BYTES, TILE_COLUMNS, TILE_ROWS
from soapstone.kernels.threadpool.pool import kernel

CHAIN_KEY_STRIDE = 0x5851F42D4C957F2D
"""The dither of a token block's chain number n has the block's key plus n times this."""

_BAND_ROWS = 768
_BLOCK_COLUMNS = 256
_GROUP_BYTES = 1792
"""The most padded terms of a group. Its right operand stays in the L2 cache."""

_MAX_CHAIN_COUNT = _GROUP_BYTES // ROTATION_SIZE
_PADDED_ROWS = _BAND_ROWS + LANE_COUNT
_GATHERED_STRIDE = 4 * _BLOCK_COLUMNS + 64

# The fields of a chain in scratch memory: three int64s, the left scales and the dither's bits.
_LENGTH, _OFFSET, _KEY = range(0, 24, 8)
_SCALES = 64
_ROW_BITS = _SCALES + 4 * _PADDED_ROWS
_COLUMN_BITS = _ROW_BITS + 4 * _PADDED_ROWS
_CHAIN_BYTES = _COLUMN_BITS + 4 * _BLOCK_COLUMNS

# Byte offsets in a thread's scratch memory.
_TOTALS = 0
_BUFFER = _TOTALS + TOTALS_BYTES + TILE_BYTES
_CHAINS = _BUFFER + blocks.COLUMN_BUFFER_BYTES
_GATHERED = _CHAINS + _MAX_CHAIN_COUNT * _CHAIN_BYTES
_RIGHT = _GATHERED + EXPERT_BLOCK_ROWS * _GATHERED_STRIDE
_LEFT = _RIGHT + _BLOCK_COLUMNS * (_GROUP_BYTES + _MAX_CHAIN_COUNT * HEADER_BYTES)


def accumulate_slot_products_int8(
    accumulator: Int32Matrix,
    batches: Sequence[GradientOperands],
    slot_count: int,
    rounding: GradientRounding,
    *,
    first_row: int = 0,
    skipped_rows: NDArray[np.bool_] | None = None,
) -> int:
    """Add the chains of `accumulate_slot_products`, each rounded as in `accumulate_int8`.

    `rounding` has the keys of the token blocks of all `batches`, and `skipped_rows` flags the rows
    of all `batches` that add nothing. Return the headroom mask.
    """
    operands = prepare_operands(accumulator, batches, slot_count, first_row, skipped_rows)
    return _accumulate_expert.run_in_order(
        len(operands.items),
        *operands,
        accumulator,
        get_accumulator_checksum(accumulator),
        *get_rounding_arguments(rounding, accumulator, operands.block_boundaries),
    )


class _Group(NamedTuple):
    """The `chain_count` chains of an expert's `entries`, which take `byte_count` padded terms."""

    scratch: int
    entries: Any
    chain_count: int
    byte_count: int


@inline_function
def _get_chain(group: _Group, index: int) -> tuple[int, int, int]:
    """Return the address of a chain's fields, its length, and the padded terms before it."""
    fields = group.scratch + _CHAINS + index * _CHAIN_BYTES
    length = simd.load_scalar(np.int64, fields + _LENGTH)
    return fields, length, simd.load_scalar(np.int64, fields + _OFFSET)


@inline_function
def _cut_group(
    scratch: int, entries: Int32Matrix, start: int, boundaries: Int64Array, keys: Int64Array
) -> _Group:
    """Return the chains from the entry `start` on that fit the buffers."""
    first = start
    chain_count = 0
    byte_count = 0
    while first < len(entries):
        length = find_chain_stop(entries, first, boundaries, EXPERT_BLOCK_ROWS) - first
        if byte_count + blocks.get_padded_length(length) > _GROUP_BYTES:
            break
        block = np.searchsorted(boundaries, entries[first, ROW], side="right") - 1
        key = keys[block]
        for earlier in range(first - EXPERT_BLOCK_ROWS, -1, -EXPERT_BLOCK_ROWS):
            if entries[earlier, ROW] < boundaries[block]:
                break
            key += CHAIN_KEY_STRIDE
        fields = scratch + _CHAINS + chain_count * _CHAIN_BYTES
        simd.store(fields + _LENGTH, length)
        simd.store(fields + _OFFSET, byte_count)
        simd.store(fields + _KEY, key)
        first += length
        chain_count += 1
        byte_count += blocks.get_padded_length(length)
    return _Group(scratch, entries[start:first], chain_count, byte_count)


@inline_function
def _get_left_stride(group: _Group) -> int:
    """Return an odd number of cache lines, so that the rows of a tile lie in different sets."""
    return group.byte_count | 64


@inline_function
def _locate_panel(group: _Group, chain: int, offset: int, column: int) -> int:
    """Return the address of `column` of the right block of `chain`, which has `offset`."""
    first_column = column & -TILE_COLUMNS
    panel = first_column * (group.byte_count + group.chain_count * HEADER_BYTES)
    block = TILE_COLUMNS * (offset + chain * HEADER_BYTES)
    return group.scratch + _RIGHT + panel + block + 4 * (column - first_column)


@inline_function
def _gather_rows(target: int, rows: Int64Matrix, entries: Int32Matrix, columns: range) -> None:
    """Copy `columns` of `entries` in their own type."""
    byte_count = len(columns) * get_element_bytes(rows)
    for index in range(len(entries)):
        prefetch_entry(rows, entries, index + 8, columns)
        source = get_entry_address(rows, entries, index, columns.start)
        for offset in range(0, byte_count & -64, 64):
            simd.store(target + offset, simd.load(np.int32, source + offset))
        for offset in range(byte_count & -64, byte_count, 32):
            count = (byte_count - offset) >> 1
            simd.store(target + offset, simd.load_masked(np.uint16, source + offset, count))
        target += _GATHERED_STRIDE


@unspecialized_function
def _quantize_group(
    group: _Group, rows: Int64Matrix, columns: range, origin: tuple[int, int], is_right: bool
) -> None:
    """Quantize up to `_BLOCK_COLUMNS` of the columns of `rows`, and draw their dither's bits.

    `origin` has the first column's index in the quantized operand, and in the parameter.
    """
    system.prevent_inlining()
    gathered = group.scratch + _GATHERED
    buffer = group.scratch + _BUFFER
    element_bytes = get_element_bytes(rows)
    count = min(len(columns), _BLOCK_COLUMNS)
    part = range(columns.start, columns.start + count)
    first = 0
    for chain in range(group.chain_count):
        fields, length, offset = _get_chain(group, chain)
        key = simd.load_scalar(np.int64, fields + _KEY)
        _gather_rows(gathered, rows, group.entries[first : first + length], part)
        first = (first + length) % len(group.entries)
        next_part = part if first else range(part.stop, min(part.stop + count, columns.stop))
        next_length = _get_chain(group, (chain + 1) % group.chain_count)[1]
        for column in range(0, count, LANE_COUNT):
            for index in range(next_length * column // count, next_length * (column + 16) // count):
                prefetch_entry(rows, group.entries, first + index, next_part)
            source = gathered + column * element_bytes
            arguments = _GATHERED_STRIDE, (0, length), count - column, element_bytes == 2
            blocks.rotate_columns(buffer, source, *arguments)
            index = origin[0] + column
            if is_right:
                blocks.pack_columns(_locate_panel(group, chain, offset, index), buffer, length)
                bits = get_column_bits(key, origin[1] + column)
                simd.store(fields + _COLUMN_BITS + 4 * index, bits)
            else:
                stride = _get_left_stride(group)
                target = group.scratch + _LEFT + index * stride + offset
                blocks.quantize_columns(
                    target, stride, fields + _SCALES + 4 * index, buffer, length
                )
                simd.store(fields + _ROW_BITS + 4 * index, get_row_bits(key, origin[1] + column))


@unspecialized_function
def _add_group(
    group: _Group, sums: Int32Matrix, first_row: int, rounding: Rounding, tile_locks: int
) -> None:
    """Add all chains to `sums`, which starts in the accumulator's `first_row`."""
    system.prevent_inlining()
    stride = _get_left_stride(group)
    panel_count = -(-sums.shape[1] // TILE_COLUMNS)
    left_step = -(-4 * int8.ITERATION_WORDS * TILE_ROWS // panel_count)
    for row in range(0, len(sums), TILE_ROWS):
        left = group.scratch + _LEFT + row * stride
        next_left = left + TILE_ROWS * stride
        for column in range(0, sums.shape[1], TILE_COLUMNS):
            output = StridedRows(
                simd.get_row_address(sums, row) + 4 * column,
                sums.strides[0],
                min(TILE_ROWS, len(sums) - row),
                4 * min(TILE_COLUMNS, sums.shape[1] - column),
            )
            lock = get_tile_lock(tile_locks, output)
            for index in range(TILE_ROWS, 2 * TILE_ROWS):
                for offset in range(0, PANEL_ROW_BYTES, 64):
                    simd.prefetch_for_write(output.address + index * output.stride + offset)
            for chain in range(group.chain_count):
                fields, length, offset = _get_chain(group, chain)
                block = _locate_panel(group, chain, offset, column)
                prefetches = next_left, left_step, next_left, left_step
                next_left += left_step * blocks.get_padded_length(length) // 16
                rows = list_tile_rows(left + offset, stride)
                products = int8.multiply_block(rows, block, (length + 3) >> 2, prefetches)
                scales = load_row_scales(fields + _SCALES + 4 * row)
                tile = int8.scale_tile(products, scales)
                bits = fields + _ROW_BITS + 4 * row, fields + _COLUMN_BITS + 4 * column
                while tile_locks and system.atomic_exchange(lock, 1):
                    system.pause_cpu()
                add_tile(output, tile, rounding, first_row + row, bits, group.scratch + _TOTALS)
                if tile_locks:
                    system.atomic_store(lock, 0)


@kernel
def _accumulate_expert(
    item: int,
    scratch: int,
    all_entries: Int32Matrix,
    items: Int64Matrix,
    slots: Int64Matrix,
    right: Int64Matrix,
    block_boundaries: Int64Array,
    width: int,
    first_row: int,
    tile_locks: int,
    accumulator: Int32Matrix,
    checksum: Int64Array,
    multipliers: Float32Array,
    factor: np.float32,
    block_keys: Int64Array,
    row_origin: int,
    column_origin: int,
    limit: np.float32,
    block_limit: float,
    max_multiplier: np.float32,
    clamped_counts: Int64Array,
) -> int:
    expert, entries, first_column, stop_column = get_item(items, all_entries, item)
    if not len(entries):
        return 0
    limits = limit, block_limit, max_multiplier
    rounding = build_rounding(
        multipliers, factor, block_keys, (row_origin, column_origin), limits, clamped_counts
    )
    origin = expert * width - first_row
    stop_row = min(origin + width, len(accumulator))
    clear_totals(scratch + _TOTALS)
    share = get_share(items, item)
    own = locate_share(entries, share, block_boundaries)
    column_blocks = range(first_column, stop_column, _BLOCK_COLUMNS)
    start = own.start
    while start < own.stop:
        group = _cut_group(scratch, entries[: own.stop], start, block_boundaries, block_keys)
        for band in range(max(origin, 0), stop_row, _BAND_ROWS):
            band_stop = min(band + _BAND_ROWS, stop_row)
            for row in range(band, band_stop, _BLOCK_COLUMNS):
                columns = range(row - origin, band_stop - origin)
                _quantize_group(group, slots, columns, (row - band, row_origin + row), False)
            for index in range(len(column_blocks)):
                column = rotate_blocks(column_blocks, share, index)
                columns = range(column, stop_column)
                _quantize_group(group, right, columns, (0, column_origin + column), True)
                sums = accumulator[
                    band:band_stop, column : min(column + _BLOCK_COLUMNS, stop_column)
                ]
                _add_group(group, sums, band, rounding, tile_locks * (share[1] > 1))
        start += len(group.entries)
    return flush_totals(scratch + _TOTALS, simd.get_address(checksum), rounding)
