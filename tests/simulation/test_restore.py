"""Metadata that is rolled back or lost, while the stores have gone on."""

import random

import pytest
from msgspec.structs import replace

from soapstone.controller import commands
from soapstone.controller.archive import archiver
from soapstone.controller.job.writer import RecordWriter
from soapstone.controller.queue.reservations import set_drained
from soapstone.controller.restore.evidence import RollbackCause
from soapstone.protocol import api
from soapstone.spec.job import Checkpoint
from tests.simulation.test_scenarios import hold_job, list_stored_steps, start_job
from tests.simulation.world import World


@pytest.fixture(params=[1, 4], ids=["full-state", "redo-log"])
def world(request):
    return World(seed=1, node_count=4, snapshot_interval=request.param)


def restore_metadata(world, entries, is_detected=False):
    """Without `is_detected`, the controller has no evidence of the rollback but the stores."""
    world.controllers[-1].kill()
    world.queue.run_for(0.5)
    world.store.entries = dict(entries)
    world.checker.records.clear()
    world.checker.check_transaction(entries)
    world.take_over()
    if is_detected:
        world.coordinator.restoration.await_nodes(RollbackCause.ROLLBACK)


def list_pins(world, job_id):
    return [pin.name for pin in world.checker.records[job_id].pins]


def list_digests(world, job_id):
    return [item.checkpoint.row.digest for item in world.checker.records[job_id].list_checkpoints()]


def finish_job(world, job_id):
    world.wait_for_status(job_id, "finished", seconds=200)
    world.queue.run_for(5)


def test_newer_kept_steps_are_adopted_and_released_ones_are_dropped(world):
    job_id = start_job(world, min_step=7, checkpoint=Checkpoint(keep_every=5, keep_latest=2))
    backup = dict(world.store.entries)
    world.wait_for_status(job_id, min_step=11)
    world.run_command(commands.pin_step, job_id, "best", api.PinRequest(10))
    finish_job(world, job_id)
    restore_metadata(world, backup)
    assert list_pins(world, job_id) == ["kept-5"]
    finish_job(world, job_id)
    world.take_over()
    world.queue.run_for(20)
    assert list_pins(world, job_id) == ["best", "kept-20", "kept-25"]
    assert list_stored_steps(world, job_id) == [10, 20, 25, 30]


@pytest.mark.parametrize("is_forgotten", [False, True])
@pytest.mark.parametrize("command", [commands.pause_job, commands.cancel_job, None])
def test_a_job_returns_with_its_last_settings_and_state(world, is_forgotten, command):
    job_id = start_job(world, checkpoint=Checkpoint(keep_every=5))
    backup = {} if is_forgotten else dict(world.store.entries)
    job = replace(world.coordinator.jobs[job_id].job, name="renamed")
    world.run_command(commands.update_job, job_id, api.Specification(job))
    world.wait_for_status(job_id, min_step=12)
    if command is not None:
        world.run_command(command, job_id)
    world.queue.run_for(60)
    expected = world.checker.records[job_id]
    restore_metadata(world, backup)
    world.queue.run_for(30)
    record = world.checker.records[job_id]
    for name in ("name", "state", "reason", "step", "submitted_at", "owner", "specification_id"):
        assert getattr(record, name) == getattr(expected, name)
    assert list_pins(world, job_id) == [pin.name for pin in expected.pins]
    world.run_command(commands.resume_job, job_id)
    finish_job(world, job_id)
    assert list_stored_steps(world, job_id) == [5, 10, 15, 20, 25, 30]


@pytest.mark.parametrize("resident_count", [0, 32], ids=["archived", "resident"])
def test_a_job_that_was_resumed_after_the_backup_continues(world, monkeypatch, resident_count):
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", resident_count)
    job_id = start_job(world)
    world.run_command(commands.cancel_job, job_id)
    world.wait_for_status(job_id, "cancelled")
    world.queue.run_for(60)
    backup = dict(world.store.entries)
    world.run_until(lambda: world.coordinator.archive.load_job(job_id))
    world.run_command(commands.resume_job, job_id)
    world.wait_for_status(job_id, min_step=12)
    world.slow_seconds = 5
    world.queue.run_for(3)
    restore_metadata(world, backup, is_detected=True)
    world.slow_seconds = 0
    finish_job(world, job_id)


def test_nothing_is_decided_until_fewer_than_two_hosts_are_absent(world):
    job_id = start_job(world, checkpoint=Checkpoint(keep_every=10))
    backup = dict(world.store.entries)
    for name in ("node0", "node1"):
        world.agents[name].kill()
        world.wait_for_status(job_id, min_step=world.get_status(job_id).step + 3)
    finish_job(world, job_id)
    for name in ("node2", "node3"):
        world.agents[name].kill()
    restore_metadata(world, backup, is_detected=True)
    for name in ("node0", "node1"):
        world.restart_node(name)
    world.queue.run_for(600)
    assert world.get_status(job_id) is None
    assert world.coordinator.restoration.list_awaited_nodes() == ["node2", "node3"]
    world.restart_node("node2")
    assert world.wait_for_status(job_id).step == 30
    assert list_pins(world, job_id) == ["kept-10", "kept-20"]


