"""The second tier of the search: a best-first descent over layouts, ranked by folded schedules."""

import heapq
from collections.abc import Iterator, Sequence
from itertools import count

from soapstone.planner.cost.folding import FoldedStep, get_fold_factor
from soapstone.planner.problem import Problem
from soapstone.planner.search.enumeration import (
    MAX_TASK_COUNT,
    RECOMPUTATIONS,
    Candidate,
    Enumerator,
    select_distinct_shapes,
    sort_candidates,
)
from soapstone.planner.search.layouts import Layout, divide_evenly
from soapstone.spec.plan import Strategy

_START_FRACTION = 0.4
"""The part of the effort that goes to the enumerated layouts, before any is changed."""

_LAP_GROWTHS = (1.0, 1.25, 1.5, 2.0)
_MAX_STAGES_PER_GROUP = 6


class Descent:
    """Ranks candidates by their folded schedules. `effort` counts about the seconds spent."""

    def __init__(self, problem: Problem, enumerator: Enumerator) -> None:
        self._problem, self._enumerator = problem, enumerator
        self._ranked: dict[Strategy, Candidate] = {}
        self.effort = 0.0

    def list_ranked(self) -> list[Candidate]:
        """Return all candidates so far with their folded estimates, best first."""
        return sort_candidates(self._ranked.values())

    def rank_candidate(self, candidate: Candidate) -> Candidate:
        """Return `candidate` with the estimate and cost of its folded schedule."""
        _, strategy, estimate = candidate
        if strategy not in self._ranked:
            factor = get_fold_factor(strategy, estimate.task_count)
            step = FoldedStep(self._problem, self._enumerator.estimator, strategy, factor)
            seconds = step.estimate_seconds() + estimate.drift_seconds
            self.effort += 2e-3 + 8e-6 * estimate.task_count / factor
            self._ranked[strategy] = self._enumerator.build_candidate(
                strategy, estimate._replace(step_seconds=seconds, mean_seconds=seconds)
            )
        return self._ranked[strategy]

    def descend(self, candidates: Sequence[Candidate], effort_budget: float) -> None:
        """Rank the most promising of `candidates`, then the neighbors of the best layouts."""
        layouts, order = self._enumerator.get_layouts(), count()
        heap: list[tuple[float, int, Layout]] = []
        best_cost = float("inf")

        def visit_candidate(candidate: Candidate, layout: Layout | None) -> None:
            nonlocal best_cost
            if candidate.strategy not in self._ranked and _get_least_cost(candidate) < best_cost:
                cost = self.rank_candidate(candidate).cost
                best_cost = min(best_cost, cost)
                if layout is not None and not layout.is_uniform:
                    heapq.heappush(heap, (cost, next(order), layout))

        # The closed form is pessimistic where memory binds, and the least time is optimistic.
        promising = sorted(candidates, key=lambda c: c.cost + _get_least_cost(c))
        for candidate in select_distinct_shapes(promising):
            if self.effort < _START_FRACTION * effort_budget:
                visit_candidate(candidate, layouts.get(candidate.strategy))
        while heap and self.effort < effort_budget:
            for layout in self._list_neighbors(heapq.heappop(heap)[2]):
                if self.effort < effort_budget:
                    candidate = self._enumerator.evaluate_layout(layout)
                    self.effort += 1e-5 * len(self._problem.graph.operators)
                    if candidate.estimate.task_count <= MAX_TASK_COUNT:
                        visit_candidate(candidate, layout)

    def _list_neighbors(self, layout: Layout) -> Iterator[Layout]:
        if len(layout.group_sizes) == 1:
            return
        yield self._enumerator.builder.resize_groups(layout)
        if layout.stages_per_group > 1:
            index = _LAP_GROWTHS.index(layout.lap_growth)
            for growth in _LAP_GROWTHS[max(0, index - 1) : index + 3]:
                yield layout._replace(lap_growth=growth)
            yield layout._replace(is_looped=not layout.is_looped)
        for recomputation in RECOMPUTATIONS[:2]:
            yield layout._replace(style=layout.style._replace(recomputation=recomputation))
        yield layout._replace(defer_weight_gradients=not layout.defer_weight_gradients)
        yield layout._replace(memory_weight=0.3 if layout.memory_weight != 0.3 else 0.0)
        yield layout._replace(exchange="direct")
        yield from self._list_other_shapes(layout)

    def _list_other_shapes(self, layout: Layout) -> Iterator[Layout]:
        """Change the number of groups or of their stages, or trade one for the other."""
        depth, laps = len(layout.group_sizes), layout.stages_per_group
        total, max_stage_count = sum(layout.group_sizes), len(self._problem.graph.operators) // 4
        shapes = [(depth, laps - 1), (depth, laps + 1), (depth - 1, laps), (depth + 1, laps)]
        shapes += [(depth * laps // other, other) for other in (laps - 1, laps + 1) if other]
        for new_depth, new_laps in shapes:
            is_short = new_depth * new_laps <= max_stage_count and new_laps <= _MAX_STAGES_PER_GROUP
            if 2 <= new_depth <= total and new_laps and is_short:
                sizes = (
                    layout.group_sizes if new_depth == depth else divide_evenly(total, new_depth)
                )
                yield layout._replace(group_sizes=sizes, stages_per_group=new_laps)


def _get_least_cost(candidate: Candidate) -> float:
    """Return the cost of `candidate` with a perfect schedule."""
    return candidate.cost * candidate.estimate.least_seconds / candidate.estimate.step_seconds
