"""How threads claim the units of a matrix product, in any precision.

A thread claims the units of its own queue and then steals from the fullest other queues. It knows
its next unit while it multiplies one, so it can pack or prefetch that unit's operands meanwhile.
"""

from typing import Any, NamedTuple

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.constants import SCRATCH_BYTES_PER_THREAD
from soapstone.kernels.jit.compiler import inline_function, native_function
from soapstone.kernels.matmul import partition, schedule
from soapstone.kernels.matmul.packing import Block
from soapstone.kernels.matmul.partition import STRIP_ROWS
from soapstone.kernels.matmul.tile import TILE_LOCKS, Stacks
from soapstone.kernels.simd import system
from soapstone.kernels.simd.tile import TILE_BYTES, TILE_COLUMNS, TILE_ROWS
from soapstone.kernels.threadpool import dispatch, pool
from soapstone.kernels.threadpool.pool import Kernel


class WorkTables(NamedTuple):
    """The tables of a product's schedule and partition, which are a kernel's last arguments.

    `tile_locks` is the address of the lock table if several queues add to one tile, or else 0.
    """

    steps: Any
    groups: Any
    group_words: int
    stack_depth: int
    segments: Any
    queues: Any
    finished_flags: Any
    tile_locks: int
    control: int


class WorkUnit(NamedTuple):
    """One of the `strip_count` strips of a phase, and the operands that it multiplies."""

    group: int
    strip: int
    strip_count: int
    stop_row: int
    left: Block
    right: Block


class Lookahead(NamedTuple):
    """The left operand of a thread's next unit and the right one of its next phase, or empty ones.

    `share` is the reciprocal of the units that the thread will presumably run in this phase.
    """

    left: Block
    right: Block
    share: float


def launch_queues(
    kernel: Kernel,
    arguments: tuple[Any, ...],
    order: schedule.SumSchedule,
    shape: tuple[int, int, int],
    *,
    accumulate: bool,
) -> int:
    """Run `kernel` with `arguments` and the fields of `WorkTables`; return its headroom mask.

    `shape` is the output's rows and columns, and the sum's length.
    """
    if 0 in shape[:2]:
        return 0
    threads = pool.get_pool()
    sum_layout = len(order.groups), order.group_words, order.block_stack_depth
    segments, queues, part_count = partition.build_partition(
        shape, sum_layout, threads.thread_count, accumulate
    )
    work = WorkTables(
        *order,
        segments,
        queues.copy(),
        np.zeros(segments[-1, partition.FIRST_UNIT], np.int64),
        TILE_LOCKS.ctypes.data if part_count > 1 else 0,
        threads.control,
    )
    return kernel.run_on(threads, len(queues), (*arguments, *work))


@inline_function
def get_empty_block() -> Block:
    """Return a block without free indices or steps."""
    return Block(0, 0, 0, 0)


@inline_function
def count_panels(block: Block) -> int:
    """Return the number of panels of the right operand's `block`."""
    return (block.index_count + TILE_COLUMNS - 1) // TILE_COLUMNS


@native_function
def _locate_unit(segments: Any, groups: Any, index: int) -> WorkUnit:
    low = 0
    high = len(segments) - 1
    while high - low > 1:
        middle = (low + high) >> 1
        low, high = (
            (middle, high) if segments[middle, partition.FIRST_UNIT] <= index else (low, middle)
        )
    first_row = segments[low, partition.FIRST_ROW]
    stop_row = segments[low, partition.STOP_ROW]
    column = segments[low, partition.FIRST_COLUMN]
    column_count = segments[low, partition.STOP_COLUMN] - column
    strip_count = (stop_row - first_row + STRIP_ROWS - 1) // STRIP_ROWS
    group, strip = divmod(index - segments[low, partition.FIRST_UNIT], strip_count)
    group += segments[low, partition.FIRST_GROUP]
    row = first_row + strip * STRIP_ROWS
    row_count = min(STRIP_ROWS, stop_row - row)
    first_step = groups[group, schedule.FIRST_STEP]
    stop_step = groups[group, schedule.STOP_STEP]
    left = Block(row, row_count, first_step, stop_step)
    right = Block(column, column_count, first_step, stop_step)
    return WorkUnit(group, strip, strip_count, stop_row, left, right)


