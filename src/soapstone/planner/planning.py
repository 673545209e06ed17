"""The planner's entry points: from a job and a cluster to a plan."""

import gc
import time
from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from itertools import chain
from random import Random
from typing import NamedTuple

import msgspec
import numpy as np

from soapstone.planner.assembly import Assembler, Assembly, measure_ownership
from soapstone.planner.memory.fit import DoesNotFitError, build_fit_error, check_totals
from soapstone.planner.memory.slots import Policy, infer_policy
from soapstone.planner.problem import Problem
from soapstone.planner.replan.repair import list_remaining_owners, repair_plan
from soapstone.planner.search.baselines import evaluate_baseline, list_baseline_shapes
from soapstone.planner.search.bounds import compute_lower_bound
from soapstone.planner.search.constraints import check_constraints
from soapstone.planner.search.evaluation import Evaluator, Finalist, count_nodes, simulate_assembly
from soapstone.planner.search.random_strategy import draw_policy, draw_strategy
from soapstone.planner.search.search import Search
from soapstone.planner.simulator.step import Simulation, StepSimulator
from soapstone.planner.workload import get_step_tokens
from soapstone.program.checker import check_schedule, check_strategy
from soapstone.program.ownership import encode_runs
from soapstone.spec.cluster import Cluster
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job, PlanConstraints
from soapstone.spec.plan import Plan, Prediction, Strategy, StrategyName
from soapstone.spec.step_sizes import estimate_tokens

_MAX_RANDOM_DRAWS = 20


class SimulatedPlan(NamedTuple):
    """A plan with the assembly and the simulation that its predictions come from."""

    plan: Plan
    problem: Problem
    assembly: Assembly
    simulation: Simulation


@contextmanager
def pause_collector() -> Iterator[None]:
    """Run the cyclic garbage collector rarely, as it traverses millions of live objects."""
    thresholds = gc.get_threshold()
    gc.set_threshold(200_000, 20, 1000)
    try:
        yield
    finally:
        gc.set_threshold(*thresholds)


def plan_job(
    job: Job,
    cluster: Cluster,
    strategy_name: StrategyName = "search",
    search_seed: int = 0,
    previous: Plan | None = None,
    search_seconds: float | None = None,
) -> Plan:
    """Return a plan with a worker on each node of `cluster`, or raise InputError if nothing fits.

    With `previous`, chunks stay with the owners that remain, and `search` only repairs that plan.
    """
    return find_plan(job, cluster, strategy_name, search_seed, previous, search_seconds).plan


@pause_collector()
def find_plan(
    job: Job,
    cluster: Cluster,
    strategy_name: StrategyName = "search",
    search_seed: int = 0,
    previous: Plan | None = None,
    search_seconds: float | None = None,
) -> SimulatedPlan:
    """Return the result of `plan_job` with its simulation."""
    start_time = time.perf_counter()
    problem = _build_problem(job, cluster, strategy_name)
    owners = list_remaining_owners(problem, previous) if previous else {}
    problem.may_mirror |= bool(previous and previous.twin_groups)
    if strategy_name == "random":
        finalist = _draw_finalist(problem, Random(search_seed), owners)
    elif strategy_name != "search":
        finalist = evaluate_baseline(problem, strategy_name, owners).assemble_best()
    elif previous:
        finalist = repair_plan(problem, previous)
    else:
        finalist = Search(problem, search_seed).run(search_seconds)
    return _build_result(problem, finalist, time.perf_counter() - start_time)


@pause_collector()
def check_fit(job: Job, cluster: Cluster, strategy_name: StrategyName = "search") -> None:
    """Raise the InputError that `plan_job` would raise, in less time than a search takes."""
    if strategy_name == "random":
        _build_problem(job, cluster, strategy_name)
    else:
        find_plan(job, cluster, strategy_name, search_seconds=0)


@pause_collector()
def estimate_step_seconds(job: Job, cluster: Cluster, strategy_name: StrategyName) -> float | None:
    """Return about the step time of a quickly found plan, or None if none seems to fit."""
    try:
        problem = _build_problem(job, cluster, strategy_name)
    except InputError:
        return None
    if strategy_name != "search" and strategy_name != "random":
        evaluator = evaluate_baseline(problem, strategy_name)
        return evaluator.best_cost if evaluator.has_fit else None
    search = Search(problem)
    search.find_fit()
    # The first fit has the least width, which can be far too narrow.
    wide = search.space.get_bound(list_baseline_shapes(problem, search.space, "3d")[0])
    return min(search.evaluator.best_cost, sum(wide.terms)) if search.evaluator.has_fit else None


@pause_collector()
def build_plan(
    job: Job, cluster: Cluster, strategy: Strategy, policy: Policy | None = None
) -> Plan:
    """Return the plan that runs `strategy`, whose node indices refer to `cluster.nodes`.

    Without a `policy`, it gets the best one.
    """
    start_time = time.perf_counter()
    problem = Problem(job, cluster)
    check_strategy(job, problem.graph, strategy, len(cluster.nodes))
    evaluator = Evaluator(problem)
    candidate = evaluator.evaluate_strategy(strategy, policy or Policy())
    if policy is None:
        evaluator.tune_policy(candidate)
    return _build_result(problem, evaluator.assemble_best(), time.perf_counter() - start_time).plan


