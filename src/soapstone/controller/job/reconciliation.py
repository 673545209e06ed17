"""Reconciles a job's record with what the stores report."""

from typing import TYPE_CHECKING

from soapstone.controller.job.fault_kinds import Fault
from soapstone.controller.job.phases import Restart
from soapstone.protocol import messages
from soapstone.protocol.checkpoint import StateKey

if TYPE_CHECKING:
    from soapstone.controller.job.machine import JobMachine


def reconcile_inventory(
    machine: "JobMachine", name: str, inventory: messages.Inventory
) -> Restart | None:
    """Count the copies in the `inventory` of node `name`, and catch up if the record is behind."""
    replicas = machine.replicas
    confirmed = inventory.confirmed
    if not replicas.survey.handle_inventory(name, inventory):
        return None
    if confirmed is not None and confirmed.job_hash != machine.job_hash:
        if machine.record.state == "failed":
            return None
        return Restart("failed", f"node {name} stores a different job under this job's id")
    if not replicas.is_behind(inventory):
        return None
    replicas.adopt_checkpoint(confirmed)
    record = machine.record
    floor = inventory.store_generation
    if record.step == record.last_step and not record.is_rebuilding:
        return Restart("finished", None, floor)
    if machine.is_active:
        return Restart("starting", f"catching up with the store of node {name}", floor)
    return Restart(record.state, record.reason, floor)


def reconcile_loss(machine: "JobMachine", name: str, holding: messages.Holding) -> None:
    """Stop counting a copy of node `name`, and end a run whose uncommitted step it belongs to."""
    machine.replicas.survey.remove_holding(name, holding)
    run = machine.run
    if run is not None and holding.key > StateKey(machine.record.step, run.generation):
        run.report_fault(Fault("store", f"node {name} lost step {holding.key.step}", (name,)))
