"""The steps that a quarantined node has computed are verified, or else never pass as good."""

import pytest

from soapstone.controller.archive import archiver
from soapstone.controller.commands import job_commands, node_commands
from soapstone.controller.commands.recomputation_commands import cancel_verification
from soapstone.controller.nodes.check_ledger import CLEAN_RECOMPUTATION_COUNT
from soapstone.outputs.follow import check_finished
from soapstone.protocol.api import PinRequest
from soapstone.protocol.messages import StepWork
from soapstone.protocol.record import Origin
from soapstone.spec.errors import InputError, SoapstoneError
from tests.support.simulation.faulty_nodes import quarantine_node, start_job_on_faulty_node
from tests.support.simulation.jobs import finish_job, hold_job
from tests.support.simulation.outcome import load_job
from tests.support.simulation.recomputation import (
    run_verification,
    start_child,
    wait_for_recomputed_step,
)
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World


@pytest.fixture(params=[1, 4], ids=["full-state", "redo-log"])
def world(request):
    return World(seed=1, node_count=3, snapshot_interval=request.param)


def pause_and_resume(world, job_id):
    hold_job(world, job_id)
    world.run_command(job_commands.resume_job, job_id)


def kill_controller(world, job_id):
    world.controllers[-1].kill()


def restart_controller(world, job_id):
    world.queue.run_for(1)
    kill_controller(world, job_id)
    world.start_controller()
    load_job(world, job_id)


def test_a_job_stops_by_itself_if_a_quarantined_node_has_committed_a_wrong_step(world):
    job_id = start_job_on_faulty_node(world, wrong_steps=[14])
    world.agents["node0"].worker.fail("miscomputation")
    status = world.wait_for_status(job_id, "failed")
    assert (status.wrong_step, status.suspect_steps) == (14, None)
    assert status.step <= 23


