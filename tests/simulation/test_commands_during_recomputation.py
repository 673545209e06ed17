"""A running `rebuild` or `verify` swallows no command, and changes no verdict by its presence."""

import pytest
from msgspec.structs import replace

from soapstone.controller.commands import job_commands
from soapstone.controller.commands.recomputation_commands import rebuild_job, verify_job
from soapstone.controller.commands.reservations import set_drained
from soapstone.controller.job import recomputation
from soapstone.protocol.api import PinRequest, VerifyRequest
from soapstone.protocol.record import PROGRESS_PIN, Pin
from soapstone.protocol.storage_notes import describe_doubt
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint
from tests.support.simulation.actions import retire_absent_nodes
from tests.support.simulation.jobs import finish_job, start_job, update_skip_steps
from tests.support.simulation.recomputation import (
    run_verification,
    start_rebuild,
    wait_for_recomputed_step,
    wait_for_result,
)
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World, build_node


@pytest.fixture
def world():
    return World(seed=1, node_count=2, snapshot_interval=1)


def erase_steps(world, job_id, name, steps):
    world.agents[name].kill()
    segments = world.agents[name].store.disk.segments[job_id]
    for segment_id in [item for item in segments if item.key.step in steps]:
        del segments[segment_id]


def lose_steps(world, job_id, steps):
    for name in list(world.agents):
        erase_steps(world, job_id, name, steps)
        world.restart_node(name)
    world.queue.run_for(3)


def finish_with_wrong_step(world, wrong_step):
    world.miscompute = lambda name, step: int(name == "node0" and step == wrong_step)
    job_id = world.submit_job(build_job(30, checkpoint=Checkpoint(keep_every=10)))
    world.checker.miscomputed_job_ids.add(job_id)
    world.wait_for_status(job_id, "finished")
    world.miscompute = lambda name, step: 0
    return job_id


def test_a_rebuild_claims_no_step_that_it_skipped(world):
    job_id = start_job(world, last_step=150, checkpoint=Checkpoint(keep_every=40))
    finish_job(world, job_id)
    lose_steps(world, job_id, (120, 150))
    world.run_command(rebuild_job, job_id)
    wait_for_recomputed_step(world, job_id, 110)
    for index in range(2):
        world.agents[f"node{index}"].kill()
        world.add_node(build_node(f"new{index}"))
    retire_absent_nodes(world)
    world.run_until(lambda: world.checker.records[job_id].recomputation.step == 3)
    set_drained(world.coordinator, ["node0", "node1"], True)
    erase_steps(world, job_id, "node0", range(41, 150))
    world.restart_node("node0")
    world.queue.run_for(2)
    world.agents["new0"].kill_worker()
    wait_for_recomputed_step(world, job_id, 41)
    world.restart_node("node1")
    result = wait_for_result(world, job_id).recomputation
    assert (result.first_step, result.matched_step) == (81, 150)


def test_a_rebuild_of_a_later_step_is_not_taken_for_the_running_one(world):
    job_id = start_job(world, last_step=90, checkpoint=Checkpoint(keep_every=80))
    finish_job(world, job_id)
    lose_steps(world, job_id, [80])
    for _ in range(2):
        world.run_command(rebuild_job, job_id)
    lose_steps(world, job_id, [90])
    with pytest.raises(InputError, match="is rebuilding steps 1 to 80"):
        world.run_command(rebuild_job, job_id)


def test_a_failed_job_that_gains_a_skipped_step_during_verify_runs_again(world):
    world.step_errors[6] = "overflow"
    job_id = world.submit_job(build_job(30))
    world.wait_for_status(job_id, "failed")
    world.step_errors.clear()
    world.run_command(verify_job, job_id, VerifyRequest())
    update_skip_steps(world, job_id, 6)
    assert wait_for_result(world, job_id).state != "failed"


def test_a_wrong_step_needs_an_explicit_step_during_verify(world):
    job_id = finish_with_wrong_step(world, 14)
    reason = run_verification(world, job_id).reason
    world.run_command(verify_job, job_id, VerifyRequest())
    machine = world.coordinator.jobs[job_id]
    while machine.record.is_recomputing:
        assert describe_doubt(machine.record, 30) == reason
        with pytest.raises(InputError, match="needs an explicit --step"):
            job_commands.pin_step(machine, "export", PinRequest())
        with pytest.raises(InputError, match="the first wrong step is step 14"):
            job_commands.resume_job(machine)
        world.queue.run_for(0.5)


def test_a_users_pin_of_version_1_is_not_taken_for_that_of_a_verdict(world):
    job_id = finish_with_wrong_step(world, 14)
    machine = world.coordinator.jobs[job_id]
    machine.writer.update(pins=(*machine.record.pins, Pin("verified-30", machine.record.latest)))
    run_verification(world, job_id)
    assert {"verified-13", "verified-30"} <= {pin.name for pin in machine.record.pins}
    assert world.coordinator.queue.registry.verdicts[job_id].verified_step == 13


def test_a_new_backup_url_of_a_cancelled_job_applies_during_verify(world):
    def set_backup_url(machine):
        job = replace(machine.job, checkpoint=Checkpoint(backup_url="url"))
        job_commands.update_job(machine, replace(machine.specification, job=job))

    job_id = start_job(world)
    world.run_command(job_commands.cancel_job, job_id)
    world.run_command(verify_job, job_id, VerifyRequest())
    world.run_command(set_backup_url, job_id)
    step = wait_for_result(world, job_id).step
    world.run_until(lambda: f"url/{job_id}/step-{step}" in world.backups)


def test_a_rebuild_replaces_no_earlier_verdict(world):
    world.miscompute = lambda name, step: int(name == "node0" and step in (5, 25))
    job_id = world.submit_job(build_job(30, checkpoint=Checkpoint(keep_every=10)))
    world.checker.miscomputed_job_ids.add(job_id)
    world.wait_for_status(job_id, "finished")
    world.miscompute = lambda name, step: 0
    reason = run_verification(world, job_id).reason
    lose_steps(world, job_id, [30])
    world.run_command(rebuild_job, job_id)
    status = wait_for_result(world, job_id)
    assert (status.state, status.wrong_step, status.reason) == ("failed", 5, reason)
    assert "step 25" in status.recomputation.error
    assert "verified-4" in {pin.name for pin in world.coordinator.jobs[job_id].record.pins}


def test_abandoned_progress_stays_for_its_lifetime(world, monkeypatch):
    monkeypatch.setattr(recomputation, "ABANDONED_PROGRESS_SECONDS", 10.0)
    job_id, _ = start_rebuild(world, recomputed_step=40)
    world.restart_node("node0")
    wait_for_result(world, job_id)
    world.queue.run_for(2)
    assert PROGRESS_PIN in {pin.name for pin in world.coordinator.jobs[job_id].record.pins}
