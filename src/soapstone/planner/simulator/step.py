"""The simulation of one steady-state step, built from the programs that the workers run."""

from collections import defaultdict
from collections.abc import Callable, Hashable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from itertools import chain
from math import ceil, log2
from random import Random
from typing import NamedTuple

from soapstone.graph.operator import ParameterShard
from soapstone.planner.assembly import Assembly
from soapstone.planner.cost import rates
from soapstone.planner.cost.drift import get_drift_seconds
from soapstone.planner.cost.stage_profile import ShardUse, UseKind, get_traffic_usage
from soapstone.planner.problem import Problem
from soapstone.planner.simulator.events import (
    ActivityGraph,
    Load,
    Timeline,
    run_activities,
)
from soapstone.planner.simulator.exchange import ExchangeModel
from soapstone.planner.workload import get_step_tokens
from soapstone.program.actions import ActionKind
from soapstone.program.policies.stored_order import StoredOrderPolicy
from soapstone.spec.cluster import BACKGROUND_COST_RATIO
from soapstone.spec.plan import Phase, Task

_MAX_SEGMENT_COUNT = 8
"""A task that fetches or flushes resident shards runs in several parts, each with its flow."""

_MAX_BUNDLE_COUNT = 16
_JITTER_COUNT = 1021


class Span(NamedTuple):
    """The activities `first` to `last`: a task, or a named part of the step, on `nodes`."""

    label: Task | str
    nodes: Sequence[int]
    first: int
    last: int


@dataclass(frozen=True)
class Simulation:
    """`executor_spans` occupy their nodes' executors, and `background_spans` overlap them.

    `busy_seconds` has the time for which each of the hardware's resources is fully used.
    `step_seconds` exceeds the timeline by the expected wait for nodes slower than their estimates.
    """

    step_seconds: float
    busy_seconds: list[float]
    graph: ActivityGraph
    timeline: Timeline
    executor_spans: list[Span]
    background_spans: list[Span]

    @property
    def executor_seconds(self) -> float:
        """The step without the wait for the stores after the last activity, the final sum."""
        return self.step_seconds - max(self.timeline.ends) + self.timeline.ends[-1]


class _TaskLoads(NamedTuple):
    """What each task of one phase takes on one replica."""

    compute: Load
    transfers: Load | None
    exchange: Load | None


class _Request(NamedTuple):
    """The activity on the replica `nodes` that a fetch precedes or a flush follows."""

    activity: int
    nodes: tuple[int, ...]


