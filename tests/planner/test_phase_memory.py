"""The weights of a job's phases take planned memory, which does not grow with the steps."""

import random
import tracemalloc

from msgspec.structs import replace

from soapstone.data.interleaving import Interleaving
from soapstone.planner.problem import Problem
from soapstone.spec.job import EpochOrder, Mixture, MixturePhase, SampleSource
from tests.support.planning import describe_cluster, describe_job

SOURCE_COUNT = 200
PHASE_COUNT = 100


def test_an_interleaving_keeps_only_the_trees_of_recent_phases():
    generator = random.Random(0)
    periods = [[generator.randint(1, 9) for _ in range(SOURCE_COUNT)] for _ in range(PHASE_COUNT)]
    interleaving = Interleaving(periods)
    tracemalloc.start()
    try:
        for position in range(0, sum(map(sum, periods)), SOURCE_COUNT):
            assert sum(interleaving.get_counts(position)) == position
        retained_bytes, _ = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert retained_bytes < 1000 * SOURCE_COUNT


def test_each_weight_of_each_phase_is_planned():
    job = describe_job(64, 1, last_step=PHASE_COUNT)
    sources = tuple(
        SampleSource((), 100, EpochOrder(0, 0), name=f"source{index}")
        for index in range(SOURCE_COUNT)
    )

    def estimate_bytes(phase_count):
        phases = tuple(
            MixturePhase(step + 1, job.global_batch_size, (1.0,) * SOURCE_COUNT)
            for step in range(phase_count)
        )
        mixed_job = replace(job, mixture=Mixture(sources, phases))
        return Problem(mixed_job, describe_cluster(1)).worker_job_bytes

    assert estimate_bytes(PHASE_COUNT + 1) - estimate_bytes(1) >= 100 * SOURCE_COUNT * PHASE_COUNT
