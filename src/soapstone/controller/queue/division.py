"""Decides how many nodes each job gets. `allocation` then chooses which ones."""

import heapq
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping
from functools import partial
from itertools import groupby
from math import inf
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from soapstone.controller.queue.claims import Claim
from soapstone.controller.queue.reserved_nodes import ReservedNodes

# A node changes hands only if the users' scores differ by this many nodes, plus this fraction.
HYSTERESIS_NODES = 0.5
HYSTERESIS_FRACTION = 0.1


class Rules(msgspec.Struct, frozen=True, kw_only=True):
    """What a decision depends on besides the jobs."""

    node_count: int
    # Each user's past use above the fair share, as a number of nodes to give up for it.
    excess_nodes: Mapping[str, float]
    # Breaks ties between users, lowest first.
    user_order: Mapping[str, float]
    # The most nodes of each user: the node quota, or else `node_count`.
    user_limits: Mapping[str, int]
    reserved_nodes: ReservedNodes
    # Sets of jobs that get their `min_nodes` before any lease is renewed, in this order.
    urgent_job_ids: tuple[Collection[str], ...]


class Guarantee(msgspec.Struct, frozen=True):
    """Reserved nodes that users need. Only one who shares the reservation can take them."""

    user_counts: Counter[str]
    # By node name, the users whose jobs require the node.
    requiring_users: dict[str, list[str]]

    def count_owed_nodes(self, counts: Counter[str], reserved_nodes: ReservedNodes) -> int:
        """Return the nodes that must be left for the guarantee once users have `counts`."""
        covered_count = reserved_nodes.count_covered_nodes(counts | self.user_counts)
        return covered_count - reserved_nodes.count_covered_nodes(counts)

    def count_attainable_nodes(
        self, user: str, rules: Rules, preceding_users: Iterable[str] = ()
    ) -> int:
        """Return the nodes that reservations leave `user`, who takes none of `preceding_users`."""
        if not self.user_counts:
            return rules.node_count
        preceding = {other: self.user_counts[other] for other in preceding_users}
        served = Counter(preceding | {user: rules.node_count})
        owed_count = self.count_owed_nodes(served, rules.reserved_nodes)
        return rules.node_count - sum(preceding.values()) - owed_count

    def select_withheld_nodes(self, user: str, reserved_nodes: ReservedNodes) -> frozenset[str]:
        """Return the nodes that only jobs in reservations without `user` require."""
        items = self.requiring_users.items()
        is_shared = partial(reserved_nodes.is_shared, user)
        return frozenset(name for name, users in items if not any(map(is_shared, users)))


class _Increment(NamedTuple):
    """Raises `claim` to `node_count` nodes. `bias` is added to its user's score."""

    claim: Claim
    node_count: int
    bias: float = 0.0


