"""Random commands on several jobs, then a rollback. Clients see what they saw before it."""

import contextlib
import random

import pytest
from msgspec.structs import replace

from soapstone.controller import commands
from soapstone.controller.archive import archiver
from soapstone.controller.recomputation_commands import verify_job
from soapstone.controller.status import is_served
from soapstone.protocol import api
from soapstone.protocol.record import Origin
from soapstone.spec.errors import SoapstoneError
from soapstone.spec.job import Checkpoint
from tests.simulation.test_late_nodes import kill_nodes
from tests.simulation.test_restore import restore_metadata
from tests.simulation.training import build_job
from tests.simulation.world import World

LAST_STEP = 40


def get_stop_state(record):
    """Return the state of a job that will not reach its last step by itself, or None."""
    stopped = (record.recomputation and record.recomputation.previous) or record
    return stopped.state if stopped.is_held or stopped.state in ("failed", "cancelled") else None


class RollbackSchedule:
    """`job_ids` are the jobs that have committed a step, and have not been deleted."""

    def __init__(self, seed):
        self.world = World(seed, 2 + seed % 4, snapshot_interval=1 + seed % 3, stores_registry=True)
        self.random = random.Random(seed)
        self.job_ids = []
        self.backups = [{}]

    def load_job(self, job_id):
        coordinator = self.world.coordinator
        self.world.run_until(
            lambda: (
                coordinator.restoration.is_complete
                and coordinator.archive.load_job(job_id)
                and is_served(coordinator.jobs[job_id])
            )
        )
        return coordinator.jobs[job_id]

    def submit_job(self, parent=None):
        name = f"job{next(self.world.sequence)}"
        origin = parent and Origin(parent.record.job_id, parent.record.list_checkpoints()[-1].step)
        checkpoint = Checkpoint(keep_every=8, backup_url="/backups")
        step = origin.step if origin else 0
        job = build_job(LAST_STEP, checkpoint=checkpoint, start_step=step, start_position=4 * step)
        job_id = self.world.submit_job(job, name, origin)
        self.world.wait_for_status(job_id, min_step=job.start_step + 1, seconds=400)
        self.job_ids.append(job_id)

    def delete_job(self, machine):
        commands.delete_job(self.world.coordinator, machine.record.job_id).flush()
        self.job_ids.remove(machine.record.job_id)

    def run_command(self):
        if not self.job_ids or self.random.random() < 0.1:
            self.submit_job()
        machine = self.load_job(self.random.choice(self.job_ids))
        name = f"name{next(self.world.sequence)}"
        renamed = api.Specification(replace(machine.job, name=name))
        command, *arguments = self.random.choice(
            [
                (commands.pause_job,),
                (commands.resume_job,),
                (commands.resume_job,),
                (commands.cancel_job,),
                (commands.update_job, renamed),
                (commands.pin_step, name, api.PinRequest()),
                (verify_job, api.VerifyRequest()),
                (self.submit_job,),
                (self.delete_job,),
            ]
        )
        with contextlib.suppress(SoapstoneError):
            command(machine, *arguments)
        self.world.queue.run_for(self.random.uniform(0, 2))
        self.backups.append(dict(self.world.store.entries))
        self.world.queue.run_for(self.random.uniform(3, 10))

    def describe_jobs(self):
        records = [self.load_job(job_id).writer.confirmed for job_id in self.job_ids]
        return {
            (record.job_id, record.name, get_stop_state(record), name, step)
            for record in records
            for name, step in [("", 0), *((pin.name, pin.stored.step) for pin in record.pins)]
            if not name.startswith(("backup-", "origin-", "recomputation-"))
        }

    def roll_back(self):
        world = self.world
        expected = self.describe_jobs()
        kill_nodes(world, list(world.agents))
        world.queue.run_for(2)
        restore_metadata(world, self.random.choice(self.backups), is_detected=True)
        for name in self.random.sample(sorted(world.agents), len(world.agents)):
            world.queue.run_for(self.random.choice([0, 1, 8]))
            world.restart_node(name)
        missing = expected - self.describe_jobs()
        assert not missing, missing

    def finish_jobs(self):
        world = self.world
        for job_id in self.job_ids:
            commands.resume_job(self.load_job(job_id))
            world.wait_for_status(job_id, "finished", seconds=600)
        world.queue.run_for(120)
        for job_id in self.job_ids:
            record = self.load_job(job_id).record
            steps = {stored.step for stored in record.list_checkpoints()}
            assert steps >= set(range(LAST_STEP, record.start_step, -8))
            assert f"/backups/{job_id}/step-{LAST_STEP}" in world.backups
            for stored in record.list_checkpoints():
                assert world.checker.count_copies(job_id, stored.checkpoint.key) >= 2


@pytest.mark.parametrize("seed", range(20))
def test_a_rollback_undoes_no_step_pin_or_update(seed, monkeypatch):
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", seed % 2)
    schedule = RollbackSchedule(seed)
    for _ in range(5):
        for _ in range(4):
            schedule.run_command()
        schedule.roll_back()
    schedule.finish_jobs()
