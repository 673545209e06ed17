"""Corrects a choice of partners that would overfill a disk. All functions are pure.

The planner sizes a node's share for a partner's share of the same size, and so gives a small disk
few chunks. Owners are paired without regard to their shares, which holds only among equal ones.
"""

from collections import Counter
from collections.abc import Mapping, Sequence

from soapstone.controller.nodes.membership import Member
from soapstone.spec.cluster import Node


def fit_partners(
    partners: dict[str, str],
    share_bytes: Mapping[str, int],
    nodes: Mapping[str, Node],
    candidates: Sequence[Member],
) -> dict[str, str]:
    """Return `partners` with other ones for the owners whose `share_bytes` overfill a disk.

    If no disk of `candidates` is large enough for one of them, nothing changes.
    """
    loads = Counter(share_bytes)
    for owner, partner in partners.items():
        loads[partner] += share_bytes[owner]
    overfilled = {name for name, size in loads.items() if size > nodes[name].disk_bytes}
    # The owner on such a disk moves too, which makes room on its partner.
    moved = [owner for owner, partner in partners.items() if overfilled & {owner, partner}]
    for owner in moved:
        loads[partners[owner]] -= share_bytes[owner]
    fitted = dict(partners)
    for owner in sorted(moved, key=lambda name: (-share_bytes[name], name)):
        ranks = {}
        for member in candidates:
            node = member.node
            fraction = (loads[node.name] + share_bytes[owner]) / max(1, node.disk_bytes)
            if fraction <= 1 and node.host != nodes[owner].host and member.reaches_any([owner]):
                is_mutual = fitted.get(node.name) == owner
                is_same_rack = node.rack == nodes[owner].rack
                ranks[node.name] = (member.is_draining, is_same_rack, not is_mutual, fraction)
        if not ranks:
            return partners
        fitted[owner] = min(ranks, key=ranks.__getitem__)
        loads[fitted[owner]] += share_bytes[owner]
    return fitted
