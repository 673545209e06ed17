"""Where copies of chunks are, and where new ones should go. All functions are pure."""

from collections import Counter, defaultdict
from collections.abc import Callable, Container, Iterable, Mapping, Sequence
from itertools import chain, combinations, pairwise

from soapstone.controller.nodes.disk_account import OtherRuns
from soapstone.controller.nodes.membership import Member
from soapstone.protocol.checkpoint import ChunkShard, Placement
from soapstone.protocol.ranges import (
    ChunkRanges,
    build_ranges,
    count_chunks,
    iterate_chunks,
    merge_ranges,
)
from soapstone.spec.cluster import Node

COPY_COUNT = 2
# A third copy starts on a disk with twice this fraction free, and leaves this much.
SPARE_DISK_FRACTION = 0.1
# Below this free fraction, a disk takes them only from one that is about as full.
AMPLE_DISK_FRACTION = 0.5
MARGIN_DISK_FRACTION = 0.02
MAX_MARGIN_BYTES = 64 * 2**20

# Takes a node and its load, and returns the sort keys that go before and after its rack.
RankTarget = Callable[[Member, int], tuple[tuple[bool, ...], tuple[float, ...]]]


def build_placement(holdings: Mapping[str, ChunkRanges], chunk_count: int) -> Placement:
    """Group chunks 0 to `chunk_count - 1` by their holders. Missing chunks have no holders."""
    boundaries: dict[int, list[str]] = defaultdict(list, {0: [], chunk_count: []})
    for name, ranges in holdings.items():
        for start, stop in ranges:
            boundaries[min(start, chunk_count)].append(name)
            boundaries[min(stop, chunk_count)].append(name)
    groups: dict[tuple[str, ...], list[tuple[int, int]]] = defaultdict(list)
    holders: set[str] = set()
    positions = sorted(boundaries)
    for start, stop in pairwise(positions):
        for name in boundaries[start]:
            holders ^= {name}
        groups[tuple(sorted(holders))].append((start, stop))
    return tuple(ChunkShard(merge_ranges(ranges), names) for names, ranges in groups.items())


def get_missing_chunks(placement: Placement) -> ChunkRanges:
    """Return the chunks that have no holder."""
    return next((shard.chunks for shard in placement if not shard.holders), ())


def split_placement(placement: Placement, parts: Iterable[ChunkRanges]) -> list[Placement]:
    """Return `placement` restricted to each of the chunk sets `parts`."""
    shard_indices = {
        chunk: index
        for index, shard in enumerate(placement)
        for chunk in iterate_chunks(shard.chunks)
    }
    placements = []
    for part in parts:
        groups = defaultdict(list)
        for chunk in iterate_chunks(part):
            groups[shard_indices[chunk]].append(chunk)
        placements.append(
            tuple(
                ChunkShard(build_ranges(chunks), placement[i].holders)
                for i, chunks in groups.items()
            )
        )
    return placements


def add_recorded_holders(
    placement: Placement, recorded: Placement, is_possible_holder: Callable[[str], bool]
) -> Placement:
    """Return `placement` with the `recorded` holders of the chunks that have too few holders.

    Such a node may have the only other copy, so it counts if it `is_possible_holder`.
    """
    deficient = [shard.chunks for shard in placement if len(shard.holders) < COPY_COUNT]
    if not deficient:
        return placement
    (recorded_shards,) = split_placement(recorded, [merge_ranges(chain(*deficient))])
    spans: dict[str, list[tuple[int, int]]] = defaultdict(list)
    for shard in placement:
        for name in shard.holders:
            spans[name] += shard.chunks
    for shard in recorded_shards:
        for name in filter(is_possible_holder, shard.holders):
            spans[name] += shard.chunks
    holdings = {name: merge_ranges(ranges) for name, ranges in spans.items()}
    return build_placement(holdings, sum(count_chunks(shard.chunks) for shard in placement))


