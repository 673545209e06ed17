"""Selects the jobs that an advance runs, so that a long queue does not slow down running jobs."""

from collections.abc import Iterable, Mapping

from soapstone.controller.job.machine import JobMachine
from soapstone.controller.nodes.membership import Membership

# Up to this many jobs, every advance runs all of them.
UNROTATED_JOB_COUNT = 48
IDLE_JOBS_PER_SECOND = 400
MAX_IDLE_JOBS_PER_ADVANCE = 200


class JobRotation:
    """Selects every job that has nodes or has had an event, and the idle jobs in turn."""

    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        self._membership_state: tuple[int, bool] | None = None
        self._woken_ids: set[str] = set()
        self._remaining_ids: list[str] = []
        self._selected: list[JobMachine] = []
        self._selected_at = 0.0

    def wake_jobs(self, job_ids: Iterable[str]) -> None:
        """Include `job_ids` in the next selection."""
        self._woken_ids.update(job_ids)

    def select_jobs(self, machines: Mapping[str, JobMachine], now: float) -> list[JobMachine]:
        """Return jobs with workers first, so that they leave a node before another job takes it.

        Their fences then also precede those of waiting jobs.
        """
        job_ids = self._woken_ids
        self._woken_ids = set()
        if len(machines) <= UNROTATED_JOB_COUNT:
            selected = list(machines.values())
        else:
            job_ids.update(
                self._find_due_jobs(machines), self._select_next_idle_jobs(machines, now)
            )
            selected = [machines[job_id] for job_id in sorted(job_ids) if job_id in machines]
            selected.sort(key=lambda machine: machine.record.submitted_at)
        self._selected = sorted(selected, key=lambda item: not (item.run or item.adoption))
        return self._selected

    def _find_due_jobs(self, machines: Mapping[str, JobMachine]) -> list[str]:
        """Return the ids of the jobs that must run in every advance.

        All jobs are examined only after a change of the members, since nothing else makes an idle
        job due without an event.
        """
        state = (self._membership.version, self._membership.has_started())
        candidates = self._selected if state == self._membership_state else machines.values()
        self._membership_state = state
        return [machine.record.job_id for machine in candidates if self._is_due(machine)]

    def _select_next_idle_jobs(self, machines: Mapping[str, JobMachine], now: float) -> list[str]:
        count = 1 + int(IDLE_JOBS_PER_SECOND * (now - self._selected_at))
        count = min(count, MAX_IDLE_JOBS_PER_ADVANCE)
        self._selected_at = now
        job_ids = self._remaining_ids or list(machines)
        self._remaining_ids = job_ids[count:]
        return job_ids[:count]

    def _is_due(self, machine: JobMachine) -> bool:
        record = machine.record
        if machine.run is not None or machine.queue_view.grant.nodes or record.state == "starting":
            return True
        if record.is_successor_due or machine.adoption is not None:
            return True
        if not machine.replicas.is_surveyed:
            return self._membership.has_started() and machine.replicas.is_generation_confirmed
        return record.latest is not None and not machine.replicas.survey.is_complete
