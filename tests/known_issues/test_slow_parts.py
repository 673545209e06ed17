"""Small jobs that send their second copies to one node."""

import pytest

from soapstone.controller.commands import job_commands
from soapstone.protocol import api
from soapstone.spec.job import Resources
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World


def start_job(world, key, worker_count, strategy="search"):
    job = build_job(100_000, resources=Resources(max_nodes=worker_count))
    submission = api.Submission(api.Specification(job, api.Planning(strategy)), key)
    machine = job_commands.submit_job(world.coordinator, submission)
    world.seeds[machine.record.job_id] = job.seed
    world.wait_for_status(machine.record.job_id, "running", 3)
    return machine


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a job counts only its own copies")
def test_small_jobs_spread_their_second_copies():
    world = World(seed=1, node_count=6)
    machines = [start_job(world, str(index), 1) for index in range(6)]
    partners = [name for machine in machines for name in machine.run.partners.values()]
    assert max(map(partners.count, partners)) <= 2
