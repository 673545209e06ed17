"""Surplus, lost and kept copies, and backups, in the simulator."""

import pytest

from soapstone.controller.archive import archiver
from soapstone.controller.backups.backup_schedule import MAX_WAITING_STEP_COUNT
from soapstone.controller.commands import job_commands
from soapstone.controller.commands.reservations import set_drained
from soapstone.controller.job import status
from soapstone.operations.doctor import assess_kept_steps
from soapstone.protocol import messages
from soapstone.protocol.storage_notes import describe_lost_steps
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint
from tests.support.simulation.holders import list_host_sets
from tests.support.simulation.jobs import finish_job, hold_job, start_job, update_checkpoint
from tests.support.simulation.stored_steps import (
    corrupt_chunk,
    get_latest_key,
    list_backup_steps,
    list_holders,
    list_stored_steps,
)
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World


@pytest.fixture(params=[1, 4], ids=["full-state", "redo-log"])
def world(request):
    return World(seed=1, node_count=4, snapshot_interval=request.param)


def replace_holder(world, job_id):
    """Stop a holder of chunk 0 until its chunks have been copied. Return its name."""
    name = list_holders(world, job_id)[0]
    world.agents[name].kill()
    world.run_until(lambda: len(list_holders(world, job_id)) == 3)
    world.queue.run_for(1)
    return name


@pytest.mark.parametrize("stop_job", [finish_job, hold_job])
def test_the_copies_of_a_node_that_returns_are_trimmed_to_two(world, stop_job):
    job_id = start_job(world, min_step=12, checkpoint=Checkpoint(keep_every=5))
    stop_job(world, job_id)
    name = replace_holder(world, job_id)
    world.restart_node(name)
    world.queue.run_for(60)
    segments = world.agents[name].store.disk.segments[job_id]
    assert get_latest_key(world, job_id) not in {segment.key for segment in segments}
    for stored in world.checker.records[job_id].list_checkpoints():
        assert {len(hosts) for hosts in list_host_sets(world, job_id, stored)} == {2}


def test_a_surplus_copy_is_not_deleted_in_favour_of_corrupt_ones(world):
    job_id = start_job(world)
    finish_job(world, job_id)
    name = replace_holder(world, job_id)
    for holder in set(list_holders(world, job_id)) - {name}:
        corrupt_chunk(world, job_id, holder)
    world.restart_node(name)
    world.run_until(lambda: name not in list_holders(world, job_id))
    assert world.checker.count_copies(job_id, get_latest_key(world, job_id)) == 2


def test_the_first_step_of_a_job_that_is_cancelled_before_its_commit_is_deleted(world):
    job_id = world.submit_job(build_job())
    while not list_stored_steps(world, job_id):
        world.queue.run_for(0.001)
    world.run_command(job_commands.cancel_job, job_id)
    assert world.wait_for_status(job_id, "cancelled").step == 0
    world.run_until(lambda: not list_stored_steps(world, job_id))


def test_a_job_continues_when_both_lost_copies_are_found_again(world):
    job_id = start_job(world)
    hold_job(world, job_id)
    holding = messages.Holding(get_latest_key(world, job_id), ((0, 1),))
    agents = [world.agents[name] for name in list_holders(world, job_id)]
    intact_disks = [agent.store.disk.copy() for agent in agents]
    for agent in agents:
        corrupt_chunk(world, job_id, agent.name)
    world.run_command(job_commands.resume_job, job_id)
    world.run_until(lambda: "copy lost or corrupt" in (world.get_status(job_id).reason or ""))
    for agent, disk in zip(agents, intact_disks, strict=True):
        disk.records = agent.store.disk.records
        agent.store = type(agent.store)(world, agent, disk)
        agent.send(messages.ChunksFound(job_id=job_id, holdings=(holding,)))
    assert finish_job(world, job_id).step == 30


@pytest.mark.parametrize("resident_count", [0, 1], ids=["archived", "resident"])
def test_a_step_without_copies_blocks_only_the_drain_of_its_holders(monkeypatch, resident_count):
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", resident_count)
    world = World(seed=1, node_count=10)
    job_id = start_job(world, checkpoint=Checkpoint(keep_every=10))
    finish_job(world, job_id)
    world.queue.run_for(20)
    assert (job_id in world.coordinator.jobs) == bool(resident_count)
    holders = list_holders(world, job_id)
    checkpoints = world.checker.records[job_id].list_checkpoints()
    pairs = {pair for stored in checkpoints for pair in list_host_sets(world, job_id, stored)}
    other = next(
        name
        for name, agent in world.agents.items()
        if name not in holders
        if all({agent.node.host, world.agents[holder].node.host} not in pairs for holder in holders)
    )
    for name in (*holders, other):
        world.agents[name].kill()
    set_drained(world.coordinator, [*holders, other], True)
    world.queue.run_for(20)
    assert world.coordinator.find_drain_blocker(other) is None
    blocker = world.coordinator.find_drain_blocker(holders[0])
    assert blocker.is_permanent
    assert f"of job {job_id} has no other copy" in blocker.reason


