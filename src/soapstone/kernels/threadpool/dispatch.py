"""The native side of the thread pool: how jobs are queued, and their items claimed and completed.

The threads share a control block with a ring of jobs. One job is active at a time, and the thread
that completes it activates the next, so the pool does not wait for the caller's Python code.

A job has one ticket for each thread that may take part. A thread claims a ticket by decrementing
`_UNCLAIMED` and reads the job's description only afterwards: the job cannot end before the ticket
is returned. So no job waits for a thread without one.

The items are cut into contiguous ranges. A ticket's holder claims the items of its own range, in
order, and then those left in the others. Consecutive jobs thus give a thread the same rows, which
are still in its cache.
"""

from typing import Any

import numpy as np

from soapstone.kernels.constants import SCRATCH_BYTES_PER_THREAD
from soapstone.kernels.jit.compiler import inline_function, native_function
from soapstone.kernels.simd import load_scalar, store, system

SLOT_COUNT = 32
"""The most jobs that are submitted and whose status has not been read."""

# Byte offsets in the control block. Words that different threads write have their own cache line.
_UNCLAIMED = 0
_ACTIVE_SLOT = 128
FIRST_SCRATCH = 136
RANGE_ROTATION = 144
_UNFINISHED = 256  # The job's number times _TICKET_LIMIT, plus its unreturned tickets.
_PENDING_COUNT = 384
_COMPLETED_COUNT = 392
_WAKE_COUNT = 512
_SLEEPER_COUNT = 520
_IS_STOPPING = 528
_IS_CALLER_ASLEEP = 536
_SLOTS = 640
_SLOT_BYTES = 128 + system.MAX_ARGUMENT_BYTES
_ADAPTER, _BODY, _ITEM_COUNT, _TICKET_COUNT, _RANGE_COUNT = 0, 8, 16, 24, 32  # Within a slot.
_STATUS = 64
_ARGUMENTS = 128
_THREADS = _SLOTS + SLOT_COUNT * _SLOT_BYTES
_THREAD_BYTES = 256
_NEXT_ITEM, _STOP_ITEM, _YIELD_TIME, _HAS_TICKET = 0, 8, 128, 136  # Within a thread's entry.
_PROGRESS_COUNT = 144
_WORK_TIME = 152

_TICKET_LIMIT = 1 << 16

# A waiting thread spins for about 10 us, yields its core for about 1 ms and then sleeps.
_PAUSE_ROUNDS = 500
_SPIN_ROUNDS = 3000

# The time for which a thread works between two calls of `yield_ticket`.
_MIN_WORK_NANOSECONDS = 150_000
_MAX_WORK_NANOSECONDS = 1_200_000

_IDLE_YIELD_NANOSECONDS = 20_000
"""A shorter yield ran no other thread. It still costs 3 us, so the next one is an eighth later."""

_MAX_IDLE_WORK_NANOSECONDS = 600_000


def get_control_bytes(thread_count: int) -> int:
    """Return the size of the control block of a pool of `thread_count` threads."""
    return _THREADS + _THREAD_BYTES * thread_count


def get_status_offset(job_number: int) -> int:
    """Return the offset in the control block of the OR of a completed job's item statuses."""
    return _SLOTS + _SLOT_BYTES * (job_number % SLOT_COUNT) + _STATUS


def get_progress_offset(thread_index: int) -> int:
    """Return the offset in the control block of a thread's count of `record_progress` calls."""
    return _THREADS + _THREAD_BYTES * thread_index + _PROGRESS_COUNT


@inline_function
def _get_slot(control: int, job_number: int) -> int:
    return control + _SLOTS + _SLOT_BYTES * (job_number % SLOT_COUNT)


@inline_function
def get_thread_index(control: int, scratch: int) -> int:
    """Return the index of the thread whose scratch memory is at `scratch`."""
    return (scratch - load_scalar(np.int64, control + FIRST_SCRATCH)) // SCRATCH_BYTES_PER_THREAD


@inline_function
def get_first_range(control: int, scratch: int) -> int:
    """Return the range that the thread with `scratch` starts on, modulo the number of ranges."""
    return get_thread_index(control, scratch) + load_scalar(np.int64, control + RANGE_ROTATION)


@inline_function
def _get_thread_entry(control: int, scratch: int) -> int:
    return control + _THREADS + _THREAD_BYTES * get_thread_index(control, scratch)


