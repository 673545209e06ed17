"""Bounds the wait of a job that fair share would start, but that smaller jobs keep passing."""

from collections.abc import Mapping, Sequence
from heapq import nlargest

from soapstone.controller.queue.claims import Claim, fill_in_order

# After this many quanta, a passed job revokes leases, other than those of urgent jobs.
OVERDUE_QUANTA = 2
# After this many quanta, it also preempts light users' jobs, and is not preempted by them.
STARVED_QUANTA = 3
MAX_STORED_WAIT_COUNT = 100


class Aging:
    """Sums the time for which each job was passed since it last completed a quantum.

    `passed_job_ids` are those of the last decision.
    """

    def __init__(self, blocked_seconds: Mapping[str, float]) -> None:
        self.passed_job_ids: Sequence[str] = ()
        self._blocked_seconds = dict(blocked_seconds)

    def select_longest_waits(self) -> dict[str, float]:
        """Return the `MAX_STORED_WAIT_COUNT` largest sums, by job id."""
        items = self._blocked_seconds.items()
        return dict(nlargest(MAX_STORED_WAIT_COUNT, items, key=lambda item: item[1]))

    def add_time(self, seconds: float) -> None:
        """Age `passed_job_ids`."""
        for job_id in self.passed_job_ids:
            self._blocked_seconds[job_id] = self._blocked_seconds.get(job_id, 0.0) + seconds

    def forget_served_jobs(self, claims: Sequence[Claim]) -> None:
        """Keep only the sums of those of `claims` that wait or are within their quantum.

        The only job of a cluster is never protected, so the end of its quantum is unknown.
        """
        self._blocked_seconds = {
            claim.job_id: self._blocked_seconds[claim.job_id]
            for claim in claims
            if claim.job_id in self._blocked_seconds
            and (claim.is_protected or not claim.held_count or len(claims) == 1)
        }

    def select_blocked_jobs(
        self, groups: Mapping[str, list[Claim]], user_limits: Mapping[str, int], seconds: float
    ) -> set[str]:
        """Return the jobs passed for over `seconds`, and the running jobs that they come after.

        A job that does not fit beside its user's earlier ones is left out.
        """
        job_ids = {key for key, total in self._blocked_seconds.items() if total > seconds}
        selected = set()
        for user, claims in groups.items() if job_ids else ():
            counts = fill_in_order(claims, user_limits[user])
            earlier_ids: set[str] = set()
            for claim in (claim for claim in claims if claim.job_id in counts):
                is_due = claim.leased_count or claim.job_id in self.passed_job_ids
                if is_due and claim.job_id in job_ids:
                    selected |= earlier_ids | {claim.job_id}
                if claim.held_count:
                    earlier_ids.add(claim.job_id)
        return selected
