"""The first tier of the search: regular layouts, of which the named baselines are subsets."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import accumulate, groupby, pairwise, product
from math import inf, log
from typing import Literal, NamedTuple

from soapstone.planner.cost.estimator import Estimate, Estimator
from soapstone.planner.cost.hardware import Hardware
from soapstone.planner.problem import Problem
from soapstone.planner.search.layouts import Layout, LayoutBuilder, divide_evenly
from soapstone.planner.search.moves import list_exchange_names
from soapstone.planner.search.styles import Recomputation, Style
from soapstone.planner.workload import get_micro_batch_count, list_token_budgets
from soapstone.spec.plan import Strategy

BaselineName = Literal["data", "fsdp", "pipeline", "tensor", "3d"]
BASELINE_NAMES: tuple[BaselineName, ...] = ("data", "fsdp", "pipeline", "tensor", "3d")

MAX_TASK_COUNT = 160_000
"""Longer schedules take too long to order, simulate and distribute."""

_MAX_WIDTH = 16
_MAX_DEPTH = 48
MAX_TENSOR_WIDTH = 64
_MAX_BUDGET_COUNT = 4
_MAX_MEMORY_RATIO = 0.97
_PRUNED_RATIO = 1.3
RECOMPUTATIONS: tuple[Recomputation, ...] = ("none", "rowwise", "blocks")


class Candidate(NamedTuple):
    """A strategy, with its estimate and the cost that the search minimizes."""

    cost: float
    strategy: Strategy
    estimate: Estimate


def count_nodes(strategy: Strategy, max_replica_count: int | None = None) -> int:
    """Return the number of nodes in the first `max_replica_count` replicas of any stage."""
    groups = {stage.replicas[:max_replica_count] for stage in strategy.stages}
    return len({node for replicas in groups for replica in replicas for node in replica})


def get_penalty(strategy: Strategy, hardware: Hardware, task_count: int) -> float:
    """Return a factor on the step time, which breaks near-ties towards the more robust strategy.

    Nodes that wait for each other lose more to varying speeds than predicted. Long schedules have
    small micro-batches, and take longer to repair (journal/search.md).
    """
    stages = strategy.stages
    is_resident = all(stage.resident_weights and stage.resident_accumulators for stage in stages)
    is_coupled = not is_resident or len(stages) > 1 or stages[0].width > 1
    micro_batch_count = task_count // sum(2 + stage.defer_weight_gradients for stage in stages)
    penalty = 0.02 * (count_nodes(strategy, micro_batch_count) < len(hardware))
    penalty += max(0.015, hardware.speed_deviation / 2) * is_coupled
    penalty += 0.005 * (not is_resident)
    penalty += 0.002 * any(split.recompute for stage in stages for split in stage.splits)
    return 1 + penalty + 0.002 * log(task_count) + 0.005 * task_count / MAX_TASK_COUNT


def get_memory_penalty(estimate: Estimate) -> float:
    """Return the factor of the cost of a strategy that may not fit."""
    return 1 + 200 * max(0.0, estimate.memory_ratio - _MAX_MEMORY_RATIO)


def sort_candidates(candidates: Iterable[Candidate]) -> list[Candidate]:
    """Return the distinct candidates, best first."""
    distinct = {candidate.strategy: candidate for candidate in candidates}
    return sorted(distinct.values(), key=lambda candidate: candidate.cost)


def select_distinct_shapes(candidates: Iterable[Candidate]) -> list[Candidate]:
    """Return the first candidate for each width, stage count, group count and last group."""
    shapes: dict[tuple[int, int, int, bool], Candidate] = {}
    for candidate in candidates:
        stages = candidate.strategy.stages
        group_count = len({stage.replicas[0] for stage in stages})
        is_closed = stages[0].replicas == stages[-1].replicas
        shapes.setdefault((stages[0].width, len(stages), group_count, is_closed), candidate)
    return list(shapes.values())


class Enumerator:
    """Lists and estimates regular strategies."""

    def __init__(self, problem: Problem) -> None:
        self._problem, self.estimator = problem, Estimator(problem)
        self.builder = LayoutBuilder(problem, self.estimator.loads)
        self._node_count, self._operator_count = len(problem.hardware), len(problem.graph.operators)
        self._budgets = list_token_budgets(problem.job)
        gflops = sorted(map(problem.hardware.get_gflops, range(self._node_count)), reverse=True)
        speeds = (value / self.estimator.loads.groups.reference_gflops for value in gflops)
        self._cumulative_speeds = list(accumulate(speeds, initial=0.0))
        self._candidates: dict[Layout, Candidate] = {}

    def evaluate_strategy(self, strategy: Strategy) -> Candidate:
        """Return `strategy` with its closed-form estimate and its cost."""
        return self.build_candidate(strategy, self.estimator.estimate_strategy(strategy))

    def build_candidate(self, strategy: Strategy, estimate: Estimate) -> Candidate:
        """Return `strategy` with the cost of `estimate`.

        The cost is the step time. A small part of it is the mean over the groups, which rewards
        relieving one of several bottlenecks, and `get_penalty` and not fitting add to it.
        """
        cost = 0.97 * estimate.step_seconds + 0.03 * estimate.mean_seconds
        cost *= get_penalty(strategy, self._problem.hardware, estimate.task_count)
        return Candidate(cost * get_memory_penalty(estimate), strategy, estimate)

    def list_baseline(self, name: BaselineName, node_count: int | None = None) -> list[Candidate]:
        """Return the variants of a baseline, best first: token budgets and recomputation.

        Except for "3d", they compute on only the fastest `node_count` nodes if that is given.
        """
        is_uniform, node_count = node_count is None, node_count or self._node_count
        sample_count = self._problem.job.global_batch_size
        if name == "3d":
            shapes = self._list_uniform_shapes()
        elif name == "tensor":
            shapes = [(min(node_count, self._get_max_width(), MAX_TENSOR_WIDTH), 1, 1)]
        elif name == "pipeline":
            shapes = [(1, min(node_count, self._operator_count), 1)]
        else:
            shapes = [(1, 1, min(node_count, sample_count))]
        layouts = (
            Layout(Style(1, width), tokens, (replica_count,) * depth, is_uniform=is_uniform)
            for width, depth, replica_count in shapes
            for tokens in self._select_budgets(replica_count)
        )
        if name == "fsdp":
            layouts = (
                layout._replace(resident_weights=False, resident_accumulators=False)
                for layout in layouts
            )
        return self._evaluate_layouts(layouts, may_change_residency=False)

    def list_regular(self) -> list[Candidate]:
        """Return regular strategies of every shape that could be the fastest, best first."""
        layouts = (
            layout
            for style in self._list_styles()
            for tokens in self._select_budgets(1, self._node_count // style.width)
            for layout in self._list_layouts(style, tokens)
        )
        return self._evaluate_layouts(layouts, may_change_residency=True)

    def _evaluate_layouts(
        self, layouts: Iterable[Layout], may_change_residency: bool
    ) -> list[Candidate]:
        """Estimate `layouts`, which ascend in width, except those that cannot be the best.

        Transfers grow with the width, so the widths after two pruned ones are skipped too. So are
        the larger token budgets of a layout that is far from the best and grew worse with them.
        """
        candidates: list[Candidate] = []
        best_cost, pruned_width_count = inf, 0
        shape_costs: dict[Layout, float] = defaultdict(lambda: inf)
        pruned_shapes: set[Layout] = set()
        for _, same_width in groupby(layouts, lambda layout: layout.style.width):
            pruned_width_count += 1
            for layout in same_width:
                shape = layout._replace(tokens=0)
                if shape not in pruned_shapes and self._get_lower_bound(layout) < best_cost:
                    variants = list(self._list_variants(layout, may_change_residency, best_cost))
                    cost, pruned_width_count = min(variant.cost for variant in variants), 0
                    if cost > max(shape_costs[shape], _PRUNED_RATIO * best_cost):
                        pruned_shapes.add(shape)
                    shape_costs[shape], best_cost = cost, min(best_cost, cost)
                    candidates += variants
            if pruned_width_count == 2:
                break
        return sort_candidates(candidates)

    def _list_variants(
        self, layout: Layout, may_change_residency: bool, best_cost: float
    ) -> Iterator[Candidate]:
        """Variants that save memory only add time, so those far above `best_cost` end a series."""
        layouts = [layout]
        if not layout.is_uniform and len(layout.group_sizes) > 1 and layout.stages_per_group == 1:
            layouts.append(self.builder.resize_groups(layout))
        for start in layouts:
            for candidate in self._relieve_memory(start, may_change_residency):
                yield candidate
                if candidate.estimate.least_seconds > _PRUNED_RATIO * best_cost:
                    break

    def evaluate_layout(self, layout: Layout) -> Candidate:
        """Return the strategy of `layout` with its closed-form estimate and its cost."""
        if layout not in self._candidates:
            self._candidates[layout] = self.evaluate_strategy(self.builder.build_strategy(layout))
        return self._candidates[layout]

    def get_layouts(self) -> dict[Strategy, Layout]:
        """Return the layout of each strategy that has been evaluated as one."""
        return {candidate.strategy: layout for layout, candidate in self._candidates.items()}

    def _relieve_memory(self, layout: Layout, may_change_residency: bool) -> Iterator[Candidate]:
        """Yield `layout`, then variants with ever less memory for as long as memory binds."""
        residencies = [(layout.resident_weights, layout.resident_accumulators)]
        residencies += [(True, False), (False, False)] if may_change_residency else []
        is_plain_pipeline = len(layout.group_sizes) > 1 and layout.stages_per_group == 1
        recomputations = RECOMPUTATIONS[:2] if layout.defer_weight_gradients else RECOMPUTATIONS
        for (weights, accumulators), recomputation, memory_weight in product(
            residencies[:1] if layout.defer_weight_gradients else residencies,
            recomputations,
            (0.0, 0.6) if is_plain_pipeline else (0.0,),
        ):
            candidate = self.evaluate_layout(
                layout._replace(
                    style=layout.style._replace(recomputation=recomputation),
                    resident_weights=weights,
                    resident_accumulators=accumulators,
                    memory_weight=memory_weight,
                )
            )
            yield candidate
            # Estimates near the limit may not survive the exact check.
            if candidate.estimate.memory_ratio < 0.8 and not candidate.estimate.is_memory_bound:
                return

    def _get_max_width(self) -> int:
        operators = self._problem.graph.operators
        return max(d.max_degree for operator in operators for d in operator.dimensions)

    def _list_uniform_shapes(self) -> list[tuple[int, int, int]]:
        """Return the (width, depth, replica count) that use all nodes, or nearly the most."""
        node_count, sample_count = self._node_count, self._problem.job.global_batch_size
        shapes = [
            (width, depth, min(sample_count, node_count // (width * depth)))
            for width in (1, 2, 3, 4, 6, 8, _MAX_WIDTH)
            for depth in range(1, min(self._operator_count, node_count // width, _MAX_DEPTH) + 1)
            if width <= self._get_max_width()
        ]
        used_counts = [width * depth * count for width, depth, count in shapes]
        least = max(used_counts) * (0.75 if node_count < 64 else 0.95)
        return [shape for shape, used in zip(shapes, used_counts, strict=True) if used >= least]

    def _select_budgets(self, *replica_counts: int) -> list[int]:
        """Return a few budgets that leave a micro-batch for each of `replica_counts` replicas."""
        selected = {self._budgets[0]}
        for replica_count in replica_counts:
            budgets = [
                tokens
                for tokens in self._budgets
                if get_micro_batch_count(self._problem.job, tokens) >= replica_count
            ] or self._budgets[:1]
            steps = range(_MAX_BUDGET_COUNT)
            selected |= {budgets[(len(budgets) - 1) * step // steps[-1]] for step in steps}
        return sorted(selected)

    def _list_styles(self) -> Iterator[Style]:
        widths = {w for w in (1, 2, 3, 4, 8, _MAX_WIDTH, self._node_count) if w <= _MAX_WIDTH}
        for width in sorted(widths):
            if width <= self._node_count:
                degrees = {1, width, *([2] if width % 2 == 0 else [])}
                yield from (Style(width // degree, degree) for degree in sorted(degrees))

    def get_ideal_seconds(self) -> float:
        """Return the step time of all nodes without idle time or traffic, at the largest budget."""
        tokens = self._budgets[-1]
        seconds = self.builder.get_prefix_seconds(Style(), tokens)[-1]
        return (
            seconds * get_micro_batch_count(self._problem.job, tokens) / self._cumulative_speeds[-1]
        )

    def _get_lower_bound(self, layout: Layout) -> float:
        """Return the step time with perfect balance, and no traffic between the replicas."""
        count = get_micro_batch_count(self._problem.job, layout.tokens)
        replica_count = min(sum(layout.group_sizes), count * len(layout.group_sizes))
        speed = self._cumulative_speeds[replica_count * layout.style.width] / layout.style.width
        seconds = self.builder.get_prefix_seconds(layout.style, layout.tokens)[-1]
        return seconds * max(count / speed, 1 / self._cumulative_speeds[1])

    def _list_layouts(self, style: Style, tokens: int) -> Iterator[Layout]:
        count = get_micro_batch_count(self._problem.job, tokens)
        exchange = list_exchange_names(self._problem.hardware)[-1]
        for sizes in self._list_group_sizes(style.width, count):
            depth = len(sizes)
            options = [(1, False)]
            if depth > 1 and count > max(sizes):
                options += [(1, True), (2, True), (2, False), (3, True), (4, True)]
            for stages_per_group, is_deferred in options:
                stage_count = depth * stages_per_group
                is_short = stages_per_group == 1 or (
                    stage_count * 4 <= self._operator_count
                    and stage_count * count * (2 + is_deferred) <= MAX_TASK_COUNT
                )
                if is_short:
                    layout = Layout(
                        style,
                        tokens,
                        sizes,
                        stages_per_group,
                        True,
                        True,
                        is_deferred,
                    )
                    layout = layout._replace(exchange=exchange)
                    yield layout
                    if stages_per_group > 1 and is_deferred:
                        yield layout._replace(is_looped=True)

    def _list_group_sizes(self, width: int, micro_batch_count: int) -> list[tuple[int, ...]]:
        """Return even divisions of the replicas, and divisions at rack boundaries."""
        replica_count = self._node_count // width
        max_depth = min(replica_count, self._operator_count, _MAX_DEPTH)
        depths = [d for d in (1, 2, 3, 4, 5, 6, 8, 10, 12, 16, 24, 32) if d < max_depth]
        divisions = [divide_evenly(replica_count, depth) for depth in (*depths, max_depth)]
        divisions += [(count,) for count in (1, replica_count // 2) if count and width == 1]
        racks = self.builder.list_rack_sizes(width)
        edges = list(accumulate(racks, initial=0))
        for step in range(1, len(racks)):
            if step in (1, 2, 3, 4, 6) and len(racks) <= max_depth * step:
                cuts = [*edges[:-1:step], edges[-1]]
                divisions.append(tuple(stop - start for start, stop in pairwise(cuts)))
        capped = (tuple(min(size, micro_batch_count) for size in sizes) for sizes in divisions)
        return list(dict.fromkeys(capped))
