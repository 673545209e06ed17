"""Converts the records, archive entries and registry of metadata versions 1 to 3 to version 4."""

import zlib
from collections.abc import Callable
from typing import Any, TypeVar

import msgspec
from msgspec.structs import replace

from soapstone.controller.backups.backup_schedule import (
    MAX_MISSING_RANGE_COUNT,
    add_missing_steps,
    list_multiples,
)
from soapstone.controller.records.ancestry import is_same_submission, list_backup_ancestors
from soapstone.controller.replication.retention import BACKUP_PREFIX, find_backup_pin
from soapstone.protocol.archive import format_sort_key
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.protocol.record import FINAL_STATES, DeletedSteps, JobRecord, Pin, Recomputation
from soapstone.protocol.registry import Registry, Verdict
from soapstone.spec.checkpoint_steps import get_backup_interval
from soapstone.spec.job import Ancestor, Job

T = TypeVar("T")
_MAX_STEP = 2**62


class LegacyRecord(JobRecord, frozen=True, kw_only=True):
    """A record with the fields that version 4 has dropped. Each earlier one has `is_rebuilding`."""

    is_rebuilding: bool | None = None
    # Inclusive ranges of the versions that the job's manifests on the nodes have had.
    lineage: tuple[tuple[int, int], ...] = ((0, 0),)
    # What a restore had yet to read from the nodes, or to compare.
    missing_rows: tuple[int, int] | None = None
    has_unchecked_pins: bool = False
    # Stored steps that a restore could not list as pins.
    protected_steps: tuple[int, int] | None = None
    deferred_pins: tuple[Pin, ...] = ()
    # The `range` of the steps whose backups version 1 may have skipped without a record.
    unrecorded_backups: tuple[int, int, int] | None = None


class _RetainedSteps(msgspec.Struct, frozen=True, array_like=True):
    """The job still had the steps up to `last_step` that it committed from `since` to `lost_at`."""

    since: float
    lost_at: float
    last_step: int = 0


class _LegacyVerdict(Verdict, frozen=True, array_like=True):
    """A verdict on steps that a restore had lost by `lost_at`.

    `lost_steps` begins with an inclusive range that any later quarantine would have made suspect.
    """

    lost_at: float | None = None
    lost_steps: tuple[int, int, float] | None = None
    retained_steps: tuple[_RetainedSteps, ...] = ()


class _Deletion(msgspec.Struct, frozen=True, array_like=True):
    deleted_at: float
    job_id: str


class LegacyRegistry(Registry, frozen=True, kw_only=True):
    """A registry with the fields that version 4 has dropped."""

    verdicts: dict[str, _LegacyVerdict] = msgspec.field(default_factory=dict)  # type: ignore[assignment]
    account_versions: dict[str, int] = msgspec.field(default_factory=dict)
    setting_versions: dict[str, int] = msgspec.field(default_factory=dict)
    deleted_jobs: tuple[_Deletion, ...] = ()
    # It exceeds every generation that a restore may have lost.
    min_generation: int = 0


def decode_value(data: bytes, value_type: type[T]) -> T:
    """Return the MessagePack map in `data`, which zlib may have compressed."""
    return msgspec.msgpack.decode(
        zlib.decompress(data) if data.startswith(b"\x78") else data, type=value_type
    )


def convert_registry(legacy: LegacyRegistry) -> Registry:
    """Return the registry. Lost steps become suspect, since no later quarantine reaches them."""
    verdicts = {}
    for key, verdict in legacy.verdicts.items():
        bounds = (*(verdict.suspect_steps or ()), *(verdict.lost_steps or ())[:2])
        steps = (int(min(bounds)), int(max(bounds))) if bounds else None
        verdicts[key] = replace(_select_fields(verdict, Verdict), suspect_steps=steps)
    return replace(_select_fields(legacy, Registry), verdicts=verdicts, is_migrated=True)


def convert_record(
    legacy: LegacyRecord,
    registry: LegacyRegistry,
    read_job: Callable[[str], Job | None],
    read_row: Callable[[str, int], HistoryRow | None],
) -> JobRecord:
    """Return the record. The functions take a job id, and return None for what is not stored."""
    record = _select_fields(legacy, JobRecord)
    if record.is_deleted:
        return record if record.deleted_steps else _summarize_deleted_steps(record, registry)
    record = replace(
        record,
        generation=max(record.generation, registry.min_generation),
        ancestors=_list_ancestors(record, registry, read_job),
        origin_digest=record.origin_digest or _find_origin_digest(record, read_job, read_row),
    )
    if legacy.protected_steps or legacy.deferred_pins:
        record = replace(record, protected_generation=record.generation)
    if record.participation_id is not None and record.participation_step is None:
        record = replace(record, participation_step=record.step)
    if legacy.is_rebuilding:
        record = replace(record, recomputation=_build_rebuild(record))
    if record.submission_hash is None and record.latest and (job := read_job(record.job_id)):
        record = _list_unrecorded_backups(record, job, legacy.unrecorded_backups)
    return _apply_own_verdict(record, registry)


