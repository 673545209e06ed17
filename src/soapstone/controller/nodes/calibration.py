"""The corrections to nodes' profiles that change predictions, and make no node a straggler."""

from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from math import exp, log, sqrt
from statistics import fmean, median_high
from typing import NamedTuple

from soapstone.protocol.messages import StepWork
from soapstone.protocol.speed import Calibration, get_traffic_slowdown
from soapstone.spec.cluster import Node

WEIGHT = 0.3
MIN_NETWORK_FRACTION = 0.25
"""Traffic that takes less of a node's time costs more per byte than where it limits a step."""

IDLE_HOST_CORES = 0.06
"""The load of a host's heartbeats, progress reports and timers, which is not that of its bytes."""

MAX_NETWORK_CPU = 2.0
"""A host that is busy for a larger multiple of its traffic's time is running another program."""

MIN_COMPUTE_RATIO = 0.5
MAX_STRAGGLER_SHARE = 0.6
"""A node that computes less, relative to its communication, mostly shows the cost model's error for
small kernels with cold caches. It is measured only if other programs leave it at most this share.
"""

MAX_SPEED_ERROR = log(1.4)
"""A larger error is a straggler, for which the job adapts, and not part of the usual deviation."""

MAX_JOIN_DEVIATION = 0.12
"""The error of shrunk speeds on shared machines. A noisier probe was disturbed only briefly."""

FAST_JOIN_DEVIATIONS = 3.0
"""A speed above the median loses this many deviations: it often lasts only while a core's other
hardware thread is idle, and a step waits for its most overrated node (journal/join-speeds.md).
"""

LASTING_COST_FRACTION = 0.7
"""The part of a node's log difference in CPU time per byte at join that its steps show too."""

MAX_COST_ERROR = log(1.4)
"""Load can only add to a host's time, so a sample this far below the estimate replaces it."""


def shrink_join_cost(seconds_per_gb: float, median_seconds_per_gb: float) -> float:
    """Return the cost of traffic to expect of a node that measured `seconds_per_gb` at join."""
    ratio = seconds_per_gb / median_seconds_per_gb
    return median_seconds_per_gb * exp(LASTING_COST_FRACTION * log(ratio))


def shrink_join_speed(gflops: float, median_gflops: float, deviation: float) -> float:
    """Return the part of a node's `gflops` at join that noise of `deviation` cannot explain."""
    difference = log(gflops / median_gflops)
    if difference < 0:
        return median_gflops * exp(discount_slowdown(difference, deviation))
    return median_gflops * exp(max(0.0, difference - FAST_JOIN_DEVIATIONS * deviation))


def discount_slowdown(log_speed: float, deviation: float) -> float:
    """Return 0 for a negative `log_speed` within `deviation`, and nearly all of a far lower one."""
    return min(0.0, log_speed - deviation**2 / log_speed)


class NodeWork(NamedTuple):
    """The sums of the `StepWork` of `node` over steps that took `seconds`.

    `traffic_slowdown` is the part of its traffic's cost that its slow cores explain.
    """

    node: Node
    seconds: float
    gflop_per_core: float
    busy_seconds: float
    preempted_seconds: float
    background_seconds: float
    network_gb: float
    host_seconds: float
    bfloat16_gflop_per_core: float
    int8_gflop_per_core: float
    traffic_slowdown: float = 1.0

    @classmethod
    def sum_steps(cls, node: Node, seconds: float, steps: Sequence[StepWork]) -> "NodeWork":
        """Return the sums of `steps`."""
        keys = cls._fields[2:-1]
        return cls(node, seconds, *(sum(getattr(step, key) for step in steps) for key in keys))

    @property
    def cpu_seconds(self) -> float:
        """The executor's CPU time in its tasks."""
        return self.busy_seconds - self.preempted_seconds or self.busy_seconds

    @property
    def network_seconds(self) -> float:
        """The time that the profile and `traffic_slowdown` give the node's traffic."""
        return self.network_gb * self.node.network_cpu_seconds_per_gb * self.traffic_slowdown

    @property
    def communication_seconds(self) -> float:
        """The CPU time of the node's traffic."""
        return max(self.background_seconds, self.network_seconds)

    @property
    def cpu_share(self) -> float:
        """The part of the tasks' time that the executor or communication can have used."""
        return min(1.0, (self.cpu_seconds + self.communication_seconds) / self.busy_seconds)

    @property
    def is_rate_hidden(self) -> bool:
        """Whether traffic makes `compute_rate` only a lower bound."""
        return self.is_mostly_traffic and self.cpu_share >= MAX_STRAGGLER_SHARE

    @property
    def is_mostly_traffic(self) -> bool:
        """Whether the executor's time is too short to show the speed of the node's cores."""
        seconds = self.communication_seconds / self.traffic_slowdown
        return self.cpu_seconds < MIN_COMPUTE_RATIO * seconds

    @property
    def core_rate(self) -> float:
        """The compute rate while the executor has a core, as a multiple of the profile's."""
        saved = self.bfloat16_gflop_per_core * (1 - 1 / self.node.bfloat16_speedup)
        saved += self.int8_gflop_per_core * (1 - 1 / self.node.int8_speedup)
        return (self.gflop_per_core - saved) / self.cpu_seconds / self.node.gflops_per_core

    def compute_rate(self) -> float:
        """Return the compute rate as a multiple of the profile's.

        The simulator charges communication to the cores, so only preemption that communication
        cannot explain lowers the rate.
        """
        return self.core_rate * self.cpu_share


