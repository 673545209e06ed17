"""The queue policy over time: charges usage, and decides which job has which nodes."""

from collections import Counter, defaultdict
from collections.abc import Collection, Mapping, Sequence
from functools import partial
from statistics import fmean

import msgspec
from msgspec.structs import replace

from soapstone.controller.queue.aging import Aging
from soapstone.controller.queue.allocation import (
    MIN_QUANTUM_SECONDS,
    Demand,
    build_claims,
    limit_claims,
    select_nodes,
)
from soapstone.controller.queue.backfill import Backfill, find_backfills
from soapstone.controller.queue.division import Claim, Division, Rules
from soapstone.protocol.registry import Registry
from soapstone.protocol.usage import Usage, charge_usage, compute_fair_shares

# A light user has at most this fraction of the mean usage of the users with jobs.
LIGHT_USAGE_FRACTION = 0.5
UNSUITABLE_NODES_REASON = (
    "other jobs are using the nodes that it needs; the rest are too small, or it avoids them"
)


class Grant(msgspec.Struct, frozen=True):
    """The nodes that a job should have, and those of them that it can take now (`available`).

    A running job releases its other nodes at its next commit. `reason` says why a job waits.
    """

    nodes: frozenset[str] = frozenset()
    available: frozenset[str] = frozenset()
    reason: str = "waiting for nodes"


