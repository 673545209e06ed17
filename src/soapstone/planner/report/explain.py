"""What a plan does and why it takes its time. All figures are simulated."""

from collections import Counter

import msgspec
import numpy as np
from msgspec.structs import replace

from soapstone.graph.operator import Operator
from soapstone.planner.cost import rates
from soapstone.planner.cost.durability import get_log_bytes_per_element
from soapstone.planner.cost.hardware import Domain, Resource
from soapstone.planner.cost.stage_load import list_starts
from soapstone.planner.memory.slots import infer_policy
from soapstone.planner.planning import SimulatedPlan, pause_collector
from soapstone.planner.problem import Problem
from soapstone.planner.search import baselines
from soapstone.planner.search.bounds import compute_lower_bound
from soapstone.planner.search.constraints import get_degrees
from soapstone.planner.search.evaluation import Evaluator, count_nodes
from soapstone.planner.search.neighbors import ShapeSpace
from soapstone.planner.simulator.step import MAX_VISIT_COUNT
from soapstone.planner.workload import get_micro_batch_count, get_step_tokens
from soapstone.spec.checkpoint_steps import count_kept_checkpoints, count_required_checkpoints
from soapstone.spec.plan import Split, Strategy
from soapstone.spec.precision import Precision

_DETECTION_SECONDS = 5.0
"""The timeout after which the controller takes a silent machine for lost."""


class StageSummary(msgspec.Struct, frozen=True):
    """One stage. `splits` counts its operators by the dimensions that they cut."""

    first_operator: str
    last_operator: str
    operator_count: int
    parameter_count: int
    replica_count: int
    width: int
    splits: dict[str, int]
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
    """What one node needs, beside what it has. `disk_bytes` include all kept checkpoints."""

    name: str
    memory_bytes: int
    memory_limit_bytes: int
    disk_bytes: int
    disk_limit_bytes: int
    disk_write_bytes_per_day: float


class LinkSummary(msgspec.Struct, frozen=True):
    """A network link, and the fraction of a step for which it is fully used."""

    name: str
    utilization: float


class Baseline(msgspec.Struct, frozen=True):
    """A named strategy on the same nodes. `step_seconds` is None if it does not fit."""

    name: baselines.BaselineName
    node_count: int
    step_seconds: float | None
    is_estimate: bool = False  # A lower bound, where a simulation would take too long.


class Explanation(msgspec.Struct, frozen=True, kw_only=True):
    """The report of `soapstone plan`. `busiest_link` is None if no bytes leave a host.

    `recovery_seconds` lie between a machine's failure and the restart of the step.
    `time_limit_tokens` are what this strategy trains within `resources.time_limit`, if that is set.
    """

    job_name: str
    parameter_count: int
    node_count: int
    worker_count: int
    micro_batch_count: int
    micro_batch_tokens: int
    gradient_exchange: str
    snapshot_interval: int
    step_seconds: float
    tokens_per_second: float
    job_seconds: float
    search_seconds: float
    lower_bound_seconds: float
    lower_bound_resource: str
    bottleneck: str
    kept_checkpoint_count: int
    recovery_seconds: float
    time_limit_tokens: dict[Precision, float]
    stages: list[StageSummary]
    time_fractions: TimeFractions
    nodes: list[NodeSummary]
    busiest_link: LinkSummary | None
    baselines: list[Baseline]


@pause_collector()
def explain_plan(simulated: SimulatedPlan) -> Explanation:
    """Return the explanation of `simulated`, which compares it with the baselines."""
    plan, problem, _, simulation = simulated
    job = problem.job
    bound = compute_lower_bound(problem)
    fractions = measure_time_fractions(simulated)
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
        tokens_per_second=get_step_tokens(job) / simulation.step_seconds,
        job_seconds=plan.predicted.job_seconds,
        search_seconds=plan.search_seconds,
        stages=_summarize_stages(problem, plan.strategy),
        lower_bound_seconds=bound.seconds,
        lower_bound_resource=bound.resource,
        bottleneck=_describe_bottleneck(simulated, fractions),
        kept_checkpoint_count=count_kept_checkpoints(job),
        recovery_seconds=_estimate_recovery_seconds(simulated),
        time_limit_tokens=_count_time_limit_tokens(simulated),
        time_fractions=fractions,
        nodes=_summarize_nodes(simulated),
        busiest_link=_find_busiest(simulated, range(Resource.NIC_OUT, Resource.DISK)),
        baselines=[_summarize_baseline(problem, name) for name in baselines.BASELINE_NAMES],
    )


def measure_time_fractions(simulated: SimulatedPlan) -> TimeFractions:
    """Return where the cores' time goes in the simulated step."""
    plan, problem, _, simulation = simulated
    speeds = problem.hardware.speeds
    costs = [load.costs for load in problem.list_loads(plan.strategy)]
    useful = plan.schedule.micro_batch_count * sum(cost.useful_seconds for cost in costs)
    recomputed = plan.schedule.micro_batch_count * sum(cost.recomputed_seconds for cost in costs)
    overhead = simulation.task_seconds @ speeds - useful - recomputed
    background = simulation.busy_seconds[Resource.CORES] @ speeds
    parts = [useful, recomputed, overhead, simulation.update_seconds @ speeds, background]
    total = simulation.step_seconds * speeds.sum()
    return TimeFractions(*(float(part / total) for part in (*parts, total - sum(parts))))


