"""Finds cores that miscompute, by computing random slices of passes a second time."""

import dataclasses
import os
import random
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from itertools import chain
from typing import Any

import numpy as np
from numpy.typing import NDArray

from soapstone.failpoints import has_failpoint, reach_failpoint
from soapstone.graph.batch import PassContext
from soapstone.graph.encoding import decode_values
from soapstone.graph.graph import Graph
from soapstone.graph.operator import Operator, Pass
from soapstone.kernels.threadpool import pool
from soapstone.program.layout import align_size
from soapstone.runtime.integrity.check import (
    RESULT_FAILPOINT,
    IntegrityCheck,
    PassArrays,
    PassCall,
)
from soapstone.runtime.integrity.cores import diagnose_mismatch
from soapstone.runtime.integrity.slices import (
    PassSlice,
    choose_slice,
    find_same_pass,
    select_arrays,
)

TIME_FRACTION = 0.006
"""The part of the executor thread's CPU time that recomputation takes."""

_SECONDS_PER_ATTEMPT = 0.002
"""A pass gets one attempt to choose a slice for this much unspent time."""

MAX_ATTEMPT_COUNT = 32


class _Scratch:
    """Allocates consecutive arrays in `memory`."""

    def __init__(self, memory: NDArray[np.uint8]) -> None:
        self.free_memory = memory

    def allocate_like(self, array: NDArray[Any]) -> NDArray[Any]:
        result: NDArray[Any] = np.ndarray(array.shape, array.dtype, self.free_memory)
        self.free_memory = self.free_memory[align_size(array.nbytes) :]
        return result


class _Recomputation:
    """The second computation of `part` of `call`. Create it just before the first one runs."""

    def __init__(self, call: PassCall, part: PassSlice, scratch: _Scratch) -> None:
        batch = call.context.batch
        rows = batch.get_rows(call.compute.tokens)
        self._part = part
        has_all_rows = len(part.shard.tokens) == rows.stop - rows.start
        self._has_all_terms = has_all_rows and part.work.term_count == call.compute.work.term_count
        cut_batch = batch.cut_blocks(part.shard.tokens)
        self._context = dataclasses.replace(_detach_context(call), batch=cut_batch, prepared={})
        self._originals = select_arrays(call.get_arrays(), call.compute.work, part.work, batch)
        self._copies = self._copy_arrays(self._originals, scratch.allocate_like)
        self._joint_slices = [_bind_joint_slice(item, part) for item in call.joint_calls]

    def verify_results(self) -> None:
        """Compute the slice on other threads, and raise unless the first results are the same."""
        with pool.rotate_threads():
            self._run_slice(self._copies)
        pairs = zip(*map(self._list_results, (self._originals, self._copies)), strict=True)
        if not all(_is_same_result(*pair) for pair in pairs):
            phase = self._part.work.phase.name.lower().replace("_", "-")
            raise diagnose_mismatch(
                f"the {phase} pass of operator {self._part.operator.name}",
                [*self._copies.reads, *self._copies.weights, *self._copies.accumulators],
                self._compute_new_results,
            )

    def _compute_new_results(self) -> list[NDArray[Any]]:
        arrays = self._copy_arrays(self._copies, lambda array: np.empty(array.shape, array.dtype))
        self._run_slice(arrays)
        return self._list_results(arrays)

    def _copy_arrays(
        self, arrays: PassArrays, allocate_like: Callable[[NDArray[Any]], NDArray[Any]]
    ) -> PassArrays:
        """Return `arrays` with new memory for each that the pass may change."""

        def copy_array(array: NDArray[Any]) -> NDArray[Any]:
            copy = allocate_like(array)
            np.copyto(copy, array)
            return copy

        reads = zip(arrays.reads, self._part.work.reads, strict=True)
        return PassArrays(
            [copy_array(array) if self._part.needs_copy(read) else array for array, read in reads],
            arrays.weights,
            list(map(allocate_like, arrays.writes)),
            list(map(copy_array, arrays.accumulators)),
        )

    def _run_slice(self, arrays: PassArrays) -> None:
        self._part.work.run(self._context, *chain(*arrays))
        for run_slice in self._joint_slices:
            run_slice(*arrays.accumulators)
        _reach_failpoint(self._part.operator, self._part.work, arrays, is_repetition=True)

    def _list_results(self, arrays: PassArrays) -> list[NDArray[Any]]:
        work = self._part.work
        writes = zip(arrays.writes, work.writes, strict=True)
        results = [array for array, write in writes if self._part.is_result(write)]
        if self._has_all_terms:
            results += arrays.accumulators
        if not work.allows_in_place:
            reads = zip(arrays.reads, work.reads, strict=True)
            results += [array for array, read in reads if self._part.needs_copy(read)]
        return results