@inline_function
def record_progress(control: int, scratch: int) -> None:
    """Count a finished item, or a finished part of an item whose duration has no bound."""
    address = _get_thread_entry(control, scratch) + _PROGRESS_COUNT
    store(address, load_scalar(np.int64, address) + 1)


@inline_function
def is_yield_due(control: int, scratch: int) -> bool:
    """Return whether the running thread should call `yield_ticket` when it next has no claim."""
    if system.atomic_load(control + _UNFINISHED) % _TICKET_LIMIT == 1:
        return False
    yield_time = load_scalar(np.int64, _get_thread_entry(control, scratch) + _YIELD_TIME)
    return system.read_nanoseconds() >= yield_time


@native_function
def yield_ticket(control: int, scratch: int, status: int) -> bool:
    """Offer the core to network and disk threads, without making the job wait meanwhile.

    Preempted at any other point, the thread would stall the pool (journal/preemption.md). It must
    have no claimed work, and the other tickets' holders must not finish while any is unclaimed.
    `status` is that of its work so far. On False the job has ended: access none of its memory.
    """
    system.prevent_inlining()
    entry = _get_thread_entry(control, scratch)
    if status:
        system.atomic_or(load_scalar(np.int64, control + _ACTIVE_SLOT) + _STATUS, status)
    state = system.atomic_load(control + _UNFINISHED)
    ended_state = state - state % _TICKET_LIMIT
    if state == ended_state + 1 or not system.atomic_replace(
        control + _UNFINISHED, state, state - 1
    ):
        return True
    start_time = system.read_nanoseconds()
    system.yield_cpu()
    now = system.read_nanoseconds()
    # Working as long as it has waited leaves the thread a share beside a program that never blocks.
    work_time = min(max(now - start_time, _MIN_WORK_NANOSECONDS), _MAX_WORK_NANOSECONDS)
    if now - start_time < _IDLE_YIELD_NANOSECONDS:
        longer_time = load_scalar(np.int64, entry + _WORK_TIME) * 9 // 8
        work_time = max(work_time, min(longer_time, _MAX_IDLE_WORK_NANOSECONDS))
    store(entry + _WORK_TIME, work_time)
    store(entry + _YIELD_TIME, now + work_time)
    while True:
        state = system.atomic_load(control + _UNFINISHED)
        if not ended_state < state < ended_state + _TICKET_LIMIT:
            store(entry + _HAS_TICKET, np.int64(0))
            return False
        if system.atomic_replace(control + _UNFINISHED, state, state + 1):
            return True


@inline_function
def _drain_ranges(control: int, scratch: int) -> bool:
    """Run items until no range has an unclaimed one; return whether the ticket is still held."""
    slot = load_scalar(np.int64, control + _ACTIVE_SLOT)
    range_count = load_scalar(np.int64, slot + _RANGE_COUNT)
    first_range = get_first_range(control, scratch)
    entry = _get_thread_entry(control, scratch)
    store(entry + _HAS_TICKET, np.int64(1))
    for index in range(first_range, first_range + range_count):
        items = control + _THREADS + _THREAD_BYTES * (index % range_count)
        stop = load_scalar(np.int64, items + _STOP_ITEM)
        while system.atomic_load(items + _NEXT_ITEM) < stop:
            item = system.atomic_add(items + _NEXT_ITEM, 1)
            if item >= stop:
                break
            status = system.call_adapter(
                load_scalar(np.int64, slot + _ADAPTER),
                load_scalar(np.int64, slot + _BODY),
                slot + _ARGUMENTS,
                item,
                scratch,
            )
            record_progress(control, scratch)
            if not system.atomic_load(entry + _HAS_TICKET):
                return False
            if status:
                system.atomic_or(slot + _STATUS, status)
            if is_yield_due(control, scratch) and not yield_ticket(control, scratch, np.int64(0)):
                return False
    return True


@inline_function
def _wake_threads(control: int, thread_count: int) -> None:
    if system.atomic_load(control + _SLEEPER_COUNT):
        system.atomic_add(control + _WAKE_COUNT, 1)
        system.wake_futex(control + _WAKE_COUNT, thread_count)


