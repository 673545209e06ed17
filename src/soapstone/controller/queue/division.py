"""Decides how many nodes each job gets. `allocation` then chooses which ones."""

import heapq
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from functools import partial
from itertools import groupby
from math import ceil, inf
from typing import NamedTuple

import msgspec

# A running job restarts to grow, so it competes only for at least this fraction of its size.
MIN_GROWTH_FRACTION = 0.25
# A node changes hands only if the users' scores differ by this many nodes, plus this fraction.
HYSTERESIS_NODES = 0.5
HYSTERESIS_FRACTION = 0.1


class Claim(msgspec.Struct, frozen=True, kw_only=True):
    """A job that holds `held_count` nodes, of which the last decision let it keep `kept_count`."""

    job_id: str
    user: str
    priority: int
    min_nodes: int
    max_nodes: int
    held_count: int
    kept_count: int
    is_protected: bool
    can_grow: bool


class Rules(msgspec.Struct, frozen=True, kw_only=True):
    """What a decision depends on besides the jobs.

    `excess_nodes` is each user's past use above the fair share, as a number of nodes to give up
    for it. `reservations` are (users, node count). `urgent_job_ids` get their `min_nodes` even
    from protected jobs, and `starved_job_ids` even from urgent ones. `user_order` breaks ties
    between users, lowest first.
    """

    excess_nodes: Mapping[str, float] = {}
    user_order: Mapping[str, float] = {}
    node_quotas: Mapping[str, int] = {}
    reservations: Sequence[tuple[Collection[str], int]] = ()
    urgent_job_ids: Collection[str] = ()
    starved_job_ids: Collection[str] = ()


def group_claims(claims: Sequence[Claim]) -> dict[str, list[Claim]]:
    """Return each user's `claims` by descending priority, and then in their given order."""
    groups = defaultdict(list)
    for claim in sorted(claims, key=lambda claim: -claim.priority):
        groups[claim.user].append(claim)
    return groups


class _Increment(NamedTuple):
    """Raises `claim` to `node_count` nodes. `bias` is added to its user's score."""

    claim: Claim
    node_count: int
    bias: float


