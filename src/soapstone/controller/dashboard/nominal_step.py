"""The order of a plan's tasks, if all stages had the same throughput and transfers took no time."""

import heapq
from itertools import count
from typing import NamedTuple

from soapstone.program.task_policy import TaskPolicy
from soapstone.spec.plan import Phase, Plan, Task


class TaskSpan(NamedTuple):
    """`task` runs on the replica `nodes` from time `start` to time `end`."""

    task: Task
    nodes: tuple[int, ...]
    start: int
    end: int


def time_tasks(plan: Plan) -> list[TaskSpan]:
    """Return one span for each phase of each micro-batch in each stage. Replicas take turns."""
    step = _NominalStep(plan)
    for micro_batch in range(plan.schedule.micro_batch_count):
        step.request_slot(0, micro_batch)
    step.run_tasks()
    return step.spans


class _NominalStep:
    def __init__(self, plan: Plan) -> None:
        self._stages = plan.strategy.stages
        self._free_slot_counts = list(map(list, plan.schedule.slot_counts))
        self._requests: list[list[list[int]]] = [[[] for _ in s.replicas] for s in self._stages]
        self._policies: dict[tuple[int, ...], TaskPolicy] = {}
        self._node_times = [0] * len(plan.nodes)
        self.spans: list[TaskSpan] = []

    def request_slot(self, stage: int, micro_batch: int) -> None:
        replica = micro_batch % len(self._stages[stage].replicas)
        heapq.heappush(self._requests[stage][replica], micro_batch)
        self._admit_request(stage, replica)

    def run_tasks(self) -> None:
        ends: list[tuple[int, int, Task]] = []
        sequence = count()
        now = 0
        while self._policies or ends:
            for nodes, policy in list(self._policies.items()):
                if all(self._node_times[node] <= now for node in nodes):
                    span = self._start_task(policy.pop_tasks()[0], nodes, now)
                    heapq.heappush(ends, (span.end, next(sequence), span.task))
                    if not policy.has_tasks:
                        del self._policies[nodes]
            now = ends[0][0]
            while ends and ends[0][0] == now:
                self._finish_task(heapq.heappop(ends)[2])

    def _admit_request(self, stage: int, replica: int) -> None:
        if self._free_slot_counts[stage][replica] and (requests := self._requests[stage][replica]):
            self._free_slot_counts[stage][replica] -= 1
            self._add_task(Task(stage, heapq.heappop(requests), Phase.FORWARD))

    def _add_task(self, task: Task) -> None:
        replicas = self._stages[task.stage].replicas
        nodes = replicas[task.micro_batch % len(replicas)]
        self._policies.setdefault(nodes, TaskPolicy()).add_task(task)

    def _start_task(self, task: Task, nodes: tuple[int, ...], now: int) -> TaskSpan:
        stage = self._stages[task.stage]
        is_combined = task.phase == Phase.INPUT_GRADIENT and not stage.defer_weight_gradients
        span = TaskSpan(task, nodes, now, now + len(stage.replicas) * (2 if is_combined else 1))
        for node in nodes:
            self._node_times[node] = span.end
        self.spans.append(span)
        return span

    def _finish_task(self, task: Task) -> None:
        stage = self._stages[task.stage]
        if task.phase == Phase.FORWARD:
            if task.stage + 1 < len(self._stages):
                self.request_slot(task.stage + 1, task.micro_batch)
            else:
                self._add_task(Task(task.stage, task.micro_batch, Phase.INPUT_GRADIENT))
            return
        if task.phase == Phase.INPUT_GRADIENT and task.stage:
            self._add_task(Task(task.stage - 1, task.micro_batch, Phase.INPUT_GRADIENT))
        if task.phase == Phase.INPUT_GRADIENT and stage.defer_weight_gradients:
            self._add_task(Task(task.stage, task.micro_batch, Phase.WEIGHT_GRADIENT))
        else:
            replica = task.micro_batch % len(stage.replicas)
            self._free_slot_counts[task.stage][replica] += 1
            self._admit_request(task.stage, replica)
