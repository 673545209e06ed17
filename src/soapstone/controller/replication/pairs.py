"""Keeps successive kept steps on different pairs of hosts (journal/kept-step-pairs.md).

If no pair holds a chunk of both steps alone, the loss of any two hosts leaves one of them complete.
`CopyRepair` adds a third copy, and `Trimming` then deletes one of the first two, unless that
would cost a rack or leave a shared pair.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence, Set
from itertools import chain, combinations, tee
from math import inf

from soapstone.controller.nodes.membership import Member
from soapstone.controller.replication.placement import (
    COPY_COUNT,
    choose_keepers,
    count_hosts,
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

# With fewer hosts, a third copy would put the whole step on every host.
MIN_HOSTS_FOR_THIRD_COPY = 4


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


def may_keep_three_copies(record: JobRecord, key: StateKey, members: Mapping[str, Member]) -> bool:
    """Return whether the state `key` keeps three copies of the shards that cannot change pairs.

    The newest kept step may. The one before it may too if there are racks, which leave few pairs.
    """
    nodes = [member.node for member in members.values() if member.is_reliable_holder]
    kept = list_kept_steps(record)[: 2 if count_racks(nodes) > 1 else 1]
    is_recent = any(stored.checkpoint.key == key for stored in kept)
    return is_recent and count_hosts(nodes) >= MIN_HOSTS_FOR_THIRD_COPY


def plan_pair_copies(
    placement: Placement,
    members: Mapping[str, Member],
    candidates: Sequence[Member],
    avoided_pairs: Set[HostPair],
    may_keep_three: bool = False,
) -> dict[str, list[ChunkShard]]:
    """Return, by target node, a third copy of each shard that only one of `avoided_pairs` holds.

    Each shard goes to one holder of the next shard if possible, so that no node's share grows.
    If it `may_keep_three`, a shard that cannot leave its pair goes to any other host with room.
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
        names.sort(key=lambda name: len(copies.get(name, ())))
        usable = (members[name] for name in names if name in usable_names)
        targets, others = tee(member for member in usable if _can_take_copy(member, holders))
        replacements = (m for m in targets if _can_replace_holder(m, holders, avoided_pairs))
        if target := next(chain(replacements, others if may_keep_three else ()), None):
            copies[target.node.name].append(shard)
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


def choose_third_keeper(
    holders: Sequence[Member],
    keepers: Sequence[str],
    members: Mapping[str, Member],
    avoided_pairs: Set[HostPair],
) -> tuple[str, ...]:
    """Return one of `holders` on a further host, if `keepers` cannot leave an avoided pair."""
    pair = [members[name] for name in keepers]
    hosts = _get_hosts(member.node for member in pair)
    if hosts not in avoided_pairs or any(
        _can_take_copy(member, pair) and _can_replace_holder(member, pair, avoided_pairs)
        for member in members.values()
        if member.is_reliable_holder
    ):
        return ()
    others = [m.node.name for m in holders if m.is_reliable_holder and m.node.host not in hosts]
    return tuple(others[:1])


def _can_take_copy(target: Member, holders: Sequence[Member]) -> bool:
    is_other_host = target.node.host not in _get_hosts(member.node for member in holders)
    has_room = get_free_fraction(target) >= get_min_target_fraction(holders)
    return is_other_host and has_room and target.reaches_any(item.node.name for item in holders)


def _can_replace_holder(
    target: Member, holders: Sequence[Member], avoided_pairs: Set[HostPair]
) -> bool:
    """Return whether `target` forms an allowed pair in as many racks as `holders`."""
    nodes = [member.node for member in holders]
    return any(
        _get_hosts(pair) not in avoided_pairs and count_racks(pair) >= count_racks(nodes)
        for pair in ((node, target.node) for node in nodes)
    )


def _get_hosts(nodes: Iterable[Node]) -> frozenset[str]:
    return frozenset(node.host for node in nodes)
