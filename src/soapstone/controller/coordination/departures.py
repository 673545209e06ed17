"""Decides when a node that has got SIGTERM has handed over its work and its copies."""

from soapstone.controller.archive.archiver import Archiver
from soapstone.controller.coordination.draining import find_drain_blocker
from soapstone.controller.job.machine import JobMachine
from soapstone.controller.nodes.membership import Membership
from soapstone.controller.replication.placement import COPY_COUNT, count_hosts
from soapstone.controller.resident.table import JobTable


def may_leave(membership: Membership, table: JobTable, archive: Archiver, name: str) -> bool:
    """Return whether the leaving node `name` has handed over all that other nodes can take.

    Without two other hosts, it only waits for the commits of the steps in flight.
    """
    if count_hosts(member.node for member in membership.list_writable()) < COPY_COUNT:
        return membership.log_problem is not None or not any(
            _has_step_in_flight(machine) for machine in table.jobs.values()
        )
    blocker = find_drain_blocker(membership, table, archive, name)
    return blocker is None or blocker.is_permanent


def _has_step_in_flight(machine: JobMachine) -> bool:
    has_workers = machine.run is not None or machine.adoption is not None
    return has_workers or not machine.writer.is_idle
