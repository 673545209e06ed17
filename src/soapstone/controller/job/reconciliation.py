"""Reconciles a job's record with what the stores report."""

from typing import TYPE_CHECKING

from msgspec.structs import replace

from soapstone.controller.job.commit import commit_step
from soapstone.controller.job.fault_kinds import Fault
from soapstone.controller.job.phases import JobPhase, Restart, get_initial_phase
from soapstone.controller.job.suspect_steps import reopen_quarantines
from soapstone.controller.replication.backup_schedule import (
    is_backup_unpinned,
    report_unknown_backups,
    schedule_adopted_backup,
)
from soapstone.controller.replication.retention import pin_adopted_steps
from soapstone.controller.restore.evidence import RollbackCause
from soapstone.controller.restore.lost_history import (
    is_later_branch,
    list_later_checkpoints,
    remove_diverged_steps,
    replace_diverged_rows,
    rewind_record,
)
from soapstone.controller.restore.manifests import (
    describes_job,
    is_unknown,
    lacks_specification,
    locate_checkpoint,
    protect_steps,
)
from soapstone.protocol import messages
from soapstone.protocol.checkpoint import Checkpoint, StateKey
from soapstone.protocol.lineage import INITIAL_LINEAGE
from soapstone.protocol.ranges import build_ranges
from soapstone.protocol.record import JobRecord, Manifest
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
    if inventory.confirmed is not None:
        replicas.add_row_source(name)
    restart = adopt_inventory(machine, name, inventory)
    if restart is None:
        replicas.manifests.add_store(name, inventory.manifest_version)
    return restart


def adopt_inventory(
    machine: "JobMachine", name: str, inventory: messages.Inventory
) -> Restart | None:
    """Add to the record what only the store of node `name` knows, if anything."""
    replicas = machine.replicas
    previous = machine.record
    replicas.note_inventory(inventory)
    machine.context.rollback.check_manifest(name, inventory)
    source = f"the store of node {name}"
    confirmed = inventory.confirmed
    rollback = machine.context.rollback
    may_rewind = rollback.is_strong and rollback.is_awaiting_nodes and not replicas.was_verified
    if confirmed and may_rewind and is_later_branch(confirmed, previous):
        if previous.is_recomputing:
            machine.apply_restart(machine.recomputer.finish("the metadata was restored"))
        rewind_record(machine.writer, confirmed)
        replicas.is_adopting = True
        rollback.reporting_nodes.add(name)
        return _build_restart(machine, source, inventory.store_generation)
    later_checkpoints = list_later_checkpoints(inventory, previous)
    if later_checkpoints and inventory.compared_step not in (None, previous.step):
        # The job has committed a step since the fence. The next one compares that step.
        return _build_restart(machine, source, inventory.store_generation)
    inventory = remove_diverged_steps(inventory, previous)
    manifest = inventory.manifest
    is_new = manifest is not None and _is_adoptable(machine, manifest)
    if manifest and is_new and lacks_specification(manifest, previous):
        is_new = False
        if manifest not in replicas.partial_manifests:
            replicas.partial_manifests.append(manifest)
    if manifest and is_new:
        replicas.adopt_manifest(manifest)
    elif not replicas.is_behind(inventory) and all(
        item.key.generation < previous.generation for item in later_checkpoints
    ):
        return None
    step = machine.record.step
    replicas.adopt_checkpoint(inventory.confirmed)
    replace_diverged_rows(machine.writer, previous, inventory, rollback.min_generation)
    machine.recomputer.digests.discard_page()
    reopen_quarantines(machine, previous, manifest if is_new else None)
    if inventory.confirmed is not None and machine.record.step > step:
        used_seconds = max(machine.record.used_seconds, inventory.confirmed.used_seconds)
        machine.writer.update(used_seconds=used_seconds)
        machine.writer.update(pins=pin_adopted_steps(machine.job, machine.record, step))
        schedule_adopted_backup(machine.writer, machine.job)
        if inventory.manifest_version is None:
            protect_steps(machine.writer, step + 1, machine.record.step)
            report_unknown_backups(machine.writer, machine.job, step)
    _check_missing_backups(machine, previous, manifest if is_new else None)
    if machine.record.step > previous.step or machine.record.lineage != previous.lineage:
        machine.context.rollback.reporting_nodes.add(name)
    return _build_restart(machine, source, inventory.store_generation)