class Scheduler:
    """Keeps each user's `usages` up to `charged_at`, starting from those in `registry`.

    `held_counts` and `fair_shares` are by user, as of the last decision.
    """

    def __init__(self, registry: Registry) -> None:
        self.usages, self.charged_at = registry.usages, registry.charged_at
        self.held_counts: Counter[str] = Counter()
        self.fair_shares: dict[str, float] = {}
        self._excess_counts: dict[str, float] = {}
        self._counts: dict[str, int] = {}
        self._reserved_job_counts: dict[str, int] = {}
        self.aging = Aging(registry.blocked_seconds)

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
        quanta = [d.quantum_seconds for d in candidates if d.is_running] or [MIN_QUANTUM_SECONDS]
        claims = build_claims(candidates, len(names), self._counts)
        rules = self._build_rules(candidates, len(names), registry, fmean(quanta))
        rules = self.aging.promote_jobs(claims, rules, max(quanta))
        division, selected, limited_ids = _divide_nodes(candidates, claims, names, rules)
        self._counts, self._reserved_job_counts = division.counts, division.reserved_job_counts
        outranked_ids = _find_outranked_jobs(candidates)
        eligible_claims = [claim for claim in claims if claim.job_id not in outranked_ids]
        backfills = find_backfills(eligible_claims, len(names), rules, division)
        count_fair_nodes = partial(_count_fair_nodes, candidates, claims, names, rules)
        self.aging.record_decision(claims, backfills, rules, division.counts, count_fair_nodes)
        self._measure_shares(candidates, claims, division, backfills, rules)
        grants = self._build_grants(demands, selected, rules, division.reserved_counts)
        waiting_ids = (job_id for job_id in limited_ids if not selected[job_id])
        return grants | dict.fromkeys(waiting_ids, Grant(reason=UNSUITABLE_NODES_REASON))

    def shift_clock(self, seconds: float) -> None:
        """Move `charged_at` by `seconds`, by which the system clock has been changed."""
        if self.charged_at is not None:
            self.charged_at += seconds

    def _build_rules(
        self, demands: Sequence[Demand], node_count: int, registry: Registry, mean_quantum: float
    ) -> Rules:
        now = self.charged_at or 0.0
        usages = {demand.user: self.usages.get(demand.user, Usage()) for demand in demands}
        quotas = {user: registry.get_limits(user).node_quota for user in usages}
        reservations = [item for item in registry.reservations.values() if item.is_active(now)]
        # A user's own reservation is used before one that others need too.
        reservations.sort(key=lambda item: len(usages.keys() & item.users))
        return Rules(
            excess_nodes={user: usage.excess / mean_quantum for user, usage in usages.items()},
            user_order={user: usage.decayed for user, usage in usages.items()},
            node_quotas={user: quota for user, quota in quotas.items() if quota is not None},
            reservations=[(item.users, item.node_count) for item in reservations],
            reserved_job_counts=self._reserved_job_counts,
            urgent_job_ids=_find_light_jobs(demands, usages, node_count),
        )

    def _measure_shares(
        self,
        demands: Sequence[Demand],
        claims: list[Claim],
        division: Division,
        backfills: Sequence[Backfill],
        rules: Rules,
    ) -> None:
        """Compare what users hold with equal shares of it.

        Reserved nodes count only between the users of their reservation. Nodes that are too small
        for the other users' jobs do not count, nor does backfill for which nobody competes.
        """
        held: Counter[str] = Counter()
        for claim in claims:
            held[claim.user] += claim.held_count
        node_limits = division.compute_node_limits(held)
        limits, unmet = _count_usable_nodes(demands, claims, node_limits)
        shared_demands = _relax_displaced_demands(demands, unmet, division)
        unsuitable = _count_uncontested_nodes(demands, shared_demands)
        free_backfill = Counter(
            {item.claim.user: item.node_count for item in backfills if not item.competing_users}
        )
        member_demands = _relax_movable_demands(demands, unmet, rules.reservations)
        exempt = _count_uncontested_nodes(demands, member_demands) | free_backfill
        exempt |= unsuitable & (held - division.reserved_counts)
        missing_counts = limits - held
        reserved_excess = _measure_reserved_excess(held - exempt, limits - exempt, division, rules)
        unsuitable -= _count_movable_reserved_nodes(demands, division)
        uncontested = unsuitable & (held - division.reserved_counts) | free_backfill
        shared = held - uncontested
        if rules.reservations:
            node_limits = _limit_reservation_users(claims, node_limits, division, rules)
            limits, _ = _count_usable_nodes(demands, claims, node_limits)
        limits |= _count_backfill_limits(demands, backfills, held, division)
        reserved = shared & division.reserved_counts
        shared -= reserved
        shared_limits = {
            user: max(0.0, count + min(0.0, reserved_excess[user]))
            for user, count in (limits - uncontested - reserved).items()
        }
        shares = compute_fair_shares(shared_limits, shared.total())
        self.held_counts = held
        self.fair_shares = shares | {u: shares.get(u, 0.0) + n for u, n in uncontested.items()}
        self._excess_counts = {
            user: reserved_excess[user] + shared[user] - shares.get(user, 0.0) for user in held
        }
        # Unreserved nodes beyond `shared_limits` are due to the reservations' users.
        surplus_count = max(0.0, shared.total() - sum(shared_limits.values()))
        surplus_limits = {
            user: max(0.0, missing_counts[user] + count)
            for user, count in self._excess_counts.items()
            if reserved_excess[user]
        }
        for user, share in compute_fair_shares(surplus_limits, surplus_count).items():
            self._excess_counts[user] -= share

    def _build_grants(
        self,
        demands: Sequence[Demand],
        selected: dict[str, frozenset[str]],
        rules: Rules,
        reserved: Counter[str],
    ) -> dict[str, Grant]:
        """A job starts on the idle part of its nodes if that is at least half of them.

        Nodes that a user's jobs have yet to release count against that user's node quota.
        """
        held = frozenset().union(*(demand.plan_nodes for demand in demands if demand.is_running))
        counts: Counter[str] = Counter()
        max_priorities: dict[str, int] = {}
        unused_quotas = dict(rules.node_quotas)
        for demand in demands:
            if demand.user in unused_quotas:
                unused_quotas[demand.user] -= len(demand.held_nodes)
            if selected.get(demand.job_id):
                priority = demand.resources.priority
                max_priorities[demand.user] = max(
                    priority, max_priorities.get(demand.user, priority)
                )
                counts[demand.user] += len(selected[demand.job_id])
        grants = {}
        empty_grants: dict[tuple[str, int | None, bool], Grant] = {}
        for demand in demands:
            if not (nodes := selected.get(demand.job_id)):
                priority = demand.resources.priority
                has_lower_priority = priority < max_priorities.get(demand.user, priority)
                key = (demand.user, demand.resources.min_nodes, has_lower_priority)
                if key not in empty_grants:
                    reason = _explain_wait(demand, has_lower_priority, counts, rules, reserved)
                    empty_grants[key] = Grant(reason=reason)
                grants[demand.job_id] = empty_grants[key]
                continue
            available = nodes - held | nodes & demand.held_nodes
            if demand.user in unused_quotas:
                available = _limit_growth(demand, available, unused_quotas[demand.user])
            least_count = max(demand.min_nodes, 0 if demand.is_running else len(nodes) / 2)
            if len(available) < least_count or not available >= demand.required_nodes:
                available = frozenset()
            if demand.user in unused_quotas:
                unused_quotas[demand.user] -= max(0, len(available) - len(demand.held_nodes))
            reason = "other jobs release its nodes at their next commit"
            grants[demand.job_id] = Grant(nodes, available, reason)
        return grants


