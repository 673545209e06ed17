"""The stored state of one job: its generation, its copies, and what stores may delete."""

from collections.abc import Callable
from math import inf

from soapstone.controller.job_context import JobContext
from soapstone.controller.nodes.membership import Member
from soapstone.controller.records.record_size import shorten_confirmed
from soapstone.controller.replication.repair import CopyRepair
from soapstone.controller.replication.step_handover import StepHandover
from soapstone.controller.replication.survey import Survey
from soapstone.controller.replication.trimming import Trimming
from soapstone.protocol.checkpoint import CheckpointMetadata
from soapstone.protocol.messages import (
    ChunksDiscarded,
    ChunksFound,
    CopyFinished,
    Retain,
)

BROADCAST_SECONDS = 300.0


class Replicas:
    """Keeps the stores of a job fenced, replicated and free of obsolete states.

    `is_surveyed` becomes true once the nodes have had time to join, and their stores have answered.
    `conflict` describes a store with a commit that the record lacks. The job then neither trains
    nor releases a state.
    """

    survey: Survey
    repair: CopyRepair
    trimming: Trimming
    handover: StepHandover

    def __init__(self, context: JobContext, count_reserved_bytes: Callable[[Member], int]) -> None:
        self.is_surveyed = False
        self.conflict: str | None = None
        self._context = context
        self._count_reserved_bytes = count_reserved_bytes
        self._reserve_taken_at: dict[str, float] = {}  # Shared by the repairs of all generations.
        self._loading_since = inf
        self._is_new = context.writer.confirmed is None
        record = context.writer.desired
        self._inherited_key = record.latest.checkpoint.key if record.latest else None
        self._adopted_generation = record.generation if record.state == "running" else None
        self._begin_survey()

    @property
    def is_generation_confirmed(self) -> bool:
        """Whether the metadata store has acknowledged the current generation."""
        confirmed = self._context.writer.confirmed
        return confirmed is not None and confirmed.generation == self.survey.generation

    @property
    def is_idle(self) -> bool:
        """Whether every store has answered, and no copy or deletion is running or due."""
        return self.survey.is_complete and self.repair.is_idle and self.trimming.is_idle

    def detect_conflict(self, name: str, confirmed: CheckpointMetadata | None) -> bool:
        """Return whether the checkpoint that node `name` has `confirmed` is the first conflict."""
        step = self._context.writer.desired.step
        if self._context.is_sealed or self.conflict or not confirmed or confirmed.key.step <= step:
            return False
        self.conflict = (
            f"node {name} stores the committed step {confirmed.key.step}, but the metadata ends at "
            f"step {step}; `soapstone recover --accept-loss` continues from the stores"
        )
        return True

    def raise_generation(self, floor: int = 0) -> None:
        """Begin a generation above both the current one and `floor`, and forget all inventories."""
        writer = self._context.writer
        writer.update(generation=max(writer.desired.generation, floor) + 1)
        self._begin_survey()

    def _begin_survey(self) -> None:
        self.survey = Survey(self._context, self._context.writer.desired.generation)
        self.repair = CopyRepair(
            self._context, self.survey, self._count_reserved_bytes, self._reserve_taken_at
        )
        self.trimming = Trimming(self._context, self.survey, self._get_first_trimmed_step())
        self.handover = StepHandover(self._context, self.survey)
        self._retain: Retain | None = None
        self._informed: set[str] = set()
        self._skipped: set[str] = set()  # Those of `_informed` that have an earlier `Retain`.
        self._broadcast_at = 0.0
        self._min_current_copy_id = 0  # Copies with lower ids began under an earlier `Retain`.

    def _get_first_trimmed_step(self) -> int:
        """Return the first step whose surplus copies no other controller can be deleting.

        The previous one may still trim in an adopted generation. It knows at most one step beyond
        the record, because workers build only on released steps.
        """
        is_adopted = self.survey.generation == self._adopted_generation
        return self._context.writer.desired.step + 2 if is_adopted else 0

    def advance(self, may_repair: bool, is_loading: bool = False) -> None:
        """Fence the stores, tell them what to keep, and if `may_repair`, restore lost copies.

        While a run `is_loading`, its workers may need surplus copies. A load delays new copies for
        at most `stall_seconds`, and nothing delays them while a node is leaving.
        """
        if not self.is_generation_confirmed:
            return
        self.survey.advance()
        has_started = self._context.membership.has_started()
        self.is_surveyed |= self.survey.is_complete and (has_started or self._is_new)
        self.send_retain()
        now = self._context.environment.get_time()
        self._loading_since = min(self._loading_since, now) if is_loading else inf
        is_overdue = now - self._loading_since > self._context.timeouts.stall_seconds
        if has_started and (may_repair or is_overdue or self._context.membership.leaving):
            self.repair.advance(busy_nodes=self.trimming.discarding_nodes)
            if may_repair and not (self._context.is_sealed or self.conflict or is_loading):
                self.trimming.advance()

    def handle_report(
        self, name: str, report: CopyFinished | ChunksDiscarded | ChunksFound
    ) -> None:
        """Count the copies that the store of node `name` has gained or deleted."""
        match report:
            case CopyFinished():
                self.repair.handle_copy_finished(name, report)
                self.trimming.handle_copy_finished(name, report)
                self.handover.handle_copy_finished(report)
                is_stopped = self._context.writer.desired.state != "running"
                if name in self._skipped or (
                    is_stopped and report.copy_id < self._min_current_copy_id
                ):
                    self._informed.discard(name)  # The copy may be of a step that was released.
            case ChunksDiscarded():
                self.trimming.handle_discarded(name, report)
                self._informed.discard(name)  # The next `Retain` deletes the chunks' older links.
            case ChunksFound():
                for holding in report.holdings:
                    self.survey.add_holding(name, holding)

    def send_retain(self) -> None:
        """Send the confirmed record's checkpoints to each fenced store that has not had them.

        A commit goes only to the stores that have its step or a released one, and to all others
        every `BROADCAST_SECONDS`. Nothing is deleted until the record's own step is found.
        """
        record = self._context.writer.confirmed
        if record is None or record.latest is None or self.conflict is not None:
            return
        if not (self.is_surveyed and self.is_generation_confirmed):
            return
        checkpoint = record.latest.checkpoint
        if self._retain is None and not self._is_found(checkpoint) and not record.is_recomputing:
            return
        retain = Retain(
            job_id=record.job_id,
            generation=record.generation,
            confirmed=shorten_confirmed(checkpoint),
            is_recomputing=record.is_recomputing,
            protected_generation=(
                record.generation if self._context.is_sealed else record.protected_generation
            ),
            pinned=tuple(sorted({pin.stored.checkpoint.key for pin in record.pins})),
        )
        if not _keep_same_states(retain, self._retain):
            if self._retain is not None:
                self._min_current_copy_id = next(self._context.copy_ids)
            self._retain = retain
            self._skipped = self._select_unaffected_stores(retain)
            self._informed = set(self._skipped)
        if len(self._informed) < len(self.survey.fenced):
            self._context.environment.send(sorted(self.survey.fenced - self._informed), retain)
            self._skipped &= self._informed
            self._informed |= self.survey.fenced

    def forget_node(self, name: str) -> None:
        """Drop what is known about node `name`, whose session has ended."""
        self.survey.forget_node(name)
        self.repair.forget_node(name)
        self.trimming.forget_node(name)
        self._informed.discard(name)

    def _select_unaffected_stores(self, retain: Retain) -> set[str]:
        """Return the informed stores for which the new `retain` may wait."""
        now = self._context.environment.get_time()
        affected = self.survey.list_affected_stores(retain.confirmed.key, retain.pinned)
        is_training = self._context.writer.desired.state == "running" and not retain.is_recomputing
        if is_training and now < self._broadcast_at:
            return self._informed - affected
        self._broadcast_at = now + BROADCAST_SECONDS
        return set()

    def _is_found(self, checkpoint: CheckpointMetadata) -> bool:
        key = checkpoint.key
        if key.generation == self.survey.generation and key != self._inherited_key:
            return True
        return self.survey.is_complete and self.survey.is_available(checkpoint)


def _keep_same_states(first: Retain, second: Retain | None) -> bool:
    return second is not None and (first.confirmed.key, first.pinned) == (
        second.confirmed.key,
        second.pinned,
    )
