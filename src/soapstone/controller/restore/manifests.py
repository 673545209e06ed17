"""Merges a store's manifest that the job's record does not know."""

from math import inf
from typing import Any

from msgspec import convert
from msgspec.structs import asdict, replace

from soapstone.controller.job.writer import RecordWriter
from soapstone.controller.replication.backup_schedule import merge_missing_backups
from soapstone.protocol.api import Specification
from soapstone.protocol.checkpoint import Checkpoint, Shard, StateKey
from soapstone.protocol.encoding import compress_value, decompress_value
from soapstone.protocol.lineage import contains_version, get_version, merge_lineages
from soapstone.protocol.record import (
    FINAL_STATES,
    PROGRESS_PIN,
    InactiveState,
    JobRecord,
    Manifest,
    Pin,
    Recomputation,
    StoredCheckpoint,
)
from soapstone.spec.fingerprint import compute_job_fingerprint

MAX_ADOPTED_ROWS = 16
"""The history rows of adopted pins share one transaction with the deletions of released ones."""

_SPECIFICATION_FIELDS = ("specification_id", "name", "sizing", "updated_at")
_OPTIONAL_BLOB_FIELDS = ("plan_id", "participation_id")
_STATE_FIELDS = ("state", "reason", "is_held", "is_input_error", "wrong_step")


def is_unknown(manifest: Manifest, record: JobRecord) -> bool:
    """Return whether `manifest` has a version or a step that `record` does not descend from."""
    has_version = contains_version(record.lineage, get_version(manifest.record.lineage))
    return not has_version or manifest.record.step > record.step


def lacks_specification(manifest: Manifest, record: JobRecord) -> bool:
    """Return whether the store of `manifest` has lost a specification that `record` lacks too."""
    is_other = manifest.record.specification_id != record.specification_id
    return is_other and manifest.specification is None


def describes_job(manifest: Manifest, job_hash: str) -> bool:
    """Return whether `manifest` is known to be that of the job with the fingerprint `job_hash`."""
    if manifest.record.latest is not None:
        return manifest.record.latest.checkpoint.job_hash == job_hash
    if manifest.specification is None:
        return False
    specification = decompress_value(manifest.specification, Specification)
    return compute_job_fingerprint(specification.job) == job_hash


def merge_manifest(writer: RecordWriter, manifest: Manifest) -> None:
    """Add to the record what it has forgotten of `manifest`, except for the latest step.

    If the manifest descends from the record, it replaces the record's settings and lasting pins.
    Otherwise both have changed: the state and the specification each follow their later command,
    or else the later settings, and only a later `unpin` of the record releases a pin. The earlier
    `wrong_step` applies in both cases, with its state.
    """
    record = writer.desired
    stored = manifest.record
    is_descendant = all(contains_version(stored.lineage, last) for _, last in record.lineage)
    own_version, stored_version = record.get_settings_version(), stored.get_settings_version()
    is_later = is_descendant or stored_version > own_version
    earlier, later = (record, stored) if is_later else (stored, record)
    changes = _merge_suspicions(earlier, later, has_unknown_steps=not is_later)
    has_later_state = (stored.state_requested_at, is_later) > (record.state_requested_at, False)
    has_later_update = (stored.updated_at, is_later) > (record.updated_at, False)
    if is_later and record.due_version == "settings":  # Its commands are not acknowledged.
        has_later_state = has_later_update = True
    if record.visible_state == "finished" != stored.visible_state and not is_descendant:
        has_later_state = False
    if (stored.wrong_step or inf, not has_later_state) <= (record.wrong_step or inf, False):
        changes |= _select_state(record, stored)
        changes["state_requested_at"] = stored.state_requested_at
    if is_later:
        changes["due_version"] = record.due_version and "pins"
    if manifest.specification is not None and has_later_update:
        writer.add_blob(manifest.specification)
        changes |= {name: getattr(stored, name) for name in _SPECIFICATION_FIELDS}
    # After a restore, `record` may be of a repeated submission. A manifest lacks later commits.
    is_repeated = record.latest is None and stored.submitted_at < record.submitted_at
    if stored.step > record.step or is_repeated:
        changes["origin_digest"] = stored.origin_digest
    if stored.request_count > record.request_count:
        changes |= {"request_count": stored.request_count, "request_ids": stored.request_ids}
    if stored_version == own_version:
        changes["used_seconds"] = max(record.used_seconds, stored.used_seconds)
    elif has_later_state:  # A `resume` resets the time.
        changes["used_seconds"] = stored.used_seconds
    writer.update(
        pins=_merge_pins(writer, stored, is_descendant),
        deferred_pins=_merge_deferred_pins(record, stored),
        lineage=merge_lineages(record.lineage, stored.lineage),
        settings_version=stored_version if is_later else own_version,
        retained_at=max(record.retained_at, stored.retained_at),
        unrecorded_backups=record.unrecorded_backups or stored.unrecorded_backups,
        unpinned_names=(*record.unpinned_names, *stored.unpinned_names),
        **changes,
    )
    merge_missing_backups(writer, stored, is_descendant)
    if record.is_recomputing and not writer.desired.is_recomputing:
        writer.update(pins=tuple(pin for pin in writer.desired.pins if pin.name != PROGRESS_PIN))
    if stored.protected_steps is not None:
        protect_steps(writer, *stored.protected_steps)
    if not is_descendant or writer.desired.get_versioned_values() != stored.get_versioned_values():
        writer.add_version("pins")


