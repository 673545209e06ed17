"""Selects the jobs that an advance runs, so that a long queue does not slow down running jobs."""

from collections.abc import Mapping

from soapstone.controller.job.machine import JobMachine
from soapstone.controller.membership import Membership

MAX_IDLE_JOBS_PER_ADVANCE = 48


class JobRotation:
    """Selects every job that has nodes or has had an event, and the idle jobs in turn."""

    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        self._woken_ids: set[str] = set()
        self._idle_index = 0

    def wake_job(self, job_id: str) -> None:
        """Include `job_id` in the next selection."""
        self._woken_ids.add(job_id)

    def select_jobs(self, machines: Mapping[str, JobMachine]) -> list[JobMachine]:
        """Return jobs with workers first, so that they leave a node before another job takes it."""
        idle_ids = [
            job_id
            for job_id, machine in machines.items()
            if job_id not in self._woken_ids and not self._is_due(machine)
        ]
        self._woken_ids = set()
        start = self._idle_index if self._idle_index < len(idle_ids) else 0
        self._idle_index = start + MAX_IDLE_JOBS_PER_ADVANCE
        skipped_ids = {*idle_ids[:start], *idle_ids[self._idle_index :]}
        selected = [machine for job_id, machine in machines.items() if job_id not in skipped_ids]
        return sorted(selected, key=lambda machine: machine.run is None)

    def _is_due(self, machine: JobMachine) -> bool:
        record = machine.writer.desired
        if machine.run is not None or machine.queue_view.grant.nodes or record.state == "starting":
            return True
        if not machine.replicas.is_verified and self._membership.has_started():
            return True
        return record.latest is not None and not machine.replicas.survey.is_complete
