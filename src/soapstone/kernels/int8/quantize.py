"""The quantization of a float32 or bfloat16 matrix into a product's left or right operand."""

from typing import Any, NamedTuple

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.fused_checksums import (
    add_block_checksums,
    add_checksums_after,
    claim_checksums,
)
from soapstone.kernels.int8 import blocks, layout
from soapstone.kernels.int8.layout import ROTATION_SIZE, Quantized, Side
from soapstone.kernels.jit.compiler import (
    FloatMatrix,
    Int64Array,
    Int64Matrix,
    UInt8Array,
    inline_function,
)
from soapstone.kernels.rowwise.rows import is_bfloat16
from soapstone.kernels.simd.tile import TILE_COLUMNS
from soapstone.kernels.threadpool.pool import kernel

WHOLE_ROW = -2
"""The entry of `exclusions` for a row of the source that counts as zero."""

NO_EXCLUSIONS = np.empty(0, np.int64)

_ITEM_ROWS = LANE_COUNT
_ITEM_COLUMNS = 128
_COPY_OFFSET = 2**20
"""Where scratch memory holds the copy of a part of the source without its excluded entries."""


class _Target(NamedTuple):
    memory: int
    table: Any
    padded_count: int


class BlockLayout(NamedTuple):
    """The address of a quantized block, and the bytes and the number of its free indices."""

    address: int
    row_bytes: int
    padded_count: int


@inline_function
def locate_block(memory: int, table: Any, index: int, padded_count: int) -> BlockLayout:
    """Return block `index` of the block table `table`, in the operand at `memory`."""
    row_bytes = blocks.get_padded_length(table[index, layout.LENGTH])
    return BlockLayout(memory + table[index, layout.OFFSET] * padded_count, row_bytes, padded_count)


@inline_function
def locate_scale(block: BlockLayout, row: int) -> int:
    """Return the address of the scale of `row` of a left block."""
    return block.address + block.padded_count * block.row_bytes + 4 * row


@inline_function
def locate_panel(block: BlockLayout, column: int) -> int:
    """Return the address of the scale of `column` in the header of a right block's panel."""
    first_column = column & -TILE_COLUMNS
    panel = block.address + first_column * (block.row_bytes + layout.HEADER_BYTES)
    return panel + 4 * (column - first_column)


@inline_function
def _copy_bytes(target: int, source: int, byte_count: int) -> None:
    for offset in range(0, byte_count, 2 * LANE_COUNT):
        count = (byte_count - offset) >> 1
        simd.store(target + offset, simd.load_masked(np.uint16, source + offset, count))


@inline_function
def _clear_value(address: int, value_bytes: int) -> None:
    for offset in range(0, value_bytes, 2):
        simd.store(address + offset, np.uint16(0))


@inline_function
def _prefetch_bytes(address: int, byte_count: int) -> None:
    for offset in range(0, byte_count, 64):
        simd.prefetch(address + offset)


@inline_function
def _quantize_left_rows(
    target: _Target, source: FloatMatrix, row: int, excluded: int, scratch: int
) -> None:
    memory, table, padded_count = target
    value_bytes = source.strides[1]
    for index in range(len(table) - 1):
        block = locate_block(memory, table, index, padded_count)
        start = table[index, layout.START]
        length = table[index, layout.LENGTH]
        address = simd.get_row_address(source, row) + start * value_bytes
        if start <= excluded < start + length:
            _copy_bytes(scratch + _COPY_OFFSET, address, length * value_bytes)
            address = scratch + _COPY_OFFSET
            _clear_value(address + (excluded - start) * value_bytes, value_bytes)
        quantized = block.address + row * block.row_bytes
        _prefetch_bytes(quantized + 2 * block.row_bytes, block.row_bytes)
        scale = blocks.quantize_row(quantized, address, length, is_bfloat16(source), scratch)
        simd.store(locate_scale(block, row), np.float32(0) if excluded == WHOLE_ROW else scale)


@kernel
def _quantize_rows(
    item: int,
    scratch: int,
    memory: UInt8Array,
    is_right: bool,
    padded_count: int,
    table: Int64Matrix,
    source: FloatMatrix,
    exclusions: Int64Array,
    checksums: Int64Matrix,
) -> None:
    """Quantize all blocks of `_ITEM_ROWS` rows."""
    rows = range(item * _ITEM_ROWS, min((item + 1) * _ITEM_ROWS, len(source)))
    if not is_right:
        target = _Target(simd.get_address(memory), table, padded_count)
        for row in rows:
            excluded = exclusions[row] if len(exclusions) else -1
            _quantize_left_rows(target, source, row, excluded, scratch)
            add_checksums_after(checksums, scratch, range(row, row + 1))
        return
    stride, value_bytes = source.strides
    for index in range(len(table) - 1):
        block = locate_block(simd.get_address(memory), table, index, padded_count)
        start = table[index, layout.START]
        length = table[index, layout.LENGTH]
        address = simd.get_row_address(source, rows.start) + start * value_bytes
        panel = locate_panel(block, rows.start)
        blocks.pack_rows(panel, address, stride, len(rows), length, is_bfloat16(source), scratch)
    add_checksums_after(checksums, scratch, rows)