def test_only_the_steps_since_the_kept_one_before_the_last_clean_check_are_verified(world):
    world.work["node0"] = StepWork(recomputation_count=CLEAN_RECOMPUTATION_COUNT // 5)
    job_id = start_job_on_faulty_node(world)
    quarantine_node(world)
    status = finish_job(world, job_id)
    assert (status.recomputation.first_step, status.suspect_steps) == (11, None)
    check_finished(status)


@pytest.mark.parametrize("interrupt", [pause_and_resume, kill_controller])
def test_an_interrupted_verification_continues(world, interrupt):
    job_id = start_job_on_faulty_node(world, wrong_steps=[14])
    world.miscompute = lambda name, step: 0
    quarantine_node(world)
    wait_for_recomputed_step(world, job_id, 3)
    interrupt(world, job_id)
    assert world.wait_for_status(job_id, "failed").wrong_step == 14


def test_a_successor_that_finds_only_the_quarantine_verifies_its_steps(world):
    job_id = start_job_on_faulty_node(world, wrong_steps=[14])
    world.controllers[-1].write_record = lambda write: None
    quarantine_node(world)
    world.wait_for_registry()
    world.controllers[-1].kill()
    assert world.wait_for_status(job_id, "failed").wrong_step == 14


@pytest.mark.parametrize("resident_count", [0, 1], ids=["archived", "resident"])
def test_a_finished_job_is_verified(world, monkeypatch, resident_count):
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", resident_count)
    world.work["node0"] = StepWork(recomputation_count=CLEAN_RECOMPUTATION_COUNT // 5)
    job_id = start_job_on_faulty_node(world, min_step=30, wrong_steps=[28])
    world.queue.run_for(20)
    assert (job_id in world.coordinator.jobs) == bool(resident_count)
    quarantine_node(world)
    assert world.wait_for_status(job_id, "failed").wrong_step == 28


def test_unverified_steps_outlast_the_quarantine_and_need_an_explicit_step(world):
    job_id = start_job_on_faulty_node(world)
    quarantine_node(world)
    wait_for_recomputed_step(world, job_id, 3)
    world.run_command(cancel_verification, job_id)
    node_commands.lift_quarantine(world.coordinator, "node0")
    status = finish_job(world, job_id)
    assert not status.is_awaiting_verification
    with pytest.raises(SoapstoneError, match=r"steps 4 to 22 may be wrong.*cancelled by a user"):
        check_finished(status)
    with pytest.raises(InputError, match="needs an explicit --step, since steps 4 to 22 may be"):
        world.run_command(job_commands.pin_step, job_id, "export", PinRequest())
    world.run_command(job_commands.pin_step, job_id, "export", PinRequest(30))
    world.run_command(job_commands.resume_job, job_id)
    world.run_until(lambda: world.get_status(job_id).suspect_steps is None)
    check_finished(world.get_status(job_id))


def test_steps_that_cannot_be_recomputed_stay_suspect(world):
    parent_id, job_id = start_child(world)
    job_commands.delete_job(world.coordinator, parent_id).flush()
    world.wait_for_status(job_id, min_step=25)
    quarantine_node(world)
    status = world.wait_for_status(job_id, "failed")
    assert (status.step, status.suspect_steps, status.wrong_step) == (25, (1, 20), None)
    assert "steps 11 to 20 may be wrong" in status.reason  # The others are the deleted parent's.
    world.run_command(job_commands.resume_job, job_id)
    assert finish_job(world, job_id).suspect_steps == (1, 20)


def test_a_restore_keeps_the_resume_over_steps_that_cannot_be_recomputed(world):
    parent_id, job_id = start_child(world)
    job_commands.delete_job(world.coordinator, parent_id).flush()
    world.wait_for_status(job_id, min_step=25)
    quarantine_node(world)
    world.wait_for_status(job_id, "failed")
    backup = dict(world.store.entries)
    world.run_command(job_commands.resume_job, job_id)
    world.wait_for_status(job_id, min_step=26)
    world.restore_metadata(backup)
    assert finish_job(world, job_id).suspect_steps == (1, 20)


def test_a_users_verification_postpones_the_automatic_one(world):
    job_id = start_job_on_faulty_node(world, wrong_steps=[14])
    quarantine_node(world)
    wait_for_recomputed_step(world, job_id, 3)
    run_verification(world, job_id, 21, 21)
    assert world.wait_for_status(job_id, "failed").wrong_step == 14


def test_a_job_that_has_resumed_from_a_wrong_step_fails_too(world):
    parent_id = start_job_on_faulty_node(world, min_step=30, wrong_steps=[14])
    world.miscompute = lambda name, step: 0
    job_ids = {}
    for step in (10, 20):
        job = build_job(step + 3, start_step=step, start_position=4 * step)
        job_ids[step] = world.submit_job(job, str(step), Origin(parent_id, step))
    world.checker.miscomputed_job_ids.add(job_ids[20])
    run_verification(world, parent_id)
    assert (
        f"--resume-from {parent_id} --step 13"
        in world.wait_for_status(job_ids[20], "failed").reason
    )
    finish_job(world, job_ids[10])


def test_an_earlier_wrong_step_releases_the_step_that_was_taken_for_verified(world):
    job_id = start_job_on_faulty_node(world, min_step=30, wrong_steps=[14, 24])
    assert run_verification(world, job_id, 21).wrong_step == 24
    assert run_verification(world, job_id).wrong_step == 14
    names = {pin.name for pin in world.checker.records[job_id].pins}
    assert names == {"kept-10", "kept-20", "verified-13"}


def test_a_new_controller_suspects_no_kept_step_from_before_the_stored_clean_time():
    world = World(seed=1, node_count=3)
    job_id = start_job_on_faulty_node(world)
    record = world.coordinator.jobs[job_id].record
    clean_time = record.find_checkpoint(10).checkpoint.row.committed_at + 0.01
    world.coordinator.membership.checks.set_clean_time("node0", clean_time)
    hold_job(world, job_id)
    restart_controller(world, job_id)
    quarantine_node(world)
    record = world.coordinator.jobs[job_id].record
    assert record.suspect_steps == (11, record.step)


@pytest.mark.parametrize("has_second_failover", [False, True])
def test_a_clock_that_is_behind_hides_no_suspect_step(monkeypatch, has_second_failover):
    world = World(seed=1, node_count=3)
    job_id = start_job_on_faulty_node(world, wrong_steps=[])
    hold_job(world, job_id)
    first_step = world.coordinator.jobs[job_id].record.step + 1
    controller_type = type(world.controllers[-1])
    monkeypatch.setattr(controller_type, "get_unix_time", lambda self: self.queue.now - 600)
    restart_controller(world, job_id)
    world.run_command(job_commands.resume_job, job_id)
    world.run_until(lambda: world.coordinator.jobs[job_id].record.step > first_step)
    hold_job(world, job_id)
    if has_second_failover:
        restart_controller(world, job_id)
    quarantine_node(world)
    record = world.coordinator.jobs[job_id].record
    assert record.suspect_steps[0] <= first_step < record.step == record.suspect_steps[1]


def test_the_clean_times_are_stored_once_no_job_runs():
    world = World(seed=1, node_count=3)
    job_id = start_job_on_faulty_node(world, wrong_steps=[])
    coordinator = world.coordinator
    clean_time = coordinator.queue.registry.clean_times["node0"] + 5
    coordinator.membership.checks.clean_times["node0"] = clean_time
    world.queue.run_for(2)
    assert coordinator.queue.registry.clean_times["node0"] < clean_time
    world.run_command(job_commands.pause_job, job_id)
    world.queue.run_for(2)
    assert coordinator.queue.registry.clean_times["node0"] >= clean_time
