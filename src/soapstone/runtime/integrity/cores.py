"""Decides whether two different results of one computation came from a faulty core."""

import os
import time
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

from soapstone.kernels.threadpool import pool
from soapstone.spec.errors import CorruptionError, MiscomputationError, SoapstoneError

REPEAT_COUNT = 200
"""A core that corrupts one result in 20 stays below `MIN_DEVIATION_COUNT` once in 2,500 times."""

MIN_DEVIATION_COUNT = 2
"""One deviating repetition could be another flipped bit in memory."""

MAX_ROUND_COUNT = 5
"""Further rounds of `REPEAT_COUNT` repetitions confirm rarer faults."""

MAX_ROUND_SECONDS = 3.0
"""The CPU time of each thread, which only very long computations on very many cores reach."""


def diagnose_mismatch(
    description: str,
    inputs: Sequence[NDArray[Any]],
    compute_results: Callable[[], Sequence[NDArray[Any]]],
) -> SoapstoneError:
    """Repeat `compute_results` on each core of this process by itself, and return the error.

    It must only read `inputs`, and return new arrays. A flip in memory does not recur, so the error
    is a MiscomputationError only if a core again deviates, repeatedly, from the most common result.
    """
    cpu_ids = sorted(os.sched_getaffinity(0))
    thread_count = min(pool.get_thread_count(), len(cpu_ids))
    core_seconds = MAX_ROUND_SECONDS * thread_count / len(cpu_ids)

    def count_results(cpu_id: int) -> Counter[int]:
        os.sched_setaffinity(0, {cpu_id})
        deadline = time.thread_time() + core_seconds
        counts: Counter[int] = Counter()
        with pool.use_calling_thread():
            while counts.total() < REPEAT_COUNT:
                counts[_hash_arrays(compute_results())] += 1
                if counts.total() >= MIN_DEVIATION_COUNT and time.thread_time() > deadline:
                    break
        return counts

    input_hash = _hash_arrays(inputs)
    counts_by_core: dict[int, Counter[int]] = {cpu_id: Counter() for cpu_id in cpu_ids}
    with ThreadPoolExecutor(thread_count, "diagnosis") as threads:
        for _ in range(MAX_ROUND_COUNT):
            for cpu_id, counts in zip(cpu_ids, threads.map(count_results, cpu_ids), strict=True):
                counts_by_core[cpu_id] += counts
            reason = _describe_deviations(counts_by_core)
            if reason and input_hash == _hash_arrays(inputs):
                return MiscomputationError(f"{description} was miscomputed: {reason}")
    return CorruptionError(
        f"two computations of {description} differed, but repetitions on each core agree"
    )


def _describe_deviations(counts_by_core: dict[int, Counter[int]]) -> str:
    """Return the cores that deviate repeatedly, or "" if there are none."""
    totals = sum(counts_by_core.values(), Counter())
    (expected_hash, expected_count), *others = totals.most_common(2)
    if any(2 * count > expected_count for _, count in others):
        cores = ", ".join(f"core {cpu_id}" for cpu_id in counts_by_core)
        return f"{totals.total()} repetitions on {cores} gave no clear majority"
    return ", ".join(
        f"core {cpu_id} deviated in {deviation_count} of {counts.total()} repetitions"
        for cpu_id, counts in counts_by_core.items()
        if (deviation_count := counts.total() - counts[expected_hash]) >= MIN_DEVIATION_COUNT
    )


def _hash_arrays(arrays: Iterable[NDArray[Any]]) -> int:
    hasher = xxhash.xxh3_64()
    for array in arrays:
        for part in [array] if array.flags.c_contiguous else array:
            hasher.update(np.ascontiguousarray(part).data)
    return hasher.intdigest()
