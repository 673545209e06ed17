"""Which steps wait for a backup, and which were due and have none."""

from collections.abc import Iterable, Set

from soapstone.controller.backups.step_ranges import append_step, encode_ranges, list_newest_steps
from soapstone.controller.backups.written_backups import record_backups
from soapstone.controller.records.writer import RecordWriter
from soapstone.controller.replication.retention import (
    BACKUP_PREFIX,
    list_backup_pins,
)
from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.record import (
    FINAL_STATES,
    JobRecord,
    MissingBackups,
    Pin,
    StoredCheckpoint,
)
from soapstone.spec.checkpoint_steps import get_backup_interval
from soapstone.spec.job import Job

# Steps that are stored only because they wait for a backup, if the disks have space.
MAX_WAITING_STEP_COUNT = 4
# The record is written at every commit, and a range takes about 8 bytes of it.
MAX_MISSING_RANGE_COUNT = 250
MAX_LISTED_STEP_COUNT = 1000


def get_backup_root(job: Job) -> str | None:
    """Return `backup_url` without trailing slashes, which do not change the destination."""
    return job.checkpoint.backup_url and job.checkpoint.backup_url.rstrip("/")


def schedule_backup(
    writer: RecordWriter, job: Job, has_disk: bool, dispensable_keys: Set[StateKey] = frozenset()
) -> None:
    """Pin the latest step if it is due for a backup, within the limit on waiting steps."""
    record = writer.desired
    if record.latest is not None and _is_due(job, record.step):
        pin_for_backup(writer, record.latest)
        limit_waiting_steps(writer, MAX_WAITING_STEP_COUNT if has_disk else 1, dispensable_keys)


def schedule_adopted_backups(writer: RecordWriter, job: Job, previous_step: int) -> None:
    """Like `schedule_backup`, after a jump from `previous_step`. Due steps between are missing."""
    record = writer.desired
    if job.checkpoint.backup_url is not None:
        steps = list_multiples(get_backup_interval(job), previous_step, record.step - 1)
        writer.update(missing_backups=add_missing_steps(record, steps))
    schedule_backup(writer, job, has_disk=True)


def limit_waiting_steps(
    writer: RecordWriter,
    max_count: int = MAX_WAITING_STEP_COUNT,
    dispensable_keys: Set[StateKey] = frozenset(),
) -> None:
    """Give up all but the oldest `max_count` backups whose steps are stored only for them.

    Those of `dispensable_keys` are given up first.
    """
    pins = list_waiting_pins(writer.desired)
    pins.sort(key=lambda pin: pin.stored.checkpoint.key in dispensable_keys)
    abandon_backups(writer, pins[max_count:])


def list_waiting_pins(record: JobRecord) -> list[Pin]:
    """Return the pins of the pending backups whose steps are stored only for them."""
    kept_steps = {pin.stored.step for pin in record.pins if not pin.name.startswith(BACKUP_PREFIX)}
    kept_steps.add(record.step if record.visible_state in FINAL_STATES else record.last_step)
    return [pin for pin in list_backup_pins(record.pins) if pin.stored.step not in kept_steps]


def abandon_backups(writer: RecordWriter, pins: list[Pin]) -> None:
    """Remove the backup pins `pins`, and report their steps as missing."""
    writer.update(pins=tuple(pin for pin in writer.desired.pins if pin not in pins))
    for pin in pins:
        record_missing_backup(writer, pin.stored.step)


def reschedule_backups(writer: RecordWriter, previous: Job, job: Job) -> None:
    """Back up the stored steps that are due at a new `backup_url`, after an update of `previous`.

    A job that has ended also gets a backup of its latest step.
    """
    record = writer.desired
    settings = job.checkpoint
    previous_root = get_backup_root(previous)
    if previous_root is not None and previous_root != get_backup_root(job):
        record_backups(writer, previous_root)  # It may have backups that the record does not list.
    if settings.backup_url is None:
        writer.update(missing_backups=MissingBackups())
    if get_backup_root(job) in (None, previous_root):
        return
    if previous.checkpoint.backup_url is None and settings.backup_every:
        steps = list_multiples(settings.backup_every, record.start_step, record.step)
        writer.update(missing_backups=_build_missing(len(steps), [steps]))
    last_step = record.step if record.visible_state in FINAL_STATES else None
    for stored in reversed(record.list_checkpoints()):
        if _is_due(job, stored.step) or stored.step == last_step:
            pin_for_backup(writer, stored)


