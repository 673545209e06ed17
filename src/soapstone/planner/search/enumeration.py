"""Lists the regular shapes in the order of an optimistic bound on their step times."""

import heapq
from collections.abc import Iterator, Sequence
from itertools import count, product
from math import inf, lcm, prod
from typing import Literal, NamedTuple, TypeVar

import numpy as np

from soapstone.planner.cost.operator_costs import Array
from soapstone.planner.layout import Recomputation, Residency, Style, list_exchange_names
from soapstone.planner.problem import Problem
from soapstone.planner.search.shapes import LayoutBuilder, Shape
from soapstone.planner.simulator.folding import MAX_TASK_COUNT, MIN_SAMPLED_REPLICAS
from soapstone.planner.workload import get_fill, get_micro_batch_count, list_token_budgets
from soapstone.program.ownership import OWNER_BYTES_PER_ELEMENT
from soapstone.spec.job import PlanConstraints
from soapstone.spec.node_orders import list_node_counts

Ratio = TypeVar("Ratio", float, Array)
BaselineName = Literal["data", "fsdp", "pipeline", "tensor", "3d"]
BASELINE_NAMES: tuple[BaselineName, ...] = ("data", "fsdp", "pipeline", "tensor", "3d")

MAX_GROUP_COUNT = MAX_WIDTH = 64
_WIDTHS = (1, 2, 3, 4, 6, 8, 12, 16, 24, 32, 48, MAX_WIDTH)
_LAP_COUNTS = (1, 2, 3, 4, 6)
_MAX_BUDGET_COUNT = 5


class Space(NamedTuple):
    """The widths, and the rows (node count, groups, stages, residency, deferral) to enumerate."""

    widths: Sequence[int]
    rows: np.typing.NDArray[np.int64]


