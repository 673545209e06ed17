"""Storage quotas, the disk check, and the refusal of jobs that can never run."""

from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import replace

from soapstone.controller.environment import PlanOutline
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.nodes.disk_account import DiskDemand
from soapstone.controller.replication import retention
from soapstone.controller.replication.placement import COPY_COUNT
from soapstone.protocol.record import FINAL_STATES, PROGRESS_PIN, JobRecord, Sizing
from soapstone.protocol.registry import Limits, Registry
from soapstone.spec import checkpoint_steps
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job
from soapstone.spec.units import format_bytes

# The committed step, and the one that is being written.
LIVE_STEP_COUNT = 2
MAX_UNFINISHED_JOBS = 1000

_UNCHARGED_PREFIXES = (
    retention.BACKUP_PREFIX,
    retention.ORIGIN_PIN_PREFIX,
    retention.RECENT_PREFIX,
    retention.SPIKE_PREFIX,
)
_SNAPSHOT_PREFIXES = (retention.KEPT_PREFIX, retention.LISTED_PREFIX)


def count_stored_bytes(machine: JobMachine) -> int:
    """Return the disk space of both copies of the job's committed and pinned steps.

    A redo log counts at its longest. Lasting steps are full snapshots, and have none. A step that
    only the controller or a reader has pinned does not count: no admission has, and the owner
    cannot release it.
    """
    record = machine.record
    pins = [pin for pin in record.pins if not (pin.reader or _is_uncharged(pin.name))]
    snapshot_steps = {pin.stored.step for pin in pins if pin.name.startswith(_SNAPSHOT_PREFIXES)}
    checkpoints = replace(record, pins=tuple(pins)).list_checkpoints()
    byte_count = 0
    with machine.isolate_errors():
        sizes = _get_sizes(machine)
        log_count = sum(
            not checkpoint_steps.is_checkpoint_step(machine.settings, item.step)
            for item in checkpoints
            if item.step not in snapshot_steps
        )
        byte_count = len(checkpoints) * sizes.state_bytes + log_count * sizes.log_bytes
    return COPY_COUNT * byte_count