def apply_traffic_slowdowns(works: Mapping[str, NodeWork]) -> dict[str, NodeWork]:
    """Return `works` with the factor that `Speed` will put on the traffic of slow cores.

    Otherwise that time would also lower their speeds, and raise their calibrated costs.
    """
    usual_rate = median_high(work.core_rate for work in works.values())
    return {
        name: work
        if work.is_mostly_traffic
        else work._replace(traffic_slowdown=get_traffic_slowdown(work.core_rate / usual_rate))
        for name, work in works.items()
    }


class _LogMean(NamedTuple):
    """A moving average of logarithms, which is their plain mean for the first samples."""

    logarithm: float = 0.0
    sample_count: float = 0

    def add_sample(self, value: float) -> "_LogMean":
        count = self.sample_count + 1
        change = (log(value) - self.logarithm) * max(WEIGHT, 1 / count)
        return _LogMean(self.logarithm + change, count)


_PROFILE = _LogMean(0.0, 1 / 3)
"""A cost from the join has about three times the error variance of one step's."""


class Calibrator:
    """Moving averages of the parts of a `Calibration`. Only `network_cpu` differs by node."""

    def __init__(self) -> None:
        self._means: dict[str, _LogMean] = {}
        self._network_means: dict[str, _LogMean] = {}

    def get_calibration(self, name: str) -> Calibration:
        """Return the present estimate for node `name`."""
        means = self._means | {"network_cpu": self._network_means.get(name, _PROFILE)}
        return Calibration(**{key: exp(mean.logarithm) for key, mean in means.items()})

    def forget_node(self, name: str) -> None:
        """Return the traffic of node `name` to the cost in its profile."""
        self._network_means.pop(name, None)

    def add_traffic(self, works: Collection[NodeWork]) -> None:
        """Compare the CPU time of each host that communicated much with its profile's."""
        by_host: dict[str, list[NodeWork]] = defaultdict(list)
        for work in works:
            has_traffic = work.network_seconds > MIN_NETWORK_FRACTION * work.seconds
            if has_traffic and work.cpu_share >= MAX_STRAGGLER_SHARE:
                by_host[work.node.host].append(work)
        for group in by_host.values():
            idle_share = IDLE_HOST_CORES / sum(work.node.cores for work in group)
            seconds = sum(work.host_seconds - idle_share * work.seconds for work in group)
            ratio = seconds / sum(work.network_seconds for work in group)
            for name in (work.node.name for work in group if 0 < ratio <= MAX_NETWORK_CPU):
                mean = self._network_means.get(name, _PROFILE)
                is_outdated = mean.logarithm - log(ratio) > MAX_COST_ERROR
                self._network_means[name] = (_LogMean() if is_outdated else mean).add_sample(ratio)

    def add_rate(self, rate: float) -> None:
        """Add the compute rate of the median node, as a multiple of its profile's."""
        self._add_sample("compute", rate)

    def add_errors(self, errors: Collection[float]) -> None:
        """Add the logarithm of each node's speed over its previous estimate."""
        if len(errors) > 2 and any(errors):
            squares = (min(abs(error), MAX_SPEED_ERROR) ** 2 for error in errors)
            self._add_sample("deviation", sqrt(fmean(squares)))

    def _add_sample(self, key: str, value: float) -> None:
        self._means[key] = self._means.get(key, _LogMean()).add_sample(value)
