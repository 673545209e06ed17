"""An automatic verification outlasts an outage of the holders that it loads from."""

import pytest

from soapstone.controller.commands.reservations import set_drained
from soapstone.protocol.record import Origin
from soapstone.spec.job import Checkpoint
from tests.support.simulation.actions import kill_nodes, restart_nodes
from tests.support.simulation.faulty_nodes import quarantine_node, train_parent
from tests.support.simulation.jobs import delete_job
from tests.support.simulation.recomputation import wait_for_recomputed_step
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World, build_node

HOLDERS = ("node1", "node2")


@pytest.fixture
def world():
    return World(seed=1, node_count=3)


@pytest.fixture(params=["stored parent", "deleted parent"])
def job_id(world, request):
    """A resumed job with the wrong step 48, whose holders have left during its verification."""
    world.queue.run_for(3)
    set_drained(world.coordinator, ["node0"], True)
    parent_id = train_parent(world, wrong_steps=())
    set_drained(world.coordinator, ["node0"], False)
    world.miscompute = lambda name, step: int((name, step) == ("node0", 48))
    job = build_job(70, start_step=30, start_position=120, checkpoint=Checkpoint(keep_every=10))
    job_id = world.submit_job(job, "child", Origin(parent_id, 30))
    world.checker.miscomputed_job_ids.add(job_id)
    world.wait_for_status(job_id, min_step=52)
    if request.param == "deleted parent":
        delete_job(world, parent_id)
    quarantine_node(world)
    wait_for_recomputed_step(world, job_id, 42)
    kill_nodes(world, list(world.agents))
    for name in ("other", "second"):
        world.add_node(build_node(name))
    world.queue.run_for(30)
    assert world.get_status(job_id).state == "paused"
    return job_id


def test_the_verification_continues_when_the_holders_return(world, job_id):
    world.controllers[-1].kill()
    world.queue.run_for(10)
    restart_nodes(world, HOLDERS)
    assert world.wait_for_status(job_id, "failed").wrong_step == 48


def test_the_verification_ends_when_the_holders_are_drained(world, job_id):
    set_drained(world.coordinator, ["node0", *HOLDERS], True)
    assert "cannot be recomputed" in world.wait_for_status(job_id, "failed").reason