def build_space(problem: Problem, name: BaselineName | Literal["search"], node_count: int) -> Space:
    """Return the shapes of `name` on up to `node_count` nodes. A search obeys `[plan]`."""
    constraints = problem.job.plan if name == "search" else PlanConstraints()
    operators = problem.graph.operators
    max_width = min(node_count, max(d.max_degree for op in operators for d in op.dimensions))
    widths: Sequence[int] = [1]
    node_counts, residencies = [node_count], [Residency.BOTH]
    lap_counts: Sequence[int] = [1]
    group_counts: Sequence[int] = range(1, min(node_count, MAX_GROUP_COUNT, len(operators)) + 1)
    if name == "search":
        unit = lcm(*(prod(degrees.values()) for degrees in constraints.splits.values()))
        widths = sorted({*(unit * width for width in _WIDTHS), node_count // unit * unit} - {0})
        widths = [width for width in widths if width <= max(unit, min(node_count, MAX_WIDTH))]
        speeds = sorted(problem.node_speeds, reverse=True)
        steps = [i for i in range(1, node_count) if speeds[i] < 0.8 * speeds[i - 1]]
        node_counts = sorted({*list_node_counts(node_count), *steps})
        residencies, lap_counts = list(reversed(Residency)), _LAP_COUNTS
    elif name == "3d":
        widths = [width for width in _WIDTHS if width <= min(max_width, 16)]
    elif name == "pipeline":
        group_counts = [min(node_count, len(operators))]
    else:
        group_counts = [1]
        widths = [min(max_width, MAX_WIDTH)] if name == "tensor" else [1]
        residencies = [Residency.NONE] if name == "fsdp" else residencies
    if name in ("pipeline", "tensor"):
        node_counts = [widths[0] * group_counts[0]]
    shapes = [
        (groups, stages)
        for groups in group_counts
        for stages in (
            [constraints.stages] if constraints.stages else [groups * n for n in lap_counts]
        )
        if groups == stages
        or (groups < stages and constraints.stages)
        or 1 < groups < stages <= len(operators) // 6
    ]
    rows = [
        (nodes, groups, stages, residency, is_deferred)
        for nodes, (groups, stages), residency in product(node_counts, shapes, residencies)
        for is_deferred in ((False, True) if groups > 1 and name == "search" else (False,))
        if groups <= nodes
    ]
    return Space(
        [constraints.width] if constraints.width else widths, np.array(rows).reshape(-1, 5)
    )


class Enumerator:
    """Yields the shapes of `space`. Wider styles are only computed when they could be faster.

    The shapes of one width, token budget and group count are a family. Once one has been estimated,
    the others compete with the mean of their bound and that estimate.
    """

    def __init__(self, builder: LayoutBuilder, space: Space) -> None:
        self._builder, self._space, self._problem = builder, space, builder.problem
        self._order = count()
        budgets = list_token_budgets(self._problem.job)
        indices = np.linspace(0, len(budgets) - 1, _MAX_BUDGET_COUNT).round().astype(int)
        is_possible = len(space.rows) and space.widths[0] <= len(self._problem.hardware)
        self._unlisted = [(0.0, 0, budgets[i]) for i in sorted(set(indices)) if is_possible]
        self._families: list[tuple[float, int, float, Shape, Iterator[tuple[float, Shape]]]] = []
        self._last_family: tuple[Iterator[tuple[float, Shape]], float] | None = None
        speeds = [self._problem.node_speeds[node] for node in builder.fastest_nodes]
        self._least_cut_bytes = np.cumsum([0.0, *sorted(self._problem.structure.live_bytes[1:-1])])
        self._speed_sums = np.cumsum([0.0, *speeds])

    def list_narrowest(self) -> None:
        """Add the shapes of the first width, for every token budget."""
        while self._unlisted and not self._unlisted[0][1]:
            self.list_next_width(inf)

    def list_next_width(self, best_seconds: float) -> bool:
        """Add the shapes of another width and budget, unless none can beat `best_seconds`."""
        if not self._unlisted or self._unlisted[0][0] >= best_seconds:
            return False
        least_seconds, index, tokens = heapq.heappop(self._unlisted)
        width = self._space.widths[index]
        rows = self._space.rows[self._space.rows[:, 0] // width >= self._space.rows[:, 1]]
        if self._builder.is_baseline and tokens > self._problem.job.data.max_sample_tokens:
            replica_counts = rows[:, 0] // width // rows[:, 1]
            rows = rows[replica_counts <= get_micro_batch_count(self._problem.job, tokens)]
        task_counts = (
            get_micro_batch_count(self._problem.job, tokens) * rows[:, 2] * (2 + rows[:, 4])
        )
        factors = (rows[:, 0] // width // rows[:, 1] // MIN_SAMPLED_REPLICAS).clip(1)
        rows = rows[(task_counts <= MAX_TASK_COUNT * factors) | (rows[:, 1] == rows[:, 2])]
        styles: list[Style] = []
        bounds: list[Array] = []
        for recomputation in Recomputation if len(rows) else ():
            frontier = self._builder.get_styles(width, tokens).get_frontier(recomputation)
            results = [self._bound_shapes(style, rows) for style in frontier]
            styles += frontier
            bounds += [result[0] for result in results]
            if results and not recomputation:
                least_seconds = results[0][2]
            # More recomputation only helps where memory binds.
            if all(
                free.min() >= min(best_seconds, 0.99 * np.min(bounds)) for _, free, _ in results
            ):
                break
        for group_count in np.unique(rows[:, 1]) if styles else ():
            members = rows[:, 1] == group_count
            self._add_family(
                self._iterate_family(styles, np.array(bounds)[:, members], rows[members])
            )
        if index + 1 < len(self._space.widths):
            heapq.heappush(self._unlisted, (least_seconds + 1e-9, index + 1, tokens))
        return True

    def pop_shape(self, best_seconds: float) -> Shape | None:
        """Return the most promising shape that could beat `best_seconds`, if any is listed."""
        while self._families:
            _, _, bound, shape, family = heapq.heappop(self._families)
            if bound < best_seconds:
                self._last_family = (family, bound)
                return shape
        return None

    def record_estimate(self, seconds: float) -> None:
        """Take the estimate of the last shape, and let the rest of its family compete again."""
        assert self._last_family is not None
        self._add_family(self._last_family[0], seconds)

    def _add_family(self, family: Iterator[tuple[float, Shape]], seconds: float = 0.0) -> None:
        for bound, shape in family:
            priority = (bound + min(max(bound, seconds), 2 * bound)) / 2
            # Resident data parallelism is estimated early: it wins ties and the smallest jobs.
            priority *= 1 if seconds or shape.style.width * shape.group_count > 1 else 0.5
            return heapq.heappush(
                self._families, (priority, next(self._order), bound, shape, family)
            )

    def _iterate_family(
        self, styles: list[Style], bounds: Array, rows: np.typing.NDArray[np.int64]
    ) -> Iterator[tuple[float, Shape]]:
        is_baseline = self._builder.is_baseline
        listed = set()
        for index in bounds.argsort(axis=None, kind="stable"):
            style, row = styles[index // len(rows)], rows[index % len(rows)].tolist()
            node_count, group_count, stage_count, residency, is_deferred = row
            # The walk varies the rest, unless memory is so short that bounds mislead.
            if (key := (node_count, stage_count, is_deferred, style.recomputation)) in listed:
                continue
            listed.add(key)
            micro_batch_count = get_micro_batch_count(self._problem.job, style.tokens)
            replica_count = min(node_count // style.width, group_count * micro_batch_count)
            shape = Shape(
                style,
                replica_count,
                group_count,
                stage_count,
                Residency(residency),
                bool(is_deferred),
            )
            yield bounds.flat[index], shape._replace(sizing="equal" if is_baseline else "loads")

    def _bound_shapes(
        self, style: Style, rows: np.typing.NDArray[np.int64]
    ) -> tuple[Array, Array, float]:
        """Return the steps of `rows` with perfect cuts, also with ample memory, and a floor.

        The floor has no idle time, and wider styles take longer still.
        """
        problem, builder, cost = self._problem, self._builder, style.sum_costs()
        nodes, groups, stages, residency, is_deferred = rows.T
        group = builder.groups[builder.form_replicas(builder.node_order, style.width)]
        count, laps = get_micro_batch_count(problem.job, style.tokens), stages / groups
        total = np.minimum(nodes // style.width, groups * count)
        total -= total % groups * builder.is_baseline
        speed, replicas = (
            self._speed_sums[total * style.width] / (total * style.width),
            total / groups,
        )
        share = count / replicas
        is_equal = speed > 0.99 * self._speed_sums[1]
        share = np.where(
            is_equal & (total % groups == 0), np.ceil(share * laps - 1e-9) / laps, share
        )
        rank_seconds = np.dot(cost[3:6], group.transfer_seconds)
        cut_bytes = 2 * self._least_cut_bytes[stages - 1] * style.tokens / style.width
        cut_bytes *= get_fill(problem.job, style.tokens)
        seconds = sum(cost[:3]) / speed + rank_seconds + cut_bytes * group.remote_cost.core_seconds
        deferred = is_deferred * cost.weight_gradient_seconds / speed
        path = seconds - deferred + cut_bytes * group.remote_cost.seconds / 2
        # Slices of rows shorten the forward path.
        path -= (style.width == 1) * (count <= 1.25 * total) * cost.forward_seconds / speed * 0.8
        path += 2 * (stages - 1) * sum(group.transfer_seconds[1:])
        # Weights and gradients move once a step if resident, and else for each micro-batch.
        gathered, fetched = (
            problem.get_format(flag, False).element_bytes for flag in (False, True)
        )
        uses = np.where(residency < Residency.WEIGHTS, 2 * share * gathered, fetched)
        uses += np.where(residency < Residency.BOTH, share, 1) * problem.get_format(True, True)[0]
        exchanged = uses * cost.exchanged_elements / groups
        exchanged *= (1 - cost.owned_elements / cost.weight_elements / replicas).clip(0)
        exchange = group.get_exchange_cost(list_exchange_names(problem.hardware)[-1])
        exchange = exchange if len(group.replicas) > 1 else group.remote_cost
        byte_seconds = min(exchange.seconds, group.remote_cost.seconds)
        busy = share * seconds / groups + exchanged * min(
            exchange.core_seconds, group.remote_cost.core_seconds
        )
        # The first group waits for its first gradient, unless it has forward tasks until then.
        idle = (
            path / stages * np.maximum((groups - 1) / 2, groups - 1 - is_deferred * (share - 1) / 2)
        )
        idle += exchanged * byte_seconds / laps / 2 * (residency == Residency.BOTH)
        link = (exchanged + share * cut_bytes / groups) * byte_seconds
        free = np.maximum(np.maximum(busy + idle, link), path + (share - 1) * seconds / stages)
        element_bytes = np.cumsum([0, *problem.resident_bytes])[residency]
        owned_bytes = (OWNER_BYTES_PER_ELEMENT - element_bytes) / (
            len(problem.hardware) / style.width
        )
        slot_bytes = (
            np.maximum(cost.saved_bytes, is_deferred * cost.kept_bytes) + 2 * cut_bytes
        ) / groups
        least_bytes = cost.weight_elements * (element_bytes / groups + owned_bytes) + slot_bytes
        ratios = (least_bytes + cost.scratch_bytes / 2) / problem.mean_arena_bytes
        # A micro-batch holds its slots in the first group for most of its way (Little's law).
        slot_counts = 1 + (1 - ratios).clip(0) * problem.mean_arena_bytes / (
            slot_bytes * (1 + 1 / laps) / 2
        )
        bounds = np.maximum(free, share * (path + deferred / groups) / slot_counts)
        least_seconds = count * (sum(cost[:3]) + rank_seconds * group.mean_speed) * style.width
        return bounds * get_memory_penalty(ratios), free, least_seconds / self._speed_sums[-1]


def get_memory_penalty(ratio: Ratio) -> Ratio:
    """Return the factor on the step of a layout that needs `ratio` times the memory that it has."""
    return 1 + 200 * (ratio - 1) * (ratio > 1)