def _find_busiest(simulated: SimulatedPlan, resources: range) -> LinkSummary | None:
    simulation = simulated.simulation
    seconds = simulation.busy_seconds[resources]
    row, index = np.unravel_index(seconds.argmax(), seconds.shape)
    resource = Resource(resources[row])
    node = simulated.problem.hardware.nodes[index]
    location = {Domain.NODE: node.name, Domain.RACK: node.rack}.get(resource.domain, node.host)
    kind = resource.name.lower().replace("_", " ").replace("nic", "NIC").replace("io ", "I/O ")
    utilization = float(seconds.max() / simulation.step_seconds)
    return LinkSummary(f"{kind} of {location}", utilization) if utilization else None


def _describe_bottleneck(simulated: SimulatedPlan, fractions: TimeFractions) -> str:
    """Name a link or disk that is busier than the cores, or else their largest loss."""
    busiest = _find_busiest(simulated, range(Resource.IO_THREAD, len(Resource)))
    if busiest and busiest.utilization > max(0.5, 1 - fractions.idle):
        return f"{busiest.name}, busy {busiest.utilization:.0%} of a step"
    fraction, cause = max(
        (fractions.recomputation, "memory: recomputation takes"),
        (fractions.overhead, "copies and kernel calls take"),
        (fractions.optimizer, "the optimizer takes"),
        (fractions.background, "sending and storing take"),
        (fractions.idle, "waits for other nodes take"),
    )
    return f"{cause} {fraction:.1%} of the core time"


def _estimate_recovery_seconds(simulated: SimulatedPlan) -> float:
    """Each node touches its arena, then reads its chunks' snapshot and replays their log."""
    plan, problem, assembly, simulation = simulated
    hardware = problem.hardware
    log_bytes = get_log_bytes_per_element(plan.snapshot_interval)
    element_bytes = rates.STATE_BYTES_PER_ELEMENT + log_bytes
    byte_seconds = np.maximum(hardware.disk_byte_seconds, hardware.nic_byte_seconds)
    read_seconds = element_bytes * assembly.ownership.elements * byte_seconds
    seconds = hardware.sum_by_domain(Domain.HOST, read_seconds[None])[0]
    seconds += simulation.update_seconds * (plan.snapshot_interval - 1)
    touch_seconds = hardware.get_seconds(rates.get_memory_work(1, 0)) / hardware.speeds
    seconds += touch_seconds * assembly.memory_bytes
    return float(_DETECTION_SECONDS + assembly.lowering_seconds + seconds.max())


def _count_time_limit_tokens(simulated: SimulatedPlan) -> dict[Precision, float]:
    plan, problem, _, simulation = simulated
    job = problem.job
    if (limit_seconds := job.resources.time_limit_seconds) is None:
        return {}
    policy = infer_policy(plan.strategy.stages, plan.schedule)
    counts = {}
    for precision in Precision:
        seconds = simulation.step_seconds
        if precision != job.precision:
            other = Problem(replace(job, precision=precision), problem.hardware.cluster)
            seconds = Evaluator(other).evaluate_strategy(plan.strategy, policy).step_seconds
        counts[precision] = limit_seconds // seconds * get_step_tokens(job)
    return counts


def _summarize_stages(problem: Problem, strategy: Strategy) -> list[StageSummary]:
    summaries = []
    for stage, start in zip(strategy.stages, list_starts(strategy.stages), strict=False):
        operators = problem.graph.operators[start : start + len(stage.splits)]
        parameters = {parameter for operator in operators for parameter in operator.parameters}
        summaries.append(
            StageSummary(
                operators[0].name,
                operators[-1].name,
                len(operators),
                sum(parameter.region.element_count for parameter in parameters),
                len(stage.replicas),
                stage.width,
                dict(Counter(map(_describe_split, operators, stage.splits)).most_common()),
                sum(split.recompute for split in stage.splits),
                stage.resident_weights,
                stage.resident_accumulators,
                stage.defer_weight_gradients,
            )
        )
    return summaries


def _describe_split(operator: Operator, split: Split) -> str:
    """Return the cut dimensions and their degrees, such as `tokens/2 x heads/4`."""
    degrees = get_degrees(operator, split).items()
    return " x ".join(f"{name}/{degree}" for name, degree in degrees if degree > 1) or "whole"


def _summarize_nodes(simulated: SimulatedPlan) -> list[NodeSummary]:
    """Each node stores its own chunks and about as many of a partner's."""
    _, problem, assembly, simulation = simulated
    daily_bytes = 2 * problem.written_bytes_per_element * 86400 / simulation.step_seconds
    further_count = count_kept_checkpoints(problem.job) - count_required_checkpoints(problem.job)
    kept_bytes = 2 * rates.STATE_BYTES_PER_ELEMENT * max(0, further_count)
    return [
        NodeSummary(
            node.name,
            assembly.memory_bytes[index],
            node.memory_bytes,
            assembly.disk_bytes[index] + int(assembly.ownership.elements[index]) * kept_bytes,
            node.disk_bytes,
            float(assembly.ownership.elements[index] * daily_bytes),
        )
        for index, node in enumerate(problem.hardware.nodes)
    ]


def _summarize_baseline(problem: Problem, name: baselines.BaselineName) -> Baseline:
    space = ShapeSpace(problem)
    shape = baselines.list_baseline_shapes(problem, space, name)[0]
    count = get_micro_batch_count(problem.job, problem.job.max_sample_tokens)
    if count * shape.stage_count**2 / shape.replica_count > MAX_VISIT_COUNT:
        seconds = space.get_bound(shape).seconds
        return Baseline(name, shape.node_count, seconds if seconds < np.inf else None, True)
    evaluator = baselines.evaluate_baseline(problem, name)
    best = evaluator.best
    step_seconds = best.step_seconds if evaluator.has_fit else None
    return Baseline(name, count_nodes(best.strategy), step_seconds)