@pytest.mark.parametrize("snapshot_interval", [1, 4])
def test_a_kept_step_is_listed_only_while_it_has_a_copy(snapshot_interval):
    world = World(seed=1, node_count=3, snapshot_interval=snapshot_interval)  # No other pair.
    job_id = start_job(world, checkpoint=Checkpoint(keep_every=10))
    finish_job(world, job_id)
    machine = world.coordinator.jobs[job_id]

    def list_steps():
        checkpoints = status.list_checkpoints(machine.record, status.count_kept_copies(machine))
        return [checkpoint.row.metrics.step for checkpoint in checkpoints]

    holders = list_holders(world, job_id)
    for name in holders:
        world.agents[name].kill()
    world.run_until(lambda: list_steps() == [30])
    assert describe_lost_steps(world.get_status(job_id)) == (
        "no reachable copy of kept steps 10, 20, or of the last committed step, 30"
    )
    (finding,) = assess_kept_steps([world.get_status(job_id)])
    assert f"step 10 of {job_id}" in finding.message
    world.restart_node(holders[0])
    world.run_until(lambda: list_steps() == [10, 20, 30])


def test_lowering_keep_latest_frees_steps_without_a_commit(world):
    job_id = start_job(world, checkpoint=Checkpoint(keep_every=5, keep_latest=10))
    finish_job(world, job_id)
    update_checkpoint(world, job_id, keep_latest=1)
    world.run_until(lambda: list_stored_steps(world, job_id) == [25, 30])


def test_every_due_step_is_backed_up_or_reported_as_missing(world):
    job_id = start_job(
        world,
        checkpoint=Checkpoint(keep_every=10, keep_latest=1, backup_url="/hung", backup_every=2),
    )
    finish_job(world, job_id)
    assert world.get_status(job_id).backup_error
    update_checkpoint(world, job_id, backup_url="/healthy")
    world.run_until(lambda: world.get_status(job_id).pending_backup_step is None, seconds=10)
    written = list_backup_steps(world, "/healthy")
    assert written == [*range(2, 31, 2)[:MAX_WAITING_STEP_COUNT], 20, 30]
    job_status = world.get_status(job_id)
    assert sorted([*written, *job_status.missing_backup_steps]) == list(range(2, 31, 2))
    assert job_status.missing_backup_count == len(job_status.missing_backup_steps)


def test_a_backup_url_that_is_set_on_a_finished_job_gets_its_stored_steps(world):
    job_id = start_job(world, checkpoint=Checkpoint(keep_every=10))
    finish_job(world, job_id)
    update_checkpoint(world, job_id, backup_url="/backups", backup_every=5)
    world.run_until(lambda: list_backup_steps(world, "/backups") == [10, 20, 30])
    assert world.get_status(job_id).missing_backup_steps == (5, 15, 25)


def test_a_step_is_backed_up_although_every_disk_is_full(world):
    job_id = start_job(world)
    finish_job(world, job_id)
    world.queue.run_for(2)
    for agent in world.agents.values():
        agent.store.disk.is_failing = agent.store.disk.is_only_full = True
    world.queue.run_for(2)
    update_checkpoint(world, job_id, backup_url="/backups")
    world.run_until(lambda: list_backup_steps(world, "/backups") == [30])


def test_a_pending_backup_without_any_node_has_an_error_until_they_return(world):
    job_id = start_job(world, checkpoint=Checkpoint(backup_url="/hung"))
    world.wait_for_status(job_id, "finished")
    for agent in world.agents.values():
        agent.kill()
    world.run_until(lambda: "no reachable" in (world.get_status(job_id).backup_error or ""))
    world.queue.run_for(100)
    for name in world.agents:
        world.restart_node(name)
    world.run_until(lambda: world.get_status(job_id).backup_error is None, seconds=3)


def test_a_quarantined_node_writes_no_backup(world):
    world.coordinator.quarantines.quarantine_node("node0", "core 3 is wrong")
    world.agents["node0"].read_chunks = lambda source: pytest.fail("node0 has read a step")
    finish_job(world, start_job(world, checkpoint=Checkpoint(backup_url="/a", backup_every=10)))
    world.run_until(lambda: list_backup_steps(world, "/a") == [10, 20, 30])


def test_a_job_is_not_deleted_before_its_last_backup(world):
    job_id = start_job(world, checkpoint=Checkpoint(backup_url="/hung"))
    world.wait_for_status(job_id, "finished")
    with pytest.raises(job_commands.BackupPendingError):
        job_commands.delete_job(world.coordinator, job_id)
    world.run_until(lambda: world.get_status(job_id).backup_error)
    with pytest.raises(InputError, match=r"backup of step 30 .* has failed.*--force"):
        job_commands.delete_job(world.coordinator, job_id)
    job_commands.delete_job(world.coordinator, job_id, is_forced=True).flush()
    world.run_until(lambda: not list_stored_steps(world, job_id))


def test_lost_steps_are_named_while_a_new_store_is_being_fenced(world):
    job_id = start_job(world, checkpoint=Checkpoint(keep_every=10))
    finish_job(world, job_id)
    for name in list(world.agents):
        world.agents[name].kill()
    world.run_until(lambda: world.get_status(job_id).copy_count == 0)
    expected = describe_lost_steps(world.get_status(job_id))
    world.restart_node("node0", is_wiped=True)
    world.agents["node0"].store.fence = lambda _: messages.Heartbeat()
    world.queue.run_for(1)
    survey = world.coordinator.jobs[job_id].replicas.survey
    survey.fence(["node0"])
    assert survey.unanswered
    assert describe_lost_steps(world.get_status(job_id)) == expected
