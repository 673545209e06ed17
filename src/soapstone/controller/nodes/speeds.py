"""Estimates each node's speed from its workers' reports, relative to its profile.

The median node of a job defines speed 1. What all nodes have in common is estimated apart: it
corrects predictions, and makes no node a straggler. journal/stragglers.md explains the constants.
"""

from collections import defaultdict, deque
from collections.abc import Iterable, Mapping
from math import exp, log
from statistics import fmean, median_high, median_low

import msgspec

from soapstone.controller.nodes.calibration import (
    Calibrator,
    NodeWork,
    apply_traffic_slowdowns,
    discount_slowdown,
)
from soapstone.protocol.messages import StepStored, StepWork
from soapstone.protocol.speed import MIN_JUMP, Speed, Speeds
from soapstone.spec.cluster import Cluster, Node

MIN_SAMPLE_SECONDS = 0.5
"""Shorter steps are summed into one sample, because their times are mostly scheduling noise."""

MEAN_WEIGHT = 0.3
DEVIATION_WEIGHT = 0.15
JUMP_DEVIATIONS = 4.0
INITIAL_DEVIATION = 0.08
"""The jitter that is assumed of a node before any is measured. It counts as one sample."""

MIN_SLOWDOWN_FACTOR = 3.0
"""A part of a node that takes this many times as long as expected is slow."""

LASTING_SAMPLE_COUNT = 5
MIN_STORE_DELAY_FRACTION = 0.25
"""A store or link that delays a write by less than this part of a step counts as normal."""

MAX_RECEIVE_RATE_RATIO = 2.0
"""A link that receives at a larger multiple of a slow write's rate has not delayed that write."""

IDLE_RISE = log(1.5)
"""The rise in each sample of the recent speed of a worker without a share, until it gets one."""

MIN_RETRY_SECONDS = 120.0
RETRY_SAMPLE_COUNT = 40
MAX_RETRY_DOUBLINGS = 6


def scale_cluster(cluster: Cluster, speeds: Speeds) -> Cluster:
    """Return `cluster` with its nodes at `speeds`."""
    nodes = (speeds[n.name].scale_node(n) if n.name in speeds else n for n in cluster.nodes)
    return msgspec.structs.replace(cluster, nodes=tuple(nodes))


def get_max_departure(first: Speeds, second: Speeds, names: Iterable[str]) -> float:
    """Return the largest factor by which a rate of one of the nodes `names` differs."""
    normal = Speed()
    pairs = ((first.get(name, normal), second.get(name, normal)) for name in names)
    return max((one.get_departure(other) for one, other in pairs), default=1.0)


class SpeedSampler:
    """Sums the reports of consecutive steps of one run, until they make a sample."""

    def __init__(self) -> None:
        self.seconds = 0.0
        self._work: dict[str, list[StepWork]] = defaultdict(list)
        self._idle_shares: dict[str, list[float]] = defaultdict(list)
        self._stored_bytes: dict[str, int] = defaultdict(int)
        self._store_seconds: dict[tuple[str, str], float] = defaultdict(float)
        self._receive_rates: dict[str, float] = defaultdict(float)

    def add_step(self, reports: Mapping[str, StepStored], step_seconds: float) -> None:
        """Add the `reports` of all workers, by node name."""
        self.seconds += step_seconds
        for name, report in reports.items():
            self._receive_rates[name] = max(self._receive_rates[name], report.receive_rate)
            if report.work.gflop_per_core > 0 and report.work.busy_seconds > 0:
                self._work[name].append(report.work)
            elif report.work.idle_cpu_share:
                self._idle_shares[name].append(report.work.idle_cpu_share)
            if report.stored_bytes:
                self._stored_bytes[name] += report.stored_bytes
                for holder, seconds in report.store_seconds.items():
                    self._store_seconds[name, holder] += seconds

    def compute_sample(
        self, nodes: Mapping[str, Node], tracker: "SpeedTracker", usual_rate: float | None = None
    ) -> Speeds:
        """Return the speed of each node that has computed, and calibrate `tracker`.

        `nodes` are the profiles. A job's only worker has no median node to be compared with, so it
        is compared with `usual_rate`.
        """
        works = {n: NodeWork.sum_steps(nodes[n], self.seconds, s) for n, s in self._work.items()}
        recent = tracker.get_recent(works)
        cpu_speeds = _compute_single_speed(works, recent, usual_rate) or _compute_cpu_speeds(
            works, len(self._receive_rates), recent, tracker.calibrator
        )
        disk_delays, link_delays = self.find_store_delays()
        return {
            name: Speed(
                cpu,
                1 / (1 + link_delays.get(name, 0.0) * nodes[name].network_gbit_s * 1e9 / 8),
                1 / (1 + disk_delays.get(name, 0.0) * nodes[name].disk_write_mb_s * 1e6),
            )
            for name, cpu in cpu_speeds.items()
        }

    def compute_idle_limits(self) -> dict[str, float]:
        """Return the highest speed that the probe of each worker without tasks allows."""
        steps = (work for works in self._work.values() for work in works)
        share = median_low([1 - s.preempted_seconds / s.busy_seconds for s in steps] or [1.0])
        means = {name: fmean(shares) for name, shares in self._idle_shares.items()}
        return {name: mean / max(mean, share) for name, mean in means.items()}

    def find_store_delays(self) -> tuple[dict[str, float], dict[str, float]]:
        """Return the excess seconds per byte of each node's disk, and of its link.

        A wait for the node's own store is its disk's. A wait for another store that the other's
        disk does not explain is charged to a node's link if all of its remote writes have it.
        """
        delays = self._compute_delays(is_local=True)
        disk_delays = {owner: delay for (owner, _), delay in delays.items()}
        link_delays: dict[str, float] = {}
        for (owner, holder), delay in self._compute_delays(is_local=False).items():
            unexplained = 0.0 if disk_delays.get(holder) else delay
            for name in (owner, holder):
                is_faster = self._receive_rates[name] * unexplained > MAX_RECEIVE_RATE_RATIO
                own_delay = 0.0 if is_faster else unexplained
                link_delays[name] = min(link_delays.get(name, own_delay), own_delay)
        return disk_delays, link_delays

    def _compute_delays(self, is_local: bool) -> dict[tuple[str, str], float]:
        """Return each write's seconds per byte beyond the median write's, or 0 if negligible."""
        byte_seconds = {
            (owner, holder): seconds / self._stored_bytes[owner]
            for (owner, holder), seconds in self._store_seconds.items()
            if (owner == holder) == is_local
        }
        common = median_low(byte_seconds.values() or [0.0])
        min_seconds = MIN_STORE_DELAY_FRACTION * self.seconds
        return {
            key: value - common
            if (value - common) * self._stored_bytes[key[0]] > min_seconds
            else 0.0
            for key, value in byte_seconds.items()
        }


