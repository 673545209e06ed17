"""Takes a node that has miscomputed out of service, until an operator returns it."""

from typing import TYPE_CHECKING

from msgspec.structs import replace

from soapstone.controller.job.suspect_steps import find_suspect_steps
from soapstone.protocol.messages import WorkerFailed
from soapstone.protocol.registry import Quarantine
from soapstone.spec.errors import InputError

if TYPE_CHECKING:
    from soapstone.controller.coordination.coordinator import Coordinator

# With these limits, the quarantines of 1,000 nodes fit in the registry.
MAX_LISTED_JOB_COUNT = 8
MAX_REASON_LENGTH = 300
CLEAN_TIME_INTERVAL_SECONDS = 600.0


def handle_miscomputation(coordinator: "Coordinator", name: str, report: WorkerFailed) -> None:
    """Quarantine node `name`, unless `report` is known. The node repeats it in every `Join`."""
    registry = coordinator.queue.registry
    report_id = (report.job_id, report.generation)
    known = registry.quarantines.get(name) or registry.lifted_quarantines.get(name)
    if known is None or known.report_id != report_id:
        quarantine_node(coordinator, name, report.reason)
        quarantines = coordinator.queue.registry.quarantines
        quarantine = replace(quarantines[name], report_id=report_id)
        coordinator.queue.update_registry(quarantines=quarantines | {name: quarantine})


def quarantine_node(coordinator: "Coordinator", name: str, reason: str) -> None:
    """Record the quarantine of node `name` in the registry, unless it has one."""
    registry = coordinator.queue.registry
    if name in registry.quarantines:
        return
    checks = coordinator.membership.checks
    listed = checks.list_suspect_steps(name)
    unchecked_since: float | None = checks.clean_times.get(name, registry.clean_times.get(name, 0))
    if listed is not None and len(listed) <= MAX_LISTED_JOB_COUNT:
        unchecked_since = None
    quarantine = Quarantine(
        reason[:MAX_REASON_LENGTH], coordinator.environment.get_unix_time(), (), unchecked_since
    )
    if listed is None:
        machines = coordinator.jobs.values()
        listed = list(filter(None, (find_suspect_steps(m, name, quarantine) for m in machines)))
    quarantine = replace(quarantine, suspect_steps=tuple(listed[-MAX_LISTED_JOB_COUNT:]))
    coordinator.queue.update_registry(quarantines=registry.quarantines | {name: quarantine})
    coordinator.verdicts.advance()


def lift_quarantine(coordinator: "Coordinator", name: str) -> None:
    """Let node `name` compute again. The steps that it has made suspect stay so."""
    registry = coordinator.queue.registry
    quarantines = dict(registry.quarantines)
    if (quarantine := quarantines.pop(name, None)) is not None:
        lifted = registry.lifted_quarantines | {name: replace(quarantine, reason="")}
        coordinator.queue.update_registry(quarantines=quarantines, lifted_quarantines=lifted)
    elif name not in coordinator.membership.known:
        raise InputError(f"there is no node named {name!r}")


def store_clean_times(coordinator: "Coordinator") -> None:
    """Copy the ledger's `clean_times` to the registry: a new node's at once, and others rarely."""
    stored = coordinator.queue.registry.clean_times
    current = coordinator.membership.checks.clean_times
    if coordinator.membership.have_joins_settled() and any(
        name not in stored or time - stored[name] > CLEAN_TIME_INTERVAL_SECONDS
        for name, time in current.items()
    ):
        coordinator.queue.update_registry(clean_times=stored | current)
