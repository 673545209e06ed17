"""The search itself: the best estimated layouts are lowered, checked exactly and simulated."""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from soapstone.planner.assembly import Assembler, Assembly
from soapstone.planner.cost.bound import compute_lower_bound
from soapstone.planner.cost.estimator import blend_bound
from soapstone.planner.layout import Layout, RecomputationScope
from soapstone.planner.memory.fit import DoesNotFitError, build_fit_error
from soapstone.planner.memory.slots import count_backward_sliced
from soapstone.planner.problem import Problem
from soapstone.planner.search.candidates import Candidate, Explorer
from soapstone.planner.search.layer_pipelines import PipelineBuilder
from soapstone.planner.search.space import BASELINE_NAMES, SearchName
from soapstone.planner.search.staggering import build_staggered_pipeline
from soapstone.planner.search.styles import StyleSearch
from soapstone.planner.simulator.folding import get_fold_factor
from soapstone.planner.simulator.step import Simulation, simulate_step
from soapstone.planner.workload import get_micro_batch_count
from soapstone.program.slicing import list_slices
from soapstone.spec.errors import InputError
from soapstone.spec.job import PlanConstraints
from soapstone.spec.plan import Phase, Schedule, Stage, Strategy

MIN_SEARCH_SECONDS = 0.3
MAX_DEFAULT_SEARCH_SECONDS = 45.0
_BASELINE_SEARCH_SECONDS = 2.0
_MAX_UNBOUNDED_SECONDS = 1.0
_FEW_NODE_COUNT = 4
_FEW_NODE_GAIN = 0.05
"""On few nodes, a long search saves about this part of a job (journal/churn-profile.md)."""

_MAX_COST_RATIO = 1.3
"""A candidate whose estimate exceeds this multiple of the best simulated step is not simulated."""

_MAX_PIPELINE_RATIO = 1.15
"""The same for a pipeline of whole layers, over the best estimate, which is usually too fast."""

_SETTLED_RATIO = 1.06
"""Estimates that beat such a pipeline's by less have mostly been errors."""

_MAX_REGULAR_SECONDS = MAX_DEFAULT_SEARCH_SECONDS / 2

_MIN_PROGRESS = 0.01
_MAX_STALLED_ESTIMATE_SECONDS = 2.0
_MAX_STALLED_SECONDS = 10.0
"""A quick search's first estimates, and the search, end after so long without `_MIN_PROGRESS`."""

_MAX_FAILURE_COUNT = 6
_NEIGHBOR_COUNT = 20


class Finalist(NamedTuple):
    """An assembled strategy, its simulated step, and that step over the estimated one."""

    assembly: Assembly
    simulation: Simulation
    estimate_scale: float = 1.0


def simulate_strategy(
    problem: Problem,
    strategy: Strategy,
    previous_owners: Mapping[int, int],
    lane_count: int | None = None,
    slices: Schedule | None = None,
) -> Finalist:
    """Assemble and simulate `strategy`. Raise DoesNotFitError if it exceeds a limit."""
    assembly = Assembler(problem, strategy, slices).assemble(previous_owners, lane_count)
    return Finalist(assembly, simulate_step(problem, assembly))


def get_effort(problem: Problem, candidate: Candidate) -> float:
    """Return about how many seconds `simulate_strategy` takes, from counts alone.

    Budgets use this instead of a clock, so that the same inputs always give the same plan.
    """
    stages = candidate.layout.stages
    operator_count = len(problem.graph.operators)
    width = max(stage.group.width for stage in stages)
    is_sliced = candidate.estimate.slice_count > 0
    lowering = operator_count * (3e-4 * is_sliced + width * (8 + width) * 2e-5)
    chunks = len(problem.chunk_sizes) * (4e-5 + len(problem.hardware) * 5e-7)
    return 0.007 + lowering + candidate.task_count * 1e-4 + chunks


def get_default_seconds(problem: Problem, step_seconds: float) -> float:
    """Return the time of a search: one to three steps, unless ten ideal steps save less.

    A small cluster has few good plans, and gets at most a second for each node. On the smallest,
    a short job gets less.
    """
    gain_seconds = step_seconds - compute_lower_bound(problem).seconds
    job_step_count = problem.job.last_step - problem.job.start_step
    step_count = min(3, max(1, job_step_count / 100))
    max_seconds = min(len(problem.hardware), MAX_DEFAULT_SEARCH_SECONDS)
    if len(problem.hardware) <= _FEW_NODE_COUNT:
        max_seconds = min(max_seconds, _FEW_NODE_GAIN * job_step_count * step_seconds)
    seconds = min(step_count * step_seconds, 10 * gain_seconds, max_seconds)
    return max(MIN_SEARCH_SECONDS, seconds)


