"""What an agent remembers of its worker's messages, so that the next controller can adopt it."""

from soapstone.protocol import messages
from soapstone.protocol.identity import hash_bytes


class WorkerHistory:
    """Follows the worker that got `start` at `started_at`.

    `last_report` is its last `StepStored`, and `own_failure` the failure after which it must not
    compute again. The controller of an ended session may have lost either.
    """

    def __init__(
        self, start: messages.StartWorker, data_roots: tuple[str, ...], started_at: float
    ) -> None:
        self.last_report: messages.StepStored | None = None
        self.own_failure: messages.WorkerFailed | None = None
        self._start = start
        self._data_roots = data_roots
        self._started_at = self._step_started_at = started_at
        self._committed_step = start.step
        self._load_seconds: float | None = None
        self._has_failed = False

    def record_message(self, message: messages.ToWorker | messages.FromWorker, now: float) -> None:
        """Record a `message` to or from the worker."""
        match message:
            case messages.RunSteps() if self._load_seconds is None:
                self._load_seconds = now - self._started_at
                self._step_started_at = now
            case messages.StepCommitted():
                self._committed_step = max(self._committed_step, message.step)
            case messages.StepStored():
                self.last_report = message
                self._step_started_at = now
            case messages.WorkerFailed():
                self._has_failed = True
                if message.kind not in messages.REMOTE_FAILURE_KINDS:
                    self.own_failure = self.own_failure or message

    def describe_worker(self, now: float, generation: int) -> messages.RunningWorker | None:
        """Return the entry for a `Join` of the worker, which now has `generation`.

        It has none after its `own_failure`.
        """
        if self.own_failure is not None:
            return None
        is_standby = generation != self._start.generation
        return messages.RunningWorker(
            job_id=self._start.job_id,
            generation=generation,
            plan_hash=hash_bytes(self._start.plan),
            node_index=self._start.node_index,
            holders=tuple(self._start.holders),
            start_step=self._start.step,
            committed_step=self._committed_step,
            load_seconds=self._load_seconds or 0.0,
            data_roots=self._data_roots,
            is_training=not (self._load_seconds is None or self._has_failed or is_standby),
            is_standby=is_standby,
            step_seconds=now - self._step_started_at,
        )