def simulate_step(
    problem: Problem, assembly: Assembly, contention: bool = True, may_reassign: bool = True
) -> Simulation:
    """Simulate from the start of one AdamW update to the start of the next.

    Turn `contention` off only for comparison: it gives each activity all its resources alone,
    which underestimates all-to-all traffic (journal/simulator.md).
    """
    builder = _StepBuilder(problem, assembly)
    graph = builder.graph
    solve_count = min(1500, 100 + len(graph.loads) // 4)
    busy_seconds = graph.sum_busy_seconds().tolist()
    timeline = run_activities(graph, max(busy_seconds) / solve_count, contention)
    spans = builder.spans, builder.background_spans
    drift_seconds = get_drift_seconds(problem.hardware, assembly, busy_seconds, may_reassign)
    return Simulation(max(timeline.ends) + drift_seconds, busy_seconds, graph, timeline, *spans)


class _StepBuilder:
    """Builds the activities of a step. The ranks of a replica start and end each task together."""

    def __init__(self, problem: Problem, assembly: Assembly) -> None:
        self._problem, self._hardware, self._assembly = problem, problem.hardware, assembly
        self._stages, self._schedule = assembly.strategy.stages, assembly.program.schedule
        self._exchange = ExchangeModel(problem, assembly.owners, assembly.program.lowering)
        self._batch_tokens = get_step_tokens(problem.job) / self._schedule.micro_batch_count
        self.graph = ActivityGraph(len(self._hardware.resources))
        self.spans: list[Span] = []
        self.background_spans: list[Span] = []
        random = Random(0)
        self._jitter = [random.lognormvariate(0, rates.TASK_JITTER) for _ in range(_JITTER_COUNT)]
        self._round_trips = [
            self._hardware.get_round_trip_seconds(chain(*stage.replicas)) for stage in self._stages
        ]
        self._task_counts = [0] * len(self._hardware)
        self._loads: dict[Hashable, _TaskLoads] = {}
        self._transfer_loads: dict[Hashable, Load] = {}
        self._tasks: dict[Task, Span] = {}
        self._inbound: dict[Task, list[int]] = defaultdict(list)
        self._outbound: dict[tuple[Task, int], int] = {}  # By sending task and receiving stage.
        self._requests: dict[tuple[int, tuple[ShardUse, ...]], list[_Request]] = defaultdict(list)
        order = self._schedule.order
        fetches = self._select_uses(order, UseKind.FETCH)
        flushes = self._select_uses(order[::-1], UseKind.LAST_FLUSH)
        for task in order:
            self._add_task(task, fetches.get(task, []), flushes.get(task, []))
        self._request_idle_fetches()
        last_activities = self._add_resident_flows()
        for task in order:
            self._add_transfers(task)
        self._add_step_end(last_activities + list(map(self._add_node, range(len(self._hardware)))))

    def _get_nodes(self, task: Task) -> tuple[int, ...]:
        replica = self._schedule.routes[task.stage][task.micro_batch]
        return self._stages[task.stage].replicas[replica]

    def _select_uses(self, order: Sequence[Task], kind: UseKind) -> dict[Task, list[ShardUse]]:
        """Return the first use of `kind` in `order` of each shard on each node, by task."""
        selected: dict[Task, list[ShardUse]] = defaultdict(list)
        visited: set[tuple[int, int, int]] = set()
        seen: set[tuple[int, ParameterShard]] = set()
        for task in order:
            key = (task.stage, task.phase, self._schedule.routes[task.stage][task.micro_batch])
            if key not in visited:
                visited.add(key)
                nodes = self._get_nodes(task)
                for use in self._assembly.profiles[task.stage][task.phase].uses:
                    if use.kind == kind and (nodes[use.rank], use.shard) not in seen:
                        seen.add((nodes[use.rank], use.shard))
                        selected[task].append(use)
        return selected

    def _get_loads(self, task: Task, nodes: tuple[int, ...]) -> _TaskLoads:
        key = (task.stage, task.phase, nodes)
        if key not in self._loads:
            hardware, profile = self._hardware, self._assembly.profiles[task.stage][task.phase]
            seconds = profile.get_seconds(hardware, nodes)
            cores = {
                hardware.node_resources[node].cores: hardware.get_seconds(node, work)
                for node, work in zip(nodes, profile.work, strict=True)
            }
            traffic = get_traffic_usage(hardware, profile.traffic, nodes, nodes)
            for resource in traffic.keys() & cores.keys():
                traffic[resource] /= BACKGROUND_COST_RATIO
            uses = [use for use in profile.uses if use.kind in (UseKind.GATHER, UseKind.FLUSH)]
            self._loads[key] = _TaskLoads(
                Load(cores, seconds.compute),
                Load(traffic, seconds.transfer) if traffic else None,
                self._exchange.build_load(uses, [nodes], self._batch_tokens) if uses else None,
            )
        return self._loads[key]

    def _add_task(self, task: Task, fetches: list[ShardUse], flushes: list[ShardUse]) -> None:
        graph, nodes = self.graph, self._get_nodes(task)
        loads, jitter = self._get_loads(task, nodes), 0.0
        for node in nodes:
            self._task_counts[node] += 1
            jitter = max(
                jitter, self._jitter[(node * 131 + self._task_counts[node]) % _JITTER_COUNT]
            )
        if not (fetches or flushes or loads.exchange or loads.transfers):
            first = last = graph.add_activity(loads.compute, scale=jitter)
        else:
            first = graph.add_activity(Load({}))
            last = self._add_segments(task, loads, jitter, first, fetches + flushes)
        if loads.exchange:
            flow = graph.add_activity(loads.exchange, [first], self._round_trips[task.stage])
            # The first gather and the last flush of a task overlap no computation.
            use_count = len(self._assembly.profiles[task.stage][task.phase].uses) / len(nodes)
            exposed = min(loads.exchange.seconds, loads.compute.seconds) / max(1.0, use_count)
            last = graph.add_activity(Load({}, exposed), [last, flow])
        self._tasks[task] = span = Span(task, nodes, first, last)
        self.spans.append(span)

    def _add_segments(
        self, task: Task, loads: _TaskLoads, jitter: float, previous: int, uses: list[ShardUse]
    ) -> int:
        """Add the task in parts, with fetches before and flushes after the parts that use them."""
        count = self._count_segments(task, uses)
        groups: dict[tuple[int, UseKind], list[ShardUse]] = defaultdict(list)
        for use in uses:
            groups[min(count - 1, int(use.fraction * count)), use.kind].append(use)
        for segment in range(count):
            current = self.graph.add_activity(loads.compute, [previous], scale=jitter / count)
            previous = current
            if loads.transfers:
                previous = self.graph.add_activity(loads.transfers, [current], scale=1 / count)
            for kind, activity in ((UseKind.FETCH, current), (UseKind.LAST_FLUSH, previous)):
                if segment_uses := groups.get((segment, kind)):
                    key = (task.stage, tuple(segment_uses))
                    self._requests[key].append(_Request(activity, self._get_nodes(task)))
        return previous

    def _count_segments(self, task: Task, uses: list[ShardUse]) -> int:
        """Give each segment a few chunks of every owner, since all owners send at once."""
        graph, stage = self._problem.graph, self._stages[task.stage]
        element_count = sum(use.shard.region.element_count for use in uses)
        chunk_count = element_count * len(graph.chunks) / graph.parameter_count
        if len(stage.replicas) == 1 or not uses:
            return 1 + bool(uses)
        owner_count = len(stage.replicas) * stage.width
        return min(_MAX_SEGMENT_COUNT, max(2, round(chunk_count / owner_count / 2)))

    def _request_idle_fetches(self) -> None:
        """A replica without micro-batches still fetches its resident weights, to relay them."""
        for index, route in enumerate(self._schedule.routes):
            stage, profile = self._stages[index], self._assembly.profiles[index][Phase.FORWARD]
            if uses := tuple(use for use in profile.uses if use.kind == UseKind.FETCH):
                for replica in sorted(set(range(len(stage.replicas))).difference(route)):
                    request = _Request(self.graph.add_activity(Load({})), stage.replicas[replica])
                    self._requests[index, uses].append(request)

    def _add_resident_flows(self) -> list[int]:
        """Add the requested fetches and flushes, and return the latter. Fetches are in order.

        Replicas that are close in the schedule share one flow, which bounds the number of flows.
        """
        last_fetches: dict[int, int] = {}
        flushes = []
        bundles = [
            (requests[start : start + size], stage, uses)
            for (stage, uses), requests in self._requests.items()
            for size in [ceil(len(requests) / _MAX_BUNDLE_COUNT)]
            for start in range(0, len(requests), size)
        ]
        for requests, stage, uses in sorted(bundles, key=lambda bundle: bundle[0][-1].activity):
            kind, (activities, replicas) = uses[0].kind, zip(*requests, strict=True)
            nodes = [node for replica in replicas for node in replica]
            tokens = get_step_tokens(self._problem.job) / len(self._stages[stage].replicas)
            load = self._exchange.build_load(uses, replicas, tokens)
            round_trip = self._round_trips[stage]
            if kind == UseKind.FETCH:
                earlier = {last_fetches[node] for node in nodes if node in last_fetches}
                flow = self.graph.add_activity(load, earlier, 0.0 if earlier else round_trip)
                last_fetches.update(dict.fromkeys(nodes, flow))
                for activity in activities:
                    self.graph.add_dependencies([flow], activity)
            else:
                flow = self.graph.add_activity(load, activities, 1.5 * round_trip)
                flushes.append(flow)
            label = "fetch weights" if kind == UseKind.FETCH else "flush gradients"
            self.background_spans.append(Span(label, nodes, flow, flow))
        return flushes

    def _add_transfers(self, task: Task) -> None:
        """Add one flow to each stage that reads what `task` wrote."""
        span, hardware = self._tasks[task], self._hardware
        profile = self._assembly.profiles[task.stage][task.phase]
        for stage, traffic in profile.outbound.items():
            target_task = Task(stage, task.micro_batch, task.phase)
            target = self._tasks[target_task]
            key = (task.stage, task.phase, stage, span.nodes, target.nodes)
            if (load := self._transfer_loads.get(key)) is None:
                usage = get_traffic_usage(hardware, traffic, span.nodes, target.nodes)
                load = self._transfer_loads[key] = Load(usage)
            round_trip = hardware.get_round_trip_seconds((span.nodes[0], target.nodes[0]))
            flow = self.graph.add_activity(load, [span.last], round_trip / 2)
            self.graph.add_dependencies([flow], target.first)
            self._inbound[target_task].append(flow)
            self._outbound[task, stage] = flow

    def _add_node(self, node: int) -> int:
        """Let the node's task policy order its activities, and return its last one."""
        graph, element_count = self.graph, self._assembly.owned_elements[node]
        update = self._add_owner_work("AdamW", node, rates.UPDATE_BYTES_PER_ELEMENT, [])
        if element_count:
            store = graph.add_activity(
                self._exchange.build_store_load(node, element_count), [update]
            )
            self.background_spans.append(Span("store state", [node], store, store))
            graph.add_activity(Load({}, rates.COMMIT_SECONDS), [store])
        convert = self._add_owner_work("convert", node, rates.CONVERT_BYTES_PER_ELEMENT, [])
        graph.add_hold(convert)
        for kind, task, _ in self._assembly.node_programs[node].actions:
            if kind == ActionKind.RUN:
                graph.add_hold(self._tasks[task].first)
            elif kind == ActionKind.OPEN_INBOX:
                for flow in self._inbound[task]:
                    graph.add_hold(flow)
        graph.processes.append(partial(self._follow_policy, node, update, convert))
        return convert

    def _follow_policy(
        self, node: int, update: int, convert: int, release_hold: Callable[[int], None]
    ) -> Iterator[int]:
        """Do what the executor of `node` does between the activities `update` and `convert`."""
        program = self._assembly.node_programs[node]
        # Reporting late inputs raises predictions by up to 5% (journal/task-policy.md).
        policy = StoredOrderPolicy(program, range(program.micro_batch_count), lambda _: True)
        yield update
        for kind, task, slot in iter(policy.choose_action, None):
            if kind == ActionKind.RUN:
                span = self._tasks[task]
                release_hold(span.first)
                yield span.last
            elif kind == ActionKind.OPEN_INBOX:
                for flow in self._inbound[task]:
                    release_hold(flow)
            else:
                for send in slot.template.outbox[task.phase]:
                    yield self._outbound[task, send.peer.stage]
        release_hold(convert)

    def _add_owner_work(
        self, label: str, node: int, element_bytes: int, predecessors: list[int]
    ) -> int:
        element_count, graph = self._assembly.owned_elements[node], self._problem.graph
        chunk_count = ceil(element_count * len(graph.chunks) / graph.parameter_count)
        work = rates.get_memory_work(element_count * element_bytes, chunk_count)
        seconds = self._hardware.get_seconds(node, work.add(rates.Work(0, rates.STEP_SECONDS / 2)))
        load = Load({self._hardware.node_resources[node].cores: seconds})
        activity = self.graph.add_activity(load, predecessors)
        self.spans.append(Span(label, [node], activity, activity))
        return activity

    def _add_step_end(self, last_activities: list[int]) -> None:
        """Add the last relays, then the sum of the gradient norm over a tree of all nodes."""
        hardware = self._hardware
        level_seconds = hardware.get_round_trip_seconds(range(len(hardware)))
        level_seconds += 2 * max(hardware.message_seconds)
        replica_count = max(len(s.replicas) * s.resident_accumulators for s in self._stages)
        relay_seconds = self._exchange.get_relay_seconds(replica_count)
        barrier = Load({}, relay_seconds + level_seconds * log2(len(hardware)))
        self.graph.add_activity(barrier, last_activities)