class Division:
    """Hands out `node_count` nodes one increment at a time, to the user with the lowest score.

    A score is the user's excess plus the unreserved nodes given so far. An increment that does
    not fit is skipped, and later ones take its nodes: that is backfill. `claims` are in order of
    submission. The results are `counts` by job and `reserved_counts` by user. `ranks` has, for
    the jobs that got nodes by a reservation, as starved or as urgent, their position in that order.
    """

    def __init__(self, claims: Sequence[Claim], node_count: int, rules: Rules) -> None:
        self.counts = dict.fromkeys((claim.job_id for claim in claims), 0)
        self.reserved_counts: Counter[str] = Counter()
        self.ranks: dict[str, int] = {}
        self._user_counts: Counter[str] = Counter()
        self._free_count = node_count
        self._rules = rules
        self._claims = group_claims(claims)
        self._unused_counts: dict[int, int] = {}
        unused_counts = {}
        for index, (users, reserved_count) in enumerate(rules.reservations):
            before = self._user_counts.copy()
            self._fill(self._iterate_fair, users, reserved_count)
            added = self._user_counts - before
            self.reserved_counts += added
            if added.total() < reserved_count:
                unused_counts[index] = reserved_count - added.total()
        self._unused_counts = unused_counts
        if rules.reservations:
            self.ranks = {job_id: 0 for job_id, count in self.counts.items() if count}
        for rank, job_ids in enumerate((rules.starved_job_ids, rules.urgent_job_ids), 1):
            self._fill(partial(self._iterate_urgent, job_ids), self._claims, node_count)
            self.ranks = {key: rank for key in job_ids if self.counts.get(key)} | self.ranks
        for iterate in (self._iterate_protected, self._iterate_fair, self._iterate_surplus):
            self._fill(iterate, self._claims, node_count)

    def _fill(
        self,
        iterate: Callable[[list[Claim]], Iterator[_Increment]],
        users: Iterable[str],
        budget: int,
    ) -> None:
        rules, budget = self._rules, min(budget, self._free_count)
        increments = {user: iterate(self._claims[user]) for user in users if user in self._claims}
        heap: list[tuple[float, float, str, _Increment]] = []

        def push_increment(user: str) -> None:
            if (increment := next(increments[user], None)) is not None:
                score = rules.excess_nodes.get(user, 0.0) + self._count_shared(user)
                order = rules.user_order.get(user, 0.0)
                heapq.heappush(heap, (score + increment.bias, order, user, increment))

        for user in increments if budget else ():
            push_increment(user)
        while heap and budget:
            *_, user, (claim, count, _) = heapq.heappop(heap)
            size = count - self.counts[claim.job_id]
            quota = rules.node_quotas.get(user)
            if size <= budget and (quota is None or self._user_counts[user] + size <= quota):
                self.counts[claim.job_id] = count
                self._user_counts[user] += size
                self._free_count -= size
                budget -= size
                self._credit_reservations(user, size)
            push_increment(user)

    def _credit_reservations(self, user: str, node_count: int) -> None:
        """A job that is larger than what is left of its user's reservations still uses that."""
        for index, unused_count in self._unused_counts.items():
            if user in self._rules.reservations[index][0]:
                count = min(node_count, unused_count)
                self._unused_counts[index] -= count
                self.reserved_counts[user] += count
                node_count -= count

    def _count_shared(self, user: str) -> int:
        return self._user_counts[user] - self.reserved_counts[user]

    def _iterate_urgent(
        self, job_ids: Collection[str], claims: list[Claim]
    ) -> Iterator[_Increment]:
        """Urgent jobs that have their nodes come before all that do not."""
        for claim in claims:
            if claim.job_id in job_ids and not self.counts[claim.job_id]:
                yield _Increment(claim, claim.min_nodes, -inf if claim.kept_count else 0.0)

    def _iterate_protected(self, claims: list[Claim]) -> Iterator[_Increment]:
        """No job is protected while its own user has one of higher priority waiting."""
        priority = next((claim.priority for claim in claims if not claim.held_count), None)
        for claim in claims:
            if claim.is_protected and (priority is None or claim.priority >= priority):
                yield from self._iterate_up_to(claim, claim.kept_count)

    def _iterate_fair(self, claims: list[Claim]) -> Iterator[_Increment]:
        """Within a priority, jobs keep their nodes before any grows or a later one starts."""
        for _, members in groupby(claims, key=lambda claim: claim.priority):
            group = list(members)
            last_holder = max((i for i, claim in enumerate(group) if claim.kept_count), default=0)
            for index, claim in enumerate(group):
                if claim.kept_count:
                    yield from self._iterate_up_to(claim, claim.kept_count, is_kept=True)
                elif index < last_holder:
                    yield from self._iterate_up_to(claim, claim.min_nodes)
            for claim in group:
                yield from self._iterate_up_to(claim, claim.held_count or claim.max_nodes)
                if claim.held_count and claim.can_grow and not claim.is_protected:
                    yield from self._iterate_growth(claim)

    def _iterate_growth(self, claim: Claim) -> Iterator[_Increment]:
        count = min(claim.max_nodes, ceil(claim.held_count * (1 + MIN_GROWTH_FRACTION)))
        if self.counts[claim.job_id] == claim.held_count < count:
            yield _Increment(claim, count, count - claim.held_count - 1)
        if self.counts[claim.job_id] >= count:
            yield from self._iterate_up_to(claim, claim.max_nodes)

    def _iterate_surplus(self, claims: list[Claim]) -> Iterator[_Increment]:
        """Offer nodes that would be idle to running jobs, which take them if that pays."""
        for claim in claims:
            if claim.held_count and not claim.is_protected:
                yield from self._iterate_up_to(claim, claim.max_nodes)

    def _iterate_up_to(
        self, claim: Claim, limit: int, is_kept: bool = False
    ) -> Iterator[_Increment]:
        """Yield `min_nodes` as one increment and then single nodes, until one is refused."""
        while self.counts[claim.job_id] < limit:
            count = max(claim.min_nodes, self.counts[claim.job_id] + 1)
            margin = HYSTERESIS_NODES + HYSTERESIS_FRACTION * self._count_shared(claim.user)
            yield _Increment(claim, count, -margin if is_kept else 0.0)
            if self.counts[claim.job_id] < count:
                return