def test_the_kept_steps_of_nodes_that_were_given_up_survive_their_return():
    """Both histories reach the same versions and steps, so no counter could tell them apart."""
    world = World(seed=1)
    job_id = start_job(world, last_step=60)
    hold_job(world, job_id)
    for name in ("node2", "node3"):
        world.agents[name].kill()
        world.queue.run_for(10)
    backup = dict(world.store.entries)
    old_disks = {name: world.agents[name].store.disk.copy() for name in ("node0", "node1")}
    world.run_command(commands.resume_job, job_id)
    world.wait_for_status(job_id, min_step=10)
    world.run_command(commands.pin_step, job_id, "forgotten", api.PinRequest())
    hold_job(world, job_id)
    for name, other in (("node0", "node2"), ("node1", "node3")):
        world.agents[name].kill()
        old_disks[name].disk_id = other
        world.restart_node(other, old_disks[name])
    world.checker.check_status = lambda status: None  # The operator has accepted the older step.
    restore_metadata(world, backup, is_detected=True)
    set_drained(world.coordinator, ("node0", "node1"), True)
    world.wait_for_status(job_id)
    world.run_command(commands.resume_job, job_id)
    world.wait_for_status(job_id, min_step=30)
    world.run_command(commands.pin_step, job_id, "new", api.PinRequest())
    finish_job(world, job_id)
    for name in ("node0", "node1"):
        world.restart_node(name)
    world.queue.run_for(30)
    assert list_pins(world, job_id) == ["forgotten", "new"]
    assert world.get_status(job_id).state == "finished"
    for stored in world.checker.records[job_id].list_checkpoints():
        assert world.checker.count_copies(job_id, stored.checkpoint.key) >= 2


def test_a_node_that_missed_many_terms_revives_no_released_step(world):
    job_id = start_job(world, 5, 200, checkpoint=Checkpoint(keep_every=2, keep_latest=1))
    world.agents["node0"].kill()
    for _ in range(20):
        world.controllers[-1].kill()
        world.take_over()
        world.wait_for_status(job_id, min_step=world.checker.records[job_id].step + 3)
    finish_job(world, job_id)
    world.restart_node("node0")
    world.queue.run_for(20)
    assert list_pins(world, job_id) == ["kept-198"]
    assert list_stored_steps(world, job_id) == [198, 200]


@pytest.mark.parametrize("prefix", ["jobs/", "blobs/"])
def test_a_job_continues_after_the_loss_of_its_record_or_blobs(world, prefix):
    job_id = start_job(world, min_step=7, checkpoint=Checkpoint(keep_every=5))
    hold_job(world, job_id)
    entries = world.store.entries.items()
    restore_metadata(world, {key: value for key, value in entries if not key.startswith(prefix)})
    world.queue.run_for(10)
    restore_metadata(world, world.store.entries)
    world.run_command(commands.resume_job, job_id)
    finish_job(world, job_id)
    world.checker.check_history(job_id)
    assert list_stored_steps(world, job_id) == [5, 10, 15, 20, 25, 30]


@pytest.mark.parametrize("is_forgotten", [False, True])
def test_kept_steps_that_no_manifest_describes_are_listed_again(world, is_forgotten):
    job_id = start_job(world, checkpoint=Checkpoint(keep_every=10))
    job = world.coordinator.jobs[job_id].job
    backup = {} if is_forgotten else dict(world.store.entries)
    step = world.wait_for_status(job_id, min_step=13).step
    world.run_command(commands.pin_step, job_id, "best", api.PinRequest(step))
    finish_job(world, job_id)
    expected = list_digests(world, job_id)
    for agent in world.agents.values():
        agent.store.disk.manifests.clear()
    restore_metadata(world, backup)
    world.queue.run_for(30)
    assert world.coordinator.restoration.unknown_job_ids == ({job_id} if is_forgotten else set())
    finish_job(world, world.submit_job(job))
    assert world.checker.records[job_id].protected_steps is None
    assert sorted(list_pins(world, job_id)) == ["kept-10", "kept-20", f"restored-{step}"]
    assert list_digests(world, job_id) == expected
    for stored in world.checker.records[job_id].list_checkpoints():
        assert world.checker.count_copies(job_id, stored.checkpoint.key) >= 2


def test_a_backup_from_long_before_the_upgrade_loses_no_kept_step(world, monkeypatch):
    with monkeypatch.context() as patch:  # Metadata version 1 has no versions.
        patch.setattr(RecordWriter, "add_version", lambda writer, kind: None)
        job_id = start_job(world, min_step=11, checkpoint=Checkpoint(keep_every=10))
        backup = dict(world.store.entries)
        finish_job(world, job_id)
    for agent in world.agents.values():
        agent.store.disk.manifests.clear()
    restore_metadata(world, world.store.entries)  # The upgraded controller writes the manifests.
    finish_job(world, job_id)
    restore_metadata(world, backup)
    finish_job(world, job_id)
    assert list_pins(world, job_id) == ["kept-10", "kept-20"]
    assert list_stored_steps(world, job_id) == [10, 20, 30]


@pytest.mark.parametrize("seed", range(20))
def test_repeated_rollbacks_to_any_backup_lose_no_kept_step(seed):
    generator = random.Random(seed)
    world = World(seed, node_count=3 + seed % 3, snapshot_interval=1 + seed % 4)
    job_id = start_job(world, last_step=80, checkpoint=Checkpoint(keep_every=8))
    backups = [{}]
    for _ in range(8):
        world.queue.run_for(generator.uniform(0, 6))
        backups.append(dict(world.store.entries))
        world.queue.run_for(generator.uniform(0, 6))
        restore_metadata(world, generator.choice(backups), is_detected=True)
        world.restart_node(generator.choice(sorted(world.agents)))
    finish_job(world, job_id)
    assert list_stored_steps(world, job_id) == list(range(8, 81, 8))
