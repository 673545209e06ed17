"""The search: new shapes, changes of the best shapes, and a random walk take turns.

The sequence of candidates does not depend on the budget, so more time only extends it.
"""

from collections.abc import Hashable, Iterator, Mapping
from enum import Enum
from heapq import nsmallest
from itertools import compress, count
from math import inf, isfinite
from random import Random

import numpy as np

from soapstone.planner.cost.hardware import Floats
from soapstone.planner.effort import Operation
from soapstone.planner.memory.slots import Policy
from soapstone.planner.problem import Problem
from soapstone.planner.search.bounds import Terms, compute_lower_bound
from soapstone.planner.search.constraints import satisfies_constraints
from soapstone.planner.search.evaluation import Evaluator, Finalist
from soapstone.planner.search.moves import MoveSampler
from soapstone.planner.search.neighbors import ShapeSpace
from soapstone.planner.search.ranking import Ranking
from soapstone.planner.search.shapes import Shape
from soapstone.planner.search.unequal_shards import list_unequal_strategies
from soapstone.spec.errors import InputError
from soapstone.spec.plan import MAX_SEARCH_SECONDS

_CHECKPOINT_SECONDS = (0.1, 0.3, 1, 3, 10, 35, *range(60, MAX_SEARCH_SECONDS + 1, 30))
"""The search makes finalists of its best candidates before each, and ends only at one."""

_MAX_DEFAULT_SECONDS = 35

_REPAID_STEP_COUNT = 10
"""By default, the search takes as long as the best plan exceeds the lower bound in these steps."""

_MAX_FIT_SECONDS = 10.0
"""How long the search goes on, whatever its budget, while no candidate fits."""

_WALK_LENGTH = 40

_PLACED_COUNT = 6
"""Of the shapes that rank first, this many get their cuts before the best one is simulated."""

_NEAR_RATIO = 1.02
"""An untried change is expected to gain this factor."""


class Method(Enum):
    """The sources of candidates."""

    ENUMERATION = "shapes in the order of their bounds"
    DESCENT = "changes of the best shapes"
    WALK = "random moves from the best strategy"


METHOD_SHARES = {Method.ENUMERATION: 3, Method.DESCENT: 5, Method.WALK: 2}
"""The parts of the effort. journal/layer-search.md compares the methods."""


