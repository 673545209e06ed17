"""Decides when a node that has got SIGTERM has handed over its work and its copies."""

from typing import TYPE_CHECKING

from soapstone.controller.coordination.draining import find_drain_blocker
from soapstone.controller.replication.placement import COPY_COUNT, count_hosts

if TYPE_CHECKING:
    from soapstone.controller.coordination.coordinator import Coordinator
    from soapstone.controller.job.machine import JobMachine


def may_leave(coordinator: "Coordinator", name: str) -> bool:
    """Return whether the leaving node `name` has handed over all that other nodes can take.

    Without two other hosts, it only waits for the commits of the steps in flight.
    """
    membership = coordinator.membership
    if count_hosts(member.node for member in membership.list_writable()) < COPY_COUNT:
        return membership.log_problem is not None or not any(
            _has_step_in_flight(machine) for machine in coordinator.jobs.values()
        )
    blocker = find_drain_blocker(coordinator, name)
    return blocker is None or blocker.is_permanent


def _has_step_in_flight(machine: "JobMachine") -> bool:
    has_workers = machine.run is not None or machine.adoption is not None
    return has_workers or not machine.writer.is_idle
