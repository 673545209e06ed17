"""The choice of a few replicas of each stage that stand for all in a simulation."""

from collections import defaultdict
from collections.abc import Sequence
from math import ceil
from typing import NamedTuple

import numpy as np

from soapstone.planner.cost.hardware import Floats
from soapstone.planner.cost.stage_load import StageLoad

Nodes = tuple[int, ...]


class Folding(NamedTuple):
    """The kept replicas, each with a factor on its speed, and the micro-batches that they run."""

    speed_factors: dict[Nodes, float]
    micro_batch_count: int


def get_makespan(speeds: Floats, task_count: int) -> float:
    """Return the time in which replicas of `speeds` finish `task_count` tasks of unit work."""
    ideal = task_count / speeds.sum()
    counts = np.floor(ideal * speeds + 1e-9)
    remainder = task_count - int(counts.sum())
    ends = np.sort((counts + np.array([[1], [2], [3]])) / speeds, axis=None)
    return float(ends[remainder - 1] if remainder > 0 else ideal)


def list_groups(loads: Sequence[StageLoad]) -> dict[tuple[int, ...], list[Nodes]]:
    """Return the replicas that run the same stages, by those stages."""
    stages: dict[Nodes, tuple[int, ...]] = defaultdict(tuple)
    for index, load in enumerate(loads):
        for nodes in load.stage.replicas:
            stages[nodes] += (index,)
    groups: dict[tuple[int, ...], list[Nodes]] = defaultdict(list)
    for nodes, indices in stages.items():
        groups[indices].append(nodes)
    return groups


def fold_replicas(
    loads: Sequence[StageLoad], node_speeds: Floats, count: int, max_visit_count: float
) -> Folding:
    """Keep so few of `count` micro-batches that they visit about `max_visit_count` stages in all.

    The kept replicas of a group are spread like all of them in speed, and need as long for their
    micro-batches, uneven shares included (journal/folded-schedules.md).
    """
    groups = list_groups(loads)
    sizes = list(map(len, groups.values()))
    nodes = [node for replicas in groups.values() for replica in replicas for node in replica]
    kept_fraction = max(min(1.0, max_visit_count / (count * len(loads))), 1 / min(sizes))
    kept_fraction = ceil(kept_fraction * min(sizes) - 1e-9) / min(sizes)
    if kept_fraction == 1 or len(set(nodes)) < len(nodes):
        return Folding({replica: 1.0 for group in groups.values() for replica in group}, count)
    kept_count = max(1, round(count * kept_fraction))
    factors: dict[Nodes, float] = {}
    for stages, replicas in groups.items():
        speeds = node_speeds[np.array(replicas)].min(axis=1)
        size = round(len(replicas) * kept_fraction)
        quantiles = (2 * np.arange(size) + 1) * len(replicas) // (2 * size)
        kept = np.sort(np.argsort(speeds, kind="stable")[quantiles])
        # A group's replicas end within its longest stage of each other.
        seconds = [loads[stage].costs.compute_seconds for stage in stages]
        part_count = round(sum(seconds) / max(seconds))
        factor = get_makespan(speeds[kept], part_count * kept_count)
        factor /= get_makespan(speeds, part_count * count)
        factors |= {replicas[index]: factor for index in kept.tolist()}
    return Folding(factors, kept_count)
