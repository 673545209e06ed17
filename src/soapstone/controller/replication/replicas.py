"""The stored state of one job: its generation, its copies, and what stores may delete."""

from collections.abc import Callable

from msgspec.structs import replace

from soapstone.controller.job.context import JobContext
from soapstone.controller.job.digests import CommittedDigests
from soapstone.controller.membership import Member
from soapstone.controller.replication.backup_schedule import (
    adopt_missing_backups,
    remove_pending_steps,
    schedule_missing_backup,
)
from soapstone.controller.replication.repair import Repair
from soapstone.controller.replication.survey import Survey
from soapstone.controller.replication.trimming import Trimming
from soapstone.controller.restore.manifest_publisher import ManifestPublisher
from soapstone.controller.restore.manifests import (
    adopt_deferred_pins,
    locate_checkpoint,
    merge_manifest,
)
from soapstone.controller.restore.missing_rows import MissingRows
from soapstone.controller.restore.row_publisher import RowPublisher
from soapstone.controller.restore.unlisted_steps import UnlistedSteps
from soapstone.protocol.checkpoint import Checkpoint, HistoryRow
from soapstone.protocol.messages import (
    ChunksDiscarded,
    ChunksFound,
    CopyFinished,
    Inventory,
    Retain,
)
from soapstone.protocol.record import FINAL_STATES, JobRecord, Manifest


