"""Finds the workers whose disks keep delaying a job's steps by more than their nodes contribute."""

from collections import Counter
from collections.abc import Mapping, Sequence
from statistics import median_low

from soapstone.controller.replication.placement import COPY_COUNT, count_hosts, count_racks
from soapstone.controller.stragglers.speeds import LASTING_SAMPLE_COUNT, MIN_STORE_DELAY_FRACTION
from soapstone.protocol.messages import StepStored
from soapstone.spec.cluster import Node

WINDOW_SECONDS = 30.0


class SlowDiskDetector:
    """Sums the workers' excess waits for their own stores over windows of steps."""

    def __init__(self) -> None:
        self._start_window()

    def add_step(self, reports: Mapping[str, StepStored], step_seconds: float) -> list[str]:
        """Add the `reports` of one step, by node. At the end of a window, return the slow nodes."""
        self._seconds += step_seconds
        self._step_count += 1
        for name, seconds in _compute_delays(reports).items():
            if seconds > MIN_STORE_DELAY_FRACTION * step_seconds:
                self._delay_seconds[name] = self._delay_seconds.get(name, 0.0) + seconds
                self._delay_counts[name] += 1
        if self._seconds < WINDOW_SECONDS or self._step_count < LASTING_SAMPLE_COUNT:
            return []
        names = [n for n, count in self._delay_counts.items() if 2 * count > LASTING_SAMPLE_COUNT]
        min_seconds = max(MIN_STORE_DELAY_FRACTION, len(names) / len(reports)) * self._seconds
        names = [name for name in names if self._delay_seconds[name] > min_seconds]
        self._start_window()
        return names

    def _start_window(self) -> None:
        self._seconds, self._step_count = 0.0, 0
        self._delay_seconds: dict[str, float] = {}
        self._delay_counts: Counter[str] = Counter()


def keeps_redundancy(nodes: Sequence[Node], omitted_names: Sequence[str]) -> bool:
    """Return whether copies span as many hosts and racks of `nodes` without `omitted_names`."""
    others = [node for node in nodes if node.name not in omitted_names]
    counters = (count_hosts, count_racks)
    return all(count(others) >= min(COPY_COUNT, count(nodes)) for count in counters)


def _compute_delays(reports: Mapping[str, StepStored]) -> dict[str, float]:
    """Return each local wait beyond both the median wait and the median rate's."""
    waits = {n: r.store_seconds.get(n, 0.0) for n, r in reports.items() if r.stored_bytes}
    usual_seconds = median_low(waits.values() or [0.0])
    byte_seconds = median_low([wait / reports[n].stored_bytes for n, wait in waits.items()] or [0])
    return {
        name: wait - max(usual_seconds, byte_seconds * reports[name].stored_bytes)
        for name, wait in waits.items()
    }
