"""The kernel of int8 products. It runs the schedule and the queues of `matmul`.

A step is one quantized block. The operands are read where the quantizers wrote them, so the inner
loop only prefetches them.
"""

from typing import Any, NamedTuple

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.fused_checksums import add_output_checksum
from soapstone.kernels.int8 import layout
from soapstone.kernels.int8.output import add_terms, write_row
from soapstone.kernels.int8.quantize import locate_block, locate_panel, locate_scale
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
from soapstone.kernels.jit.compiler import (
    Float32Array,
    Float32Matrix,
    FloatMatrix,
    Int32Matrix,
    Int64Array,
    Int64Matrix,
    UInt8Array,
    inline_function,
    native_function,
)
from soapstone.kernels.matmul import partition, schedule
from soapstone.kernels.matmul.packing import PANEL_ROW_BYTES, Block, StridedRows
from soapstone.kernels.matmul.partition import STRIP_ROWS
from soapstone.kernels.matmul.queues import (
    Lookahead,
    WorkTables,
    WorkUnit,
    count_panels,
    define_driver,
)
from soapstone.kernels.matmul.tile import (
    Stacks,
    get_tile_lock,
    locate_resumed_tile,
    merge_tile,
    prefetch_tile,
)
from soapstone.kernels.simd import int8, system
from soapstone.kernels.simd import tile as tiles
from soapstone.kernels.simd.tile import TILE_BYTES, TILE_COLUMNS, TILE_ROWS
from soapstone.kernels.threadpool.pool import kernel

ADDEND_STEP, ADDEND_ROW = range(2)
"""The rows of `addend_table`, which has a column for each row of the output and 16 more."""

# Byte offsets in a thread's scratch memory, in the buffers that the other precisions pack into.
_TOTALS = partition.PACKED_RIGHT
_SPARE_TILE = _TOTALS + TOTALS_BYTES
_OUTPUT_TERMS = _SPARE_TILE + TILE_BYTES
_UNIT_STEPS = _OUTPUT_TERMS + 128

_ITERATION_BYTES = 4 * int8.ITERATION_WORDS * TILE_ROWS
"""The bytes of the left operand that one iteration of the inner loop reads."""

_RIGHT_PREFETCH_UNITS = 4
"""The last units of a phase, which prefetch the next phase's right operand."""

# The int64 fields of a unit's step, which hold what all its tiles share, and the dither's bits.
_LEFT, _LEFT_STRIDE, _SCALES, _RIGHT, _RIGHT_STRIDE = range(0, 40, 8)
_NEXT_LEFT, _NEXT_LEFT_STEP, _NEXT_RIGHT, _NEXT_RIGHT_STEP, _ITERATION_COUNT = range(40, 80, 8)
_ROW_BITS = 128
_COLUMN_BITS = _ROW_BITS + 4 * STRIP_ROWS


class _Operand(NamedTuple):
    address: int
    padded_count: int


class _Product(NamedTuple):
    """The arguments that all units share."""

    output_address: int
    output_stride: int
    value_bytes: int
    row_words: int
    left: _Operand
    right: _Operand
    blocks: Any
    addends: Any
    addend_table: Any
    accumulate: bool
    rounding: Rounding
    block_indices: Any
    checksum_address: int
    output_checksums: Any


@inline_function
def _locate_part(product: _Product, part: Block, is_right: bool, step: int) -> tuple[int, int]:
    """Return the address and the size of the free indices of `part` in its step number `step`."""
    if not part.index_count:
        return 0, 0
    operand = product.right if is_right else product.left
    index = min(part.first_step + step, part.stop_step - 1)
    block = locate_block(operand.address, product.blocks, index, operand.padded_count)
    index_bytes = block.row_bytes + layout.HEADER_BYTES * is_right
    return block.address + part.first_index * index_bytes, part.index_count * index_bytes


