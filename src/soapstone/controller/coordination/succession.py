"""Continues the unfinished jobs of earlier timelines as new jobs.

Every decision follows from the records, so a failover repeats it. A successor inherits its
job's whole record except `_OWN_FIELDS`, and waits while a node may yet report a later step.
"""

from msgspec.structs import asdict, replace

from soapstone.controller.archive.archiver import Archiver
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.job.sealing import (
    SEALED_REASON,
    adopt_confirmed_step,
    adopt_verdict,
    is_settled,
    seal_job,
    suspect_unverified_steps,
)
from soapstone.controller.nodes.membership import abbreviate_list
from soapstone.controller.records.ancestry import extend_ancestors
from soapstone.controller.replication.origin_pins import get_origins, replace_origins
from soapstone.controller.resident.job_queue import JobQueue
from soapstone.controller.resident.table import JobTable
from soapstone.protocol.identity import list_later_ids, replace_timeline
from soapstone.protocol.record import JobRecord, Origin
from soapstone.protocol.specification_blobs import compress_specification

# They are about the writes, runs, stored steps and backups of one job id, or about steps that the
# successor has as its ancestor's.
_OWN_FIELDS = frozenset(
    (
        *("sequence", "generation", "controller", "request_ids", "request_count", "events"),
        *("is_input_error", "ended_at", "successor_job_id", "is_successor_due"),
        *("recomputation", "plan_id", "recovery_count", "trained_tokens", "trained_seconds"),
        *("latest", "pins", "protected_generation", "missing_backups", "written_backups"),
        *("loss_spike", "suspect_steps", "is_verification_due"),
        *("quarantine_ids", "unrelated_quarantines", "participation_id", "participation_step"),
    )
)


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
        adopt_verdict(machine)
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
        origins = get_origins(record.pins)
        stored = origins.get(job_id)
        if _wait_for_nodes(machine):
            return
        survey = machine.replicas.survey
        kept = replace(record, pins=tuple(record.list_lasting_pins())).list_checkpoints()
        newest = next((item for item in kept if survey.is_available(item.checkpoint)), None)
        if newest is not None and (stored is None or stored.step < newest.step):
            pins = replace_origins(record.pins, origins | {job_id: newest})
            machine.writer.update(pins=pins, reason=SEALED_REASON)
            suspect_unverified_steps(machine)
            return
        if stored is None and record.latest is not None:
            missing = survey.describe_missing(record.latest)
            remedy = "A new job continues it once a holder returns, or after `rebuild`"
            machine.writer.update(reason=f"{SEALED_REASON}; {missing}. {remedy}")
            return
        if not machine.writer.is_idle:
            return
        blob = compress_specification(machine.specification)
        inherited = {name: item for name, item in asdict(record).items() if name not in _OWN_FIELDS}
        successor = replace(
            JobRecord(**inherited),  # Its `submitted_at` keeps its position in the queue.
            job_id=job_id,
            specification_id=machine.writer.add_blob(blob),
            state="paused" if record.is_held else "queued",
            reason="paused by a user" if record.is_held else "waiting for nodes",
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


def _wait_for_nodes(machine: JobMachine) -> bool:
    """Return whether a node may yet report a later step, and name the nodes that take long.

    One that is known to run has `startup_seconds`. A holder that may be starting has as long as
    any node has to find a new controller.
    """
    context = machine.context
    membership = context.membership
    survey = machine.replicas.survey
    names = survey.unanswered | (membership.witness_sessions - membership.members.keys())
    elapsed_seconds = context.environment.get_time() - membership.started_at
    if names and elapsed_seconds < context.timeouts.startup_seconds:
        if elapsed_seconds > 3 * context.timeouts.silence_seconds:
            reason = f"waiting for the stores of {abbreviate_list(sorted(names))}"
            machine.writer.update(reason=f"{SEALED_REASON}; {reason}")
        return True
    latest = machine.record.latest
    is_incomplete = latest is not None and not survey.is_available(latest.checkpoint)
    return is_incomplete and membership.is_awaiting_handover()
