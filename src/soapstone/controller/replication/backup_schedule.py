"""Which steps wait for a backup, and which were due and have none."""

from bisect import bisect_right
from collections import deque
from collections.abc import Iterable, Set

from msgspec.structs import replace

from soapstone.controller.job.writer import RecordWriter
from soapstone.controller.replication.retention import (
    BACKUP_PREFIX,
    list_backup_pins,
    list_known_names,
)
from soapstone.protocol.checkpoint import HistoryRow, StateKey
from soapstone.protocol.record import (
    FINAL_STATES,
    JobRecord,
    MissingBackups,
    Pin,
    StepRanges,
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
    writer: RecordWriter, job: Job, has_disk: bool, written_keys: Set[StateKey] = frozenset()
) -> None:
    """Pin the latest step if it is due for a backup, within the limit on waiting steps."""
    record = writer.desired
    if record.latest is not None and _is_due(job, record.step):
        _pin_for_backup(writer, record.latest)
        limit_waiting_steps(writer, MAX_WAITING_STEP_COUNT if has_disk else 1, written_keys)


def schedule_adopted_backup(writer: RecordWriter, job: Job) -> None:
    """Pin an adopted latest step that is due, or that the update of an ended job has missed."""
    record = writer.desired
    is_final = record.visible_state in FINAL_STATES and job.checkpoint.backup_url is not None
    if is_final and record.latest and record.latest.checkpoint.row.committed_at < record.updated_at:
        _pin_for_backup(writer, record.latest)
    schedule_backup(writer, job, has_disk=True)


def schedule_missing_backup(writer: RecordWriter, row: HistoryRow) -> None:
    """Back up the step of `row` if it is missing, and has a lasting pin with metrics."""
    record, step = writer.desired, row.metrics.step
    if _is_missing(record, step) and f"{BACKUP_PREFIX}{step}" not in list_known_names(record):
        for pin in record.list_lasting_pins():
            own_row = pin.stored.checkpoint.row
            if (pin.stored.step, own_row.digest) == (step, row.digest) and own_row.node_count:
                _pin_for_backup(writer, pin.stored)


def report_unknown_backups(writer: RecordWriter, job: Job, previous_step: int) -> None:
    """Count the due steps after `previous_step`, which no manifest describes, as missing.

    `list_uncertain_steps` has them already until a job of the first release is checked or updated.
    """
    record, missing = writer.desired, writer.desired.missing_backups
    is_unrecorded = record.submission_hash is None and record.unrecorded_backups is None
    if job.checkpoint.backup_url is not None and not is_unrecorded:
        steps = _list_multiples(get_backup_interval(job), previous_step, record.step)
        ranges = missing.ranges + _encode_ranges([steps])
        _set_missing_backups(writer, ranges, missing.count - _count_steps(missing.ranges))


def limit_waiting_steps(
    writer: RecordWriter,
    max_count: int = MAX_WAITING_STEP_COUNT,
    written_keys: Set[StateKey] = frozenset(),
) -> None:
    """Give up all but the oldest `max_count` backups whose steps are stored only for them.

    Those of `written_keys` lack only a confirmation, and are given up first.
    """
    pins = list_waiting_pins(writer.desired)
    pins.sort(key=lambda pin: pin.stored.checkpoint.key in written_keys)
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


def reschedule_backups(
    writer: RecordWriter, previous: Job, job: Job, applied: JobRecord | None = None
) -> None:
    """Back up the stored steps that are due at a new `backup_url`, after an update of `previous`.

    A job that has ended also gets a backup of its latest step. The record `applied` has had the
    update already, and accounts for the backups up to its own step and of its deferred pins.
    """
    record = writer.desired
    settings = job.checkpoint
    if record.submission_hash is None and record.unrecorded_backups is None:
        steps = _list_unrecorded_steps(record, previous)
        writer.update(unrecorded_backups=(steps.start, steps.stop, steps.step))
    if settings.backup_url is None:
        deferred = record.deferred_missing_backups and ()
        writer.update(missing_backups=MissingBackups(), deferred_missing_backups=deferred)
    if get_backup_root(job) in (None, get_backup_root(previous)):
        return
    applied_step = applied.step if applied else record.start_step
    last_step = record.step if record.visible_state in FINAL_STATES else None
    later = [stored for stored in record.list_checkpoints() if stored.step > applied_step]
    due = [stored for stored in later if _is_due(job, stored.step) or stored.step == last_step]
    if previous.checkpoint.backup_url is None:
        missing = applied.missing_backups if applied else MissingBackups()
        if interval := settings.backup_every:
            steps = _list_multiples(interval, applied_step, record.step)
            spans = [*(range(*fields) for fields in missing.ranges), steps]
            missing = _build_missing(missing.count + len(steps), spans)
            is_applied = applied is not None and applied.deferred_missing_backups is not None
            if record.deferred_missing_backups is not None and not is_applied:
                steps = _list_multiples(interval, record.step, record.last_step)
                writer.update(deferred_missing_backups=_encode_ranges([steps]))
        writer.update(missing_backups=missing)
    for stored in reversed(due):
        _pin_for_backup(writer, stored)
    deferred_backups = (
        Pin(f"{BACKUP_PREFIX}{pin.stored.step}", pin.stored)
        for pin in record.deferred_pins
        if _is_due(job, pin.stored.step) and not (applied and pin in applied.deferred_pins)
    )
    writer.update(deferred_pins=(*deferred_backups, *record.deferred_pins))


