"""Reconciles a job's record with what the stores report."""

from typing import TYPE_CHECKING

from msgspec.structs import replace

from soapstone.controller.job.commit import commit_step
from soapstone.controller.job.fault_kinds import Fault
from soapstone.controller.job.phases import JobPhase, Restart, get_initial_phase
from soapstone.controller.replication.backup_schedule import schedule_backup
from soapstone.controller.restore.evidence import RollbackCause
from soapstone.controller.restore.manifests import (
    describes_job,
    is_unknown,
    locate_checkpoint,
    protect_steps,
)
from soapstone.protocol import messages
from soapstone.protocol.checkpoint import Checkpoint, StateKey
from soapstone.protocol.ranges import build_ranges
from soapstone.protocol.skip_steps import list_skipped_steps

if TYPE_CHECKING:
    from soapstone.controller.job.machine import JobMachine


def reconcile_inventory(
    machine: "JobMachine", name: str, inventory: messages.Inventory
) -> Restart | None:
    """Count the copies in the `inventory` of node `name`, and catch up if the record is behind."""
    replicas = machine.replicas
    confirmed = inventory.confirmed or inventory.prepared
    if not replicas.survey.handle_inventory(name, inventory):
        return None
    if confirmed is not None and confirmed.job_hash != machine.job_hash:
        if machine.record.state == "failed":
            return None
        return Restart("failed", f"node {name} stores a different job under this job's id")
    restart = adopt_inventory(machine, name, inventory)
    if restart is None:
        replicas.manifests.add_store(name, inventory.manifest_version)
    return restart


def adopt_inventory(
    machine: "JobMachine", name: str, inventory: messages.Inventory
) -> Restart | None:
    """Add to the record what only the store of node `name` knows, if anything."""
    replicas = machine.replicas
    manifest = inventory.manifest
    previous_step = machine.record.step
    if (
        manifest
        and is_unknown(manifest, machine.record)
        and describes_job(manifest, machine.job_hash)
    ):
        replicas.adopt_manifest(manifest)
    elif not replicas.is_behind(inventory):
        return None
    step = machine.record.step
    replicas.adopt_checkpoint(inventory.confirmed)
    if machine.record.step > step:
        schedule_backup(machine.writer, machine.job, has_disk=True)
        if inventory.manifest_version is None:
            protect_steps(machine.writer, step + 1, machine.record.step)
    record = machine.record
    if record.step > previous_step:
        machine.context.rollback.reporting_nodes.add(name)
    floor = inventory.store_generation
    if record.wrong_step is not None:
        return Restart(record.state, record.reason, floor)
    if record.step == record.last_step and not record.is_recomputing:
        return Restart("finished", None, floor)
    if get_initial_phase(record) is JobPhase.PREPARING:
        return Restart("starting", f"catching up with the store of node {name}", floor)
    return Restart(record.state, record.reason, floor)


def adopt_prepared_step(machine: "JobMachine") -> Restart | None:
    """After a rollback, commit the step whose commit clients may have seen, and no store has."""
    replicas = machine.replicas
    record = machine.record
    if not machine.context.rollback.may_lack_commit or replicas.is_verified:
        return None
    is_stopped = not machine.is_active or (record.recomputation and record.recomputation.previous)
    if is_stopped or not replicas.survey.is_complete:
        return None
    for key, checkpoint in sorted(replicas.survey.prepared.items(), reverse=True):
        skipped_steps = list_skipped_steps(machine.job, key.step)
        is_current = checkpoint.row.metrics.is_skipped == (key.step in skipped_steps)
        is_current &= not _is_rejected(machine, checkpoint)
        if key.step == record.step + 1 and is_current and replicas.survey.is_available(checkpoint):
            checkpoint = replace(checkpoint, skip_steps=build_ranges(skipped_steps))
            stored = locate_checkpoint(machine.writer, checkpoint)
            commit_step(machine.context, machine.job, stored, has_disk=True)
            replicas.is_adopting = True
            if key.step == record.last_step and not record.is_recomputing:
                return Restart("finished", None)
            return Restart("starting", "catching up with the stores")
    return None


def _is_rejected(machine: "JobMachine", checkpoint: Checkpoint) -> bool:
    """Return whether the metadata has a quarantine that began after `checkpoint` was prepared.

    Without proof of a rollback, it would then also have the commit, if there had been one.
    """
    quarantines = machine.context.membership.quarantines.values()
    is_later = any(item.started_at >= checkpoint.row.committed_at for item in quarantines)
    return is_later and machine.context.rollback.cause is not RollbackCause.ROLLBACK


def reconcile_loss(machine: "JobMachine", name: str, holding: messages.Holding) -> None:
    """Stop counting a copy of node `name`, and end a run whose uncommitted step it belongs to."""
    machine.replicas.survey.remove_holding(name, holding)
    run = machine.run
    if run is not None and holding.key > StateKey(machine.record.step, run.generation):
        run.report_fault(Fault("store", f"node {name} lost step {holding.key.step}", (name,)))
