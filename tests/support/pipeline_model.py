"""Drives the real routers and task policies with timed tasks, without communication."""

import heapq
from functools import partial
from itertools import count

from soapstone.program.router import ReplicaLoad, Router
from soapstone.program.task_policy import TaskPolicy
from soapstone.runtime.speed_estimate import SpeedEstimate
from soapstone.spec.plan import Phase, Task

PART_COUNT = 4


class Replica:
    """One node in one stage. A phase is one unit of work."""

    def __init__(self, stage, index, speed):
        self.stage = stage
        self.index = index
        self.speed = speed
        self.policy = TaskPolicy()
        self.is_busy = False
        self.granted_count = 0
        self.forwarded_count = 0
        self.finished_count = 0
        self.backlog_work = 0.0


class PipelineModel:
    """`get_seconds(stage, replica, now)` is the time of one phase of one micro-batch."""

    def __init__(self, slot_counts, micro_batch_count, get_seconds):
        self.now = 0.0
        self._slot_counts = slot_counts
        self._micro_batch_count = micro_batch_count
        self._get_seconds = get_seconds
        self._speeds = [[SpeedEstimate() for _ in counts] for counts in slot_counts]
        self._sequence = count()

    def run_step(self):
        """Return the time of one step."""
        start_time = self.now
        self._routes = {}
        self._ends = []
        self._routers = [
            Router(stage, len(self._slot_counts), counts, self._micro_batch_count)
            for stage, counts in enumerate(self._slot_counts)
        ]
        self.replicas = [
            [Replica(stage, index, speed) for index, speed in enumerate(speeds)]
            for stage, speeds in enumerate(self._speeds)
        ]
        self._unadmitted = {replica: [] for replicas in self.replicas for replica in replicas}
        for micro_batch in range(self._micro_batch_count):
            self._routers[0].add_micro_batch(micro_batch)
        for replica in self._unadmitted:
            if seconds := replica.speed.seconds_per_work:
                self._routers[replica.stage].expect_speed(replica.index, 3 * seconds)
        for replica in self._unadmitted:
            replica.speed.start_step(partial(self._probe_speed, replica))
            self._report_load(replica)
        while self._ends:
            self.now, _, replica, task, seconds = heapq.heappop(self._ends)
            self._finish_task(replica, task, seconds)
        for replicas in self.replicas:
            assert sum(replica.finished_count for replica in replicas) == self._micro_batch_count
        for replica in self._unadmitted:
            replica.speed.finish_step(partial(self._probe_speed, replica))
        return self.now - start_time

    def _probe_speed(self, replica):
        return 1 / self._get_seconds(replica.stage, replica.index, self.now)

    def _report_load(self, replica):
        seconds = replica.speed.seconds_per_work
        backlog_seconds = replica.backlog_work * (seconds or 0.0)
        counts = (replica.forwarded_count, replica.finished_count)
        load = ReplicaLoad(*counts, backlog_seconds, seconds and 3 * seconds)
        self._routers[replica.stage].update_load(replica.index, load)
        self._apply_grants(replica.stage)

    def _apply_grants(self, stage):
        for micro_batch, index in self._routers[stage].pop_grants():
            replica = self.replicas[stage][index]
            assert (stage, micro_batch) not in self._routes
            self._routes[stage, micro_batch] = replica
            replica.granted_count += 1
            task = Task(stage, micro_batch, Phase.FORWARD)
            if replica.granted_count - replica.finished_count > self._slot_counts[stage][index]:
                assert (stage, self._slot_counts[stage][index]) == (0, 1)
                assert not self._unadmitted[replica]
                self._unadmitted[replica].append(task)
            else:
                self._add_task(task)
        for index in self._routers[stage].pop_closed():
            self.replicas[stage][index].policy.close_stage(stage)

    def _add_task(self, task):
        replica = self._routes[task.stage, task.micro_batch]
        replica.policy.add_task(task)
        self._start_task(replica)

    def _start_task(self, replica):
        if not replica.is_busy and replica.policy.has_tasks:
            (task,) = replica.policy.pop_tasks()
            replica.is_busy = True
            seconds = _get_work(task) * self._get_seconds(replica.stage, replica.index, self.now)
            end = (self.now + seconds, next(self._sequence), replica, task, seconds)
            heapq.heappush(self._ends, end)

    def _finish_task(self, replica, task, seconds):
        stage = task.stage
        micro_batch = task.micro_batch
        replica.speed.add_task(seconds, _get_work(task))
        replica.backlog_work += 2 if task.phase == Phase.FORWARD else -_get_work(task)
        if task.phase == Phase.FORWARD:
            replica.forwarded_count += 1
            self._forward_micro_batch(replica, micro_batch)
        elif task.phase == Phase.INPUT_GRADIENT:
            self._add_task(Task(stage, micro_batch, Phase.WEIGHT_GRADIENT))
            if stage:
                self._add_task(Task(stage - 1, micro_batch, Phase.INPUT_GRADIENT))
        elif task.part + 1 < PART_COUNT:
            self._add_task(Task(stage, micro_batch, task.phase, task.part + 1))
        else:
            replica.finished_count += 1
            if self._unadmitted[replica]:
                self._add_task(self._unadmitted[replica].pop())
        if task.phase != Phase.WEIGHT_GRADIENT or task.part + 1 == PART_COUNT:
            self._report_load(replica)
        replica.is_busy = False
        self._start_task(replica)

    def _forward_micro_batch(self, replica, micro_batch):
        stage = replica.stage + 1
        if stage == len(self.replicas):
            self._add_task(Task(replica.stage, micro_batch, Phase.INPUT_GRADIENT))
        else:
            preferred = replica.index * len(self.replicas[stage]) // len(self.replicas[stage - 1])
            self._routers[stage].add_micro_batch(micro_batch, preferred)
            self._apply_grants(stage)


def _get_work(task):
    return 1 / PART_COUNT if task.phase == Phase.WEIGHT_GRADIENT else 1.0