def iterate_attempts(
    explorer: Explorer, errors: Mapping[Layout, DoesNotFitError]
) -> Iterator[Candidate]:
    """Yield the candidates to assemble until one fits. The caller adds each failure to `errors`."""
    for attempt in range(_MAX_FAILURE_COUNT):
        ranked = [c for c in explorer.list_ranked() if c.layout not in errors]
        if not ranked:
            return
        if attempt == _MAX_FAILURE_COUNT - 1 or ranked[0].estimate.memory_ratio > 1.5:
            yield min(ranked, key=lambda candidate: candidate.estimate.memory_ratio)
            return
        yield ranked[0]
        _record_failure(explorer, ranked[0], errors[ranked[0].layout])
        explorer.explore(explorer.effort * 1.5)


def _record_failure(explorer: Explorer, candidate: Candidate, error: DoesNotFitError) -> None:
    """Demand of later layouts the margin that `candidate` lacked."""
    ratio = candidate.estimate.memory_ratio / min(1.5, max(1.02, error.ratio))
    explorer.limit_memory(max(0.8 * explorer.memory_limit, min(explorer.memory_limit, ratio)))


def search_strategy(
    problem: Problem,
    name: SearchName = "search",
    seed: int = 0,
    seconds: float | None = None,
    is_quick: bool = False,
) -> Finalist:
    """Return the fastest strategy found in `seconds` of effort, or raise InputError if none fits.

    Estimates and simulations take turns. `seconds` only decides where their sequence ends, so more
    time never gives a slower plan. It does not end before one plan fits. A search that `is_quick`
    also ends once it stalls, which can cost a few percent (journal/first-start.md).
    """
    search = _Search(Explorer(problem, name, seed), is_quick)
    try:
        search.run(seconds if name == "search" else None)
    except InputError:
        is_free = name == "search" and problem.job.plan == PlanConstraints()
        for baseline in BASELINE_NAMES if is_free else ():
            with suppress(InputError):
                return search_strategy(problem, baseline)
        raise
    assert search.best is not None
    return search.best


