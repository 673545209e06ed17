"""The task memory of a node: the scratch of each lane, and each stage's slots and gradient frames.

A micro-batch holds a gradient frame only from the first to the last slice of its input gradient.
"""

from collections import defaultdict
from collections.abc import Sequence
from itertools import accumulate

from soapstone.program.instructions import Pool, Template
from soapstone.program.lowering import Lowering
from soapstone.spec.plan import Schedule, Stage

MAX_GRADIENT_FRAME_COUNT = 4
"""The most micro-batches of a replica that are between two slices of their input gradients."""

_SLOT_POOLS = list(Pool)[1:-1]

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
    """Return the memory of one micro-batch of `template`: all pools that no other one shares."""
    return sum(template.pool_bytes[pool] for pool in _SLOT_POOLS)


def count_gradient_frames(slot_count: int) -> int:
    """Return how many gradient frames the `slot_count` slots of a replica share."""
    return min(slot_count, MAX_GRADIENT_FRAME_COUNT)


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
        slicings = schedule.list_slicings()
        scratch_bytes: dict[Group, int] = defaultdict(int)
        self.node = node
        self.size_bytes = 0
        self.groups: dict[int, Group] = {}
        self.slots: dict[int, list[int]] = {}
        self.gradient_frames: dict[int, list[int]] = {}
        for stage, (replica, rank) in lowerings[0].roles[node].items():
            templates = [
                t for item in lowerings for t in item.select_variants(stage, rank, slicings)
            ]
            self.groups[stage] = group = stages[stage].replicas[replica]
            sizes = (template.pool_bytes[Pool.SCRATCH] for template in templates)
            scratch_bytes[group] = max(scratch_bytes[group], *sizes)
            slot_bytes = max(map(get_slot_bytes, templates))
            self.slots[stage] = self._reserve(schedule.slots[stage][replica], slot_bytes)
            frame_bytes = max(template.pool_bytes[Pool.GRADIENT_FRAME] for template in templates)
            frame_count = count_gradient_frames(len(self.slots[stage]))
            self.gradient_frames[stage] = self._reserve(frame_count, frame_bytes)
        self.lanes = {g: self._reserve(lane_counts[g], size) for g, size in scratch_bytes.items()}

    def list_pool_offsets(self, template: Template, stage: int, slot: int) -> list[int]:
        """Return where each pool of `template` starts in `slot`. Shared pools are left at 0."""
        sizes = (template.pool_bytes[pool] for pool in _SLOT_POOLS[:-1])
        return [0, *accumulate(sizes, initial=self.slots[stage][slot]), 0]

    def _reserve(self, count: int, size_bytes: int) -> list[int]:
        offsets = [self.size_bytes + index * size_bytes for index in range(count)]
        self.size_bytes += count * size_bytes
        return offsets
