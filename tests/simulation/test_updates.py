"""An update restarts the workers only if it concerns them."""

import pytest
from msgspec.structs import replace

from soapstone.controller.commands import job_commands
from soapstone.spec.job import Resources
from tests.support.simulation.jobs import finish_job, start_job
from tests.support.simulation.world import World


def update_job(world, job_id, **changes):
    specification = world.coordinator.jobs[job_id].specification
    updated = replace(specification, job=replace(specification.job, **changes))
    world.run_command(job_commands.update_job, job_id, updated)


@pytest.mark.parametrize(
    ("changes", "restart_count"),
    [
        ({"name": "other"}, 0),
        ({"resources": Resources(priority=5, time_limit_seconds=1e6)}, 0),
        ({"name": "other", "resources": Resources(max_nodes=4)}, 1),
    ],
)
def test_only_an_update_that_concerns_the_workers_restarts_them(changes, restart_count):
    world = World(seed=1)
    job_id = start_job(world)
    generation = world.get_status(job_id).generation
    update_job(world, job_id, **changes)
    assert finish_job(world, job_id).latest.generation == generation + restart_count
    assert world.checker.records[job_id].name == changes.get("name", "simulated")


def test_a_recovery_after_a_new_name_needs_no_new_plan():
    world = World(seed=1)
    job_id = start_job(world)
    update_job(world, job_id, name="other")
    world.plan_seconds = 1e6
    world.agents["node0"].worker.fail("crash")
    assert finish_job(world, job_id).recovery_count == 1
