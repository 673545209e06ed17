"""Which committed steps stay stored. All functions are pure."""

from collections.abc import Callable, Sequence

from msgspec.structs import replace

from soapstone.controller.environment import PlanOutline
from soapstone.controller.replication.placement import COPY_COUNT
from soapstone.controller.replication.survey import Availability
from soapstone.protocol.checkpoint import CheckpointMetadata
from soapstone.protocol.record import JobRecord, Pin, StoredCheckpoint
from soapstone.spec.checkpoint_steps import (
    DEFAULT_KEPT_COUNT,
    MAX_KEPT_COUNT,
    count_required_checkpoints,
)
from soapstone.spec.cluster import Node
from soapstone.spec.errors import InputError
from soapstone.spec.job import MAX_LISTED_STEPS, Job

KEPT_PREFIX = "kept-"
LISTED_PREFIX = "keep-step-"
BACKUP_PREFIX = "backup-"
RECENT_PREFIX = "recent-step-"
SPIKE_PREFIX = "before-spike-"
ORIGIN_PIN_PREFIX = "origin-"
# A job keeps this many origin pins that only a `rebuild` or `verify` of their jobs would read.
MAX_SPARE_ORIGIN_COUNT = 8
MAX_PIN_COUNT = 100
MAX_READER_PIN_COUNT = 16
# Free disk that a default checkpoint needs, in steps: itself, the next step, and one of slack.
REQUIRED_FREE_STEPS = 3
# A node's share of the next step over the present mean: owners differ, and nodes get lost.
MAX_SHARE_RATIO = 1.5


def count_copy_peak_bytes(job: Job, outline: PlanOutline) -> int:
    """Return the space of one copy of two steps, the log and the required kept steps."""
    return (2 + count_required_checkpoints(job)) * outline.state_bytes + outline.log_bytes


def count_next_step_bytes(job: Job, outline: PlanOutline, nodes: Sequence[Node]) -> int:
    """Return the space that the next step may take on the disk that `nodes` share.

    No plan fits a node unless the step, the one before, its log and the kept ones do.
    """
    share_bytes = MAX_SHARE_RATIO * COPY_COUNT * outline.state_bytes / len(outline.nodes)
    max_fraction = outline.state_bytes / max(1, count_copy_peak_bytes(job, outline))
    limits = sorted(min(share_bytes, max_fraction * node.disk_bytes) for node in nodes)
    return int(sum(limits[-len(outline.nodes) :]))


def keep_checkpoint(
    job: Job,
    pins: tuple[Pin, ...],
    stored: StoredCheckpoint,
    has_disk: bool,
    can_replace: Callable[[StoredCheckpoint], bool] = lambda kept: True,
) -> tuple[Pin, ...]:
    """Return `pins` with `stored` as the newest kept checkpoint, and without the surplus ones.

    Unless the job asks for checkpoints, their number does not grow while disk is short. `stored`
    then takes the place of the oldest one that it `can_replace`, or else of the oldest.
    """
    kept = [pin for pin in pins if pin.name.startswith(KEPT_PREFIX)]
    settings = job.checkpoint
    if settings.keep_latest is not None:
        count = min(settings.keep_latest, MAX_KEPT_COUNT)
    elif settings.keep_every is not None:
        count = MAX_KEPT_COUNT if has_disk else max(len(kept), 1)
    else:
        count = DEFAULT_KEPT_COUNT if has_disk else len(kept)
    if settings.keep_latest is None and not has_disk and len(kept) == count:
        replaced = next((pin for pin in kept if can_replace(pin.stored)), None)
        pins = tuple(pin for pin in pins if pin is not replaced)
    return _limit_kept((*pins, Pin(f"{KEPT_PREFIX}{stored.step}", stored)), count)


