"""The timeout after which a command gives up on a paused job of its embedded cluster."""

from math import inf

from soapstone.protocol.api import JobStatus

COMMIT_TIMEOUT_SECONDS = 10.0
"""A status has no workers from the end of the last step until its commit is durable."""


class PauseTimer:
    """Expires `timeout_seconds` after `started_at`, or once the attempt running then has failed.

    A job is shown as paused until it commits, which a healthy attempt may need any time for.
    """

    def __init__(self, started_at: float, timeout_seconds: float) -> None:
        self._deadline = started_at + timeout_seconds
        self._generation: int | None = None
        self._workers_seen_at = -inf

    def has_expired(self, now: float, status: JobStatus | None) -> bool:
        """Return whether to give up. Without `status`, no attempt can succeed."""
        if status is not None and status.nodes:
            if now < self._deadline or self._generation is None:
                self._generation = status.generation
            if status.generation == self._generation:
                self._workers_seen_at = now
        is_attempt_over = status is None or now - self._workers_seen_at > COMMIT_TIMEOUT_SECONDS
        return now >= self._deadline and is_attempt_over
