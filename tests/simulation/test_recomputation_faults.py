"""`rebuild` and `verify` keep their origin, their progress and the job's own state."""

import pytest

from soapstone.controller.commands import job_commands
from soapstone.controller.commands.recomputation_commands import rebuild_job, verify_job
from soapstone.protocol.api import VerifyRequest
from soapstone.protocol.record import Origin
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint, Resources
from tests.support.simulation.actions import retire_absent_nodes
from tests.support.simulation.jobs import finish_job, start_job
from tests.support.simulation.recomputation import (
    replace_nodes,
    start_child,
    wait_for_recomputed_step,
    wait_for_result,
)
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World, build_node


@pytest.fixture
def world():
    return World(seed=1, node_count=2)


def test_a_resume_during_a_verification_renews_the_time_limit(world):
    job_id = world.submit_job(build_job(10**6, resources=Resources(time_limit_seconds=20)))
    first_step = world.wait_for_status(job_id, "cancelled").step
    world.run_command(verify_job, job_id, VerifyRequest())
    world.run_command(job_commands.resume_job, job_id)
    wait_for_result(world, job_id)
    assert world.wait_for_status(job_id, "cancelled").step > 1.5 * first_step


def test_a_rebuild_is_refused_if_the_origin_has_no_copy(world):
    parent_id, job_id = start_child(world)
    finish_job(world, job_id)
    replace_nodes(world, job_id)
    with pytest.raises(InputError, match=f"step 10 of job {parent_id} has lost chunks too"):
        world.run_command(rebuild_job, job_id)


def test_a_finished_job_stays_finished_if_its_rebuild_cannot_read_the_initial_state(world):
    job_id = start_job(world, last_step=10)
    finish_job(world, job_id)
    replace_nodes(world, job_id)
    world.node_errors = dict.fromkeys(["node2", "node3"], "data_unavailable")
    world.run_command(rebuild_job, job_id)
    status = wait_for_result(world, job_id)
    assert status.state == "finished" and status.recomputation.error


@pytest.mark.parametrize("is_paused", [False, True])
def test_a_finished_job_stays_finished_if_its_rebuild_is_cancelled(world, is_paused):
    job_id = start_job(world, last_step=10)
    finish_job(world, job_id)
    replace_nodes(world, job_id)
    world.run_command(rebuild_job, job_id)
    if is_paused:
        world.run_command(job_commands.pause_job, job_id)
    world.run_command(job_commands.cancel_job, job_id)
    world.queue.run_for(30)
    status = world.get_status(job_id)
    assert status.state == "finished" and status.recomputation.error == "cancelled by a user"
    world.run_command(rebuild_job, job_id)
    world.queue.run_for(60)
    status = wait_for_result(world, job_id)
    assert (status.state, status.recomputation.matched_step) == ("finished", 10)


@pytest.mark.parametrize("purpose", ["rebuild", "verify"])
def test_progress_is_used_again_when_its_holders_return(world, purpose):
    job_id = start_job(world, last_step=120, checkpoint=Checkpoint(keep_latest=0))
    finish_job(world, job_id)
    holders = ["node0", "node1"]
    if purpose == "rebuild":
        replace_nodes(world, job_id)
        holders = ["node2", "node3"]
        world.run_command(rebuild_job, job_id)
    else:
        world.run_command(verify_job, job_id, VerifyRequest())
    wait_for_recomputed_step(world, job_id, 80)
    for index, name in enumerate(holders):
        world.agents[name].kill()
        world.add_node(build_node(f"new{index}"))
    retire_absent_nodes(world)
    world.run_until(lambda: world.checker.records[job_id].recomputation.step == 3)
    world.restart_node(holders[0])
    steps = set()

    def has_ended():
        recomputation = world.checker.records[job_id].recomputation
        steps.add(recomputation.step)
        return not recomputation.is_active

    world.run_until(has_ended, 300)
    assert not steps.intersection(range(30, 80))
    assert world.checker.records[job_id].recomputation.matched_step == 120


def test_a_verification_claims_no_step_that_it_skipped(world):
    job_id = start_job(world, last_step=150, checkpoint=Checkpoint(keep_every=100))
    finish_job(world, job_id)
    world.run_command(verify_job, job_id, VerifyRequest(from_step=101))
    wait_for_recomputed_step(world, job_id, 110)
    for index in range(2):
        world.agents[f"node{index}"].kill()
        world.add_node(build_node(f"new{index}"))
    retire_absent_nodes(world)
    world.run_until(lambda: world.checker.records[job_id].recomputation.step == 3)
    world.restart_node("node0")
    recomputation = wait_for_result(world, job_id).recomputation
    assert (recomputation.first_step, recomputation.matched_step) == (101, 150)


def test_a_waiting_recomputation_pins_its_origin_again(world):
    parent_id = start_job(world, min_step=12, checkpoint=Checkpoint(keep_every=10, keep_latest=1))
    world.run_command(job_commands.pause_job, parent_id)
    job = build_job(15, start_step=10, start_position=40)
    job_id = world.submit_job(job, "child", Origin(parent_id, 10))
    finish_job(world, job_id)
    parent = world.coordinator.jobs[parent_id]
    parent.writer.update(pins=parent.record.pins[:1])  # As for the ninth child, or in version 2.
    assert [pin.name for pin in parent.record.pins] == ["kept-10"]
    world.run_command(verify_job, job_id, VerifyRequest())
    assert f"origin-{job_id}" in {pin.name for pin in parent.record.pins}
    assert wait_for_result(world, job_id).recomputation.matched_step == 15