def _limit_growth(demand: Demand, nodes: frozenset[str], unused_quota: int) -> frozenset[str]:
    """Return `nodes`, or only as many as `demand` holds if the increase exceeds `unused_quota`."""
    held, required = demand.held_nodes, demand.required_nodes
    if len(nodes) - len(held) <= unused_quota:
        return nodes
    ordered = sorted(nodes, key=lambda name: (name not in required, name not in held, name))
    return frozenset(ordered[: len(held)])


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


def _divide_nodes(
    demands: Sequence[Demand], claims: list[Claim], names: Sequence[str], rules: Rules
) -> tuple[Division, dict[str, frozenset[str]], Collection[str]]:
    """If only nodes that a job cannot use are left for its share, other jobs get them.

    Also return the ids of the jobs that this has limited.
    """
    max_counts: dict[str, int] = {}
    while True:
        division = Division(limit_claims(claims, max_counts), len(names), rules)
        division.counts = dict.fromkeys(max_counts, 0) | division.counts
        selected = select_nodes(demands, names, division.counts, rules.excess_nodes, division.ranks)
        limits = {
            job_id: len(nodes)
            for job_id, nodes in selected.items()
            if len(nodes) < division.counts[job_id]
        }
        if not limits:
            return division, selected, max_counts
        max_counts |= limits


def _map_required_node_holders(demands: Sequence[Demand]) -> dict[str, Demand]:
    """Return, by node name, the job that both holds and requires the node."""
    return {name: d for d in demands for name in d.required_nodes & d.held_nodes}


def _find_outranked_jobs(demands: Sequence[Demand]) -> set[str]:
    """Return the waiting jobs that lose a required node to a higher priority of their own user.

    They wait for that running job, not for backfill.
    """
    holders = _map_required_node_holders(demands)
    return {
        demand.job_id
        for demand in demands
        if not demand.is_running
        for name in demand.required_nodes
        if (holder := holders.get(name))
        and holder.user == demand.user
        and holder.resources.priority > demand.resources.priority
    }


def _count_usable_nodes(
    demands: Sequence[Demand], claims: Sequence[Claim], node_limits: Mapping[str, int]
) -> tuple[Counter[str], list[Demand]]:
    """Return how many of `node_limits` each user can use, and the demands that ask for more nodes.

    A waiting job does not count if it cannot run beside its user's earlier jobs.
    """
    counts: Counter[str] = Counter()
    unmet = []
    pairs = zip(demands, claims, strict=True)
    for demand, claim in sorted(pairs, key=lambda pair: -pair[1].priority):
        if claim.held_count or counts[claim.user] + claim.min_nodes <= node_limits[claim.user]:
            count = claim.max_nodes if claim.can_grow else claim.held_count or claim.max_nodes
            counts[claim.user] = min(node_limits[claim.user], counts[claim.user] + count)
            if count > claim.held_count:
                unmet.append(demand)
    return counts, unmet