def adapt_plan(job: Job, cluster: Cluster, plan: Plan) -> Plan:
    """Validate a user's `plan` and return it for `cluster`, with predictions for those nodes.

    Nodes that the cluster has keep their roles by name; the other roles go to its other nodes in
    order. The schedule and the owners are kept if they fit, and are chosen anew otherwise.
    """
    try:
        return simulate_plan(job, cluster, plan).plan
    except DoesNotFitError:
        policy = infer_policy(plan.strategy.stages, plan.schedule)
        return build_plan(job, _select_plan_nodes(cluster, plan), plan.strategy, policy)


@pause_collector()
def simulate_plan(job: Job, cluster: Cluster, plan: Plan) -> SimulatedPlan:
    """Validate and simulate `plan` as it is, on its nodes of `cluster`."""
    problem = _restore_problem(job, cluster, plan)
    assembly = Assembler(problem, plan.strategy).restore(plan.schedule, plan.list_owners())
    return _build_result(problem, simulate_assembly(problem, assembly), plan.search_seconds)


@pause_collector()
def predict_step_seconds(job: Job, cluster: Cluster, plan: Plan) -> float:
    """Return the step time of a running `plan` at the rates of `cluster`, whatever its limits."""
    problem = _restore_problem(job, cluster, plan)
    ownership = measure_ownership(problem, plan.strategy, plan.list_owners(), plan.twin_groups)
    return StepSimulator(problem, plan.strategy, plan.schedule, ownership).run().step_seconds


def _build_problem(job: Job, cluster: Cluster, strategy_name: StrategyName) -> Problem:
    if strategy_name != "search" and job.plan != PlanConstraints():
        raise InputError(f"[plan] constrains the search, and excludes --strategy {strategy_name}")
    problem = Problem(job, cluster)
    check_constraints(problem)
    check_totals(problem)
    return problem


def _restore_problem(job: Job, cluster: Cluster, plan: Plan) -> Problem:
    problem = Problem(job, _select_plan_nodes(cluster, plan), plan.snapshot_interval)
    check_strategy(job, problem.graph, plan.strategy, len(plan.nodes))
    check_schedule(plan.strategy, plan.schedule)
    chunk_count = len(problem.chunk_sizes)
    if sum(count for count, _ in plan.owners) != chunk_count or not all(
        count > 0 and 0 <= node < len(plan.nodes) for count, node in plan.owners
    ):
        raise InputError(
            f"the plan's owners do not give each of {chunk_count} chunks "
            f"one of {len(plan.nodes)} nodes"
        )
    problem.may_mirror = np.isin(range(len(plan.nodes)), list(chain(*plan.twin_groups)))
    return problem


def _select_plan_nodes(cluster: Cluster, plan: Plan) -> Cluster:
    """Return `cluster` with one node for each of `plan.nodes`, matched by name where possible."""
    if len(plan.nodes) > len(cluster.nodes) or len(set(plan.nodes)) < len(plan.nodes):
        raise InputError(
            f"the plan needs {len(plan.nodes)} nodes with distinct names, "
            f"and the cluster has {len(cluster.nodes)}"
        )
    by_name = {node.name: node for node in cluster.nodes}
    planned = set(plan.nodes)
    others = (node for node in cluster.nodes if node.name not in planned)
    nodes = tuple(by_name.get(name) or next(others) for name in plan.nodes)
    return msgspec.structs.replace(cluster, nodes=nodes)


def _draw_finalist(problem: Problem, random: Random, owners: Mapping[int, int]) -> Finalist:
    errors = []
    for _ in range(_MAX_RANDOM_DRAWS):
        strategy = draw_strategy(problem.job, problem.graph, len(problem.hardware), random)
        try:
            assembly = Assembler(problem, strategy).assemble(draw_policy(random), owners)
            return simulate_assembly(problem, assembly)
        except DoesNotFitError as error:
            errors.append(error)
    raise build_fit_error(problem, errors)


def _build_result(problem: Problem, finalist: Finalist, search_seconds: float) -> SimulatedPlan:
    job = problem.job
    assembly, simulation = finalist
    step_count = float(job.last_step - job.start_step)
    run_count = step_count // job.validate_every + 1 if job.validate_every else 1
    if job.mixture and job.mixture.phases:  # Count in steps of the planned size.
        step_count = estimate_tokens(job, job.start_step, job.last_step) / get_step_tokens(job)
    if job.validation:
        # Validation is a forward pass, a third of a step's work, on each of its samples.
        sample_count = sum(map(job.count_validation_samples, job.validation.list_parts()))
        step_count += run_count * sample_count / job.global_batch_size / 3
    seconds = simulation.step_seconds
    bound = compute_lower_bound(problem)
    predicted = Prediction(seconds, max(assembly.memory_bytes), seconds * step_count, bound.seconds)
    plan = Plan(
        nodes=tuple(node.name for node in problem.hardware.nodes),
        node_count=count_nodes(assembly.strategy),
        strategy=assembly.strategy,
        schedule=assembly.schedule,
        owners=encode_runs(assembly.owners),
        predicted=predicted,
        search_seconds=search_seconds,
        twin_groups=assembly.ownership.twin_groups,
        snapshot_interval=problem.snapshot_interval,
        has_limited_uplinks=bool(problem.hardware.uplink_byte_seconds.any()),
    )
    return SimulatedPlan(plan, problem, assembly, simulation)
