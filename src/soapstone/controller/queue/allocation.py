"""What a job asks of the queue, and which nodes it gets. All functions are pure."""

from collections.abc import Mapping, Sequence
from itertools import islice
from math import inf

import msgspec
from msgspec.structs import replace

from soapstone.controller.queue.division import Claim
from soapstone.protocol.identity import OPERATOR
from soapstone.spec.job import Resources

MIN_QUANTUM_SECONDS = 10.0
QUANTUM_PER_RESTART = 10


class Demand(msgspec.Struct, frozen=True):
    """A job that needs nodes.

    If `is_running`, the job holds `plan_nodes`; otherwise it held them last. It `is_protected`
    during the first `quantum_seconds` of a run, and then neither grows nor yields to fair share.
    Unless it `can_grow`, it is offered only nodes that no other job can use. A job `is_new` until
    its first commit. It gets none of its `avoided_nodes`, and no node without its `required_nodes`.
    If it has those, `suitable_nodes` are all that are as large as one of them.
    """

    job_id: str
    resources: Resources
    plan_nodes: frozenset[str] = frozenset()
    is_running: bool = False
    user: str = OPERATOR
    is_protected: bool = False
    can_grow: bool = False
    is_new: bool = False
    quantum_seconds: float = MIN_QUANTUM_SECONDS
    avoided_nodes: frozenset[str] = frozenset()
    required_nodes: frozenset[str] = frozenset()
    suitable_nodes: frozenset[str] = frozenset()

    @property
    def min_nodes(self) -> int:
        """The least number of nodes that the job can run on."""
        return self.resources.min_nodes or 1

    @property
    def held_nodes(self) -> frozenset[str]:
        """The nodes that the job holds now."""
        return self.plan_nodes if self.is_running else frozenset()


def compute_quantum(start_seconds: float, step_seconds: float) -> float:
    """Return how long a run is protected. A handover costs a start, and at most one idle step."""
    return max(MIN_QUANTUM_SECONDS, QUANTUM_PER_RESTART * (start_seconds + step_seconds))


def build_claims(
    demands: Sequence[Demand], node_count: int, previous_counts: Mapping[str, int]
) -> list[Claim]:
    """Reduce `demands` to numbers. A job that was told to shrink remains the one that shrinks."""
    claims = []
    for demand in demands:
        max_nodes = demand.resources.max_nodes or node_count
        if demand.avoided_nodes:
            max_nodes = min(max_nodes, node_count - len(demand.avoided_nodes))
        max_nodes = max(demand.min_nodes, max_nodes)
        held_count = min(max(len(demand.held_nodes), demand.min_nodes), max_nodes)
        held_count = held_count if demand.is_running else 0
        claim = Claim(
            job_id=demand.job_id,
            user=demand.user,
            priority=demand.resources.priority,
            min_nodes=demand.min_nodes,
            max_nodes=max_nodes,
            held_count=held_count,
            kept_count=min(held_count, previous_counts.get(demand.job_id, held_count)),
            is_protected=demand.is_protected,
            can_grow=demand.can_grow,
        )
        claims.append(claim)
    return claims


def select_nodes(
    demands: Sequence[Demand],
    names: Sequence[str],
    counts: Mapping[str, int],
    excess_nodes: Mapping[str, float],
    ranks: Mapping[str, int],
) -> dict[str, frozenset[str]]:
    """Return `counts[job_id]` of the nodes `names` for each job, moving as few as possible.

    A job takes the nodes that it holds, then idle ones that it held last, then other idle ones,
    and only then those that a running job must release. Waiting jobs choose first. A job that
    shrinks keeps the nodes that others avoid.

    Before all that, jobs take their required nodes. Of several that require one node, the first in
    `ranks` gets it, then a protected job that has it, then the user with the least `excess_nodes`.
    A protected job passes its turn to its user's job of higher priority, unless another user's job
    could take the nodes first once they are released.
    """
    granted = [demand for demand in demands if counts[demand.job_id]]
    held = frozenset().union(*(demand.held_nodes for demand in demands))
    avoided = frozenset().union(*(demand.avoided_nodes for demand in granted))
    protected = [
        demand
        for demand in granted
        if demand.is_protected and frozenset() < demand.required_nodes <= demand.held_nodes
    ]
    free = dict.fromkeys(sorted(names, key=held.__contains__))
    selected: dict[str, list[str]] = {demand.job_id: [] for demand in demands}

    def take_nodes(demand: Demand, candidates: Sequence[str] | Mapping[str, None]) -> None:
        missing_count = counts[demand.job_id] - len(selected[demand.job_id])
        eligible = (
            name for name in candidates if name in free and name not in demand.avoided_nodes
        )
        taken = list(islice(eligible, missing_count))
        selected[demand.job_id] += taken
        for name in taken:
            del free[name]

    def get_unprotected_order(demand: Demand) -> tuple[float, float]:
        return ranks.get(demand.job_id, inf), excess_nodes.get(demand.user, 0.0)

    def precedes_other_users(demand: Demand) -> bool:
        return all(
            get_unprotected_order(demand) < get_unprotected_order(other)
            for other in granted
            if other.user != demand.user and other.required_nodes & demand.required_nodes
        )

    def rank_demand(demand: Demand) -> tuple[float, bool, float, int, bool]:
        rank, excess = get_unprotected_order(demand)
        priority = demand.resources.priority
        keeps_nodes = any(
            holder is demand
            or (holder.resources.priority < priority and precedes_other_users(demand))
            for holder in protected
            if holder.user == demand.user and demand.required_nodes <= holder.required_nodes
        )
        return rank, not keeps_nodes, excess, -priority, not demand.is_running

    for demand in sorted((d for d in granted if d.required_nodes), key=rank_demand):
        if free.keys() >= demand.required_nodes:
            take_nodes(demand, sorted(demand.required_nodes))
        else:
            granted.remove(demand)
    for demand in granted:
        take_nodes(demand, sorted(demand.held_nodes, key=lambda name: (name not in avoided, name)))
    for demand in granted:
        take_nodes(demand, sorted(demand.plan_nodes - held))
    for demand in sorted(granted, key=lambda d: (d.is_running, not d.avoided_nodes, not d.is_new)):
        take_nodes(demand, free)
    return {job_id: frozenset(names) for job_id, names in selected.items()}


def limit_claims(claims: Sequence[Claim], max_counts: Mapping[str, int]) -> list[Claim]:
    """Return `claims` for at most `max_counts` nodes by job id, without those that need more."""
    limited = []
    for claim in claims:
        count = max_counts.get(claim.job_id)
        if count is None:
            limited.append(claim)
        elif count >= claim.min_nodes:
            held_count = min(claim.held_count, count)
            kept_count = min(claim.kept_count, count)
            limited.append(
                replace(claim, max_nodes=count, held_count=held_count, kept_count=kept_count)
            )
    return limited
