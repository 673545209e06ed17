"""Finds the workers whose CPUs delay a job too much to wait for a search."""

from soapstone.protocol.speed import Speeds

MAX_SLOW_SPEED = 1 / 3
"""A slower node is also too slow for the weights, gradients and state that it owns."""

MIN_SLOWDOWN_RATIO = 1.5
MIN_DELAY_SECONDS = 20.0
"""A shorter delay costs less than a restart, and waits for a search (journal/large-clusters.md)."""


def find_slow_cpus(
    speeds: Speeds, step_seconds: float, predicted_seconds: float
) -> dict[str, float]:
    """Return the slow workers among `speeds`, each with the step's delay as a fraction of it."""
    delay_seconds = step_seconds - predicted_seconds
    if delay_seconds < max(MIN_DELAY_SECONDS, (MIN_SLOWDOWN_RATIO - 1) * predicted_seconds):
        return {}
    names = (name for name, speed in speeds.items() if speed.cpu < MAX_SLOW_SPEED)
    return dict.fromkeys(names, delay_seconds / step_seconds)
