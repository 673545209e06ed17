"""Regular strategies: groups of replicas, with stage cuts in proportion to their speed."""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Sequence
from itertools import accumulate, pairwise
from statistics import fmean
from typing import NamedTuple

from soapstone.planner.cost.node_groups import Replicas
from soapstone.planner.cost.stage_load import StageLoads
from soapstone.planner.problem import Problem
from soapstone.planner.search.moves import SetExchange
from soapstone.planner.search.styles import Style, build_splits
from soapstone.planner.workload import get_fill, get_micro_batch_count
from soapstone.program.shards import TokenBudget
from soapstone.spec.plan import ExchangeName, Split, Stage, Strategy

_CUT_WINDOW = 6
"""How many operators on each side of the balanced cut are tried for a cheaper boundary."""


class Layout(NamedTuple):
    """Groups of `group_sizes` replicas, each with `stages_per_group` stages.

    The model runs through the groups forth and back, so that the first group has both ends of the
    model and tied embeddings stay on it. With `is_looped` it always runs forth, which needs half as
    many micro-batches to fill. With `is_uniform`, neither placement nor cuts consider the nodes'
    speeds. Cuts balance a blend of time and, with `memory_weight` up to 1, parameters per node.
    Each stage of a group has `lap_growth` times the work of its previous one: short first stages
    fill and drain the pipeline sooner, and expose less of their weights' and gradients' exchange.
    """

    style: Style
    tokens: int
    group_sizes: tuple[int, ...]
    stages_per_group: int = 1
    resident_weights: bool = True
    resident_accumulators: bool = True
    defer_weight_gradients: bool = False
    is_uniform: bool = False
    memory_weight: float = 0.0
    is_looped: bool = False
    lap_growth: float = 1.0
    exchange: ExchangeName = "direct"


