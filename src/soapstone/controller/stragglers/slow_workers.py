"""Finds the workers whose CPU or link is so slow that the job may be faster without them."""

from collections.abc import Mapping

from msgspec.structs import replace

from soapstone.controller.stragglers.adaptation import MIN_SEARCH_DEPARTURE
from soapstone.controller.stragglers.slow_links import MIN_SLOWDOWN_FACTOR, compute_link_delays
from soapstone.protocol.messages import StepStored
from soapstone.protocol.speed import Speed, Speeds
from soapstone.spec.cluster import Node

MIN_SLOW_SECONDS = 20.0
"""A shorter slowdown costs less than a restart."""


class SlowWorkerDetector:
    """Sums the consecutive steps of one run in which each worker was slow."""

    def __init__(self) -> None:
        self._slow_seconds: dict[str, float] = {}
        self._reported_factors: dict[str, float] = {}

    def add_step(
        self,
        reports: Mapping[str, StepStored],
        nodes: Mapping[str, Node],
        speeds: Speeds,
        step_seconds: float,
    ) -> Speeds:
        """Return the speeds of all lastingly slow workers if one of them is new or slower, else {}.

        `speeds` has the workers' CPU speeds relative to their profiles in `nodes`.
        """
        slow = {n: speed for n, speed in speeds.items() if MIN_SLOWDOWN_FACTOR * speed.cpu < 1}
        for name in compute_link_delays(reports, nodes, step_seconds):
            link = 8e-9 * reports[name].receive_rate / nodes[name].network_gbit_s
            slow[name] = replace(speeds.get(name, Speed()), link=min(1.0, link))
        self._slow_seconds = {n: self._slow_seconds.get(n, 0.0) + step_seconds for n in slow}
        lasting = {
            n: speed for n, speed in slow.items() if self._slow_seconds[n] >= MIN_SLOW_SECONDS
        }
        factors = {name: speed.get_departure(Speed()) for name, speed in lasting.items()}
        reported = self._reported_factors
        if all(f <= MIN_SEARCH_DEPARTURE * reported.get(n, 0.0) for n, f in factors.items()):
            return {}
        self._reported_factors = factors
        return lasting