def _compute_single_speed(
    works: Mapping[str, NodeWork], recent: Speeds, usual_rate: float | None
) -> dict[str, float]:
    """Return the speed of a job's only worker if it is or was slow, which calibrates nothing."""
    if usual_rate is None or len(works) != 1:
        return {}
    ((name, work),) = works.items()
    speed = work.compute_rate() / usual_rate
    if MIN_SLOWDOWN_FACTOR * speed < 1 and not work.is_rate_hidden:
        return {name: speed}
    return {name: 1.0} if MIN_SLOWDOWN_FACTOR * recent.get(name, Speed()).cpu < 1 else {}


def _compute_cpu_speeds(
    works: Mapping[str, NodeWork], node_count: int, recent: Speeds, calibrator: Calibrator
) -> dict[str, float]:
    """Return each node's rate over the median of all `node_count` workers, and feed `calibrator`.

    A rate that traffic hides is a lower bound. It lowers no speed, but it does show that its node
    has recovered, or that the only measurable nodes are stragglers. A node that joined slow can
    recover up to the median profile, since its small share of the work is what hides its rate.
    """
    if not works:
        return {}
    works = apply_traffic_slowdowns(works)
    calibrator.add_traffic(works.values())
    bounds = {name: work.compute_rate() for name, work in works.items()}
    rates = {n: bounds[n] for n, work in works.items() if not work.is_rate_hidden}
    previous = {name: recent.get(name, Speed()).cpu for name in works}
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
    median_gflops = median_high(work.node.gflops_per_core for work in works.values())
    limits = {n: max(1.0, median_gflops / work.node.gflops_per_core) for n, work in works.items()}
    speeds = {n: max(previous[n], min(limits[n], bounds[n] / common_rate)) for n in works}
    return speeds | {name: rate / common_rate for name, rate in rates.items()}


