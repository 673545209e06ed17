"""What the API reports about one job."""

import posixpath
from collections.abc import Mapping

from soapstone.controller.backups.backup_schedule import list_missing_steps
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.job.throughput import ThroughputSums, estimate_remaining_seconds
from soapstone.controller.records.specification import decode_blob
from soapstone.controller.replication.placement import COPY_COUNT
from soapstone.controller.replication.retention import find_backup_pin
from soapstone.data.roots import is_url
from soapstone.protocol import api
from soapstone.protocol.record import FINAL_STATES, JobRecord, JobState, StoredCheckpoint
from soapstone.protocol.registry import Quarantine
from soapstone.spec.job import Job

MAX_OVERRIDE_LENGTH = 80
MAX_OVERRIDE_COUNT = 16


def is_served(machine: JobMachine) -> bool:
    """Return whether the job's record may be shown.

    A new controller first gives the stores time to report, so that it counts their copies.
    """
    context = machine.context
    started_at = max(machine.created_at, context.membership.started_at)
    elapsed_seconds = context.environment.get_time() - started_at
    is_overdue = elapsed_seconds > context.timeouts.silence_seconds
    return machine.replicas.is_surveyed or is_overdue


def build_job_status(record: JobRecord, machine: JobMachine) -> api.JobStatus:
    """Describe a job from a `record` that the metadata store has confirmed.

    The controller's memory (`machine`) supplies only figures that promise nothing.
    """
    row = record.latest.checkpoint.row if record.latest else None
    run = machine.run
    latest = machine.record.latest
    recent = (
        ThroughputSums(1, row.step_seconds, row.metrics.target_tokens) if row else ThroughputSums()
    )
    if record.state in FINAL_STATES and record.trained_seconds:
        recent = ThroughputSums(
            record.step - record.start_step, record.trained_seconds, record.trained_tokens
        )
    backup_pin = find_backup_pin(record.pins)
    inherited = record.inherited_suspicion
    suspect_bounds = (*(record.suspect_steps or ()), *(inherited.steps if inherited else ()))
    if record.is_recomputing:  # It trains nothing meanwhile.
        recent = ThroughputSums()
    state = record.visible_state
    reason = record.reason
    log_problem = machine.context.membership.log_problem
    copy_count = _count_copies(machine, latest) if latest else None
    if log_problem is not None and state in ("queued", "starting", "running"):
        state = get_shown_state(record, log_problem)
        reason = log_problem
        if copy_count == 0:
            reason += ". Absent nodes have the job's only copies; without them it needs `rebuild`"
    if machine.is_active and machine.policy.avoidance.unlinked_names:
        link_problem = machine.context.membership.describe_failed_links()
        reason = "; ".join(filter(None, (reason, link_problem))) or None
    if state == "running" and (slow_nodes := machine.policy.avoidance.describe_slow_nodes()):
        reason = "; ".join(filter(None, (reason, slow_nodes)))
    priority = 0
    overrides: tuple[str, ...] = ()
    remaining_seconds = backup_url = weight_directories = None
    with machine.isolate_errors():
        job = machine.settings
        if record.specification_id != machine.record.specification_id:  # An update is pending.
            job = decode_blob(machine.writer.blobs, record.specification_id).job
        priority = job.resources.priority
        overrides = _list_overrides(job)
        backup_url = None if state in FINAL_STATES else job.checkpoint.backup_url
        weight_directories = _list_weight_directories(job)
        if row is not None and state == "running" and not record.is_recomputing:
            if run is not None:
                interval = job.validate_every if job.validation else None
                recent = run.throughput.sum_recent_steps(interval or 1) or recent
            remaining_seconds = estimate_remaining_seconds(job, record, recent)
    return api.JobStatus(
        job_id=record.job_id,
        name=record.name,
        user=record.user,
        priority=priority,
        state=state,
        reason=reason,
        is_input_error=record.is_input_error,
        submitted_at=record.submitted_at,
        ended_at=record.ended_at,
        generation=record.generation,
        start_step=record.start_step,
        step=record.step,
        last_step=record.last_step,
        step_fraction=run.get_step_fraction(record.step + 1) if run else 0.0,
        latest=row,
        loss=row.metrics.loss if row else None,
        tokens_per_second=recent.target_tokens / recent.seconds if recent.seconds > 0 else None,
        remaining_seconds=remaining_seconds,
        profile=run.profile if run and state == "running" else None,
        validation_loss=record.validation_loss,
        loss_spike=record.loss_spike,
        overrides=overrides,
        backup_url=backup_url,
        initial_weight_directories=weight_directories,
        shared_with=tuple(owner.partition("#")[0] for owner in record.readers),
        plan_id=record.plan_id,
        nodes=run.outline.nodes if run else (),
        pending_backup_step=backup_pin.stored.step if backup_pin else None,
        backup_error=machine.backups.error,
        is_held=record.is_held,
        missing_backup_count=record.missing_backups.count,
        missing_backup_steps=list_missing_steps(record.missing_backups),
        kept_copy_counts=count_kept_copies(machine),
        quarantines=select_quarantines(
            machine.context.membership.quarantines, record.job_id, record.quarantine_ids
        ),
        recomputation=record.recomputation,
        recomputation_state=record.state if record.is_recomputing else None,
        wrong_step=record.wrong_step,
        suspect_steps=(min(suspect_bounds), max(suspect_bounds)) if suspect_bounds else None,
        is_awaiting_verification=record.is_awaiting_verification
        or (inherited is not None and inherited.is_awaiting_verification),
        inherited_suspicion=inherited,
        successor_job_id=record.successor_job_id,
        recovery_count=record.recovery_count,
        moved_bytes=machine.moved_bytes,
        peak_memory_bytes=max(record.peak_memory_bytes, run.peak_memory_bytes if run else 0),
        copy_count=copy_count,
        are_copies_counted=latest is None or machine.replicas.survey.has_all_answers,
    )


