"""Chooses the nodes of each job, and those on which it can start now. All functions are pure."""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from itertools import islice

import msgspec

from soapstone.controller.queue.claims import Demand


class Grant(msgspec.Struct, frozen=True):
    """The nodes that a job should have, and those of them that it can take now (`available`).

    A running job releases its other nodes at its next commit. `reason` says why a job waits.
    """

    nodes: frozenset[str] = frozenset()
    available: frozenset[str] = frozenset()
    reason: str = "waiting for nodes"


def select_nodes(
    demands: Sequence[Demand], names: Sequence[str], counts: Counter[str]
) -> dict[str, frozenset[str]]:
    """Return up to `counts[job_id]` of the nodes `names` for each job, moving as few as possible.

    A job takes its required nodes, then those that it holds, then idle ones that it held last, then
    other idle ones, and only then those that a running job must release. Waiting jobs choose first.
    A job that shrinks keeps the nodes that others avoid. Jobs with a count of 0 are left out.
    """
    granted = [demand for demand in demands if counts[demand.job_id]]
    held = frozenset().union(*(demand.held_nodes for demand in demands))
    avoided = frozenset().union(*(demand.avoided_nodes for demand in granted))
    free = dict.fromkeys(sorted(names, key=held.__contains__))
    selected: dict[str, list[str]] = {demand.job_id: [] for demand in granted}

    def take_nodes(demand: Demand, candidates: Iterable[str]) -> None:
        missing_count = counts[demand.job_id] - len(selected[demand.job_id])
        eligible = (
            name for name in candidates if name in free and name not in demand.avoided_nodes
        )
        taken = list(islice(eligible, missing_count))
        selected[demand.job_id] += taken
        for name in taken:
            del free[name]

    granted = [demand for demand in granted if free.keys() >= demand.required_nodes]
    for demand in granted:
        take_nodes(demand, sorted(demand.required_nodes))
    for demand in granted:
        take_nodes(demand, sorted(demand.held_nodes, key=lambda name: (name not in avoided, name)))
    for demand in granted:
        take_nodes(demand, sorted(demand.plan_nodes - held))
    for demand in sorted(granted, key=lambda d: (d.is_running, not d.avoided_nodes, not d.is_new)):
        take_nodes(demand, free)
    return {job_id: frozenset(names) for job_id, names in selected.items()}


def build_grants(
    demands: Collection[Demand],
    selected: Mapping[str, frozenset[str]],
    user_limits: Mapping[str, int],
) -> dict[str, Grant]:
    """Return the grants of the jobs in `selected`.

    A job starts on the idle part of its nodes if that is at least half of them. Nodes that a user's
    jobs have yet to release count against `user_limits`.
    """
    held = frozenset().union(*(demand.held_nodes for demand in demands))
    unused_counts = dict(user_limits)
    for demand in demands:
        unused_counts[demand.user] -= len(demand.held_nodes)
    grants = {}
    for demand in demands:
        if nodes := selected.get(demand.job_id):
            available = nodes - held | nodes & demand.held_nodes
            available = _limit_growth(demand, available, unused_counts[demand.user])
            least_count = max(demand.min_nodes, 0 if demand.is_running else len(nodes) / 2)
            if len(available) < least_count or not available >= demand.required_nodes:
                available = frozenset()
            unused_counts[demand.user] -= max(0, len(available) - len(demand.held_nodes))
            reason = "other jobs release its nodes at their next commit"
            grants[demand.job_id] = Grant(nodes, available, reason)
    return grants


def _limit_growth(demand: Demand, nodes: frozenset[str], unused_count: int) -> frozenset[str]:
    """Return `nodes`, or only as many as `demand` holds if the increase exceeds `unused_count`."""
    held = demand.held_nodes
    required = demand.required_nodes
    if len(nodes) - len(held) <= unused_count:
        return nodes
    ordered = sorted(nodes, key=lambda name: (name not in required, name not in held, name))
    return frozenset(ordered[: len(held)])
