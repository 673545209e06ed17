"""What a sealed job's successor starts from, if the chunks outlast the witnesses' replicas."""

import copy

import pytest
from msgspec.structs import replace

from soapstone.controller.commands import job_commands, recomputation_commands
from soapstone.controller.records.ancestry import extend_ancestors
from soapstone.spec.job import Checkpoint
from tests.support.simulation.actions import kill_nodes, wait_until_finished
from tests.support.simulation.faulty_nodes import quarantine_node
from tests.support.simulation.jobs import hold_job, start_job
from tests.support.simulation.outcome import wait_for_service
from tests.support.simulation.witness import ReplicaFile
from tests.support.simulation.world import World


@pytest.fixture
def world():
    return World(seed=1, node_count=3)


def accept_loss(world, snapshot, wiped_names=()):
    """Continue from `snapshot` without any replica, and return the successors."""
    kill_nodes(world, world.agents)
    world.restore_metadata(snapshot)
    for name, agent in list(world.agents.items()):
        agent.store.disk.replica_file = ReplicaFile(f"replica{next(world.sequence)}")
        world.restart_node(name, is_wiped=name in wiped_names)
    world.queue.run_for(2)
    world.controllers[-1].log.override()
    coordinator = wait_for_service(world).coordinator
    world.run_until(lambda: coordinator.succession.list_successors() is not None)
    return coordinator.succession.list_successors()


def get_record(world, job_id):
    return world.coordinator.jobs[job_id].record


def test_a_successor_continues_from_the_step_that_the_stores_have_confirmed(world):
    job_id = start_job(world)
    snapshot = dict(world.store.entries)
    world.wait_for_status(job_id, min_step=12)
    hold_job(world, job_id)
    step = get_record(world, job_id).step
    successor_id = accept_loss(world, snapshot)[job_id]
    wait_until_finished(world, successor_id)
    assert get_record(world, successor_id).start_step == get_record(world, job_id).step == step
    world.checker.check_history(successor_id)


def test_a_successor_waits_for_the_end_of_a_rebuild(world):
    job_id = start_job(world, min_step=12)
    hold_job(world, job_id)
    step = get_record(world, job_id).step
    assert accept_loss(world, dict(world.store.entries), wiped_names=list(world.agents)) == {}
    assert "no reachable valid copy" in world.get_status(job_id).reason
    world.run_command(recomputation_commands.rebuild_job, job_id)
    world.run_until(lambda: get_record(world, job_id).successor_job_id)
    successor = get_record(world, get_record(world, job_id).successor_job_id)
    assert (successor.start_step, successor.is_held) == (step, True)


def test_a_job_that_was_rebuilding_adopts_the_later_steps(world):
    job_id = start_job(world, min_step=8)
    for name in list(world.agents):
        world.restart_node(name, is_wiped=True)
        world.queue.run_for(0.5)
    world.run_until(lambda: world.coordinator.jobs[job_id].replicas.survey.is_complete)
    world.run_command(recomputation_commands.rebuild_job, job_id)
    world.run_until(lambda: world.checker.records[job_id].is_recomputing)
    snapshot = dict(world.store.entries)
    world.wait_for_status(job_id, min_step=15)
    hold_job(world, job_id)
    step = get_record(world, job_id).step
    assert get_record(world, accept_loss(world, snapshot)[job_id]).start_step == step


@pytest.mark.parametrize("is_wrong", [False, True])
def test_a_quarantine_has_the_adopted_steps_verified(world, is_wrong):
    world.miscompute = lambda name, step: int(is_wrong and name == "node0" and step == 9)
    job_id = start_job(world, checkpoint=Checkpoint(keep_every=2))
    world.checker.miscomputed_job_ids.add(job_id)
    hold_job(world, job_id)
    snapshot = dict(world.store.entries)
    world.run_command(job_commands.resume_job, job_id)
    world.wait_for_status(job_id, min_step=12)
    hold_job(world, job_id)
    successor_id = accept_loss(world, snapshot)[job_id]
    quarantine_node(world)
    assert get_record(world, job_id).suspect_steps[1] >= 12
    world.run_until(lambda: get_record(world, job_id).recomputation is not None)
    world.run_until(lambda: not get_record(world, job_id).is_recomputing)
    world.queue.run_for(3)
    successor = world.get_status(successor_id)
    assert (successor.state, successor.suspect_steps) == ("failed" if is_wrong else "paused", None)


def test_a_lost_step_is_suspect_until_the_successor_commits_its_digest(world):
    job_id = start_job(world, checkpoint=Checkpoint(keep_every=2, keep_latest=10))
    hold_job(world, job_id)
    snapshot = dict(world.store.entries)
    disks = {name: copy.deepcopy(agent.store.disk) for name, agent in world.agents.items()}
    world.run_command(job_commands.resume_job, job_id)
    world.wait_for_status(job_id, min_step=13)
    cluster_id = world.coordinator.membership.cluster_id
    ancestors = extend_ancestors(get_record(world, job_id), 12, cluster_id)
    kill_nodes(world, world.agents)
    for name, disk in disks.items():
        world.agents[name].store.disk = disk
    successor_id = accept_loss(world, snapshot)[job_id]
    verdicts = world.coordinator.verdicts
    assert verdicts.judge_ancestors(ancestors).suspicion.is_lost
    world.run_command(job_commands.resume_job, successor_id)
    wait_until_finished(world, successor_id)
    other = [replace(ancestors[0], digest="0" * 32)]
    world.run_until(lambda: verdicts.update_ancestors([*ancestors, *other]))
    assert verdicts.judge_ancestors(ancestors) == (None, None)
    assert verdicts.judge_ancestors(other).suspicion.is_lost
