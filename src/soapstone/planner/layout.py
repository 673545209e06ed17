"""Strategies in the form that the search changes: stages that take their splits from styles."""

from collections.abc import Sequence
from dataclasses import dataclass
from enum import IntEnum
from functools import cached_property
from heapq import heapreplace
from typing import NamedTuple

import numpy as np

from soapstone.planner.cost.hardware import Hardware
from soapstone.planner.cost.node_groups import NodeGroup
from soapstone.planner.cost.operator_costs import Array, Column, StageCost
from soapstone.planner.problem import Problem
from soapstone.spec.plan import ExchangeName, Split, Stage, Strategy


class RecomputationScope(IntEnum):
    """What the backward pass repeats."""

    NONE = 0
    ROWWISE = 1  # Norms and activations.
    PRODUCTS = 2  # All but the residuals and attention.
    BLOCKS = 3  # All but the residuals.


class Residency(IntEnum):
    """How many of a stage's weights and accumulators, in this order, stay on its nodes."""

    NONE = 0
    WEIGHTS = 1
    BOTH = 2


@dataclass(frozen=True, eq=False)
class Style:
    """A split of every operator among `width` ranks, and the `costs[operator]` of a micro-batch."""

    width: int
    tokens: int
    recomputation: RecomputationScope
    splits: tuple[Split, ...]
    costs: Array

    @cached_property
    def prefix_costs(self) -> Array:
        """The sums of `costs` before each cut."""
        return np.concatenate([0 * self.costs[:1], self.costs.cumsum(axis=0)])

    @cached_property
    def shard_counts(self) -> list[int]:
        """The ranks that share the tensors which cross each cut."""
        return [len(split.ranks) for split in (*self.splits, self.splits[-1])]


class Placement(NamedTuple):
    """A stage without its operators."""

    group: NodeGroup
    style: Style
    residency: Residency
    is_deferred: bool


def sum_stage_costs(stages: Sequence[Placement], cuts: Sequence[int]) -> Array:
    """Return the `StageCost` of each of `stages`, as rows."""
    sums = np.zeros((len(stages), len(StageCost._fields)))
    styles = [stage.style for stage in stages]
    for style in set(styles):
        rows = np.diff(style.prefix_costs[list(cuts)], axis=0)
        scratch_bytes = style.costs[: cuts[-1], Column.SCRATCH_BYTES]
        rows[:, Column.SCRATCH_BYTES] = np.maximum.reduceat(scratch_bytes, cuts[:-1])
        np.copyto(sums, rows, where=np.array([other is style for other in styles])[:, None])
    return sums


class Layout(NamedTuple):
    """Stage i has `stages[i]` and the operators from `cuts[i]` to `cuts[i + 1]`.

    The groups of two stages are the same or have no common node. If the layout `shares_head`, the
    operators after the last cut are one more stage, on the replicas of all groups. The nodes of the
    last stage own the chunks of the operators `delegated_operators`, as far as they have space.
    """

    stages: tuple[Placement, ...]
    cuts: tuple[int, ...]
    exchange: ExchangeName
    shares_head: bool = False
    lane_count: int = 1
    delegated_operators: range = range(0)

    @property
    def tokens(self) -> int:
        """The token budget of a micro-batch."""
        return self.stages[0].style.tokens

    @property
    def is_coupled(self) -> bool:
        """Whether nodes wait for each other's tasks or weights."""
        group, _, residency, _ = self.stages[0]
        return len(self.stages) > 1 or group.width > 1 or residency < Residency.BOTH

    def list_groups(self) -> list[NodeGroup]:
        """Return the distinct groups, in the order of their first stages."""
        return list(dict.fromkeys(stage.group for stage in self.stages))

    def list_stages(self) -> tuple[tuple[Placement, ...], tuple[int, ...]]:
        """Return `stages` and `cuts` with the shared head."""
        if not self.shares_head:
            return self.stages, self.cuts
        last = self.stages[-1]
        head = last._replace(group=last.group.join_groups(self.list_groups()), is_deferred=False)
        return (*self.stages, head), (*self.cuts, len(last.style.splits))

    def list_delegated_owners(self, problem: Problem) -> dict[int, int]:
        """Return an owner for each chunk of `delegated_operators`, with fewer on slow nodes."""
        graph = problem.graph
        operators = (graph.operators[index] for index in self.delegated_operators)
        parameters = dict.fromkeys(p for operator in operators for p in operator.parameters)
        speeds = problem.node_speeds
        loads = [(0.0, node) for node in sorted(self.stages[-1].group.nodes)]
        owners = {}
        for number, _, region in (c for p in parameters for c in graph.chunks_by_parameter[p]):
            load, node = loads[0]
            owners[number] = node
            heapreplace(loads, (load + region.element_count / speeds[node], node))
        return owners

    def build_strategy(self, hardware: Hardware) -> Strategy:
        """Return the strategy that workers can run."""
        placements, cuts = self.list_stages()
        stages = [
            Stage(
                style.splits[start:stop],
                group.replicas,
                resident_weights=residency >= Residency.WEIGHTS,
                resident_accumulators=residency == Residency.BOTH,
                defer_weight_gradients=is_deferred,
            )
            for (group, style, residency, is_deferred), start, stop in zip(
                placements, cuts, cuts[1:], strict=False
            )
        ]
        return build_strategy(hardware, stages, self.tokens, self.exchange)


def build_strategy(
    hardware: Hardware, stages: Sequence[Stage], tokens: int, exchange: ExchangeName
) -> Strategy:
    """Return a strategy that exchanges weights and gradients over a topology of `hardware`."""
    hosts = hardware.host_numbers if exchange in ("host", "rack") else ()
    racks = hardware.rack_numbers if exchange == "rack" else ()
    if racks and len(set(hosts)) == len(hosts):
        hosts = ()
    return Strategy(tuple(stages), tokens, exchange, racks, hosts)


def list_exchange_names(hardware: Hardware) -> list[ExchangeName]:
    """Return the topologies that can be the fastest. A ring never is (journal/relays.md)."""
    names: list[ExchangeName] = ["direct"]
    if 1 < len(set(hardware.host_numbers)) < len(hardware):
        names.append("host")
    if hardware.uplink_byte_seconds:
        names.append("rack")
    return names