@native_function
def _describe_steps(
    product: _Product, steps: Any, unit: WorkUnit, lookahead: Lookahead, scratch: int
) -> int:
    """Write the fields of the unit's steps; return the bytes from one step's to the next's."""
    system.prevent_inlining()
    left = product.left
    right = product.right
    rounding = product.rounding
    panel_count = count_panels(unit.right)
    tile_count = panel_count * ((unit.left.index_count + TILE_ROWS - 1) // TILE_ROWS)
    stride = _COLUMN_BITS + panel_count * PANEL_ROW_BYTES if product.accumulate else _ROW_BITS
    remaining_units = unit.strip_count - unit.strip
    for step in range(len(steps)):
        fields = scratch + _UNIT_STEPS + step * stride
        index = unit.left.first_step + step
        block = locate_block(left.address, product.blocks, index, left.padded_count)
        simd.store(fields + _LEFT, block.address + unit.left.first_index * block.row_bytes)
        simd.store(fields + _LEFT_STRIDE, block.row_bytes)
        simd.store(fields + _SCALES, locate_scale(block, unit.left.first_index))
        for offset in range(0, 4 * STRIP_ROWS, 64):
            simd.prefetch(locate_scale(block, lookahead.left.first_index) + offset)
        block = locate_block(right.address, product.blocks, index, right.padded_count)
        simd.store(fields + _RIGHT, locate_panel(block, unit.right.first_index))
        simd.store(fields + _RIGHT_STRIDE, TILE_COLUMNS * (block.row_bytes + layout.HEADER_BYTES))
        word_count = steps[step, schedule.WORD_COUNT]
        iteration_count = (word_count + int8.ITERATION_WORDS - 1) // int8.ITERATION_WORDS
        unit_iterations = max(tile_count * iteration_count, 1)
        simd.store(fields + _ITERATION_COUNT, iteration_count)
        address, size = _locate_part(product, lookahead.left, False, step)
        simd.store(fields + _NEXT_LEFT, address if size else fields)
        simd.store(fields + _NEXT_LEFT_STEP, min(-(-size // unit_iterations), 64))
        address, size = _locate_part(product, lookahead.right, True, step)
        size = size // _RIGHT_PREFETCH_UNITS * (remaining_units <= _RIGHT_PREFETCH_UNITS)
        address += size * (_RIGHT_PREFETCH_UNITS - remaining_units)
        simd.store(fields + _NEXT_RIGHT, address if size else fields)
        simd.store(fields + _NEXT_RIGHT_STEP, min(-(-size // unit_iterations), 64))
        if product.accumulate:
            key = simd.load_scalar(np.int64, rounding.block_keys + 8 * product.block_indices[index])
            for row in range(0, STRIP_ROWS, LANE_COUNT):
                bits = get_row_bits(key, rounding.first_row + unit.left.first_index + row)
                simd.store(fields + _ROW_BITS + 4 * row, bits)
            for column in range(0, unit.right.index_count, LANE_COUNT):
                bits = get_column_bits(key, rounding.first_column + unit.right.first_index + column)
                simd.store(fields + _COLUMN_BITS + 4 * column, bits)
    return stride


@inline_function
def _load_field(fields: int, offset: int) -> int:
    return simd.load_scalar(np.int64, fields + offset)


@inline_function
def _multiply_step(
    fields: int, word_count: int, row: int, panel: int, tile_index: int, upcoming: tuple[int, int]
) -> Any:
    """Return `int8.multiply_block` of the unit's tile number `tile_index`.

    `upcoming` has the fields and the row of the next call, whose left rows this one prefetches.
    """
    next_fields, next_row = upcoming
    next_rows = _load_field(next_fields, _LEFT) + next_row * _load_field(next_fields, _LEFT_STRIDE)
    simd.prefetch(_load_field(next_fields, _SCALES) + 4 * (next_row + TILE_ROWS - 1))
    stride = _load_field(fields, _LEFT_STRIDE)
    first = _load_field(fields, _LEFT) + row * stride
    rows = (
        first,
        first + stride,
        first + 2 * stride,
        first + 3 * stride,
        first + 4 * stride,
        first + 5 * stride,
    )
    iteration = tile_index * _load_field(fields, _ITERATION_COUNT)
    left_step = _load_field(fields, _NEXT_LEFT_STEP)
    right_step = _load_field(fields, _NEXT_RIGHT_STEP)
    prefetches = (
        _load_field(fields, _NEXT_LEFT) + iteration * left_step,
        left_step,
        _load_field(fields, _NEXT_RIGHT) + iteration * right_step,
        right_step,
        next_rows,
        _ITERATION_BYTES,
        next_rows + _ITERATION_BYTES // 2,
        _ITERATION_BYTES,
    )
    block = _load_field(fields, _RIGHT) + panel * _load_field(fields, _RIGHT_STRIDE)
    return int8.multiply_block(rows, block, word_count, prefetches)


@inline_function
def load_row_scales(address: int) -> tuple[Any, ...]:
    """Return the consecutive scales of a tile's rows."""
    return (
        simd.load_scalar(np.float32, address),
        simd.load_scalar(np.float32, address + 4),
        simd.load_scalar(np.float32, address + 8),
        simd.load_scalar(np.float32, address + 12),
        simd.load_scalar(np.float32, address + 16),
        simd.load_scalar(np.float32, address + 20),
    )


@inline_function
def _has_addends(product: _Product, step: int, row: int) -> bool:
    if not len(product.addends):
        return False
    steps = simd.load(np.int32, simd.get_row_address(product.addend_table, ADDEND_STEP) + 4 * row)
    return simd.pack_mask(steps == step) & (2**TILE_ROWS - 1) != 0


@inline_function
def _add_addends(product: _Product, step: int, row: int, column: int, tile: int) -> None:
    for index in range(TILE_ROWS):
        if product.addend_table[ADDEND_STEP, row + index] != step:
            continue
        addend_row = product.addend_table[ADDEND_ROW, row + index]
        source = simd.get_row_address(product.addends, addend_row) + 4 * column
        for offset in range(0, PANEL_ROW_BYTES, 64):
            count = product.addends.shape[1] - column - (offset >> 2)
            address = tile + index * PANEL_ROW_BYTES + offset
            addend = simd.load_masked(np.float32, source + offset, count)
            simd.store(address, simd.load(np.float32, address) + addend)


@inline_function
def _write_tile(product: _Product, output: StridedRows, tile: int, index: int, totals: int) -> None:
    """Copy the stored `tile` to `output`, which starts at the word `index`, and sum its terms."""
    count = output.row_bytes >> (product.value_bytes >> 1)
    terms = simd.broadcast(np.int64, 0)
    for row in range(output.row_count):
        target = output.address + row * output.stride, product.value_bytes
        source = tile + row * PANEL_ROW_BYTES
        terms += write_row(target, source, count, index + row * product.row_words, totals)
    add_terms(totals, terms)


@native_function
def _multiply_strip(
    product: _Product,
    steps: Any,
    unit: WorkUnit,
    field_stride: int,
    scratch: int,
    stacks: Stacks,
    has_output: bool,
    tile_locks: int,
    accumulate: bool,
) -> None:
    """Run one group's steps for each tile of the unit. `accumulate` is a literal."""
    system.prevent_inlining()
    local_stack = scratch + partition.LOCAL_STACK
    block_stack = stacks.address
    tile_index = 0
    for row in range(0, unit.left.index_count, TILE_ROWS):
        for panel in range(count_panels(unit.right)):
            output_row = unit.left.first_index + row
            output_column = unit.right.first_index + panel * TILE_COLUMNS
            column_count = min(TILE_COLUMNS, unit.right.index_count - panel * TILE_COLUMNS)
            row_address = product.output_address + output_row * product.output_stride
            output = StridedRows(
                row_address + output_column * product.value_bytes,
                product.output_stride,
                min(TILE_ROWS, unit.left.index_count - row),
                column_count * product.value_bytes,
            )
            lock = get_tile_lock(tile_locks, output) if accumulate else 0
            prefetch_tile(output, has_output, stacks, block_stack)
            for step in range(len(steps)):
                fields = scratch + _UNIT_STEPS + step * field_stride
                word_count = steps[step, schedule.WORD_COUNT]
                upcoming = fields + field_stride, row
                if step == len(steps) - 1:
                    is_last_panel = panel == count_panels(unit.right) - 1
                    upcoming = scratch + _UNIT_STEPS, row + TILE_ROWS * is_last_panel
                tile = _multiply_step(fields, word_count, row, panel, tile_index, upcoming)
                scales = load_row_scales(_load_field(fields, _SCALES) + 4 * row)
                if steps[step, schedule.IS_RESUMED]:
                    resumed = locate_resumed_tile(steps, step, local_stack, block_stack)
                    tile = int8.add_scaled_tile(tile, scales, resumed)
                else:
                    tile = int8.scale_tile(tile, scales)
                index = unit.left.first_step + step
                if not accumulate and _has_addends(product, index, output_row):
                    tiles.store_tile(scratch + _SPARE_TILE, PANEL_ROW_BYTES, tile)
                    _add_addends(product, index, output_row, output_column, scratch + _SPARE_TILE)
                    tile = tiles.load_tile(scratch + _SPARE_TILE)
                tile, result = merge_tile(tile, steps, step, local_stack, block_stack)
                is_output = steps[step, schedule.DESTINATION] == schedule.TO_OUTPUT
                if not (is_output and accumulate):
                    tiles.store_tile(result, PANEL_ROW_BYTES, tile)
                    if is_output:
                        word = output_row * product.row_words
                        word += output_column * product.value_bytes >> 2
                        _write_tile(product, output, result, word, scratch + _OUTPUT_TERMS)
                    continue
                while tile_locks and system.atomic_exchange(lock, 1):
                    system.pause_cpu()
                bits = fields + _ROW_BITS + 4 * row, fields + _COLUMN_BITS + panel * PANEL_ROW_BYTES
                add_tile(output, tile, product.rounding, output_row, bits, scratch + _TOTALS)
                if tile_locks:
                    system.atomic_store(lock, 0)
            block_stack += stacks.stride
            tile_index += 1


@inline_function
def _run_unit(
    product: _Product,
    work: WorkTables,
    unit: WorkUnit,
    lookahead: Lookahead,
    scratch: int,
    stacks: Stacks,
    state: None,
) -> tuple[int, None]:
    steps = work.steps[unit.left.first_step : unit.left.stop_step]
    has_output = work.groups[unit.group, schedule.HAS_OUTPUT] != 0
    clear_totals(scratch + _TOTALS)
    simd.store(scratch + _OUTPUT_TERMS, simd.broadcast(np.int64, 0))
    stride = _describe_steps(product, steps, unit, lookahead, scratch)
    if not product.accumulate:
        _multiply_strip(product, steps, unit, stride, scratch, stacks, has_output, 0, False)
        if has_output:
            terms = simd.load(np.int64, scratch + _OUTPUT_TERMS)
            add_output_checksum(product.output_checksums, scratch, simd.sum_lanes(terms))
        return 0, state
    _multiply_strip(
        product, steps, unit, stride, scratch, stacks, has_output, work.tile_locks, True
    )
    return flush_totals(scratch + _TOTALS, product.checksum_address, product.rounding), state


_run_queues = define_driver(_run_unit)


@kernel
def multiply_quantized(
    item: int,
    scratch: int,
    output: FloatMatrix,
    left: UInt8Array,
    left_padded_count: int,
    right: UInt8Array,
    right_padded_count: int,
    blocks: Int64Matrix,
    addends: Float32Matrix,
    addend_table: Int32Matrix,
    output_checksums: Int64Matrix,
    checksum: Int64Array,
    block_indices: Int64Array,
    multipliers: Float32Array,
    factor: np.float32,
    block_keys: Int64Array,
    first_row: int,
    first_column: int,
    limit: np.float32,
    block_limit: float,
    max_multiplier: np.float32,
    clamped_counts: Int64Array,
    steps: Int64Matrix,
    groups: Int64Matrix,
    group_words: int,
    stack_depth: int,
    segments: Int64Matrix,
    queues: Int64Matrix,
    finished_flags: Int64Array,
    tile_locks: int,
    control: int,
) -> int:
    """Write the product to `output`, or add it to its bits as int32 if there are `multipliers`.

    Row i of the output also adds the row `addend_table[ADDEND_ROW, i]` of `addends`, after the step
    `addend_table[ADDEND_STEP, i]`. `block_indices` has the token block of each step.
    """
    limits = limit, block_limit, max_multiplier
    product = _Product(
        simd.get_address(output),
        output.strides[0],
        output.strides[1],
        (output.shape[1] * output.strides[1] + 3) >> 2,
        _Operand(simd.get_address(left), left_padded_count),
        _Operand(simd.get_address(right), right_padded_count),
        blocks,
        addends,
        addend_table,
        len(multipliers) > 0,
        build_rounding(
            multipliers, factor, block_keys, (first_row, first_column), limits, clamped_counts
        ),
        block_indices,
        simd.get_address(checksum),
        output_checksums,
    )
    tables = steps, groups, group_words, stack_depth, segments, queues
    return _run_queues(
        WorkTables(*tables, finished_flags, tile_locks, control), scratch, product, None
    )
