"""The one kernel behind all matrix products: its queues and its software pipeline.

A thread claims the units of its own queue and then helps with the fullest other queues. While a
row of tiles multiplies, it prefetches a share of the operands of the next unit and the next phase;
after the row, that share is packed into the spare buffers.
"""

from typing import Any, NamedTuple

import numpy as np

from soapstone.kernels import matmul_partition as partition
from soapstone.kernels import matmul_schedule as schedule
from soapstone.kernels import simd
from soapstone.kernels.compiler import Float32Matrix, Int64Matrix, inline_function, native_function
from soapstone.kernels.constants import SCRATCH_BYTES_PER_THREAD
from soapstone.kernels.matmul_packing import (
    PANEL_ROW_BYTES,
    Block,
    Operand,
    Region,
    get_region,
    list_cache_lines,
    pack_rows,
)
from soapstone.kernels.matmul_partition import STRIP_ROWS
from soapstone.kernels.matmul_tile import multiply_tile_row
from soapstone.kernels.pool import kernel
from soapstone.kernels.simd import system
from soapstone.kernels.simd.tile import TILE_BYTES, TILE_COLUMNS, TILE_ROWS

_MIN_UNITS_PER_HELPER = 2
"""A helper first packs the right operand, which takes one or two units' time."""


class _Product(NamedTuple):
    """The arguments that all units share."""

    output_address: int
    output_stride: int
    left: Operand
    right: Operand
    accumulate: bool
    limit: float
    steps: Any
    groups: Any
    segments: Any
    stack_depth: int


class _Unit(NamedTuple):
    """A strip of the output, the units of its phase, and the operands that it multiplies."""

    row: int
    row_count: int
    column: int
    column_count: int
    group: int
    phase_start: int
    phase_stop: int
    left: Block
    right: Block


class _Pipeline(NamedTuple):
    """The buffer with an operand's `current` block, and the progress of the `upcoming` one."""

    buffer: int
    current: Block
    spare_buffer: int
    upcoming: Block
    finished_rows: int


@native_function
def _locate_unit(product: _Product, index: int) -> _Unit:
    segments, groups = product.segments, product.groups
    low, high = 0, len(segments) - 1
    while high - low > 1:
        middle = (low + high) >> 1
        low, high = (
            (middle, high) if segments[middle, partition.FIRST_UNIT] <= index else (low, middle)
        )
    first_row, stop_row = segments[low, partition.FIRST_ROW], segments[low, partition.STOP_ROW]
    column = segments[low, partition.FIRST_COLUMN]
    column_count = segments[low, partition.STOP_COLUMN] - column
    strip_count = (stop_row - first_row + STRIP_ROWS - 1) // STRIP_ROWS
    group, strip = divmod(index - segments[low, partition.FIRST_UNIT], strip_count)
    row = first_row + strip * STRIP_ROWS
    row_count = min(STRIP_ROWS, stop_row - row)
    start, stop = groups[group, schedule.START], groups[group, schedule.STOP]
    first_step, stop_step = groups[group, schedule.FIRST_STEP], groups[group, schedule.STOP_STEP]
    left = Block(get_region(product.left, row, row_count, start, stop), first_step, stop_step)
    right = Block(
        get_region(product.right, column, column_count, start, stop), first_step, stop_step
    )
    phase_start = index - strip
    phase_stop = phase_start + strip_count
    return _Unit(row, row_count, column, column_count, group, phase_start, phase_stop, left, right)


@inline_function
def _is_packed(operand: Operand, block: Block) -> bool:
    """Return False for a left operand that the tile can read where it is."""
    is_readable = operand.is_sum_contiguous and block.region.row_count % TILE_ROWS == 0
    return operand.is_right or operand.bfloat16 or not is_readable


@inline_function
def _pack_upcoming(pipeline: _Pipeline, operand: Operand, steps: Any, stop_row: int) -> _Pipeline:
    """Pack the upcoming block up to the source row `stop_row`."""
    buffer, current, spare_buffer, upcoming, finished_rows = pipeline
    if finished_rows < upcoming.region.row_count and _is_packed(operand, upcoming):
        pack_rows(spare_buffer, operand, upcoming, steps, finished_rows, stop_row)
    return _Pipeline(buffer, current, spare_buffer, upcoming, stop_row)


