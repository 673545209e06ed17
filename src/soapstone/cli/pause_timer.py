"""The timeout after which a command fails if the job of its embedded cluster stays paused."""

from math import inf

from soapstone.protocol.api import JobStatus

COMMIT_TIMEOUT_SECONDS = 10.0
"""A status has no workers from the end of the last step until its commit is durable."""


class PauseTimer:
    """Expires `timeout_seconds` after `started_at`, but not during a recovery attempt.

    A job is shown as paused until it commits, and a healthy attempt can take arbitrarily long. So
    an attempt that is running at the deadline must fail first.
    """

    def __init__(self, started_at: float, timeout_seconds: float) -> None:
        self._deadline = started_at + timeout_seconds
        self._generation: int | None = None
        self._workers_seen_at = -inf

    def has_expired(self, now: float, status: JobStatus | None) -> bool:
        """Return whether the timeout has expired. Without `status`, no attempt is running."""
        if status is not None and status.nodes:
            if now < self._deadline or self._generation is None:
                self._generation = status.generation
            if status.generation == self._generation:
                self._workers_seen_at = now
        is_attempt_over = status is None or now - self._workers_seen_at > COMMIT_TIMEOUT_SECONDS
        return now >= self._deadline and is_attempt_over
