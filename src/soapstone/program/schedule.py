"""Routes for micro-batches, and a task order from list scheduling under in-flight limits."""

import heapq
from collections import defaultdict, deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from math import ceil
from statistics import fmean
from typing import NamedTuple

from soapstone.spec.plan import Phase, Stage, Task

Routes = tuple[tuple[int, ...], ...]
_PHASES = tuple(Phase)
_NO_DEADLINE = 1e9


class StageTiming(NamedTuple):
    """Expected seconds in one stage: `task_seconds[replica][phase]`, and its input's transfer."""

    task_seconds: Sequence[Sequence[float]]
    transfer_seconds: float


def assign_routes(
    stages: Sequence[Stage], timings: Sequence[StageTiming], micro_batch_count: int
) -> Routes:
    """Give each micro-batch to the replica that would finish it first.

    A node that got more than its share in one stage starts the next stage with that excess, so
    the remainder of an uneven division rotates among the replicas.
    """
    excess: dict[int, float] = defaultdict(float)
    routes = []
    for stage, timing in zip(stages, timings, strict=True):
        seconds = [sum(phases) for phases in timing.task_seconds]
        loads = [max(excess[node] for node in nodes) for nodes in stage.replicas]
        heap = [(load + seconds[replica], replica) for replica, load in enumerate(loads)]
        heapq.heapify(heap)
        route = []
        for _ in range(micro_batch_count):
            loads[heap[0][1]], replica = heap[0]
            heapq.heapreplace(heap, (loads[replica] + seconds[replica], replica))
            route.append(replica)
        routes.append(tuple(route))
        mean_load = sum(loads) / len(loads)
        for nodes, load in zip(stage.replicas, loads, strict=True):
            excess.update(dict.fromkeys(nodes, load - mean_load))
    return tuple(routes)


def get_useful_in_flight(
    absent_seconds: float, drain_seconds: float, step_seconds: float, micro_batch_count: int
) -> int:
    """Return how many in-flight micro-batches leave a replica no idle time.

    It needs forward tasks for the `absent_seconds` that its first micro-batch spends in later
    stages, and deferred weight gradients for the `drain_seconds` that its last one spends in
    earlier stages. Each such task is about a third of a micro-batch's part of `step_seconds`.
    """
    task_count = 3 * micro_batch_count * (absent_seconds + drain_seconds) / step_seconds
    return max(1, min(micro_batch_count, 1 + ceil(task_count - 1e-6)))


@dataclass(eq=False, slots=True)
class _Replica:
    """The tasks that one replica of one stage has left."""

    stage: int
    task_seconds: Sequence[float]
    free_frames: int
    last_phase: Phase
    forward_delay: float
    backward_delay: float
    forwards: deque[int] = field(default_factory=deque)
    arrived: set[int] = field(default_factory=set)
    input_gradients: list[int] = field(default_factory=list)
    weight_gradients: deque[int] = field(default_factory=deque)
    neighbors: "list[_Replica]" = field(default_factory=list)  # On a common node, itself included.
    busy_neighbor_count: int = 0

    def get_next_task(self) -> tuple[float, int, int] | None:
        """Return the (deadline, phase, micro-batch) that should start next, if any can."""
        task = None
        if self.forwards and (micro_batch := self.forwards[0]) in self.arrived:
            if self.free_frames:
                task = micro_batch + self.forward_delay, 0, micro_batch
            elif self.weight_gradients:
                task = micro_batch + self.forward_delay, 2, self.weight_gradients[0]
        if self.input_gradients:
            deadline = self.input_gradients[0] + self.backward_delay
            if task is None or deadline <= task[0]:
                return deadline, 1, self.input_gradients[0]
        elif task is None and self.weight_gradients:
            return _NO_DEADLINE - self.stage, 2, self.weight_gradients[0]
        return task

    def start_task(self, phase: int) -> None:
        if phase == 0:
            self.forwards.popleft()
            self.free_frames -= 1
        elif phase == 1:
            heapq.heappop(self.input_gradients)
        else:
            self.weight_gradients.popleft()
        for neighbor in self.neighbors:
            neighbor.busy_neighbor_count += 1

    def finish_task(self, phase: int, micro_batch: int) -> None:
        if phase == self.last_phase:
            self.free_frames += 1
        elif phase == 1:
            self.weight_gradients.append(micro_batch)
        for neighbor in self.neighbors:
            neighbor.busy_neighbor_count -= 1

    def receive_input(self, phase: int, micro_batch: int) -> None:
        if phase == 0:
            self.arrived.add(micro_batch)
        else:
            heapq.heappush(self.input_gradients, micro_batch)


