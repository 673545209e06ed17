"""Continues the unfinished jobs of earlier timelines as new jobs.

Every decision follows from the records, so a failover repeats it.
"""

from msgspec.structs import replace

from soapstone.controller.archive.archiver import Archiver
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.job.sealing import (
    SEALED_REASON,
    adopt_confirmed_step,
    is_settled,
    seal_job,
)
from soapstone.controller.records.ancestry import extend_ancestors
from soapstone.controller.replication.retention import ORIGIN_PIN_PREFIX
from soapstone.controller.resident.job_queue import JobQueue
from soapstone.controller.resident.table import JobTable
from soapstone.protocol.identity import list_later_ids, replace_timeline
from soapstone.protocol.record import JobRecord, Origin, Pin
from soapstone.protocol.specification_blobs import compress_specification


class Succession:
    """Creates the successors of sealed jobs, and finds the newest job of each line."""

    def __init__(self, table: JobTable, archive: Archiver, queue: JobQueue) -> None:
        self._table = table
        self._archive = archive
        self._queue = queue

    def list_successors(self) -> dict[str, str] | None:
        """Return the successor's id of each resident sealed job, or None until they exist."""
        sealed = [machine for machine in self._table.jobs.values() if machine.context.is_sealed]
        if not all(map(is_settled, sealed)):
            return None
        records = (machine.record for machine in sealed)
        return {item.job_id: item.successor_job_id for item in records if item.successor_job_id}

    def find_newest_id(self, base_id: str) -> str | None:
        """Return the id of the newest job with the idempotency key of `base_id`, or a new id.

        Return None while the archive is being read.
        """
        if self._table.timeline == 0:
            return base_id
        for job_id in reversed([base_id, *list_later_ids(self._queue.registry.timelines, base_id)]):
            if not self._archive.load_job(job_id):
                return None
            if job_id in self._table:
                return job_id
        return replace_timeline(base_id, self._table.timeline)

    def advance_sealed_job(self, machine: JobMachine) -> None:
        """Update the sealed job from its stores, and create its successor if that is due."""
        seal_job(machine)
        replicas = machine.replicas
        if machine.is_active or not (replicas.is_surveyed and replicas.survey.is_complete):
            return
        adopt_confirmed_step(machine)
        if not machine.record.is_successor_due:
            return
        for job_id in list_later_ids(self._queue.registry.timelines, machine.record.job_id):
            if not self._archive.load_job(job_id):
                return
            if writer := self._table.get_writer(job_id):
                if writer.confirmed is not None:
                    reason = f"{SEALED_REASON}; job {job_id} continues it"
                    machine.writer.update(
                        is_successor_due=False, successor_job_id=job_id, reason=reason
                    )
                return
        self._create_successor(machine)

    def _create_successor(self, machine: JobMachine) -> None:
        """Pin the newest complete step, and once that pin is confirmed, start a job from it."""
        record = machine.record
        job_id = replace_timeline(record.job_id, self._table.timeline)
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
                ancestors=extend_ancestors(record, stored.step, self._queue.registry.cluster_id),
            )
        self._table.add_job(successor, {successor.specification_id: blob}, is_new=True)
        self._table.jobs[job_id].parent.pin_origin()
        self._table.jobs[job_id].writer.flush()