class Division:
    """Hands out nodes one increment at a time, to the user with the lowest score.

    Urgent jobs come first, then leases, then all jobs. An increment that does not fit is skipped,
    and later ones take its nodes: that is backfill. `groups` are from `group_claims`.

    Without a `guarantee`, only reserved nodes are divided.
    """

    def __init__(
        self, groups: Mapping[str, list[Claim]], rules: Rules, guarantee: Guarantee | None
    ) -> None:
        self.groups = groups
        self.rules = rules
        self.counts: Counter[str] = Counter()
        self.user_counts: Counter[str] = Counter()
        self.free_count = rules.node_count
        # By node name, the job that has been granted the node because it requires it.
        self.required_holders: dict[str, Claim] = {}
        self._granted: dict[str, list[Claim]] = {user: [] for user in groups}
        self._has_revoked = False
        self._is_reserved = guarantee is None
        self._guarantee = guarantee or Guarantee(Counter(), {})
        self._guaranteed_counts = self._guarantee.user_counts
        for job_ids in filter(None, rules.urgent_job_ids):
            self._fill(partial(self._iterate_urgent, job_ids))
        self._fill(self._iterate_leased)
        self._retained_counts = self.counts.copy()
        self._fill_fairly()
        if self._guaranteed_counts:  # Lend what is guaranteed to jobs that have been passed over.
            self._guarantee = Guarantee(Counter(), {})
            self._fill_fairly()
        if not self._is_reserved:
            self._fill(self._iterate_surplus)

    def count_retained_nodes(self, job_id: str) -> int:
        """Return the nodes that `job_id` has by urgency or by a lease, not by fair share."""
        return min(self._retained_counts[job_id], self.counts[job_id])

    def _count_unreserved_nodes(self, user: str) -> int:
        """Return the nodes of `user` beyond the guarantee, or minus those that it still lacks."""
        return self.user_counts[user] - self._guaranteed_counts[user]

    def _fill_fairly(self) -> None:
        """Offer nodes to all jobs, and again after a revocation, which may have freed some."""
        self._has_revoked = True
        while self._has_revoked:
            self._has_revoked = False
            self._fill(self._iterate_fair)

    def _fill(self, iterate: Callable[[list[Claim]], Iterator[_Increment]]) -> None:
        """Offer the increments that `iterate` yields for each user's jobs."""
        rules = self.rules
        increments = {user: iterate(claims) for user, claims in self.groups.items()}
        heap: list[tuple[float, float, str, _Increment]] = []

        def push_increment(user: str) -> None:
            top_priority = self.groups[user][0].priority
            if not self.free_count and all(c.priority == top_priority for c in self._granted[user]):
                return
            if (increment := next(increments[user], None)) is not None:
                score = rules.excess_nodes[user] + self._count_unreserved_nodes(user)
                entry = (score + increment.bias, rules.user_order[user], user, increment)
                heapq.heappush(heap, entry)

        for user in increments:
            push_increment(user)
        while heap:
            *_, user, increment = heapq.heappop(heap)
            self._offer_increment(increment.claim, increment.node_count)
            push_increment(user)

    def _offer_increment(self, claim: Claim, node_count: int) -> None:
        """Raise `claim` to `node_count` if that fits. A waiting job revokes lower priorities."""
        size = node_count - self.counts[claim.job_id]
        lower = [] if claim.held_count else self._list_lower_jobs(claim)
        victims = []
        if claim.required_nodes and size == node_count:
            withheld = self._guarantee.select_withheld_nodes(claim.user, self.rules.reserved_nodes)
            holders = (self.required_holders.get(name) for name in sorted(claim.required_nodes))
            victims = list(dict.fromkeys(filter(None, holders)))
            if claim.required_nodes & withheld or not set(victims).issubset(lower):
                return
            lower = [other for other in lower if other not in victims]
            size -= sum(self.counts[victim.job_id] for victim in victims)
        while not self._can_add_nodes(claim.user, size):
            if not lower:
                return
            victims.append(lower.pop())
            size -= self.counts[victims[-1].job_id]
        for victim in victims:
            self._set_count(victim, 0)
            self._has_revoked = True
        self._set_count(claim, node_count)

    def _list_lower_jobs(self, claim: Claim) -> list[Claim]:
        """Return the granted jobs that `claim` outranks, by descending priority."""
        if claim.priority == self.groups[claim.user][-1].priority:
            return []
        lower = (other for other in self._granted[claim.user] if other.priority < claim.priority)
        return sorted(lower, key=lambda other: -other.priority)

    def _can_add_nodes(self, user: str, size: int) -> bool:
        """Return whether `size` more nodes fit the cluster, the quota and the reservations."""
        if size > self.free_count or self.user_counts[user] + size > self.rules.user_limits[user]:
            return False
        if not (self._is_reserved or self._guarantee.user_counts):
            return True
        counts = self.user_counts + Counter({user: size})
        reserved_nodes = self.rules.reserved_nodes
        if self._is_reserved:
            return reserved_nodes.count_covered_nodes(counts) == counts.total()
        return self._guarantee.count_owed_nodes(counts, reserved_nodes) <= self.free_count - size

    def _set_count(self, claim: Claim, node_count: int) -> None:
        size = node_count - self.counts[claim.job_id]
        if size == node_count:
            self._granted[claim.user].append(claim)
            self.required_holders |= dict.fromkeys(claim.required_nodes, claim)
        elif not node_count:
            self._granted[claim.user].remove(claim)
            for name in claim.required_nodes:
                del self.required_holders[name]
        self.counts[claim.job_id] = node_count
        self.user_counts[claim.user] += size
        self.free_count -= size

    def _iterate_urgent(
        self, job_ids: Collection[str], claims: list[Claim]
    ) -> Iterator[_Increment]:
        """Urgent jobs that have a lease come before all that do not."""
        urgent = [claim for claim in claims if claim.job_id in job_ids and not claim.is_revoked]
        for claim in sorted(urgent, key=lambda claim: not claim.leased_count):
            if not self.counts[claim.job_id]:
                yield _Increment(claim, claim.min_nodes, -inf if claim.leased_count else 0.0)

    def _iterate_leased(self, claims: list[Claim]) -> Iterator[_Increment]:
        for claim in claims:
            if claim.leased_count:
                yield from self._iterate_up_to(claim, claim.leased_count)

    def _iterate_fair(self, claims: list[Claim]) -> Iterator[_Increment]:
        """Within a priority, jobs keep their nodes before any grows or a later one starts."""
        for _, members in groupby(claims, key=lambda claim: claim.priority):
            group = list(members)
            last_holder = max((i for i, claim in enumerate(group) if claim.kept_count), default=-1)
            for claim in group[: last_holder + 1]:
                limit = claim.kept_count or claim.min_nodes
                yield from self._iterate_up_to(claim, limit, is_kept=claim.kept_count > 0)
            for claim in group:
                yield from self._iterate_up_to(claim, claim.held_count or claim.max_nodes)
                if claim.held_count and claim.can_grow and not claim.is_protected:
                    yield from self._iterate_growth(claim)

    def _iterate_growth(self, claim: Claim) -> Iterator[_Increment]:
        count = claim.next_count
        if self.counts[claim.job_id] == claim.held_count < count:
            yield _Increment(claim, count, count - claim.held_count - 1)
        if self.counts[claim.job_id] >= count:
            yield from self._iterate_up_to(claim, claim.max_nodes)

    def _iterate_surplus(self, claims: list[Claim]) -> Iterator[_Increment]:
        """Offer nodes that would be idle to running jobs, which take them if that pays."""
        for claim in claims:
            if claim.held_count:
                yield from self._iterate_up_to(claim, claim.max_nodes)

    def _iterate_up_to(
        self, claim: Claim, limit: int, is_kept: bool = False
    ) -> Iterator[_Increment]:
        """Yield `min_nodes` as one increment and then single nodes, until one is refused."""
        while self.counts[claim.job_id] < limit:
            count = max(claim.min_nodes, self.counts[claim.job_id] + 1)
            unreserved_count = max(0, self._count_unreserved_nodes(claim.user))
            margin = HYSTERESIS_NODES + HYSTERESIS_FRACTION * unreserved_count
            yield _Increment(claim, count, -margin if is_kept else 0.0)
            if self.counts[claim.job_id] < count:
                return


