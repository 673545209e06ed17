"""What a job asks of the queue, and the lease that it has from the last decision."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from math import ceil

import msgspec

from soapstone.protocol.identity import OPERATOR
from soapstone.spec.job import Resources

MIN_QUANTUM_SECONDS = 10.0
QUANTUM_PER_RESTART = 10
# Growth has a cost, so a running job competes only for at least this fraction of its size.
MIN_GROWTH_FRACTION = 0.25


class Demand(msgspec.Struct, frozen=True):
    """What one job asks of the queue."""

    # The job.
    job_id: str
    # Its node counts and priority.
    resources: Resources
    # The nodes that it holds if it `is_running`, and otherwise those that it held last.
    plan_nodes: frozenset[str] = frozenset()
    # True if it holds nodes.
    is_running: bool = False
    # The user who is charged for them.
    user: str = OPERATOR
    # True during a run's first quantum, in which it neither competes nor yields its lease.
    is_protected: bool = False
    # It does not compete for this many nodes or fewer, because they did not speed it up.
    declined_count: int = 0
    # True until its first commit.
    is_new: bool = False
    # How long a run keeps its nodes against fair share.
    quantum_seconds: float = MIN_QUANTUM_SECONDS
    # The nodes that it must not get.
    avoided_nodes: frozenset[str] = frozenset()
    # It gets either all of these nodes, or no node at all.
    required_nodes: frozenset[str] = frozenset()

    @property
    def min_nodes(self) -> int:
        """The least number of nodes that the job can run on."""
        return self.resources.min_nodes or 1

    @property
    def held_nodes(self) -> frozenset[str]:
        """The nodes that the job holds now."""
        return self.plan_nodes if self.is_running else frozenset()


class Claim(msgspec.Struct, frozen=True, kw_only=True):
    """A `Demand` as node counts."""

    job_id: str
    user: str
    priority: int
    min_nodes: int
    max_nodes: int
    required_nodes: frozenset[str]
    held_count: int
    # The part of `held_count` that the last decision let the job keep.
    kept_count: int
    # The nodes that fair share cannot take: during a handover to the job, and during its quantum.
    leased_count: int
    # The least count above `held_count` for which the job competes.
    next_count: int
    is_protected: bool
    can_grow: bool

    @property
    def usable_count(self) -> int:
        """The most nodes that would make the job faster."""
        return self.max_nodes if self.can_grow else self.held_count

    @property
    def is_revoked(self) -> bool:
        """Whether the job stops at its next commit."""
        return self.held_count > 0 == self.kept_count


def compute_quantum(start_seconds: float, step_seconds: float) -> float:
    """Return how long a run is protected. A handover costs a start, and at most one idle step."""
    return max(MIN_QUANTUM_SECONDS, QUANTUM_PER_RESTART * (start_seconds + step_seconds))


def build_claims(
    demands: Sequence[Demand], node_count: int, leases: Mapping[str, int]
) -> list[Claim]:
    """Reduce `demands` to numbers. `leases` has the last decision's counts, by job id."""
    claims = []
    for demand in demands:
        min_nodes = demand.min_nodes
        max_nodes = demand.resources.max_nodes or node_count
        if demand.avoided_nodes:
            max_nodes = min(max_nodes, node_count - len(demand.avoided_nodes))
        max_nodes = max(min_nodes, max_nodes)
        held_count = 0
        if demand.is_running:
            held_count = min(max(len(demand.plan_nodes), min_nodes), max_nodes)
        granted_count = min(leases.get(demand.job_id, held_count), max_nodes)
        kept_count = min(held_count, granted_count)
        next_count = min(max_nodes, max(min_nodes, ceil(held_count * (1 + MIN_GROWTH_FRACTION))))
        can_grow = not held_count or demand.declined_count < next_count
        if demand.is_protected:
            leased_count = kept_count
        elif held_count < next_count <= granted_count and can_grow:
            leased_count = granted_count
        else:
            leased_count = 0
        claim = Claim(
            job_id=demand.job_id,
            user=demand.user,
            priority=demand.resources.priority,
            min_nodes=min_nodes,
            max_nodes=max_nodes,
            required_nodes=demand.required_nodes,
            held_count=held_count,
            kept_count=kept_count,
            leased_count=leased_count,
            next_count=next_count,
            is_protected=demand.is_protected,
            can_grow=can_grow,
        )
        claims.append(claim)
    return claims


def group_claims(claims: Iterable[Claim]) -> dict[str, list[Claim]]:
    """Return each user's `claims` by descending priority, and then in their given order."""
    groups = defaultdict(list)
    for claim in sorted(claims, key=lambda claim: -claim.priority):
        groups[claim.user].append(claim)
    return dict(groups)


def fill_in_order(
    claims: Iterable[Claim], node_count: int, excluded_nodes: frozenset[str] = frozenset()
) -> dict[str, int]:
    """Return the counts of those of one user's `claims` that would run alone on `node_count` nodes.

    No job can require one of `excluded_nodes`.
    """
    counts = {}
    for claim in claims:
        if node_count <= 0:
            break
        if claim.min_nodes <= node_count and excluded_nodes.isdisjoint(claim.required_nodes):
            counts[claim.job_id] = min(node_count, claim.usable_count)
            node_count -= counts[claim.job_id]
            excluded_nodes |= claim.required_nodes
    return counts
