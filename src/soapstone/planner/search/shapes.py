"""The second level of the search: regular layouts of groups, stages and nodes."""

from collections import defaultdict
from collections.abc import Sequence
from itertools import accumulate, groupby, pairwise
from statistics import fmean
from typing import Literal, NamedTuple

from soapstone.planner.cost.node_groups import NodeGroup, NodeGroups, Replicas
from soapstone.planner.layout import (
    Layout,
    Placement,
    RecomputationScope,
    Residency,
    Style,
    sum_stage_costs,
)
from soapstone.planner.problem import Problem
from soapstone.planner.search.cuts import Balance, choose_cuts
from soapstone.planner.search.styles import StyleSearch
from soapstone.planner.workload import get_micro_batch_count
from soapstone.spec.plan import ExchangeName, Phase

_GOLDEN_RATIO = (1 + 5**0.5) / 2
"""Its multiples modulo 1 spread most evenly."""

Sizing = Literal["equal", "racks", "loads"]
"""Groups are equal and leave the remainder idle, end with racks, or follow their work."""


class Shape(NamedTuple):
    """Replicas of `width` of the `node_count` fastest nodes in `group_count` groups.

    The model runs through the groups in laps, and its last stage ends one. Unless `is_looped`, laps
    alternate in direction, so that tied embeddings can stay on one group. Slow nodes come first
    unless `is_reversed`: their few operators leave memory for the micro-batches of early stages.
    `style` is an index into the frontier of splits. The other fields are those of a `Layout`.
    """

    width: int
    tokens: int
    node_count: int
    group_count: int = 1
    stage_count: int = 1
    recomputation: RecomputationScope = RecomputationScope.NONE
    style: int = 0
    residency: Residency = Residency.BOTH
    is_deferred: bool = False
    shares_head: bool = False
    lane_count: int = 1
    exchange: ExchangeName = "direct"
    sizing: Sizing = "loads"
    is_looped: bool = True
    is_reversed: bool = False
    balance: Balance = Balance()


