"""What a plan does and why it takes its time. All figures are simulated."""

import re
from collections import Counter, defaultdict
from collections.abc import Container
from itertools import accumulate
from typing import get_args

import msgspec

from soapstone.graph.operator import Operator
from soapstone.planner.assembly import Assembly
from soapstone.planner.constraints import list_axis_names, list_degrees
from soapstone.planner.cost.bound import BoundName, compute_lower_bound
from soapstone.planner.cost.hardware import LINK_KINDS, ResourceKind
from soapstone.planner.planning import SimulatedPlan, pause_collector
from soapstone.planner.problem import Problem
from soapstone.planner.search.candidates import estimate_best
from soapstone.planner.search.finalists import get_effort, search_strategy
from soapstone.planner.search.space import BASELINE_NAMES, BaselineName
from soapstone.planner.simulator.step import Simulation
from soapstone.planner.workload import get_step_tokens
from soapstone.spec.errors import InputError
from soapstone.spec.plan import Split, Strategy

_AXIS_WORDS = {
    "groups": "key-value heads",
    "hidden": "hidden features",
    "intermediate": "intermediate features",
}

_MAX_BASELINE_EFFORT = 1.5
"""A baseline that would take more seconds than this to simulate gets its estimate."""


class StageSummary(msgspec.Struct, frozen=True):
    """One stage. `splits` counts its operators by their cuts, and `split_operators` names them."""

    first_operator: str
    last_operator: str
    operator_count: int
    parameter_count: int
    replica_count: int
    width: int
    splits: dict[str, int]
    split_operators: dict[str, list[str]]
    recomputed_operator_count: int
    resident_weights: bool
    resident_accumulators: bool
    defer_weight_gradients: bool


class TimeFractions(msgspec.Struct, frozen=True):
    """The parts of all cores' time, weighted by their speed. They sum to 1.

    `useful` is the kernels of the forward and backward passes, `overhead` is copies, reductions
    and the interpreter, and `background` is the CPU time of the network and of storing the state.
    """

    useful: float
    recomputation: float
    overhead: float
    optimizer: float
    background: float
    idle: float


class NodeSummary(msgspec.Struct, frozen=True):
    """What one node needs, beside what it has."""

    name: str
    memory_bytes: int
    memory_limit_bytes: int
    disk_bytes: int
    disk_limit_bytes: int
    disk_write_bytes_per_day: float


class ResourceSummary(msgspec.Struct, frozen=True):
    """A link or another resource, and the fraction of a step for which it is fully used."""

    name: str
    utilization: float


class Baseline(msgspec.Struct, frozen=True):
    """A named strategy on the same nodes. `step_seconds` is None if it does not fit."""

    name: BaselineName
    node_count: int
    step_seconds: float | None
    is_estimate: bool


class Explanation(msgspec.Struct, frozen=True, kw_only=True):
    """The report of `soapstone plan`. `busiest_link` is None if no bytes leave a host."""

    job_name: str
    parameter_count: int
    node_count: int
    worker_count: int
    micro_batch_count: int
    micro_batch_tokens: int
    gradient_exchange: str
    snapshot_interval: int
    step_seconds: float
    lower_bound_seconds: float
    lower_bound_cause: BoundName
    tokens_per_second: float
    job_seconds: float
    search_seconds: float
    stages: list[StageSummary]
    time_fractions: TimeFractions
    nodes: list[NodeSummary]
    busiest_link: ResourceSummary | None
    busiest_resource: ResourceSummary | None
    baselines: list[Baseline]


@pause_collector()
def explain_plan(simulated: SimulatedPlan) -> Explanation:
    """Return the explanation of `simulated`, which compares it with the baselines."""
    plan, problem, assembly, simulation = simulated
    job = problem.job
    bound = compute_lower_bound(problem)
    return Explanation(
        job_name=job.name,
        parameter_count=problem.graph.parameter_count,
        node_count=plan.node_count,
        worker_count=len(plan.nodes),
        micro_batch_count=plan.schedule.micro_batch_count,
        micro_batch_tokens=plan.strategy.micro_batch_tokens,
        gradient_exchange=plan.strategy.gradient_exchange,
        snapshot_interval=plan.snapshot_interval,
        step_seconds=simulation.step_seconds,
        lower_bound_seconds=bound.seconds,
        lower_bound_cause=bound.name,
        tokens_per_second=get_step_tokens(job) / simulation.step_seconds,
        job_seconds=plan.predicted.job_seconds,
        search_seconds=plan.search_seconds,
        stages=_summarize_stages(problem, plan.strategy),
        time_fractions=measure_time_fractions(problem, assembly, simulation),
        nodes=_summarize_nodes(problem, assembly, simulation.step_seconds),
        busiest_link=_find_busiest(problem, simulation, LINK_KINDS),
        busiest_resource=_find_busiest(problem, simulation, get_args(ResourceKind)),
        baselines=[_evaluate_baseline(problem, name) for name in BASELINE_NAMES],
    )


