"""The simulation of one steady-state step, built from the programs that the workers run."""

from dataclasses import dataclass
from math import ceil, log2

import numpy as np

from soapstone.planner.assembly import Assembly
from soapstone.planner.cost import rates
from soapstone.planner.cost.drift import get_coupling_factor, get_drift_seconds
from soapstone.planner.problem import Problem
from soapstone.planner.simulator.events import ActivityGraph, Load, Span, Timeline
from soapstone.planner.simulator.exchange import ExchangeModel
from soapstone.planner.simulator.folding import Folding
from soapstone.planner.simulator.resident_flows import ResidentFlows
from soapstone.planner.simulator.tasks import TaskSimulation

_PACED_FRACTION = 0.3
"""A commit that takes more of a step than this starts without a pause."""


@dataclass(frozen=True)
class Simulation:
    """`executor_spans` occupy their nodes' executors, and `background_spans` overlap them.

    `busy_seconds` has the time for which each of the hardware's resources is fully used.
    `step_seconds` exceeds the timeline by the expected wait for nodes slower than their estimates.
    `shares[stage][replica]` counts micro-batches. `barrier` is the final sum's activity.
    """

    step_seconds: float
    busy_seconds: list[float]
    graph: ActivityGraph
    timeline: Timeline
    executor_spans: list[Span]
    background_spans: list[Span]
    shares: list[list[float]]
    barrier: int

    @property
    def executor_seconds(self) -> float:
        """The step without the wait for the stores after the final sum."""
        return self.step_seconds - max(self.timeline.ends) + self.timeline.ends[self.barrier]


def simulate_step(
    problem: Problem, assembly: Assembly, contention: bool = True, has_drift: bool = True
) -> Simulation:
    """Simulate from the start of one AdamW update to the start of the next.

    Turn `contention` off only for comparison: it gives each activity all its resources alone,
    which underestimates all-to-all traffic (journal/simulator.md). Turn `has_drift` off for speeds
    that were measured after the plan was made: their own noise already unbalances it as much.
    """
    hardware = problem.hardware
    schedule = assembly.schedule
    graph = ActivityGraph(len(hardware.resources))
    exchange = ExchangeModel(problem, assembly.owners, assembly.lowering)
    folding = Folding(hardware, assembly)
    flows = ResidentFlows(problem, assembly, graph, exchange, folding.classes)
    updates = _add_owner_work(problem, assembly, graph, rates.UPDATE_BYTES_PER_ELEMENT)
    converts = _add_owner_work(problem, assembly, graph, rates.CONVERT_BYTES_PER_ELEMENT, updates)
    spans = [Span("AdamW", [node], a, a) for node, a in enumerate(updates)]
    spans += [Span("convert", [node], a, a) for node, a in enumerate(converts)]
    background_spans = list(flows.spans)
    count = schedule.micro_batch_count
    task_seconds = assembly.task_seconds
    for node, element_count in enumerate(assembly.owned_elements):
        if element_count:
            load = exchange.build_store_load(node, element_count)
            # As `CommitPacer` does, a short commit yields to its two holders' weights.
            is_paced = load.seconds < _PACED_FRACTION * task_seconds
            holders = (node, exchange.get_partner(node)) if is_paced else ()
            fetches = {flows.last_fetches[n] for n in holders if n in flows.last_fetches}
            store = graph.add_activity(load, [updates[node], *fetches])
            graph.add_activity(Load({}, rates.COMMIT_SECONDS), [store])
            background_spans.append(Span("store state", [node], store, store))
    barrier_load = Load({}, _get_barrier_seconds(problem, assembly, exchange))
    barrier = graph.add_activity(barrier_load, flows.flushes + converts)
    tasks = TaskSimulation(problem, folding, graph, exchange, flows, updates, converts)
    least_seconds = float(max(task_seconds, graph.sum_busy_seconds().max()))
    solve_count = min(1000, 100 + len(graph.loads) // 4 + count * len(assembly.profiles))
    timeline = graph.run(least_seconds / solve_count, contention)
    busy_seconds = graph.sum_busy_seconds().tolist()
    shares = list[list[float]]()
    stages = zip(assembly.strategy.stages, folding.classes, tasks.list_shares(), strict=True)
    for stage, classes, counts in stages:
        repeated = np.repeat(counts, [len(members) for members in classes])
        shares.append((repeated * count / repeated.sum()).tolist())
        for members in classes:
            for ranks in zip(*(stage.replicas[member] for member in members), strict=True):
                cores = [hardware.node_resources[node].cores for node in ranks]
                for resource in cores:
                    busy_seconds[resource] = busy_seconds[cores[len(cores) // 2]]
    first, *others = assembly.strategy.stages
    is_coupled = bool(others) or first.width > 1 or not first.is_resident
    step_seconds = max(timeline.ends)
    step_seconds += get_drift_seconds(hardware, assembly, busy_seconds) if has_drift else 0.0
    step_seconds += (get_coupling_factor(hardware, is_coupled) - 1) * timeline.ends[barrier]
    spans += tasks.spans
    return Simulation(
        step_seconds, busy_seconds, graph, timeline, spans, background_spans, shares, barrier
    )


def count_gradient_bytes(problem: Problem, assembly: Assembly) -> float:
    """Return the bytes of a step's flushes of resident accumulators, without a measured ratio."""
    hardware = problem.hardware
    exchange = ExchangeModel(problem, assembly.owners, assembly.lowering)
    classes = Folding(hardware, assembly).classes
    ResidentFlows(problem, assembly, ActivityGraph(len(hardware.resources)), exchange, classes)
    return exchange.flushed_bytes


def _add_owner_work(
    problem: Problem,
    assembly: Assembly,
    graph: ActivityGraph,
    element_bytes: int,
    predecessors: list[int] | None = None,
) -> list[int]:
    """Return an activity for each node that moves `element_bytes` for each element it owns."""
    hardware = problem.hardware
    activities = []
    for node, element_count in enumerate(assembly.owned_elements):
        chunk_count = ceil(
            element_count * len(problem.graph.chunks) / problem.graph.parameter_count
        )
        work = rates.get_memory_work(element_count * element_bytes, chunk_count)
        seconds = hardware.get_seconds(node, work.add(rates.Work(0, rates.STEP_SECONDS / 2)))
        load = Load({hardware.node_resources[node].cores: seconds})
        activities.append(graph.add_activity(load, [predecessors[node]] if predecessors else []))
    return activities


def _get_barrier_seconds(problem: Problem, assembly: Assembly, exchange: ExchangeModel) -> float:
    """Return the time of the last relays, and of the sum of the gradient norm over a tree."""
    hardware = problem.hardware
    stages = assembly.strategy.stages
    level_seconds = hardware.get_round_trip_seconds(range(len(hardware)))
    level_seconds += 2 * max(hardware.message_seconds)
    replica_count = max(len(stage.replicas) * stage.resident_accumulators for stage in stages)
    return exchange.get_relay_seconds(replica_count) + level_seconds * log2(len(hardware))