class RecomputationCheck(IntegrityCheck):
    """Repeats slices of passes into `scratch_memory`.

    The slices are short, so their number follows the time and not the number of passes: a long
    pass gets several, and most short ones get none.
    """

    def __init__(self, graph: Graph, scratch_memory: NDArray[np.uint8]) -> None:
        self._clean_count = 0
        self.generator = random.Random()
        self._graph = graph
        self._scratch_memory = scratch_memory
        self._unspent_seconds = 0.0
        self._last_cpu_seconds: float | None = None

    def extend_launches(self, call: PassCall, launches: list[pool.Launch]) -> list[pool.Launch]:
        """Surround a random sample of the passes with their recomputation."""
        if not launches:
            return launches
        operator = self._graph.operators[call.compute.operator]
        work = call.compute.work
        if has_failpoint(RESULT_FAILPOINT):
            launches = [*launches, partial(_reach_failpoint, operator, work, call.get_arrays())]
        has_array_result = work.writes or work.is_gradient
        if not (has_array_result and (attempt_count := self._draw_attempt_count())):
            return launches
        # The pool's other threads still run the previous pass, but would be idle in a launch.
        with self._charge_time():
            parts = self._choose_slices(call, operator, attempt_count)
        if not parts:
            return launches
        recomputations: list[_Recomputation] = []

        def prepare_slices() -> int:
            with self._charge_time():
                scratch = _Scratch(self._scratch_memory)
                recomputations.extend(_Recomputation(call, part, scratch) for part in parts)
            return 0

        def verify_slices() -> int:
            with self._charge_time():
                for recomputation in recomputations:
                    recomputation.verify_results()
            self._clean_count += len(recomputations)
            return 0

        return [prepare_slices, *launches, verify_slices]

    def pop_clean_count(self) -> int:
        """Return the number of slices that gave the same bits twice, since the last call."""
        clean_count = self._clean_count
        self._clean_count = 0
        return clean_count

    def _draw_attempt_count(self) -> int:
        cpu_seconds = time.thread_time()
        earned_seconds = TIME_FRACTION * (cpu_seconds - (self._last_cpu_seconds or cpu_seconds))
        self._last_cpu_seconds = cpu_seconds
        max_seconds = MAX_ATTEMPT_COUNT * _SECONDS_PER_ATTEMPT
        self._unspent_seconds = min(self._unspent_seconds + earned_seconds, max_seconds)
        return max(0, int(self._unspent_seconds / _SECONDS_PER_ATTEMPT + self.generator.random()))

    @contextmanager
    def _charge_time(self) -> Iterator[None]:
        start_seconds = time.thread_time()
        yield
        self._unspent_seconds -= time.thread_time() - start_seconds

    def _choose_slices(
        self, call: PassCall, operator: Operator, attempt_count: int
    ) -> list[PassSlice]:
        rows = call.context.batch.get_rows(call.compute.tokens)
        shard = call.compute.shard._replace(tokens=range(rows.start, rows.stop))
        shard = operator.extend_shard(shard)
        whole = find_same_pass(PassSlice(operator, call.compute.shard, call.compute.work), shard)
        if whole is None:
            return []
        free_bytes = len(self._scratch_memory)
        parts = []
        for _ in range(attempt_count):
            if part := choose_slice(whole, pool.get_thread_count(), free_bytes, self.generator):
                parts.append(part)
                free_bytes -= part.count_scratch_bytes()
            if part is whole:
                break
        return parts


def _detach_context(call: PassCall) -> PassContext:
    """Return the context of `call`, without the sums that the step reads."""
    grid = call.context.grid and call.context.grid._replace(clamped_counts=None)
    return dataclasses.replace(call.context, totals={}, grid=grid)


def _bind_joint_slice(call: PassCall, part: PassSlice) -> Callable[..., None]:
    """Return a function that adds `part`, with all rows of `call`, to given accumulators."""
    batch = call.context.batch
    rows = batch.get_rows(call.compute.tokens)
    same = find_same_pass(part, part.shard._replace(tokens=range(rows.start, rows.stop)))
    assert same is not None
    reads = select_arrays(call.get_arrays(), call.compute.work, same.work, batch).reads
    return partial(same.work.run, _detach_context(call), *reads)


def _is_same_result(first: NDArray[Any], second: NDArray[Any]) -> bool:
    """Compare the bits, except those of two NaNs, which may depend on a kernel's tiling."""
    word_type = f"u{first.itemsize}"
    is_equal = first.view(word_type) == second.view(word_type)
    if is_equal.all():
        return True
    return bool((is_equal | np.isnan(decode_values(first)) & np.isnan(decode_values(second))).all())


def _reach_failpoint(
    operator: Operator, work: Pass, arrays: PassArrays, is_repetition: bool = False
) -> int:
    reach_failpoint(
        RESULT_FAILPOINT,
        arrays=arrays.writes,
        accumulators=arrays.accumulators,
        operator=operator.name,
        kind=work.cost.kind,
        cpu_ids=os.sched_getaffinity(0),
        is_repetition=is_repetition,
    )
    return 0
