"""Keeps the speed of each node's resources, relative to its profile.

The median node of a job defines CPU speed 1. What all nodes have in common is estimated apart: it
corrects predictions, and makes no node a straggler. journal/stragglers.md explains the constants.
"""

from collections import defaultdict, deque
from collections.abc import Iterable, Mapping
from math import exp, log
from statistics import median_high
from typing import Any

from msgspec.structs import replace

from soapstone.controller.stragglers.calibration import Calibrator, NodeWork, discount_slowdown
from soapstone.protocol.messages import StepStored, StepWork
from soapstone.protocol.speed import MAX_SLOW_SPEED, MIN_JUMP, Speed
from soapstone.spec.cluster import Cluster, Node

MIN_SAMPLE_SECONDS = 0.5
"""Shorter steps are summed into one sample, because their times are mostly scheduling noise."""

MEAN_WEIGHT = 0.3
DEVIATION_WEIGHT = 0.15
JUMP_DEVIATIONS = 4.0
INITIAL_DEVIATION = 0.08
"""The jitter that is assumed of a node before any is measured. It counts as one sample."""

WINDOW_SAMPLE_COUNT = 5
MAX_STRAGGLER_SPEED = exp(-MIN_JUMP)

Speeds = dict[str, Speed]
"""By node name. A node without an entry has the speed of its profile."""

NORMAL_SPEED = Speed()


def scale_cluster(cluster: Cluster, speeds: Speeds) -> Cluster:
    """Return `cluster` with its nodes and uplinks at `speeds`."""
    nodes = (speeds[n.name].scale_node(n) if n.name in speeds else n for n in cluster.nodes)
    uplinks = find_slow_uplinks(cluster.nodes, speeds)
    return replace(cluster, nodes=tuple(nodes), slow_uplinks=tuple(uplinks.items()))


def find_slow_uplinks(nodes: Iterable[Node], speeds: Speeds) -> dict[str, float]:
    """Return the Gb/s of each congested uplink of `nodes`, by rack."""
    return {
        node.rack: gbit_s
        for node in nodes
        if node.rack and (gbit_s := speeds.get(node.name, NORMAL_SPEED).uplink_gbit_s)
    }


class WorkSample:
    """Sums the reports of consecutive steps of one run."""

    def __init__(self) -> None:
        self.seconds = 0.0
        self._work: dict[str, list[StepWork]] = defaultdict(list)

    def add_step(self, reports: Mapping[str, StepStored], step_seconds: float) -> None:
        """Add the `reports` of all workers, by node name."""
        self.seconds += step_seconds
        for name, report in reports.items():
            if report.work.gflop_per_core > 0 and report.work.busy_seconds > 0:
                self._work[name].append(report.work)

    def sum_work(self, profiles: Mapping[str, Node]) -> dict[str, NodeWork]:
        """Return the work of each node that has computed."""
        return {
            name: NodeWork.sum_steps(profiles[name], self.seconds, steps)
            for name, steps in self._work.items()
        }


def _compute_cpu_speeds(
    works: Mapping[str, NodeWork], node_count: int, recent: Speeds, calibrator: Calibrator
) -> dict[str, float]:
    """Return each node's rate over the median of all `node_count` nodes, and feed `calibrator`.

    A rate that traffic hides is a lower bound. It lowers no speed, but it does show that its node
    has recovered, or that the only measurable nodes are stragglers.
    """
    if not works:
        return {}
    calibrator.add_traffic(works.values())
    bounds = {name: work.compute_rate() for name, work in works.items()}
    rates = {n: bounds[n] for n, work in works.items() if not work.is_rate_hidden}
    previous = {name: recent.get(name, NORMAL_SPEED).cpu for name in works}
    common_rate = median_high(bounds.values())
    if rates:
        median_speed = median_high(map(previous.__getitem__, rates))
        measured_rate = median_high(rates.values()) / (
            median_speed if len(rates) < node_count else 1
        )
        common_rate = max(common_rate, measured_rate) if len(rates) < len(works) else measured_rate
        calibrator.add_rate(common_rate)
        known = rates.keys() & recent.keys()
        calibrator.add_errors([log(rates[n] / common_rate / previous[n]) for n in known])
    speeds = {n: max(previous[n], min(1.0, bound / common_rate)) for n, bound in bounds.items()}
    return speeds | {name: rate / common_rate for name, rate in rates.items()}


class _CpuEstimate:
    """One node's CPU samples. `mean` and `deviation` are of their logarithms."""

    def __init__(self) -> None:
        self.mean = 0.0
        self.deviation = INITIAL_DEVIATION
        self.sampled_at = 0.0
        self.is_idle = False
        self._deviation_count = 1
        self._mean_count = 0
        self._samples: deque[float] = deque(maxlen=WINDOW_SAMPLE_COUNT)

    @property
    def window(self) -> Iterable[float]:
        """The last samples, or only the profile's speed until there are three."""
        return self._samples if len(self._samples) > WINDOW_SAMPLE_COUNT // 2 else [1.0]

    def add_sample(self, speed: float, now: float) -> None:
        """Move `mean` towards `speed`, or all the way if jitter cannot explain the difference."""
        error = log(speed) - self.mean
        limit = max(MIN_JUMP, JUMP_DEVIATIONS * self.deviation)
        if self._mean_count:
            self._deviation_count += 1
            weight = max(DEVIATION_WEIGHT, 1 / self._deviation_count)
            self.deviation += weight * (min(abs(error), limit) - self.deviation)
        self._mean_count = 1 if abs(error) > limit else self._mean_count + 1
        self.mean += error * max(MEAN_WEIGHT, 1 / self._mean_count)
        self.sampled_at = now
        self.is_idle = False
        self._samples.append(speed)

    def get_reliable_speed(self) -> float:
        """Return the part of the speed that a plan can rely on.

        A step waits for its most overrated node, so a speed above 1 must have lasted, except for
        what exceeds a jump.
        """
        if self.mean < 0:
            return exp(discount_slowdown(self.mean, self.deviation))
        return max(1.0, min(exp(self.mean), *self.window), exp(self.mean - MIN_JUMP))


