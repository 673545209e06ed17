"""The shapes that the search starts from, and the changes that lead from a shape to others."""

from collections.abc import Hashable, Iterator
from itertools import product
from math import ceil, inf
from typing import Any

import numpy as np

from soapstone.planner.cost.hardware import Domain
from soapstone.planner.memory.slots import Policy, list_policy_changes
from soapstone.planner.problem import Problem
from soapstone.planner.search.bounds import ShapeBounds
from soapstone.planner.search.constraints import get_least_width
from soapstone.planner.search.shapes import Shape, ShapeBuilder, list_exchange_names
from soapstone.planner.search.styles import MAX_RECOMPUTATION, Style
from soapstone.planner.workload import get_micro_batch_count, list_token_budgets

MAX_WIDTH = 64
_MAX_STAGE_COUNT = 96
_COUNTS = (*range(1, 21), 22, 24, 26, 28, 30, 32, 40, 48, 56, 60)
_LAP_COUNTS = (1, 2, 3, 4, 6, 8)
_SLICE_ROWS = 128

Change = tuple[Hashable, Shape]
"""The name of a change, which is the same for any shape, and its result."""


class ShapeSpace:
    """The valid shapes of a problem."""

    def __init__(self, problem: Problem) -> None:
        self._problem = problem
        self.builder = ShapeBuilder(problem)
        self.bounds = ShapeBounds(problem, self.builder)
        self.get_bound = self.bounds.get_bound
        blocks = max((d.get("tokens", 1) for d in problem.job.plan.splits.values()), default=1)
        budgets = list_token_budgets(problem.job)
        self._budgets = [
            n for n in budgets if blocks == 1 or problem.get_costs(n).budget.max_degree >= blocks
        ]
        self.widths = self._list_widths()
        self._exchanges = list_exchange_names(problem.hardware)

    def _list_widths(self) -> list[int]:
        """Return small widths, powers of two, and the divisors of node and head counts."""
        problem = self._problem
        if problem.job.plan.width:
            return [problem.job.plan.width]
        least = get_least_width(problem)
        structure = problem.structure
        counts = {min(len(problem.hardware), MAX_WIDTH), 3 * MAX_WIDTH, 10, 7}
        for operator, kinds in zip(structure.operators, structure.kernel_kinds, strict=True):
            counts.update(d.max_degree for d in operator.dimensions if "attention" in kinds)
        widths = range(least, min(len(problem.hardware), max(least, MAX_WIDTH)) + 1, least)
        return [w for w in widths if any(count % (w // least) == 0 for count in counts)]

    def is_valid(self, shape: Shape) -> bool:
        """Return whether `shape` has a strategy, with the stage count that the job requires."""
        plan = self._problem.job.plan
        max_stage_count = min(len(self._problem.graph.operators), plan.stages or _MAX_STAGE_COUNT)
        return (
            1 <= shape.group_count <= shape.replica_count
            and shape.node_count <= len(self.builder.pools[shape.pool_index])
            and (plan.stages or 1) <= shape.stage_count <= max_stage_count
            and 1 <= shape.lap_count <= (inf if shape.group_count > 1 or plan.stages else 1)
            and 0 <= shape.style.recomputation <= MAX_RECOMPUTATION
            and 0 <= shape.head_replica_count <= (0 if plan.width or plan.splits else inf)
            and abs(shape.taper) < 1
        )

    def list_shapes(self, width: int) -> Iterator[Shape]:
        """Yield shapes of `width` for each pool, depth and lap count, and a few token budgets."""
        problem = self._problem
        budgets = self._budgets[:1]
        for ratio in (4, 16) if width == 1 else (min(4, width),):
            budgets += [max(tokens for tokens in self._budgets if tokens <= ratio * budgets[0])]
        exchange = self._exchanges[-1]
        rack_count = problem.hardware.domain_counts[Domain.RACK]
        for tokens, (index, pool) in product(dict.fromkeys(budgets), enumerate(self.builder.pools)):
            count = len(pool) // width
            plain = Shape(Style(tokens, width), count, pool_index=index, exchange=exchange)
            plain = plain._replace(cut_weight=max(1, width // 8) ** 3)  # Like stages lower once.
            shapes = [plain._replace(replica_count=n) for n in {1, count // 4, count // 2, count}]
            depths = {*_COUNTS, count, count // 2, rack_count}
            pairs = set(product(depths - {1}, _LAP_COUNTS))
            if stages := problem.job.plan.stages:
                pairs = {(depth, stages // depth) for depth in range(1, stages + 1)}
            for depth, lap_count in sorted(pairs):
                pipeline = self._fill_pool(plain, group_count=depth, lap_count=lap_count)
                shapes.append(self._reset_policy(pipeline._replace(defer_weight_gradients=True)))
                if self.is_valid(pipeline) and depth * self.bounds.head_fraction > 1 / 2:
                    shapes += [other for _, other in self._change_head(shapes[-1])]
            pipelines = [shape for shape in shapes if shape.lap_count == 1 < shape.group_count]
            shapes += [shape._replace(is_resized=True) for shape in pipelines]
            if problem.is_weak_owner[pool].mean() > 1 / 4:
                policies = ((s, s.policy._replace(has_weak_owners=False)) for s in shapes[:])
                shapes += [shape._replace(policy=policy) for shape, policy in policies]
            frontier = self.builder.styles.get_frontier(tokens, width)
            for shape, variant in product(filter(self.is_valid, shapes), range(len(frontier))):
                yield from self.relieve_memory(_set_style(shape, frontier_index=variant))

    def list_smallest_shapes(self) -> Iterator[Shape]:
        """Yield the shapes that need the least memory, even if their bounds exclude them."""
        for width in (self.widths[0], self.widths[-1]):
            shapes = sorted(self.list_shapes(width), key=lambda s: -s.style.recomputation)
            shapes.sort(key=lambda s: (s.style.tokens, s.resident_weights, -s.node_count))
            yield from shapes[:4]
        for index, pool in enumerate(self.builder.pools):
            widths = [width for width in self.widths if width <= len(pool)]
            for width, variant in product({*widths[:1], *widths[-3:]}, (None, 0, 1, 2)):
                style = Style(self._budgets[0], width, variant, MAX_RECOMPUTATION)
                shape = Shape(style, 1, resident_weights=False, resident_accumulators=False)
                yield from filter(self.is_valid, [shape._replace(pool_index=index)])

    def relieve_memory(self, shape: Shape, may_gather: bool = True) -> Iterator[Shape]:
        """Yield `shape`, then variants with ever less memory for as long as it lacks slots."""
        variants = [shape]
        if may_gather and shape.lap_count == 1:
            variants.append(shape._replace(defer_weight_gradients=False))
            variants.append(variants[-1]._replace(resident_accumulators=False))
            variants.append(variants[-1]._replace(resident_weights=False))
        for variant, level in product(dict.fromkeys(variants), range(MAX_RECOMPUTATION + 1)):
            if level > 1:  # A deferred weight gradient would hold the recomputed values.
                variant = variant._replace(defer_weight_gradients=False)
            yield (variant := _set_style(variant, recomputation=level))
            if not self.get_bound(variant).lacks_slots:
                return

    def list_changes(self, shape: Shape) -> list[Change]:
        """Return the valid neighbors of `shape`."""
        kinds = self._change_options, self._change_style, self._change_groups, self._change_head
        changes = (change for list_kind in kinds for change in list_kind(shape))
        return [(name, other) for name, other in changes if other != shape and self.is_valid(other)]

    def _fill_pool(self, shape: Shape, **fields: Any) -> Shape:
        """Return `shape` with `fields`, and all replicas of its pool that get a micro-batch."""
        shape = shape._replace(replica_count=0, **fields)
        count = (len(self.builder.pools[shape.pool_index]) - shape.node_count) // shape.style.width
        batch_count = get_micro_batch_count(self._problem.job, shape.style.tokens)
        return shape._replace(replica_count=min(count, batch_count * shape.group_count))

    def _change_options(self, shape: Shape) -> Iterator[Change]:
        counts = shape.stage_count, shape.group_count, shape.style.width
        for name, policy in list_policy_changes(self._problem, shape.policy, *counts):
            yield name, shape._replace(policy=policy)
        flags = ["defer_weight_gradients", "resident_weights", "resident_accumulators"]
        values: dict[str, list[Any]] = {"exchange": list(self._exchanges)}
        if shape.stage_count > 1:
            flags += ["is_resized", "is_striped", "is_reversed", "embeds_with_head"]
            values["cut_weight"] = [shape.cut_weight / 4, shape.cut_weight * 4]
            values["taper"] = [round(shape.taper + step, 3) for step in (-0.1, -0.03, 0.03, 0.1)]
        if shape.lap_count > 1:
            flags.append("is_looped")
            values["lap_ratio"] = [round(shape.lap_ratio * f, 3) for f in (0.8, 1.25)]
        for flag in flags:
            values[flag] = [False, True]
        for field, options in values.items():
            for index, value in enumerate(options):
                yield (field, index), shape._replace(**{field: value})

    def _change_style(self, shape: Shape) -> Iterator[Change]:
        style = shape.style
        is_tight = style.recomputation or self.get_bound(shape).lacks_slots
        for step in (-1, -0.25, 0.25, 1) if is_tight else (1,):
            yield ("level", step), _set_style(shape, recomputation=style.recomputation + step)
        for index in range(len(self.builder.styles.get_frontier(style.tokens, style.width))):
            yield ("frontier", index), _set_style(shape, frontier_index=index)
        for step, tokens in _list_adjacent(self._budgets, style.tokens):
            yield ("tokens", step), _set_style(shape, tokens=tokens)
        for step, width in _list_adjacent(self.widths, style.width):
            wider = _set_style(shape, width=width)
            if 1 in (width, style.width):
                wider = self._reset_policy(wider)
            yield ("width", step), self._fill_pool(wider)
            depth = max(1, round(shape.group_count * style.width / width))
            yield ("width for depth", step), self._fill_pool(wider, group_count=depth)

    def _change_groups(self, shape: Shape) -> Iterator[Change]:
        depth = shape.group_count
        count = shape.replica_count
        yield "equal groups", shape._replace(replica_count=count - (count % depth or depth))
        for index in range(len(self.builder.pools)):
            yield ("pool", index), self._fill_pool(shape, pool_index=index)
        for step in (-2, -1, 1, 2):
            yield ("replicas", step), shape._replace(replica_count=count + step)
            yield ("depth", step), self._fill_pool(shape, group_count=depth + step)
            yield ("laps", step), shape._replace(lap_count=shape.lap_count + step)
            if (lap_count := shape.lap_count + step) > 0:
                traded = round(depth * shape.lap_count / lap_count)
                other = self._fill_pool(shape, lap_count=lap_count, group_count=traded)
                yield ("laps for depth", step), other
            if head_count := shape.head_replica_count:
                yield ("head", step), self._fill_pool(shape, head_replica_count=head_count + step)

    def _change_head(self, shape: Shape) -> Iterator[Change]:
        inline = shape._replace(shares_head=False, head_replica_count=0)
        if shape.group_count > 1:
            yield "shared head", self._fill_pool(inline, shares_head=not shape.shares_head)
        fraction = self.bounds.head_fraction
        if not shape.head_replica_count:
            inline = inline._replace(group_count=max(1, round(shape.group_count * (1 - fraction))))
        for width in (w for w in (1, 2, 4, 8, 16) if w <= ceil(fraction * shape.node_count)):
            count = max(1, round(fraction * shape.node_count / width))
            separate = self._fill_pool(inline, head_width=width, head_replica_count=count)
            yield ("head width", width), separate
            if np.ptp(self._problem.hardware.speeds) > 1 / 2:
                yield ("reversed head", width), separate._replace(is_reversed=not shape.is_reversed)

    def _reset_policy(self, shape: Shape) -> Shape:
        """Slice the micro-batches that fill a narrow pipeline; overlap the transfers of ranks."""
        limits = 8 // shape.lap_count, shape.group_count, shape.style.tokens // _SLICE_ROWS
        policy = Policy(max(1, min(limits)) if shape.style.width == 1 else 1, shape.group_count, 2)
        if self._problem.structure.has_merged_passes:
            policy = policy._replace(weight_gradient_batch_size=8)
        return shape._replace(policy=policy._replace(is_breadth_first=shape.lap_count > 1))


def _set_style(shape: Shape, **fields: Any) -> Shape:
    return shape._replace(style=shape.style._replace(**fields))


def _list_adjacent(values: list[int], value: int) -> list[tuple[int, int]]:
    """Return the neighbors of `value` in `values`, its half and its double, each with a sign."""
    index = values.index(value)
    others = (*values[max(0, index - 1) : index + 2], value // 2, 2 * value)
    return [((other > value) - (other < value), other) for other in others if other in values]
