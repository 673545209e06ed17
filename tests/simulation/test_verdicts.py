"""No single node with a repeatable defect decides what `verify` reports."""

import pytest
from msgspec.structs import replace

from soapstone.controller.commands import job_commands
from soapstone.spec.job import Resources
from tests.support.simulation.jobs import hold_job, start_job
from tests.support.simulation.recomputation import run_verification
from tests.support.simulation.world import World, build_node


def train_job(node_count, added_count, defective_name=None):
    """Pause a job that has trained on all nodes, and then add `added_count` more."""
    world = World(seed=1, node_count=max(node_count, 2))
    world.miscompute = lambda name, step: int(name == defective_name and step >= 4)
    job_id = start_job(world, min_step=0, resources=Resources(max_nodes=node_count))
    world.checker.miscomputed_job_ids.add(job_id)
    nodes = world.wait_for_status(job_id, min_step=8).nodes
    hold_job(world, job_id)
    for index in range(len(world.agents), len(world.agents) + added_count):
        world.add_node(build_node(f"node{index}"))
    world.queue.run_for(5)
    return world, job_id, nodes


@pytest.mark.parametrize(("node_count", "added_count"), [(1, 0), (1, 1), (2, 1), (2, 2), (4, 1)])
def test_a_defective_verifier_condemns_no_step(node_count, added_count):
    world, job_id, nodes = train_job(node_count, added_count)
    defective_name = min(set(world.agents).difference(nodes))
    world.miscompute = lambda name, step: int(name == defective_name and step >= 4)
    status = run_verification(world, job_id)
    assert status.wrong_step is None
    if len(world.agents) > 2:
        assert (status.recomputation.error, status.suspect_steps) == (None, None)
    world.run_command(job_commands.resume_job, job_id)


@pytest.mark.parametrize(("node_count", "added_count"), [(1, 0), (1, 1), (2, 1), (2, 2), (4, 2)])
def test_a_defective_node_does_not_confirm_its_own_steps(node_count, added_count):
    world, job_id, nodes = train_job(node_count, added_count, "node0")
    assert "node0" in nodes
    status = run_verification(world, job_id)
    if len(world.agents) > 2:
        assert status.wrong_step == 4
    else:
        assert (status.wrong_step, status.suspect_steps) == (None, (4, 4))
        assert "node0" in status.recomputation.error and "node1" in status.recomputation.error
        world.add_node(build_node("node2"))
        world.queue.run_for(5)
        assert run_verification(world, job_id).wrong_step == 4


def test_no_verdict_rests_on_one_node_while_a_spare_one_is_absent():
    world = World(seed=1, node_count=3)
    job_id = start_job(world, min_step=8, resources=Resources(min_nodes=2))
    hold_job(world, job_id)
    world.agents["node2"].kill()
    world.miscompute = lambda name, step: int(name == "node1" and step >= 4)
    world.queue.run_for(10)
    status = run_verification(world, job_id)
    assert (status.wrong_step, status.suspect_steps) == (None, (4, 4))
    assert "node2" in status.recomputation.error
    world.restart_node("node2")
    world.queue.run_for(5)
    status = run_verification(world, job_id)
    assert (status.wrong_step, status.suspect_steps) == (None, None)


def test_a_cluster_with_all_expected_nodes_waits_for_none_of_an_earlier_allocation():
    world, job_id, _ = train_job(2, 1, "node0")
    world.miscompute = lambda name, step: 0
    world.agents["node2"].kill()
    world.queue.run_for(10)
    machine = world.coordinator.jobs[job_id]
    job = replace(machine.job, resources=Resources(min_nodes=2))
    world.run_command(job_commands.update_job, job_id, replace(machine.specification, job=job))
    world.coordinator.membership._expected_node_count = 2
    assert run_verification(world, job_id).wrong_step == 4