def adopt_deferred_pins(writer: RecordWriter) -> None:
    """Add the deferred pins up to the step that the record has adopted, and have them checked."""
    record = writer.desired
    for pin in (pin for pin in record.deferred_pins if pin.stored.step <= record.step):
        writer.update(
            pins=_merge_pins(writer, replace(record, pins=(pin,)), is_descendant=False),
            deferred_pins=tuple(other for other in writer.desired.deferred_pins if other != pin),
            has_unchecked_pins=True,
        )


def protect_steps(writer: RecordWriter, first_step: int, last_step: int) -> None:
    """Keep the stored states from `first_step` to `last_step`, whose pins no manifest describes."""
    steps = (first_step, last_step, *(writer.desired.protected_steps or ()))
    writer.update(protected_steps=(min(steps), max(steps)))


def locate_checkpoint(writer: RecordWriter, checkpoint: Checkpoint) -> StoredCheckpoint:
    """Return `checkpoint` with the placement that the record has for it, or without holders."""
    for stored in writer.desired.list_checkpoints():
        if stored.checkpoint.key == checkpoint.key and writer.blobs[stored.placement_id]:
            return replace(stored, checkpoint=checkpoint)
    placement = (Shard(((0, checkpoint.chunk_count),), ()),)
    return StoredCheckpoint(checkpoint, writer.add_blob(compress_value(placement)))


def drop_lost_blobs(writer: RecordWriter) -> None:
    """Stop referring to the blobs that the metadata has lost, and that the job can do without."""
    record = writer.desired
    lost_ids = writer.blobs.list_lost_ids()
    if lost_ids:
        writer.update(
            **{name: None for name in _OPTIONAL_BLOB_FIELDS if getattr(record, name) in lost_ids},
            latest=record.latest and locate_checkpoint(writer, record.latest.checkpoint),
            pins=tuple(_locate_pin(writer, pin) for pin in record.pins),
        )


def _locate_pin(writer: RecordWriter, pin: Pin) -> Pin:
    return replace(pin, stored=locate_checkpoint(writer, pin.stored.checkpoint))


def _select_state(record: JobRecord, stored: JobRecord) -> dict[str, Any]:
    """Return the changes that give `record` the state of `stored`."""
    changes = {name: getattr(stored, name) for name in _STATE_FIELDS}
    own, other = record.recomputation, stored.recomputation
    if own and other and own.is_active and other.is_active and own.number == other.number:
        return changes | {"recomputation": replace(own, previous=other.previous)}
    if stored.recomputation and stored.is_recomputing and stored.recomputation.previous:
        changes |= asdict(stored.recomputation.previous)
    if record.recomputation and record.is_recomputing:
        has_ended = stored.recomputed_count > record.recomputed_count
        if has_ended or stored.wrong_step != record.wrong_step:
            return changes | {"recomputation": _end_recomputation(stored.recomputation)}
        # The recomputation continues, and the job enters the later state afterwards.
        is_stopped = changes["is_held"] or changes["state"] in FINAL_STATES
        previous = convert(changes, InactiveState) if is_stopped else None
        changes["recomputation"] = replace(record.recomputation, previous=previous)
        changes |= {name: getattr(record, name) for name in InactiveState.__struct_fields__}
    return changes


