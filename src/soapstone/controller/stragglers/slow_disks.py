"""Finds the holders whose disks keep delaying a job's steps."""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from statistics import median_low

from soapstone.controller.nodes.speeds import LASTING_SAMPLE_COUNT, MIN_STORE_DELAY_FRACTION
from soapstone.controller.replication.placement import COPY_COUNT, count_hosts, count_racks
from soapstone.protocol.messages import StepStored
from soapstone.spec.cluster import Node

WINDOW_SECONDS = 30.0
MIN_DELAY_SECONDS = 0.05
MIN_SLOWDOWN_FACTOR = 2.0
"""A worker's use of the cores can explain a smaller delay of its node's store."""


class SlowDiskDetector:
    """Sums the time by which each holder's disk exceeds the usual one, over windows of steps."""

    def __init__(self) -> None:
        self._start_window()

    def add_step(
        self,
        reports: Mapping[str, StepStored],
        step_seconds: float,
    ) -> dict[str, float]:
        """Add one step's `reports`, by node.

        At the end of a window, return each slow node's delay as a fraction of the window.
        """
        self._seconds += step_seconds
        self._step_count += 1
        delays = compute_write_delays(reports)
        for name, seconds in delays.items():
            if seconds > max(MIN_DELAY_SECONDS, MIN_STORE_DELAY_FRACTION * step_seconds):
                self._delay_seconds[name] = self._delay_seconds.get(name, 0.0) + seconds
                self._delay_counts[name] += 1
        if self._seconds < WINDOW_SECONDS or self._step_count < LASTING_SAMPLE_COUNT:
            return {}
        fractions = {
            name: seconds / self._seconds
            for name, seconds in self._delay_seconds.items()
            if 2 * self._delay_counts[name] > LASTING_SAMPLE_COUNT
            and seconds > MIN_STORE_DELAY_FRACTION * self._seconds
        }
        self._start_window()
        return fractions

    def _start_window(self) -> None:
        self._seconds = 0.0
        self._step_count = 0
        self._delay_seconds: dict[str, float] = {}
        self._delay_counts: Counter[str] = Counter()


def keeps_redundancy(nodes: Sequence[Node], omitted_names: Sequence[str]) -> bool:
    """Return whether copies span as many hosts and racks of `nodes` without `omitted_names`."""
    others = [node for node in nodes if node.name not in omitted_names]
    counters = (count_hosts, count_racks)
    return all(count(others) >= min(COPY_COUNT, count(nodes)) for count in counters)


def compute_write_delays(reports: Mapping[str, StepStored]) -> dict[str, float]:
    """Return each holder's longest write beyond both the median write and the median rate's.

    Both holders write the same bytes, so even the writes of one owner can be compared.
    """
    writes = [
        (holder, seconds, report.stored_bytes)
        for report in reports.values()
        if report.stored_bytes
        for holder, seconds in report.disk_seconds.items()
    ]
    usual_seconds = median_low([seconds for _, seconds, _ in writes] or [0.0])
    byte_seconds = median_low([seconds / byte_count for _, seconds, byte_count in writes] or [0.0])
    delays: dict[str, float] = defaultdict(float)
    for holder, seconds, byte_count in writes:
        excess_seconds = _compute_excess(seconds, max(usual_seconds, byte_seconds * byte_count))
        delays[holder] = max(delays[holder], excess_seconds)
    return delays


def _compute_excess(seconds: float, usual_seconds: float) -> float:
    return seconds - usual_seconds if seconds > MIN_SLOWDOWN_FACTOR * usual_seconds else 0.0
