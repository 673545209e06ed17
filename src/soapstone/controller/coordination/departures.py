"""Tells the nodes that have got SIGTERM when they may exit. `find_drain_blocker` decides that."""

from collections.abc import Set

from soapstone.controller.archive.archiver import Archiver
from soapstone.controller.coordination.draining import find_drain_blocker, find_staying_hosts
from soapstone.controller.nodes.membership import Membership
from soapstone.controller.replication.placement import COPY_COUNT, count_hosts
from soapstone.controller.resident.table import JobTable


def release_leaving_nodes(
    membership: Membership, table: JobTable, archive: Archiver, requests: Set[str]
) -> list[str]:
    """Return the leaving nodes that may exit, after the heartbeats of the nodes `requests`.

    If fewer than two hosts stay, the first exit may block the log. All then exit together.
    """
    staying = find_staying_hosts(membership)

    def is_needed(name: str) -> bool:
        blocker = find_drain_blocker(membership, table, archive, name, staying)
        return blocker is not None and not blocker.is_permanent

    if count_hosts(membership.list_usable()) < COPY_COUNT:
        membership.end_exclusions(is_urgent=True)  # A suspected target is better than none.
    if staying.can_commit:
        return [name for name in sorted(requests) if not is_needed(name)]
    return [] if any(map(is_needed, membership.leaving)) else sorted(membership.leaving)