def count_peak_bytes(job: Job, sizes: Sizing | PlanOutline, record: JobRecord | None = None) -> int:
    """Return the disk space that `job` needs with its log and all checkpoints that it keeps.

    Those in its `record` may stem from other settings.
    """
    settings = job.checkpoint
    interval = checkpoint_steps.get_kept_interval(job)
    step, pins = (record.step, record.pins) if record else (job.start_step, ())
    stored_count = sum(pin.name.startswith(retention.KEPT_PREFIX) for pin in pins)
    limit = retention.MAX_KEPT_COUNT if settings.keep_every else checkpoint_steps.DEFAULT_KEPT_COUNT
    limit = max(limit, stored_count)
    if settings.keep_latest is not None:
        limit = min(settings.keep_latest, retention.MAX_KEPT_COUNT)
    later_count = max(0, (job.last_step - 1) // interval - step // interval)
    listed_steps = {pin.stored.step for pin in pins if pin.name.startswith(retention.LISTED_PREFIX)}
    listed_steps.update(s for s in settings.keep_steps if job.start_step < s < job.last_step)
    return _count_running_bytes(sizes, min(limit, stored_count + later_count) + len(listed_steps))


def check_limits(
    job: Job,
    sizing: Sizing | None,
    user: str,
    limits: Limits,
    others: Sequence[JobMachine],
    archived_bytes: int,
    machine: JobMachine | None = None,
) -> None:
    """Raise InputError if `job` exceeds a quota of `user`.

    The user's other jobs are `others`, and archived ones that store `archived_bytes`. A job that
    is updated or resumed has a `machine`. An unfinished one may keep the storage that it claims.
    """
    min_nodes = max(job.resources.min_nodes or 1, sizing.min_nodes if sizing else 1)
    if limits.node_quota is not None and min_nodes > limits.node_quota:
        raise InputError(
            f"job {job.name!r} needs {min_nodes} nodes, but the node quota of user {user} is "
            f"{limits.node_quota}"
        )
    if sum(other.record.state not in FINAL_STATES for other in others) >= MAX_UNFINISHED_JOBS:
        raise InputError(f"user {user} has the maximum of {MAX_UNFINISHED_JOBS} unfinished jobs")
    if limits.storage_quota_bytes is None or sizing is None:
        return
    needed_bytes = count_peak_bytes(job, sizing, machine.record if machine else None)
    if machine is not None and machine.record.visible_state not in FINAL_STATES:
        previous_sizes = machine.record.sizing or _get_sizes(machine)
        if needed_bytes <= count_peak_bytes(machine.settings, previous_sizes, machine.record):
            return
    used_bytes = archived_bytes + sum(map(_count_claimed_bytes, others))
    if used_bytes + needed_bytes > limits.storage_quota_bytes:
        raise InputError(
            f"job {job.name!r} needs {format_bytes(needed_bytes)} of storage, and the other jobs "
            f"of user {user} take {format_bytes(used_bytes)} of the quota of "
            f"{format_bytes(limits.storage_quota_bytes)}; delete jobs, or lower "
            "checkpoint.keep_latest"
        )


def find_exceeded_quotas(
    machines: Iterable[JobMachine], archived_bytes: Mapping[str, int], registry: Registry
) -> dict[str, str]:
    """Return, by user, why no job of a user who stores more than the quota may run."""
    stored_bytes = Counter(archived_bytes)
    for machine in machines:
        if machine.record.latest is None:
            continue
        user = registry.get_charged_user(machine.record.owner)
        if registry.get_limits(user).storage_quota_bytes is not None:
            stored_bytes[user] += count_stored_bytes(machine)
    return {
        user: f"user {user} stores more than the quota of {format_bytes(quota)}; delete jobs"
        for user, byte_count in stored_bytes.items()
        if (quota := registry.get_limits(user).storage_quota_bytes) is not None
        if byte_count > quota
    }


def check_disk_growth(machine: JobMachine, job: Job, others: Iterable[JobMachine]) -> None:
    """Raise InputError if the update to `job` claims disk space that admitted `others` have."""
    needed_bytes = compute_disk_demand(machine, job).unwritten_bytes
    previous = compute_disk_demand(machine)
    disks = machine.context.disks
    has_disks = bool(machine.context.membership.list_writable())
    if not (has_disks and previous.has_started) or needed_bytes <= previous.unwritten_bytes:
        return
    demands = (compute_disk_demand(other) for other in others if other.queue_view.needs_nodes)
    claimed_bytes = sum(demand.unwritten_bytes for demand in demands if disks.is_admitted(demand))
    free_bytes = disks.count_claimable_bytes()
    if claimed_bytes and needed_bytes > free_bytes - claimed_bytes:
        raise InputError(
            f"job {job.name!r} would need {format_bytes(needed_bytes)} more disk space, and other "
            f"jobs have claimed {format_bytes(claimed_bytes)} of the free "
            f"{format_bytes(free_bytes)}; lower checkpoint.keep_latest"
        )


def compute_disk_demand(machine: JobMachine, job: Job | None = None) -> DiskDemand:
    """Return the disk space that an active job needs beyond what it stores, or would as `job`."""
    job = job or machine.settings
    sizes = _get_sizes(machine)
    required_count = checkpoint_steps.count_required_checkpoints(job)
    needed_bytes = min(_count_running_bytes(sizes, required_count), count_peak_bytes(job, sizes))
    is_interrupted = machine.record.latest is not None and machine.record.state != "queued"
    return DiskDemand(
        machine.record.job_id,
        unwritten_bytes=max(0, needed_bytes - count_stored_bytes(machine)),
        has_started=machine.run is not None or machine.record.latest is not None,
        has_nodes=bool(machine.queue_view.held_nodes) or is_interrupted,
    )


def _is_uncharged(pin_name: str) -> bool:
    return pin_name == PROGRESS_PIN or pin_name.startswith(_UNCHARGED_PREFIXES)


def _count_running_bytes(sizes: Sizing | PlanOutline, kept_count: int) -> int:
    return COPY_COUNT * (sizes.state_bytes * (LIVE_STEP_COUNT + kept_count) + sizes.log_bytes)


def _get_sizes(machine: JobMachine) -> Sizing | PlanOutline:
    if machine.plans.current is not None:
        return machine.plans.current.outline
    return machine.record.sizing or Sizing(1, None, state_bytes=0, step_node_seconds=0.0)


def _count_claimed_bytes(machine: JobMachine) -> int:
    if machine.record.visible_state in FINAL_STATES:
        return count_stored_bytes(machine)
    peak_bytes = count_peak_bytes(machine.settings, _get_sizes(machine), machine.record)
    return max(peak_bytes, count_stored_bytes(machine))
