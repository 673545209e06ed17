"""Estimated layouts, from the enumeration and from a random walk."""

from itertools import pairwise
from math import inf, log
from random import Random
from statistics import median
from typing import Literal, NamedTuple

from soapstone.planner.cost.estimator import Estimate, Estimator
from soapstone.planner.layout import Layout, Residency
from soapstone.planner.problem import Problem
from soapstone.planner.search.enumeration import (
    BaselineName,
    Enumerator,
    build_space,
    get_memory_penalty,
)
from soapstone.planner.search.moves import Proposer
from soapstone.planner.search.shapes import LayoutBuilder, Shape
from soapstone.planner.simulator.folding import MAX_TASK_COUNT, get_fold_factor
from soapstone.planner.workload import get_micro_batch_count

SearchName = BaselineName | Literal["search"]

_TIE_MARGIN = 0.004
"""Each way in which a layout depends on steady speeds, or wastes nodes, must gain this much."""

_FAMILY_PENALTY = 0.015
_MAX_FUTILE_DRAW_COUNT = 50
_QUICK_SECONDS_PER_NODE = 1.5e-3


class Candidate(NamedTuple):
    """A layout, the `shape` that it came from, and its estimate. `penalty` is a factor on that.

    Its simulation runs `task_count` tasks.
    """

    layout: Layout
    shape: Shape
    estimate: Estimate
    penalty: float
    task_count: int
    family: tuple[int, ...]


