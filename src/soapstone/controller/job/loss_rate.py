"""How often a job has lately lost a node or a worker."""

from collections import deque

MIN_LOSS_COUNT = 3
MAX_LOSS_COUNT = 8


class LossRate:
    """The rate since the oldest of the last losses, which falls while no further one occurs."""

    def __init__(self) -> None:
        self._times: deque[float] = deque(maxlen=MAX_LOSS_COUNT)

    def add_loss(self, now: float) -> None:
        """Record a loss at the monotonic time `now`."""
        self._times.append(now)

    def compute_rate(self, now: float, step_seconds: float) -> float:
        """Return losses a second, over at least `MIN_LOSS_COUNT` losses and as many steps."""
        if len(self._times) < MIN_LOSS_COUNT:
            return 0.0
        return (len(self._times) - 1) / max(now - self._times[0], MIN_LOSS_COUNT * step_seconds)