def record_missing_backup(writer: RecordWriter, step: int) -> None:
    """Add `step` to the record's missing backups, unless it is listed already."""
    if _is_missing(writer.desired, step):
        return
    missing = writer.desired.missing_backups
    spans = [range(*fields) for fields in missing.ranges]
    _append_step(spans, step)
    writer.update(missing_backups=_build_missing(missing.count + 1, spans))


def merge_missing_backups(writer: RecordWriter, stored: JobRecord, is_descendant: bool) -> None:
    """Add the missing backups of the record `stored`, whose pins `writer` has merged.

    Only a descendant proves that a step is no longer missing, and only up to its own step.
    """
    record = writer.desired
    own, other = record.missing_backups, stored.missing_backups
    if is_descendant:
        later_ranges = _slice_ranges(own.ranges, stored.step, record.last_step)
        own = MissingBackups(_count_steps(later_ranges), later_ranges)
    unlisted_count = max(item.count - _count_steps(item.ranges) for item in (own, other))
    _set_missing_backups(writer, own.ranges + other.ranges, unlisted_count)
    deferred = (record.deferred_missing_backups, stored.deferred_missing_backups)
    if deferred != (None, None):
        ranges = tuple(sorted({fields for item in deferred for fields in item or ()}))
        ranges = _slice_ranges(ranges, max(record.step, stored.step), record.last_step)
        writer.update(deferred_missing_backups=ranges[-MAX_MISSING_RANGE_COUNT:])


def defer_missing_backups(stored: JobRecord, step: int) -> JobRecord:
    """Return `stored` with its missing backups beyond `step` in `deferred_missing_backups`."""
    missing, last_step = stored.missing_backups, stored.last_step
    later_ranges = _slice_ranges(missing.ranges, step, last_step)
    deferred = _slice_ranges(stored.deferred_missing_backups or (), stored.step, last_step)
    count = missing.count - _count_steps(later_ranges)
    return replace(
        stored,
        missing_backups=MissingBackups(count, _slice_ranges(missing.ranges, 0, step)),
        deferred_missing_backups=later_ranges + deferred,
    )


def adopt_missing_backups(writer: RecordWriter, previous_step: int) -> None:
    """Report the deferred missing backups of the steps adopted after `previous_step`."""
    record = writer.desired
    if ranges := _slice_ranges(record.deferred_missing_backups or (), previous_step, record.step):
        own = record.missing_backups
        _set_missing_backups(writer, own.ranges + ranges, own.count - _count_steps(own.ranges))


def remove_pending_steps(writer: RecordWriter) -> None:
    """Remove the pending backups from the missing ones, unless the record `has_unchecked_pins`."""
    if not writer.desired.has_unchecked_pins:
        for pin in list_backup_pins(writer.desired.pins):
            remove_missing_backup(writer, pin.stored.step)


def is_backup_unpinned(record: JobRecord, step: int) -> bool:
    """Return whether the backup of `step` is missing after an `unpin` command."""
    names = {name for _, name in record.unpinned_names}
    return _is_missing(record, step) and f"{BACKUP_PREFIX}{step}" in names


def _is_missing(record: JobRecord, step: int) -> bool:
    return any(step in range(*fields) for fields in record.missing_backups.ranges)


def _set_missing_backups(writer: RecordWriter, ranges: StepRanges, unlisted_count: int) -> None:
    """List each step of `ranges` once, unless its backup is pending and it is not yet listed.

    An adopted pin may have another digest, so a listed step stays until `remove_pending_steps`.
    """
    steps = {step for fields in ranges for step in range(*fields)}
    pending_steps = {pin.stored.step for pin in list_backup_pins(writer.desired.pins)}
    steps -= {step for step in pending_steps if not _is_missing(writer.desired, step)}
    spans: list[range] = []
    for step in sorted(steps):
        _append_step(spans, step)
    writer.update(missing_backups=_build_missing(unlisted_count + len(steps), spans))