@inline_function
def _exclude_entries(
    source: FloatMatrix, exclusions: Any, rows: range, columns: range, copy: int
) -> tuple[int, int]:
    """Return the address and the stride of a rectangle of `source` without its excluded entries."""
    has_exclusion = False
    for row in range(rows.start, min(rows.stop, len(exclusions))):
        has_exclusion |= exclusions[row] == WHOLE_ROW
        has_exclusion |= (columns.start <= exclusions[row]) & (exclusions[row] < columns.stop)
    value_bytes = source.strides[1]
    address = simd.get_row_address(source, rows.start) + columns.start * value_bytes
    if not has_exclusion:
        return address, source.strides[0]
    stride = 4 * _ITEM_COLUMNS
    for index in range(len(rows)):
        target = copy + index * stride
        excluded = exclusions[rows.start + index]
        _copy_bytes(target, address + index * source.strides[0], len(columns) * value_bytes)
        if excluded == WHOLE_ROW:
            _clear_value(target, len(columns) * value_bytes)
        elif columns.start <= excluded < columns.stop:
            _clear_value(target + (excluded - columns.start) * value_bytes, value_bytes)
    return copy, stride


@inline_function
def _locate_item(item: int, source: FloatMatrix) -> tuple[int, range]:
    """Return the block and the columns of an item of `_quantize_columns`."""
    index, group = divmod(item, (source.shape[1] + _ITEM_COLUMNS - 1) // _ITEM_COLUMNS)
    return index, range(group * _ITEM_COLUMNS, min((group + 1) * _ITEM_COLUMNS, source.shape[1]))


@kernel
def _quantize_columns(
    item: int,
    scratch: int,
    memory: UInt8Array,
    is_right: bool,
    padded_count: int,
    table: Int64Matrix,
    source: FloatMatrix,
    exclusions: Int64Array,
    checksums: Int64Matrix,
) -> None:
    """Quantize one block of `_ITEM_COLUMNS` columns."""
    index, columns = _locate_item(item, source)
    next_index, next_columns = _locate_item(item + 1, source)
    source_stride, value_bytes = source.strides
    offsets = range(columns.start * value_bytes, columns.stop * value_bytes)
    vector_count = (len(columns) + LANE_COUNT - 1) // LANE_COUNT
    start = table[index, layout.START]
    length = table[index, layout.LENGTH]
    for first in range(0, max(length, 1), ROTATION_SIZE):
        terms = first, min(first + ROTATION_SIZE, length)
        rows = range(start + terms[0], start + terms[1])
        upcoming = simd.get_row_address(source, rows.stop) + offsets.start
        if terms[1] == length:
            upcoming = simd.get_row_address(source, table[next_index, layout.START])
            upcoming += next_columns.start * value_bytes
        address, stride = _exclude_entries(
            source, exclusions, rows, columns, scratch + _COPY_OFFSET
        )
        for vector in range(vector_count):
            for row in range(vector, ROTATION_SIZE, vector_count):
                _prefetch_bytes(upcoming + row * source_stride, _ITEM_COLUMNS * value_bytes)
            buffer = scratch + vector * blocks.COLUMN_BUFFER_BYTES
            origin = address + vector * LANE_COUNT * value_bytes
            count = len(columns) - vector * LANE_COUNT
            blocks.rotate_columns(buffer, origin, stride, terms, count, is_bfloat16(source))
        add_block_checksums(checksums, scratch, rows, offsets)
    block = locate_block(simd.get_address(memory), table, index, padded_count)
    for vector in range(vector_count):
        buffer = scratch + vector * blocks.COLUMN_BUFFER_BYTES
        column = columns.start + vector * LANE_COUNT
        if is_right:
            blocks.pack_columns(locate_panel(block, column), buffer, length)
        else:
            target = block.address + column * block.row_bytes
            scales = locate_scale(block, column)
            blocks.quantize_columns(target, block.row_bytes, scales, buffer, length)


def quantize(
    target: Quantized, source: FloatMatrix, sum_axis: int, exclusions: Int64Array = NO_EXCLUSIONS
) -> None:
    """Write `source`, whose axis `sum_axis` is summed, to `target`.

    For a left operand, or with `sum_axis` 0, `exclusions` may give a column of each row of `source`
    that counts as zero, -1 for none, or `WHOLE_ROW`.
    """
    table = layout.get_block_table(target.boundaries, target.block_length)
    expected_shape = int(target.boundaries[-1]), target.free_count
    size_bytes = layout.get_quantized_bytes(*target[2:])
    if source.shape[:: 1 - 2 * sum_axis] != expected_shape or len(target.memory) < size_bytes:
        raise ValueError(
            f"expected {expected_shape} summed and free indices in {size_bytes} bytes, got shape "
            f"{source.shape} with sum_axis={sum_axis} and {len(target.memory)} bytes"
        )
    if len(exclusions) not in (0, len(source)):
        raise ValueError(f"got {len(exclusions)} exclusions for {len(source)} rows")
    padded_count = layout.get_padded_free_count(target.free_count)
    arguments = target.memory, target.side is Side.RIGHT, padded_count, table
    if sum_axis:
        item_count = -(-target.free_count // _ITEM_ROWS)
    else:
        item_count = (len(table) - 1) * -(-target.free_count // _ITEM_COLUMNS)
    quantizer = _quantize_rows if sum_axis else _quantize_columns
    quantizer.run(item_count, *arguments, source, exclusions, claim_checksums(source))
