"""The time that a step loses because nodes run faster or slower than their estimates."""

from collections.abc import Sequence
from math import erf, sqrt

import numpy as np
from numpy.typing import NDArray

from soapstone.planner.assembly import Assembly
from soapstone.planner.cost.hardware import Hardware
from soapstone.spec.plan import Stage

_SCORES = np.linspace(-5.0, 5.0, 101)
_NORMAL_PROBABILITIES = np.array([(1 + erf(score / sqrt(2))) / 2 for score in _SCORES])
_POINT_COUNT = 64

_POOLED_STAGE_COUNT = 6
"""Work moves along about this many stages that have nodes in common (journal/staggering.md)."""


def get_coupling_factor(hardware: Hardware, is_coupled: bool) -> float:
    """Return the factor on the step for changes of speed within it.

    They cost time if nodes are coupled: they wait for each other's tasks or weights.
    """
    return 1 + is_coupled * hardware.speed_deviation / 2


def get_drift_seconds(
    hardware: Hardware, assembly: Assembly, busy_seconds: Sequence[float]
) -> float:
    """Return the expected loss of a step that uses each resource for `busy_seconds`.

    The replicas of a stage take each other's micro-batches, so only the mean of their speeds
    counts, and a part of one micro-batch.
    """
    deviation = hardware.speed_deviation
    schedule = assembly.schedule
    core_seconds = np.array([busy_seconds[node.cores] for node in hardware.node_resources])
    unrouted_rise = compute_expected_rise(core_seconds, deviation)
    if schedule.micro_batch_count <= min(map(len, schedule.slots)):
        return unrouted_rise  # No replica has a second micro-batch to give away.
    pools = _list_pools(assembly.strategy.stages)
    # A wide replica is as slow as its slowest rank.
    seconds = [
        core_seconds[np.array(replicas)].max() * _get_expected_maximum(len(replicas[0]), deviation)
        for replicas in pools
    ]
    pool_deviations = deviation / np.sqrt([len(nodes) * len(nodes[0]) for nodes in pools])
    routed_seconds = max(seconds) + compute_expected_rise(np.array(seconds), pool_deviations)
    routed_seconds += max(map(min, schedule.micro_batch_seconds)) / 4
    return min(unrouted_rise, max(0.0, float(routed_seconds - core_seconds.max())))


def _list_pools(stages: Sequence[Stage]) -> set[tuple[tuple[int, ...], ...]]:
    """Return the sets of replicas among which routing evens out the work."""
    pools: list[set[tuple[int, ...]]] = []
    stage_count = 0
    for stage in stages:
        replicas = set(stage.replicas)
        if pools and stage_count < _POOLED_STAGE_COUNT and not replicas.isdisjoint(pools[-1]):
            pools[-1] |= replicas
            stage_count += 1
        else:
            pools.append(replicas)
            stage_count = 1
    return {tuple(sorted(pool)) for pool in pools}


def _get_expected_maximum(count: int, deviation: float) -> float:
    return 1 + compute_expected_rise(np.ones(count), deviation)


def compute_expected_rise(
    busy_seconds: NDArray[np.float64], deviation: float | NDArray[np.float64]
) -> float:
    """Return the expected rise of the largest of `busy_seconds`.

    Each is multiplied by its own log-normal factor, whose logarithm has its `deviation`. An
    integral, unlike a random draw, gives a search no slow node to avoid.
    """
    largest = busy_seconds.max(initial=0.0)
    deviations = np.broadcast_to(deviation, busy_seconds.shape)[busy_seconds > 0]
    if not largest or not deviations.any():
        return 0.0
    edges = largest * np.exp(deviations.max() * np.linspace(-4.0, 5.0, _POINT_COUNT))
    middles = (edges[1:] + edges[:-1]) / 2
    scores = np.log(middles[:, None] / busy_seconds[busy_seconds > 0]) / deviations
    probabilities = np.interp(scores, _SCORES, _NORMAL_PROBABILITIES).prod(axis=1)
    return float(edges[0] + (1 - probabilities) @ np.diff(edges) - largest)