def choose_partners(
    owners: Sequence[Node],
    candidates: Sequence[Member],
    previous: Mapping[str, str] = {},
    share_bytes: int = 0,
    get_other_runs: Callable[[Member], OtherRuns] = lambda member: OtherRuns(),
) -> dict[str, str] | None:
    """Return the second holder for each owner, or None if an owner has none on another host.

    Owners hold each other's chunks in pairs, which keeps the number of node sets whose loss
    destroys a chunk at its minimum. An odd owner joins a pair in a cycle of three.

    The `previous` pairs stay, so that their stores can extend their chains. Only as many are
    dissolved as it takes for every owner to hold one other's chunks.

    One owner's chunks take `share_bytes`. A disk that is too small for them is chosen last, and
    before it one without free space for the shares that it did not hold under `previous`.
    Among equal nodes outside the pairs, the one that stores the least for other runs is chosen.
    """
    previous_loads = Counter([*previous, *previous.values()])
    racks = {member.node.rack for member in candidates if not member.is_draining}

    def rank_target(member: Member, load: int) -> tuple[tuple[bool, ...], tuple[int, ...]]:
        others = get_other_runs(member)
        new_bytes = (load + 1 - previous_loads[member.node.name]) * share_bytes
        required_bytes = new_bytes + others.reserved_bytes + count_margin_bytes(member.node)
        is_too_small = (load + 1) * share_bytes > member.node.disk_bytes
        lacks_space = member.heartbeat.free_disk_bytes < required_bytes
        # A previous partner has the job's chains, so it stays unless another node is far better.
        written_bytes = others.written_bytes // (1 + previous_loads[member.node.name])
        is_new = member.node.name not in previous_loads
        return (is_too_small, member.is_draining, lacks_space), (load, written_bytes, is_new)

    def are_separate(first: Node, second: Node) -> bool:
        return first.host != second.host and (len(racks) < 2 or first.rack != second.rack)

    nodes = {node.name: node for node in owners}
    pairs = [
        (first, second)
        for first, second in previous.items()
        if first < second and previous.get(second) == first and first in nodes and second in nodes
        if are_separate(nodes[first], nodes[second])
    ]
    single_racks = {node.rack for node in owners if previous.get(node.name) not in nodes}
    pairs.sort(key=lambda pair: any(nodes[name].rack in single_racks for name in pair))
    dissolved_count = 0
    while True:
        kept = {name: previous[name] for pair in pairs[dissolved_count:] for name in pair}
        unpaired = [node for node in owners if node.name not in kept]
        partners = _pair_owners(unpaired, candidates, are_separate, rank_target)
        if not kept or (partners is not None and partners.keys() == set(partners.values())):
            return None if partners is None else kept | partners
        dissolved_count = 2 * dissolved_count or 1


