"""Keeps a job from mixing two histories that have diverged after a restore."""

from msgspec.structs import replace

from soapstone.controller.job.writer import RecordWriter
from soapstone.protocol.checkpoint import Checkpoint
from soapstone.protocol.messages import Inventory
from soapstone.protocol.record import JobRecord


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
        inventory = replace(inventory, manifest=replace(manifest, record=truncated))
    return inventory


def replace_diverged_rows(writer: RecordWriter, previous: JobRecord, inventory: Inventory) -> None:
    """Have all rows and pins checked, if a later history has replaced that of `previous`.

    That happens after the restore of a snapshot of a history that an earlier restore had lost.
    """
    record, row = writer.desired, inventory.compared_row
    if row is None or previous.latest is None or record.latest == previous.latest:
        return
    if row.metrics.step == previous.step and row.digest != previous.latest.checkpoint.row.digest:
        writer.update(
            missing_rows=(record.start_step + 1, record.step),
            has_unchecked_pins=True,
            participation_step=record.start_step,
        )


def _truncate_record(stored: JobRecord, record: JobRecord) -> JobRecord:
    """Return `stored` with its commands, but without what follows from steps beyond `record`."""

    def truncate_steps(steps: tuple[int, int] | None) -> tuple[int, int] | None:
        return (steps[0], min(steps[1], record.step)) if steps and steps[0] <= record.step else None

    if stored.visible_state == "finished":
        stored = replace(stored, state="queued", reason=None, recomputation=None)
    return replace(
        stored,
        latest=record.latest,
        pins=tuple(pin for pin in stored.pins if pin.stored.step <= record.step),
        suspect_steps=truncate_steps(stored.suspect_steps),
        protected_steps=truncate_steps(stored.protected_steps),
    )
