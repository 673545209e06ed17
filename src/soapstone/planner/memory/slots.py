"""The parameters of the task policy, and the division of spare memory among the slots."""

from collections.abc import Hashable, Sequence
from math import ceil
from typing import Any, NamedTuple

import numpy as np

from soapstone.planner.cost.hardware import Floats
from soapstone.planner.cost.prices import get_transfer_prices
from soapstone.planner.cost.stage_load import StageLoad
from soapstone.planner.problem import Problem
from soapstone.planner.workload import get_micro_batch_count
from soapstone.spec.plan import Schedule, Stage

RESERVED_FRACTION = 0.03
"""The part of a node's memory that owned chunks and further slots leave free."""

_MAX_SHARE_RATIO = 1.5
"""A replica has slots for at most this multiple of its share, which covers a slow neighbor."""


class Policy(NamedTuple):
    """What the search chooses of a `Schedule`.

    The first `sliced_rounds` micro-batches of each replica run in `slice_count` slices. A replica
    gets `slot_ratio` times the slots that fill and drain the pipeline, if its memory allows.
    """

    slice_count: int = 1
    sliced_rounds: int = 1
    workspace_count: int = 1
    weight_gradient_batch_size: int = 1
    slot_ratio: float = 1.0
    is_breadth_first: bool = False
    has_weak_owners: bool = True


def list_policy_changes(
    problem: Problem, policy: Policy, stage_count: int, group_count: int, width: int
) -> list[tuple[Hashable, Policy]]:
    """Return the neighbors of `policy` that can matter, each with a name for the change."""
    values: dict[str, list[Any]] = {
        "slot_ratio": [policy.slot_ratio / 2, policy.slot_ratio * 2],
        "weight_gradient_batch_size": [1, 4, 8] if problem.structure.has_merged_passes else [],
        "is_breadth_first": [not policy.is_breadth_first] if stage_count > group_count else [],
        "has_weak_owners": [not policy.has_weak_owners] if problem.is_weak_owner.any() else [],
    }
    if width > 1:
        values["workspace_count"] = [1, 2, 3]
    elif stage_count > 1:
        values["slice_count"] = [max(1, policy.slice_count // 2), min(16, policy.slice_count * 2)]
        values["sliced_rounds"] = [max(1, policy.sliced_rounds // 3), policy.sliced_rounds * 3]
    return [
        ((field, index), policy._replace(**{field: value}))
        for field, options in values.items()
        for index, value in enumerate(options)
    ]


def infer_policy(stages: Sequence[Stage], schedule: Schedule) -> Policy:
    """Return a policy that gives about `schedule`."""
    counts = schedule.forward_slice_counts
    return Policy(
        max(counts, default=1),
        max(1, ceil(len(counts) / len(stages[0].replicas))),
        schedule.workspace_count,
        schedule.weight_gradient_batch_size,
        is_breadth_first=schedule.is_breadth_first,
    )


def count_workspaces(stage: Stage, workspace_count: int) -> int:
    """Return how many tasks a replica of `stage` runs at a time."""
    is_resident = stage.resident_weights and stage.resident_accumulators
    return workspace_count if stage.width > 1 and is_resident else 1


def choose_schedule(
    problem: Problem,
    tokens: int,
    loads: Sequence[StageLoad],
    policy: Policy,
    spare_bytes: Floats,
) -> Schedule:
    """Return a schedule whose slots beyond each replica's first fit into `spare_bytes[node]`.

    All stages of a node get the slots that keep the pipeline full before any gets more.
    """
    count = get_micro_batch_count(problem.job, tokens)
    nodes = [np.array(load.stage.replicas) for load in loads]
    slot_counts = [np.ones(len(replicas)) for replicas in nodes]
    spare_bytes = spare_bytes.clip(0)
    for targets in _list_slot_targets(problem, loads, policy, count):
        missing_bytes = np.zeros(len(spare_bytes))
        for index, load in enumerate(loads):
            missing = targets[index] - slot_counts[index]
            missing_bytes[nodes[index]] += missing[:, None] * load.slot_bytes
        # Later stages round down first, which leaves the remainder to those that hold slots longer.
        for index, load in reversed(list(enumerate(loads))):
            replicas = nodes[index]
            missing = targets[index] - slot_counts[index]
            fractions = (spare_bytes[replicas] + 1) / (missing_bytes[replicas].clip(0) + 1)
            added = np.floor(missing * fractions.min(axis=1).clip(0, 1))
            slot_counts[index] += added
            spare_bytes[replicas] -= added[:, None] * load.slot_bytes
            missing_bytes[replicas] -= missing[:, None] * load.slot_bytes
    sliced_count = min(count, policy.sliced_rounds * len(nodes[0])) * (policy.slice_count > 1)
    return Schedule(
        count,
        tuple(tuple(counts.astype(int).tolist()) for counts in slot_counts),
        (policy.slice_count,) * sliced_count,
        policy.workspace_count,
        policy.weight_gradient_batch_size,
        policy.is_breadth_first,
    )


def _list_slot_targets(
    problem: Problem, loads: Sequence[StageLoad], policy: Policy, count: int
) -> list[list[Floats]]:
    """Return each replica's slots for the steady state, for the fill, and for the drain too.

    The first follow from Little's law. The others hold forward tasks until the first gradient
    returns, and weight gradients until the last one has left. Each is a third of the work.
    """
    byte_seconds = problem.get_byte_seconds(len(problem.hardware)).elapsed
    busy_seconds = np.zeros(len(problem.hardware))
    shares = []
    latencies = np.zeros((len(loads), 2))
    for index, load in enumerate(loads):
        speeds = load.get_replica_speeds(problem.hardware.speeds)
        shares.append(count * speeds / speeds.sum())
        transfer_seconds = get_transfer_prices(problem, load.stage.width) @ load.costs
        transfer_seconds += load.outbound.forward_bytes / load.stage.width * byte_seconds
        latencies[index] = np.array(load.costs[:2]) / speeds.mean() + transfer_seconds / 2
        seconds = count * load.costs.compute_seconds / speeds.sum()
        busy_seconds[np.array(load.stage.replicas)] += seconds
    latencies /= busy_seconds.max()
    targets: list[list[Floats]] = [[], [], []]
    for index, (load, share) in enumerate(zip(loads, shares, strict=True)):
        is_deferred = load.stage.defer_weight_gradients
        absent = latencies[index + 1 :].sum()
        drain = is_deferred * latencies[:index, 1].sum()
        least = count_workspaces(load.stage, policy.workspace_count) + (len(loads) > 1)
        most = least + is_deferred * policy.weight_gradient_batch_size
        most = policy.slot_ratio * (most + 4 * share * (absent + drain))
        most = np.minimum(most, np.minimum(count, _MAX_SHARE_RATIO * share))
        for tier, target in enumerate((least + share * absent, least + 3 * share * absent, most)):
            targets[tier].append(np.ceil(np.minimum(target, most)))
    return targets
