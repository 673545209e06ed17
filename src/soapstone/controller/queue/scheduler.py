"""The queue policy over time: charges usage, and decides which job has which nodes."""

from collections import Counter
from collections.abc import Mapping, Sequence
from statistics import fmean

from msgspec.structs import replace

from soapstone.controller.queue.aging import OVERDUE_QUANTA, STARVED_QUANTA, Aging
from soapstone.controller.queue.allocation import Grant, build_grants, select_nodes
from soapstone.controller.queue.claims import (
    MIN_QUANTUM_SECONDS,
    Claim,
    Demand,
    build_claims,
    group_claims,
)
from soapstone.controller.queue.contention import Contention
from soapstone.controller.queue.division import Division, Rules, compute_guarantee
from soapstone.controller.queue.reserved_nodes import ReservedNodes
from soapstone.controller.queue.wait_reasons import explain_waits
from soapstone.protocol.registry import Registry
from soapstone.protocol.usage import Usage, charge_usage

# A light user has at most this fraction of the mean usage of the users with jobs.
LIGHT_USAGE_FRACTION = 0.5


class Scheduler:
    """Keeps each user's `usages` up to `charged_at`, starting from those in `registry`.

    `held_counts` and `fair_shares` are by user, as of the last decision. `leases` has the node
    count that it gave each job that holds or gets nodes.
    """

    def __init__(self, registry: Registry) -> None:
        self.usages = registry.usages
        self.charged_at = registry.charged_at
        self.leases = registry.leases
        self.aging = Aging(registry.blocked_seconds)
        self.held_counts: Counter[str] = Counter()
        self.fair_shares: dict[str, float] = {}
        self._excess_counts: dict[str, float] = {}

    def schedule_jobs(
        self, demands: Sequence[Demand], names: Sequence[str], registry: Registry, unix_time: float
    ) -> dict[str, Grant]:
        """Divide the nodes `names` among `demands`, which are in order of submission."""
        if self.charged_at is not None:
            seconds = max(0.0, unix_time - self.charged_at)
            self.usages = charge_usage(self.usages, self.held_counts, self._excess_counts, seconds)
            self.aging.add_time(seconds)
        self.charged_at = unix_time
        candidates = _select_candidates(demands, len(names))
        claims = build_claims(candidates, len(names), self.leases)
        self.aging.forget_served_jobs(claims)
        groups = group_claims(claims)
        rules = self._build_rules(candidates, groups, len(names), registry)
        guarantee = compute_guarantee(groups, rules)
        contention = Contention(groups, rules, guarantee)
        self._record_contention(contention)
        max_counts: dict[str, int] = {}
        while True:
            division = Division(groups, rules, guarantee)
            selected = select_nodes(candidates, names, division.counts)
            limits = {k: len(v) for k, v in selected.items() if len(v) < division.counts[k]}
            if not limits:
                break
            # Only nodes that these jobs avoid were left for them, so other jobs get those.
            max_counts |= limits
            groups = group_claims(_limit_claims(claims, max_counts))
        self.leases = _record_leases(claims, division)
        grants = build_grants(candidates, selected, rules.user_limits)
        return explain_waits(demands, grants, division, contention, max_counts)

    def shift_clock(self, seconds: float) -> None:
        """Move `charged_at` by `seconds`, by which the system clock has been changed."""
        if self.charged_at is not None:
            self.charged_at += seconds

    def _build_rules(
        self,
        demands: Sequence[Demand],
        groups: Mapping[str, list[Claim]],
        node_count: int,
        registry: Registry,
    ) -> Rules:
        now = self.charged_at or 0.0
        quanta = [d.quantum_seconds for d in demands if d.is_running] or [MIN_QUANTUM_SECONDS]
        mean_quantum = fmean(quanta)
        usages = {user: self.usages.get(user, Usage()) for user in groups}
        quotas = {user: registry.get_limits(user).node_quota for user in groups}
        limits = {u: node_count if n is None else min(n, node_count) for u, n in quotas.items()}
        reservations = [item for item in registry.reservations.values() if item.is_active(now)]
        return Rules(
            node_count=node_count,
            excess_nodes={user: usage.excess / mean_quantum for user, usage in usages.items()},
            user_order={user: usage.decayed for user, usage in usages.items()},
            user_limits=limits,
            reserved_nodes=ReservedNodes([(item.users, item.node_count) for item in reservations]),
            urgent_job_ids=(
                self.aging.select_blocked_jobs(groups, limits, STARVED_QUANTA * max(quanta)),
                _find_light_jobs(demands, groups, usages, node_count),
                self.aging.select_blocked_jobs(groups, limits, OVERDUE_QUANTA * max(quanta)),
            ),
        )

    def _record_contention(self, contention: Contention) -> None:
        self.aging.passed_job_ids = contention.passed_job_ids
        self.held_counts = contention.held_counts
        self.fair_shares = contention.fair_shares
        self._excess_counts = {
            user: self.held_counts[user] - share for user, share in self.fair_shares.items()
        }


def _record_leases(claims: Sequence[Claim], division: Division) -> dict[str, int]:
    """Return the counts of the jobs that hold or get nodes. No lease grows during its quantum."""
    leases = {}
    for claim in claims:
        count = division.counts[claim.job_id]
        if claim.is_protected:
            count = min(count, max(claim.min_nodes, claim.leased_count))
        if count or claim.held_count:
            leases[claim.job_id] = count
    return leases


def _select_candidates(demands: Sequence[Demand], node_count: int) -> list[Demand]:
    """Leave out each waiting job behind equal ones of its user that would fill the cluster."""
    earlier_counts: dict[tuple[object, ...], int] = {}
    candidates = []
    for demand in demands:
        if not (demand.is_running or demand.avoided_nodes or demand.required_nodes):
            resources = demand.resources
            key = (demand.user, resources.priority, resources.min_nodes, demand.is_new)
            if (earlier_count := earlier_counts.get(key, 0)) >= node_count:
                continue
            earlier_counts[key] = earlier_count + demand.min_nodes
        candidates.append(demand)
    return candidates


def _limit_claims(claims: Sequence[Claim], max_counts: Mapping[str, int]) -> list[Claim]:
    """Return `claims` for at most `max_counts` nodes by job id, without those that need more."""
    fields = ("max_nodes", "held_count", "kept_count", "leased_count", "next_count")
    limited = []
    for claim in claims:
        count = max_counts.get(claim.job_id)
        if count is None:
            limited.append(claim)
        elif count >= claim.min_nodes:
            limited.append(replace(claim, **{f: min(count, getattr(claim, f)) for f in fields}))
    return limited


def _find_light_jobs(
    demands: Sequence[Demand],
    groups: Mapping[str, list[Claim]],
    usages: Mapping[str, Usage],
    node_count: int,
) -> set[str]:
    """Return one small new job of each light user whose other jobs hold no nodes.

    It stays urgent until its first commit or fault, so that two such jobs cannot keep displacing
    each other. It has its user's highest priority, since a higher one would take over its nodes.
    """
    if not usages:
        return set()
    limit = LIGHT_USAGE_FRACTION * fmean(usage.decayed for usage in usages.values())
    users = {user for user, usage in usages.items() if usage.decayed < limit}
    users -= {demand.user for demand in demands if demand.is_running and not demand.is_new}
    small = [d for d in demands if d.user in users and d.is_new and 2 * d.min_nodes <= node_count]
    small = [d for d in small if d.resources.priority == groups[d.user][0].priority]
    small.sort(key=lambda demand: not demand.is_running)
    return set({demand.user: demand.job_id for demand in reversed(small)}.values())
