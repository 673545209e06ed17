"""Seals the jobs of earlier timelines, and continues the unfinished ones as new jobs.

The metadata may lack later steps and commands of a sealed job. So it never trains, and only
`delete` removes its files. Every decision follows from the records, so a failover repeats it.
"""

from typing import TYPE_CHECKING

from msgspec.structs import replace

from soapstone.controller.job.machine import JobMachine
from soapstone.controller.records.ancestry import extend_ancestors
from soapstone.controller.records.lost_blobs import locate_checkpoint
from soapstone.controller.replication.retention import ORIGIN_PIN_PREFIX
from soapstone.protocol.identity import get_timeline, replace_timeline
from soapstone.protocol.record import FINAL_STATES, JobRecord, Origin, Pin
from soapstone.protocol.specification_blobs import compress_specification

if TYPE_CHECKING:
    from soapstone.controller.coordination.coordinator import Coordinator

SEALED_REASON = "sealed by `recover --accept-loss`"


def list_later_ids(coordinator: "Coordinator", job_id: str) -> list[str]:
    """Return the ids that the successors of `job_id` would have, oldest first."""
    timelines = coordinator.queue.registry.timelines
    own_timeline = get_timeline(job_id)
    start = timelines.index(own_timeline) + 1 if own_timeline in timelines else 0
    return [replace_timeline(job_id, timeline) for timeline in timelines[start:]]


def find_newest_id(coordinator: "Coordinator", base_id: str) -> str | None:
    """Return the id of the newest job with the idempotency key of `base_id`, or that of a new one.

    Return None while the archive is being read.
    """
    if coordinator.timeline == 0:
        return base_id
    for job_id in reversed([base_id, *list_later_ids(coordinator, base_id)]):
        if not coordinator.archive.load_job(job_id):
            return None
        if job_id in coordinator.jobs or job_id in coordinator.deleted:
            return job_id
    return replace_timeline(base_id, coordinator.timeline)


def seal_job(machine: JobMachine) -> None:
    """End a job of an earlier timeline, unless it has ended."""
    record = machine.record
    if record.visible_state not in FINAL_STATES:
        if record.is_recomputing:
            machine.writer.update(is_verification_due=machine.recomputer.current.is_automatic)
            machine.recomputer.finish(SEALED_REASON, is_cancelled=True)
        if record.step == record.last_step:
            machine.restart("finished", None)
        else:
            machine.restart("cancelled", SEALED_REASON)
            machine.writer.update(is_successor_due=record.successor_job_id is None)


def advance_sealed_job(coordinator: "Coordinator", machine: JobMachine) -> None:
    """Bring the sealed job up to date with its stores, and create its successor if that is due."""
    seal_job(machine)
    replicas = machine.replicas
    if machine.is_active or not (replicas.is_surveyed and replicas.survey.is_complete):
        return
    _adopt_confirmed_step(machine)
    if not machine.record.is_successor_due:
        return
    for job_id in list_later_ids(coordinator, machine.record.job_id):
        if not coordinator.archive.load_job(job_id):
            return
        successor = coordinator.jobs.get(job_id)
        if writer := successor.writer if successor else coordinator.deleted.get(job_id):
            if writer.confirmed is not None:
                reason = f"{SEALED_REASON}; job {job_id} continues it"
                machine.writer.update(
                    is_successor_due=False, successor_job_id=job_id, reason=reason
                )
            return
    _create_successor(coordinator, machine)


def is_settled(machine: JobMachine) -> bool:
    """Return whether the sealed job has its successor, needs none, or waits for lost chunks."""
    if not machine.writer.is_idle:
        return False
    is_waiting = machine.replicas.is_surveyed and machine.record.reason != SEALED_REASON
    return not machine.record.is_successor_due or is_waiting


def _adopt_confirmed_step(machine: JobMachine) -> None:
    """Advance the record to the newest complete step that a store knows to be committed."""
    record = machine.record
    survey = machine.replicas.survey
    later = [
        checkpoint
        for checkpoint in survey.confirmed.values()
        if checkpoint.key.step > record.step and checkpoint.job_hash == machine.job_hash
        if survey.is_available(checkpoint)
    ]
    if not later or record.wrong_step is not None:
        return
    checkpoint = max(later, key=lambda item: item.key)
    # A quarantine that began after the previous step may concern the adopted ones.
    since = record.latest.checkpoint.row.committed_at if record.latest else record.submitted_at
    machine.writer.append_row(checkpoint.row)
    machine.writer.update(
        latest=locate_checkpoint(machine.writer, checkpoint),
        quarantine_ids=tuple(item for item in record.quarantine_ids if item[1] < since),
        unrelated_quarantines=tuple(
            item for item in record.unrelated_quarantines if item[1] < since
        ),
    )
    if checkpoint.key.step == record.last_step:
        machine.writer.update(state="finished", reason=None, is_held=False, is_successor_due=False)


def _create_successor(coordinator: "Coordinator", machine: JobMachine) -> None:
    """Pin the newest complete step, and once that pin is confirmed, start a job from it."""
    record = machine.record
    job_id = replace_timeline(record.job_id, coordinator.timeline)
    pin_name = ORIGIN_PIN_PREFIX + job_id
    stored = next((pin.stored for pin in record.pins if pin.name == pin_name), None)
    if stored is None and record.latest is not None:
        survey = machine.replicas.survey
        kept = replace(record, pins=tuple(record.list_lasting_pins())).list_checkpoints()
        complete = [item for item in kept if survey.is_available(item.checkpoint)]
        if complete:
            pins = (*record.pins, Pin(pin_name, complete[0]))
            machine.writer.update(pins=pins, reason=SEALED_REASON)
        else:
            missing = survey.describe_missing(record.latest)
            remedy = "A new job continues it once a holder returns, or after `rebuild`"
            machine.writer.update(reason=f"{SEALED_REASON}; {missing}. {remedy}")
        return
    if not machine.writer.is_idle:
        return
    blob = compress_specification(machine.specification)
    successor = JobRecord(
        job_id=job_id,
        name=record.name,
        submitted_at=record.submitted_at,  # It keeps its position in the queue.
        start_step=record.start_step,
        last_step=record.last_step,
        specification_id=machine.writer.add_blob(blob),
        user=record.user,
        account_id=record.account_id,
        sizing=record.sizing,
        submission_hash=record.submission_hash,
        origin=record.origin,
        origin_digest=record.origin_digest,
        ancestors=record.ancestors,
        state="paused" if record.is_held else "queued",
        reason="paused by a user" if record.is_held else "waiting for nodes",
        is_held=record.is_held,
        used_seconds=record.used_seconds,
    )
    if stored is not None:
        successor = replace(
            successor,
            start_step=stored.step,
            origin=Origin(record.job_id, stored.step),
            origin_digest=stored.checkpoint.row.digest,
            ancestors=extend_ancestors(record, stored.step, coordinator.membership.cluster_id),
        )
    coordinator.add_job(successor, {successor.specification_id: blob}, is_new=True)
    coordinator.jobs[job_id].startup.pin_origin()
    coordinator.jobs[job_id].writer.flush()
