"""The planner's entry points: from a job and a cluster to a plan."""

import gc
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from math import inf
from random import Random
from typing import NamedTuple

from msgspec.structs import replace

from soapstone.planner.assembly import Assembler, Assembly
from soapstone.planner.constraints import check_constraints
from soapstone.planner.cost.bound import compute_lower_bound
from soapstone.planner.fit_check import FitCheck
from soapstone.planner.memory.fit import DoesNotFitError, build_fit_error, check_totals
from soapstone.planner.node_sets import list_worker_sets, try_node_sets
from soapstone.planner.problem import Problem
from soapstone.planner.replan.repair import LARGE_NODE_COUNT, list_remaining_owners, repair_plan
from soapstone.planner.replan.resize import resize_plan
from soapstone.planner.replan.single_stage import find_single_stage
from soapstone.planner.search.finalists import Finalist, search_strategy, simulate_strategy
from soapstone.planner.search.random_strategy import draw_strategy
from soapstone.planner.simulator.step import Simulation, count_gradient_bytes, simulate_step
from soapstone.planner.workload import get_step_tokens
from soapstone.program.checker import check_schedule, check_strategy
from soapstone.program.ownership import encode_runs
from soapstone.spec.cluster import Cluster
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job
from soapstone.spec.node_orders import SIZE_CLASS_RATIO, list_node_orders
from soapstone.spec.plan import Plan, Prediction, Strategy, StrategyName
from soapstone.spec.step_sizes import estimate_tokens

_MAX_RANDOM_DRAWS = 20
_MAX_GRADIENT_SIZE_RATIO = 1.8


class SimulatedPlan(NamedTuple):
    """A plan with the programs and the simulation that its predictions come from."""

    plan: Plan
    problem: Problem
    assembly: Assembly
    simulation: Simulation


@contextmanager
def pause_collector() -> Iterator[None]:
    """Pause the cyclic garbage collector, which would traverse millions of live objects often."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


@pause_collector()
def plan_job(
    job: Job,
    cluster: Cluster,
    strategy_name: StrategyName = "search",
    search_seed: int = 0,
    previous: Plan | None = None,
    search_seconds: float | None = None,
    keeps_stages: bool = False,
    is_quick: bool = False,
) -> Plan:
    """Return a plan on all nodes of `cluster`, or raise InputError if nothing fits.

    With `previous`, chunks stay with the owners that remain, and `search` starts from that plan.
    The predicted step time is then the estimator's, because a job is waiting for the plan.
    If it `keeps_stages` or is large, only the replicas change, unless that wastes many nodes, or
    frequent losses make a single stage faster. A first search that `is_quick` ends once it stalls.
    """
    if previous is None:
        return find_plan(job, cluster, strategy_name, search_seed, search_seconds, is_quick).plan
    start_time = time.perf_counter()
    problem = Problem(job, cluster)
    check_totals(problem)
    if strategy_name == "random":
        owners = list_remaining_owners(problem, previous)
        finalist = _draw_finalist(problem, Random(search_seed), owners)
        return _build_result(problem, finalist, time.perf_counter() - start_time).plan
    is_large = strategy_name == "search" and previous.node_count > LARGE_NODE_COUNT
    may_resize = is_large or (keeps_stages and strategy_name in ("search", "data"))
    repair = resize_plan(problem, previous) if may_resize else None
    if repair and strategy_name == "search":
        repair = find_single_stage(problem, previous, repair.step_seconds) or repair
    repair = repair or repair_plan(problem, previous, strategy_name)
    return _build_plan(problem, *repair, time.perf_counter() - start_time)


@pause_collector()
def find_plan(
    job: Job,
    cluster: Cluster,
    strategy_name: StrategyName = "search",
    search_seed: int = 0,
    search_seconds: float | None = None,
    is_quick: bool = False,
) -> SimulatedPlan:
    """Return a job's first plan on all nodes of `cluster`, with its simulation."""
    start_time = time.perf_counter()
    problem = Problem(job, cluster)
    check_totals(problem)
    if strategy_name == "random":
        finalist = _draw_finalist(problem, Random(search_seed), {})
    else:
        finalist = search_strategy(problem, strategy_name, search_seed, search_seconds, is_quick)
    return _build_result(problem, finalist, time.perf_counter() - start_time)


