"""Which replicas mirror each other's chunks."""

from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np

from soapstone.planner.cost.hardware import Domain, Floats
from soapstone.planner.problem import Problem
from soapstone.program.task_memory import list_roles
from soapstone.spec.plan import Stage

MAX_SPARE_FRACTION = 0.5
"""The part of a node's spare memory that a mirror may take from its slots."""

_BUFFER_BYTES_PER_ELEMENT = 9
"""For the packed mean gradient of one chunk that is being sent, and one that is being received."""


class TwinGroups(NamedTuple):
    """The `groups` of `Plan.twin_groups`, and the size of each node's largest mirror."""

    groups: tuple[tuple[int, ...], ...]
    mirror_bytes: Floats


def choose_twin_groups(
    problem: Problem,
    stages: Sequence[Stage],
    spare_bytes: Floats,
    measure_largest_mirror: Callable[[list[int]], float],
) -> TwinGroups:
    """Group the nodes that have the same resident weights, and `spare_bytes` for a mirror."""
    hardware = problem.hardware
    replicas = defaultdict(list)
    for node, roles in enumerate(
        list_roles(stages, len(hardware)) if problem.may_mirror.any() else ()
    ):
        has_weights = any(stages[role.stage].resident_weights for role in roles)
        if has_weights and problem.may_mirror[node] and spare_bytes[node] > 0:
            replicas[tuple((role.stage, role.rank) for role in roles)].append(node)
    has_racks = hardware.domain_counts[Domain.RACK] > 1
    domains = hardware.domains[Domain.RACK if has_racks else Domain.HOST]
    buffer_bytes = _BUFFER_BYTES_PER_ELEMENT * max(problem.chunk_sizes)
    groups = []
    mirror_bytes = np.zeros(len(hardware))
    for members in replicas.values():
        size_bytes = measure_largest_mirror(members) + buffer_bytes
        group = [node for node in members if size_bytes <= spare_bytes[node]]
        if len(set(domains[group])) > 1:
            groups.append(tuple(group))
            mirror_bytes[group] = size_bytes
    return TwinGroups(tuple(groups), mirror_bytes)
