"""Estimated layouts, from a descent over regular shapes and from a random walk."""

from bisect import insort
from collections import defaultdict
from itertools import pairwise
from math import exp, inf, log, sqrt
from random import Random
from statistics import fmean
from typing import NamedTuple

import numpy as np

from soapstone.planner.cost.estimator import Estimate, estimate_layout
from soapstone.planner.cost.losses import compute_lost_fraction
from soapstone.planner.layout import Layout, RecomputationScope, Residency
from soapstone.planner.problem import Problem
from soapstone.planner.search.moves import Proposer
from soapstone.planner.search.shapes import LayoutBuilder, Shape
from soapstone.planner.search.space import SearchName, Space
from soapstone.planner.simulator.folding import MAX_TASK_COUNT, get_fold_factor
from soapstone.planner.workload import get_micro_batch_count

_TIE_MARGIN = 0.004
"""Each way in which a layout depends on steady speeds, or wastes nodes, must gain this much."""

_ESTIMATE_ERROR = 0.04
"""A layout that is unlike all simulated ones may be this much faster than they suggest."""

_WIDTH_WEIGHT = 0.1
"""The weight of a simulation for all layouts that have its width and its kind of head."""

_REBALANCED_RATIO = 1.15
_FIRST_TURN_SECONDS = 0.03
_MAX_FAILED_DRAW_COUNT = 50
_QUICK_SECONDS_PER_NODE = 1.5e-3

Kind = tuple[int, bool, bool]
"""A width, and whether shapes have several groups and recompute products. Few moves link two."""

Family = tuple[float, ...]
"""Features of a layout. Estimates have similar errors if those differ by less than 1/4 in all."""


class Candidate(NamedTuple):
    """A layout, the `shape` that it came from, and its estimate. `penalty` is a factor on that.

    Its simulation runs `task_count` tasks. Layouts whose differences have no effect share a `key`.
    `regular_seconds` is the estimate before the walk, half of whose gain is usually an error.
    """

    layout: Layout
    shape: Shape
    estimate: Estimate
    penalty: float
    task_count: int
    family: Family
    key: tuple[float, float]
    regular_seconds: float


