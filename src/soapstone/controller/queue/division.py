"""Decides how many nodes each job gets. `allocation` then chooses which ones."""

import heapq
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from functools import partial
from itertools import groupby
from math import ceil, inf
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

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

    @property
    def next_count(self) -> int:
        """The least node count above `held_count` for which the job competes, up to `max_nodes`."""
        count = ceil(self.held_count * (1 + MIN_GROWTH_FRACTION))
        return min(self.max_nodes, max(self.min_nodes, count))


class Rules(msgspec.Struct, frozen=True, kw_only=True):
    """What a decision depends on besides the jobs.

    `excess_nodes` is each user's past use above the fair share, as a number of nodes to give up
    for it. `reservations` are (users, node count). `overdue_job_ids` get their `min_nodes` even
    from protected jobs, `urgent_job_ids` also from overdue ones, and `starved_job_ids` from all of
    those. `user_order` breaks ties between users, lowest first. `reserved_job_counts` is that of
    the last `Division`, if any.
    """

    excess_nodes: Mapping[str, float] = {}
    user_order: Mapping[str, float] = {}
    node_quotas: Mapping[str, int] = {}
    reservations: Sequence[tuple[Collection[str], int]] = ()
    overdue_job_ids: Collection[str] = ()
    urgent_job_ids: Collection[str] = ()
    starved_job_ids: Collection[str] = ()
    reserved_job_counts: Mapping[str, int] = {}


def group_claims(claims: Sequence[Claim]) -> dict[str, list[Claim]]:
    """Return each user's `claims` by descending priority, and then in their given order."""
    groups = defaultdict(list)
    for claim in sorted(claims, key=lambda claim: -claim.priority):
        groups[claim.user].append(claim)
    return groups


class _Increment(NamedTuple):
    """Raises `claim` to `node_count` nodes. `bias` is added to its user's score.

    The jobs `outranking_ids` can take the nodes back.
    """

    claim: Claim
    node_count: int
    bias: float
    outranking_ids: Sequence[str] = ()


_Pass = Callable[[list[Claim]], Iterator[_Increment]]


