"""The disk space that jobs without workers need for a step when they run again."""

from collections import Counter
from collections.abc import Callable
from math import inf

CACHE_SECONDS = 1.0


class PausedSteps:
    """Caches `estimate_step_bytes`, which returns that space by job id and by `disk_name`."""

    def __init__(self, estimate_step_bytes: Callable[[], dict[str, Counter[str]]]) -> None:
        self._estimate_step_bytes = estimate_step_bytes
        self._step_bytes: dict[str, Counter[str]] = {}
        self._estimated_at = -inf

    def count_max_bytes(self, disk_name: str, excluded_job_id: str, now: float) -> int:
        """Return the largest next step of another job on `disk_name`, which runs one at a time."""
        if now - self._estimated_at >= CACHE_SECONDS:
            self._estimated_at = now
            self._step_bytes = self._estimate_step_bytes()
        others = (sizes for key, sizes in self._step_bytes.items() if key != excluded_job_id)
        return max((sizes[disk_name] for sizes in others), default=0)