class Explorer:
    """Collects the `candidates` of the strategy `name`. `effort` counts about the seconds spent.

    The sequence of candidates depends on the arguments and the recorded simulations, never on a
    clock. Layouts count as fitting if their estimated memory ratio is below `memory_limit`.
    """

    def __init__(
        self, problem: Problem, name: SearchName, seed: int = 0, node_count: int | None = None
    ) -> None:
        self.problem = problem
        self.builder = LayoutBuilder(problem, is_baseline=name != "search")
        self.candidates: dict[Layout, Candidate] = {}
        self.memory_limit = 1.0
        self.has_walk = name == "search"
        self._random = Random(seed)
        self._space = Space(problem, name, node_count or len(problem.hardware))
        self._proposer = Proposer(self.builder, self._random)
        self._seeds = self._space.list_seeds()
        self._tried_shapes: set[Shape] = set()
        self._parents: dict[Kind, list[Candidate]] = defaultdict(list)
        self._parent_keys: set[tuple[float, float]] = set()
        self._kind_efforts: dict[Kind, float] = defaultdict(lambda: _FIRST_TURN_SECONDS)
        self._neighbors: dict[Shape, list[Shape]] = {}
        self._leaders: dict[Family, Candidate] = {}
        self._ranked_leaders: list[Candidate] = []
        self._errors: list[tuple[float, ...]] = []
        self._corrections: dict[Family, float] = {}
        self._estimate_effort = 0.0
        self._walk_effort = 0.0

    @property
    def effort(self) -> float:
        """About the seconds that the candidates have taken."""
        return self.builder.effort + self._estimate_effort

    def explore(self, effort: float) -> bool:
        """Return whether candidates were added until there is one and `effort` is spent.

        The walk gets an eighth of the effort, and all of it once the descent has ended.
        """
        count = len(self.candidates)
        while self.effort < effort or not self.candidates:
            if self._seeds:
                self._add_shape(self._seeds.pop(0))
            elif 8 * self._walk_effort < self.effort:
                if not (self._extend_walk() or self._extend_descent()):
                    break
            elif not (self._extend_descent() or self._extend_walk()):
                break
        return len(self.candidates) > count

    def get_cost(self, candidate: Candidate) -> float:
        """Return the step time that the search hopes for from `candidate`, with its penalties."""
        if (correction := self._corrections.get(candidate.family)) is None:
            correction = self._corrections[candidate.family] = self._correct_family(
                candidate.family
            )
        excess = max(0.0, candidate.estimate.memory_ratio / self.memory_limit - 1)
        seconds = candidate.estimate.step_seconds
        seconds = max(seconds, (seconds + candidate.regular_seconds) / 2)
        return seconds * candidate.penalty * correction * (1 + 200 * excess)

    def record_simulation(self, candidate: Candidate, seconds: float) -> None:
        """Take the simulated step of `candidate`."""
        self._errors.append((log(seconds / candidate.estimate.step_seconds), *candidate.family))
        self._corrections.clear()
        self._sort_parents()

    def limit_memory(self, memory_limit: float) -> None:
        """Count layouts as fitting only below a memory ratio of `memory_limit`."""
        self.memory_limit = memory_limit
        self._sort_parents()

    def list_ranked(self) -> list[Candidate]:
        """Return all candidates, best first."""
        return sorted(self.candidates.values(), key=self.get_cost)

    def draw_neighbor(self, parent: Candidate) -> Candidate | None:
        """Return `parent` after a random move, or None if that draw is impossible."""
        layout, shape, estimate, *_ = parent
        self._proposer.saves_memory = estimate.is_memory_bound
        self._estimate_effort += 5e-5
        other = self._proposer.propose_layout(layout, shape, estimate.idle_fractions)
        return self.add_layout(other, shape, 1.0, parent.regular_seconds) if other else None

    def add_layout(
        self, layout: Layout, shape: Shape, penalty: float = 1.0, regular_seconds: float = 0.0
    ) -> Candidate | None:
        """Return the candidate of `layout`, or None if it violates a constraint or is too long."""
        if (candidate := self.candidates.get(layout)) is not None:
            return candidate
        problem = self.problem
        stages = layout.stages
        groups = layout.list_groups()
        count = get_micro_batch_count(problem.job, layout.tokens)
        task_count = count * (
            sum(2 + stage.is_deferred for stage in stages) + 2 * layout.shares_head
        )
        is_redundant = (
            any(first == second for first, second in pairwise(stages)) and shape.is_looped
        )
        required_count = None if self.builder.is_baseline else problem.job.plan.stages
        if len(stages) + layout.shares_head != required_count if required_count else is_redundant:
            return None
        estimate = estimate_layout(problem, layout)
        self._estimate_effort += 1e-3 + 2e-5 * len(stages)
        simulated_count = task_count + estimate.slice_count * len(stages)
        simulated_count //= get_fold_factor(
            problem.hardware,
            [g.replicas for g in groups],
            simulated_count,
            count,
            estimate.slice_count > 0,
        )
        if simulated_count > MAX_TASK_COUNT and len(stages) > len(groups) and not required_count:
            return None
        width = max(g.width for g in groups)
        residency = min(stage.residency for stage in stages)
        is_recomputing = any(stage.style.recomputation for stage in stages)
        node_count = sum(g.width * min(count, len(g.replicas)) for g in groups)
        penalty += _TIE_MARGIN * (
            2 * (node_count < len(problem.hardware))
            + layout.is_coupled
            + log(task_count) / 8
            + (residency < Residency.BOTH)
            + is_recomputing / 2
            + (len(groups) > 1) * fmean(not stage.is_deferred for stage in stages)
        )
        if loss_count := problem.losses_per_second * estimate.step_seconds:
            replicas = [stage.group.replicas for stage in layout.list_stages()[0]]
            penalty *= 1 + loss_count * compute_lost_fraction(
                replicas, residency == Residency.BOTH, count
            )
        middle = stages[len(stages) // 2]
        sizes = (width**2, len(groups), round(len(stages) / len(groups)), layout.tokens)
        family = (
            estimate.is_memory_bound,
            layout.shares_head,
            *map(log, sizes),
            residency,
            layout.lane_count,
            middle.style.recomputation / 4,
            middle.is_deferred / 4,
            # The walk selects errors of the estimator, which the layout of its shape does not have.
            bool(regular_seconds) / 2,
        )
        key = (round(log(estimate.step_seconds), 4), round(estimate.memory_ratio, 2))
        candidate = Candidate(
            layout,
            shape,
            estimate,
            penalty,
            simulated_count,
            family,
            key,
            regular_seconds or estimate.step_seconds,
        )
        self.candidates[layout] = candidate
        leader = self._leaders.get(family)
        if leader is None or self.get_cost(candidate) < self.get_cost(leader):
            self._leaders[family] = candidate
            self._ranked_leaders = [c for c in self._ranked_leaders if c is not leader]
            insort(self._ranked_leaders, candidate, key=self.get_cost)
        return candidate

    def _correct_family(self, family: Family) -> float:
        """Return the simulated over the estimated step of similar layouts, or less if few exist.

        Each simulation also makes its surroundings less attractive.
        """
        if not self._errors:
            return 1.0
        errors = np.array(self._errors)
        distances = abs(errors[:, 1:] - family)
        weights = np.exp(-4 * distances.sum(axis=1))
        visit_count = weights.sum()
        weights += _WIDTH_WEIGHT * ~distances[:, 1:3].any(axis=1)
        # The wait for scarce slots has errors of up to 40%, which all layouts of a width share.
        weights += family[0] * ~distances[:, :3].any(axis=1)
        prior = np.median(errors[:, 0]).clip(None, _ESTIMATE_ERROR) - _ESTIMATE_ERROR
        mean = (weights @ errors[:, 0] + prior) / (weights.sum() + 1)
        return exp(mean + _ESTIMATE_ERROR * sqrt(visit_count))

    def _sort_parents(self) -> None:
        for candidates in (self._ranked_leaders, *self._parents.values()):
            candidates.sort(key=self.get_cost)

    def _add_shape(self, shape: Shape) -> None:
        """Add the layout of `shape`, and if that is promising, one whose idle groups work less."""
        self._tried_shapes.add(shape)
        layout = self.builder.build_layout(shape)
        if not layout or layout in self.candidates or not (best := self.add_layout(layout, shape)):
            return
        max_cost = _REBALANCED_RATIO * self.get_cost(self._ranked_leaders[0])
        if (
            self.get_cost(best) < max_cost
            and shape.group_count > 1
            and not self.builder.is_baseline
        ):
            layout = self.builder.build_layout(shape, best.estimate.idle_fractions)
            best = min(best, (layout and self.add_layout(layout, shape)) or best, key=self.get_cost)
        if best.key in self._parent_keys:  # Its change had no effect, so its neighbors are known.
            return
        self._parent_keys.add(best.key)
        kind = (
            shape.width,
            shape.group_count > 1,
            shape.recomputation > RecomputationScope.ROWWISE,
        )
        insort(self._parents[kind], best, key=self.get_cost)

    def _extend_descent(self) -> bool:
        """Add a neighbor of the best shape of a kind. That of rank r gets 1 / r^2 of the effort."""
        while kinds := [kind for kind, parents in self._parents.items() if parents]:
            kinds.sort(key=lambda kind: self.get_cost(self._parents[kind][0]))
            turns = [self._kind_efforts[kind] * rank**2 for rank, kind in enumerate(kinds, 1)]
            kind = kinds[turns.index(min(turns))]
            _, shape, estimate, *_ = self._parents[kind][0]
            if (neighbors := self._neighbors.get(shape)) is None:
                saves_memory = estimate.is_memory_bound or estimate.memory_ratio > self.memory_limit
                neighbors = self._neighbors[shape] = self._space.list_neighbors(shape, saves_memory)
                self._random.shuffle(neighbors)
                self._estimate_effort += 5e-4
            if not neighbors:
                self._parents[kind].pop(0)
            elif (neighbor := neighbors.pop()) not in self._tried_shapes:
                effort = self.effort
                self._add_shape(neighbor)
                self._kind_efforts[kind] += self.effort - effort
                return True
        return False

    def _extend_walk(self) -> bool:
        """Add a neighbor of the best layout of a family: that of rank r with probability 2^-r."""
        leaders = self._ranked_leaders
        count = len(self.candidates)
        effort = self.effort
        for _ in range(_MAX_FAILED_DRAW_COUNT * bool(leaders) * self.has_walk):
            self.draw_neighbor(leaders[int(self._random.expovariate(log(2))) % len(leaders)])
            if len(self.candidates) > count:
                break
        self._walk_effort += self.effort - effort
        return len(self.candidates) > count


def estimate_best(problem: Problem, name: SearchName) -> Candidate | None:
    """Return the first of `list_quick_candidates`, if there is one."""
    return next(iter(list_quick_candidates(problem, name)), None)


def list_quick_candidates(
    problem: Problem, name: SearchName, max_seconds: float = inf
) -> list[Candidate]:
    """Return the first few regular layouts, best first, for a caller whose user waits.

    While none fits, the search continues for 50 times as long, or until `max_seconds`.
    """
    explorer = Explorer(problem, name)
    explorer.has_walk = False
    explorer.explore(0)
    seconds = explorer.effort + _QUICK_SECONDS_PER_NODE * (len(problem.hardware) + 20)
    explorer.explore(seconds)
    while (ranked := explorer.list_ranked()) and ranked[0].estimate.memory_ratio > 1:
        if not explorer.explore(min(2 * explorer.effort, 50 * seconds, max_seconds)):
            break
    return ranked