class Replicas:
    """Keeps the stores of a job fenced, replicated and free of obsolete states.

    `is_verified` becomes true once the stores have shown that the record is not behind them.
    While `is_adopting`, it was behind and is being corrected. `reported_step` is the last step that
    any store has shown. Each of `partial_manifests` lacks its specification, and is adopted if no
    store has an intact copy. `on_merge` gets the previous record and each adopted manifest.
    """

    survey: Survey
    repair: Repair
    trimming: Trimming

    def __init__(
        self,
        context: JobContext,
        count_reserved_bytes: Callable[[Member], int],
        on_merge: Callable[[JobRecord, Manifest], None],
    ) -> None:
        record = context.writer.desired
        self.is_adopting = record.missing_rows is not None or record.has_unchecked_pins
        self.has_adopted_manifest = False
        self.reported_step = -1
        self.partial_manifests: list[Manifest] = []
        self._was_unconfirmed = False
        self.was_verified = False
        self._checked_digests: set[str] = set()
        self._row_source_names: set[str] = set()
        self._context = context
        self._count_reserved_bytes = count_reserved_bytes
        self._on_merge = on_merge
        self._is_new = context.writer.confirmed is None
        self._begin_survey()

    @property
    def is_verified(self) -> bool:
        """Whether the record has everything that the stores know."""
        return self._context.writer.is_versioning

    @property
    def is_current(self) -> bool:
        """Whether the record is verified, and its lost pins have been listed again."""
        return self.is_verified and not self.unlisted_steps.is_reading

    @property
    def may_be_behind(self) -> bool:
        """Whether there is a reason to doubt the record, beyond the lack of inventories."""
        evidence = self._context.rollback
        is_suspect = self._was_unconfirmed or (evidence.is_strong and not evidence.is_resolved)
        return self.is_adopting or (is_suspect and not self.is_verified) or self.is_unconfirmed

    @property
    def is_unconfirmed(self) -> bool:
        """Whether the job may have gone on, on hosts that have not reported since a rollback."""
        evidence, record = self._context.rollback, self._context.writer.desired
        # A missing host has joined some time before its inventory arrives.
        is_pending = self._was_unconfirmed and (
            self.survey.unanswered or not self.survey.is_current
        )
        if self.is_verified or not (evidence.has_missing_hosts or is_pending):
            return False
        is_likely = record.latest is not None and record.state not in FINAL_STATES
        is_possible = record.step < record.last_step and (is_likely or evidence.is_strong)
        accepted_step = evidence.accepted_steps.get(record.job_id, -1)
        return is_possible and max(self.reported_step, accepted_step) < record.step

    @property
    def is_generation_confirmed(self) -> bool:
        """Whether the metadata store has acknowledged the current generation."""
        confirmed = self._context.writer.confirmed
        return confirmed is not None and confirmed.generation == self.survey.generation

    @property
    def is_idle(self) -> bool:
        """Whether every store has answered, and no copy or deletion is running or due."""
        return self.survey.is_complete and self.repair.is_idle and self.trimming.is_idle

    def revoke_verification(self) -> None:
        """Treat the record as one that may be behind the stores."""
        self._context.writer.is_versioning = False

    def note_inventory(self, inventory: Inventory) -> None:
        """Raise `reported_step` to the last step that the store of `inventory` has seen."""
        keys = [holding.key for holding in inventory.holdings]
        keys += [item.key for item in (inventory.confirmed, inventory.prepared) if item]
        steps = [key.step for key in keys]
        if inventory.manifest_version is not None:
            steps.append(self._context.writer.desired.start_step)
        self.reported_step = max([self.reported_step, *steps])

    def add_row_source(self, name: str) -> None:
        """Ask node `name` for abandoned rows once in its session, before it may delete its log."""
        if name in self.survey.fenced and name not in self._row_source_names:
            self._row_source_names.add(name)
            self.missing_rows.reopen_abandoned_rows()

    def raise_generation(self, floor: int = 0) -> None:
        """Begin a generation above both the current one and `floor`, and forget all inventories."""
        writer = self._context.writer
        writer.update(generation=max(writer.desired.generation, floor) + 1)
        self._begin_survey()

    def _begin_survey(self) -> None:
        self.survey = Survey(self._context, self._context.writer.desired.generation)
        self.repair = Repair(self._context, self.survey, self._count_reserved_bytes)
        self.trimming = Trimming(self._context, self.survey)
        self.unlisted_steps = UnlistedSteps(self._context, self.survey)
        self.manifests = ManifestPublisher(self._context, self.survey)
        self.digests = CommittedDigests(self._context)
        self.missing_rows = MissingRows(self._context, self.survey, self.digests)
        self.rows = RowPublisher(self._context, self.survey)
        self._retain: Retain | None = None
        self._informed: set[str] = set()
        self._min_current_copy_id = 0  # Copies with lower ids began under an earlier `Retain`.

    def fence_stores(self) -> None:
        """Ask the stores that have not answered in this generation."""
        self._was_unconfirmed |= self.is_unconfirmed
        if self.is_generation_confirmed:
            self.survey.advance()

    def advance(self, may_repair: bool) -> None:
        """Tell the fenced stores what to keep, and if `may_repair`, restore lost copies."""
        if not self.is_generation_confirmed:
            return
        has_started = self._context.membership.has_started()
        is_blocked = self._context.rollback.is_awaiting_nodes or self.is_unconfirmed
        if self.survey.is_complete and (has_started or self._is_new) and not is_blocked:
            self.missing_rows.advance()
            if not self.missing_rows.is_reading and self._check_adopted_pins():
                self._remove_released_pins()
                self.is_adopting, self.was_verified = False, True
                self._context.writer.start_versioning()
        if self.is_verified:
            self.manifests.fence_further_stores()
        self.send_retain()
        if self.is_verified:
            self.rows.advance()
        if may_repair and has_started:
            self.repair.advance(busy_nodes=self.trimming.discarding_nodes)
            self.trimming.advance()

    def _check_adopted_pins(self) -> bool:
        """Drop the pins whose digests the history contradicts. Return False while reading it."""
        writer = self._context.writer
        for pin in writer.desired.pins if writer.desired.has_unchecked_pins else ():
            step, digest = pin.stored.step, pin.stored.checkpoint.row.digest
            if digest in self._checked_digests:
                continue
            if not self.digests.prepare_step(step):
                return False
            if self.digests.get_digest(step) in (None, digest):
                self._checked_digests.add(digest)
                if (row := self.digests.get_row(step)) is not None:
                    self._confirm_pins(row)
            else:
                writer.update(pins=tuple(other for other in writer.desired.pins if other != pin))
        if writer.desired.has_unchecked_pins:  # Without a row, two pins may still share a name.
            pins = {pin.name: pin for pin in writer.desired.pins}
            writer.update(pins=tuple(pins.values()), has_unchecked_pins=False)
            remove_pending_steps(writer)
            self._checked_digests.clear()
        return True

    def _confirm_pins(self, row: HistoryRow) -> None:
        """Give the pins with the digest of `row` its time, and schedule their missing backup.

        That time exempts their descendants from the verdict on the history that was lost.
        """
        writer, pins = self._context.writer, []
        for pin in writer.desired.pins:
            own_row, stored = pin.stored.checkpoint.row, pin.stored
            is_equal = (stored.step, own_row.digest) == (row.metrics.step, row.digest)
            if is_equal and own_row.committed_at < row.committed_at:
                own_row = replace(own_row, committed_at=row.committed_at)
                stored = replace(stored, checkpoint=replace(stored.checkpoint, row=own_row))
            pins.append(replace(pin, stored=stored))
        writer.update(pins=tuple(pins))
        schedule_missing_backup(writer, row)

    def _remove_released_pins(self) -> None:
        """Manifests omit pins with a lifetime, so only a missing step shows their release."""
        context = self._context
        is_restored = self.is_adopting or self.has_adopted_manifest or context.rollback.is_strong
        if is_restored and not self.is_verified:
            pins = tuple(
                pin
                for pin in context.writer.desired.pins
                if pin.lifetime_seconds is None or self.survey.is_available(pin.stored.checkpoint)
            )
            context.writer.update(pins=pins)

    def handle_report(
        self, name: str, report: CopyFinished | ChunksDiscarded | ChunksFound
    ) -> None:
        """Count the copies that the store of node `name` has gained or deleted."""
        match report:
            case CopyFinished():
                self.repair.handle_copy_finished(name, report)
                self.trimming.handle_copy_finished(name, report)
                is_stopped = self._context.writer.desired.state != "running"
                if is_stopped and report.copy_id < self._min_current_copy_id:
                    self._informed.discard(name)  # The copy may be of a step that was released.
            case ChunksDiscarded():
                self.trimming.handle_discarded(name, report)
                self._informed.discard(name)  # The next `Retain` deletes the chunks' older links.
            case ChunksFound():
                for holding in report.holdings:
                    self.survey.add_holding(name, holding)

    def send_retain(self, is_repeat: bool = False) -> None:
        """Send the confirmed record's checkpoints to each fenced store that has not had them.

        Nothing is deleted while the record's own step has not been found: the record may have
        been restored from a backup, and be behind the stores.
        """
        record = self._context.writer.confirmed
        if record is None or not (self.is_verified and self.is_generation_confirmed):
            return
        if record.due_version is not None:  # A store must have a step's pins before the step.
            return
        self.manifests.publish_record(record)
        if record.latest is None:
            return
        checkpoint = record.latest.checkpoint
        if self._retain is None and not self._is_found(checkpoint) and not record.is_recomputing:
            return
        retain = Retain(
            job_id=record.job_id,
            generation=record.generation,
            confirmed=checkpoint,
            is_recomputing=record.is_recomputing,
            protected_steps=record.protected_steps,
            has_missing_rows=bool(record.missing_rows or self._context.writer.desired.missing_rows),
            pinned=tuple(sorted({pin.stored.checkpoint.key for pin in record.pins})),
        )
        if self._retain and self._retain.has_missing_rows != retain.has_missing_rows:
            is_repeat = True
        if is_repeat or not _name_same_states(retain, self._retain):
            if self._retain is not None:
                self._min_current_copy_id = next(self._context.copy_ids)
            self._retain, self._informed = retain, set()
        if len(self._informed) < len(self.survey.fenced):
            self._context.environment.send(sorted(self.survey.fenced - self._informed), retain)
            self._informed |= self.survey.fenced
            if self._context.rollback.min_generation and not retain.has_missing_rows:
                self.rows.recount_logs(self.survey.fenced)

    def forget_node(self, name: str) -> None:
        """Drop what is known about node `name`, whose session has ended."""
        self.survey.forget_node(name)
        self.manifests.copies.forget_node(name)
        self.rows.forget_node(name)
        self._row_source_names.discard(name)
        self.repair.forget_node(name)
        self.trimming.forget_node(name)
        self._informed.discard(name)

    def is_behind(self, inventory: Inventory) -> bool:
        """Return whether a store has seen a generation or a commit that the record lacks."""
        is_stale = inventory.store_generation > self.survey.generation
        return is_stale or self._is_ahead(inventory.confirmed)

    def adopt_manifest(self, manifest: Manifest) -> None:
        """Merge a store's `manifest`, whose version the record lacks, into the record."""
        self.has_adopted_manifest = True
        writer = self._context.writer
        previous = writer.desired
        merge_manifest(writer, manifest)
        known_digests = {item.checkpoint.row.digest for item in previous.list_checkpoints()}
        if any(
            item.step <= previous.step and item.checkpoint.row.digest not in known_digests
            for item in writer.desired.list_checkpoints()
        ):
            writer.update(has_unchecked_pins=True)
            self.is_adopting = True
            self.revoke_verification()
        if manifest.record.latest is not None:
            self.adopt_checkpoint(manifest.record.latest.checkpoint)
        remove_pending_steps(writer)
        self._on_merge(previous, manifest)

    def adopt_checkpoint(self, checkpoint: Checkpoint | None) -> None:
        """Make a store's confirmed `checkpoint` the record's latest, if it is ahead of that."""
        if checkpoint is None or not self._is_ahead(checkpoint):
            return
        writer = self._context.writer
        record, step = writer.desired, checkpoint.key.step
        is_rebuilt = record.latest and record.latest.checkpoint.row.digest == checkpoint.row.digest
        if step > record.step or not is_rebuilt:  # A rebuilt step has its row already.
            writer.append_row(checkpoint.row)
        if step > record.step + 1:
            first_step = record.missing_rows[0] if record.missing_rows else record.step + 1
            writer.update(missing_rows=(first_step, step - 1))
        generation = record.latest.checkpoint.history_generation if record.latest else 0
        if generation > checkpoint.history_generation:
            checkpoint = replace(checkpoint, replaced_generation=generation)
        writer.update(latest=locate_checkpoint(writer, checkpoint))
        self.is_adopting = True
        self.revoke_verification()
        adopt_deferred_pins(writer)
        adopt_missing_backups(writer, record.step)

    def _is_ahead(self, checkpoint: Checkpoint | None) -> bool:
        latest = self._context.writer.desired.latest
        if checkpoint is None or latest is None:
            return checkpoint is not None
        if checkpoint.key.step > latest.step:  # `remove_diverged_steps` has checked its history.
            return True
        if checkpoint.key == latest.checkpoint.key:
            return checkpoint.replaced_generation > latest.checkpoint.replaced_generation
        return checkpoint.key > latest.checkpoint.key and not latest.checkpoint.supersedes(
            checkpoint
        )

    def _is_found(self, checkpoint: Checkpoint) -> bool:
        if checkpoint.key.generation == self.survey.generation:
            return True
        return self.survey.is_complete and self.survey.is_available(checkpoint)


def _name_same_states(first: Retain, second: Retain | None) -> bool:
    return second is not None and (first.confirmed.key, first.pinned) == (
        second.confirmed.key,
        second.pinned,
    )
