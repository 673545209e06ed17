"""Overlapped launches keep their order, results and exceptions."""

import os

import numpy as np
import pytest

from soapstone.kernels.constants import OVERFLOW_MASK
from soapstone.kernels.jit.compiler import Int64Array
from soapstone.kernels.matmul.products import accumulate_product, multiply
from soapstone.kernels.threadpool import pool
from soapstone.kernels.threadpool.launch_stream import LaunchStream


@pool.kernel
def shift_values(item: int, scratch: int, target: Int64Array, source: Int64Array, limit: int):
    if limit == 0:
        raise ValueError("limit is zero")
    target[item] = source[(item + 1) % len(source)] + 1
    return target[item] >= limit


@pytest.fixture(autouse=True, params=[1, 2, 5])
def start_threads(request):
    pool.start_threads(request.param)
    yield
    pool.start_threads(1)


def start_shift(stream, target, source, limit):
    with pool.record_launches() as launches:
        shift_values.run(len(target), target, source, limit)
    stream.start_launch(*launches)


def test_each_launch_and_callback_sees_the_earlier_launches_complete():
    stream = LaunchStream()
    rows = np.zeros((2001, 64), np.int64)
    sums = []
    for index in range(1, len(rows)):
        start_shift(stream, rows[index], rows[index - 1], 10**6)
        if index % 7:
            stream.add_callback(lambda row=rows[index]: sums.append(row.sum()))
        else:
            stream.start_launch(lambda row=rows[index]: bool(sums.append(row.sum())))
    assert not stream.pop_result()
    assert sums == [64 * index for index in range(1, len(rows))]


def test_a_result_reaches_its_own_stream_whichever_call_joins_the_job():
    first = LaunchStream()
    second = LaunchStream()
    rows = np.zeros((4, 64), np.int64)
    start_shift(first, rows[1], rows[0], 1)
    start_shift(second, rows[2], rows[0], 2)
    start_shift(first, rows[1], rows[0], 2)
    assert shift_values.run(64, rows[3], rows[0], 1)
    assert (first.pop_result(), second.pop_result(), first.pop_result()) == (True, False, False)


def test_an_exception_in_a_started_job_is_raised():
    stream = LaunchStream()
    rows = np.zeros((2, 64), np.int64)
    with pytest.raises(RuntimeError, match="shift_values raised an exception"):
        start_shift(stream, rows[1], rows[0], 0)
        stream.finish_launches()


def test_threads_that_yield_their_cores_in_mid_job_lose_no_work_and_no_overflow():
    random = np.random.default_rng(0)
    tree = (np.array([0, 512, 1024]), np.array([0, 1]))
    weights = random.standard_normal((1024, 1024), np.float32) / 32
    first = random.standard_normal((300, 1024), np.float32)

    def run_chain():
        stream = LaunchStream()
        values = np.full((13, *first.shape), np.nan, np.float32)
        values[0], sums, flags = first, np.zeros((1024, 1024), np.int64), []
        for index in range(12):
            spiked = first.copy()
            spiked[0, 80 * index] = 1e5 if index % 2 else 0  # Only its square exceeds the limit.
            with stream.capture_launches():
                multiply(values[index + 1], values[index], weights, *tree, transpose_right=True)
                accumulate_product(sums, spiked, spiked, np.array([0, 128, 300]), 2.0**58)
            flags.append(stream.pop_result() & OVERFLOW_MASK)
        return values.tobytes(), sums.tobytes(), flags

    thread_count = pool.get_thread_count()
    pool.start_threads(1)
    expected = run_chain()
    assert expected[2] == [False, True] * 6
    # Most threads share a core, so a thread that yields often returns after its job has ended.
    pool.start_threads(thread_count + 2, sorted(os.sched_getaffinity(0))[-2:])
    assert run_chain() == expected
