"""The first level of the search: each operator's own split among the ranks of a replica.

For each width, dynamic programming over the repeated layer gives the assignments that are fastest
for their memory (journal/search.md).
"""

from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import pairwise, product
from math import prod

import numpy as np
from msgspec.structs import replace

from soapstone.graph.dimension import Dimension
from soapstone.graph.operator import Operator
from soapstone.planner.constraints import Degrees
from soapstone.planner.cost.node_groups import NodeGroup
from soapstone.planner.cost.operator_costs import Array, Column, Factor, OperatorCosts, StageCost
from soapstone.planner.cost.structure import GraphStructure, number_values
from soapstone.planner.layout import RecomputationScope, Style
from soapstone.planner.problem import Problem
from soapstone.planner.search.elimination import minimize_sum
from soapstone.program.shards import TokenBudget
from soapstone.spec.plan import Split

_BISECTION_COUNT = 2
"""The frontier has its two ends, and up to 3 points between them."""

MAX_STYLE_COUNT = 2**_BISECTION_COUNT + 2


class StyleSearch:
    """Finds styles for micro-batches of `tokens` on `width` ranks like those of `group`.

    With `is_regular`, the only choice is the usual tensor split of the baselines.
    """

    def __init__(
        self, problem: Problem, group: NodeGroup, width: int, tokens: int, is_regular: bool
    ) -> None:
        self._problem = problem
        self._width = width
        self._tokens = tokens
        operators = problem.graph.operators
        structure = problem.structure
        block_count = TokenBudget(problem.job, tokens).max_degree
        regular = _list_regular(structure, width)
        required = regular if is_regular else problem.required_degrees
        self._variables = number_values(list(zip(structure.roles, required, strict=True)))
        indices = list(map(self._variables.index, range(max(self._variables) + 1)))
        self._splits = [
            _list_splits(operators[index], width, block_count, required[index]) for index in indices
        ]
        self._regular_values = {
            variable: splits.index(split) if split in splits else 0
            for variable, (splits, index) in enumerate(zip(self._splits, indices, strict=True))
            for split in _list_splits(operators[index], width, block_count, regular[index])[:1]
        }
        self.shard_count = sum(len(split.ranks) for splits in self._splits for split in splits)
        self._frontiers: dict[RecomputationScope, list[Style]] = {}
        self._time_weights, self._memory_weights = np.zeros((2, len(StageCost._fields)))
        self._time_weights[:6] = (*[1 / group.mean_speed] * 3, *group.transfer_seconds)
        self._memory_weights[Column.SAVED_BYTES] = 1
        self._memory_weights[Column.WEIGHT_ELEMENTS] = sum(problem.resident_bytes)
        if all(self._splits):
            self._costs = OperatorCosts(problem, width, tokens, self._variables, self._splits)

    def get_frontier(self, recomputation: RecomputationScope) -> list[Style]:
        """Return the lower convex hull of time against memory, from the fastest style on.

        It also has the tensor split, whose shards lie in the chunks of their owners. It is empty if
        the job's constraints allow no split of some operator.
        """
        if recomputation not in self._frontiers:
            is_possible = all(self._splits)
            self._frontiers[recomputation] = (
                self._find_frontier(recomputation) if is_possible else []
            )
        return self._frontiers[recomputation]

    def _find_frontier(self, recomputation: RecomputationScope) -> list[Style]:
        recomputed = _select_recomputed(self._problem.structure, recomputation)
        factors = self._costs.list_factors(recomputed)
        distinct = {id(factor): factor for factor in factors}
        counts = Counter(map(id, factors))
        points: dict[tuple[float, float], dict[int, int]] = {}

        def get_row(factor: Factor, values: dict[int, int]) -> Array:
            row: Array = factor.costs[tuple(values[variable] for variable in factor.variables)]
            return row

        def add_point(values: dict[int, int]) -> None:
            total = sum(counts[key] * get_row(f, values) for key, f in distinct.items())
            point = float(total @ self._time_weights), float(total @ self._memory_weights)
            points.setdefault(point, values)

        def solve_price(byte_price: float) -> dict[int, int]:
            weights = self._time_weights + byte_price * self._memory_weights
            return minimize_sum(
                [(f.variables, counts[k] * f.costs @ weights) for k, f in distinct.items()]
            )

        add_point(solve_price(1e-18))
        if max(map(len, self._splits)) > 1:
            ((seconds, byte_count),) = points
            add_point(solve_price(10 * seconds / byte_count))
        for _ in range(_BISECTION_COUNT):
            for (seconds, byte_count), (slower, fewer) in pairwise(sorted(points)):
                if fewer < byte_count:
                    add_point(solve_price((slower - seconds) / (byte_count - fewer)))
        add_point(self._regular_values)
        styles = []
        for _, values in sorted(points.items()):
            rows = {key: get_row(factor, values) for key, factor in distinct.items()}
            splits = tuple(
                replace(self._splits[variable][values[variable]], recompute=recompute)
                for variable, recompute in zip(self._variables, recomputed, strict=True)
            )
            costs = np.array([rows[id(factor)] for factor in factors])
            styles.append(Style(self._width, self._tokens, recomputation, splits, costs))
        return styles


