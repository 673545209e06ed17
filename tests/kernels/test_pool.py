"""The thread pool: each item runs once, on any thread count, with the kernel's float mode."""

import os
import threading
import time

import numpy as np
import pytest

from soapstone.kernels import simd
from soapstone.kernels.jit.compiler import Float32Array, Int64Matrix
from soapstone.kernels.simd import system
from soapstone.kernels.threadpool import pool
from soapstone.kernels.threadpool.pool import kernel


@pytest.fixture(autouse=True)
def stop_threads():
    yield
    pool.start_threads(1)


@kernel
def count_visits(item: int, scratch: int, visits: Int64Matrix, flagged_item: int):
    visits[item, 0] += 1
    return item == flagged_item


@kernel
def halve_values(item: int, scratch: int, values: Float32Array, divisor: np.float32):
    if divisor == 0:
        raise ValueError("divisor is zero")
    values[item] /= divisor


@pytest.mark.parametrize("thread_count", [1, 2, 7])
def test_each_item_runs_once(thread_count):
    pool.start_threads(thread_count, sorted(os.sched_getaffinity(0)))
    assert pool.get_thread_count() == thread_count
    visits = np.zeros((50, 1), np.int64)
    for index in range(5000):
        if index % 500 == 0:
            time.sleep(0.005)
        assert count_visits.run(index % 50, visits, 30) == (index % 50 > 30)
    assert visits[:, 0].tolist() == [100 * (49 - item) for item in range(50)]


def test_concurrent_callers_do_not_interfere():
    pool.start_threads(3)
    visits = np.zeros((4, 20, 1), np.int64)

    def run_jobs(index):
        run = count_visits.run_serial if index % 2 else count_visits.run
        for _ in range(2000):
            run(20, visits[index], 0)

    threads = [threading.Thread(target=run_jobs, args=(index,)) for index in range(4)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    assert (visits == 2000).all()


@pytest.mark.parametrize("thread_count", [1, 3])
def test_denormals_are_flushed_only_inside_kernels(thread_count):
    pool.start_threads(thread_count)
    values = np.full(100_000, 2.0**-126, np.float32)
    halve_values.run(len(values), values, 2)
    assert not values.view(np.int32).any()
    assert (np.float32(2.0**-126) / np.float32(2)).view(np.int32) == 2**22


def test_exception_in_an_item_is_reported():
    pool.start_threads(2)
    with pytest.raises(RuntimeError, match="halve_values"):
        halve_values.run(8, np.ones(8, np.float32), 0)


@pytest.mark.parametrize("values", [np.ones(4), np.ones(8, np.float32)[::2], np.ones((2, 2), "f")])
def test_wrong_arrays_are_rejected(values):
    with pytest.raises(TypeError, match="values must be a 1-D float32 array"):
        halve_values.run(1, values, 2)


def test_forked_child_starts_its_own_pool():
    pool.start_threads(3)
    visits = np.zeros((9, 1), np.int64)
    count_visits.run(9, visits, 0)
    if (process_id := os.fork()) == 0:
        had_pool = pool.get_thread_count() > 1
        pool.start_threads(2)
        count_visits.run(9, visits, 0)
        os._exit(int(had_pool or (visits != 2).any()))
    assert os.waitpid(process_id, 0)[1] == 0


def test_pinning_leaves_the_affinity_of_the_caller_unchanged():
    cores = os.sched_getaffinity(0)
    pool.start_threads(2, [max(cores), min(cores)])
    count_visits.run(9, np.zeros((9, 1), np.int64), 0)
    (thread,) = (thread for thread in threading.enumerate() if thread.name == "kernel-1")
    assert os.sched_getaffinity(thread.native_id) == {min(cores)}
    assert os.sched_getaffinity(0) == cores


@kernel
def wait_for_predecessor(item: int, scratch: int, finished_count: Int64Matrix):
    address = simd.get_address(finished_count)
    while system.atomic_load(address) < item:
        system.yield_cpu()
    system.atomic_add(address, 1)


@pytest.mark.parametrize("thread_count", [1, 5])
def test_ordered_items_may_wait_for_earlier_ones(thread_count):
    pool.start_threads(thread_count)
    for item_count in range(40):
        finished_count = np.zeros((1, 1), np.int64)
        wait_for_predecessor.run_in_order(item_count, finished_count)
        assert finished_count[0, 0] == item_count


@pytest.mark.parametrize("thread_count", [1, 3])
def test_recorded_jobs_run_only_when_their_launches_are_called(thread_count):
    pool.start_threads(thread_count)
    visits, serial_visits = np.zeros((2, 4, 1), np.int64)
    with pool.record_launches() as launches:
        assert not count_visits.run(4, visits, 2)
        assert not pool.submit_launch(lambda: visits.sum() == 4)
        count_visits.run(1, visits, 2)
        assert count_visits.run_serial(4, serial_visits, 2)
    assert not visits.any()
    assert [launch() for launch in launches] == [True, True, False]
    assert visits[:, 0].tolist() == [2, 1, 1, 1]
    assert count_visits.run(4, visits, 2)


def test_a_recorded_job_of_one_item_stays_on_the_shared_pool():
    """On another pool, a stream would first wait for all earlier jobs."""
    pool.start_threads(3)
    with pool.record_launches() as launches:
        count_visits.run(1, np.zeros((1, 1), np.int64), 2)
    assert launches[0].pool is pool.get_pool()