class _Search:
    """Simulates the candidates of `explorer`, each at most once, and keeps the `best`."""

    def __init__(self, explorer: Explorer, is_quick: bool = False) -> None:
        self._explorer = explorer
        self._is_quick = is_quick
        self._problem = explorer.problem
        self.best: Finalist | None = None
        self._best_candidate: Candidate | None = None
        self._best_cost = inf
        self._effort = 0.0
        self._progress_effort = 0.0
        self._errors: dict[Layout, DoesNotFitError] = {}
        self._tried: set[tuple[float, float]] = set()

    def run(self, seconds: float | None) -> None:
        explorer = self._explorer
        problem = self._problem
        default_seconds = MIN_SEARCH_SECONDS
        pipeline = self._find_layer_pipeline()
        # A quick search ends with the pipeline, unless another estimate falls below this cost.
        cost = settled_cost = explorer.get_cost(pipeline) / _SETTLED_RATIO if pipeline else inf
        progress_effort = start_effort = explorer.effort
        while explorer.explore(start_effort + min(default_seconds / 4, 0.05 + 2 * explorer.effort)):
            first = explorer.list_ranked()[0]
            if not self._has_time(max(explorer.effort, get_effort(problem, first)), seconds):
                return
            if explorer.get_cost(first) < (1 - _MIN_PROGRESS) * cost:
                cost, progress_effort = explorer.get_cost(first), explorer.effort
            is_stalled = explorer.effort > progress_effort + _MAX_STALLED_ESTIMATE_SECONDS
            if self._is_quick and is_stalled and first.estimate.memory_ratio <= 1:
                break
            default_seconds = get_default_seconds(problem, first.estimate.step_seconds)
            if explorer.builder.is_baseline:
                default_seconds = min(default_seconds / 4, _BASELINE_SEARCH_SECONDS)
        if pipeline and self._is_competitive(pipeline):
            if not self._has_time(get_effort(problem, pipeline), seconds):
                return
            self._simulate_candidate(candidate := pipeline)
            if self._is_quick and self.best and cost == settled_cost:
                self._simulate_regular(candidate, pipeline, seconds or default_seconds)
                return
        for candidate in iterate_attempts(explorer, self._errors):
            if not self._has_time(get_effort(problem, candidate), seconds):
                return
            is_simulated = self.best is not None and candidate is self._best_candidate
            if is_simulated or self._simulate_candidate(candidate):
                break
        if self.best is None:
            raise build_fit_error(problem, self._errors.values())
        if not explorer.builder.is_baseline:
            if not self._has_time(2 * get_effort(problem, candidate), seconds):
                return
            self._simulate_unequal_shards(candidate)
        stalled_seconds = _MAX_STALLED_SECONDS if self._is_quick else inf
        seconds = default_seconds if seconds is None else seconds
        if not (
            explorer.builder.is_baseline or self._simulate_regular(candidate, pipeline, seconds)
        ):
            return

        def has_effort(candidate: Candidate) -> bool:
            limit = min(seconds, self._progress_effort + stalled_seconds)
            return explorer.effort + self._effort + get_effort(problem, candidate) <= limit

        while has_effort(candidate):
            best = self._choose_candidate()
            is_due = best is None or self._effort > 2 * explorer.effort
            if is_due and explorer.explore(
                1.1 * explorer.effort + get_effort(problem, candidate) / 4
            ):
                continue
            if best is None or not has_effort(best):
                return
            if not self._simulate_candidate(candidate := best):
                _record_failure(explorer, best, self._errors[best.layout])

    def _has_time(self, effort: float, seconds: float | None) -> bool:
        """Return whether the first part of a search of `seconds` may spend a further `effort`.

        Once that part is long, a plan that is cheap to simulate comes first, so that it can end.
        """
        explorer = self._explorer
        if seconds is None or explorer.effort + self._effort + effort <= _MAX_UNBOUNDED_SECONDS:
            return True
        if self.best is None and (cheap := self._choose_cheap_candidate()):
            self._simulate_candidate(cheap)
        return self.best is None or explorer.effort + self._effort + effort <= seconds

    def _choose_cheap_candidate(self) -> Candidate | None:
        """Return the best new candidate that should fit, among the fastest to simulate."""
        explorer = self._explorer
        efforts = [
            (candidate, get_effort(self._problem, candidate))
            for candidate in explorer.list_ranked()
            if candidate.estimate.memory_ratio <= explorer.memory_limit
            and candidate.key not in self._tried
        ]
        limit = max(_MAX_UNBOUNDED_SECONDS, 1.5 * min((e for _, e in efforts), default=0))
        return next((candidate for candidate, effort in efforts if effort <= limit), None)

    def _choose_candidate(self) -> Candidate | None:
        """Return the most promising untried candidate. Later, every other one is near the best."""
        explorer = self._explorer
        parent = self._best_candidate
        pools: list[Iterable[Candidate | None]] = [explorer.candidates.values()]
        if parent and explorer.has_walk and len(self._tried) > 2 and len(self._tried) % 2:
            pools.insert(0, (explorer.draw_neighbor(parent) for _ in range(_NEIGHBOR_COUNT)))
        for pool in pools:
            untried = (c for c in pool if c and c.key not in self._tried)
            best = min(untried, key=explorer.get_cost, default=None)
            if best and explorer.get_cost(best) <= _MAX_COST_RATIO * self._best_cost:
                return best
        return None

    def _simulate_candidate(
        self, candidate: Candidate, strategy: Strategy | None = None, slices: Schedule | None = None
    ) -> bool:
        """Return whether `candidate` fits, or `strategy` with `slices` in its stead."""
        problem = self._problem
        layout = candidate.layout
        self._tried.add(candidate.key)
        self._effort += get_effort(problem, candidate)
        try:
            assembly, simulation, _ = simulate_strategy(
                problem,
                strategy or layout.build_strategy(problem.hardware),
                layout.list_delegated_owners(problem),
                layout.lane_count,
                slices,
            )
        except DoesNotFitError as error:
            self._errors[layout] = error.with_traceback(None)
            return False
        seconds = blend_bound(simulation.executor_seconds, simulation.step_seconds)
        scale = 1.0 if strategy else simulation.step_seconds / candidate.estimate.step_seconds
        if strategy is None:
            self._explorer.record_simulation(candidate, seconds)
        if seconds * candidate.penalty < (1 - _MIN_PROGRESS) * self._best_cost:
            self._progress_effort = self._explorer.effort + self._effort
        if seconds * candidate.penalty < self._best_cost:
            self.best = Finalist(assembly, simulation, scale)
            self._best_candidate = candidate
            self._best_cost = seconds * candidate.penalty
        return True

    def _find_layer_pipeline(self) -> Candidate | None:
        """Return a pipeline of whole layers, unless the job excludes it or it takes too long."""
        if self._explorer.builder.is_baseline or self._problem.job.plan != PlanConstraints():
            return None
        pipeline = PipelineBuilder(self._explorer).find_candidate()
        is_short = pipeline and get_effort(self._problem, pipeline) <= _MAX_REGULAR_SECONDS
        return pipeline if is_short else None

    def _is_competitive(self, pipeline: Candidate) -> bool:
        best_seconds = self._explorer.list_ranked()[0].estimate.step_seconds
        return pipeline.estimate.step_seconds < _MAX_PIPELINE_RATIO * best_seconds

    def _simulate_regular(
        self, candidate: Candidate, pipeline: Candidate | None, seconds: float
    ) -> bool:
        """Try staggered groups, and `pipeline` if `candidate` lacks slots.

        Return False if `seconds` end before them.
        """
        problem = self._problem
        if problem.job.plan != PlanConstraints():
            return True
        variants: list[tuple[Candidate, Strategy, Schedule | None]] = []
        is_memory_bound = candidate.estimate.is_memory_bound
        if pipeline and is_memory_bound:
            strategy = pipeline.layout.build_strategy(problem.hardware)
            variants += self._list_sliced(pipeline, strategy)
            variants += [(pipeline, strategy, None)] * (pipeline.key not in self._tried)
        strategy = candidate.layout.build_strategy(problem.hardware)
        if staggered := build_staggered_pipeline(problem, strategy):
            # The best of many other finalists has partly been lucky with the assumed speeds.
            parent = candidate._replace(
                penalty=candidate.penalty - problem.hardware.speed_deviation / 6
            )
            variants += self._list_sliced(parent, staggered) if is_memory_bound else ()
            variants.append(
                (self._count_tasks(parent, staggered, parent.estimate.slice_count), staggered, None)
            )
        # Long simulations pay only if slots are scarce, where estimates err most.
        max_effort = _MAX_REGULAR_SECONDS / (1 if is_memory_bound else 5)
        for variant in variants:
            if (effort := get_effort(problem, variant[0])) > max_effort:
                continue
            if self._explorer.effort + self._effort + effort > seconds:
                return False
            self._simulate_candidate(*variant)
        return True

    def _list_sliced(
        self, candidate: Candidate, strategy: Strategy
    ) -> list[tuple[Candidate, Strategy, Schedule | None]]:
        """Return `strategy` with all micro-batches in slices, unless it has or can have none.

        Slices shorten the time for which a micro-batch holds its scarce slots.
        """
        problem = self._problem
        count = get_micro_batch_count(problem.job, strategy.micro_batch_tokens)
        slice_count = len(list_slices(problem.job, problem.graph, strategy))
        replicas = {nodes for stage in strategy.stages for nodes in stage.replicas}
        if not slice_count or count_backward_sliced(count, len(replicas)):
            return []
        slices = Schedule(count, sliced_count=count, backward_sliced_count=count)
        resized = self._count_tasks(candidate, strategy, 2 * count * (slice_count - 1))
        return [(resized, strategy, slices)]

    def _count_tasks(self, candidate: Candidate, strategy: Strategy, added_count: int) -> Candidate:
        """Return `candidate` with the tasks of `strategy`, and `added_count` more in each stage."""
        problem = self._problem
        count = get_micro_batch_count(problem.job, strategy.micro_batch_tokens)
        groups = {stage.replicas for stage in strategy.stages}
        task_count = (len(Phase) * count + added_count) * len(strategy.stages)
        task_count //= get_fold_factor(problem.hardware, groups, task_count, count, added_count > 0)
        return candidate._replace(task_count=task_count)

    def _simulate_unequal_shards(self, candidate: Candidate) -> None:
        """Try tensor splits in which fast ranks get more shards, if few samples leave no other way.

        The estimator takes all ranks to be as slow as the slowest. Dimensions are halved, so only
        powers of two give equal shards.
        """
        problem = self._problem
        speeds = self._problem.node_speeds
        tokens = candidate.layout.tokens
        if problem.job.global_batch_size >= len(speeds) or problem.job.plan != PlanConstraints():
            return
        least_seconds = 1 / (len(speeds) * min(speeds))
        for shard_count in (count for count in (4, 8) if count > len(speeds)):
            ends = sorted(
                (n / s, rank) for rank, s in enumerate(speeds) for n in range(1, shard_count + 1)
            )
            if (seconds := ends[shard_count - 1][0] / shard_count) < 0.85 * least_seconds:
                least_seconds = seconds
                ranks = sorted(
                    (rank for _, rank in ends[:shard_count]), key=lambda r: (-speeds[r], r)
                )
                group = self._explorer.builder.groups[(tuple(range(len(speeds))),)]
                style = StyleSearch(problem, group, shard_count, tokens, True).get_frontier(
                    RecomputationScope.NONE
                )[0]
                splits = (replace(s, ranks=tuple(ranks[r] for r in s.ranks)) for s in style.splits)
                self._simulate_candidate(
                    candidate, Strategy((Stage(tuple(splits), group.replicas),), tokens)
                )