def _limit_reservation_users(
    claims: Sequence[Claim], node_limits: Mapping[str, int], division: Division, rules: Rules
) -> dict[str, int]:
    """Lower `node_limits` by the nodes that other users retain in the same reservations.

    A job that exceeds its user's reservations needs unreserved nodes for its turn, so it keeps the
    user's limit.
    """
    reserved_totals: Counter[str] = Counter()
    for users, count in rules.reservations:
        reserved_totals.update(dict.fromkeys(users, count))
    retained = division.count_retained_nodes()
    free_count = division.node_count - retained.total()
    limits = {user: min(limit, free_count + retained[user]) for user, limit in node_limits.items()}
    for claim in claims:
        if reserved_totals[claim.user] < claim.min_nodes <= node_limits[claim.user]:
            limits[claim.user] = node_limits[claim.user]
    return limits


def _count_backfill_limits(
    demands: Sequence[Demand], backfills: Sequence[Backfill], held: Counter[str], division: Division
) -> Counter[str]:
    """Count, by user, `held` plus the `min_nodes` of a job that awaits a turn on a required node.

    Uncontested backfill yields to that job, so it does not use up the quota that the job needs.
    A reserved job on that node is not charged for it, and so does not count.
    """
    unreserved = [d for d in demands if not division.reserved_job_counts.get(d.job_id)]
    holders = _map_required_node_holders(unreserved)
    job_ids = {item.claim.job_id for item in backfills if not item.competing_users}
    return Counter(
        {
            demand.user: held[demand.user] + demand.min_nodes
            for demand in demands
            for name in demand.required_nodes
            if demand.job_id in job_ids and holders.get(name, demand).user != demand.user
        }
    )


def _measure_reserved_excess(
    held: Counter[str], limits: Counter[str], division: Division, rules: Rules
) -> defaultdict[str, float]:
    """Return, by user, the `held` reserved nodes minus equal shares of each reservation's."""
    excess: defaultdict[str, float] = defaultdict(float)
    missing_counts = limits - (held & division.reserved_counts)
    for (users, _), counts in zip(rules.reservations, division.reservation_counts, strict=True):
        reserved = counts & held
        held = held - reserved
        member_limits = {u: max(0.0, reserved[u] + missing_counts[u] + excess[u]) for u in users}
        for user, share in compute_fair_shares(member_limits, reserved.total()).items():
            excess[user] += reserved[user] - share
    return excess


def _count_uncontested_nodes(demands: Sequence[Demand], unmet: Sequence[Demand]) -> Counter[str]:
    """Count, by user, the held nodes that suit none of the other users' `unmet` demands.

    If they have no such demand, their limits already make those nodes part of the fair share.
    """
    unconstrained_users = {demand.user for demand in unmet if not demand.suitable_nodes}
    suitable_sets = {(d.user, d.suitable_nodes) for d in unmet if d.suitable_nodes}
    counts: Counter[str] = Counter()
    for demand in demands if suitable_sets else ():
        if demand.is_running and unconstrained_users <= {demand.user}:
            others = [names for user, names in suitable_sets if user != demand.user]
            counts[demand.user] += len(demand.held_nodes.difference(*others)) if others else 0
    return counts


def _relax_movable_demands(
    demands: Sequence[Demand],
    unmet: Sequence[Demand],
    reservations: Sequence[tuple[Collection[str], int]],
) -> list[Demand]:
    """Return `unmet`, without `suitable_nodes` where a node of any size would do.

    The job on a required node then moves, unless it requires that node too. For a user of
    `reservations`, only the jobs of users of the same ones count as immovable.
    """
    holders = _map_required_node_holders(demands)
    relaxed = []
    for demand in unmet:
        users = {holders[name].user for name in demand.required_nodes if name in holders}
        for members, _ in reservations if users else ():
            if demand.user in members:
                users.intersection_update(members)
        is_movable = demand.suitable_nodes and not users
        relaxed.append(replace(demand, suitable_nodes=frozenset()) if is_movable else demand)
    return relaxed