def _end_recomputation(recomputation: Recomputation | None) -> Recomputation | None:
    """A manifest has no progress, so an active `recomputation` is lost."""
    if recomputation is None or not recomputation.is_active:
        return recomputation
    error = "the metadata was restored"
    return replace(
        recomputation, is_active=False, error=error, previous=None, previous_plan_id=None
    )


def _merge_suspicions(
    earlier: JobRecord, later: JobRecord, has_unknown_steps: bool
) -> dict[str, Any]:
    """Return the suspect steps of `later`, and those of a quarantine that only `earlier` knows.

    If `earlier` `has_unknown_steps`, `later` has examined even the same quarantine without them.
    """
    added_ids = [item for item in earlier.quarantine_ids if item not in later.quarantine_ids]
    added_steps = (earlier.suspect_steps if added_ids or has_unknown_steps else None) or ()
    steps = [*(later.suspect_steps or ()), *added_steps]
    is_extended = bool(added_ids) or bool(steps and (min(steps), max(steps)) != later.suspect_steps)
    is_pending = later.is_verification_due or later.is_recomputing or is_extended
    return {
        "suspect_steps": (min(steps), max(steps)) if steps else None,
        "quarantine_ids": (*later.quarantine_ids, *added_ids),
        "is_verification_due": bool(steps) and is_pending,
    }


def _list_later_unpins(record: JobRecord, other: JobRecord) -> set[str]:
    """Return the names that `record` has unpinned since the last command of `other`."""
    last_command_at = max([other.retained_at, *(time for time, _ in other.unpinned_names)])
    return {name for time, name in record.unpinned_names if time > last_command_at}


def _merge_deferred_pins(record: JobRecord, stored: JobRecord) -> tuple[Pin, ...]:
    """Return the deferred pins beyond the step of `record` that neither has unpinned since."""
    return tuple(
        pin
        for source, other in ((record, stored), (stored, record))
        for pin in source.deferred_pins
        if pin.stored.step > record.step and pin.name not in _list_later_unpins(other, source)
    )


def _merge_pins(writer: RecordWriter, stored: JobRecord, is_descendant: bool) -> tuple[Pin, ...]:
    """Return the merged pins in order of step, and append the history rows of the new ones."""
    record = writer.desired
    unpinned_names = _list_later_unpins(record, stored)
    pins = {
        pin.name: _locate_pin(writer, pin)
        for pin in stored.list_lasting_pins()
        if pin.name not in unpinned_names
    }
    rows = {pin.stored.step: pin.stored.checkpoint.row for pin in pins.values()}
    for step in sorted(step for step in rows if step > record.step)[-MAX_ADOPTED_ROWS:]:
        writer.append_row(rows[step])
    released = [
        pin
        for pin in record.list_lasting_pins()
        if is_descendant and pin.stored.step <= stored.step
    ]
    released += [  # The name has been given to a pin without a lifetime.
        pin
        for pin in record.pins
        if pin.lifetime_seconds is not None and pin.name in pins
        if is_descendant or pins[pin.name].stored.step == pin.stored.step
    ]
    for pin in (pin for pin in record.pins if pin not in released):
        other = pins.get(pin.name, pin)
        if other.stored.step != pin.stored.step:
            name = f"{pin.name}-{other.stored.step}"
            pins |= {pin.name: pin, name: replace(other, name=name)}
        elif pin.stored.checkpoint.row.digest != other.stored.checkpoint.row.digest:
            pins[f"{pin.name}/{pin.stored.checkpoint.row.digest}"] = pin  # The history decides.
        else:  # A later generation has rebuilt the step, because the earlier copies were lost.
            pins[pin.name] = max(pin, other, key=_rank_pin)
    return tuple(sorted(pins.values(), key=lambda pin: pin.stored.step))


def _rank_pin(pin: Pin) -> tuple[StateKey, bool]:
    """A `node_count` of 0 marks a row without metrics, and thus without the gradient exponent."""
    return pin.stored.checkpoint.key, pin.stored.checkpoint.row.node_count > 0
