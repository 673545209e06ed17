"""The second level of the search: regular layouts of groups, stages and nodes."""

from collections import defaultdict
from collections.abc import Sequence
from itertools import accumulate, groupby, pairwise
from statistics import fmean
from typing import Literal, NamedTuple

from soapstone.planner.cost.node_groups import NodeGroup, NodeGroups, Replicas
from soapstone.planner.layout import Layout, Placement, Residency, Style, list_exchange_names
from soapstone.planner.problem import Problem
from soapstone.planner.search.cuts import Balance, choose_cuts
from soapstone.planner.search.styles import StyleSearch

_GOLDEN_RATIO = (1 + 5**0.5) / 2
"""Its multiples modulo 1 spread most evenly."""

Sizing = Literal["even", "equal", "racks", "loads"]
"""Groups differ by one replica, leave the remainder idle, end with racks or follow their work."""


class Shape(NamedTuple):
    """`replica_count` replicas of the fastest nodes in `group_count` groups, which share stages.

    The model runs through the groups in laps, and its last stage ends one. Unless `is_looped`, laps
    alternate in direction, so that tied embeddings can stay on one group. Slow nodes come first
    unless `is_reversed`: their few operators leave memory for the micro-batches of early stages.
    """

    style: Style
    replica_count: int
    group_count: int
    stage_count: int
    residency: Residency = Residency.BOTH
    is_deferred: bool = False
    sizing: Sizing = "even"
    is_looped: bool = True
    is_reversed: bool = False
    balance: Balance = Balance()


class LayoutBuilder:
    """Turns shapes into layouts.

    With `is_baseline`, splits are the regular ones, and neither placement nor cuts consider the
    nodes' speeds. `effort` counts about the seconds spent on styles.
    """

    def __init__(self, problem: Problem, is_baseline: bool = False) -> None:
        self.problem, self.is_baseline, hardware = problem, is_baseline, problem.hardware
        self.groups = NodeGroups(problem)
        self.effort = 0.0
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

    def get_styles(self, width: int, tokens: int) -> StyleSearch:
        """Return the styles for micro-batches of `tokens` on `width` ranks."""
        if (width, tokens) not in self._styles:
            group = self.groups[self.form_replicas(self.node_order, width)]
            styles = StyleSearch(self.problem, group, width, tokens, self.is_baseline)
            self._styles[width, tokens] = styles
            self.effort += 8e-3 + 1e-4 * styles.shard_count
        return self._styles[width, tokens]

    def find_style(self, style: Style, width: int, tokens: int) -> Style | None:
        """Return the fastest style of `width` and `tokens` that recomputes what `style` does."""
        return next(iter(self.get_styles(width, tokens).get_frontier(style.recomputation)), None)

    def form_replicas(self, nodes: Sequence[int], width: int) -> Replicas:
        """Return as many replicas as possible of the fastest of `nodes`, which keep their order."""
        count = len(nodes) // width * width
        fastest = set(sorted(nodes, key=lambda node: -self.problem.node_speeds[node])[:count])
        chosen = [node for node in nodes if node in fastest]
        return tuple(tuple(chosen[start : start + width]) for start in range(0, count, width))

    def build_layout(self, shape: Shape) -> Layout:
        """Return the layout of `shape`."""
        width, group_count, count = shape.style.width, shape.group_count, shape.replica_count
        count -= count % group_count * (shape.sizing == "equal")
        used = set(self.fastest_nodes[: count * width])
        order = self.node_order[:: -1 if shape.is_reversed else 1]
        replicas = self.form_replicas([node for node in order if node in used], width)
        replicas = self._mix_replicas(replicas)
        bounds = [count * index // group_count for index in range(group_count + 1)]
        if shape.sizing == "racks":
            racks = [self.problem.hardware.rack_numbers[nodes[0]] for nodes in replicas]
            edges = [0, *(i for i in range(1, count) if racks[i] != racks[i - 1]), count]
            nearest = [min(edges, key=lambda edge: abs(edge - bound)) for bound in bounds]
            bounds = nearest if len(set(nearest)) == len(bounds) else bounds
        layout = self._place_stages(
            shape, [self.groups[replicas[a:b]] for a, b in pairwise(bounds)]
        )
        if shape.sizing == "loads":
            seconds = dict.fromkeys((self.groups[replicas[a:b]] for a, b in pairwise(bounds)), 0.0)
            for stage, (start, stop) in zip(layout.stages, pairwise(layout.cuts), strict=True):
                seconds[stage.group] += (
                    sum(stage.style.sum_costs(start, stop)[:3]) / stage.group.mean_speed
                )
            bounds = list(accumulate(divide_replicas(list(seconds.values()), count), initial=0))
            return self._place_stages(
                shape, [self.groups[replicas[a:b]] for a, b in pairwise(bounds)]
            )
        return layout

    def recut_layout(self, layout: Layout, balance: Balance) -> Layout:
        """Return `layout` with the cuts that suit its stages."""
        return layout._replace(
            cuts=choose_cuts(self.problem, layout.stages, balance, self.is_baseline)
        )

    def _mix_replicas(self, replicas: Replicas) -> Replicas:
        """Return an order in which neighbors have unlike measured speeds, if those are uncertain.

        Routing then evens out the errors, which add up in a group of only slow or only fast nodes.
        """
        hardware, mixed = self.problem.hardware, list[tuple[int, ...]]()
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

    def _place_stages(self, shape: Shape, groups: list[NodeGroup]) -> Layout:
        lap_count = -(-shape.stage_count // len(groups))
        laps = (groups[:: 1 if shape.is_looped or lap % 2 == 0 else -1] for lap in range(lap_count))
        sequence = [group for lap in laps for group in lap][-shape.stage_count :]
        stages = (Placement(g, shape.style, shape.residency, shape.is_deferred) for g in sequence)
        exchange = "direct" if self.is_baseline else list_exchange_names(self.problem.hardware)[-1]
        return self.recut_layout(Layout(tuple(stages), (), exchange), shape.balance)


def divide_replicas(loads: Sequence[float], replica_count: int) -> list[int]:
    """Return group sizes of at least 1 for which the largest of `loads` over its size is least."""
    sizes = [1] * len(loads)
    for _ in range(replica_count - len(sizes)):
        sizes[max(range(len(sizes)), key=lambda group: loads[group] / sizes[group])] += 1
    return sizes
