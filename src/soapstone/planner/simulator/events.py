"""The event loop of a simulated step, in which the runtime's routers and task policies decide.

Each resource has a clock: the time at which it will have served all requests so far. Transfers
that tasks wait for overtake the background flows, and the CPU time of both interrupts tasks.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from heapq import heappop, heappush
from typing import Any, NamedTuple

from soapstone.planner.simulator.flows import Flow, FlowKind
from soapstone.program.router import ReplicaLoad, Router
from soapstone.program.task_policy import TaskPolicy
from soapstone.spec.plan import Phase, Task

_FORWARD, _INPUT_GRADIENT, _WEIGHT_GRADIENT = Phase
_RANKS = int(FlowKind.FORWARD_RANKS)
_GATHER = int(FlowKind.FORWARD_GATHER)

_PIECE_COUNT = 6
"""Background flows move in pieces, so that they overlap tasks and take turns on shared links."""


class Span(NamedTuple):
    """A task, or a piece of a background flow, on `nodes`."""

    label: Task | FlowKind
    nodes: tuple[int, ...]
    start_seconds: float
    stop_seconds: float


@dataclass(eq=False, slots=True)
class Executor:
    """Nodes that run the same tasks. It waits while any of its `neighbors` uses a common node."""

    nodes: tuple[int, ...]
    policy: TaskPolicy
    free_workspace_count: int
    store: Flow | None
    neighbors: "list[Executor]" = field(default_factory=list)
    replicas: "dict[int, Replica]" = field(default_factory=dict)
    pieces: "deque[tuple[FlowKind, Flow, Replica | None]]" = field(default_factory=deque)
    store_piece_count: int = _PIECE_COUNT
    is_moving_piece: bool = False
    is_computing: bool = False
    core_clock: float = 0.0
    link_clock: float = 0.0
    background_clock: float = 0.0
    backlog_seconds: float = 0.0
    final_backlog_seconds: float = 0.0  # When routing can no longer relieve it.


@dataclass(eq=False, slots=True)
class Replica:
    """A stage on an executor. Its weight gradient is `part_count` tasks, or none.

    `slice_seconds` is the cost of each further slice, or None if it runs forward phases whole.
    """

    stage: int
    index: int
    executor: Executor
    phase_seconds: list[float]
    slice_seconds: float | None
    part_count: int
    merged_seconds: float
    flows: list[Flow | None]  # By kind.
    latency_seconds: float  # Of a transfer to the next stage or back.
    preferred_replica: int | None
    granted_count: int = 0
    forwarded_count: int = 0
    finished_count: int = 0
    is_closed: bool = False
    started_counts: dict[int, int] = field(default_factory=dict)  # By part that is not yet flushed.
    missing_piece_count: int = 0
    blocked: tuple[Any, ...] | None = None  # The arguments of a task that waits for weights.


class EventLoop:
    """Runs `slice_counts[i]` forward slices of each micro-batch i through `replicas[stage]`."""

    def __init__(
        self,
        replicas: list[list[Replica]],
        slot_counts: Sequence[Sequence[int]],
        slice_counts: list[int],
        spans: list[Span] | None,
    ) -> None:
        self._replicas = replicas
        self._slice_counts = slice_counts
        self._spans = spans
        count = len(slice_counts)
        self._routers = [Router(i, len(replicas), n, count) for i, n in enumerate(slot_counts)]
        self._routes: list[dict[int, Replica]] = [{} for _ in replicas]
        # By stage and micro-batch: the slices that have arrived, were queued, and have run.
        self._arrived, self._queued, self._done = ([[0] * count for _ in replicas] for _ in "123")
        self._arrived[0] = slice_counts
        self._events: list[tuple[float, int, Callable[..., None], tuple[Any, ...]]] = []
        self._clocks: dict[int, float] = defaultdict(float)
        self._background_clocks: dict[int, float] = defaultdict(float)
        self._now = 0.0
        self.event_count = 0
        self.remote_counts = [0] * len(replicas)  # Micro-batches that leave the stage's nodes.
        self.executor_seconds = 0.0
        self.store_seconds = 0.0

    def run(self) -> None:
        """Simulate until all tasks and flows have ended."""
        for stage_replicas in self._replicas:
            for replica in stage_replicas:
                replica.started_counts = dict.fromkeys(range(replica.part_count or 1), 0)
                if fetch := replica.flows[FlowKind.FETCH]:
                    replica.missing_piece_count = _PIECE_COUNT
                    replica.executor.pieces += [(FlowKind.FETCH, fetch, replica)] * _PIECE_COUNT
                self._report_load(replica)
                self._schedule(0.0, self._move_piece, replica.executor)
        for micro_batch in range(len(self._slice_counts)):
            self._routers[0].add_micro_batch(micro_batch)
        self._apply_grants(0)
        events = self._events
        while events:
            self._now, _, handle_event, arguments = heappop(events)
            handle_event(*arguments)
        if any(replica.started_counts for stage in self._replicas for replica in stage):
            raise RuntimeError("the simulated step ended before all gradients were flushed")

    def _schedule(self, time: float, handle_event: Callable[..., None], *arguments: Any) -> None:
        self.event_count += 1
        heappush(self._events, (time, self.event_count, handle_event, arguments))

    def _report_load(self, replica: Replica) -> None:
        if not replica.is_closed:
            seconds = sum(replica.phase_seconds)
            pending_count = replica.granted_count - replica.forwarded_count
            backlog = replica.executor.backlog_seconds - pending_count * seconds
            load = ReplicaLoad(replica.forwarded_count, replica.finished_count, backlog, seconds)
            self._routers[replica.stage].update_load(replica.index, load)
            self._apply_grants(replica.stage)

    def _apply_grants(self, stage: int) -> None:
        router = self._routers[stage]
        for micro_batch, index in router.pop_grants():
            replica = self._routes[stage][micro_batch] = self._replicas[stage][index]
            replica.granted_count += 1
            replica.executor.backlog_seconds += sum(replica.phase_seconds)
            if stage:
                source = self._routes[stage - 1][micro_batch]
                self.remote_counts[stage - 1] += source.executor is not replica.executor
                self._send_slices(source, replica, micro_batch, self._done[stage - 1][micro_batch])
            else:
                self._schedule(self._now, self._receive_slices, replica, micro_batch, 0)
        for index in router.pop_closed():
            replica = self._replicas[stage][index]
            replica.is_closed = True
            replica.executor.final_backlog_seconds = replica.executor.backlog_seconds
            for part in list(replica.started_counts):
                self._flush_part(replica, part, max(0.0, replica.executor.core_clock - self._now))

    def _transfer(self, flow: Flow, scale: float, ends: Sequence[tuple[Executor, Flow]]) -> float:
        """Occupy the resources of a transfer that a task waits for, and return its end."""
        now = end = self._now
        for executor, (core_seconds, link_seconds, least_seconds, _) in ends:
            executor.core_clock = max(executor.core_clock, now) + scale * core_seconds
            executor.link_clock = max(executor.link_clock, now) + scale * link_seconds
            executor.background_clock = max(executor.background_clock, now) + scale * link_seconds
            end = max(end, executor.link_clock, now + scale * least_seconds)
        clocks = self._clocks
        background_clocks = self._background_clocks
        for resource, seconds in flow.shared:
            clock = clocks[resource]
            clocks[resource] = clock = (clock if clock > now else now) + scale * seconds
            background_clocks[resource] += scale * seconds
            if clock > end:
                end = clock
        return end

    def _send(self, earlier: Replica, later: Replica, direction: int, scale: float) -> float:
        """Return when a transfer between two consecutive stages ends."""
        flow = earlier.flows[direction]
        if flow is None or earlier.executor is later.executor:
            return self._now
        ends = ((earlier.executor, flow), (later.executor, later.flows[direction - 2] or flow))
        return self._transfer(flow, scale, ends) + earlier.latency_seconds

    def _send_slices(self, source: Replica, target: Replica, micro_batch: int, count: int) -> None:
        end = self._send(source, target, 0, count / self._slice_counts[micro_batch])
        self._schedule(end, self._receive_slices, target, micro_batch, count)

    def _receive_slices(self, replica: Replica, micro_batch: int, count: int) -> None:
        stage = replica.stage
        self._arrived[stage][micro_batch] += count
        done_count = self._done[stage][micro_batch]
        stop = self._slice_counts[micro_batch] if replica.slice_seconds is None else done_count + 1
        if (
            self._queued[stage][micro_batch]
            == done_count
            < stop
            <= self._arrived[stage][micro_batch]
        ):
            self._queued[stage][micro_batch] = stop
            self._add_task(replica.executor, Task(stage, micro_batch, _FORWARD, done_count))

    def _add_task(self, executor: Executor, task: Task) -> None:
        executor.policy.add_task(task)
        self._start_task(executor)

    def _start_task(self, executor: Executor) -> None:
        if executor.is_computing or not executor.free_workspace_count:
            return
        if executor.neighbors and any(other.is_computing for other in executor.neighbors):
            return
        if not (tasks := executor.policy.pop_tasks()):
            return
        task = tasks[0]
        phase = task.phase
        replica = executor.replicas[task.stage]
        seconds = replica.phase_seconds[phase]
        scale = 1.0
        extra_seconds = 0.0
        if phase is _WEIGHT_GRADIENT:
            scale = len(tasks) / replica.part_count
            extra_seconds = (1 - len(tasks)) / replica.part_count * replica.merged_seconds
        elif phase is _FORWARD and replica.slice_seconds is not None:
            scale = 1 / self._slice_counts[task.micro_batch]
            extra_seconds = (1 - scale) * replica.slice_seconds
        executor.backlog_seconds -= scale * seconds
        seconds = scale * seconds + extra_seconds
        executor.is_computing = True
        executor.free_workspace_count -= 1
        end = executor.core_clock = max(executor.core_clock, self._now) + seconds
        if phase is not _WEIGHT_GRADIENT:
            if flow := replica.flows[_RANKS + phase]:  # Bursts overlap no CPU time, even their own.
                end = self._transfer(flow, 1.0, [(executor, flow)])
                end += executor.core_clock - self._now
            if flow := replica.flows[_GATHER + phase]:  # Its first piece overlaps nothing.
                exposed_seconds = min(seconds, flow.least_seconds) / _PIECE_COUNT
                end = max(end, self._transfer(flow, 1.0, [(executor, flow)]) + exposed_seconds)
        if phase is (_WEIGHT_GRADIENT if replica.part_count else _INPUT_GRADIENT):
            replica.started_counts[task.part] += len(tasks)
            if replica.is_closed:
                self._flush_part(replica, task.part, seconds)
        arguments = replica, tasks, self._now, end
        if replica.missing_piece_count:
            replica.blocked = (seconds / _PIECE_COUNT, *arguments)
        else:
            self._schedule(executor.core_clock, self._stop_computing, *arguments)

    def _stop_computing(
        self, replica: Replica, tasks: list[Task], start: float, end: float
    ) -> None:
        executor = replica.executor
        if executor.core_clock > self._now:  # Transfers have taken CPU time meanwhile.
            self._schedule(executor.core_clock, self._stop_computing, replica, tasks, start, end)
            return
        if self._spans is not None:
            self._spans.append(Span(tasks[0], executor.nodes, start, self._now))
        if end > self._now:
            self._schedule(end, self._finish_tasks, replica, tasks)
        else:
            self._finish_tasks(replica, tasks)
        executor.is_computing = False
        for other in (*executor.neighbors, executor):
            self._start_task(other)

    def _finish_tasks(self, replica: Replica, tasks: list[Task]) -> None:
        executor = replica.executor
        self.executor_seconds = self._now
        for task in tasks:
            micro_batch = task.micro_batch
            if task.phase is _FORWARD:
                self._finish_forward(replica, micro_batch)
                continue
            part = task.part + (task.phase is _WEIGHT_GRADIENT)
            if part < replica.part_count:
                executor.policy.add_task(Task(task.stage, micro_batch, _WEIGHT_GRADIENT, part))
            else:
                replica.finished_count += 1
            if not part and task.stage:
                target = self._routes[task.stage - 1][micro_batch]
                next_task = Task(task.stage - 1, micro_batch, _INPUT_GRADIENT)
                end = self._send(target, replica, 1, 1.0)
                self._schedule(end, self._add_task, target.executor, next_task)
            if part in (0, replica.part_count):
                self._report_load(replica)
        executor.free_workspace_count += 1
        self._start_task(executor)

    def _finish_forward(self, replica: Replica, micro_batch: int) -> None:
        stage = replica.stage
        previous_count = self._done[stage][micro_batch]
        count = self._done[stage][micro_batch] = self._queued[stage][micro_batch]
        if stage + 1 == len(self._replicas):
            replica.executor.policy.add_task(Task(stage, micro_batch, _INPUT_GRADIENT))
        elif not previous_count:
            self._routers[stage + 1].add_micro_batch(micro_batch, replica.preferred_replica)
            self._apply_grants(stage + 1)
        elif target := self._routes[stage + 1].get(micro_batch):
            self._send_slices(replica, target, micro_batch, count - previous_count)
        if count < self._slice_counts[micro_batch]:
            self._receive_slices(replica, micro_batch, 0)
        else:
            replica.forwarded_count += 1
            self._report_load(replica)

    def _flush_part(self, replica: Replica, part: int, task_seconds: float) -> None:
        """Send `part` of the accumulators during its last task, if that has started."""
        if replica.started_counts[part] == replica.granted_count:
            del replica.started_counts[part]
            if flush := replica.flows[FlowKind.FLUSH]:
                count = _PIECE_COUNT // (replica.part_count or 1) * bool(replica.granted_count)
                for index in range(count):
                    time = self._now + task_seconds * (index + 1) / count
                    self._schedule(time, self._move_piece, replica.executor, flush)

    def _move_piece(self, executor: Executor, flush: Flow | None = None) -> None:
        """Queue a piece of `flush`, and start the next piece. Those of the store go last."""
        if flush:
            executor.pieces.append((FlowKind.FLUSH, flush, None))
        if executor.is_moving_piece:
            return
        if not executor.pieces and executor.store and executor.store_piece_count:
            executor.store_piece_count -= 1
            executor.pieces.append((FlowKind.STORE, executor.store, None))
        if executor.pieces:
            kind, flow, replica = executor.pieces.popleft()
            now = self._now
            core_seconds = flow.core_seconds / _PIECE_COUNT
            executor.core_clock = max(executor.core_clock, now) + core_seconds
            link_seconds = flow.link_seconds / _PIECE_COUNT
            end = executor.background_clock = max(executor.background_clock, now) + link_seconds
            end = max(end, now + flow.least_seconds / _PIECE_COUNT)
            if executor.core_clock > now + core_seconds:  # A running task keeps half of the cores.
                end = max(end, min(executor.core_clock, now + 2 * core_seconds))
            for resource, seconds in flow.shared:
                clock = max(self._background_clocks[resource], now) + seconds / _PIECE_COUNT
                self._background_clocks[resource] = clock
                end = max(end, clock)
            executor.is_moving_piece = True
            self._schedule(end, self._finish_piece, executor, kind, replica, now)

    def _finish_piece(
        self, executor: Executor, kind: FlowKind, replica: Replica | None, start: float
    ) -> None:
        if self._spans is not None:
            self._spans.append(Span(kind, executor.nodes, start, self._now))
        if kind is FlowKind.STORE:
            self.store_seconds = self._now
        else:
            self.executor_seconds = self._now
        if replica:
            replica.missing_piece_count -= 1
            if replica.blocked and not replica.missing_piece_count:
                remaining_seconds, *arguments = replica.blocked
                self._schedule(self._now + remaining_seconds, self._stop_computing, *arguments)
        executor.is_moving_piece = False
        self._move_piece(executor)