def _pair_owners(
    owners: Sequence[Node],
    candidates: Sequence[Member],
    are_separate: Callable[[Node, Node], bool],
    rank_target: RankTarget,
) -> dict[str, str] | None:
    ordered = sorted(owners, key=lambda node: (node.rack or "", node.host, node.name))
    pairs = list(zip(ordered, ordered[(len(ordered) + 1) // 2 :], strict=False))
    pairs = [(first, second) for first, second in pairs if are_separate(first, second)]
    partners = {first.name: second.name for first, second in pairs}
    partners |= {second.name: first.name for first, second in pairs}
    owner_names = {node.name for node in owners}
    loads = Counter(owner_names) + Counter(partners.values())
    for owner in [node for node in ordered if node.name not in partners]:
        pair = next((p for p in pairs if all(are_separate(owner, node) for node in p)), None)
        if pair is not None:
            pairs.remove(pair)
            partners[pair[1].name] = owner.name
            partners[owner.name] = pair[0].name
            loads[owner.name] += 1
            continue
        linked = [member for member in candidates if member.reaches_any([owner.name])]
        target = _choose_target([owner], linked, loads, rank_target)
        if target is None:
            return None
        partners[owner.name] = target.node.name
        loads[target.node.name] += 1
    return partners


def plan_copies(
    placement: Placement,
    members: Mapping[str, Member],
    candidates: Sequence[Member],
    contended_names: Container[str] = (),
    get_other_load: Callable[[str], float] = lambda name: 0,
) -> dict[str, list[ChunkShard]]:
    """Return, by target node, one more copy of each shard that has too few reliable ones.

    Targets in another rack come first, and among equal ones those outside `contended_names`, and
    then those with the fewest chunks, including their `get_other_load`.
    A drained node gets a copy only if fewer than two staying hosts would have one otherwise.
    """
    loads = count_loads(placement)

    def rank_target(member: Member, load: float) -> tuple[tuple[bool, ...], tuple[float, ...]]:
        name = member.node.name
        problems, costs = _rank_copy_target(member, load + get_other_load(name))
        return problems, (name in contended_names, *costs)

    copies = defaultdict(list)
    for shard in placement:
        holders = [members[name] for name in shard.holders]
        reliable = [member.node for member in holders if member.is_reliable_holder]
        if not holders or count_hosts(reliable) >= COPY_COUNT:
            continue
        others = [member for member in candidates if member.node.name not in shard.holders]
        others = _select_best_linked(others, shard.holders)
        preferred = [member for member in others if member.is_reliable_holder]
        target = _choose_target(reliable, preferred, loads, rank_target)
        nodes = [member.node for member in holders if not member.is_leaving]
        if target is None and count_hosts(nodes) < COPY_COUNT:
            target = _choose_target(nodes, others, loads, rank_target)
        if target is not None:
            copies[target.node.name].append(shard)
            loads[target.node.name] += count_chunks(shard.chunks)
    return copies


def _select_best_linked(targets: list[Member], holders: Sequence[str]) -> list[Member]:
    """Return the `targets` that are likeliest to reach one of `holders`.

    A link may have failed in a direction that is yet to be probed, or been repaired since.
    """
    if not (targets and targets[0].failed_links.links):
        return targets
    reaching = [member for member in targets if member.reaches_any(holders)]
    linked = [
        member
        for member in reaching
        if any(name not in member.failed_links.get_unlinked(member.node.name) for name in holders)
    ]
    return linked or reaching or targets


def plan_rack_copies(
    placement: Placement, members: Mapping[str, Member], candidates: Sequence[Member]
) -> dict[str, list[ChunkShard]]:
    """Return, by target node, a copy in another rack of each shard that one rack holds."""
    if count_racks(member.node for member in members.values()) < COPY_COUNT:
        return {}
    loads = count_loads(placement)
    copies = defaultdict(list)
    for shard in placement:
        holders = [members[name] for name in shard.holders if members[name].is_reliable_holder]
        nodes = [member.node for member in holders]
        if count_racks(nodes) != 1:
            continue
        min_fraction = get_min_target_fraction(holders)
        targets = [
            member
            for member in candidates
            if member.node.rack != nodes[0].rack and member.is_reliable_holder
            if get_free_fraction(member) >= min_fraction and member.reaches_any(shard.holders)
        ]
        if (target := _choose_target(nodes, targets, loads)) is not None:
            copies[target.node.name].append(shard)
            loads[target.node.name] += count_chunks(shard.chunks)
    return copies


def get_min_target_fraction(holders: Iterable[Member]) -> float:
    """Return the free fraction of its disk that a node needs to get a third copy from `holders`."""
    fraction = min(map(get_free_fraction, holders)) - SPARE_DISK_FRACTION
    return max(2 * SPARE_DISK_FRACTION, min(fraction, AMPLE_DISK_FRACTION))


def count_spare_bytes(node: Node) -> int:
    """Return the disk space of `node` that no third copy takes."""
    return int(SPARE_DISK_FRACTION * node.disk_bytes)


def count_margin_bytes(node: Node) -> int:
    """Return the disk space of `node` that no copy takes.

    A node with a full disk is not a reliable holder, so its chunks would fill the next disk.
    """
    return max(1, min(int(MARGIN_DISK_FRACTION * node.disk_bytes), MAX_MARGIN_BYTES))


def choose_keepers(
    holders: Sequence[Member], rank_pair: Callable[[Sequence[Node]], float] = lambda pair: 0
) -> tuple[str, ...]:
    """Return the reliable `holders` on separate hosts whose copies suffice, or none.

    Separate racks come first, then a high `rank_pair`, and then long sessions: the node that has
    returned gives up its copy.
    If too few are reliable and all others are full, the fullest disks give up theirs.
    """
    reliable = sorted((m for m in holders if m.is_reliable_holder), key=lambda m: m.joined_at)
    if len(reliable) < COPY_COUNT and all(map(is_readable_holder, holders)):
        full = (member for member in holders if not member.is_reliable_holder)
        reliable += sorted(full, key=lambda member: -member.heartbeat.free_disk_bytes)
        del reliable[COPY_COUNT:]
    groups = combinations((member.node for member in reliable), COPY_COUNT)
    keepers = max(
        (group for group in groups if count_hosts(group) == COPY_COUNT),
        key=lambda group: (count_racks(group), rank_pair(group)),
        default=(),
    )
    rack_count = count_racks(member.node for member in holders if is_readable_holder(member))
    if count_racks(keepers) < min(rack_count, COPY_COUNT):
        return ()  # A full disk has the only copy in another rack.
    return tuple(node.name for node in keepers)


def is_readable_holder(member: Member) -> bool:
    """Return whether `member` is a reliable holder, or would be one with free disk space."""
    return member.is_reliable_holder or (member.is_disk_full and not member.is_draining)


def count_hosts(nodes: Iterable[Node]) -> int:
    """Return the number of distinct hosts of `nodes`."""
    return len({node.host for node in nodes})


def count_racks(nodes: Iterable[Node]) -> int:
    """Return the number of distinct racks of `nodes`."""
    return len({node.rack for node in nodes})


def get_free_fraction(member: Member) -> float:
    """Return the part of the disk of `member` that is free."""
    return member.heartbeat.free_disk_bytes / max(1, member.node.disk_bytes)


def count_loads(placement: Placement) -> Counter[str]:
    """Return the number of chunks on each holder."""
    loads: Counter[str] = Counter()
    for shard in placement:
        loads.update(dict.fromkeys(shard.holders, count_chunks(shard.chunks)))
    return loads


def _rank_copy_target(member: Member, load: float) -> tuple[tuple[bool, ...], tuple[float, ...]]:
    lacks_space = member.heartbeat.free_disk_bytes < count_margin_bytes(member.node)
    return (member.is_draining, lacks_space), (load,)


def _choose_target(
    holders: Sequence[Node],
    candidates: Sequence[Member],
    loads: Counter[str],
    rank_target: RankTarget = _rank_copy_target,
) -> Member | None:
    """Return the best of `candidates` for a further copy beside `holders`, or None."""
    hosts = {node.host for node in holders}
    racks = {node.rack for node in holders}

    def rank_member(member: Member) -> tuple[tuple[bool, ...], bool, tuple[float, ...]]:
        problems, costs = rank_target(member, loads[member.node.name])
        return problems, member.node.rack in racks, costs

    others = (member for member in candidates if member.node.host not in hosts)
    return min(others, key=rank_member, default=None)
