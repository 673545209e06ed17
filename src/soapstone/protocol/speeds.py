"""Estimates each node's speed from its workers' reports, relative to its profile.

The median node of a job defines speed 1. What all nodes have in common is estimated apart: it
corrects predictions, and makes no node a straggler. journal/stragglers.md explains the constants.
"""

from collections import defaultdict, deque
from collections.abc import Iterable, Mapping
from math import exp, log
from statistics import median_high, median_low

import msgspec

from soapstone.protocol.calibration import Calibration, Calibrator, NodeWork
from soapstone.protocol.messages import StepStored, StepWork
from soapstone.spec.cluster import Cluster, Node

MIN_SAMPLE_SECONDS = 0.5
"""Shorter steps are summed into one sample, because their times are mostly scheduling noise."""

MEAN_WEIGHT, DEVIATION_WEIGHT = 0.3, 0.15
MIN_JUMP, JUMP_DEVIATIONS = log(1.4), 4.0
LASTING_SAMPLE_COUNT = 5
MIN_STORE_DELAY_FRACTION = 0.25
"""A store or link that delays a write by less than this part of a step counts as normal."""

IDLE_RISE = log(1.5)
"""The rise in each sample of the recent speed of a worker without a share, until it gets one."""

MIN_RETRY_SECONDS, RETRY_SAMPLE_COUNT, MAX_RETRY_DOUBLINGS = 120.0, 40, 6


class Speed(msgspec.Struct, frozen=True):
    """The rates of a node's CPU, link and disk, as multiples of those in its profile.

    `common` corrects every node, whether it has been measured or not.
    """

    cpu: float = 1.0
    link: float = 1.0
    disk: float = 1.0
    common: Calibration = Calibration()

    def scale_node(self, node: Node) -> Node:
        """Return the profile `node` at this speed."""
        # The usual variation of a core's arithmetic speed does not change what its traffic costs.
        node, straggler_speed = self.common.scale_node(node), min(1.0, self.cpu * exp(MIN_JUMP))
        return msgspec.structs.replace(
            node,
            gflops_per_core=node.gflops_per_core * self.cpu,
            network_cpu_seconds_per_gb=node.network_cpu_seconds_per_gb / straggler_speed,
            network_gbit_s=node.network_gbit_s * self.link,
            disk_write_mb_s=node.disk_write_mb_s * self.disk,
        )

    def get_departure(self, other: "Speed") -> float:
        """Return the largest factor by which one of the rates differs from that of `other`."""
        ratios = (self.cpu / other.cpu, self.link / other.link, self.disk / other.disk)
        return max(*ratios, 1 / min(ratios))


Speeds = dict[str, Speed]
"""By node name. A node without an entry has the speed of its profile."""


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
        self._stored_bytes: dict[str, int] = defaultdict(int)
        self._store_seconds: dict[tuple[str, str], float] = defaultdict(float)

    def add_step(self, reports: Mapping[str, StepStored], step_seconds: float) -> None:
        """Add the `reports` of all workers, by node name."""
        self.seconds += step_seconds
        for name, report in reports.items():
            if report.work.gflop_per_core > 0 and report.work.busy_seconds > 0:
                self._work[name].append(report.work)
            if report.stored_bytes:
                self._stored_bytes[name] += report.stored_bytes
                for holder, seconds in report.store_seconds.items():
                    self._store_seconds[name, holder] += seconds

    def compute_sample(self, nodes: Mapping[str, Node], tracker: "SpeedTracker") -> Speeds:
        """Return the speed of each node that has computed, and give `tracker` the common part.

        `nodes` are the profiles. A node whose traffic hides its compute rate keeps its CPU speed.
        """
        works = {n: NodeWork.sum_steps(nodes[n], self.seconds, s) for n, s in self._work.items()}
        calibrator, recent = tracker.calibrator, tracker.get_recent(works)
        calibrator.add_traffic(works.values())
        network_cpu = calibrator.calibration.network_cpu
        rates = {n: rate for n, work in works.items() if (rate := work.compute_rate(network_cpu))}
        cpu_speeds = {name: recent.get(name, Speed()).cpu for name in works}
        if rates:
            common_rate = median_high(rates.values())
            if len(rates) < len(nodes):
                common_rate /= median_high(cpu_speeds[name] for name in rates)
            calibrator.add_rate(common_rate)
            known = rates.keys() & recent.keys()
            calibrator.add_errors([log(rates[n] / common_rate / recent[n].cpu) for n in known])
            cpu_speeds |= {name: rate / common_rate for name, rate in rates.items()}
        disk_delays, link_delays = self._find_store_delays()
        return {
            name: Speed(
                cpu,
                1 / (1 + link_delays.get(name, 0.0) * nodes[name].network_gbit_s * 1e9 / 8),
                1 / (1 + disk_delays.get(name, 0.0) * nodes[name].disk_write_mb_s * 1e6),
            )
            for name, cpu in cpu_speeds.items()
        }

    def _find_store_delays(self) -> tuple[dict[str, float], dict[str, float]]:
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
                link_delays[name] = min(link_delays.get(name, unexplained), unexplained)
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


