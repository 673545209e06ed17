"""Bounds the wait of a job that fair share would start, but that smaller jobs keep passing."""

from collections.abc import Callable, Mapping, Sequence
from heapq import nlargest

from msgspec.structs import replace

from soapstone.controller.queue.backfill import Backfill
from soapstone.controller.queue.division import Claim, Rules

# After this many quanta, a blocked job preempts protected jobs, other than overdue ones.
OVERDUE_QUANTA = 2
# After this many quanta, it also preempts light users' jobs, and is not preempted by them.
STARVED_QUANTA = 3
MAX_STORED_WAIT_COUNT = 100


class Aging:
    """Sums the time for which each job was blocked since it last completed a quantum."""

    def __init__(self, blocked_seconds: Mapping[str, float]) -> None:
        self._blocked_seconds = dict(blocked_seconds)
        self._blocked_ids: list[str] = []

    def select_longest_waits(self) -> dict[str, float]:
        """Return the `MAX_STORED_WAIT_COUNT` largest sums, by job id."""
        items = self._blocked_seconds.items()
        return dict(nlargest(MAX_STORED_WAIT_COUNT, items, key=lambda item: item[1]))

    def add_time(self, seconds: float) -> None:
        """Age the jobs that the last decision left blocked."""
        for job_id in self._blocked_ids:
            self._blocked_seconds[job_id] = self._blocked_seconds.get(job_id, 0.0) + seconds

    def promote_jobs(self, claims: Sequence[Claim], rules: Rules, quantum_seconds: float) -> Rules:
        """Return `rules` with the overdue and starved jobs.

        The only job of a cluster is never protected, so the end of its quantum is unknown.
        """
        aged = [
            claim
            for claim in claims
            if claim.job_id in self._blocked_seconds
            and (claim.is_protected or not claim.held_count or len(claims) == 1)
        ]
        self._blocked_seconds = {c.job_id: self._blocked_seconds[c.job_id] for c in aged}
        blocked_ids = set(self._blocked_ids)
        quanta = {
            claim.job_id: self._blocked_seconds[claim.job_id] / quantum_seconds
            for claim in aged
            if claim.held_count or claim.job_id in blocked_ids
        }
        return replace(
            rules,
            overdue_job_ids={key for key in quanta if quanta[key] > OVERDUE_QUANTA},
            starved_job_ids={key for key in quanta if quanta[key] > STARVED_QUANTA},
        )

    def record_decision(
        self,
        claims: Sequence[Claim],
        backfills: Sequence[Backfill],
        rules: Rules,
        counts: Mapping[str, int],
        count_fair_nodes: Callable[[], Mapping[str, int]],
    ) -> None:
        """Find the blocked jobs after the decision that gave `counts` under `rules`.

        `count_fair_nodes` returns the counts without quanta and urgent jobs.
        """
        waiting_ids = [claim.job_id for claim in claims if not claim.held_count]
        fair_counts, overtaken_ids = counts, set[str]()
        if not all(map(counts.get, waiting_ids)):
            overtaken_ids = _find_overtaken_jobs(backfills, rules.excess_nodes)
            has_urgent = rules.urgent_job_ids or rules.overdue_job_ids
            if has_urgent or any(claim.is_protected for claim in claims):
                fair_counts = count_fair_nodes()
        self._blocked_ids = [
            key for key in waiting_ids if counts[key] or fair_counts[key] or key in overtaken_ids
        ]


def _find_overtaken_jobs(
    backfills: Sequence[Backfill], excess_nodes: Mapping[str, float]
) -> set[str]:
    """Return the waiting jobs of `backfills` whose users have repaid their last turn.

    Such a user receives a fair share, so fair share alone never frees enough nodes for the job.
    An excess that all competing users have too cannot be repaid, and does not count.
    """
    job_ids = set()
    for claim, _, competing_users in backfills:
        common_excess = min((excess_nodes[user] for user in competing_users), default=0.0)
        if excess_nodes[claim.user] - max(0.0, common_excess) < claim.min_nodes:
            job_ids.add(claim.job_id)
    return job_ids
