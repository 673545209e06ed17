"""Decides when measured speeds call for a search."""

from collections.abc import Sequence
from math import log

from soapstone.controller.nodes.speeds import get_max_departure
from soapstone.protocol.speed import Speed, Speeds

MIN_RELATIVE_GAIN = 0.05
MAX_GAIN_MARGIN = 0.25
MIN_SEARCH_DEPARTURE = 1.25
MIN_SEARCH_INTERVAL_SECONDS = 30.0
SEARCH_INTERVAL_STARTS = 10
MAX_SEARCH_DOUBLINGS = 6


def compute_min_gain(predicted_seconds: float, measured_seconds: float, jitter: float) -> float:
    """Return the part of a step that a new plan must be predicted to save.

    A search exploits errors of the speeds and of the model. The first is `jitter`. The second is
    the difference between the running plan's `predicted_seconds` and `measured_seconds`.
    """
    error = abs(predicted_seconds - measured_seconds)
    return MIN_RELATIVE_GAIN + min(MAX_GAIN_MARGIN, jitter + error / measured_seconds)


def have_stragglers_recovered(planned: Speeds, speeds: Speeds) -> bool:
    """Return whether the nodes that are outliers in `planned` are over halfway back to normal."""
    normal = Speed()
    before = 0.0
    after = 0.0
    for name, speed in planned.items():
        if (departure := speed.get_departure(normal)) > MIN_SEARCH_DEPARTURE:
            before += log(departure)
            after += log(speeds.get(name, normal).get_departure(normal))
    return after < before / 2


class SearchTrigger:
    """Starts a search when speeds depart from those of the last one, at rising intervals.

    The interval returns to its minimum after four intervals without a departure.
    """

    def __init__(self, now: float) -> None:
        self._searched_at = now
        self._departed_at = now
        self._doublings = 0

    def check_departure(
        self,
        searched: Speeds,
        speeds: Speeds,
        names: Sequence[str],
        now: float,
        start_seconds: float,
        is_mispredicted: bool = False,
    ) -> bool:
        """Return whether to search now, because `speeds` differ or the plan `is_mispredicted`."""
        seconds = max(MIN_SEARCH_INTERVAL_SECONDS, SEARCH_INTERVAL_STARTS * start_seconds)
        seconds *= 2**self._doublings
        has_departed = get_max_departure(searched, speeds, names) > MIN_SEARCH_DEPARTURE
        if not (has_departed or is_mispredicted):
            if now - self._departed_at > 4 * seconds:
                self._doublings = 0
            return False
        self._departed_at = now
        if now - self._searched_at < seconds:
            return False
        self._searched_at = now
        self._doublings = min(self._doublings + 1, MAX_SEARCH_DOUBLINGS)
        return True
