"""What a sealed job's successor starts from, if the chunks outlast the witnesses' replicas."""

import copy

import pytest
from msgspec.structs import replace

from soapstone.controller.commands import job_commands, recomputation_commands
from soapstone.controller.records.ancestry import extend_ancestors
from soapstone.protocol.messages import Fence
from soapstone.protocol.storage_notes import describe_quarantines
from soapstone.spec.job import Checkpoint, Resources
from tests.support.simulation.accepted_loss import accept_loss
from tests.support.simulation.actions import kill_nodes, wait_until_finished
from tests.support.simulation.agent import Agent
from tests.support.simulation.faulty_nodes import quarantine_node
from tests.support.simulation.jobs import hold_job, start_job
from tests.support.simulation.recomputation import run_verification
from tests.support.simulation.world import World, build_node


@pytest.fixture
def world():
    return World(seed=1, node_count=3)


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


def test_a_successor_inherits_every_field_that_is_not_about_the_sealed_job(world):
    job_id = start_job(world)
    hold_job(world, job_id)
    inherited = {"readers": ("bob#2",), "validation_loss": 1.5, "peak_memory_bytes": 1 << 30}
    world.coordinator.jobs[job_id].writer.update(**inherited)
    world.queue.run_for(1)
    successor = get_record(world, accept_loss(world, dict(world.store.entries))[job_id])
    for name in (*inherited, "loss_trend", "used_seconds", "is_held"):
        assert getattr(successor, name) == getattr(get_record(world, job_id), name)
    assert (successor.latest, successor.pins, successor.suspect_steps) == (None, (), None)


def test_adopted_steps_are_backed_up_or_reported(world):
    job_id = start_job(world, checkpoint=Checkpoint(backup_url="s3://hung", backup_every=8))
    snapshot = dict(world.store.entries)
    wait_until_finished(world, job_id)
    accept_loss(world, snapshot)
    status = world.wait_for_status(job_id, "finished")
    assert (status.pending_backup_step, status.missing_backup_steps) == (30, (8, 16, 24))


@pytest.mark.parametrize("has_joined", [False, True])
def test_a_successor_waits_for_holders_that_have_yet_to_join_or_answer(has_joined, monkeypatch):
    world = World(seed=1, node_count=7)
    settings = {"checkpoint": Checkpoint(keep_steps=(2,)), "resources": Resources(max_nodes=1)}
    job_id = start_job(world, min_step=12, **settings)
    hold_job(world, job_id)
    record = get_record(world, job_id)
    survey = world.coordinator.jobs[job_id].replicas.survey
    (shard,) = survey.get_placement(record.latest.checkpoint)
    others = [agent for name, agent in world.agents.items() if name not in shard.holders]
    for agent, name in zip(others, shard.holders, strict=False):  # They get only the kept step.
        disk = world.agents[name].store.disk
        agent.store.disk.logged.update(disk.logged)
        agent.store.disk.records[job_id] = disk.records[job_id]
        segments = disk.segments[job_id].items()
        agent.store.disk.segments[job_id] = {k: dict(v) for k, v in segments if k.key.step <= 2}
    ends_at = world.queue.now + 30
    receive, join_controller = Agent.receive, Agent.join_controller

    def is_late(agent):
        return agent.name in shard.holders and world.queue.now < ends_at

    def receive_late(agent, session, message):
        if not (is_late(agent) and isinstance(message, Fence)):
            receive(agent, session, message)

    if has_joined:
        monkeypatch.setattr(Agent, "receive", receive_late)
    else:
        monkeypatch.setattr(Agent, "join_controller", lambda a: is_late(a) or join_controller(a))
    accept_loss(world, dict(world.store.entries))
    world.run_until(lambda: get_record(world, job_id).successor_job_id)
    assert get_record(world, get_record(world, job_id).successor_job_id).start_step == record.step


def commit_wrong_step(world):
    """Return a paused job whose step 9 is wrong, and the metadata from before any verdict."""
    world.miscompute = lambda name, step: int(name == "node0" and step == 9)
    job_id = start_job(world, checkpoint=Checkpoint(keep_every=2, keep_latest=10))
    world.checker.miscomputed_job_ids.add(job_id)
    world.wait_for_status(job_id, min_step=12)
    hold_job(world, job_id)
    world.miscompute = lambda name, step: 0
    return job_id, dict(world.store.entries)


def test_a_verdict_that_the_metadata_has_lost_returns_from_the_stores(world):
    job_id, snapshot = commit_wrong_step(world)
    assert run_verification(world, job_id).wrong_step == 9
    world.queue.run_for(2)
    assert accept_loss(world, snapshot) == {}
    status = world.wait_for_status(job_id, "failed")
    assert status.wrong_step == 9 and "--step 8" in status.reason


def test_the_steps_of_a_successor_are_suspect_if_lost_hosts_could_have_reached_a_verdict():
    world = World(seed=1, node_count=4)
    job_id, _ = commit_wrong_step(world)
    for name in ("node4", "node5"):
        world.add_node(build_node(name))
    world.queue.run_for(3)
    successors = accept_loss(world, dict(world.store.entries), wiped_names=("node4", "node5"))
    status = world.wait_for_status(successors[job_id])
    assert status.suspect_steps == (1, status.start_step)
    assert "may have lost a verdict" in describe_quarantines(status)
    assert run_verification(world, job_id).wrong_step == 9
    world.wait_for_status(successors[job_id], "failed")