_NO_ESTIMATE = _CpuEstimate()


class SpeedTracker:
    """The speeds of all nodes of a controller, across generations and jobs.

    CPU speeds come from workers' reports, and the others from probes. `probe_ratios` has what a
    probe of a normal disk or link measures, over the profile's rate.
    """

    def __init__(self) -> None:
        self.calibrator = Calibrator()
        self.probe_ratios = {"disk": 1.0, "link": 0.5}  # A profile may sum both directions.
        self._estimates: dict[str, _CpuEstimate] = defaultdict(_CpuEstimate)
        self._probed: Speeds = {}

    def add_work(self, works: Mapping[str, NodeWork], workers: Iterable[str], now: float) -> None:
        """Add a sample of the job with `workers`. Those without `works` have had no task."""
        names = set(workers)
        recent = self.get_recent_speeds(works)
        for name, speed in _compute_cpu_speeds(works, len(names), recent, self.calibrator).items():
            self._estimates[name].add_sample(speed, now)
        for name in (names & self._estimates.keys()) - works.keys():
            self._estimates[name].is_idle = True

    def add_partial_work(self, works: Mapping[str, NodeWork], now: float) -> None:
        """Record the slow CPUs that `works`, of an unfinished step, show."""
        recent = self.get_recent_speeds(works)
        for name, speed in _compute_cpu_speeds(works, len(works), recent, Calibrator()).items():
            if speed < MAX_SLOW_SPEED:
                self._estimates[name].add_sample(speed, now)

    def set_cpu_speed(self, name: str, speed: float, now: float) -> None:
        """Replace the CPU samples of the idle node `name` by the `speed` that a probe has found."""
        self._estimates.pop(name, None)
        if speed < MAX_STRAGGLER_SPEED:
            for _ in range(WINDOW_SAMPLE_COUNT // 2 + 1):
                self._estimates[name].add_sample(speed, now)
            self._estimates[name].is_idle = True
        else:
            self.calibrator.forget_node(name)

    def update_probed_speed(self, name: str, **changes: Any) -> None:
        """Change the fields `disk`, `link` or `uplink_gbit_s` of the speed of node `name`."""
        speed = replace(self._probed.pop(name, NORMAL_SPEED), **changes)
        if speed != NORMAL_SPEED:
            self._probed[name] = speed

    def restore_speed(self, name: str, speed: Speed, now: float) -> None:
        """Give node `name` the `speed` that a stored plan has for it."""
        self.set_cpu_speed(name, speed.cpu, now)
        self.update_probed_speed(
            name, disk=speed.disk, link=speed.link, uplink_gbit_s=speed.uplink_gbit_s
        )

    def expire_estimates(self, names: Iterable[str], min_time: float) -> None:
        """Forget the CPU samples of those of `names` that have had none since `min_time`."""
        for name in self._estimates.keys() & names:
            if self._estimates[name].sampled_at < min_time and not self.is_straggler(name):
                del self._estimates[name]
                self.calibrator.forget_node(name)

    def forget_node(self, name: str) -> None:
        """Return node `name` to the speed of its profile."""
        self._estimates.pop(name, None)
        self._probed.pop(name, None)
        self.calibrator.forget_node(name)

    def get_probed_speed(self, name: str) -> Speed:
        """Return the speed of the disk, link and uplink of node `name`."""
        return self._probed.get(name, NORMAL_SPEED)

    def get_recent_speeds(self, names: Iterable[str]) -> Speeds:
        """Return the speeds of the measured ones of `names`. They follow a jump at once."""
        return {
            name: replace(self.get_probed_speed(name), cpu=exp(self._get_estimate(name).mean))
            for name in names
            if name in self._estimates or name in self._probed
        }

    def get_planning_speeds(self, names: Iterable[str]) -> Speeds:
        """Return calibrated speeds, without the differences that may not last."""
        speeds = {
            n: replace(self.get_probed_speed(n), cpu=self._get_estimate(n).get_reliable_speed())
            for n in names
        }
        speeds = self.apply_calibration(speeds, speeds)
        return {name: speed for name, speed in speeds.items() if speed != NORMAL_SPEED}

    def apply_calibration(self, speeds: Speeds, names: Iterable[str]) -> Speeds:
        """Return `speeds` with the calibration, which those of `names` without a speed get too."""
        return speeds | {
            name: replace(speeds.get(name, NORMAL_SPEED), calibration=calibration)
            for name in names
            if (calibration := self.calibrator.get_calibration(name)) != NORMAL_SPEED.calibration
        }

    def get_window_median(self, name: str) -> float:
        """Return the median of the last few CPU speeds of node `name`."""
        return median_high(self._get_estimate(name).window)

    def get_jitter(self, name: str) -> float:
        """Return the mean relative deviation of the CPU samples of node `name`."""
        return self._get_estimate(name).deviation

    def is_straggler(self, name: str) -> bool:
        """Return whether the recent CPU speed of node `name` is below `MAX_STRAGGLER_SPEED`."""
        return self._get_estimate(name).mean < -MIN_JUMP

    def is_idle(self, name: str) -> bool:
        """Return whether node `name` has had no task since its last CPU sample."""
        return self._get_estimate(name).is_idle

    def _get_estimate(self, name: str) -> _CpuEstimate:
        return self._estimates.get(name, _NO_ESTIMATE)
