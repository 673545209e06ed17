"""The workers that keep their processes and finished work for a job's next generation.

They are kept for as long as the job is starting that generation, also across a failover, unless one
of them has failed a check. See journal/adoption.md.
"""

from collections.abc import Iterable

from soapstone.controller.job.fault_kinds import FAULT_RULES
from soapstone.controller.job_context import JobContext
from soapstone.protocol import messages

RENEWAL_SECONDS = messages.STANDBY_SECONDS / 3


class KeptWorkers:
    """The workers of the record's present generation on the nodes `names`.

    If they are `inherited` from another controller, each is added when its node joins.
    `step_started_at` is then the earliest time at which one began its step.
    """

    def __init__(
        self, context: JobContext, names: Iterable[str] = (), is_inherited: bool = False
    ) -> None:
        self.names = set(names)
        self.step_started_at = context.environment.get_time()
        self._context = context
        self._generation = context.writer.desired.generation
        self._is_inherited = is_inherited
        self._renewed_at = self.step_started_at

    @property
    def are_awaiting_start(self) -> bool:
        """Whether the job is starting the generation for which they are kept."""
        record = self._context.writer.desired
        return record.state == "starting" and record.generation == self._generation + 1

    def may_inherit(self, worker: messages.RunningWorker) -> bool:
        """Return whether the joining `worker` is one of them.

        The predecessor may have kept it for a generation that it could not record any more.
        """
        record = self._context.writer.desired
        generations = (self._generation, self._generation + worker.is_standby)
        is_awaited = record.generation == self._generation or self.are_awaiting_start
        is_current = worker.generation in generations and worker.committed_step <= record.step
        return self._is_inherited and is_awaited and is_current

    def add_worker(self, name: str, worker: messages.RunningWorker) -> None:
        """Inherit the `worker` of node `name`. `renew_workers` tells its node."""
        self.names.add(name)
        started_at = self._context.environment.get_time() - worker.step_seconds
        self.step_started_at = min(self.step_started_at, started_at)

    def are_doubted_by(self, failure: messages.WorkerFailed) -> bool:
        """Return whether `failure`, which the predecessor may have missed, voids their work."""
        is_theirs = self._is_inherited and failure.generation == self._generation
        return is_theirs and not FAULT_RULES[failure.kind].keeps_workers

    def advance(self) -> None:
        """Renew the workers before their nodes give them up."""
        if self._context.environment.get_time() >= self._renewed_at + RENEWAL_SECONDS:
            self._renewed_at = self._context.environment.get_time()
            self.renew_workers(self.names)

    def renew_workers(self, names: Iterable[str]) -> None:
        """Have the nodes `names` keep their workers for `STANDBY_SECONDS` from now."""
        if self.are_awaiting_start:
            message = messages.StopWorker(
                job_id=self._context.job_id,
                generation=self._generation,
                is_restarting=True,
                keeps_process=True,
            )
            self._context.environment.send(sorted(names), message)