def divide_evenly(total: int, part_count: int) -> tuple[int, ...]:
    """Return `part_count` integers that sum to `total` and differ by at most 1."""
    return tuple((total + index) // part_count for index in range(part_count))


class LayoutBuilder:
    """Turns layouts into strategies. Replicas are consecutive nodes of `node_order`."""

    def __init__(self, problem: Problem, loads: StageLoads) -> None:
        self._problem, self._loads = problem, loads
        self.node_order = _order_nodes(problem, by_speed=True)
        self._uniform_order = _order_nodes(problem, by_speed=False)
        sizes = (
            sum(p.region.element_count for p in op.parameters) for op in problem.graph.operators
        )
        counts = list(accumulate(sizes, initial=0))
        self._parameter_fractions = [count / counts[-1] for count in counts]
        self._splits: dict[tuple[Style, int], tuple[Split, ...]] = {}
        self._prefix_seconds: dict[tuple[Style, int], list[float]] = {}
        self._strategies: dict[Layout, tuple[list[Replicas], list[int]]] = {}

    def get_splits(self, style: Style, tokens: int) -> tuple[Split, ...]:
        """Return the split of every operator."""
        if (style, tokens) not in self._splits:
            block_count = TokenBudget(self._problem.job, tokens).max_degree
            self._splits[style, tokens] = build_splits(self._problem.structure, style, block_count)
        return self._splits[style, tokens]

    def get_prefix_seconds(self, style: Style, tokens: int) -> list[float]:
        """Return one micro-batch's time on a reference replica, up to each cut."""
        if (style, tokens) not in self._prefix_seconds:
            costs = self._problem.costs.list_operator_costs(
                0, self.get_splits(style, tokens), tokens
            )
            group = self._loads.groups.get_group((tuple(self.node_order[: style.width]),))
            seconds = (sum(self._loads.get_task_seconds(cost, group)) for cost in costs)
            prefix = accumulate((value * group.mean_speed for value in seconds), initial=0.0)
            self._prefix_seconds[style, tokens] = list(prefix)
        return self._prefix_seconds[style, tokens]

    def build_strategy(self, layout: Layout) -> Strategy:
        """Return the strategy of `layout`, which has at most one stage for each operator."""
        placement, cuts = self._place_stages(layout)
        splits = self.get_splits(layout.style, layout.tokens)
        stages = tuple(
            Stage(splits[start:stop], replicas, *layout[4:7])
            for replicas, (start, stop) in zip(placement, pairwise(cuts), strict=True)
        )
        return SetExchange(layout.exchange, self._problem.hardware).apply(
            Strategy(stages, layout.tokens)
        )

    def resize_groups(self, layout: Layout) -> Layout:
        """Return `layout` with replicas moved to groups whose operators could not be cut evenly."""
        placement, cuts = self._place_stages(layout)
        prefix = self.get_prefix_seconds(layout.style, layout.tokens)
        loads: dict[Replicas, float] = defaultdict(float)
        for replicas, (start, stop) in zip(placement, pairwise(cuts), strict=True):
            speed = self._loads.groups.get_group(replicas).mean_speed
            loads[replicas] += (prefix[stop] - prefix[start]) / speed
        sizes, seconds = [1] * len(loads), list(loads.values())
        for _ in range(sum(layout.group_sizes) - len(sizes)):
            sizes[max(range(len(sizes)), key=lambda group: seconds[group] / sizes[group])] += 1
        return layout._replace(group_sizes=tuple(sizes))

    def list_rack_sizes(self, width: int) -> list[int]:
        """Return the number of replicas of `width` that start in each rack."""
        nodes = self._problem.hardware.nodes
        first_nodes = self.node_order[: len(nodes) // width * width : width]
        return list(Counter(nodes[node].rack for node in first_nodes).values())

    def _place_stages(self, layout: Layout) -> tuple[list[Replicas], list[int]]:
        """Return the replicas of each stage, and the operator numbers that bound the stages."""
        key = Layout(
            *layout[:4],
            is_uniform=layout.is_uniform,
            memory_weight=layout.memory_weight,
            is_looped=layout.is_looped,
            lap_growth=layout.lap_growth,
        )
        if key not in self._strategies:
            width = layout.style.width
            order = self._uniform_order
            if not layout.is_uniform:
                by_speed = sorted(
                    self.node_order, key=self._problem.hardware.get_gflops, reverse=True
                )
                fastest = set(by_speed[: width * sum(layout.group_sizes)])
                order = [node for node in self.node_order if node in fastest]
            groups = [
                tuple(tuple(order[i * width : (i + 1) * width]) for i in range(start, stop))
                for start, stop in pairwise(accumulate(layout.group_sizes, initial=0))
            ]
            turns = [1, 1 if layout.is_looped else -1]
            laps = (groups[:: turns[lap % 2]] for lap in range(layout.stages_per_group))
            placement = [replicas for lap in laps for replicas in lap]
            cuts = self.cut_stages(
                placement,
                self.get_prefix_seconds(layout.style, layout.tokens),
                layout.tokens,
                layout.is_uniform,
                layout.memory_weight,
                layout.lap_growth,
            )
            self._strategies[key] = placement, cuts
        return self._strategies[key]

    def cut_stages(
        self,
        placement: Sequence[Replicas],
        prefix: Sequence[float],
        tokens: int,
        is_uniform: bool = False,
        memory_weight: float = 0.0,
        lap_growth: float = 1.0,
    ) -> list[int]:
        """Return cuts that give each group work in proportion to its throughput, or equal work.

        Stages are cut from the last, whose loss operator may exceed a share. A group's later
        stages make up for the rounding of its earlier ones.
        """
        problem, count = self._problem, get_micro_batch_count(self._problem.job, tokens)
        groups = [self._loads.groups.get_group(replicas) for replicas in placement]
        stages_left = Counter(groups)
        needs = {group: n / group.get_makespan(count * n) for group, n in stages_left.items()}
        needs = dict.fromkeys(needs, 1.0) if is_uniform else needs
        total, time_weight = prefix[-1], 1 - memory_weight
        scale, memory_need = total / sum(needs.values()), memory_weight * total / len(needs)
        needs = {group: time_weight * need * scale + memory_need for group, need in needs.items()}
        if memory_weight:
            pairs = zip(prefix, self._parameter_fractions, strict=True)
            prefix = [time_weight * time + memory_weight * total * part for time, part in pairs]
        live, cuts = problem.structure.live_features, [len(prefix) - 1]
        byte_count = 4 * tokens * get_fill(problem.job, tokens)
        for stage in range(len(groups) - 1, 0, -1):
            group, stop = groups[stage], cuts[-1]
            lap_total = sum(lap_growth**-lap for lap in range(stages_left[group]))
            share = needs[group] / lap_total / sum(needs.values())
            target = prefix[stop] * (1 - share)
            # Both sides spend CPU time on each feature that crosses the cut, in both directions.
            feature_seconds = byte_count * (
                4 * group.io_byte_seconds * group.core_share
                + group.byte_seconds.between_groups * len(group.replicas) / count
            )
            middle = min(max(bisect_left(prefix, target), stage), stop - 1)
            window = range(max(stage, middle - _CUT_WINDOW), min(stop, middle + _CUT_WINDOW))
            _, cut = min((abs(prefix[i] - target) + live[i] * feature_seconds, i) for i in window)
            cuts.append(cut)
            stages_left[group] -= 1
            needs[group] = max(1e-12, needs[group] - (prefix[stop] - prefix[cut]))
            if not stages_left[group]:
                del needs[group]
        return [0, *reversed(cuts)]


def _order_nodes(problem: Problem, by_speed: bool) -> list[int]:
    """Order nodes by rack, then optionally by speed, keeping the nodes of a host together.

    Slow nodes come first: they get few operators, which leaves memory for the many micro-batches
    that early stages have in flight.
    """
    hardware = problem.hardware
    racks: dict[str | None, int] = {}
    speeds = [hardware.get_gflops(index) * by_speed for index in range(len(hardware))]
    host_nodes: dict[str, list[int]] = defaultdict(list)
    for index, node in enumerate(hardware.nodes):
        racks.setdefault(node.rack, index)
        host_nodes[node.host].append(index)
    hosts = {
        host: (fmean(speeds[i] for i in nodes), nodes[0]) for host, nodes in host_nodes.items()
    }
    return sorted(
        range(len(hardware)),
        key=lambda i: (racks[hardware.nodes[i].rack], hosts[hardware.nodes[i].host], speeds[i]),
    )