def _append_step(spans: list[range], step: int) -> None:
    last = spans[-1] if spans else range(0)
    if len(last) == 1 and last[0] < step:
        spans[-1] = range(last[0], step + 1, step - last[0])
    elif last and step == last[-1] + last.step:
        spans[-1] = range(last.start, step + 1, last.step)
    else:
        spans.append(range(step, step + 1))


def list_uncertain_steps(record: JobRecord, job: Job) -> tuple[int, ...]:
    """Return the newest steps for which only the destination can tell whether a backup is missing.

    A step may have been backed up before `backup_url` was unset. The first release, whose records
    have no `submission_hash`, skipped backups without recording that.
    """
    missing = record.missing_backups
    steps = set(list_missing_steps(missing))
    # Older steps that have dropped out of the ranges are already counted.
    if record.submission_hash is None and len(missing.ranges) < MAX_MISSING_RANGE_COUNT:
        steps.update(_list_unrecorded_steps(record, job)[-MAX_LISTED_STEP_COUNT:])
    steps -= {pin.stored.step for pin in list_backup_pins(record.pins)}
    return tuple(sorted(steps)[-MAX_LISTED_STEP_COUNT:])


def correct_missing_backups(
    writer: RecordWriter, checked_steps: Iterable[int], absent_steps: Set[int]
) -> None:
    """Make exactly the `absent_steps` of the `checked_steps` missing, unless they are pending.

    A job of the first release then has no unrecorded steps left to look for at a new `backup_url`.
    """
    if writer.desired.submission_hash is None:
        writer.update(unrecorded_backups=(0, 0, 1))
    pending_steps = {pin.stored.step for pin in list_backup_pins(writer.desired.pins)}
    listed_spans = [range(*fields) for fields in writer.desired.missing_backups.ranges]
    for step in checked_steps:
        if step not in absent_steps:
            remove_missing_backup(writer, step)
        elif step not in pending_steps and not any(step in span for span in listed_spans):
            record_missing_backup(writer, step)


def list_missing_steps(missing: MissingBackups) -> tuple[int, ...]:
    """Return the newest `MAX_LISTED_STEP_COUNT` steps of `missing`, in ascending order."""
    steps: deque[int] = deque(maxlen=MAX_LISTED_STEP_COUNT)
    for fields in missing.ranges:
        steps.extend(range(*fields)[-MAX_LISTED_STEP_COUNT:])
    return tuple(sorted(steps))


def _list_unrecorded_steps(record: JobRecord, job: Job) -> range:
    """Return the steps that were due before the first update of a job of the first release."""
    if record.unrecorded_backups is not None:
        return range(*record.unrecorded_backups)
    if job.checkpoint.backup_url is None:
        return range(0)
    return _list_multiples(get_backup_interval(job), record.start_step, record.step)


def _list_multiples(interval: int, start_step: int, last_step: int) -> range:
    """Return the multiples of `interval` after `start_step`, up to and including `last_step`."""
    return range((start_step // interval + 1) * interval, last_step + 1, interval)


def _is_due(job: Job, step: int) -> bool:
    is_named = step % get_backup_interval(job) == 0 or step == job.last_step
    return job.checkpoint.backup_url is not None and is_named


def _pin_for_backup(writer: RecordWriter, stored: StoredCheckpoint) -> None:
    name = f"{BACKUP_PREFIX}{stored.step}"
    if all(pin.name != name for pin in writer.desired.pins):
        writer.update(pins=(*writer.desired.pins, Pin(name, stored)))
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
    return MissingBackups(count, _encode_ranges(spans)[-MAX_MISSING_RANGE_COUNT:])


def _encode_ranges(spans: Iterable[range]) -> StepRanges:
    return tuple((span.start, span.stop, span.step) for span in spans if span)


def _slice_ranges(ranges: StepRanges, start_step: int, last_step: int) -> StepRanges:
    """Return the steps of `ranges` after `start_step`, up to and including `last_step`."""
    spans = (range(*fields) for fields in ranges)
    return _encode_ranges(
        span[bisect_right(span, start_step) : bisect_right(span, last_step)] for span in spans
    )


def _count_steps(ranges: StepRanges) -> int:
    return sum(len(range(*fields)) for fields in ranges)
