"""The regular shapes of a strategy: those that a search starts from, and the neighbors of each."""

from bisect import bisect_left
from collections.abc import Iterator, Sequence
from math import ceil, lcm, prod
from typing import Any, Literal, get_args

from soapstone.planner.layout import RecomputationScope, Residency, list_exchange_names
from soapstone.planner.problem import Problem
from soapstone.planner.search.shapes import Shape, Sizing
from soapstone.planner.search.styles import MAX_STYLE_COUNT
from soapstone.planner.workload import get_micro_batch_count, list_token_budgets
from soapstone.spec.job import PlanConstraints
from soapstone.spec.node_orders import list_node_counts

BaselineName = Literal["data", "fsdp", "pipeline", "tensor", "3d"]
BASELINE_NAMES: tuple[BaselineName, ...] = get_args(BaselineName)
SearchName = BaselineName | Literal["search"]

MAX_GROUP_COUNT = MAX_WIDTH = 64
_MAX_3D_WIDTH = 16
_WIDTHS = (1, 2, 3, 4, 6, 8, 12, 16, 32, MAX_WIDTH)
_MIN_LAP_OPERATOR_COUNT = 4
"""The stages of a model that runs in laps have at least this many operators on average."""

_SPEED_STEP = 0.8
"""The search tries to do without the nodes whose speed is below this part of the next faster's."""