@inline_function
def _locate_stacks(work: WorkTables, unit: WorkUnit, block_stack: int) -> Stacks:
    stride = work.stack_depth * TILE_BYTES
    return Stacks(
        block_stack + unit.strip * (STRIP_ROWS // TILE_ROWS) * count_panels(unit.right) * stride,
        stride,
        work.groups[unit.group, schedule.FIRST_LEVEL] * TILE_BYTES,
        work.groups[unit.group, schedule.STOP_LEVEL] * TILE_BYTES,
    )


@inline_function
def _wait_for_inputs(work: WorkTables, unit: WorkUnit, index: int, queue: int) -> None:
    """Wait for the strip's previous group, or for the earlier segments that use the block stack."""
    if unit.group:
        address = simd.get_address(work.finished_flags) + 8 * (index - unit.strip_count)
        minimum = 1
    else:
        address = queue + 8 * partition.FINISHED_UNIT
        minimum = (index - unit.strip) * (work.stack_depth > 0)
    while system.atomic_load(address) < minimum:
        system.yield_cpu()


@inline_function
def _claim_queue(queues: Any, thread: int) -> int:
    """Return a queue without an owner: if possible the one whose stack is in `thread`'s cache."""
    index = thread % len(queues)
    while system.atomic_exchange(simd.get_row_address(queues, index) + 8 * partition.IS_OWNED, 1):
        index = (index + 1) % len(queues)
    return index


@inline_function
def _find_fullest_queue(queues: Any) -> tuple[int, bool]:
    """Return the queue with the most units for one more thief, and whether there are any."""
    best_queue = 0
    best_units = 0
    for index in range(len(queues)):
        queue = simd.get_row_address(queues, index)
        next_unit = system.atomic_load(queue + 8 * partition.NEXT_UNIT)
        thief_count = system.atomic_load(queue + 8 * partition.THIEF_COUNT)
        units = (queues[index, partition.STOP_UNIT] - next_unit + thief_count) // (thief_count + 1)
        if units > best_units:
            best_queue = index
            best_units = units
    return best_queue, best_units > 0


def define_driver(run_unit: Any) -> Any:
    """Return the compiled function `run_queues(work, scratch, product, state)` of a kernel.

    It drains one queue, steals units from others, and returns the headroom mask.
    `run_unit(product, work, unit, lookahead, scratch, stacks, state)` multiplies a unit, and
    returns its headroom mask and the next `state`. Each queue starts from the initial `state`.
    """

    @inline_function
    def drain_queue(
        work: WorkTables, queue: int, scratch: int, stack: int, mask: int, product: Any, state: Any
    ) -> tuple[int, bool]:
        """Return the updated `mask`, and whether the thread still has its ticket."""
        segments = work.segments
        groups = work.groups
        stop = simd.load_scalar(np.int64, queue + 8 * partition.STOP_UNIT)
        index = system.atomic_add(queue + 8 * partition.NEXT_UNIT, 1)
        while index < stop:
            # The next unit is claimed now, because its left operand is fetched during this one. A
            # thread that will yield in between only assumes that it will get that unit.
            will_yield = dispatch.is_yield_due(work.control, scratch)
            next_index = system.atomic_add(queue + 8 * partition.NEXT_UNIT, not will_yield)
            unit = _locate_unit(segments, groups, index)
            next_left = next_right = get_empty_block()
            if next_index < stop:
                next_phase = min(max(index - unit.strip + unit.strip_count, next_index), stop - 1)
                next_left = _locate_unit(segments, groups, next_index).left
                next_right = _locate_unit(segments, groups, next_phase).right
            if not work.tile_locks:
                _wait_for_inputs(work, unit, index, queue)
            # Other threads have claimed the units in between, and will presumably keep doing so.
            share = (next_index - index) * STRIP_ROWS / (unit.stop_row - unit.left.first_index)
            lookahead = Lookahead(next_left, next_right, share)
            stacks = _locate_stacks(work, unit, stack)
            unit_mask, state = run_unit(product, work, unit, lookahead, scratch, stacks, state)
            mask |= unit_mask
            system.atomic_exchange(simd.get_address(work.finished_flags) + 8 * index, 1)
            system.atomic_add(queue + 8 * partition.FINISHED_UNIT, 1)
            dispatch.record_progress(work.control, scratch)
            index = next_index
            if will_yield:
                if not dispatch.yield_ticket(work.control, scratch, mask):
                    return mask, False
                index = system.atomic_add(queue + 8 * partition.NEXT_UNIT, 1)
        return mask, True

    @inline_function
    def run_queues(work: WorkTables, scratch: int, product: Any, state: Any) -> int:
        thread = dispatch.get_thread_index(work.control, scratch)
        own_index = _claim_queue(work.queues, dispatch.get_first_range(work.control, scratch))
        mask: Any = np.int64(0)
        index = own_index
        has_work = True
        while has_work:
            queue = simd.get_row_address(work.queues, index)
            system.atomic_add(queue + 8 * partition.THIEF_COUNT, index != own_index)
            # Queue i's block stack is in the scratch memory of thread i, whoever drains it.
            stack = scratch + (index - thread) * SCRATCH_BYTES_PER_THREAD + partition.BLOCK_STACK
            mask, has_ticket = drain_queue(work, queue, scratch, stack, mask, product, state)
            if not has_ticket:
                break
            index, has_work = _find_fullest_queue(work.queues)
        return mask

    return run_queues