class _Estimate:
    """One node's samples. `mean` and `deviation` are of the logarithm of its CPU speed."""

    def __init__(self) -> None:
        self.mean = 0.0
        self.sampled_at = 0.0
        self.deviation = INITIAL_DEVIATION
        self._deviation_count = 1
        self.lasting: Speed | None = None
        self._count = 0
        self._busy_sample_count = 0
        self._idle_period_count = 0
        self._samples: deque[Speed] = deque(maxlen=LASTING_SAMPLE_COUNT)

    def add_sample(self, sample: Speed, now: float) -> None:
        """Update the estimate with `sample`."""
        error = abs(log(sample.cpu) - self.mean)
        limit = self._get_jump_limit()
        self.mean = self.compute_mean(sample.cpu)
        if self._count:
            self._deviation_count += 1
            weight = max(DEVIATION_WEIGHT, 1 / self._deviation_count)
            self.deviation += weight * (min(error, limit) - self.deviation)
        self._count = 1 if error > limit else self._count + 1
        self.sampled_at = now
        self._busy_sample_count = self._busy_sample_count + 1
        if self._busy_sample_count > RETRY_SAMPLE_COUNT:
            self._idle_period_count = 0
        self._append_sample(sample)

    def compute_mean(self, cpu: float) -> float:
        """Return `mean` after a sample of `cpu`, or the sample if jitter cannot explain it."""
        error = log(cpu) - self.mean
        is_jump = abs(error) > self._get_jump_limit()
        return self.mean + error * (1.0 if is_jump else max(MEAN_WEIGHT, 1 / (self._count + 1)))

    def discount_speed(self, cpu: float) -> float:
        """Return the part of the speed `cpu` that a plan can rely on.

        A step waits for its most overrated node, so a speed above 1 must have lasted, except for
        what exceeds a jump.
        """
        if cpu < 1:
            return exp(discount_slowdown(log(cpu), self.deviation))
        least = min(sample.cpu for sample in self._samples) if self.lasting else 1.0
        return max(1.0, min(cpu, least), cpu / exp(MIN_JUMP))

    def repeat_sample(self, max_speed: float) -> None:
        """Let the last sample stand for one without work, and raise `mean` towards a retry.

        It rises up to `max_speed`, half as fast each time that the node loses its share again.
        """
        self._idle_period_count += self._busy_sample_count > 0
        rise = IDLE_RISE / 2 ** min(self._idle_period_count - 1, MAX_RETRY_DOUBLINGS)
        self.mean = max(self.mean, min(log(max_speed), self.mean + rise))
        self._count = 0
        self._busy_sample_count = 0
        self._append_sample(self._samples[-1])

    def _get_jump_limit(self) -> float:
        return max(MIN_JUMP, JUMP_DEVIATIONS * self.deviation)

    def _append_sample(self, sample: Speed) -> None:
        self._samples.append(sample)
        if len(self._samples) > LASTING_SAMPLE_COUNT // 2:
            columns = zip(*((s.cpu, s.link, s.disk) for s in self._samples), strict=True)
            cpu, link, disk = map(median_high, columns)
            self.lasting = Speed(cpu, link, disk)


_NO_ESTIMATE = _Estimate()


class SpeedTracker:
    """The estimates for all nodes of a controller, across generations and jobs."""

    def __init__(self) -> None:
        self._estimates: dict[str, _Estimate] = defaultdict(_Estimate)
        self.calibrator = Calibrator()
        self._retries: dict[str, tuple[float, int]] = {}  # The last one's time, and the doublings.

    def add_sample(
        self,
        sample: Speeds,
        workers: Iterable[str],
        now: float,
        idle_limits: Mapping[str, float] | None = None,
    ) -> None:
        """Update the estimates of `workers`. One that is not in `sample` has lost its share."""
        for name in (self._estimates.keys() & workers) - sample.keys():
            self._estimates[name].repeat_sample((idle_limits or {}).get(name, 1.0))
        for name, speed in sample.items():
            self._estimates[name].add_sample(speed, now)

    def discount_speeds(self, speeds: Speeds) -> Speeds:
        """Return `speeds` without the differences that may not last until a plan uses them."""
        return {
            name: msgspec.structs.replace(
                speed, cpu=self._estimates.get(name, _NO_ESTIMATE).discount_speed(speed.cpu)
            )
            for name, speed in speeds.items()
        }

    def apply_calibration(self, speeds: Speeds, names: Iterable[str]) -> Speeds:
        """Return `speeds` with the calibration, which those of `names` without a speed get too."""
        normal = Speed()
        return speeds | {
            name: msgspec.structs.replace(speeds.get(name, normal), calibration=calibration)
            for name in names
            if (calibration := self.calibrator.get_calibration(name)) != normal.calibration
        }

    def expire_estimates(self, names: Iterable[str], now: float, sample_seconds: float) -> None:
        """Forget those of `names` that have long had no work, so that they are tried again.

        The interval doubles each time, unless the node has worked for four intervals since.
        """
        interval_seconds = max(MIN_RETRY_SECONDS, RETRY_SAMPLE_COUNT * sample_seconds)
        for name in self._estimates.keys() & names:
            retried_at, doublings = self._retries.get(name, (now, 0))
            sampled_at = self._estimates[name].sampled_at
            if sampled_at - retried_at > 4 * interval_seconds * 2**doublings:
                doublings = 0
            if now - sampled_at > interval_seconds * 2**doublings:
                self.forget_node(name)
                self._retries[name] = (now, min(doublings + 1, MAX_RETRY_DOUBLINGS))

    def forget_node(self, name: str) -> None:
        """Return node `name` to the speed of its profile."""
        self._estimates.pop(name, None)
        self.calibrator.forget_node(name)

    def get_lasting(self, names: Iterable[str]) -> Speeds:
        """Return the median of the last few samples of those of `names` that have enough."""
        estimates = self._estimates
        return {n: speed for n in names if n in estimates and (speed := estimates[n].lasting)}

    def get_recent(self, names: Iterable[str]) -> Speeds:
        """Return the lasting speeds, but with CPU speeds that follow a jump within one sample."""
        return {
            name: msgspec.structs.replace(estimate.lasting or Speed(), cpu=exp(estimate.mean))
            for name in names
            if (estimate := self._estimates.get(name)) is not None
        }

    def get_jitter(self, name: str) -> float:
        """Return the mean relative deviation of the CPU samples of node `name`."""
        return self._estimates.get(name, _NO_ESTIMATE).deviation