class _Estimate:
    """One node's samples. `mean` and `deviation` are of the logarithm of its CPU speed."""

    def __init__(self) -> None:
        self.mean = self.deviation = self.sampled_at = 0.0
        self.lasting: Speed | None = None
        self._count = self._busy_sample_count = self._idle_period_count = 0
        self._samples: deque[Speed] = deque(maxlen=LASTING_SAMPLE_COUNT)

    def add_sample(self, sample: Speed, now: float) -> None:
        """Average small changes, and follow at once a change that the jitter cannot explain."""
        error = log(sample.cpu) - self.mean
        limit = max(MIN_JUMP, JUMP_DEVIATIONS * self.deviation)
        if self._count:
            self.deviation += DEVIATION_WEIGHT * (min(abs(error), limit) - self.deviation)
        self._count = 1 if abs(error) > limit else self._count + 1
        self.mean += error * max(MEAN_WEIGHT, 1 / self._count)
        self.sampled_at, self._busy_sample_count = now, self._busy_sample_count + 1
        if self._busy_sample_count > RETRY_SAMPLE_COUNT:
            self._idle_period_count = 0
        self._append_sample(sample)

    def repeat_sample(self) -> None:
        """Let the last sample stand for one without work, and raise `mean` towards a retry.

        It rises half as fast each time that the node loses its share again.
        """
        self._idle_period_count += self._busy_sample_count > 0
        rise = IDLE_RISE / 2 ** min(self._idle_period_count - 1, MAX_RETRY_DOUBLINGS)
        self.mean = max(self.mean, min(0.0, self.mean + rise))
        self._count = self._busy_sample_count = 0
        self._append_sample(self._samples[-1])

    def _append_sample(self, sample: Speed) -> None:
        self._samples.append(sample)
        if len(self._samples) > LASTING_SAMPLE_COUNT // 2:
            columns = zip(*((s.cpu, s.link, s.disk) for s in self._samples), strict=True)
            cpu, link, disk = map(median_high, columns)
            self.lasting = Speed(cpu, link, disk)


class SpeedTracker:
    """The estimates for all nodes of a controller, across generations and jobs."""

    def __init__(self) -> None:
        self._estimates: dict[str, _Estimate] = defaultdict(_Estimate)
        self.calibrator = Calibrator()
        self._retries: dict[str, tuple[float, int]] = {}  # The last one's time, and the doublings.

    def add_sample(self, sample: Speeds, workers: Iterable[str], now: float) -> None:
        """Update the estimates of `workers`. One that is not in `sample` has lost its share."""
        for name in (self._estimates.keys() & workers) - sample.keys():
            self._estimates[name].repeat_sample()
        for name, speed in sample.items():
            self._estimates[name].add_sample(speed, now)

    def apply_common(self, speeds: Speeds, names: Iterable[str]) -> Speeds:
        """Return `speeds` with the calibration, which those of `names` without a speed get too."""
        common, normal = self.calibrator.calibration, Speed()
        if common == normal.common:
            return speeds
        return {n: msgspec.structs.replace(speeds.get(n, normal), common=common) for n in names}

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
        return self._estimates[name].deviation if name in self._estimates else 0.0
