"""Finds which jobs keep which others waiting. Fair shares and blocked jobs follow from that."""

from collections import Counter
from collections.abc import Iterable, Mapping
from math import inf

from soapstone.controller.queue.claims import Claim, fill_in_order
from soapstone.controller.queue.division import HYSTERESIS_NODES, Guarantee, Rules
from soapstone.protocol.usage import compute_fair_shares


class Contention:
    """Compares the nodes that users hold with those that each would get by coming first.

    `held_counts` and `fair_shares` are by user. `passed_job_ids` has each user's first waiting job,
    if that user is due its nodes.
    """

    def __init__(
        self, groups: Mapping[str, list[Claim]], rules: Rules, guarantee: Guarantee
    ) -> None:
        self._rules = rules
        self._guarantee = guarantee
        self._running = [claim for group in groups.values() for claim in group if claim.held_count]
        self.held_counts = _count_held_nodes(self._running)
        # By the id of a running job, how many of its nodes another user's job could use.
        self._contested_counts: Counter[str] = Counter()
        # By user and then by job id, the node counts that the user would get by coming first.
        self.attainable = {user: self._fill_first(user, claims) for user, claims in groups.items()}
        # By user, the nodes of the other jobs, which run only while an earlier one waits.
        self._backfill_counts = _count_held_nodes(filter(self._is_backfill, self._running))
        # By the id of each job that lacks attainable nodes, the jobs that hold them.
        self._rivals: dict[str, list[Claim]] = {}
        for user, claims in groups.items():
            self._compare_user(user, claims)
        self._reserved_counts = rules.reserved_nodes.compute_parts(
            {user: sum(counts.values()) for user, counts in self.attainable.items()}
        )
        self.passed_job_ids = list(filter(None, map(self._find_passed_job, groups.values())))
        self.fair_shares = self._compute_shares(groups)

    def _fill_first(self, user: str, claims: list[Claim]) -> dict[str, int]:
        node_count = self._guarantee.count_attainable_nodes(user, self._rules)
        node_limit = min(self._rules.user_limits[user], node_count)
        withheld = self._guarantee.select_withheld_nodes(user, self._rules.reserved_nodes)
        return fill_in_order(claims, node_limit, withheld)

    def _is_backfill(self, claim: Claim) -> bool:
        return claim.job_id not in self.attainable[claim.user]

    def _compare_user(self, user: str, claims: list[Claim]) -> None:
        """Find the nodes that `user` lacks, and the jobs that hold them."""
        attainable = self.attainable[user]
        idle_count = self._rules.node_count - self.held_counts.total()
        spare_count = idle_count + self._backfill_counts[user]
        earlier_count = 0
        rivals: dict[tuple[int, frozenset[str]], list[Claim]] = {}
        for claim in claims:
            if (missing_count := attainable.get(claim.job_id, 0) - claim.held_count) > 0:
                shortage = claim.next_count - claim.held_count - spare_count
                if shortage <= 0:  # The job gets the spare nodes, and then lacks any one more.
                    shortage = int(missing_count > spare_count)
                    spare_count = max(0, spare_count - missing_count)
                if (key := (shortage, claim.required_nodes)) not in rivals:
                    user_count = earlier_count + claim.next_count
                    rivals[key] = self._find_rivals(claim, shortage, user_count)
                    self._contest_nodes(claim, rivals[key])
                self._rivals[claim.job_id] = rivals[key]
            if claim.job_id in attainable:
                earlier_count += claim.held_count

    def _contest_nodes(self, claim: Claim, rivals: list[Claim]) -> None:
        """A job that can use only its required nodes contests no further ones of a wider job."""
        is_confined = len(claim.required_nodes) >= claim.max_nodes
        for rival in rivals:
            count = min(rival.held_count, claim.max_nodes) if is_confined else rival.held_count
            self._contested_counts[rival.job_id] = max(count, self._contested_counts[rival.job_id])

    def _find_rivals(self, claim: Claim, shortage: int, user_count: int) -> list[Claim]:
        """Return other users' jobs whose nodes would help to give `claim` `shortage` more.

        That would bring its user to `user_count` nodes.
        """
        user = claim.user
        excess_nodes = self._rules.excess_nodes
        reserved_nodes = self._rules.reserved_nodes
        others = [other for other in self._running if other.user != user]
        if reserved_nodes.is_member(user):
            members = {name for name in excess_nodes if reserved_nodes.is_shared(user, name)}
            preceding = [name for name in members if excess_nodes[name] < excess_nodes[user]]
            if user_count > self._guarantee.count_attainable_nodes(user, self._rules, preceding):
                # The job first waits for its turn in the reservation.
                return [other for other in others if other.user in members]
        rivals = [other for other in others if other.required_nodes & claim.required_nodes]
        shortage -= sum(rival.held_count for rival in rivals)
        if shortage <= 0:
            return rivals
        if sum(other.held_count for other in others if other.held_count < shortage) < shortage:
            # The small jobs' nodes would not suffice even together.
            others = [other for other in others if other.held_count >= shortage]
        # Backfill that would not suffice by itself runs on nodes that would otherwise be idle.
        counts = self._backfill_counts
        return rivals + [
            c for c in others if counts[c.user] >= shortage or not self._is_backfill(c)
        ]

    def _find_passed_job(self, claims: list[Claim]) -> str | None:
        """Return the id of the first waiting job of one user, if that user is due its nodes.

        That is so if the user's earlier jobs score below a rival's user, or if later jobs hold
        more contested nodes than the earlier ones hold.
        """
        earlier_count = 0
        for index, claim in enumerate(claims):
            if not claim.held_count and claim.job_id in self._rivals:
                users = {rival.user for rival in self._rivals[claim.job_id]}
                scores = (self._compute_score(user, self.held_counts[user]) for user in users)
                later = (self._contested_counts[c.job_id] for c in claims[index:])
                score = self._compute_score(claim.user, earlier_count) + HYSTERESIS_NODES
                is_due = score < max(scores, default=inf) or sum(later) > earlier_count
                return claim.job_id if is_due else None
            if not self._is_backfill(claim):
                earlier_count += claim.held_count
        return None

    def _compute_score(self, user: str, node_count: int) -> float:
        """Return the excess of `user`, plus those of `node_count` nodes that are not reserved."""
        return self._rules.excess_nodes[user] + max(0, node_count - self._reserved_counts[user])

    def _compute_shares(self, groups: Mapping[str, list[Claim]]) -> dict[str, float]:
        """Return users' uncontested nodes, plus their reserved and equal parts of the others."""
        contested: Counter[str] = Counter()
        # The other nodes of partly contested jobs. They use up a reservation, but no share.
        remainders: Counter[str] = Counter()
        for claim in self._running:
            if count := self._contested_counts[claim.job_id]:
                contested[claim.user] += count
                remainders[claim.user] += claim.held_count - count
        limits = {}
        # The uncontested nodes of the jobs up to the first that lacks nodes. They count as part of
        # the user's share, unlike backfill.
        leading_counts: Counter[str] = Counter()
        for user, claims in groups.items():
            attainable = self.attainable[user]
            missing_count = 0
            for claim in claims:
                if count := attainable.get(claim.job_id, 0):
                    if not missing_count and claim.job_id not in self._contested_counts:
                        leading_counts[user] += claim.held_count
                    missing_count += max(0, count - claim.held_count)
            limit = min(sum(attainable.values()), contested[user] + missing_count)
            limits[user] = max(contested[user], limit)
        totals = {user: limits[user] + leading_counts[user] + remainders[user] for user in groups}
        reserved_nodes = self._rules.reserved_nodes
        reserved = reserved_nodes.compute_parts(totals)
        parts = {u: max(0.0, reserved[u] - leading_counts[u] - remainders[u]) for u in groups}
        parts = compute_fair_shares(parts, reserved_nodes.count_covered_nodes(contested))
        shares = compute_fair_shares(
            {user: limits[user] - parts[user] for user in groups},
            contested.total() - sum(parts.values()),
            {user: max(0.0, leading_counts[user] - reserved[user]) for user in groups},
        )
        return {u: self.held_counts[u] - contested[u] + parts[u] + shares[u] for u in groups}


def _count_held_nodes(claims: Iterable[Claim]) -> Counter[str]:
    """Count the nodes of `claims` by user."""
    counts: Counter[str] = Counter()
    for claim in claims:
        counts[claim.user] += claim.held_count
    return counts