def get_shown_state(record: JobRecord, log_problem: str | None) -> JobState:
    """Return the job's state. A `log_problem` pauses it, which no write can record."""
    is_blocked = log_problem is not None and record.plan_id is not None
    is_active = record.visible_state in ("starting", "running")
    return "paused" if is_blocked and is_active else record.visible_state


def _count_copies(machine: JobMachine, stored: StoredCheckpoint) -> int | None:
    """Return the number of copies of `stored`, or None if they are not counted yet.

    No store is asked while the log is blocked. The recorded holders can then show a lack of copies.
    """
    survey = machine.replicas.survey
    if survey.are_copies_counted:
        return survey.count_copies(stored.checkpoint)
    if machine.context.membership.log_problem is None:
        return None
    count = None
    with machine.isolate_errors():
        count = survey.count_recorded_copies(stored)
    return count if count in range(COPY_COUNT) else None


def _list_weight_directories(job: Job) -> tuple[str, ...]:
    files = job.model.weights if job.initial_state is None else job.initial_state.weights
    return tuple(sorted({posixpath.dirname(file.url) for file in files if not is_url(file.url)}))


def _list_overrides(job: Job) -> tuple[str, ...]:
    """Return the short `--set` arguments, except the name and URLs, which may have credentials."""
    overrides = job.invocation.overrides if job.invocation else ()
    listed = (item for item in overrides if not ("//" in item or item.startswith("name=")))
    return tuple(item for item in listed if len(item) <= MAX_OVERRIDE_LENGTH)[:MAX_OVERRIDE_COUNT]


def select_quarantines(
    quarantines: Mapping[str, Quarantine],
    job_id: str,
    known_ids: tuple[tuple[str, float], ...] = (),
) -> dict[str, Quarantine]:
    """Return those of `quarantines`, which are by node, that make steps of `job_id` suspect."""
    return {
        name: quarantine
        for name, quarantine in quarantines.items()
        if quarantine.find_suspect_steps(job_id) is not None
        or (name, quarantine.started_at) in known_ids
    }


def count_kept_copies(machine: JobMachine) -> dict[int, int]:
    """Return the copy count of each earlier stored step that is known to have too few copies."""
    if not machine.context.membership.has_started():
        return {}
    earlier = reversed(machine.record.list_checkpoints()[1:])
    counts = {stored.step: _count_copies(machine, stored) for stored in earlier}
    return {step: n for step, n in counts.items() if n is not None and n < COPY_COUNT}


def list_checkpoints(
    record: JobRecord, kept_copy_counts: Mapping[int, int] = {}
) -> list[api.CheckpointStatus]:
    """Describe the stored steps of a job, oldest first, except kept ones that have no copy."""
    return [
        api.CheckpointStatus(
            stored.checkpoint.row,
            tuple(
                name
                for pin in record.pins
                if pin.stored.step == stored.step
                for name in (pin.name, *pin.other_names)
            ),
        )
        for stored in reversed(record.list_checkpoints())
        if kept_copy_counts.get(stored.step) != 0
    ]
