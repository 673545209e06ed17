"""Keeps successive kept steps on different pairs of hosts (journal/kept-step-pairs.md).

If no pair holds a chunk of both steps alone, the loss of any two hosts leaves one of them complete.
`CopyRepair` adds a third copy, and `Trimming` then deletes one of the first two.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence, Set
from itertools import combinations
from math import inf

from soapstone.controller.nodes.membership import Member
from soapstone.controller.replication.placement import (
    COPY_COUNT,
    choose_keepers,
    count_loads,
    count_racks,
    get_free_fraction,
    get_min_target_fraction,
)
from soapstone.controller.replication.retention import KEPT_PREFIX, LISTED_PREFIX
from soapstone.controller.replication.survey import Survey
from soapstone.protocol.checkpoint import ChunkShard, Placement, StateKey
from soapstone.protocol.record import JobRecord, StoredCheckpoint
from soapstone.spec.cluster import Node

HostPair = frozenset[str]


def list_kept_steps(record: JobRecord) -> list[StoredCheckpoint]:
    """Return the kept steps before the committed one, each once, newest first."""
    pins = (pin for pin in record.pins if pin.name.startswith((KEPT_PREFIX, LISTED_PREFIX)))
    by_step = {pin.stored.step: pin.stored for pin in pins if pin.stored.step < record.step}
    return [by_step[step] for step in sorted(by_step, reverse=True)]


def find_avoided_pairs(
    record: JobRecord, key: StateKey, survey: Survey, members: Mapping[str, Member]
) -> set[HostPair]:
    """Return the pairs of the last kept step before `key`, or else of the committed step.

    Only a kept step avoids any.
    """
    kept = list_kept_steps(record)
    if record.latest is None or all(stored.checkpoint.key != key for stored in kept):
        return set()
    other = next((stored for stored in kept if stored.step < key.step), record.latest)
    placement = survey.get_placement(other.checkpoint)
    hosts = (_get_hosts(members[name].node for name in shard.holders) for shard in placement)
    return {pair for pair in hosts if len(pair) == COPY_COUNT}


def plan_pair_copies(
    placement: Placement,
    members: Mapping[str, Member],
    candidates: Sequence[Member],
    avoided_pairs: Set[HostPair],
) -> dict[str, list[ChunkShard]]:
    """Return, by target node, a third copy of each shard that only one of `avoided_pairs` holds.

    Each shard goes to one holder of the next shard if possible, so that no node's share grows.
    """
    shards = [
        shard
        for shard in placement
        if _get_hosts(members[name].node for name in shard.holders) in avoided_pairs
        if all(members[name].is_reliable_holder for name in shard.holders)
    ]
    donors = [
        max(s.holders, key=lambda name: (members[name].node.rack or "", name)) for s in shards
    ]
    loads = count_loads(placement)
    reliable_names = (member.node.name for member in candidates if member.is_reliable_holder)
    usable_names = dict.fromkeys(sorted(reliable_names, key=lambda name: loads[name]))
    copies: dict[str, list[ChunkShard]] = defaultdict(list)
    for index, shard in enumerate(shards):
        holders = [members[name] for name in shard.holders]
        names = [*donors[index + 1 :], *donors[:index], *usable_names]
        for name in sorted(names, key=lambda name: len(copies.get(name, ()))):
            if name in usable_names and _can_replace_holder(members[name], holders, avoided_pairs):
                copies[name].append(shard)
                break
    return copies


def choose_pair(
    holders: Sequence[Member], avoided_pairs: Set[HostPair], loads: Mapping[str, int]
) -> tuple[str, ...]:
    """Return `choose_keepers(holders)`. If two are an avoided pair, the more loaded one leaves."""
    pairs = combinations((member.node for member in holders), COPY_COUNT)
    if avoided_pairs.isdisjoint(map(_get_hosts, pairs)):
        return choose_keepers(holders)

    def rank_pair(pair: Sequence[Node]) -> float:
        return -inf if _get_hosts(pair) in avoided_pairs else -sum(loads[n.name] for n in pair)

    return choose_keepers(holders, rank_pair)


def _can_replace_holder(
    target: Member, holders: Sequence[Member], avoided_pairs: Set[HostPair]
) -> bool:
    """Return whether `target` has room, and forms an allowed pair in as many racks as `holders`."""
    nodes = [member.node for member in holders]
    if target.node.host in _get_hosts(nodes):
        return False
    return get_free_fraction(target) >= get_min_target_fraction(holders) and any(
        _get_hosts(pair) not in avoided_pairs and count_racks(pair) >= count_racks(nodes)
        for pair in ((node, target.node) for node in nodes)
    )


def _get_hosts(nodes: Iterable[Node]) -> frozenset[str]:
    return frozenset(node.host for node in nodes)
