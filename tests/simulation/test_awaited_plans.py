"""A job that has had a plan never waits for a search. The simulated controller checks that too."""

import pytest

from soapstone.controller.commands import job_commands
from soapstone.spec.job import Resources
from tests.support.simulation import training
from tests.support.simulation.jobs import finish_job, hold_job, start_job, update_checkpoint
from tests.support.simulation.world import World, build_node

NEW_NAMES = ("new0", "new1")


@pytest.fixture
def awaited_requests(monkeypatch):
    """The requests of all controllers for which a job's nodes are idle."""
    requests = []
    plan_job = training.plan_job

    def record_request(request, generator):
        requests.extend([request] * (not request.is_background))
        return plan_job(request, generator)

    monkeypatch.setattr(training, "plan_job", record_request)
    return requests


def add_nodes(world):
    for name in NEW_NAMES:
        world.add_node(build_node(name))


def restart_controller_during_load(world, job_id):
    world.slow_seconds = 2.0
    world.restart_node("node0")
    world.run_until(lambda: (world.get_status(job_id).reason or "").startswith("loading"))
    world.controllers[-1].kill()
    for agent in world.agents.values():
        agent.kill_worker()
    world.slow_seconds = 0.0
    add_nodes(world)


def lose_power(world, job_id):
    world.controllers[-1].kill()
    for name in list(world.agents):
        world.restart_node(name)
    add_nodes(world)


def pause_and_resume(world, job_id):
    hold_job(world, job_id)
    add_nodes(world)
    world.queue.run_for(3)
    world.run_command(job_commands.resume_job, job_id)


def preempt_job(world, job_id):
    urgent = training.build_job(20, seed=2, resources=Resources(min_nodes=4, priority=1))
    urgent_id = world.submit_job(urgent, "urgent")
    world.wait_for_status(job_id, "queued")
    add_nodes(world)
    finish_job(world, urgent_id)


def update_job(world, job_id):
    update_checkpoint(world, job_id, keep_latest=2)


@pytest.mark.parametrize(
    "interrupt_job",
    [restart_controller_during_load, lose_power, pause_and_resume, preempt_job, update_job],
)
def test_only_the_first_start_waits_for_a_search(awaited_requests, interrupt_job):
    world = World(seed=1, node_count=4)
    job_id = start_job(world, last_step=60)
    interrupt_job(world, job_id)
    finish_job(world, job_id)
    first, *others = (request for request in awaited_requests if request.job_id == job_id)
    assert first.previous is None
    assert all(request.previous for request in others)


def test_a_slow_repair_for_few_nodes_is_replaced_when_more_have_joined(awaited_requests):
    world = World(seed=1, node_count=4)
    job_id = start_job(world, last_step=60)
    world.plan_seconds = 38.0
    world.agents["node0"].kill()
    world.run_until(lambda: len(awaited_requests) == 2)
    world.plan_seconds = 0.0
    add_nodes(world)
    status = world.wait_for_status(job_id, "running", world.get_status(job_id).step + 1, seconds=10)
    assert status.latest.node_count == 5
