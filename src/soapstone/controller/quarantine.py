"""Takes a node that has miscomputed out of service, until an operator returns it."""

from typing import TYPE_CHECKING

from soapstone.controller.job.suspect_steps import record_suspect_steps
from soapstone.protocol.registry import Quarantine, SuspectSteps
from soapstone.spec.errors import InputError

if TYPE_CHECKING:
    from soapstone.controller.coordinator import Coordinator


def quarantine_node(coordinator: "Coordinator", name: str, reason: str) -> None:
    """Record the quarantine of node `name` in the registry, unless it has one."""
    quarantines = coordinator.queue.registry.quarantines
    if name in quarantines:
        return
    suspect_steps = coordinator.membership.checks.list_suspect_steps(name)
    if suspect_steps is None:
        suspect_steps = [
            SuspectSteps(job_id, steps[0], steps[-1])
            for job_id, machine in coordinator.jobs.items()
            if (steps := machine.participation.get_steps(name))
        ]
    quarantine = Quarantine(reason, coordinator.environment.get_unix_time(), tuple(suspect_steps))
    coordinator.queue.update_registry(quarantines=quarantines | {name: quarantine})
    for item in suspect_steps:
        coordinator.archive.load_job(item.job_id)
        if (machine := coordinator.jobs.get(item.job_id)) is not None:
            record_suspect_steps(machine)
            machine.writer.flush()


def lift_quarantine(coordinator: "Coordinator", name: str) -> None:
    """Let node `name` compute again."""
    quarantines = dict(coordinator.queue.registry.quarantines)
    if quarantines.pop(name, None) is not None:
        coordinator.queue.update_registry(quarantines=quarantines)
    elif name not in coordinator.membership.known:
        raise InputError(f"there is no node named {name!r}")