class Explorer:
    """Collects the `candidates` of the strategy `name`. `effort` counts about the seconds spent.

    The sequence of candidates depends on the arguments and the recorded simulations, never on a
    clock. Layouts count as fitting if their estimated memory ratio is below `memory_limit`.
    """

    def __init__(
        self, problem: Problem, name: SearchName, seed: int = 0, node_count: int | None = None
    ) -> None:
        self.problem = problem
        self._random = Random(seed)
        self.builder = LayoutBuilder(problem, is_baseline=name != "search")
        self._estimator = Estimator(problem)
        space = build_space(problem, name, node_count or len(problem.hardware))
        self._enumerator = Enumerator(self.builder, space)
        self._proposer = Proposer(self.builder, self._random)
        self.candidates: dict[Layout, Candidate] = {}
        self._ratios: dict[tuple[int, ...], list[float]] = {}
        self._mean_ratio = 1.0
        self.memory_limit = 1.0
        self.has_walk = name == "search"
        self._sources = {self._list_width: 0.0, self._enumerate_shape: 0.0, self._walk: 0.0}
        self._leaders: dict[tuple[int, ...], Candidate] = {}
        self._shapes: dict[Shape, Candidate | None] = {}
        self._estimate_effort = 0.0

    @property
    def effort(self) -> float:
        """About the seconds that the candidates have taken, after the narrowest styles."""
        return self.builder.effort + self._estimate_effort

    def explore(self, effort: float) -> bool:
        """Return whether candidates were added until there is one and `effort` is spent.

        Their sources get equal parts of the effort, until none has anything left to try.
        """
        count, listing_effort = len(self.candidates), self.builder.effort
        self._enumerator.list_narrowest()
        self.builder.effort = listing_effort
        while (self.effort < effort or not self.candidates) and self._advance():
            pass
        return len(self.candidates) > count

    def get_cost(self, candidate: Candidate) -> float:
        """Return the step time that the search expects of `candidate`, with its penalties.

        Each simulation of a family corrects its estimates, and makes other families more
        attractive.
        """
        ratios = self._ratios.get(candidate.family, ())
        correction = min(ratios, default=self._mean_ratio) * (1 + _FAMILY_PENALTY * len(ratios))
        memory_penalty = get_memory_penalty(candidate.estimate.memory_ratio / self.memory_limit)
        return candidate.estimate.step_seconds * candidate.penalty * correction * memory_penalty

    def record_simulation(self, candidate: Candidate, seconds: float) -> None:
        """Take the simulated step of `candidate`."""
        self._ratios.setdefault(candidate.family, []).append(
            seconds / candidate.estimate.step_seconds
        )
        self._mean_ratio = median(map(min, self._ratios.values()))

    def list_ranked(self) -> list[Candidate]:
        """Return all candidates, best first."""
        return sorted(self.candidates.values(), key=self.get_cost)

    def add_layout(self, layout: Layout, shape: Shape, penalty: float = 1.0) -> Candidate | None:
        """Return the candidate of `layout`, or None if it violates a constraint or is too long."""
        if (candidate := self.candidates.get(layout)) is not None:
            return candidate
        problem, stages, groups = self.problem, layout.stages, layout.list_groups()
        count = get_micro_batch_count(problem.job, layout.tokens)
        task_count = count * sum(2 + stage.is_deferred for stage in stages)
        simulated_count = task_count // get_fold_factor(
            problem.hardware, [g.replicas for g in groups], task_count
        )
        is_too_long = simulated_count > MAX_TASK_COUNT and len(stages) > len(groups)
        is_redundant = (
            any(first == second for first, second in pairwise(stages)) and shape.is_looped
        )
        required_count = None if self.builder.is_baseline else problem.job.plan.stages
        if len(stages) != required_count if required_count else is_too_long or is_redundant:
            return None
        estimate = self._estimator.estimate_layout(layout)
        self._estimate_effort += 6e-4 + 2e-4 * len(stages) + 2e-6 * estimate.task_count
        width, residency = max(g.width for g in groups), min(stage.residency for stage in stages)
        # Nodes that wait for each other lose more to varying speeds than predicted.
        is_coupled = len(stages) > 1 or width > 1 or residency < Residency.BOTH
        has_idle_nodes = sum(g.width * min(count, len(g.replicas)) for g in groups) < len(
            problem.hardware
        )
        penalty += max(_TIE_MARGIN, problem.hardware.speed_deviation / 2) * is_coupled
        penalty += _TIE_MARGIN * (
            2 * has_idle_nodes
            + log(task_count) / 8
            + (residency < Residency.BOTH)
            + any(s.style.recomputation for s in stages) / 2
        )
        family = (width, len(groups), round(len(stages) / len(groups)), residency, layout.tokens)
        candidate = self.candidates[layout] = Candidate(
            layout, shape, estimate, penalty, simulated_count, family
        )
        self._leaders[family] = min(
            self._leaders.get(family, candidate), candidate, key=self.get_cost
        )
        return candidate

    def _advance(self) -> bool:
        for source in sorted(self._sources, key=self._sources.__getitem__):
            start = self.effort
            has_progressed = source()
            self._sources[source] += self.effort - start
            if has_progressed:
                return True
        return False

    def _add_shape(self, shape: Shape) -> Candidate | None:
        if shape not in self._shapes:
            self._estimate_effort += (
                3e-4 + 1e-4 * shape.stage_count + 1e-5 * len(self.problem.hardware)
            )
            self._shapes[shape] = self.add_layout(self.builder.build_layout(shape), shape)
        return self._shapes[shape]

    def _get_best_seconds(self) -> float:
        fitting = (c for c in self._leaders.values() if c.estimate.memory_ratio < self.memory_limit)
        return min((c.estimate.step_seconds * c.penalty for c in fitting), default=inf)

    def _list_width(self) -> bool:
        return self._enumerator.list_next_width(self._get_best_seconds())

    def _enumerate_shape(self) -> bool:
        if (shape := self._enumerator.pop_shape(self._get_best_seconds())) is None:
            return False
        candidate = self._add_shape(shape)
        self._enumerator.record_estimate(candidate.estimate.step_seconds if candidate else inf)
        return True

    def _walk(self) -> bool:
        """Add a neighbor of the best layout of a family: that of rank r with probability 2^-r."""
        leaders, count = sorted(self._leaders.values(), key=self.get_cost), len(self.candidates)
        for _ in range(_MAX_FUTILE_DRAW_COUNT * bool(leaders) * self.has_walk):
            parent = leaders[int(self._random.expovariate(log(2))) % len(leaders)]
            self._proposer.saves_memory = parent.estimate.is_memory_bound
            if self._random.random() < 0.5:
                if shape := self._proposer.propose_shape(parent.shape):
                    self._add_shape(shape)
            elif layout := self._proposer.propose_layout(parent.layout, parent.shape):
                self._estimate_effort += 1e-4 * len(layout.stages)
                self.add_layout(layout, parent.shape)
            if len(self.candidates) > count:
                return True
        return False


def estimate_best(problem: Problem, name: SearchName) -> Candidate | None:
    """Return the best of the first few regular layouts, for a caller whose user waits."""
    explorer = Explorer(problem, name)
    explorer.has_walk = False
    explorer.explore(seconds := _QUICK_SECONDS_PER_NODE * (len(problem.hardware) + 20))
    while (ranked := explorer.list_ranked()) and ranked[0].estimate.memory_ratio > 1:
        if not explorer.explore(min(2 * explorer.effort, 50 * seconds)):
            break
    return next(iter(ranked), None)
