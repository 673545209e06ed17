"""A node's memory for tasks, which no routing or order of tasks can exceed."""

from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from soapstone.program.instructions import Pool, Template
from soapstone.program.lowering import Lowering
from soapstone.spec.plan import Schedule, Stage

_SLOT_POOLS = [pool for pool in Pool if pool != Pool.SCRATCH]


class Role(NamedTuple):
    """A node is `nodes[rank]` in the replica with index `replica` of `stage`."""

    stage: int
    replica: int
    rank: int
    nodes: tuple[int, ...]


def list_roles(stages: Sequence[Stage], node_count: int) -> list[list[Role]]:
    """Return the roles of each node, in stage order."""
    roles: list[list[Role]] = [[] for _ in range(node_count)]
    for index, stage in enumerate(stages):
        for replica, nodes in enumerate(stage.replicas):
            for rank, node in enumerate(nodes):
                roles[node].append(Role(index, replica, rank, nodes))
    return roles


def get_slot_bytes(template: Template) -> int:
    """Return the size of a slot: one micro-batch's frame, inboxes and outboxes."""
    return sum(template.pool_bytes[pool] for pool in _SLOT_POOLS)


class TaskMemory:
    """The workspaces and slots of the node with `roles`, which take `size_bytes`.

    A workspace holds the scratch buffers of one running task. Replicas that consist of the same
    nodes share theirs, which start at `workspace_offsets[nodes]`. They have several only if they
    are wide, and all their weights and accumulators are resident.
    """

    def __init__(self, lowering: Lowering, schedule: Schedule, roles: Sequence[Role]) -> None:
        self.templates = {role.stage: lowering.templates[role.stage][role.rank] for role in roles}
        self.size_bytes = 0
        groups: dict[tuple[int, ...], list[int]] = defaultdict(list)
        for role in roles:
            groups[role.nodes].append(role.stage)
        self.workspace_offsets: dict[tuple[int, ...], list[int]] = {}
        for nodes, indices in groups.items():
            stages = [lowering.strategy.stages[index] for index in indices]
            is_resident = all(s.resident_weights and s.resident_accumulators for s in stages)
            count = schedule.workspace_count if len(nodes) > 1 and is_resident else 1
            size_bytes = max(self.templates[index].pool_bytes[Pool.SCRATCH] for index in indices)
            self.workspace_offsets[nodes] = [self._reserve(size_bytes) for _ in range(count)]
        self._first_slot_offsets = {
            stage: self._reserve(
                schedule.slot_counts[stage][replica] * get_slot_bytes(self.templates[stage])
            )
            for stage, replica, _, _ in roles
        }

    def get_slot_offsets(self, stage: int, slot: int) -> dict[Pool, int]:
        """Return where each pool of the slot with index `slot` starts."""
        template = self.templates[stage]
        offset = self._first_slot_offsets[stage] + slot * get_slot_bytes(template)
        offsets: dict[Pool, int] = {}
        for pool in _SLOT_POOLS:
            offsets[pool] = offset
            offset += template.pool_bytes[pool]
        return offsets

    def _reserve(self, size_bytes: int) -> int:
        offset = self.size_bytes
        self.size_bytes += size_bytes
        return offset