def _list_splits(
    operator: Operator, width: int, block_count: int, required: Degrees
) -> list[Split]:
    """Return each division of `width` ranks among the axes. Too short an axis leaves ranks idle."""
    limits = (block_count, *(dimension.max_degree for dimension in operator.dimensions))
    splits: dict[Split, None] = {}
    for sizes in _iterate_grids(width, len(limits)):
        degrees = [
            min(size, limit, demand or size)
            for size, limit, demand in zip(sizes, limits, required, strict=True)
        ]
        if all(demand in (None, d) for demand, d in zip(required, degrees, strict=True)):
            offsets = (
                [index * size // degree * prod(sizes[axis + 1 :]) for index in range(degree)]
                for axis, (size, degree) in enumerate(zip(sizes, degrees, strict=True))
            )
            features = tuple(degrees[1:]) if prod(degrees) > degrees[0] else ()
            splits[Split(degrees[0], features, tuple(map(sum, product(*offsets))))] = None
    most = max((len(split.ranks) for split in splits), default=0)
    is_free = not any(required)
    return [split for split in splits if is_free or len(split.ranks) == most]


def _iterate_grids(width: int, axis_count: int) -> Iterator[tuple[int, ...]]:
    """Yield the sizes of `axis_count` axes whose product is `width`, in descending order."""
    if axis_count == 1:
        yield (width,)
        return
    for size in range(width, 0, -1):
        if width % size == 0:
            yield from ((size, *rest) for rest in _iterate_grids(width // size, axis_count - 1))


def _list_regular(structure: GraphStructure, width: int) -> Sequence[Degrees]:
    """Return the degrees of a tensor split.

    An operator with a weight matrix cuts the matrix's rows. One whose input is already cut keeps
    that cut. All others cut their tokens, so that partial sums are scattered and then gathered.
    """
    cuts: list[Dimension | None] = []
    required: list[Degrees] = []
    for operator in structure.operators:
        matrix_rows = [parameter.rows for parameter in operator.parameters if parameter.columns]
        input_cuts = [cuts[structure.producers[tensor]] for tensor in operator.inputs]
        cut = next((d for d in (*matrix_rows, *input_cuts) if d and d in operator.dimensions), None)
        degrees = [1] * len(operator.dimensions)
        if cut is not None:
            degrees[operator.dimensions.index(cut)] = min(width, cut.max_degree)
        required.append((1 if cut else None, *degrees))
        cuts.append(cut if operator.output and operator.output.features is cut else None)
    return required


def _select_recomputed(structure: GraphStructure, recomputation: RecomputationScope) -> list[bool]:
    """Select, among the operators whose results the backward pass needs, those that repeat."""
    recomputed = [False] * len(structure.operators)
    for index in reversed(range(len(recomputed))) if recomputation else ():
        operator = structure.operators[index]
        consumers = structure.consumers[index]
        is_needed = structure.reads_own_results[index] or any(
            recomputed[consumer] or operator.output in structure.backward_reads[consumer]
            for consumer in consumers
        )
        if not is_needed or operator.output is None:
            continue
        if recomputation == RecomputationScope.ROWWISE:
            are_inputs_saved = set(operator.inputs) <= structure.backward_reads[index]
            recomputed[index] = structure.is_rowwise[index] and are_inputs_saved
            recomputed[index] &= bool(operator.inputs)
        elif recomputation == RecomputationScope.BLOCKS or not structure.is_attention[index]:
            live_features = structure.live_model_features[index + 1]
            recomputed[index] = live_features > operator.output.features.size
    return recomputed
