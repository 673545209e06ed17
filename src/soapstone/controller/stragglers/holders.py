"""Keeps the second copies of a run's chunks off slow resources, unless separate racks need them."""

from collections.abc import Sequence

from soapstone.controller.membership import Member
from soapstone.controller.replication.placement import COPY_COUNT
from soapstone.controller.stragglers.speeds import NORMAL_SPEED, Speeds


def select_fast_holders(candidates: Sequence[Member], speeds: Speeds) -> Sequence[Member]:
    """Return the `candidates` that have no slow resource at `speeds`.

    If those are in only one of several racks, add the nodes behind congested uplinks, and then all
    others (journal/copies-across-congested-uplinks.md).
    """
    min_rack_count = min(COPY_COUNT, _count_racks(candidates))
    for tolerated in (frozenset[str](), frozenset({"uplink"})):
        holders = [
            member
            for member in candidates
            if tolerated.issuperset(
                speeds.get(member.node.name, NORMAL_SPEED).list_slow_resources()
            )
        ]
        if _count_racks(holders) >= min_rack_count:
            return holders
    return candidates


def _count_racks(members: Sequence[Member]) -> int:
    return len({member.node.rack for member in members})