def adopt_remaining_changes(machine: "JobMachine") -> Restart | None:
    """Adopt what another store might have superseded. Call it once enough stores have answered."""
    manifests = machine.replicas.partial_manifests
    restart = None
    while manifests:
        if _is_adoptable(machine, manifest := manifests.pop()):
            previous = machine.record
            machine.replicas.adopt_manifest(manifest)
            reopen_quarantines(machine, previous, manifest)
            restart = _build_restart(machine, "the stores", 0)
    return _adopt_prepared_step(machine) or restart


def _check_missing_backups(
    machine: "JobMachine", previous: JobRecord, manifest: Manifest | None
) -> None:
    """Look for missing backups that either of two merged records may have written.

    The check is part of a backup, so a job at its last step repeats that step's,
    unless a user has unpinned it.
    """
    record = machine.record
    if manifest is None:
        is_uncertain = record.missing_backups != previous.missing_backups
    else:
        is_uncertain = not previous.is_ancestor_of(manifest.record.lineage)
        is_uncertain &= manifest.record.missing_backups != previous.missing_backups
    if is_uncertain and record.missing_backups.count:
        machine.backups.schedule_check()
        finished_record = previous if previous.step == record.step else record
        if record.step == record.last_step and not is_backup_unpinned(finished_record, record.step):
            schedule_adopted_backup(machine.writer, machine.job)


def _is_adoptable(machine: "JobMachine", manifest: Manifest) -> bool:
    """Metadata version 1 added no versions, and its manifests were written after the upgrade."""
    record = machine.record
    is_lost = machine.writer.confirmed is None or machine.context.rollback.is_strong
    is_unversioned = record.lineage == manifest.record.lineage == INITIAL_LINEAGE
    is_first = not (machine.replicas.has_adopted_manifest or machine.replicas.is_verified)
    is_new = is_unknown(manifest, record) or (is_lost and is_unversioned and is_first)
    return is_new and describes_job(manifest, machine.job_hash)


def _build_restart(machine: "JobMachine", source: str, floor: int) -> Restart:
    """Return the restart into the state that the record has adopted from `source`."""
    record = machine.record
    if record.wrong_step is not None:
        return Restart(record.state, record.reason, floor)
    if record.step == record.last_step and not record.is_recomputing:
        machine.writer.update(is_held=False)
        return Restart("finished", None, floor)
    if get_initial_phase(record) is JobPhase.PREPARING:
        return Restart("starting", f"catching up with {source}", floor)
    return Restart(record.state, record.reason, floor)


def _adopt_prepared_step(machine: "JobMachine") -> Restart | None:
    """After a rollback, commit the step whose commit clients may have seen, and no store has."""
    replicas = machine.replicas
    record = machine.record
    if not machine.context.rollback.may_lack_commit or replicas.is_verified:
        return None
    is_active = get_initial_phase(record) is JobPhase.PREPARING
    if not is_active or (record.recomputation and record.recomputation.previous):
        return None
    for key, checkpoint in sorted(replicas.survey.prepared.items(), reverse=True):
        skipped_steps = list_skipped_steps(machine.job, key.step)
        is_listed = key.step in skipped_steps  # A step without samples is skipped, but not listed.
        is_current = checkpoint.row.metrics.is_skipped if is_listed else not checkpoint.skip_steps
        is_current &= not _is_rejected(machine, checkpoint)
        is_current &= not (record.latest and record.latest.checkpoint.supersedes(checkpoint))
        if key.step == record.step + 1 and is_current and replicas.survey.is_available(checkpoint):
            replicas.survey.replicate_prepared(checkpoint)  # Another rollback must find it too.
            if replicas.survey.is_preparing:
                return None
            checkpoint = replace(checkpoint, skip_steps=build_ranges(skipped_steps))
            stored = locate_checkpoint(machine.writer, checkpoint)
            commit_step(machine.context, machine.job, stored, has_disk=True)
            reopen_quarantines(machine, record)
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
