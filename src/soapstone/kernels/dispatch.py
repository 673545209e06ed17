"""The native side of the thread pool: how work items are published, claimed and completed.

The threads share a control block. A job has one ticket for each thread that may take part. A thread
claims a ticket by decrementing `_UNCLAIMED` and reads the job's description only afterwards: the
job cannot end before the ticket is returned. So the caller never waits for a thread without one.

The items are cut into contiguous ranges. A ticket's holder claims the items of its own range, in
order, and then those left in the others. Consecutive jobs thus give a thread the same rows, which
are still in its cache.

The caller may leave after publishing a job, and join it later. Only one job is published at a time.
"""

from typing import Any

import numpy as np

from soapstone.kernels.compiler import inline_function, native_function
from soapstone.kernels.constants import SCRATCH_BYTES_PER_THREAD
from soapstone.kernels.simd import load_scalar, store, system

# Byte offsets in the control block. Words that different threads write have their own cache line.
_UNCLAIMED = 0
_ADAPTER, _BODY, _RANGE_COUNT, _FIRST_SCRATCH = 128, 136, 144, 152
_UNFINISHED, _STATUS, _IS_CALLER_ASLEEP = 256, 264, 272
_WAKE_COUNT, _SLEEPER_COUNT, _IS_STOPPING = 384, 392, 400
_ARGUMENTS = 512
_RANGES, _RANGE_BYTES = _ARGUMENTS + system.MAX_ARGUMENT_BYTES, 128
_NEXT_ITEM, _STOP_ITEM = 0, 8  # Within a range.

# A waiting thread spins for about 10 us, yields its core for about 200 us and then sleeps.
_PAUSE_ROUNDS = 500
_SPIN_ROUNDS = 1300


@inline_function
def _spin_once(round_index: int) -> None:
    if round_index < _PAUSE_ROUNDS:
        system.pause_cpu()
    else:
        system.yield_cpu()


def get_control_bytes(thread_count: int) -> int:
    """Return the size of the control block of a pool of `thread_count` threads."""
    return _RANGES + _RANGE_BYTES * thread_count


@inline_function
def _drain_ranges(control: int, scratch: int) -> int:
    """Run items until no range has an unclaimed one; return the OR of their statuses."""
    range_count, status = load_scalar(np.int64, control + _RANGE_COUNT), 0
    thread = (scratch - load_scalar(np.int64, control + _FIRST_SCRATCH)) // SCRATCH_BYTES_PER_THREAD
    for index in range(thread, thread + range_count):
        items = control + _RANGES + _RANGE_BYTES * (index % range_count)
        stop = load_scalar(np.int64, items + _STOP_ITEM)
        while system.atomic_load(items + _NEXT_ITEM) < stop:
            item = system.atomic_add(items + _NEXT_ITEM, 1)
            if item < stop:
                status |= system.call_adapter(
                    load_scalar(np.int64, control + _ADAPTER),
                    load_scalar(np.int64, control + _BODY),
                    control + _ARGUMENTS,
                    item,
                    scratch,
                )
    return status


@native_function
def _run_claimed_items(control: int, scratch: int) -> None:
    finished_count = status = 0
    unclaimed = system.atomic_add(control + _UNCLAIMED, -1)
    while unclaimed > 0:
        status |= _drain_ranges(control, scratch)
        finished_count += 1
        unclaimed = system.atomic_add(control + _UNCLAIMED, -1)
    if finished_count == 0:
        return
    if status:
        system.atomic_or(control + _STATUS, status)
    is_last = system.atomic_add(control + _UNFINISHED, -finished_count) == finished_count
    if is_last and system.atomic_load(control + _IS_CALLER_ASLEEP):
        system.wake_futex(control + _UNFINISHED, 1)


@native_function
def _wake_workers(control: int, thread_count: int) -> None:
    if system.atomic_load(control + _SLEEPER_COUNT):
        system.atomic_add(control + _WAKE_COUNT, 1)
        system.wake_futex(control + _WAKE_COUNT, thread_count)


def serve_jobs(control: int, scratch: int) -> None:
    """Run work items on a pool thread until `request_stop`."""
    system.exchange_float_mode(system.KERNEL_FLOAT_MODE)
    round_index = 0
    while not system.atomic_load(control + _IS_STOPPING):
        if system.atomic_load(control + _UNCLAIMED) > 0:
            _run_claimed_items(control, scratch)
            round_index = 0
        elif round_index < _SPIN_ROUNDS:
            _spin_once(round_index)
            round_index += 1
        else:
            system.atomic_add(control + _SLEEPER_COUNT, 1)
            wake_count = system.atomic_load(control + _WAKE_COUNT)
            has_work = system.atomic_load(control + _UNCLAIMED) > 0
            if not (has_work or system.atomic_load(control + _IS_STOPPING)):
                system.wait_on_futex(control + _WAKE_COUNT, wake_count)
            system.atomic_add(control + _SLEEPER_COUNT, -1)
            round_index = 0


def request_stop(control: int) -> None:
    """Make every thread in `serve_jobs` return."""
    system.atomic_exchange(control + _IS_STOPPING, 1)
    _wake_workers(control, 2**31 - 1)


def publish_job(
    control: int,
    scratch: int,
    adapter: int,
    body: int,
    item_count: int,
    ticket_count: int,
    range_count: int,
) -> int:
    """Start the job whose arguments are in the control block. `call_function` needs a result."""
    store(control + _ADAPTER, adapter)
    store(control + _BODY, body)
    store(control + _RANGE_COUNT, range_count)
    store(control + _FIRST_SCRATCH, scratch)
    for index in range(range_count):
        items = control + _RANGES + _RANGE_BYTES * index
        store(items + _NEXT_ITEM, item_count * index // range_count)
        store(items + _STOP_ITEM, item_count * (index + 1) // range_count)
    store(control + _UNFINISHED, ticket_count)
    system.atomic_exchange(control + _UNCLAIMED, ticket_count)
    _wake_workers(control, ticket_count - 1)
    return 0


def join_job(control: int, scratch: int) -> int:
    """Take part in the published job, if any, and return the OR of its items' statuses."""
    previous_mode = system.exchange_float_mode(system.KERNEL_FLOAT_MODE)
    _run_claimed_items(control, scratch)
    round_index = 0
    unfinished = system.atomic_load(control + _UNFINISHED)
    while unfinished:
        if round_index < _SPIN_ROUNDS:
            _spin_once(round_index)
            round_index += 1
        else:
            system.atomic_exchange(control + _IS_CALLER_ASLEEP, 1)
            system.wait_on_futex(control + _UNFINISHED, unfinished)
            system.atomic_exchange(control + _IS_CALLER_ASLEEP, 0)
        unfinished = system.atomic_load(control + _UNFINISHED)
    system.exchange_float_mode(previous_mode)
    return system.atomic_exchange(control + _STATUS, 0)


def launch_job(
    publisher: int,
    joiner: int,
    body: int,
    control: int,
    scratch: int,
    item_count: int,
    ticket_count: int,
    range_count: int,
    waits: bool,
    arguments: Any,
) -> int:
    """Join the previous job, publish this one and join it if `waits`; return the joined status.

    `publisher` and `joiner` are the addresses of `publish_job` and `join_job`. This is the only
    code compiled per argument list.
    """
    status = system.call_function(joiner, (control, scratch))
    system.store_arguments(control + _ARGUMENTS, arguments)
    adapter = system.get_adapter_address(arguments)
    system.call_function(
        publisher, (control, scratch, adapter, body, item_count, ticket_count, range_count)
    )
    return system.call_function(joiner, (control, scratch)) if waits else status
