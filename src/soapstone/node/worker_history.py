"""What an agent remembers of its worker's messages, so that the next controller can adopt it."""

from soapstone.protocol import messages
from soapstone.protocol.identity import hash_bytes


class WorkerHistory:
    """Follows the worker that got `start` at `started_at`.

    `last_report` is its last `StepStored`, which the controller of an ended session may have lost.
    """

    def __init__(
        self, start: messages.StartWorker, data_roots: tuple[str, ...], started_at: float
    ) -> None:
        self.last_report: messages.StepStored | None = None
        self._start = start
        self._data_roots = data_roots
        self._started_at = started_at
        self._committed_step = start.step
        self._load_seconds: float | None = None
        self._has_failed = False

    def record_message(self, message: messages.ToWorker | messages.FromWorker, now: float) -> None:
        """Record a `message` to or from the worker."""
        match message:
            case messages.RunSteps() if self._load_seconds is None:
                self._load_seconds = now - self._started_at
            case messages.StepCommitted():
                self._committed_step = max(self._committed_step, message.step)
            case messages.StepStored():
                self.last_report = message
            case messages.WorkerFailed():
                self._has_failed = True

    def describe_worker(self) -> messages.RunningWorker | None:
        """Return the worker's entry for a `Join`, or None if it has failed or is still loading."""
        if self._load_seconds is None or self._has_failed:
            return None
        return messages.RunningWorker(
            job_id=self._start.job_id,
            generation=self._start.generation,
            plan_hash=hash_bytes(self._start.plan),
            node_index=self._start.node_index,
            holders=tuple(self._start.holders),
            start_step=self._start.step,
            committed_step=self._committed_step,
            load_seconds=self._load_seconds,
            data_roots=self._data_roots,
        )
