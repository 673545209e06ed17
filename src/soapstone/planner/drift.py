"""The time that a step loses because nodes run faster or slower than their estimates."""

from collections.abc import Sequence
from math import erf, sqrt

import numpy as np
from numpy.typing import NDArray

from soapstone.planner.assembly import Assembly
from soapstone.planner.hardware import Hardware
from soapstone.spec.plan import can_reassign

_SCORES = np.linspace(-5.0, 5.0, 101)
_NORMAL_PROBABILITIES = np.array([(1 + erf(score / sqrt(2))) / 2 for score in _SCORES])
_POINT_COUNT = 64


def get_drift_seconds(
    hardware: Hardware, assembly: Assembly, busy_seconds: Sequence[float], may_reassign: bool
) -> float:
    """Return the expected loss of a step that uses each resource for `busy_seconds`."""
    core_seconds = np.array([busy_seconds[node.cores] for node in hardware.node_resources])
    seconds = compute_expected_rise(core_seconds, hardware.speed_deviation)
    stages, count = assembly.strategy.stages, assembly.program.schedule.micro_batch_count
    if may_reassign and can_reassign(stages, count):
        task_seconds = [
            sum(sum(profile.get_seconds(hardware, nodes)) for profile in assembly.profiles[0])
            for nodes in stages[0].replicas
        ]
        shares = np.bincount(assembly.program.schedule.routes[0], minlength=len(task_seconds))
        scheduled_seconds = float((shares * task_seconds).max())
        return min(seconds, get_reassignment_loss(task_seconds, count, scheduled_seconds))
    return seconds


def get_reassignment_loss(
    task_seconds: Sequence[float], micro_batch_count: int, scheduled_seconds: float
) -> float:
    """Return the most that replicas which take each other's work lose to varying speeds.

    They end about half a micro-batch after perfectly divisible work would (journal/stragglers.md).
    The busiest one's `scheduled_seconds` already include a part of that.
    """
    rate = sum(1 / seconds for seconds in task_seconds)
    return max(0.0, (micro_batch_count + len(task_seconds) / 2) / rate - scheduled_seconds)


def compute_expected_rise(busy_seconds: NDArray[np.float64], deviation: float) -> float:
    """Return the expected rise of the largest of `busy_seconds`.

    Each is multiplied by its own log-normal factor, whose logarithm has `deviation`. An integral,
    unlike a random draw, gives a search no slow node to avoid.
    """
    largest = busy_seconds.max(initial=0.0)
    if not largest or not deviation:
        return 0.0
    edges = largest * np.exp(deviation * np.linspace(-4.0, 5.0, _POINT_COUNT))
    middles = (edges[1:] + edges[:-1]) / 2
    scores = np.log(middles[:, None] / busy_seconds[busy_seconds > 0]) / deviation
    probabilities = np.interp(scores, _SCORES, _NORMAL_PROBABILITIES).prod(axis=1)
    return float(edges[0] + (1 - probabilities) @ np.diff(edges) - largest)
