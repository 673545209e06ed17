"""Updates, resumes and backups lose no step that a user has kept, and stop no training."""

import errno
import os
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from soapstone.controller.backups import dispatch
from soapstone.controller.commands import job_commands
from soapstone.controller.commands.recomputation_commands import rebuild_job
from soapstone.controller.replication.origin_pins import get_origins
from soapstone.controller.replication.retention import MAX_SPARE_ORIGIN_COUNT
from soapstone.protocol import messages
from soapstone.protocol.api import Specification, Submission
from soapstone.protocol.record import Origin
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint
from tests.support.simulation.jobs import finish_job, hold_job, start_job, update_checkpoint
from tests.support.simulation.stored_steps import list_backup_steps, list_stored_steps
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World


@pytest.fixture(params=[1, 4], ids=["full-state", "redo-log"])
def world(request):
    return World(seed=1, node_count=4, snapshot_interval=request.param)


def list_record_steps(world, job_id):
    return sorted(stored.step for stored in world.checker.records[job_id].list_checkpoints())


def resume_from(world, parent_id, step, key="child"):
    job = build_job(step + 3, start_step=step, start_position=4 * step)
    return world.submit_job(job, key, Origin(parent_id, step))


def test_stored_steps_that_an_update_lists_are_kept(world):
    job_id = start_job(world, 7, checkpoint=Checkpoint(keep_every=5, keep_latest=1))
    hold_job(world, job_id)
    step = world.get_status(job_id).step
    update_checkpoint(world, job_id, keep_steps=(5, step), keep_latest=0)
    world.run_command(job_commands.resume_job, job_id)
    finish_job(world, job_id)
    assert list_record_steps(world, job_id) == [5, step, 30]
    assert world.get_status(job_id).kept_copy_counts == {}


def test_an_update_that_lists_a_deleted_step_is_refused(world):
    job_id = start_job(world, 7, checkpoint=Checkpoint(keep_every=5))
    record = world.coordinator.jobs[job_id].record
    with pytest.raises(InputError, match=r"lists step 6, .* no longer stores; stored steps: \[5, "):
        update_checkpoint(world, job_id, keep_steps=(5, 6))
    assert world.coordinator.jobs[job_id].record is record


def test_a_resumed_job_is_rebuilt_after_its_parent_has_trained_on(world):
    parent_id = start_job(world)
    hold_job(world, parent_id)
    step = world.get_status(parent_id).step
    child_id = resume_from(world, parent_id, step)
    finish_job(world, child_id)
    world.run_command(job_commands.resume_job, parent_id)
    finish_job(world, parent_id)
    for name, agent in list(world.agents.items()):
        agent.store.disk.segments[child_id].clear()
        world.restart_node(name)
    world.queue.run_for(10)
    assert world.get_status(child_id).copy_count == 0
    world.run_command(rebuild_job, child_id)
    world.run_until(lambda: world.get_status(child_id).copy_count == 2)
    finish_job(world, child_id)
    job_commands.delete_job(world.coordinator, child_id).flush()
    world.run_until(lambda: list_stored_steps(world, parent_id) == [30])


def test_origins_of_jobs_with_own_steps_are_limited_and_block_no_deletion(world):
    parent_id = start_job(world, last_step=5)
    finish_job(world, parent_id)
    for index in range(MAX_SPARE_ORIGIN_COUNT + 2):
        finish_job(world, resume_from(world, parent_id, 5, str(index)))
    assert len(get_origins(world.checker.records[parent_id].pins)) == MAX_SPARE_ORIGIN_COUNT
    job_commands.delete_job(world.coordinator, parent_id).flush()
    world.run_until(lambda: not list_stored_steps(world, parent_id))


