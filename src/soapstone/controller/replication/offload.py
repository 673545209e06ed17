"""Plans the moves of stored chunks from short disks to those with spare space."""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from math import inf

from soapstone.controller.nodes.disk_account import DiskBytes
from soapstone.controller.nodes.membership import Member
from soapstone.controller.replication.chunk_sizes import ChunkSizes
from soapstone.controller.replication.placement import (
    COPY_COUNT,
    count_hosts,
    count_racks,
    is_readable_holder,
)
from soapstone.controller.replication.trimming import Trim
from soapstone.protocol.checkpoint import ChunkShard, Placement
from soapstone.protocol.ranges import merge_ranges, subtract_ranges


class OffloadPlanner:
    """Each planned move lowers `missing_bytes`, and the `spare_bytes` of one of `targets`' disks.

    A chunk stays on two hosts, and in two racks if it is in two.
    """

    def __init__(
        self,
        members: Mapping[str, Member],
        targets: Sequence[Member],
        missing_bytes: DiskBytes,
        spare_bytes: DiskBytes,
    ) -> None:
        self.missing_bytes = Counter(missing_bytes)
        self._members = members
        self._spare_bytes = Counter(spare_bytes)
        self._targets = [member for member in targets if spare_bytes[member.disk_name] > 0]

    def plan_moves(self, placement: Placement, sizes: ChunkSizes) -> Trim:
        """Return the moves for the state that has `placement`."""
        trim = Trim(defaultdict(list), defaultdict(tuple))
        for shard in placement if self.missing_bytes else ():
            while shard.chunks and (moved := self._plan_move(shard, sizes, trim)):
                shard = ChunkShard(subtract_ranges(shard.chunks, moved.chunks), shard.holders)
        return trim

    def _plan_move(self, shard: ChunkShard, sizes: ChunkSizes, trim: Trim) -> ChunkShard | None:
        """Add a move of the first chunks of `shard` to `trim`, and return them."""
        holders = [self._members[name] for name in shard.holders]
        sources = [member for member in holders if member.disk_name in self.missing_bytes]
        if not sources or count_hosts(member.node for member in holders) < COPY_COUNT:
            return None
        keepers = holders
        for source in sources:
            others = [member for member in keepers if member is not source]
            keepers = self._complete_keepers(others, holders) or keepers
        sources = [member for member in holders if not _contains(keepers, member)]
        if not sources or not all(map(is_readable_holder, keepers)):
            return None
        targets = Counter(item.disk_name for item in keepers if not _contains(holders, item))
        chunks = sizes.take_chunks(
            shard.chunks,
            min(self.missing_bytes[member.disk_name] for member in sources),
            min((self._spare_bytes[disk] / count for disk, count in targets.items()), default=inf),
        )
        if not chunks:  # The emptiest suitable disks cannot take one chunk.
            return None
        moved = ChunkShard(chunks, shard.holders)
        byte_count = sizes.count_bytes(chunks)
        self._spare_bytes.subtract({disk: count * byte_count for disk, count in targets.items()})
        for member in keepers:
            trim.kept[member.node.name].append(moved)
        for member in sources:
            name = member.node.name
            trim.surplus[name] = merge_ranges(trim.surplus[name] + chunks)
            self.missing_bytes[member.disk_name] -= byte_count
            if self.missing_bytes[member.disk_name] <= 0:
                del self.missing_bytes[member.disk_name]
        return moved

    def _complete_keepers(self, others: list[Member], holders: list[Member]) -> list[Member] | None:
        """Return `others`, with a further node if they are too few to replace `holders`."""
        rack_count = min(COPY_COUNT, count_racks(member.node for member in holders))

        def is_sufficient(members: list[Member]) -> bool:
            nodes = [member.node for member in members]
            return count_hosts(nodes) >= COPY_COUNT and count_racks(nodes) >= rack_count

        if is_sufficient(others):
            return others
        names = [member.node.name for member in holders]
        self._targets.sort(key=lambda member: -self._spare_bytes[member.disk_name])
        targets = (item for item in self._targets if item.node.name not in names)
        groups = ([*others, target] for target in targets if target.reaches_any(names))
        return next(filter(is_sufficient, groups), None)


def _contains(members: Sequence[Member], member: Member) -> bool:
    return any(item is member for item in members)