def search_nodes(
    job: Job, cluster: Cluster, search_seed: int = 0, search_seconds: float | None = None
) -> SimulatedPlan:
    """Return the fastest plan on any of the promising sets of nodes, or on one that the job fits.

    Each set is searched as if it were the cluster, so that weak nodes cannot slow the plan.
    """
    start_time = time.perf_counter()
    results = list[SimulatedPlan]()
    node_sets = list_worker_sets(job, cluster)
    seconds = search_seconds and search_seconds / max(1, len(node_sets))
    search = partial(find_plan, job, search_seed=search_seed, search_seconds=seconds)
    for nodes in node_sets:
        best_seconds = min((result.plan.predicted.step_seconds for result in results), default=inf)
        if not results or compute_lower_bound(Problem(job, nodes)).seconds < best_seconds:
            with suppress(InputError):
                results.append(search(nodes))
    best = min(
        results or [try_node_sets(job, cluster, search)],
        key=lambda r: r.plan.predicted.step_seconds,
    )
    return best._replace(plan=replace(best.plan, search_seconds=time.perf_counter() - start_time))


@pause_collector()
def check_fit(job: Job, cluster: Cluster, strategy_name: StrategyName = "search") -> None:
    """Raise the InputError that `plan_job` would raise, without searching for a fast plan."""
    FitCheck(Problem(job, cluster), strategy_name).confirm_fit()


@pause_collector()
def build_plan(job: Job, cluster: Cluster, strategy: Strategy) -> Plan:
    """Return the plan that runs `strategy`, whose node indices refer to `cluster.nodes`."""
    start_time = time.perf_counter()
    problem = Problem(job, cluster)
    check_strategy(job, problem.graph, strategy, len(cluster.nodes))
    try:
        finalist = simulate_strategy(problem, strategy, {})
    except DoesNotFitError as error:
        raise build_fit_error(problem, [error]) from None
    return _build_result(problem, finalist, time.perf_counter() - start_time).plan


def adapt_plan(job: Job, cluster: Cluster, plan: Plan) -> Plan:
    """Validate a user's `plan` and return it for `cluster`, with predictions for those nodes."""
    return simulate_plan(job, cluster, plan).plan


@pause_collector()
def simulate_plan(job: Job, cluster: Cluster, plan: Plan, contention: bool = True) -> SimulatedPlan:
    """Validate and simulate `plan` as it is, on its nodes of `cluster`."""
    problem, assembly = assemble_plan(job, cluster, plan)
    finalist = Finalist(assembly, simulate_step(problem, assembly, contention))
    return _build_result(problem, finalist, plan.search_seconds)


@pause_collector()
def assemble_plan(job: Job, cluster: Cluster, plan: Plan) -> tuple[Problem, Assembly]:
    """Return the programs of `plan` on `cluster`. Raise InputError unless it fits as written.

    Nodes that the cluster has keep their roles by name. The other roles go to its other nodes in
    order if those are alike and fit, and else by memory, so that no order decides whether it fits.
    """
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
    try:
        problem, assembly = _fit_roles(job, cluster, plan, problem)
    except DoesNotFitError as error:
        raise DoesNotFitError(
            f"the given plan does not fit: {error}. Change its owners, lane_count or "
            "snapshot_interval, or use larger nodes",
            error.ratio,
        ) from None
    check_constraints(problem.job, problem.graph, plan.strategy)
    return problem, assembly


@pause_collector()
def predict_running_step(job: Job, cluster: Cluster, plan: Plan, has_drift: bool = True) -> float:
    """Return the step time of `plan` at the speeds in `cluster`. Its workers have their memory."""
    return simulate_step(*_assemble_running(job, cluster, plan), has_drift=has_drift).step_seconds


@pause_collector()
def measure_gradient_size_ratio(job: Job, cluster: Cluster, plan: Plan, sent_bytes: int) -> float:
    """Return `sent_bytes` over the gradient bytes that the model expects of a step of `plan`.

    Return the ratio of `cluster` if the step shows nothing about packing, or was repeated.
    """
    if not plan.strategy.pack_gradients or not all(s.is_resident for s in plan.strategy.stages):
        return cluster.gradient_size_ratio
    expected_bytes = count_gradient_bytes(*_assemble_running(job, cluster, plan))
    is_valid = 0 < sent_bytes < _MAX_GRADIENT_SIZE_RATIO * expected_bytes
    return sent_bytes / expected_bytes if is_valid else cluster.gradient_size_ratio