def keep_listed_step(pins: tuple[Pin, ...], stored: StoredCheckpoint) -> tuple[Pin, ...]:
    """Return `pins` with one on `stored`, a step of `keep_steps`. Only a user releases it."""
    name = f"{LISTED_PREFIX}{stored.step}"
    return (*(pin for pin in pins if pin.name != name), Pin(name, stored))


def check_added_steps(previous: Job, job: Job, record: JobRecord) -> None:
    """Refuse new `keep_steps` that are no longer stored, or that exceed `MAX_LISTED_STEPS`."""
    stored_steps = {stored.step for stored in record.list_checkpoints()}
    for step in _list_added_steps(previous, job, record):
        if step not in stored_steps:
            raise InputError(
                f"checkpoint.keep_steps lists step {step}, which job {record.job_id} has committed "
                f"and no longer stores; stored steps: {sorted(stored_steps)}"
            )
    pins = pin_listed_steps(previous, job, record)
    check_listed_steps(job, replace(record, pins=pins))


def check_listed_steps(job: Job, record: JobRecord) -> None:
    """Refuse new `keep_steps` that exceed the limit together with those that are stored."""
    stored_count = sum(pin.name.startswith(LISTED_PREFIX) for pin in record.pins)
    later_count = sum(step > record.step for step in set(job.checkpoint.keep_steps))
    if stored_count + later_count > MAX_LISTED_STEPS:
        raise InputError(
            f"checkpoint.keep_steps lists {later_count} later steps, and job {record.job_id} "
            f"already stores {stored_count}; the limit is {MAX_LISTED_STEPS} in all"
        )


def pin_listed_steps(previous: Job, job: Job, record: JobRecord) -> tuple[Pin, ...]:
    """Return the record's pins with the stored steps that `job` adds."""
    pins = record.pins
    stored_steps = {stored.step: stored for stored in reversed(record.list_checkpoints())}
    for step in _list_added_steps(previous, job, record):
        if step in stored_steps:
            pins = keep_listed_step(pins, stored_steps[step])
    return pins


def _list_added_steps(previous: Job, job: Job, record: JobRecord) -> list[int]:
    """Return the committed steps that `job` adds to `keep_steps`, except for the job's last."""
    steps = sorted(set(job.checkpoint.keep_steps) - set(previous.checkpoint.keep_steps))
    return [s for s in steps if record.start_step < s <= record.step and s < record.last_step]


def select_spare_origins(pins: Sequence[Pin]) -> list[Pin]:
    """Return those of the origin `pins` that stay: the newest, and first one for each step."""
    by_step = {pin.stored.step: pin for pin in pins}
    duplicates = [pin for pin in pins if pin is not by_step[pin.stored.step]]
    return [*duplicates, *by_step.values()][-MAX_SPARE_ORIGIN_COUNT:]


def apply_keep_latest(
    job: Job, record: JobRecord, get_availability: Callable[[CheckpointMetadata], Availability]
) -> tuple[Pin, ...]:
    """Return the record's pins without the oldest kept checkpoints beyond `keep_latest`.

    The newest available checkpoint stays, because `rebuild` starts from it. So does each that may
    prove to be that one, once its copies are counted.
    """
    if job.checkpoint.keep_latest is None:
        return record.pins
    pins = _limit_kept(record.pins, job.checkpoint.keep_latest)
    if len(pins) == len(record.pins):
        return record.pins
    needed = []
    for stored in record.list_checkpoints():
        availability = get_availability(stored.checkpoint)
        if availability is not Availability.MISSING and stored != record.latest:
            needed.append(stored)
        if availability is Availability.AVAILABLE:
            break
    return tuple(pin for pin in record.pins if pin in pins or pin.stored in needed)


def _limit_kept(pins: tuple[Pin, ...], count: int) -> tuple[Pin, ...]:
    kept = [pin for pin in pins if pin.name.startswith(KEPT_PREFIX)]
    kept.sort(key=lambda pin: pin.stored.step)
    others = [pin for pin in pins if not pin.name.startswith(KEPT_PREFIX)]
    return (*others, *kept[max(0, len(kept) - count) :])


