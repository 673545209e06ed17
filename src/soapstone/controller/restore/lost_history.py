"""Keeps a job from mixing two histories that have diverged after a restore."""

from msgspec.structs import asdict, replace

from soapstone.controller.job.writer import RecordWriter
from soapstone.controller.replication.backup_schedule import defer_missing_backups
from soapstone.controller.restore.manifests import locate_checkpoint
from soapstone.protocol.checkpoint import BranchPoint, Checkpoint
from soapstone.protocol.messages import Inventory
from soapstone.protocol.record import JobRecord

MAX_BRANCH_POINT_COUNT = 4


def list_branch_points(
    record: JobRecord, generation: int, min_generation: int
) -> tuple[BranchPoint, ...]:
    """Return the `branch_points` of the step that `generation` commits after that of `record`."""
    points = record.latest.checkpoint.branch_points if record.latest else ()
    previous_generation = record.latest.checkpoint.history_generation if record.latest else 0
    if min_generation and previous_generation <= min_generation < generation:
        points += (BranchPoint(record.step, previous_generation, generation),)
    return points[-MAX_BRANCH_POINT_COUNT:]


def list_later_checkpoints(inventory: Inventory, record: JobRecord) -> list[Checkpoint]:
    """Return the commits of `inventory` and its manifest beyond the last commit of `record`."""
    stored = inventory.manifest.record.latest if inventory.manifest else None
    checkpoints = (inventory.confirmed, stored.checkpoint if stored else None)
    return [item for item in checkpoints if item and record.latest and item.key.step > record.step]


def remove_diverged_steps(inventory: Inventory, record: JobRecord) -> Inventory:
    """Return `inventory` without the later steps that the last commit of `record` supersedes."""
    diverged = [
        item
        for item in list_later_checkpoints(inventory, record)
        if record.latest and record.latest.checkpoint.supersedes(item, inventory.compared_row)
    ]
    if inventory.confirmed in diverged:
        inventory = replace(inventory, confirmed=None)
    manifest = inventory.manifest
    if manifest and manifest.record.latest and manifest.record.latest.checkpoint in diverged:
        truncated = _truncate_record(manifest.record, record)
        if inventory.compared_row is not None:  # Its digest proves that the histories differ.
            truncated = replace(truncated, deferred_pins=manifest.record.deferred_pins)
        inventory = replace(inventory, manifest=replace(manifest, record=truncated))
    return inventory


def replace_diverged_rows(
    writer: RecordWriter, previous: JobRecord, inventory: Inventory, min_generation: int
) -> None:
    """Have all rows and pins checked, if a later history may have replaced that of `previous`.

    That happens after the restore of a snapshot of a history that an earlier restore had lost.
    """
    record, row = writer.desired, inventory.compared_row
    if previous.latest is None or record.latest is None or record.latest == previous.latest:
        return
    replaced, adopted = previous.latest.checkpoint, record.latest.checkpoint
    if row is None:
        may_differ = replaced.may_span_restore(adopted, min_generation)
    else:
        may_differ = row.metrics.step == previous.step and row.digest != replaced.row.digest
    if may_differ:
        _schedule_history_check(writer)


def is_later_branch(checkpoint: Checkpoint, record: JobRecord) -> bool:
    """Return whether the earlier step `checkpoint` was committed after `record`'s last one."""
    if record.latest is None or checkpoint.key.step >= record.step:
        return False
    latest = record.latest.checkpoint
    is_later = checkpoint.row.committed_at > latest.row.committed_at
    is_later |= checkpoint.replaced_generation > 0
    return is_later and checkpoint.history_generation > latest.history_generation


def rewind_record(writer: RecordWriter, checkpoint: Checkpoint) -> None:
    """Make the later branch `checkpoint` the last commit, as if its store had reported first.

    The next fence adopts the later steps again if they follow from it.
    """
    record = writer.desired
    truncated = _truncate_record(
        record, replace(record, latest=locate_checkpoint(writer, checkpoint))
    )
    writer.update(
        **{
            name: value
            for name, value in asdict(truncated).items()
            if value != getattr(record, name)
        }
    )
    writer.append_row(checkpoint.row)
    _schedule_history_check(writer)


def _schedule_history_check(writer: RecordWriter) -> None:
    record = writer.desired
    writer.update(
        missing_rows=(record.start_step + 1, record.step),
        abandoned_rows=None,
        has_unchecked_pins=True,
        participation_step=record.start_step,
    )


def _truncate_record(stored: JobRecord, record: JobRecord) -> JobRecord:
    """Return `stored` with its commands, but without what follows from steps beyond `record`."""

    def truncate_steps(steps: tuple[int, int] | None) -> tuple[int, int] | None:
        return (steps[0], min(steps[1], record.step)) if steps and steps[0] <= record.step else None

    if stored.visible_state == "finished":
        stored = replace(stored, state="queued", reason=None, recomputation=None)
    later_pins = (pin for pin in stored.list_lasting_pins() if pin.stored.step > record.step)
    return replace(
        defer_missing_backups(stored, record.step),
        deferred_pins=(*stored.deferred_pins, *later_pins),
        latest=record.latest,
        pins=tuple(pin for pin in stored.pins if pin.stored.step <= record.step),
        suspect_steps=truncate_steps(stored.suspect_steps),
        protected_steps=truncate_steps(stored.protected_steps),
    )