def _relax_displaced_demands(
    demands: Sequence[Demand], unmet: Sequence[Demand], division: Division
) -> list[Demand]:
    """Return `unmet`, relaxed where another user's reserved job could move off a required node.

    That job is not charged for the node, so the nodes to which it could move are contested instead.
    It must be within its user's reservations, and fit the cluster together with the unmet demand.
    """
    reserved = (d for d in demands if division.reserved_job_counts.get(d.job_id, 0) >= d.min_nodes)
    holders = {name: demand for demand in reserved for name in demand.held_nodes}

    def has_movable_holder(demand: Demand) -> bool:
        return any(
            holder.min_nodes + demand.min_nodes <= division.node_count
            for name in demand.required_nodes
            if (holder := holders.get(name)) and holder.user != demand.user
        )

    return [
        relaxed if has_movable_holder(d) else d
        for d, relaxed in zip(unmet, _relax_movable_demands(demands, unmet, ()), strict=True)
    ]


def _count_movable_reserved_nodes(demands: Sequence[Demand], division: Division) -> Counter[str]:
    """Count, by user, the reserved nodes for which a node of any size would do.

    Only a job within its user's reservations has a right to its `required_nodes`.
    """
    counts: Counter[str] = Counter()
    for demand in demands:
        count = division.reserved_job_counts.get(demand.job_id, 0)
        if count >= demand.min_nodes:
            count = max(0, count - len(demand.required_nodes))
        counts[demand.user] += count
    return counts


def _count_fair_nodes(
    demands: Sequence[Demand], claims: list[Claim], names: Sequence[str], rules: Rules
) -> dict[str, int]:
    """Return the counts without quanta and urgent jobs. No job gets nodes that it cannot use."""
    claims = [replace(claim, is_protected=False) for claim in claims]
    rules = replace(rules, overdue_job_ids=(), urgent_job_ids=(), starved_job_ids=())
    if not any(demand.required_nodes for demand in demands):
        return Division(claims, len(names), rules).counts
    demands = [replace(demand, is_protected=False) for demand in demands]
    return _divide_nodes(demands, claims, names, rules)[0].counts


def _find_light_jobs(
    demands: Sequence[Demand], usages: dict[str, Usage], node_count: int
) -> set[str]:
    """Return one small new job of each light user whose other jobs hold no nodes.

    It stays urgent until its first commit, so that two such jobs cannot keep displacing each other.
    """
    if not usages:
        return set()
    limit = LIGHT_USAGE_FRACTION * fmean(usage.decayed for usage in usages.values())
    users = {user for user, usage in usages.items() if usage.decayed < limit}
    users -= {demand.user for demand in demands if demand.is_running and not demand.is_new}
    small = [d for d in demands if d.user in users and d.is_new and 2 * d.min_nodes <= node_count]
    small.sort(key=lambda demand: (not demand.is_running, -demand.resources.priority))
    return set({demand.user: demand.job_id for demand in reversed(small)}.values())


def _explain_wait(
    demand: Demand,
    has_lower_priority: bool,
    counts: Counter[str],
    rules: Rules,
    reserved: Counter[str],
) -> str:
    user, quota = demand.user, rules.node_quotas.get(demand.user)
    blocking_jobs = "higher-priority jobs" if has_lower_priority else "earlier jobs"
    if quota is not None and counts[user] + demand.min_nodes > quota:
        return f"it would exceed the node quota of user {user}, which is {quota}"
    if counts[user] == counts.total():
        return f"{blocking_jobs} are using the nodes"
    if counts[user]:
        return f"{blocking_jobs} of user {user} are using that user's fair share"
    is_member = any(user in users for users, _ in rules.reservations)
    if reserved.total() == counts.total() and not is_member:
        return "the nodes are reserved for other users"
    return "other users' jobs have their turn under fair share"