class Search:
    """Collects candidates in `evaluator`."""

    def __init__(
        self, problem: Problem, seed: int = 0, previous_owners: Mapping[int, int] | None = None
    ) -> None:
        self._problem = problem
        self._random = Random(seed)
        self.space = ShapeSpace(problem)
        self._ranking = Ranking()
        self._measured_terms: dict[Shape, Terms] = {}
        self.evaluator = Evaluator(problem, previous_owners)
        self.shape_costs: dict[Shape, float] = {}
        self.lower_bound_seconds = compute_lower_bound(problem).seconds
        self._enumeration = self._enumerate_shapes()

    def find_fit(self) -> None:
        """Evaluate shapes until one is estimated to fit."""
        stop = self._problem.effort.seconds + _MAX_FIT_SECONDS
        while next(self._enumeration, False) and self._problem.effort.seconds < stop:
            if self.evaluator.has_fit:
                return
        self._evaluate_smallest_shapes()

    def _evaluate_smallest_shapes(self) -> None:
        for shape in self.space.list_smallest_shapes():
            self.evaluate_shape(shape)

    def run(
        self, seconds: float | None, shares: Mapping[Method, float] = METHOD_SHARES
    ) -> Finalist:
        """Return the best finalist after `seconds` of counted effort, or raise InputError."""
        effort = self._problem.effort
        evaluator = self.evaluator
        start = effort.seconds
        self.find_fit()
        try:
            evaluator.assemble_best()
        except InputError:
            self._evaluate_smallest_shapes()
            evaluator.assemble_best()
        turns = self._alternate_methods(shares)
        for checkpoint in _CHECKPOINT_SECONDS:
            if checkpoint > (self._get_default_seconds() if seconds is None else seconds):
                break
            limit = max(1.0, 0.4 * checkpoint) if checkpoint < _MAX_DEFAULT_SECONDS else inf
            cost = inf
            reserve = 0.0
            while effort.seconds < start + max(checkpoint - reserve, checkpoint / 2):
                next(turns)
                if evaluator.best_cost < cost and (found := evaluator.find_promising(limit)):
                    cost = evaluator.best_cost
                    reserve = max(found[1], min(4 * found[1], checkpoint / 6))
            stop = max(start + checkpoint, effort.seconds + reserve)
            while found := evaluator.find_promising(stop - effort.seconds):
                evaluator.assemble_candidate(found[0])
        return evaluator.assemble_best()

    def _alternate_methods(self, shares: Mapping[Method, float]) -> Iterator[None]:
        effort = self._problem.effort
        sources = dict(zip(Method, (self._enumeration, self._descend(), self._walk()), strict=True))
        spent = dict.fromkeys(shares, 0.0)
        while True:
            start = effort.seconds
            effort.add(Operation.PREPARE_STAGE)
            method = min(spent, key=spent.__getitem__)
            if next(sources[method], False):
                spent[method] += (effort.seconds - start) / shares[method]
            else:  # It may have candidates again after another method's turn.
                spent[method] = max(spent.values()) + effort.seconds - start
            yield

    def _get_default_seconds(self) -> float:
        """A few nodes have only a few plans, so their search takes at most two steps."""
        step_seconds = self.evaluator.assemble_best().simulation.step_seconds
        gap_seconds = step_seconds - self.lower_bound_seconds
        limit = max(2 * step_seconds, len(self._problem.hardware) ** 2 / 12)
        seconds = min(_MAX_DEFAULT_SECONDS, _REPAID_STEP_COUNT * gap_seconds, limit)
        return max(_CHECKPOINT_SECONDS[0], seconds)

    def evaluate_shape(self, shape: Shape) -> float:
        """Return the cost of `shape`."""
        if shape not in self.shape_costs:
            strategy = self.space.builder.build_strategy(shape)
            self.shape_costs[shape] = self.evaluator.evaluate_strategy(strategy, shape.policy).cost
        return self.shape_costs[shape]

    def _enumerate_shapes(self) -> Iterator[bool]:
        """Add one width after another, up to twice the widest that seems close to the best."""
        rows: dict[Shape, Floats] = {}
        least = useful_width = self.space.widths[0]
        widths = sorted(self.space.widths, key=lambda width: (width // least).bit_count() > 1)
        while widths or rows:
            has_fit = self.evaluator.has_fit
            while widths and has_fit and not self._is_promising(widths[0], useful_width):
                del widths[0]
            if widths:
                rows |= {s: self._build_row(s) for s in self.space.list_shapes(widths.pop(0))}
            cost_limit = self.evaluator.cost_limit
            rows = {shape: row for shape, row in rows.items() if row[0] < cost_limit}
            self._problem.effort.add(Operation.SIMULATE_EVENT, len(rows))
            if rows:
                costs = self._ranking.predict_costs(np.array(list(rows.values())))
                close = compress(rows, costs < _NEAR_RATIO**3 * costs.min())
                useful_width = max(useful_width, *(shape.style.width for shape in close))
                if not self.shape_costs:  # The simplest plan comes first, unless it is hopeless.
                    costs /= [1 + (shape.stage_count == 1) / 4 for shape in rows]
                shapes = list(rows)
                top = [shapes[index] for index in costs.argsort(kind="stable")[:_PLACED_COUNT]]
                rows |= {shape: self._build_row(shape, is_placed=True) for shape in top}
                shape = min(top, key=self._predict_cost) if self.shape_costs else top[0]
                if isfinite(cost := self.evaluate_shape(shape)):
                    self._ranking.add_result(rows[shape], cost)
                del rows[shape]
            yield True

    def _build_row(self, shape: Shape, is_placed: bool = False) -> Floats:
        if is_placed and shape not in self._measured_terms:
            self._measured_terms[shape] = self.space.bounds.measure_terms(shape)
        terms = self._measured_terms.get(shape) or self.space.get_bound(shape).terms
        return self._ranking.build_row(shape, terms)

    def _is_promising(self, width: int, useful_width: int) -> bool:
        """Widths between the doublings are tried only around the best one."""
        if (width // self.space.widths[0]).bit_count() == 1:
            return width <= 2 * max(2, useful_width)
        return 1 / 2 < width / self.evaluator.best.strategy.stages[0].width < 2

    def _descend(self) -> Iterator[bool]:
        """Try the change that promises the least cost, from its terms and its last result."""
        expanded_costs = {inf}  # Shapes of equal cost have the same strategy.
        pending: dict[Shape, tuple[float, Hashable, Shape]] = {}
        ratios: dict[Hashable, float] = {}

        def add_change(parent: Shape, name: Hashable, shape: Shape) -> None:
            scale = max(0.5, self.shape_costs[parent] / self._predict_cost(parent))
            pending[shape] = scale * self._predict_cost(shape), name, parent

        def predict_cost(shape: Shape) -> float:
            cost, name, _ = pending[shape]
            return cost * ratios.get(name, 1 / _NEAR_RATIO)

        while True:
            others = (s for s, cost in self.shape_costs.items() if cost not in expanded_costs)
            parent = min(others, key=self.shape_costs.__getitem__, default=None)
            child = min(pending, key=predict_cost, default=None)
            child_cost = predict_cost(child) if child else inf
            self._problem.effort.add(Operation.PREPARE_NODE, 2 * len(pending))
            if parent and self.shape_costs[parent] < child_cost:
                expanded_costs.add(self.shape_costs[parent])
                for name, shape in self.space.list_changes(parent):
                    if shape not in self.shape_costs:
                        add_change(parent, name, shape)
            elif child and isfinite(child_cost):
                cost, name, parent = pending.pop(child)
                if child in self._measured_terms:
                    ratios[name] = min(2.0, self.evaluate_shape(child) / cost) ** 0.25
                else:
                    self._build_row(child, is_placed=True)
                    add_change(parent, name, child)
            yield parent is not None

    def _predict_cost(self, shape: Shape) -> float:
        row = self._build_row(shape)
        return self._ranking.predict_costs(row[None]).item() if isfinite(row[0]) else inf

    def _walk(self) -> Iterator[bool]:
        """Keep random moves that do no harm, from the best strategy or another good shape."""
        for strategy in list_unequal_strategies(self._problem):
            if satisfies_constraints(self._problem, strategy):
                self.evaluator.evaluate_strategy(strategy, Policy())
        sampler = MoveSampler(self._problem, self.space.builder, self._random)
        for index in count():
            current = self.evaluator.best
            if index % 2:
                shape = self._random.choice(nsmallest(index, self.shape_costs, self.evaluate_shape))
                strategy = self.space.builder.build_strategy(shape)
                current = self.evaluator.evaluate_strategy(strategy, shape.policy)
            for _ in range(_WALK_LENGTH):
                strategy = sampler.draw_neighbor(current.strategy)
                if strategy != current.strategy and satisfies_constraints(self._problem, strategy):
                    candidate = self.evaluator.evaluate_strategy(strategy, current.policy)
                    current = candidate if candidate.cost <= current.cost else current
                best_cost = self.evaluator.best_cost
                yield True
                if self.evaluator.best_cost < best_cost:
                    current = self.evaluator.best