def record_missing_backup(writer: RecordWriter, step: int) -> None:
    """Add `step` to the record's missing backups, unless it is listed already."""
    if _is_missing(writer.desired, step):
        return
    missing = writer.desired.missing_backups
    spans = [range(*fields) for fields in missing.ranges]
    append_step(spans, step)
    writer.update(missing_backups=_build_missing(missing.count + 1, spans))


def add_missing_steps(record: JobRecord, steps: Iterable[int]) -> MissingBackups:
    """Return the record's missing backups with those of `steps` that are not pending."""
    missing = record.missing_backups
    listed_steps = {step for fields in missing.ranges for step in range(*fields)}
    pending_steps = {pin.stored.step for pin in list_backup_pins(record.pins)}
    new_steps = set(steps) - listed_steps - pending_steps
    spans: list[range] = []
    for step in sorted(listed_steps | new_steps):
        append_step(spans, step)
    return _build_missing(missing.count + len(new_steps), spans)


def _is_missing(record: JobRecord, step: int) -> bool:
    return any(step in range(*fields) for fields in record.missing_backups.ranges)


def list_uncertain_steps(record: JobRecord) -> tuple[int, ...]:
    """Return the newest missing steps without a pending backup. The destination may have them."""
    pending_steps = {pin.stored.step for pin in list_backup_pins(record.pins)}
    steps = list_missing_steps(record.missing_backups)
    return tuple(step for step in steps if step not in pending_steps)


def correct_missing_backups(
    writer: RecordWriter, checked_steps: Iterable[int], absent_steps: Set[int]
) -> None:
    """Make exactly the `absent_steps` of the `checked_steps` missing, unless they are pending."""
    pending_steps = {pin.stored.step for pin in list_backup_pins(writer.desired.pins)}
    listed_spans = [range(*fields) for fields in writer.desired.missing_backups.ranges]
    for step in checked_steps:
        if step not in absent_steps:
            remove_missing_backup(writer, step)
        elif step not in pending_steps and not any(step in span for span in listed_spans):
            record_missing_backup(writer, step)


def list_missing_steps(missing: MissingBackups) -> tuple[int, ...]:
    """Return the newest `MAX_LISTED_STEP_COUNT` steps of `missing`, in ascending order."""
    return list_newest_steps(missing.ranges, MAX_LISTED_STEP_COUNT)


def list_due_steps(record: JobRecord, job: Job, steps: range, max_count: int) -> list[int]:
    """Return the newest `max_count` of `steps` that were due for a backup, and are not missing."""
    multiples = list_multiples(get_backup_interval(job), steps.start - 1, steps.stop - 1)
    due_steps = {*multiples[-MAX_LISTED_STEP_COUNT:], *{job.last_step}.intersection(steps[-1:])}
    pending_steps = {pin.stored.step for pin in list_backup_pins(record.pins)}
    due_steps -= pending_steps.union(list_missing_steps(record.missing_backups))
    return sorted(due_steps)[-max_count:]


def list_multiples(interval: int, start_step: int, last_step: int) -> range:
    """Return the multiples of `interval` after `start_step`, up to and including `last_step`."""
    return range((start_step // interval + 1) * interval, last_step + 1, interval)


def _is_due(job: Job, step: int) -> bool:
    is_named = step % get_backup_interval(job) == 0 or step == job.last_step
    return job.checkpoint.backup_url is not None and is_named


def pin_for_backup(writer: RecordWriter, stored: StoredCheckpoint, is_urgent: bool = False) -> None:
    """Make the backup of `stored` pending, unless it is. If it `is_urgent`, it is the next one."""
    name = f"{BACKUP_PREFIX}{stored.step}"
    if all(pin.name != name for pin in writer.desired.pins):
        writer.update(pins=(*writer.desired.pins, Pin(name, stored)))
    if is_urgent:
        writer.update(pins=tuple(sorted(writer.desired.pins, key=lambda pin: pin.name != name)))
    remove_missing_backup(writer, stored.step)


def remove_missing_backup(writer: RecordWriter, step: int) -> None:
    missing = writer.desired.missing_backups
    spans = [range(*fields) for fields in missing.ranges]
    if any(step in span for span in spans):
        spans = _remove_step(spans, step)
        writer.update(missing_backups=_build_missing(missing.count - 1, spans))


def _remove_step(spans: Iterable[range], step: int) -> list[range]:
    parts = []
    for span in spans:
        index = span.index(step) if step in span else len(span)
        parts += [span[:index], span[index + 1 :]]
    return list(filter(None, parts))


def _build_missing(count: int, spans: Iterable[range]) -> MissingBackups:
    return MissingBackups(count, encode_ranges(spans)[-MAX_MISSING_RANGE_COUNT:])