def _assemble_running(job: Job, cluster: Cluster, plan: Plan) -> tuple[Problem, Assembly]:
    problem = Problem(job, _select_plan_nodes(cluster, plan), plan.snapshot_interval)
    assembler = Assembler(problem, plan.strategy, plan.schedule)
    return problem, assembler.measure(plan.schedule, plan.list_owners())


def _fit_roles(
    job: Job, cluster: Cluster, plan: Plan, problem: Problem
) -> tuple[Problem, Assembly]:
    """Restore `plan` on the nodes of `problem`, or else on others of `cluster` by their memory."""
    owners = plan.list_owners()
    assembler = Assembler(problem, plan.strategy, plan.schedule)
    nodes = list(problem.hardware.cluster.nodes)
    roles = [index for index, node in enumerate(nodes) if node.name != plan.nodes[index]]
    if not roles:
        return problem, assembler.restore(plan.schedule, owners)
    planned = set(plan.nodes)
    largest = list_node_orders([node for node in cluster.nodes if node.name not in planned])[0]
    if largest[-1].memory_bytes >= SIZE_CLASS_RATIO * largest[0].memory_bytes:
        with suppress(DoesNotFitError):
            return problem, assembler.restore(plan.schedule, owners)
    needed_bytes = assembler.measure(plan.schedule, owners).memory_bytes
    roles.sort(key=lambda index: problem.hardware.get_fixed_bytes(index) - needed_bytes[index])
    for index, node in zip(roles, largest, strict=False):
        nodes[index] = node
    problem = Problem(job, replace(cluster, nodes=tuple(nodes)), plan.snapshot_interval)
    return problem, Assembler(problem, plan.strategy, plan.schedule).restore(plan.schedule, owners)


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
    return replace(cluster, nodes=nodes)


def _draw_finalist(problem: Problem, random: Random, owners: dict[int, int]) -> Finalist:
    errors = []
    for _ in range(_MAX_RANDOM_DRAWS):
        strategy = draw_strategy(problem.job, problem.graph, len(problem.hardware), random)
        try:
            return simulate_strategy(problem, strategy, owners)
        except DoesNotFitError as error:
            errors.append(error)
    raise build_fit_error(problem, errors)


def _build_result(problem: Problem, finalist: Finalist, search_seconds: float) -> SimulatedPlan:
    assembly, simulation, scale = finalist
    plan = _build_plan(problem, assembly, simulation.step_seconds, scale, search_seconds)
    return SimulatedPlan(plan, problem, assembly, simulation)


def _build_plan(
    problem: Problem,
    assembly: Assembly,
    step_seconds: float,
    estimate_scale: float,
    search_seconds: float,
) -> Plan:
    check_constraints(problem.job, problem.graph, assembly.strategy)
    job = problem.job
    step_count = float(job.last_step - job.start_step)
    run_count = step_count // job.validate_every + 1 if job.validate_every else 1
    if job.mixture and job.mixture.phases:  # Count in steps of the planned size.
        step_count = estimate_tokens(job, job.start_step, job.last_step) / get_step_tokens(job)
    if job.validation:
        # Validation is a forward pass, a third of a step's work, on each of its samples.
        sample_count = sum(map(job.count_validation_samples, job.validation.list_parts()))
        step_count += run_count * sample_count / job.global_batch_size / 3
    return Plan(
        nodes=tuple(node.name for node in problem.hardware.nodes),
        node_count=sum(map(bool, assembly.lowering.roles.values())),
        strategy=assembly.strategy,
        schedule=assembly.schedule,
        owners=encode_runs(assembly.owners),
        predicted=Prediction(
            step_seconds,
            max(assembly.memory_bytes),
            step_seconds * step_count,
            compute_lower_bound(problem).seconds,
        ),
        search_seconds=search_seconds,
        snapshot_interval=problem.snapshot_interval,
        estimate_scale=estimate_scale,
        has_limited_uplinks=bool(problem.hardware.uplink_byte_seconds),
    )