def _select_fields(value: msgspec.Struct, value_type: Any) -> Any:
    return value_type(**{name: getattr(value, name) for name in value_type.__struct_fields__})


def _summarize_deleted_steps(record: JobRecord, registry: LegacyRegistry) -> JobRecord:
    """Return the tombstone with any steps on any nodes, all committed before its deletion."""
    times = {item.job_id: item.deleted_at for item in registry.deleted_jobs}
    deleted_at = times.get(record.job_id, min(times.values(), default=0.0))
    examined_ids = tuple(
        (name, quarantine.started_at)
        for name, quarantine in registry.list_quarantines(0.0)
        if quarantine.started_at < deleted_at
    )
    return replace(
        record,
        deleted_steps=DeletedSteps(1, _MAX_STEP, deleted_at, None),
        unrelated_quarantines=record.unrelated_quarantines + examined_ids,
    )


def _list_ancestors(
    record: JobRecord, registry: LegacyRegistry, read_job: Callable[[str], Job | None]
) -> tuple[Ancestor, ...]:
    """Return the ancestors. An empty digest exempts one from the verdict on lost steps."""
    if record.ancestors or record.start_step == 0:
        return tuple(
            replace(item, digest="") if _is_retained(item, registry) else item
            for item in record.ancestors
        )
    if record.origin is not None:
        return (Ancestor(record.origin.job_id, record.origin.step),)
    job = read_job(record.job_id)
    return list_backup_ancestors(job) if job else ()


def _is_retained(ancestor: Ancestor, registry: LegacyRegistry) -> bool:
    verdict = registry.verdicts.get(format_sort_key(ancestor.submitted_at or 0.0, ancestor.job_id))
    if verdict is None or verdict.lost_at is None or verdict.wrong_step is not None:
        return False
    committed_at = ancestor.committed_at or 0.0
    return committed_at > verdict.lost_at or any(
        item.since < committed_at <= item.lost_at and ancestor.step <= item.last_step
        for item in verdict.retained_steps
    )


def _find_origin_digest(
    record: JobRecord,
    read_job: Callable[[str], Job | None],
    read_row: Callable[[str, int], HistoryRow | None],
) -> str | None:
    """Return the digest that the origin had at the submission, if that is known."""
    if record.origin is None:
        return None
    row = read_row(record.origin.job_id, record.origin.step)
    if row is not None and row.committed_at <= record.submitted_at:
        return row.digest
    job = read_job(record.job_id)
    parent = read_job(record.origin.job_id)
    # A copy of the parent's specification has the digest of the parent's own origin.
    if job is None or parent is None or job.origin_digest == parent.origin_digest:
        return None
    return job.origin_digest


def _build_rebuild(record: JobRecord) -> Recomputation:
    return Recomputation(
        purpose="rebuild",
        number=1,
        first_step=record.start_step + 1,
        last_step=record.step,
        step=record.start_step,
        matched_step=record.start_step,
    )


def _list_unrecorded_backups(
    record: JobRecord, job: Job, unrecorded: tuple[int, int, int] | None
) -> JobRecord:
    """Return `record` with the backups that version 1 may have skipped listed as missing.

    The job's next backup looks for them, and corrects the list. An ended job gets one for that.
    """
    if job.checkpoint.backup_url is None or unrecorded == (0, 0, 1):
        return record
    due_steps = list_multiples(get_backup_interval(job), record.start_step, record.step)
    steps = range(*unrecorded) if unrecorded else due_steps
    pins = record.pins
    has_ended = record.visible_state in FINAL_STATES
    needs_check = bool(steps) or record.step == record.last_step
    if has_ended and needs_check and record.latest and find_backup_pin(pins) is None:
        pins = (*pins, Pin(f"{BACKUP_PREFIX}{record.step}", record.latest))
    record = replace(record, pins=pins)
    if len(record.missing_backups.ranges) >= MAX_MISSING_RANGE_COUNT:  # They may be counted.
        return record
    return replace(record, missing_backups=add_missing_steps(record, steps))


def _apply_own_verdict(record: JobRecord, registry: LegacyRegistry) -> JobRecord:
    """Return `record` with a wrong step that only the registry had kept through a restore."""
    verdict = registry.verdicts.get(record.job_id)
    if verdict is None or not is_same_submission(verdict.submitted_at, record.submitted_at):
        return record
    if verdict.wrong_step is None or verdict.wrong_step >= (record.wrong_step or _MAX_STEP):
        return record
    return replace(
        record,
        wrong_step=verdict.wrong_step,
        state="failed",
        reason=f"the first wrong step is step {verdict.wrong_step}",
        is_held=False,
        recomputation=None,
    )