@native_function
def _advance_pipeline(
    pipeline: _Pipeline, operand: Operand, steps: Any, block: Block, upcoming: Block
) -> _Pipeline:
    """Make `block` the current one, packing what is missing, and start on `upcoming`."""
    buffer, current, spare_buffer, expected, finished_rows = pipeline
    if block != current:
        pipeline = _Pipeline(
            buffer, current, spare_buffer, block, finished_rows * (block == expected)
        )
        _pack_upcoming(pipeline, operand, steps, block.region.row_count)
        buffer, spare_buffer, expected, finished_rows = spare_buffer, buffer, current, 0
    if upcoming == block:
        upcoming = _get_empty_block()
    return _Pipeline(buffer, block, spare_buffer, upcoming, finished_rows * (upcoming == expected))


@inline_function
def _get_empty_block() -> Block:
    return Block(Region(0, 0, 0, 0), 0, 0)


@inline_function
def _get_share(pipeline: _Pipeline, part_count: int) -> int:
    """Return the source rows per part that finish the upcoming block in `part_count` parts."""
    return -(-max(pipeline.upcoming.region.row_count - pipeline.finished_rows, 0) // part_count)


@inline_function
def _list_prefetches(
    scratch: int, sums: Region, left: _Pipeline, left_rows: int, right: _Pipeline, right_rows: int
) -> int:
    """Write the addresses that the next row of tiles prefetches; return the end of that list."""
    start = scratch + partition.PREFETCH_LIST
    limit = start + partition.PREFETCH_LIST_BYTES
    row = left.finished_rows
    end = list_cache_lines(start, limit, left.upcoming.region, row, row + left_rows)
    row = right.finished_rows
    end = list_cache_lines(end, limit, right.upcoming.region, row, row + right_rows)
    end = list_cache_lines(end, limit, sums, 0, sums.row_count)
    simd.store(end, simd.broadcast(np.int64, start))  # The tile stays on these cached entries.
    return end


@inline_function
def _run_unit(
    product: _Product, unit: _Unit, index: int, scratch: int, stack: int, pipelines: Any
) -> tuple[bool, Any]:
    """Multiply the tiles of a unit; return the overflow flag and the advanced pipelines."""
    left, right = pipelines
    group, steps = product.groups[unit.group], product.steps
    panel_count = (unit.column_count + TILE_COLUMNS - 1) // TILE_COLUMNS
    panels = Region(right.buffer, product.right.panel_bytes, panel_count, 0)
    tile_rows, strip_tile_rows = -(-unit.row_count // TILE_ROWS), STRIP_ROWS // TILE_ROWS
    left_share = _get_share(left, tile_rows)
    later_strips = max(unit.phase_stop - index - 2, 0)
    right_share = _get_share(right, tile_rows + strip_tile_rows * later_strips)
    stack_stride = product.stack_depth * TILE_BYTES
    stack += (index - unit.phase_start) * strip_tile_rows * panel_count * stack_stride
    stack_offset = group[schedule.FIRST_LEVEL] * TILE_BYTES
    stack_bytes = group[schedule.STOP_LEVEL] * TILE_BYTES - stack_offset
    is_left_packed = _is_packed(product.left, unit.left)
    left_address, left_stride = left.buffer, partition.PACKED_LEFT_STRIDE
    if not is_left_packed:
        left_stride = product.left.stride
        left_address = product.left.address + unit.row * left_stride
    element_bytes = 8 if product.accumulate else 4
    is_flagged = False
    for row in range(0, unit.row_count, TILE_ROWS):
        output = Region(
            product.output_address
            + (unit.row + row) * product.output_stride
            + unit.column * element_bytes,
            product.output_stride,
            min(TILE_ROWS, unit.row_count - row),
            unit.column_count * element_bytes,
        )
        stacks = Region(stack, stack_stride, panel_count, stack_stride)
        stack += panel_count * stack_stride
        next_sums = Region(stack + stack_offset, stack_stride, panel_count, stack_bytes)
        is_flagged |= multiply_tile_row(
            scratch,
            steps[unit.left.first_step : unit.left.stop_step],
            (left_address + row * left_stride, left_stride, is_left_packed),
            panels,
            stacks,
            output,
            group[schedule.HAS_OUTPUT] != 0,
            _list_prefetches(scratch, next_sums, left, left_share, right, right_share),
            (product.accumulate, product.limit, product.left.bfloat16),
        )
        left = _pack_upcoming(left, product.left, steps, left.finished_rows + left_share)
        right = _pack_upcoming(right, product.right, steps, right.finished_rows + right_share)
    return is_flagged, (left, right)


@inline_function
def _drain_queue(product: _Product, queue: int, scratch: int, stack: int) -> bool:
    """Claim and run units of the queue table's row at the address `queue` until none is left."""
    empty = _get_empty_block()
    buffer = scratch + partition.PACKED_LEFT
    left = _Pipeline(buffer, empty, buffer + partition.PACKED_LEFT_BYTES, empty, 0)
    buffer = scratch + partition.PACKED_RIGHT
    right = _Pipeline(buffer, empty, buffer + partition.PACKED_RIGHT_BYTES, empty, 0)
    stop = simd.load_scalar(np.int64, queue + 8 * partition.STOP_UNIT)
    finished = queue + 8 * partition.FINISHED_UNIT
    is_flagged = False
    index = system.atomic_add(queue + 8 * partition.NEXT_UNIT, 1)
    while index < stop:
        unit = _locate_unit(product, index)
        next_left = _locate_unit(product, min(index + 1, stop - 1)).left
        next_right = _locate_unit(product, min(unit.phase_stop, stop - 1)).right
        right = _advance_pipeline(right, product.right, product.steps, unit.right, next_right)
        left = _advance_pipeline(left, product.left, product.steps, unit.left, next_left)
        # Phases share the block stack or the accumulator, so a phase waits for the earlier ones.
        while len(product.groups) > 1 and system.atomic_load(finished) < unit.phase_start:
            system.yield_cpu()
        flag, (left, right) = _run_unit(product, unit, index, scratch, stack, (left, right))
        is_flagged |= flag
        system.atomic_add(finished, 1)
        index = system.atomic_add(queue + 8 * partition.NEXT_UNIT, 1)
    return is_flagged


@inline_function
def _claim_queue(queues: Any, thread: int) -> int:
    """Return a queue without an owner: if possible the one whose stack is in `thread`'s cache."""
    index = thread % len(queues)
    while system.atomic_exchange(simd.get_row_address(queues, index) + 8 * partition.IS_OWNED, 1):
        index = (index + 1) % len(queues)
    return index


@inline_function
def _find_fullest_queue(queues: Any) -> tuple[int, bool]:
    """Return the queue with the most units for one more helper, and whether they are enough."""
    best_queue, best_units = 0, 0
    for index in range(len(queues)):
        queue = simd.get_row_address(queues, index)
        next_unit = system.atomic_load(queue + 8 * partition.NEXT_UNIT)
        helper_count = system.atomic_load(queue + 8 * partition.HELPER_COUNT)
        units = (queues[index, partition.STOP_UNIT] - next_unit) // (helper_count + 1)
        if units > best_units:
            best_queue, best_units = index, units
    return best_queue, best_units >= _MIN_UNITS_PER_HELPER


@kernel
def multiply_queues(
    item: int,
    scratch: int,
    output: Float32Matrix,
    accumulator: Int64Matrix,
    left: Float32Matrix,
    right: Float32Matrix,
    transpose_right: bool,
    limit: float,
    bfloat16: bool,
    steps: Int64Matrix,
    groups: Int64Matrix,
    group_words: int,
    stack_depth: int,
    segments: Int64Matrix,
    queues: Int64Matrix,
    pool_scratch: int,
) -> bool:
    """Drain one queue, then help with others.

    Queue i's block stack is in the scratch memory of thread i, whichever threads drain it.
    If `accumulator` is not empty, it takes the place of `output` and `left` is transposed.
    """
    accumulate = len(accumulator) > 0
    panel_bytes, edge = group_words * PANEL_ROW_BYTES, scratch + partition.EDGE_BUFFER
    product = _Product(
        simd.get_address(accumulator) if accumulate else simd.get_address(output),
        accumulator.strides[0] if accumulate else output.strides[0],
        Operand(simd.get_address(left), left.strides[0], not accumulate, False, bfloat16, 0, edge),
        Operand(
            simd.get_address(right),
            right.strides[0],
            transpose_right,
            True,
            bfloat16,
            panel_bytes,
            edge,
        ),
        accumulate,
        limit,
        steps,
        groups,
        segments,
        stack_depth,
    )
    own_index = _claim_queue(queues, (scratch - pool_scratch) // SCRATCH_BYTES_PER_THREAD)
    is_flagged, index, has_work = False, own_index, True
    while has_work:
        queue = simd.get_row_address(queues, index)
        system.atomic_add(queue + 8 * partition.HELPER_COUNT, index != own_index)
        stack = pool_scratch + index * SCRATCH_BYTES_PER_THREAD + partition.BLOCK_STACK
        is_flagged |= _drain_queue(product, queue, scratch, stack)
        index, has_work = _find_fullest_queue(queues)
    return is_flagged