class LayoutBuilder:
    """Turns shapes into layouts.

    With `is_baseline`, splits are the regular ones, and neither placement nor cuts consider the
    nodes' speeds.
    """

    def __init__(self, problem: Problem, is_baseline: bool = False) -> None:
        self.problem = problem
        self.is_baseline = is_baseline
        hardware = problem.hardware
        self.groups = NodeGroups(problem)
        self._effort = 0.0
        speeds = [1.0 if is_baseline else speed for speed in problem.node_speeds]
        host_speeds = defaultdict(list)
        for host, speed in zip(hardware.host_numbers, speeds, strict=True):
            host_speeds[host].append(speed)
        keys = [
            (rack, fmean(host_speeds[host]), host, speed)
            for rack, host, speed in zip(
                hardware.rack_numbers, hardware.host_numbers, speeds, strict=True
            )
        ]
        self.node_order = sorted(range(len(hardware)), key=keys.__getitem__)
        self.fastest_nodes = sorted(
            self.node_order,
            key=lambda n: (-problem.node_speeds[n], -hardware.nodes[n].memory_bytes),
        )
        self._styles: dict[tuple[int, int], StyleSearch] = {}
        self._replicas: dict[tuple[int, int, bool], Replicas] = {}

    @property
    def effort(self) -> float:
        """About the seconds spent on styles, groups and cuts."""
        return self._effort + self.groups.effort

    def get_styles(self, width: int, tokens: int) -> StyleSearch:
        """Return the styles for micro-batches of `tokens` on `width` ranks."""
        if (width, tokens) not in self._styles:
            group = self.groups[self.form_replicas(self.node_order, width)]
            styles = StyleSearch(self.problem, group, width, tokens, self.is_baseline)
            self._styles[width, tokens] = styles
            self._effort += 8e-3 + 1e-4 * styles.shard_count
        return self._styles[width, tokens]

    def form_replicas(self, nodes: Sequence[int], width: int) -> Replicas:
        """Return as many replicas as possible of the fastest of `nodes`, which keep their order."""
        count = len(nodes) // width * width
        fastest = set(sorted(nodes, key=lambda node: -self.problem.node_speeds[node])[:count])
        chosen = [node for node in nodes if node in fastest]
        return tuple(tuple(chosen[start : start + width]) for start in range(0, count, width))

    def build_layout(self, shape: Shape, idle_fractions: tuple[float, ...] = ()) -> Layout | None:
        """Return the layout of `shape` for groups with `idle_fractions`, if any style exists."""
        width = shape.width
        group_count = shape.group_count
        frontier = self.get_styles(width, shape.tokens).get_frontier(shape.recomputation)
        if not frontier:
            return None
        style = frontier[min(shape.style, len(frontier) - 1)]
        shape = shape._replace(balance=shape.balance._replace(idle_fractions=idle_fractions))
        micro_batch_count = get_micro_batch_count(self.problem.job, shape.tokens)
        count = min(shape.node_count // width, group_count * micro_batch_count)
        count -= count % group_count * (shape.sizing == "equal")
        replicas = self._list_replicas(count, width, shape.is_reversed)
        bounds = [count * index // group_count for index in range(group_count + 1)]
        if shape.sizing == "racks":
            racks = [self.problem.hardware.rack_numbers[nodes[0]] for nodes in replicas]
            edges = [0, *(i for i in range(1, count) if racks[i] != racks[i - 1]), count]
            nearest = [min(edges, key=lambda edge: abs(edge - bound)) for bound in bounds]
            bounds = nearest if len(set(nearest)) == len(bounds) else bounds
        groups = [self.groups[replicas[a:b]] for a, b in pairwise(bounds)]
        layout = self._place_stages(shape, style, groups)
        if shape.sizing != "loads" or group_count == 1:
            return layout
        fractions = shape.balance.list_work_fractions(group_count)
        speeds = {g: g.mean_speed * f for g, f in zip(layout.list_groups(), fractions, strict=True)}
        loads = dict.fromkeys(groups, 0.0)
        seconds = sum_stage_costs(layout.stages, layout.cuts)[:, : len(Phase)].sum(axis=1)
        for stage, stage_seconds in zip(layout.stages, seconds.tolist(), strict=True):
            loads[stage.group] += stage_seconds / speeds[stage.group]
        new_bounds = list(accumulate(divide_replicas(list(loads.values()), count), initial=0))
        if new_bounds == bounds:
            return layout
        groups = [self.groups[replicas[a:b]] for a, b in pairwise(new_bounds)]
        return self._place_stages(shape, style, groups)

    def recut_layout(self, layout: Layout, balance: Balance) -> Layout:
        """Return `layout` with the cuts that suit its stages."""
        self._effort += 3e-4 + 8e-5 * len(layout.stages)
        return layout._replace(cuts=choose_cuts(self.problem, layout, balance, self.is_baseline))

    def _list_replicas(self, count: int, width: int, is_reversed: bool) -> Replicas:
        if (key := (count, width, is_reversed)) not in self._replicas:
            used = set(self.fastest_nodes[: count * width])
            nodes = [node for node in self.node_order[:: -1 if is_reversed else 1] if node in used]
            self._replicas[key] = self._mix_replicas(self.form_replicas(nodes, width))
        return self._replicas[key]

    def _mix_replicas(self, replicas: Replicas) -> Replicas:
        """Return an order in which neighbors have unlike measured speeds, if those are uncertain.

        Routing then evens out the errors, which add up in a group of only slow or only fast nodes.
        """
        hardware = self.problem.hardware
        mixed = list[tuple[int, ...]]()
        has_own_hosts = len(set(hardware.host_numbers)) == len(hardware)
        if self.is_baseline or not (hardware.speed_deviation and has_own_hosts):
            return replicas
        kinds = [(node.rack, node.cores) for node in hardware.nodes]
        for _, members in groupby(replicas, key=lambda nodes: kinds[nodes[0]]):
            run = list(members)
            speeds = [self.problem.node_speeds[nodes[0]] for nodes in run]
            stride = _GOLDEN_RATIO * (max(speeds) < 2 * min(speeds))
            mixed += [run[i] for i in sorted(range(len(run)), key=lambda i: i * stride % 1)]
        return tuple(mixed)

    def _place_stages(self, shape: Shape, style: Style, groups: list[NodeGroup]) -> Layout:
        lap_count = -(-shape.stage_count // len(groups))
        laps = (groups[:: 1 if shape.is_looped or lap % 2 == 0 else -1] for lap in range(lap_count))
        sequence = [group for lap in laps for group in lap][-shape.stage_count :]
        is_deferred = shape.is_deferred and len(groups) > 1
        stages = tuple(Placement(group, style, shape.residency, is_deferred) for group in sequence)
        layout = Layout(stages, (), shape.exchange, shape.shares_head, shape.lane_count)
        return self.recut_layout(layout, shape.balance)


def divide_replicas(loads: Sequence[float], replica_count: int) -> list[int]:
    """Return group sizes of at least 1 for which the largest of `loads` over its size is least."""
    spare_count = replica_count - len(loads)
    sizes = [max(1, int(spare_count * load / sum(loads))) for load in loads]
    for _ in range(replica_count - sum(sizes)):
        sizes[max(range(len(sizes)), key=lambda group: loads[group] / sizes[group])] += 1
    return sizes
