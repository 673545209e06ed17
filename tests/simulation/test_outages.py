"""Nodes that rejoin one after another after a power loss keep their state in place."""

import pytest
from msgspec.structs import replace

from soapstone.protocol import messages
from tests.simulation.controller import SimulatedController
from tests.simulation.training import build_job
from tests.simulation.world import World

HOST_COUNT = 12


@pytest.fixture
def copies(monkeypatch):
    """The time of each `CopyChunks` that a controller sends."""
    times = []
    send = SimulatedController.send

    def record_copy(controller, names, message):
        if isinstance(message, messages.CopyChunks):
            times.append(controller.queue.now)
        send(controller, names, message)

    monkeypatch.setattr(SimulatedController, "send", record_copy)
    return times


def cut_power(seed, includes_controller, outage_seconds):
    """Return a world whose nodes have been off for `outage_seconds`, its job id and its plan."""
    world = World(seed, HOST_COUNT)
    job_id = world.submit_job(build_job(last_step=10_000))
    world.wait_for_status(job_id, min_step=10)
    plan = world.coordinator.jobs[job_id].plans.current
    for process in [*world.agents.values(), *world.controllers[:includes_controller]]:
        process.kill(is_silent=True)
    world.queue.run_for(outage_seconds)
    return world, job_id, plan


def restart_nodes(world, count):
    for name in world.queue.random.sample(sorted(world.agents), count):
        world.queue.run_for(world.queue.random.uniform(0.0, 3.0))
        world.restart_node(name)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("includes_controller", [False, True])
@pytest.mark.parametrize("outage_seconds", [10, 200])
def test_nothing_moves_if_every_disk_returns(copies, seed, includes_controller, outage_seconds):
    world, job_id, plan = cut_power(seed, includes_controller, outage_seconds)
    restart_nodes(world, HOST_COUNT)
    status = world.wait_for_status(job_id, "running", seconds=4)
    world.wait_for_status(job_id, min_step=status.step + 5)
    assert world.coordinator.jobs[job_id].plans.current == plan
    assert copies == []


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("includes_controller", [False, True])
def test_a_node_that_does_not_return_is_awaited_only_briefly(seed, includes_controller):
    world, job_id, _ = cut_power(seed, includes_controller, 10)
    restart_nodes(world, HOST_COUNT - 1)
    status = world.wait_for_status(job_id, "running", seconds=15)
    assert len(status.nodes) == HOST_COUNT - 1
    world.run_until(lambda: world.get_status(job_id).copy_count == 2, seconds=3)


def test_a_repair_that_has_stored_nothing_is_dropped_when_its_lost_node_returns(copies):
    world = World(0, HOST_COUNT)
    job_id = world.submit_job(build_job(last_step=10_000))
    world.wait_for_status(job_id, min_step=10)
    plans = world.coordinator.jobs[job_id].plans
    plan = plans.current
    world.agents["node0"].kill()
    world.run_until(lambda: plans.current.is_repair)
    for agent in world.agents.values():
        agent.kill()
    restart_nodes(world, HOST_COUNT)
    world.wait_for_status(job_id, "running")
    assert (plans.current, copies) == (plan, [])


def test_a_plan_is_made_again_if_a_node_returns_with_more_idle_memory():
    world, job_id, _ = cut_power(0, False, 10)
    agent = world.agents["node0"]
    agent.node = replace(agent.node, idle_memory_bytes=250 * 10**6)
    restart_nodes(world, HOST_COUNT)
    world.wait_for_status(job_id, "running")
    assert world.coordinator.jobs[job_id].plans.current.idle_memory_bytes["node0"] == 250 * 10**6


def test_a_repair_that_ends_after_its_lost_node_has_returned_is_ignored():
    world = World(0, HOST_COUNT)
    job_id = world.submit_job(build_job(last_step=10_000))
    world.wait_for_status(job_id, min_step=10)
    machine = world.coordinator.jobs[job_id]
    plan = machine.plans.current
    cluster = machine.queue_view.cluster
    assert machine.plans.find_plan(cluster.select_nodes(cluster.nodes[1:]), is_urgent=True) is None
    assert machine.plans.find_plan(cluster, is_urgent=True) == plan.outline
    world.queue.run_for(60)
    assert machine.plans.current == plan
