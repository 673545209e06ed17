"""A worker reports progress inside a long kernel, and none in an endless set-up."""

import time
from types import SimpleNamespace

import numpy as np

from soapstone.kernels.matmul import products
from soapstone.kernels.threadpool import pool
from soapstone.runtime.worker import _Worker


def build_worker():
    return _Worker(SimpleNamespace(start=SimpleNamespace(step=0), settings=None), None)


def test_progress_rises_within_the_single_item_of_a_product():
    worker = build_worker()
    left, right = np.ones((4096, 64), np.float32), np.ones((64, 64), np.float32)
    with pool.use_calling_thread():
        worker._pools = pool.list_pools()
        start_count = worker._count_progress()
        tree = np.array([0, 64]), np.array([0])
        products.multiply(np.empty_like(left), left, right, *tree, transpose_right=False)
    assert worker._count_progress() - start_count >= 8


def test_cpu_time_of_an_endless_set_up_stops_counting(monkeypatch):
    worker = build_worker()
    counts = []
    for cpu_seconds in (10, 20, 3600, 7200):
        monkeypatch.setattr(time, "clock_gettime", lambda _, seconds=cpu_seconds: seconds)
        counts.append(worker._count_progress())
    assert counts[0] < counts[1] < counts[2] == counts[3]