def order_tasks(
    stages: Sequence[Stage],
    timings: Sequence[StageTiming],
    routes: Routes,
    in_flight_limits: Sequence[Sequence[int]],
) -> tuple[Task, ...]:
    """Return all tasks in the order in which they start when no node idles without need.

    A node takes the task with the earliest deadline (see `_list_delays`). A forward task needs
    fewer than `in_flight_limits[stage][replica]` micro-batches in flight. A deferred weight
    gradient has no deadline until a forward task waits for its frame; those of later stages go
    first, so that their accumulators leave early. That is 1F1B without deferral
    and a zero-bubble schedule with it. Replicas start micro-batches in index order, so the lowest
    unfinished one can always proceed, with any limits of at least 1.
    """
    replicas = _build_replicas(stages, timings, routes, in_flight_limits)
    order: list[Task] = []
    # Events are (time, stage, micro-batch, phase, whether a task ends or its input arrives).
    events = [(0.0, 0, micro_batch, 0, False) for micro_batch in range(len(routes[0]))]
    while events:
        now, candidates = events[0][0], []
        while events and events[0][0] == now:
            _, stage, micro_batch, phase, is_end = heapq.heappop(events)
            replica = replicas[stage][routes[stage][micro_batch]]
            if not is_end:
                replica.receive_input(phase, micro_batch)
                candidates.append(replica)
                continue
            replica.finish_task(phase, micro_batch)
            candidates += replica.neighbors
            if phase == 0 and stage == len(stages) - 1:
                replica.receive_input(1, micro_batch)
            elif phase == 0 or (phase == 1 and stage):
                target = stage - 1 if phase else stage + 1
                arrival = now + timings[max(stage, target)].transfer_seconds
                heapq.heappush(events, (arrival, target, micro_batch, phase, False))
        ready = {
            (*task, replica.stage): replica
            for replica in candidates
            if not replica.busy_neighbor_count and (task := replica.get_next_task())
        }
        for (_, phase, micro_batch, stage), replica in sorted(ready.items()):
            if not replica.busy_neighbor_count:
                replica.start_task(phase)
                order.append(Task(stage, micro_batch, _PHASES[phase]))
                end = now + replica.task_seconds[phase]
                heapq.heappush(events, (end, stage, micro_batch, phase, True))
    return tuple(order)


def _list_delays(
    timings: Sequence[StageTiming], in_flight_limits: Sequence[Sequence[int]]
) -> list[tuple[float, float]]:
    """Return the deadlines of micro-batch 0's forward and input-gradient task in each stage.

    Micro-batch m has them m later. They follow its path, stretched until the limits of some stage
    in the first half are full: ample memory lets forward tasks run ahead, and scarce memory makes
    the oldest micro-batch go first (journal/scheduler.md).
    """
    forward, backward, clock = [], [], 0.0
    for task_seconds, transfer_seconds in timings:
        forward.append(clock + transfer_seconds)
        clock = forward[-1] + fmean(phases[0] for phases in task_seconds)
    for task_seconds, transfer_seconds in reversed(timings):
        backward.append(clock)
        clock += transfer_seconds + fmean(phases[1] for phases in task_seconds)
    starts = list(zip(forward, reversed(backward), strict=True))
    first_half = zip(starts[: (len(starts) + 1) // 2], in_flight_limits, strict=False)
    rate = min(sum(limits) / (stop - start) for (start, stop), limits in first_half)
    return [(rate * start, rate * stop) for start, stop in starts]


def _build_replicas(
    stages: Sequence[Stage],
    timings: Sequence[StageTiming],
    routes: Routes,
    in_flight_limits: Sequence[Sequence[int]],
) -> list[list[_Replica]]:
    replicas: list[list[_Replica]] = []
    by_node: dict[int, list[_Replica]] = defaultdict(list)
    delays = _list_delays(timings, in_flight_limits)
    for index, stage in enumerate(stages):
        last_phase = Phase.WEIGHT_GRADIENT if stage.defer_weight_gradients else Phase.INPUT_GRADIENT
        settings = zip(timings[index].task_seconds, in_flight_limits[index], strict=True)
        replicas.append(
            [_Replica(index, *setting, last_phase, *delays[index]) for setting in settings]
        )
        for micro_batch, replica_index in enumerate(routes[index]):
            replicas[index][replica_index].forwards.append(micro_batch)
        for replica, nodes in zip(replicas[index], stage.replicas, strict=True):
            for node in nodes:
                by_node[node].append(replica)
    for stage, stage_replicas in zip(stages, replicas, strict=True):
        for replica, nodes in zip(stage_replicas, stage.replicas, strict=True):
            replica.neighbors = list(dict.fromkeys(r for node in nodes for r in by_node[node]))
    return replicas