def test_a_sweep_shares_one_pin_until_its_last_job_has_a_step_or_is_deleted():
    world = World(seed=1, node_count=2)
    parent_id = start_job(world, last_step=5)
    finish_job(world, parent_id)
    coordinator = world.coordinator
    job = Specification(build_job(8, start_step=5, start_position=20))
    submissions = [Submission(job, str(key), origin=Origin(parent_id, 5)) for key in range(130)]
    machines = [job_commands.submit_job(coordinator, item) for item in submissions]
    *other_ids, last_id = (machine.record.job_id for machine in machines)
    assert len(coordinator.jobs[parent_id].record.pins) == 1
    for machine in machines:
        job_commands.cancel_job(machine)
    for job_id in other_ids:
        job_commands.delete_job(coordinator, job_id).flush()
    world.queue.run_for(5)
    world.run_until(lambda: coordinator.load_job(parent_id) and coordinator.load_job(last_id))
    assert list(get_origins(world.checker.records[parent_id].pins)) == [last_id]
    with pytest.raises(InputError, match=f"job {last_id} still needs step 5"):
        job_commands.delete_job(coordinator, parent_id)
    job_commands.delete_job(coordinator, last_id).flush()
    world.run_until(lambda: not world.checker.records[parent_id].pins)


def test_a_backup_that_ends_just_after_an_update_is_repeated_at_the_new_url(world):
    job_id = start_job(world, last_step=8, checkpoint=Checkpoint(backup_url="/old"))
    machine = world.coordinator.jobs[job_id]
    handle_message = machine.handle_message

    def update_and_handle(name, message):
        if isinstance(message, messages.CopyFinished) and list_backup_steps(world, "/old"):
            update_checkpoint(world, job_id, backup_url="/new")
        handle_message(name, message)

    machine.handle_message = update_and_handle
    world.run_until(lambda: list_backup_steps(world, "/new") == [8])


def test_existing_backups_are_not_missing_after_their_url_is_set_again(world):
    job_id = start_job(world, checkpoint=Checkpoint(backup_url="/backups", backup_every=10))
    finish_job(world, job_id)
    world.run_until(lambda: list_backup_steps(world, "/backups") == [10, 20, 30])
    for url in (None, "/backups"):
        update_checkpoint(world, job_id, backup_url=url, backup_every=10 if url else None)
        world.queue.run_for(5)
    assert world.get_status(job_id).missing_backup_count == 0


def test_a_backup_reserves_disk_space_only_for_running_jobs():
    world = World(seed=1, node_count=2)
    reserved_bytes = {}
    send = world.controllers[-1].send

    def record_backup(names, message):
        if isinstance(message, messages.WriteBackup):
            reserved_bytes[message.source.key.step] = message.reserved_bytes
        send(names, message)

    world.controllers[-1].send = record_backup
    finish_job(world, start_job(world, checkpoint=Checkpoint(backup_url="s3://b", backup_every=20)))
    assert reserved_bytes == {20: 2000, 30: 0}


@pytest.mark.parametrize(("min_bytes", "expected"), [(1000, True), (1001, False)])
def test_only_a_large_backup_has_a_low_priority(min_bytes, expected, monkeypatch):
    monkeypatch.setattr(dispatch, "MIN_LOW_PRIORITY_BYTES", min_bytes)
    world = World(seed=1, node_count=2)
    send = world.controllers[-1].send = Mock(wraps=world.controllers[-1].send)
    start_job(world, 25, checkpoint=Checkpoint(backup_url="/backups", backup_every=10))
    sent = (call.args[1] for call in send.call_args_list)
    assert {m.has_low_priority for m in sent if isinstance(m, messages.WriteBackup)} == {expected}


def test_a_failing_backup_is_given_up_when_its_step_fills_a_disk():
    world = World(seed=1, node_count=2)
    job_id = start_job(world, checkpoint=Checkpoint(backup_url="/hung", backup_every=20))
    agent = world.agents["node0"]
    send = agent.send

    def report_full_disk(message):
        if isinstance(message, messages.Heartbeat):
            steps = list_record_steps(world, job_id)
            if len(steps) > 1 and steps[-1] < 30:
                message = replace(message, store_error=os.strerror(errno.ENOSPC))
        send(message)

    agent.send = report_full_disk
    assert finish_job(world, job_id).missing_backup_steps == (20,)
