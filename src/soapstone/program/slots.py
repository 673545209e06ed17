"""The task memory of a node: the scratch of each lane, and the slots of each stage."""

from collections import defaultdict
from collections.abc import Sequence
from itertools import accumulate

from soapstone.program.instructions import Pool, Template
from soapstone.program.lowering import Lowering
from soapstone.spec.plan import Schedule, Stage

Group = tuple[int, ...]
"""The nodes of a replica. Replicas of several stages that have the same ones share their lanes."""


def count_lanes(stages: Sequence[Stage], lane_count: int) -> dict[Group, int]:
    """Return the lanes of each group: `lane_count` if it is wide and all its shards are resident.

    A single node has no transfer to overlap, and a gathered shard has only one buffer.
    """
    counts: dict[Group, int] = {}
    for stage in stages:
        may_overlap = stage.width > 1 and stage.is_resident
        for nodes in stage.replicas:
            counts[nodes] = counts.get(nodes, lane_count) if may_overlap else 1
    return counts


def get_slot_bytes(template: Template) -> int:
    """Return the memory of one micro-batch of `template`: all pools but the scratch."""
    return sum(size for pool, size in template.pool_bytes.items() if pool != Pool.SCRATCH)


class TaskLayout:
    """Byte offsets in the first `size_bytes` of the arena of `node`, for all of `lowerings`."""

    def __init__(
        self,
        lowerings: Sequence[Lowering],
        schedule: Schedule,
        lane_counts: dict[Group, int],
        node: int,
    ) -> None:
        stages = lowerings[0].strategy.stages
        scratch_bytes: dict[Group, int] = defaultdict(int)
        self.node = node
        self.size_bytes = 0
        self.groups: dict[int, Group] = {}
        self.slots: dict[int, list[int]] = {}
        for stage, (replica, rank) in lowerings[0].roles[node].items():
            templates = [t for lowering in lowerings for t in lowering.list_variants(stage, rank)]
            self.groups[stage] = group = stages[stage].replicas[replica]
            sizes = (template.pool_bytes[Pool.SCRATCH] for template in templates)
            scratch_bytes[group] = max(scratch_bytes[group], *sizes)
            slot_bytes = max(map(get_slot_bytes, templates))
            self.slots[stage] = self._reserve(schedule.slots[stage][replica], slot_bytes)
        self.lanes = {g: self._reserve(lane_counts[g], size) for g, size in scratch_bytes.items()}

    def list_pool_offsets(self, template: Template, stage: int, slot: int) -> list[int]:
        """Return where each pool of `template` starts in `slot`. The scratch is left at 0."""
        sizes = (template.pool_bytes[pool] for pool in list(Pool)[1:-1])
        return [0, *accumulate(sizes, initial=self.slots[stage][slot])]

    def _reserve(self, count: int, size_bytes: int) -> list[int]:
        offsets = [self.size_bytes + index * size_bytes for index in range(count)]
        self.size_bytes += count * size_bytes
        return offsets