def compute_guarantee(groups: Mapping[str, list[Claim]], rules: Rules) -> Guarantee:
    """Return what the jobs that fit their users' reservations would get of those alone.

    A larger job keeps its part of them during its lease. Users who require the same node both
    count, so that the result does not change with their turns on it.
    """
    members = {user: groups[user] for user in groups if rules.reserved_nodes.is_member(user)}
    relaxed = {
        user: list(_iterate_unconstrained_claims(claims)) for user, claims in members.items()
    }
    division = Division(relaxed, rules, None)
    requiring_users = defaultdict(list)
    for user, claims in members.items():
        for claim in claims:
            for name in claim.required_nodes if division.counts[claim.job_id] else ():
                requiring_users[name].append(user)
    return Guarantee(+division.user_counts, requiring_users)


def _iterate_unconstrained_claims(claims: list[Claim]) -> Iterator[Claim]:
    """Yield one user's `claims` with their required nodes cleared.

    A claim without a lease is skipped if an earlier one requires one of its nodes.
    """
    required: frozenset[str] = frozenset()
    for claim in claims:
        if claim.leased_count or required.isdisjoint(claim.required_nodes):
            required |= claim.required_nodes
            min_nodes = 1 if claim.leased_count else claim.min_nodes
            yield replace(claim, min_nodes=min_nodes, required_nodes=frozenset())
