"""The search's estimate of each node's memory and chunks, which needs no lowering."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from soapstone.data.reader import estimate_reader_bytes
from soapstone.graph.operators.rotary import Rotary
from soapstone.planner.cost.hardware import Floats
from soapstone.planner.cost.rates import STATE_BYTES_PER_ELEMENT
from soapstone.planner.cost.stage_load import StageLoad
from soapstone.planner.memory.slots import RESERVED_FRACTION, Policy, count_workspaces
from soapstone.planner.memory.twins import MAX_SPARE_FRACTION, choose_twin_groups
from soapstone.planner.problem import Problem
from soapstone.planner.workload import get_lookup_table
from soapstone.program.arena_layout import ArenaLayout
from soapstone.program.ownership import OWNER_BYTES_PER_ELEMENT
from soapstone.spec.precision import Precision

INSTRUCTION_BYTES = 300
PASS_BYTES = 2000
"""Bounds on the Python objects in which each worker holds the whole program."""

_PEER_BYTES = 32 << 10
"""A bound on the objects of a peer's four connections (journal/scaling.md)."""


class Ownership(NamedTuple):
    """The `elements` that each node owns, and its part `fractions[stage, node]` of each stage's.

    A last row of `fractions` is for the table of row look-ups.
    """

    elements: Floats
    fractions: Floats
    twin_groups: tuple[tuple[int, ...], ...] = ()


class MemoryEstimate(NamedTuple):
    """With one slot in each stage, nodes have `spare_bytes` for more. It fits if `ratio` <= 1."""

    ownership: Ownership
    spare_bytes: Floats
    ratio: float


def get_process_bytes(problem: Problem) -> Floats:
    """Return what each node needs besides its arena and its program."""
    datasets = (problem.job.data, problem.job.validation)
    reader_bytes = sum(estimate_reader_bytes(dataset) for dataset in datasets if dataset)
    other_bytes = reader_bytes + Rotary.count_table_bytes(problem.graph.operators)
    return problem.hardware.fixed_bytes + other_bytes + len(problem.hardware) * _PEER_BYTES


def get_owner_bytes(problem: Problem, has_weights: bool, has_accumulators: bool) -> int:
    """Return what an owned element adds to the resident shards. Packed weights cannot hold it."""
    is_shared = has_weights and problem.job.precision == Precision.FLOAT32
    return OWNER_BYTES_PER_ELEMENT - 4 * is_shared - 8 * has_accumulators


def build_membership(loads: Sequence[StageLoad], node_count: int) -> Floats:
    """Return 1 at `[stage, node]` for the nodes of each stage, and 0 elsewhere."""
    members = np.zeros((len(loads), node_count))
    for row, load in zip(members, loads, strict=True):
        row[np.array(load.stage.replicas)] = 1
    return members


def estimate_memory(problem: Problem, loads: Sequence[StageLoad], policy: Policy) -> MemoryEstimate:
    """Give chunks to their users, and those that do not fit there to the nodes that have space."""
    hardware = problem.hardware
    members = build_membership(loads, len(hardware))
    workspace_count = policy.workspace_count
    scratch = [[x.scratch_bytes * count_workspaces(x.stage, workspace_count)] for x in loads]
    used_bytes = get_process_bytes(problem) + ArenaLayout(problem.graph, (), 0, []).size_bytes
    used_bytes += (members * scratch).max(axis=0) + sum(map(estimate_program_bytes, loads))
    element_bytes = np.full(len(hardware), float(OWNER_BYTES_PER_ELEMENT))
    for row, load in zip(members, loads, strict=True):
        used_bytes += row * (load.resident_bytes + load.slot_bytes)
        residency = load.stage.resident_weights, load.stage.resident_accumulators
        element_bytes[row > 0] = get_owner_bytes(problem, *residency)
    free_bytes = hardware.memory_bytes * (1 - RESERVED_FRACTION) - used_bytes
    elements, fractions, _ = _divide_among_users(problem, loads, members)
    disk_elements = problem.get_owner_capacities(policy.has_weak_owners)
    kept = np.minimum(elements, np.minimum(free_bytes.clip(0) / element_bytes, disk_elements))
    free_bytes -= kept * element_bytes
    space = np.minimum(free_bytes / OWNER_BYTES_PER_ELEMENT, disk_elements - kept).clip(1e-9)
    taken = (elements - kept).sum() * space / space.sum()
    fractions = fractions * kept / elements.clip(1e-9)
    fractions += np.outer(1 - fractions.sum(axis=1), space / space.sum()).clip(0)
    free_bytes -= taken * OWNER_BYTES_PER_ELEMENT
    excess_bytes = (taken.sum() - space.sum()) * OWNER_BYTES_PER_ELEMENT
    ratio = max(
        (used_bytes / hardware.memory_bytes).max(),
        (taken.sum() >= 1) * (1 + excess_bytes / hardware.memory_bytes.sum()),
    )
    mirror_bytes = STATE_BYTES_PER_ELEMENT * (kept + taken)
    stages = [load.stage for load in loads]
    limits = MAX_SPARE_FRACTION * free_bytes
    twins = choose_twin_groups(problem, stages, limits, lambda nodes: mirror_bytes[nodes].max())
    ownership = Ownership(kept + taken, fractions, twins.groups)
    return MemoryEstimate(ownership, free_bytes - twins.mirror_bytes, float(ratio))


def estimate_program_bytes(load: StageLoad) -> float:
    """An operator has about three passes, and a transfer six instructions."""
    pass_bytes = 3 * len(load.stage.splits) * (PASS_BYTES + INSTRUCTION_BYTES)
    transfer_count = load.costs.message_count * load.stage.width
    return load.stage.width * pass_bytes + 6 * transfer_count * INSTRUCTION_BYTES


def _divide_among_users(problem: Problem, loads: Sequence[StageLoad], members: Floats) -> Ownership:
    table = get_lookup_table(problem.graph)
    is_tied = table is not None and problem.graph.use_counts[table] > 1
    weights = np.vstack([members, members[-1 if is_tied else 0]]) * problem.owner_weights
    fractions = weights / weights.sum(axis=1, keepdims=True)
    counts = [load.costs.parameter_elements for load in loads]
    counts.append(table.region.element_count if table and not is_tied else 0)
    elements = (fractions.T * counts).sum(axis=1)
    return Ownership(elements * problem.graph.parameter_count / sum(counts), fractions)