class Division:
    """Hands out `node_count` nodes one increment at a time, to the user with the lowest score.

    A score is the user's excess plus the unreserved nodes given so far. An increment that does
    not fit is skipped, and later ones take its nodes: that is backfill. `claims` are in order of
    submission.

    A job can get nodes before one that it does not outrank: as backfill in a reservation, or by its
    quantum despite a lower priority. If the outranking job fits with those nodes when its turn
    comes, the division is repeated with that job as a preempting one.

    The results are `counts` and `reserved_job_counts` by job, and `reserved_counts` by user, of
    which `reservation_counts` has each reservation's part. `ranks` has, for the jobs that got nodes
    by a reservation, as starved or as urgent, their position in that order.
    """

    def __init__(self, claims: Sequence[Claim], node_count: int, rules: Rules) -> None:
        self.node_count = node_count
        self._rules = rules
        self._claims = group_claims(claims)
        self._reservation_indices = defaultdict(list)
        for index, (users, _) in enumerate(rules.reservations):
            for user in set(users):
                self._reservation_indices[user].append(index)
        # By the id of each preempting job, the number of nodes that it takes back.
        self._preempting_counts: dict[str, int] = {}
        self._rejected_ids: set[str] = set()
        while True:
            self._divide_nodes(claims)
            if self._free_count < 0:  # The last preempting job took nodes of a later reservation.
                self._rejected_ids.add(self._preempting_counts.popitem()[0])
            elif (job_id := self._next_preempting_id) is not None:
                self._preempting_counts[job_id] = self._revocable_counts[job_id].total()
            elif job_ids := self._find_inverted_overdue_jobs():
                overdue_ids = set(self._rules.overdue_job_ids) - job_ids
                self._rules = replace(rules, overdue_job_ids=overdue_ids)
            else:
                return

    def count_retained_nodes(self) -> Counter[str]:
        """Count, by user, the reserved nodes that no user outside their reservation can get."""
        used_counts: Counter[str] = Counter()
        for user, claims in self._claims.items():
            for claim in claims:
                count = self.reserved_job_counts[claim.job_id]
                if count < claim.min_nodes:  # Only its backfill would keep reserved nodes.
                    count = min(count, self._preempting_counts.get(claim.job_id, 0))
                used_counts[user] += count
        return used_counts

    def compute_node_limits(self, users: Iterable[str]) -> dict[str, int]:
        """Return the most nodes that the quota and others' reservations leave each of `users`."""
        used_counts = self.count_retained_nodes()
        limits = dict.fromkeys(users, self.node_count)
        for index, (members, _) in enumerate(self._rules.reservations):
            used_count = (self.reservation_counts[index] & used_counts).total()
            used_counts -= self.reservation_counts[index]
            for user in limits.keys() - members:
                limits[user] -= used_count
        quotas = self._rules.node_quotas
        return {user: min(limit, quotas.get(user, limit)) for user, limit in limits.items()}

    def _divide_nodes(self, claims: Sequence[Claim]) -> None:
        """Compute the results, unless a further preempting job is found."""
        rules = self._rules
        self.counts = dict.fromkeys((claim.job_id for claim in claims), 0)
        self.reserved_job_counts = self.counts.copy()
        self.reserved_counts: Counter[str] = Counter()
        self.reservation_counts = [Counter[str]() for _ in rules.reservations]
        self._user_counts: Counter[str] = Counter()
        self._free_count = self.node_count
        self._unused_counts = {index: count for index, (_, count) in enumerate(rules.reservations)}
        # By job id and then by user, the nodes that the job can take back from jobs it outranks.
        self._revocable_counts: defaultdict[str, Counter[str]] = defaultdict(Counter)
        self._next_preempting_id: str | None = None
        urgent_ids = (rules.starved_job_ids, rules.urgent_job_ids, rules.overdue_job_ids)
        urgent_passes = (
            partial(self._iterate_urgent, rules.starved_job_ids),
            partial(self._iterate_urgent, rules.urgent_job_ids),
            self._iterate_overdue,
        )
        turn_passes = (*urgent_passes, partial(self._iterate_protected, rules.reserved_job_counts))
        self._fill_reservations(turn_passes)
        self.ranks = {claim.job_id: 0 for claim in claims if self._has_reserved_rank(claim)}
        for rank, job_ids in enumerate(urgent_ids, 1):
            self._fill(urgent_passes[rank - 1], self._claims)
            self.ranks = {key: rank for key in job_ids if self.counts.get(key)} | self.ranks
        self._fill(partial(self._iterate_protected, {}), self._claims)
        self._fill(self._iterate_fair, self._claims)
        self._fill(self._iterate_surplus, self._claims)

    def _find_inverted_overdue_jobs(self) -> set[str]:
        """Return the overdue jobs that would replace their user's protected, higher priority.

        That job would preempt them as soon as it waits, and then lose its nodes again.
        """
        job_ids = set(self._rules.overdue_job_ids).difference(self._rules.starved_job_ids)
        return {
            claim.job_id
            for claims in self._claims.values()
            for claim in claims
            if claim.job_id in job_ids and self.counts[claim.job_id] and not claim.held_count
            for other in claims
            if other.priority > claim.priority
            and other.is_protected
            and other.kept_count
            and not self.counts[other.job_id]
            and other.min_nodes <= self.counts[claim.job_id] + self._free_count
        }

    def _has_reserved_rank(self, claim: Claim) -> bool:
        """A protected job keeps that rank for as long as it has any reserved node.

        The job that took the others may yet be left out, for lack of its required nodes.
        """
        count = self.reserved_job_counts[claim.job_id]
        if count and claim.is_protected:
            count = max(count, self._rules.reserved_job_counts.get(claim.job_id, 0))
        return count >= claim.min_nodes

    def _fill_reservations(self, turn_passes: Sequence[_Pass]) -> None:
        """Hand out the reserved nodes. `turn_passes` apply where several users have jobs."""
        indices = set(self._unused_counts)
        skipped_ids: frozenset[str] = frozenset()
        while indices:
            earlier_skipped_ids = skipped_ids
            for index in sorted(indices):
                users, _ = self._rules.reservations[index]
                self._skipped_ids = set(earlier_skipped_ids)
                is_shared = len(self._claims.keys() & users) > 1
                for iterate in (*(turn_passes if is_shared else ()), self._iterate_fair):
                    self._fill(iterate, users, index)
                skipped_ids |= self._skipped_ids
            indices = self._move_reserved_counts()
        self._skipped_ids = set()

    def _fill(
        self,
        iterate: _Pass,
        users: Iterable[str],
        reservation_index: int | None = None,
    ) -> None:
        """Hand out all free nodes, or those of the reservation at `reservation_index`."""
        rules = self._rules
        increments = {user: iterate(self._claims[user]) for user in users if user in self._claims}
        heap: list[tuple[float, float, str, _Increment]] = []

        def push_increment(user: str) -> None:
            if (increment := next(increments[user], None)) is not None:
                count = self._count_shared(user)
                if reservation_index is not None:
                    count += self.reservation_counts[reservation_index][user]
                if revocable := self._revocable_counts.get(increment.claim.job_id):
                    count = max(0, count - revocable[user])
                score = rules.excess_nodes.get(user, 0.0) + count
                order = rules.user_order.get(user, 0.0)
                heapq.heappush(heap, (score + increment.bias, order, user, increment))

        def has_nodes() -> bool:
            has_free = self._count_free_nodes(reservation_index) > 0
            return self._next_preempting_id is None and (has_free or bool(self._revocable_counts))

        for user in increments if has_nodes() else ():
            push_increment(user)
        while heap and has_nodes():
            *_, user, increment = heapq.heappop(heap)
            self._offer_increment(increment, reservation_index)
            push_increment(user)

    def _offer_increment(self, increment: _Increment, reservation_index: int | None) -> None:
        """Grant `increment`, skip it, or find that its job is a preempting one."""
        job_id, user = increment.claim.job_id, increment.claim.user
        size = increment.node_count - self.counts[job_id]
        quota = self._rules.node_quotas.get(user, inf) - self._user_counts[user]
        is_preempting = job_id in self._preempting_counts and not self.counts[job_id]
        budget = self._count_free_nodes(reservation_index)
        if reservation_index is not None and not is_preempting:
            indices = (i for i in self._reservation_indices[user] if i <= reservation_index)
            budget = min(budget, sum(self._unused_counts[index] for index in indices))
        revocable = self._revocable_counts.get(job_id) if self._skipped_ids <= {job_id} else None
        if revocable and size <= min(budget + revocable.total(), quota + revocable[user]):
            self._next_preempting_id = job_id
        elif size <= min(budget, quota):
            self.counts[job_id] += size
            self._user_counts[user] += size
            self._free_count -= size
            self._credit_reservations(increment.claim, size)
            self._revocable_counts.pop(job_id, None)
            for key in self._skipped_ids.union(increment.outranking_ids) - self._rejected_ids:
                if not self.counts[key] and key not in self._preempting_counts:
                    self._revocable_counts[key][user] += size
        elif reservation_index is not None and not self.counts[job_id]:
            self._skipped_ids.add(job_id)

    def _count_free_nodes(self, reservation_index: int | None) -> int:
        """A reservation that has unused nodes can take all that no reservation has used."""
        if reservation_index is None:
            return self._free_count
        has_unused = self._unused_counts[reservation_index] > 0
        return self.node_count - self.reserved_counts.total() if has_unused else 0

    def _credit_reservations(self, claim: Claim, node_count: int) -> None:
        """A job that is larger than what is left of its user's reservations still uses that."""
        count = self._use_reservations(claim.user, node_count)
        self.reserved_counts[claim.user] += count
        self.reserved_job_counts[claim.job_id] += count

    def _use_reservations(self, user: str, node_count: int, first_index: int = 0) -> int:
        """Take up to `node_count` unused nodes of `user` from `first_index` on. Return how many."""
        used_count = 0
        for index in self._reservation_indices[user]:
            if index >= first_index:
                count = min(node_count - used_count, self._unused_counts[index])
                self._unused_counts[index] -= count
                self.reservation_counts[index][user] += count
                used_count += count
        return used_count

    def _move_reserved_counts(self) -> set[int]:
        """Move users' nodes to their later reservations, where others ask for the earlier one.

        Return the indices of the reservations that have gained unused nodes.
        """
        indices = set()
        for index, counts in enumerate(self.reservation_counts):
            unmet_users = {
                user
                for user in self._rules.reservations[index][0]
                if any(self.counts[c.job_id] < c.max_nodes for c in self._claims.get(user, ()))
            }
            for user in [user for user in +counts if unmet_users - {user}]:
                if moved_count := self._use_reservations(user, counts[user], index + 1):
                    counts[user] -= moved_count
                    self._unused_counts[index] += moved_count
                    indices.add(index)
        return indices

    def _count_shared(self, user: str) -> int:
        return self._user_counts[user] - self.reserved_counts[user]

    def _iterate_urgent(
        self, job_ids: Collection[str], claims: list[Claim]
    ) -> Iterator[_Increment]:
        """Urgent jobs that have their nodes come before all that do not."""
        urgent = [claim for claim in claims if claim.job_id in job_ids]
        for claim in sorted(urgent, key=lambda claim: not claim.kept_count):
            if not self.counts[claim.job_id]:
                yield _Increment(claim, claim.min_nodes, -inf if claim.kept_count else 0.0)

    def _iterate_overdue(self, claims: list[Claim]) -> Iterator[_Increment]:
        """Like a protected job, an overdue one yields to its user's jobs of higher priority."""
        for increment in self._iterate_urgent(self._rules.overdue_job_ids, claims):
            priority = increment.claim.priority
            waiting_ids = [c.job_id for c in claims if c.priority > priority and not c.held_count]
            if self._preempting_counts.keys().isdisjoint(waiting_ids):
                yield increment._replace(outranking_ids=waiting_ids)

    def _iterate_protected(
        self, max_counts: Mapping[str, int], claims: list[Claim]
    ) -> Iterator[_Increment]:
        """Protect up to `max_counts` nodes by job id, unless a job of higher priority starts."""
        waiting_ids: list[str] = []
        for _, members in groupby(claims, key=lambda claim: claim.priority):
            group = list(members)
            for claim in group:
                if claim.is_protected:
                    limit = min(claim.kept_count, max_counts.get(claim.job_id, claim.kept_count))
                    for increment in self._iterate_up_to(claim, limit):
                        yield increment._replace(outranking_ids=waiting_ids)
            waiting = [claim for claim in group if not claim.held_count]
            for claim in waiting:
                if claim.job_id in self._preempting_counts:
                    yield from self._iterate_up_to(claim, claim.min_nodes)
            if any(self.counts[claim.job_id] for claim in waiting):
                return
            waiting_ids += (claim.job_id for claim in waiting)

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
        count = claim.next_count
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