def measure_time_fractions(
    problem: Problem, assembly: Assembly, simulation: Simulation
) -> TimeFractions:
    """Return where the cores' time goes in `simulation`."""
    hardware = problem.hardware
    nodes = range(len(problem.hardware))
    useful = recomputed = executor = optimizer = 0.0
    fastest = max(nodes, key=hardware.get_gflops)
    for stage, shares, profiles in zip(
        assembly.strategy.stages, simulation.shares, assembly.profiles, strict=True
    ):
        for profile in profiles:
            scale = sum(shares) * hardware.get_gflops(fastest)
            useful += scale * hardware.get_seconds(fastest, profile.useful_work)
            recomputed += scale * hardware.get_seconds(fastest, profile.recomputed_work)
            executor += sum(
                count * hardware.get_seconds(node, work) * hardware.get_gflops(node)
                for replica, count in enumerate(shares)
                for node, work in zip(stage.replicas[replica], profile.work, strict=True)
            )
    for label, (node, *_), first, _ in simulation.executor_spans:
        if isinstance(label, str):
            optimizer += simulation.graph.seconds[first] * hardware.get_gflops(node)
    busy = sum(
        simulation.busy_seconds[hardware.node_resources[node].cores] * hardware.get_gflops(node)
        for node in nodes
    )
    total = simulation.step_seconds * sum(map(hardware.get_gflops, nodes))
    background = max(0.0, busy - executor - optimizer)
    parts = [useful, recomputed, executor - useful - recomputed, optimizer, background]
    return TimeFractions(*(part / total for part in (*parts, total - sum(parts))))


def _summarize_stages(problem: Problem, strategy: Strategy) -> list[StageSummary]:
    summaries = []
    starts = accumulate((len(stage.splits) for stage in strategy.stages), initial=0)
    for stage, start in zip(strategy.stages, starts, strict=False):
        operators = problem.graph.operators[start : start + len(stage.splits)]
        parameters = {parameter for operator in operators for parameter in operator.parameters}
        names: dict[str, dict[str, None]] = defaultdict(dict)
        for operator, split in zip(operators, stage.splits, strict=True):
            names[_describe_split(operator, split)][re.sub(r"^\w+\.\d+\.", "", operator.name)] = (
                None
            )
        summaries.append(
            StageSummary(
                operators[0].name,
                operators[-1].name,
                len(operators),
                sum(parameter.region.element_count for parameter in parameters),
                len(stage.replicas),
                stage.width,
                dict(Counter(map(_describe_split, operators, stage.splits)).most_common()),
                {cut: list(items) for cut, items in names.items()},
                sum(split.recompute for split in stage.splits),
                stage.resident_weights,
                stage.resident_accumulators,
                stage.defer_weight_gradients,
            )
        )
    return summaries


def _describe_split(operator: Operator, split: Split) -> str:
    """Return the cut in words, such as `tokens in 2 parts and heads in 4 parts`."""
    axes = zip(list_axis_names(operator), list_degrees(operator, split), strict=True)
    cuts = [
        f"{_AXIS_WORDS.get(name, name)} in {degree} parts" for name, degree in axes if degree > 1
    ]
    return " and ".join(cuts) or "not cut"


def _summarize_nodes(
    problem: Problem, assembly: Assembly, step_seconds: float
) -> list[NodeSummary]:
    """Return each node's memory, disk space and daily writes, which include a partner's chunks."""
    daily_bytes = 2 * problem.written_bytes_per_element * 86400 / step_seconds
    return [
        NodeSummary(
            node.name,
            assembly.memory_bytes[index],
            node.memory_bytes,
            assembly.disk_bytes[index],
            node.disk_bytes,
            assembly.owned_elements[index] * daily_bytes,
        )
        for index, node in enumerate(problem.hardware.nodes)
    ]


def _find_busiest(
    problem: Problem, simulation: Simulation, kinds: Container[str]
) -> ResourceSummary | None:
    seconds, (kind, location) = max(
        (seconds, resource)
        for seconds, resource in zip(
            simulation.busy_seconds, problem.hardware.resources, strict=True
        )
        if resource.kind in kinds
    )
    utilization = seconds / simulation.step_seconds
    return ResourceSummary(f"{kind} of {location}", utilization) if seconds else None


def _evaluate_baseline(problem: Problem, name: BaselineName) -> Baseline:
    best = estimate_best(problem, name)
    assert best is not None
    node_count = sum(len(group.nodes) for group in best.layout.list_groups())
    if best.estimate.memory_ratio > 1.5 or get_effort(problem, best) > _MAX_BASELINE_EFFORT:
        seconds = best.estimate.step_seconds if best.estimate.memory_ratio <= 1 else None
        return Baseline(name, node_count, seconds, is_estimate=True)
    try:
        assembly, simulation, _ = search_strategy(problem, name)
    except InputError:
        return Baseline(name, node_count, None, is_estimate=False)
    node_count = sum(map(bool, assembly.lowering.roles.values()))
    return Baseline(name, node_count, simulation.step_seconds, is_estimate=False)
