"""Upgrade a simulated job with backups from the first release."""

from msgspec.structs import asdict

from soapstone.controller.upgrade.legacy_values import LegacyRecord, LegacyRegistry, convert_record
from soapstone.spec.job import Checkpoint
from tests.support.simulation.actions import fail_over, wait_until_finished
from tests.support.simulation.jobs import start_job
from tests.support.simulation.world import World


def prepare_job(node_count=3, stop_job=wait_until_finished, backup_every=5):
    world = World(seed=1, node_count=node_count)
    settings = Checkpoint(backup_url="/backups", backup_every=backup_every)
    job_id = start_job(world, 11, checkpoint=settings)
    stop_job(world, job_id)
    world.run_until(lambda: world.get_status(job_id).pending_backup_step is None)
    return world, job_id


def upgrade_job(world, job_id, skipped_step=5):
    """Convert the record as one of the first release, which has recorded no backup's writer."""
    world.backups.pop(f"/backups/{job_id}/step-{skipped_step}", None)
    world.backup_writers.clear()
    machine = world.coordinator.jobs[job_id]
    legacy = LegacyRecord(**asdict(machine.record) | {"submission_hash": None})
    record = convert_record(legacy, LegacyRegistry(), lambda _: machine.job, lambda *_: None)
    machine.backups.advance = lambda *_: None
    machine.writer.update(pins=record.pins, missing_backups=record.missing_backups)
    world.queue.run_for(2)
    fail_over(world)


def wait_for_missing_steps(world, job_id):
    world.queue.run_for(300)
    return world.get_status(job_id).missing_backup_steps
