"""Records each step on two hosts before its commit, so that no loss of metadata can undo it."""

from msgspec.structs import replace

from soapstone.controller.job.context import JobContext
from soapstone.controller.job.fault_kinds import Fault
from soapstone.controller.job.run import Run, StoredStep
from soapstone.protocol.checkpoint import Checkpoint
from soapstone.protocol.messages import CommitPrepared, PrepareCommit


class PendingCommit:
    """The `step` that `run` has stored as `checkpoint`. A recomputed step is prepared already.

    `disk_seconds` has the time that each store took to prepare it.
    """

    def __init__(
        self, context: JobContext, run: Run, step: StoredStep, checkpoint: Checkpoint
    ) -> None:
        self.step = step
        self.checkpoint = checkpoint
        self.disk_seconds: dict[str, float] = {}
        self._run = run
        names = () if context.writer.desired.is_recomputing else run.placement[0].holders
        self._awaited_names = set(names)
        number = checkpoint.key.step
        is_listed = any(start <= number < stop for start, stop in checkpoint.skip_steps)
        request = PrepareCommit(
            job_id=context.job_id,
            generation=run.generation,
            checkpoint=replace(checkpoint, skip_steps=((number, number + 1),) if is_listed else ()),
        )
        context.environment.send(names, request)

    @property
    def is_prepared(self) -> bool:
        """Whether the step may be committed."""
        return not self._awaited_names

    def handle_answer(self, name: str, answer: CommitPrepared) -> None:
        """Count the `answer` of node `name`, or end the run if its store has failed."""
        if answer.key != self.checkpoint.key:
            return
        if answer.is_durable:
            self._awaited_names.discard(name)
            self.disk_seconds[name] = answer.disk_seconds
        else:
            reason = f"node {name} could not record step {answer.key.step}"
            self._run.report_fault(Fault("store", reason, (name,)))
