"""A storage quota stops no job that was admitted under it."""

import pytest
from msgspec.structs import replace

from soapstone.controller.commands import accounts, job_commands
from soapstone.controller.commands.recomputation_commands import verify_job
from soapstone.controller.reports import queue_reports
from soapstone.protocol import api
from soapstone.protocol.record import Sizing
from soapstone.protocol.registry import Account, Limits
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint, Model
from tests.support.simulation.jobs import finish_job, hold_job, update_checkpoint
from tests.support.simulation.shared_cluster import submit_job
from tests.support.simulation.world import World

STEP_BYTES = 2000
SIZING = Sizing(1, None, 1000, 4.0)


def build_world(quota_bytes):
    world = World(seed=1, node_count=4)
    limits = Limits(storage_quota_bytes=quota_bytes)
    accounts.add_account(world.coordinator, "a", Account("0" * 64, limits))
    return world


def test_failing_backups_are_not_charged():
    world = build_world(2 * STEP_BYTES)
    checkpoint = Checkpoint(backup_url="/hung", backup_every=3)
    finish_job(world, submit_job(world, "a", last_step=30, sizing=SIZING, checkpoint=checkpoint))


def test_the_progress_of_a_verification_is_not_charged():
    world = build_world(2 * STEP_BYTES)
    job_id = submit_job(world, "a", last_step=10, sizing=SIZING)
    finish_job(world, job_id)
    accounts.set_limits(world.coordinator, "a", Limits(storage_quota_bytes=STEP_BYTES))
    world.run_command(verify_job, job_id, api.VerifyRequest())
    world.run_until(lambda: not world.coordinator.jobs[job_id].record.is_recomputing)
    assert world.coordinator.jobs[job_id].record.recomputation.matched_step == 10


def start_verification_of_cancelled_job(world):
    checkpoint = Checkpoint(keep_every=100, keep_latest=10)
    job_id = submit_job(world, "a", last_step=10_000, checkpoint=checkpoint, sizing=SIZING)
    world.wait_for_status(job_id, "running", 20)
    world.run_command(job_commands.cancel_job, job_id)
    world.wait_for_status(job_id, "cancelled")
    world.run_command(verify_job, job_id, api.VerifyRequest())
    assert world.coordinator.jobs[job_id].record.is_recomputing
    return job_id


def test_a_cancelled_job_claims_only_its_stored_steps_during_a_verification():
    world = build_world(12 * STEP_BYTES)
    start_verification_of_cancelled_job(world)
    job_id = submit_job(world, "a", "other", last_step=5, sizing=SIZING)
    assert world.wait_for_status(job_id, "finished").step == 5


def test_the_removal_of_an_account_names_the_verification_that_prevents_it():
    world = build_world(None)
    job_id = start_verification_of_cancelled_job(world)
    with pytest.raises(InputError, match=f"job {job_id} of user a is being recomputed"):
        accounts.remove_account(world.coordinator, "a")


def test_an_update_does_not_change_the_size_of_kept_steps():
    world = build_world(None)
    model = Model({"min_plan_nodes": 1, "log_bytes": 500})
    job_id = submit_job(world, "a", model=model, checkpoint=Checkpoint(keep_every=2))
    world.wait_for_status(job_id, "running", 9)
    hold_job(world, job_id)
    stored_bytes = queue_reports.list_usage(world.coordinator)[0].stored_bytes
    update_checkpoint(world, job_id, keep_every=500)
    assert queue_reports.list_usage(world.coordinator)[0].stored_bytes == stored_bytes


def test_an_ended_job_can_be_updated_at_the_quota():
    world = build_world(2 * STEP_BYTES)
    job_id = submit_job(world, "a", last_step=5, sizing=SIZING)
    finish_job(world, job_id)
    accounts.set_limits(world.coordinator, "a", Limits(storage_quota_bytes=STEP_BYTES))
    job = replace(world.coordinator.jobs[job_id].job, checkpoint=Checkpoint(backup_url="/backups"))
    job_commands.check_limits(world.coordinator, job_id, job, "a", SIZING)


def test_an_update_is_admitted_with_the_steps_that_are_already_kept():
    world = build_world(6 * STEP_BYTES)
    checkpoint = Checkpoint(keep_every=2, keep_latest=4)
    job_id = submit_job(world, "a", sizing=SIZING, checkpoint=checkpoint)
    world.wait_for_status(job_id, "running", 9)
    job = replace(world.coordinator.jobs[job_id].job, checkpoint=Checkpoint(keep_every=40))
    with pytest.raises(InputError, match=r"needs 19.5 KiB of storage"):
        job_commands.check_limits(world.coordinator, job_id, job, "a", SIZING)


def test_an_update_that_restarts_a_failed_job_is_admitted_again():
    world = build_world(2 * STEP_BYTES)
    job_id = submit_job(world, "a", sizing=SIZING, checkpoint=Checkpoint(keep_latest=0))
    machine = world.coordinator.jobs[job_id]
    machine.restart("failed", "a test")
    job = replace(machine.job, checkpoint=Checkpoint(keep_every=2))
    job_commands.check_limits(world.coordinator, job_id, job, "a", SIZING)
    with pytest.raises(InputError, match="of the quota"):
        job_commands.check_limits(
            world.coordinator, job_id, replace(job, skip_steps=(9,)), "a", SIZING
        )


def test_a_cancelled_job_cannot_resume_into_the_space_of_a_later_one():
    world = build_world(3 * STEP_BYTES)
    options = {"sizing": SIZING, "checkpoint": Checkpoint(keep_latest=0)}
    machine = world.coordinator.jobs[submit_job(world, "a", "first", **options)]
    job_commands.cancel_job(machine)
    job_commands.check_resume_limits(world.coordinator, machine)
    submit_job(world, "a", "second", **options)
    with pytest.raises(InputError, match="of the quota"):
        job_commands.check_resume_limits(world.coordinator, machine)


def test_an_update_that_needs_no_more_space_is_accepted_above_the_quota():
    world = build_world(None)
    checkpoint = Checkpoint(keep_every=2, keep_latest=4)
    job_id, _ = (submit_job(world, "a", key, sizing=SIZING, checkpoint=checkpoint) for key in "12")
    accounts.set_limits(world.coordinator, "a", Limits(storage_quota_bytes=6 * STEP_BYTES))

    def check_update(keep_latest):
        settings = replace(checkpoint, keep_latest=keep_latest)
        job = replace(world.coordinator.jobs[job_id].job, checkpoint=settings)
        job_commands.check_limits(world.coordinator, job_id, job, "a", SIZING)

    check_update(1)
    check_update(4)
    with pytest.raises(InputError, match="of the quota"):
        check_update(5)
