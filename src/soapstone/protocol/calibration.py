"""What a running job shows about all its nodes together, and corrects in their profiles."""

from collections.abc import Collection, Sequence
from math import exp, log, sqrt
from statistics import fmean, median
from typing import NamedTuple

import msgspec

from soapstone.protocol.messages import StepWork
from soapstone.spec.cluster import Node

WEIGHT = 0.3
MIN_NETWORK_FRACTION = 0.15
"""Traffic that takes less of a node's time is not measurable beside its other background work."""

MIN_COMPUTE_RATIO, MAX_STRAGGLER_SHARE = 1.5, 0.6
"""A node that computes less, relative to its communication, mostly shows the cost model's error for
small kernels with cold caches. It is measured only if other programs leave it at most this share.
"""

MAX_SPEED_ERROR = log(1.4)
"""A larger error is a straggler, for which the job adapts, and not part of the usual deviation."""

FAST_JOIN_DEVIATIONS = 3.0
"""A speed above the median loses this many deviations: it often lasts only while a core's other
hardware thread is idle, and a step waits for its most overrated node (journal/join-speeds.md).
"""


def shrink_join_speed(gflops: float, median_gflops: float, deviation: float) -> float:
    """Return the part of a node's `gflops` at join that noise of `deviation` cannot explain."""
    difference = log(gflops / median_gflops)
    if difference < 0:
        return median_gflops * exp(discount_slowdown(difference, deviation))
    return median_gflops * exp(max(0.0, difference - FAST_JOIN_DEVIATIONS * deviation))


def discount_slowdown(log_speed: float, deviation: float) -> float:
    """Return 0 for a negative `log_speed` within `deviation`, and nearly all of a far lower one."""
    return min(0.0, log_speed - deviation**2 / log_speed)


class Calibration(msgspec.Struct, frozen=True):
    """Factors on each node's compute rate and its CPU time per byte, and its `speed_deviation`."""

    compute: float = 1.0
    network_cpu: float = 1.0
    deviation: float | None = None

    def scale_node(self, node: Node) -> Node:
        """Return the profile `node` with these corrections."""
        return msgspec.structs.replace(
            node,
            gflops_per_core=node.gflops_per_core * self.compute,
            network_cpu_seconds_per_gb=node.network_cpu_seconds_per_gb * self.network_cpu,
            speed_deviation=node.speed_deviation if self.deviation is None else self.deviation,
        )


class NodeWork(NamedTuple):
    """The sums of the `StepWork` of `node` over steps that took `seconds`."""

    node: Node
    seconds: float
    gflop_per_core: float
    busy_seconds: float
    preempted_seconds: float
    background_seconds: float
    network_gb: float
    host_seconds: float
    bfloat16_gflop_per_core: float

    @classmethod
    def sum_steps(cls, node: Node, seconds: float, steps: Sequence[StepWork]) -> "NodeWork":
        """Return the sums of `steps`."""
        return cls(node, seconds, *(sum(getattr(s, key) for s in steps) for key in cls._fields[2:]))

    @property
    def cpu_seconds(self) -> float:
        """The executor's CPU time in its tasks."""
        return self.busy_seconds - self.preempted_seconds or self.busy_seconds

    @property
    def network_seconds(self) -> float:
        """The time that the profile gives the node's traffic."""
        return self.network_gb * self.node.network_cpu_seconds_per_gb

    def is_rate_hidden(self, network_cpu: float) -> bool:
        """Return whether traffic makes `compute_rate` only a lower bound."""
        other_seconds = self._get_other_seconds(network_cpu)
        is_straggler = self.cpu_seconds + other_seconds < MAX_STRAGGLER_SHARE * self.busy_seconds
        return self.cpu_seconds < MIN_COMPUTE_RATIO * other_seconds and not is_straggler

    def compute_rate(self, network_cpu: float) -> float:
        """Return the compute rate as a multiple of the profile's.

        The simulator charges communication to the cores, so only preemption that communication
        cannot explain lowers the rate. Communication is taken to be spread evenly over the step.
        """
        cpu_seconds, other_seconds = self.cpu_seconds, self._get_other_seconds(network_cpu)
        share = cpu_seconds / self.busy_seconds + other_seconds / self.seconds
        saved = self.bfloat16_gflop_per_core * (1 - 1 / self.node.bfloat16_speedup)
        return (
            (self.gflop_per_core - saved)
            / cpu_seconds
            * min(1.0, share)
            / self.node.gflops_per_core
        )

    def _get_other_seconds(self, network_cpu: float) -> float:
        return max(self.background_seconds, network_cpu * self.network_seconds)


class Calibrator:
    """Moving averages of the parts of `calibration`, each of which starts with its first sample."""

    def __init__(self) -> None:
        self._means: dict[str, tuple[float, int]] = {}

    @property
    def calibration(self) -> Calibration:
        """The present estimate."""
        return Calibration(**{key: exp(mean) for key, (mean, _) in self._means.items()})

    def add_traffic(self, works: Collection[NodeWork]) -> None:
        """Compare the hosts' CPU time with the profiles', on nodes that mostly communicated."""
        ratios = [
            work.host_seconds / work.network_seconds
            for work in works
            if work.network_seconds > max(MIN_NETWORK_FRACTION * work.seconds, work.cpu_seconds)
            and work.host_seconds > 0
        ]
        if len(ratios) > 2:  # One node may also be running another program.
            self._add_sample("network_cpu", median(ratios))

    def add_rate(self, rate: float) -> None:
        """Add the compute rate of the median node, as a multiple of its profile's."""
        self._add_sample("compute", rate)

    def add_errors(self, errors: Collection[float]) -> None:
        """Add the logarithm of each node's speed over its previous estimate."""
        if len(errors) > 2 and any(errors):
            squares = (min(abs(error), MAX_SPEED_ERROR) ** 2 for error in errors)
            self._add_sample("deviation", sqrt(fmean(squares)))

    def _add_sample(self, key: str, value: float) -> None:
        mean, count = self._means.get(key, (0.0, 0))
        self._means[key] = (mean + (log(value) - mean) * max(WEIGHT, 1 / (count + 1)), count + 1)
