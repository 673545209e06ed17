"""Archived jobs on a simulated cluster."""

from functools import partial

from soapstone.controller.metadata.compaction import compact_next_job
from soapstone.spec.job import Checkpoint, Resources
from tests.support.simulation.schedules import Schedule
from tests.support.simulation.shared_cluster import submit_job
from tests.support.simulation.training import build_job


def wait_for_archive(world):
    def is_archived():
        return not any(key.startswith("jobs/") for key in world.store.entries)

    world.run_until(lambda: is_archived() and not world.coordinator.jobs, 300)


def archive_jobs(world, job_count=3, user="operator", **overrides):
    checkpoint = Checkpoint(keep_every=2)
    job_ids = []
    for index in range(job_count):
        job_ids.append(submit_job(world, user, str(index), 5, checkpoint=checkpoint, **overrides))
        world.queue.run_for(0.1)
    wait_for_archive(world)
    return job_ids


def compact_jobs(metadata, term):
    while compact_next_job(metadata.store, term):
        if metadata.read_term() != term:
            break  # A deposed controller's writes never apply.


class ArchiveSchedule(Schedule):
    """Random faults and commands on a cluster that already has archived jobs."""

    def inject_compaction(self):
        for controller in self.world.list_serving_controllers()[-1:]:
            controller.driver.start_call(
                partial(compact_jobs, controller.metadata, controller.term)
            )

    def _submit_jobs(self):
        for key in "ab":
            job = build_job(3, checkpoint=Checkpoint(keep_every=2, backup_url="url"))
            self._job_ids.append(self.world.submit_job(job, key))
        wait_for_archive(self.world)
        job = build_job(12, checkpoint=Checkpoint(backup_url="url"), resources=Resources(1, 2))
        self._job_ids.append(self.world.submit_job(job, "running"))
        self.world.run_until(lambda: len(self.world.checker.records) == len(self._job_ids))

    def _send_command(self, command, *arguments, job_id=None):
        job_id = job_id or self.random.choice(self._job_ids)
        for controller in self.world.list_serving_controllers():
            controller.coordinator.archive.load_job(job_id)
        self.queue.run_for(0.3)
        super()._send_command(command, *arguments, job_id=job_id)
