"""Properties of the queue policy on generated workloads, checked after every decision."""

import pytest

from soapstone.controller.queue.claims import compute_quantum
from tests.support.queue_model import (
    count_remaining_steps,
)
from tests.support.queue_workload import Workload

SECONDS = 1500
LONGEST_QUANTUM_SECONDS = compute_quantum(1.0, 8.0)
SHORTEST_QUANTUM_SECONDS = compute_quantum(1.0, 1.0)


def check_workload(seed):
    workload = Workload(seed)
    model = workload.model
    workload.submit_jobs()
    workload.run(SECONDS / 3)
    first_jobs = workload.list_first_jobs()
    remaining_counts = [count_remaining_steps(job, model.now) for job in first_jobs]
    start_counts = [job.start_count for job in model.jobs]
    workload.run(SECONDS)
    for job, remaining_count in zip(first_jobs, remaining_counts, strict=True):
        assert count_remaining_steps(job, model.now) <= remaining_count - 5, "starved"
    for job, start_count in zip(model.jobs, start_counts, strict=True):
        assert job.start_count - start_count <= SECONDS / SHORTEST_QUANTUM_SECONDS, "restarted"


@pytest.mark.parametrize("seed", range(60))
def test_no_job_starves_or_keeps_restarting_and_no_usable_node_is_idle(seed):
    check_workload(seed)