@native_function
def _activate_job(control: int, job_number: int) -> None:
    slot = _get_slot(control, job_number)
    item_count = load_scalar(np.int64, slot + _ITEM_COUNT)
    ticket_count = load_scalar(np.int64, slot + _TICKET_COUNT)
    range_count = load_scalar(np.int64, slot + _RANGE_COUNT)
    store(control + _ACTIVE_SLOT, slot)
    for index in range(range_count):
        items = control + _THREADS + _THREAD_BYTES * index
        store(items + _NEXT_ITEM, item_count * index // range_count)
        store(items + _STOP_ITEM, item_count * (index + 1) // range_count)
    system.atomic_exchange(control + _UNFINISHED, job_number * _TICKET_LIMIT + ticket_count)
    system.atomic_exchange(control + _UNCLAIMED, ticket_count)
    _wake_threads(control, ticket_count)


@inline_function
def _run_ticket(control: int, scratch: int) -> None:
    """Try to claim a ticket of the active job. Returning the last one completes the job."""
    if system.atomic_add(control + _UNCLAIMED, -1) <= 0 or not _drain_ranges(control, scratch):
        return
    if system.atomic_add(control + _UNFINISHED, -1) % _TICKET_LIMIT == 1:
        next_number = system.atomic_add(control + _COMPLETED_COUNT, 1) + 1
        if system.atomic_add(control + _PENDING_COUNT, -1) > 1:
            _activate_job(control, next_number)
        if system.atomic_load(control + _IS_CALLER_ASLEEP):
            _wake_threads(control, _TICKET_LIMIT)


def serve_jobs(control: int, scratch: int, job_count: int) -> int:
    """Run items until `job_count` jobs have completed or the pool stops; return how many have."""
    previous_mode = system.exchange_float_mode(system.KERNEL_FLOAT_MODE)
    is_caller = np.int64(get_thread_index(control, scratch) == 0)
    round_index = 0
    while not _has_finished(control, job_count, is_caller):
        if system.atomic_load(control + _UNCLAIMED) > 0:
            _run_ticket(control, scratch)
            round_index = 0
        elif round_index < _PAUSE_ROUNDS:
            system.pause_cpu()
        elif round_index < _SPIN_ROUNDS:
            system.yield_cpu()
        else:
            system.atomic_add(control + _SLEEPER_COUNT, 1)
            system.atomic_add(control + _IS_CALLER_ASLEEP, is_caller)
            wake_count = system.atomic_load(control + _WAKE_COUNT)
            has_work = system.atomic_load(control + _UNCLAIMED) > 0
            if not (has_work or _has_finished(control, job_count, is_caller)):
                system.wait_on_futex(control + _WAKE_COUNT, wake_count)
            system.atomic_add(control + _IS_CALLER_ASLEEP, -is_caller)
            system.atomic_add(control + _SLEEPER_COUNT, -1)
            round_index = 0
        round_index += 1
    system.exchange_float_mode(previous_mode)
    return system.atomic_load(control + _COMPLETED_COUNT)


@inline_function
def _has_finished(control: int, job_count: int, is_caller: int) -> bool:
    is_stopping = not is_caller and system.atomic_load(control + _IS_STOPPING) != 0
    return is_stopping or system.atomic_load(control + _COMPLETED_COUNT) >= job_count


def request_stop(control: int) -> None:
    """Make every thread but the caller return from `serve_jobs`."""
    system.atomic_exchange(control + _IS_STOPPING, 1)
    _wake_threads(control, _TICKET_LIMIT)


def publish_job(control: int, job_number: int) -> int:
    """Queue the job that its slot describes, and return the number of completed jobs."""
    if system.atomic_add(control + _PENDING_COUNT, 1) == 0:
        _activate_job(control, job_number)
    return system.atomic_load(control + _COMPLETED_COUNT)


def submit_job(
    publisher: int,
    body: int,
    control: int,
    item_count: int,
    ticket_count: int,
    range_count: int,
    job_number: int,
    arguments: Any,
) -> int:
    """Fill the job's slot, which must be free, and call `publish_job` at the address `publisher`.

    This is the only code compiled per argument list.
    """
    slot = _get_slot(control, job_number)
    system.store_arguments(slot + _ARGUMENTS, arguments)
    store(slot + _ADAPTER, system.get_adapter_address(arguments))
    store(slot + _BODY, body)
    store(slot + _ITEM_COUNT, item_count)
    store(slot + _TICKET_COUNT, ticket_count)
    store(slot + _RANGE_COUNT, range_count)
    store(slot + _STATUS, np.int64(0))
    return system.call_function(publisher, (control, job_number))