class Space:
    """The shapes of the strategy `name` on up to `node_count` nodes. A search obeys `[plan]`."""

    def __init__(self, problem: Problem, name: SearchName, node_count: int) -> None:
        self._problem = problem
        self._name = name
        self._node_count = node_count
        self._constraints = problem.job.plan if name == "search" else PlanConstraints()
        self._budgets = list_token_budgets(problem.job)
        self._widths = self._list_widths()
        self._layer_count = sum(problem.structure.is_attention)
        speeds = sorted(problem.node_speeds, reverse=True)
        steps = [i for i in range(1, node_count) if speeds[i] < _SPEED_STEP * speeds[i - 1]]
        self._node_counts = sorted({*list_node_counts(node_count), *steps})

    def list_seeds(self) -> list[Shape]:
        """Return ladders of group counts, for the least width and two that give all nodes work."""
        name = self._name
        node_count = self._node_count
        tokens = self._budgets[0]
        if not self._widths:
            return []
        least_width = ceil(node_count / get_micro_batch_count(self._problem.job, tokens))
        first = Shape(self._widths[0], tokens, node_count)
        if name == "search":
            first = first._replace(exchange=list_exchange_names(self._problem.hardware)[-1])
        else:
            first = first._replace(sizing="equal")
        if name == "pipeline":
            count = min(node_count, len(self._problem.graph.operators))
            first = first._replace(node_count=count, group_count=count, stage_count=count)
        elif name == "tensor":
            first = first._replace(node_count=first.width)
        elif name == "fsdp":
            first = first._replace(residency=Residency.NONE)
        changes: list[dict[str, Any]] = [{}, {"tokens": self._budgets[len(self._budgets) // 2]}]
        widths = [_get_neighbor(self._widths, n * least_width - 1, 1) for n in (1, 2)]
        if name == "search":  # The leanest style is about the tensor split.
            tokens = self._budgets[-1]
            changes.append({"width": widths[1], "tokens": tokens, "style": MAX_STYLE_COUNT - 1})
        divisors = [n for n in range(1, self._layer_count) if self._layer_count % n == 0]
        layer_counts = [self._layer_count + 2] * (name == "search")  # With the embedding and head.
        for width in {"search": [*widths, self._widths[0]], "3d": widths}.get(name, []):
            counts = list_node_counts(min(node_count // width, MAX_GROUP_COUNT))
            for count in sorted({*counts, *divisors, *layer_counts}):
                grids = self._list_grids(count, [1, 3] if name == "search" else [1])
                is_even = node_count // width % count == 0
                for grid in grids * (width in widths or count >= least_width):
                    # With laps, the cuts can balance equal groups.
                    sizing = "equal" if is_even and grid["stage_count"] > count else first.sizing
                    changes.append(grid | {"width": width, "sizing": sizing})
        return self._select_valid(first._replace(is_deferred=name == "search"), changes)

    def list_neighbors(self, shape: Shape, saves_memory: bool) -> list[Shape]:
        """Return the shapes that differ from `shape` in one parameter or in two related ones.

        RecomputationScope and gathered weights only cost time, unless the caller `saves_memory`.
        """
        changes: list[dict[str, Any]] = []
        for step in (-1, 1):
            changes += [
                {"tokens": _get_neighbor(self._budgets, shape.tokens, n * step)} for n in (1, 2)
            ]
            if step < 0 or saves_memory:
                levels = list(RecomputationScope)[: shape.recomputation : -1] if step > 0 else []
                # Deferred weight gradients keep recomputed tensors in the slots.
                changes += [
                    {"recomputation": level, "is_deferred": is_deferred}
                    for level in levels
                    for is_deferred in {shape.is_deferred, False}
                ]
            if step < 0 and shape.recomputation:
                changes.append({"recomputation": RecomputationScope(shape.recomputation - 1)})
            if self._name in ("search", "3d"):
                changes += self._iterate_grids(shape, step)
        if self._name == "search":
            changes += self._iterate_options(shape, saves_memory)
        return self._select_valid(shape, changes)

    def _list_grids(self, group_count: int, lap_counts: list[int]) -> list[dict[str, Any]]:
        """Return `group_count` groups with each of `lap_counts`, and with one stage a layer."""
        grids = [{"group_count": group_count, "stage_count": group_count * n} for n in lap_counts]
        if self._name == "search" and group_count > 0 and self._layer_count % group_count == 0:
            grids.append(grids[0] | {"stage_count": self._layer_count, "shares_head": True})
            grids.append(grids[0] | {"stage_count": self._layer_count, "shares_head": False})
        return grids

    def _iterate_grids(self, shape: Shape, step: int) -> Iterator[dict[str, Any]]:
        """Yield other widths and group counts, and for a search other laps and node counts."""
        width = shape.width
        groups = shape.group_count
        stages = shape.stage_count
        laps = ceil(stages / groups)
        for count in {
            groups + step,
            groups + 2 * step,
            *(round(groups * n**step) for n in (1.5, 2)),
        }:
            lap_counts = [laps, round(stages / max(1, count))]
            yield from self._list_grids(count, lap_counts if self._name == "search" else [1])
        doubled = _get_neighbor(self._widths, width * 2**step - step / 2, step)
        for other in {_get_neighbor(self._widths, width, step), doubled} - {width}:
            count = max(1, round(groups * width / other))
            tokens = min(self._budgets, key=lambda n: abs(n - shape.tokens * other / width))
            yield {"width": other, "group_count": count, "stage_count": count * laps}
            yield {"width": other}
            yield {"width": other, "tokens": tokens, "style": 0}
        if self._name == "search":
            yield from ({"stage_count": stages + step * n} for n in (1, groups, 2 * groups))
            yield from ({"node_count": shape.node_count + step * n * width} for n in (1, groups))
            yield {"node_count": _get_neighbor(self._node_counts, shape.node_count, step)}

    def _iterate_options(self, shape: Shape, saves_memory: bool) -> Iterator[dict[str, Any]]:
        for flag in ("is_deferred", "shares_head", "is_looped", "is_reversed"):
            yield {flag: not getattr(shape, flag)}
        yield from ({"sizing": sizing} for sizing in get_args(Sizing))
        yield from ({"exchange": name} for name in list_exchange_names(self._problem.hardware))
        yield from ({"residency": r} for r in Residency if saves_memory or r > shape.residency)
        yield from ({"balance": shape.balance._replace(growth=n)} for n in (1.0, 1.5, 2.5))
        yield from ({"balance": shape.balance._replace(link_weight=n)} for n in (0.1, 1.0))
        if shape.width > 1:
            yield {"lane_count": 3 - shape.lane_count}
            yield from ({"style": index} for index in range(MAX_STYLE_COUNT))

    def _select_valid(self, shape: Shape, changes: list[dict[str, Any]]) -> list[Shape]:
        shapes = (self._normalize_shape(shape._replace(**change)) for change in changes)
        return list(filter(self._is_valid, dict.fromkeys(shapes)))

    def _normalize_shape(self, shape: Shape) -> Shape:
        """Return `shape` with the required stages, and without the options that have no effect."""
        if shape.group_count == 1:
            shape = shape._replace(stage_count=1, shares_head=False)
        if self._constraints.stages:
            shape = shape._replace(stage_count=self._constraints.stages - shape.shares_head)
        return shape._replace(lane_count=1, style=0) if shape.width == 1 else shape

    def _is_valid(self, shape: Shape) -> bool:
        job = self._problem.job
        operator_count = len(self._problem.graph.operators)
        groups = shape.group_count
        stages = shape.stage_count
        max_stage_count = max(groups, operator_count // _MIN_LAP_OPERATOR_COUNT)
        if not (
            1 <= groups <= shape.node_count // shape.width
            and groups <= stages <= (self._constraints.stages or max_stage_count)
            and stages + 2 * shape.shares_head <= operator_count
            and shape.node_count <= self._node_count
        ):
            return False
        if self._name == "search":
            return groups <= MAX_GROUP_COUNT
        # Larger micro-batches must not leave a baseline's replicas idle.
        replica_count = shape.node_count // shape.width // groups
        has_work = replica_count <= get_micro_batch_count(job, shape.tokens)
        return has_work or shape.tokens == self._budgets[0]

    def _list_widths(self) -> list[int]:
        """Return the widths to try: small ones, and those that divide the heads or the nodes."""
        node_count = self._node_count
        constraints = self._constraints
        dimensions = {d for op in self._problem.graph.operators for d in op.dimensions}
        limit = min(node_count, MAX_WIDTH, max(dimension.max_degree for dimension in dimensions))
        if self._name == "tensor":
            return [limit]
        if self._name != "search":
            return [
                w for w in _WIDTHS if w <= (min(limit, _MAX_3D_WIDTH) if self._name == "3d" else 1)
            ]
        if constraints.width:
            return [constraints.width] * (constraints.width <= node_count)
        unit = lcm(*(prod(degrees.values()) for degrees in constraints.splits.values()))
        head_count = max(d.max_degree for d in dimensions if d.name == "heads")
        widths = {unit * width for width in _WIDTHS}
        widths |= {unit * (node_count // unit // count) for count in range(1, 5)}
        widths |= {w for w in range(unit, head_count + 1, unit) if head_count % w == 0}
        return [w for w in sorted(widths) if 0 < w <= min(node_count, max(unit, MAX_WIDTH))]


def _get_neighbor(values: Sequence[int], value: float, step: int) -> int:
    """Return the `step`-th of the sorted `values` above or below `value`, or the last one there."""
    index = bisect_left(values, value + (step > 0) / 4) + step - (step > 0)
    return values[min(max(index, 0), len(values) - 1)]
