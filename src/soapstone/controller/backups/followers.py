"""Chooses the nodes that may write parts of a backup beside its leader."""

from collections import Counter
from collections.abc import Set

from soapstone.controller.nodes.membership import Membership
from soapstone.protocol.checkpoint import Placement
from soapstone.protocol.messages import BackupFollower

# A backup has about 50 parts. The leader skips the nodes without the memory for one.
MAX_FOLLOWER_COUNT = 128


def can_read(membership: Membership, name: str, placement: Placement) -> bool:
    """Return whether node `name` has a working link to a holder of each chunk of `placement`."""
    links = membership.failed_links
    return not links.get_unlinked(name) or all(
        links.reaches_any(name, shard.holders) for shard in placement
    )


def select_followers(
    membership: Membership, leader: str, holders: Set[str]
) -> tuple[BackupFollower, ...]:
    """Return the trusted nodes that are idle or are among the step's `holders`, the best first.

    Followers are spread over hosts and racks, whose links they share. Idle nodes come first.
    """
    unlinked_names = membership.failed_links.get_unlinked(leader)
    host_counts: Counter[str] = Counter()
    rack_counts: Counter[str | None] = Counter()
    ranked = []
    for member in membership.list_writable():
        node = member.node
        is_busy = member.heartbeat.worker is not None
        is_trusted = node.name != leader and node.name not in membership.quarantines
        is_linked = node.name not in unlinked_names
        if (
            is_trusted
            and is_linked
            and (node.name in holders or not (is_busy or member.is_draining))
        ):
            free_bytes = node.memory_bytes - member.heartbeat.memory_bytes
            follower = BackupFollower(node.name, member.join.store_address, free_bytes)
            ranked.append(((host_counts[node.host], is_busy, rack_counts[node.rack]), follower))
            host_counts[node.host] += 1
            rack_counts[node.rack] += 1
    ranked.sort(key=lambda item: item[0])
    return tuple(follower for _, follower in ranked[:MAX_FOLLOWER_COUNT])
