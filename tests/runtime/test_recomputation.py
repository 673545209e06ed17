"""Sampled recomputation finds a core that miscomputes, and accuses no other."""

import itertools
import os
import random

import numpy as np
import pytest

from soapstone.failpoints import set_failpoint
from soapstone.planner.planning import plan_job
from soapstone.runtime.integrity import recomputation, slices
from soapstone.runtime.integrity.cores import diagnose_mismatch
from soapstone.spec.errors import CorruptionError, MiscomputationError
from tests.support.bit_flips import flip_random_bit
from tests.support.engines import build_cluster, run_engines, run_reference, use_one_cpu
from tests.support.jobs import build_tiny_job
from tests.support.random_cases import draw_case
from tests.support.sharding import use_threads


@pytest.fixture(autouse=True)
def recompute_every_pass(monkeypatch):
    monkeypatch.setattr(recomputation, "TIME_FRACTION", 1e9)
    monkeypatch.setattr(recomputation, "MAX_ATTEMPT_COUNT", 1)


def build_case(directory):
    job = build_tiny_job(directory, last_step=30)
    return job, plan_job(job, build_cluster(2), "pipeline")


@pytest.mark.parametrize("seed", range(8))
def test_random_slices_of_every_pass_reproduce_its_bits(tmp_path, monkeypatch, seed):
    generator = random.Random(seed)
    ratios = [0.5, 0.5, 2, 5]
    monkeypatch.setattr(
        slices.PassSlice,
        "estimate_seconds",
        lambda *_: generator.choice(ratios) * slices.SLICE_SECONDS,
    )
    counts = []
    job, plan = draw_case(tmp_path, seed)
    with use_threads(3) if seed % 4 == 0 else use_one_cpu():
        results = run_engines(
            job,
            plan,
            before_step=lambda _, engine, step: counts.append(engine.work.recomputation_count),
        )
    assert results == run_reference(job)
    assert sum(counts) > 20


@pytest.mark.parametrize(
    ("faulty_kind", "result_name"),
    [
        ("matmul", "arrays"),
        ("attention", "arrays"),
        ("rowwise", "arrays"),
        ("accumulate", "accumulators"),
    ],
)
def test_faulty_core_is_named_with_its_operator(tmp_path, faulty_kind, result_name):
    faulty_core = max(os.sched_getaffinity(0))
    generator = random.Random(0)

    def corrupt_result(kind, cpu_ids, is_repetition, **results):
        # A wrong first sum would also fail the accumulator's checksum, unlike a wrong product.
        is_affected = kind == faulty_kind and (is_repetition or kind != "accumulate")
        arrays = results[result_name]
        if is_affected and faulty_core in cpu_ids and arrays and generator.random() < 1 / 20:
            flip_random_bit(arrays, generator, bit=0)

    set_failpoint("pass.computed", corrupt_result)
    pattern = rf"pass of operator \S+ was miscomputed: core {faulty_core} deviated in [\w ]+$"
    with use_threads(2), pytest.raises(MiscomputationError, match=pattern):
        run_engines(*build_case(tmp_path))


def test_faulty_core_in_the_update_is_named(tmp_path):
    faulty_core = max(os.sched_getaffinity(0))
    generator = random.Random(0)

    def corrupt_result(arrays):
        if faulty_core in os.sched_getaffinity(0) and generator.random() < 1 / 4:
            flip_random_bit(arrays, generator)

    set_failpoint("update.computed", corrupt_result)
    with pytest.raises(MiscomputationError, match=f"AdamW update .* core {faulty_core} deviated"):
        run_engines(*build_case(tmp_path))


@pytest.mark.parametrize("flip_count", [1, 2])
@pytest.mark.parametrize("name", ["pass.computed", "update.computed"])
def test_single_flips_are_no_faulty_core(tmp_path, name, flip_count):
    generator = random.Random(0)
    flips = iter([True] * flip_count)

    def corrupt_result(arrays, is_repetition=True, **_):
        if arrays and is_repetition and next(flips, False):
            flip_random_bit(arrays, generator)

    set_failpoint(name, corrupt_result)
    with pytest.raises(CorruptionError, match="repetitions on each core agree"):
        run_engines(*build_case(tmp_path))


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="it takes a second core to disagree")
def test_core_that_always_gives_the_same_wrong_result_is_named():
    faulty_core = max(os.sched_getaffinity(0))
    error = diagnose_mismatch(
        "a sum", [], lambda: [np.array([os.sched_getaffinity(0) == {faulty_core}])]
    )
    assert isinstance(error, MiscomputationError)
    assert f"core {faulty_core} " in str(error)


def test_input_that_changes_during_a_diagnosis_is_no_faulty_core():
    values = np.zeros(1)
    call_numbers = itertools.count()

    def compute_results():
        values[0] = next(call_numbers) >= 50
        return [values.copy()]

    assert isinstance(diagnose_mismatch("a sum", [values], compute_results), CorruptionError)