def list_backup_pins(pins: tuple[Pin, ...]) -> list[Pin]:
    """Return the pins of the pending backups, in the order in which they are written."""
    return [pin for pin in pins if pin.name.startswith(BACKUP_PREFIX)]


def find_backup_pin(pins: tuple[Pin, ...]) -> Pin | None:
    """Return the pin of the oldest pending backup, if there is one."""
    return next(iter(list_backup_pins(pins)), None)


def check_pin_capacity(record: JobRecord, name: str, reader: str | None) -> None:
    """Raise InputError unless the pin `name` of `reader` may be added to `record`.

    Origin pins, readers' pins and the owner's are counted apart, so that none displace another
    kind. Kept steps and backups have their own limits.
    """

    def get_kind(name: str, reader: str | None) -> str:
        if name.startswith(ORIGIN_PIN_PREFIX):
            return "pins for resumed jobs"
        return "pins" if reader is None else "pins of other users"

    kind = get_kind(name, reader)
    others = [
        pin
        for pin in record.pins
        if pin.name != name and get_kind(pin.name, pin.reader) == kind
        if not pin.name.startswith((KEPT_PREFIX, LISTED_PREFIX, BACKUP_PREFIX))
    ]
    if reader is not None and sum(pin.reader == reader for pin in others) >= MAX_READER_PIN_COUNT:
        raise InputError(
            f"user {reader} has the maximum of {MAX_READER_PIN_COUNT} pins on job {record.job_id}"
        )
    if len(others) >= MAX_PIN_COUNT:
        raise InputError(f"job {record.job_id} has the maximum of {MAX_PIN_COUNT} {kind}")


def add_pin(
    record: JobRecord,
    name: str,
    step: int | None,
    lifetime_seconds: float | None,
    digest: str | None = None,
    reader: str | None = None,
) -> tuple[Pin, ...]:
    """Return the record's pins with `name` on `step`, which must have `digest` if given.

    Without a `step`, an existing pin keeps its step and a new one takes the latest.
    """
    others = tuple(pin for pin in record.pins if pin.name != name)
    check_pin_capacity(record, name, reader)
    if step is None:
        step = next((pin.stored.step for pin in record.pins if pin.name == name), record.step)
    checkpoints = record.list_checkpoints()
    stored = record.find_checkpoint(step, digest)
    if not checkpoints:
        raise InputError(f"job {record.job_id} has no committed step")
    if stored is None and record.find_checkpoint(step):
        raise InputError(describe_other_digest(record.job_id, step, digest))
    if stored is None:
        steps = sorted({item.step for item in checkpoints})
        raise InputError(f"step {step} of job {record.job_id} is not stored; stored steps: {steps}")
    return (*others, Pin(name, stored, lifetime_seconds, reader))


def describe_other_digest(job_id: str, step: int, origin_digest: str | None) -> str:
    """Return why a job with `origin_digest` cannot start from the stored `step` of `job_id`."""
    return (
        f"step {step} of job {job_id} has other weights than the resumed job was submitted with "
        f"(origin_digest {origin_digest})"
    )


class PinTimers:
    """Times pins on the monotonic clock. A new controller gives each pin its whole lifetime."""

    def __init__(self) -> None:
        self._renewed_at: dict[str, float] = {}

    def renew_pin(self, name: str, now: float) -> None:
        """Start the lifetime of the pin `name` again."""
        self._renewed_at[name] = now

    def remove_expired_pins(self, pins: tuple[Pin, ...], now: float) -> tuple[Pin, ...]:
        """Return the pins that have not expired at `now`."""
        renewed_at = {p.name: self._renewed_at.get(p.name, now) for p in pins}
        self._renewed_at = renewed_at
        return tuple(
            pin
            for pin in pins
            if pin.lifetime_seconds is None or now - renewed_at[pin.name] < pin.lifetime_seconds
        )
