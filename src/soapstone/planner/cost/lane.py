"""The tasks of one replica of each group, under the priorities and slots of the workers."""

from collections import deque
from collections.abc import Sequence
from dataclasses import dataclass, field
from heapq import heappop, heappush
from math import inf
from typing import NamedTuple

_BACKWARD, _FORWARD = 0, 1


@dataclass(slots=True)
class LaneStage:
    """One stage. Both pairs are (input gradient, forward).

    A task occupies the group for `busy_seconds`, and its output leaves after `latency_seconds`. An
    input takes `transfer_seconds`. No task starts before `fetch_time`. The run records when the
    forward tasks start, and when the stage's last task ends.
    """

    group: int
    busy_seconds: tuple[float, float]
    latency_seconds: tuple[float, float]
    deferred_seconds: float
    transfer_seconds: float
    fetch_time: float
    free_slot_count: int
    start_times: list[float] = field(default_factory=list)
    end_time: float = 0.0
    waiting_times: deque[float] = field(default_factory=deque)  # Of the inputs without a slot.


class Slicing(NamedTuple):
    """The first `task_count` forward tasks take `slowdown` times as long, in slices."""

    task_count: int
    slice_count: int
    slowdown: float


def run_lane(
    stages: Sequence[LaneStage], start_times: Sequence[float], count: int, slicing: Slicing
) -> None:
    """Run `count` micro-batches on groups that are available from `start_times`.

    A group runs an input gradient, else a forward task, else a weight gradient until an input
    arrives. The stage that micro-batches pass first goes first.
    """
    groups = range(len(start_times))
    inboxes: list[list[tuple[float, int, int]]] = [[] for _ in groups]
    ready: list[list[tuple[int, int]]] = [[] for _ in groups]
    backlogs: list[deque[int]] = [deque() for _ in groups]
    progress, busy_until, wake_times = (
        [0.0 for _ in groups],
        list(start_times),
        [inf for _ in groups],
    )
    events: list[tuple[float, int]] = []

    def post_input(index: int, phase: int, time: float) -> None:
        group = stages[index].group
        heappush(inboxes[group], (time, phase, index if phase == _FORWARD else -index))
        if (time := max(time, busy_until[group])) < wake_times[group]:
            wake_times[group] = time
            heappush(events, (time, group))

    def admit_input(index: int, time: float) -> None:
        stage = stages[index]
        if stage.free_slot_count and stage.waiting_times:
            stage.free_slot_count -= 1
            time = max(time, stage.waiting_times.popleft()) + stage.transfer_seconds
            post_input(index, _FORWARD, max(time, stage.fetch_time))

    def release_slot(index: int, time: float) -> None:
        stages[index].end_time = time
        stages[index].free_slot_count += 1
        admit_input(index, time)

    stages[0].waiting_times.extend([0.0] * count)
    for _ in range(stages[0].free_slot_count):
        admit_input(0, 0.0)
    while events:
        now, group = heappop(events)
        if now != wake_times[group]:
            continue
        inbox, tasks, backlog = inboxes[group], ready[group], backlogs[group]
        progress[group] += (now - busy_until[group]) * bool(backlog)
        busy_until[group], wake_times[group] = now, -inf
        if backlog and progress[group] >= stages[backlog[0]].deferred_seconds - 1e-9:
            progress[group] = 0.0
            release_slot(backlog.popleft(), now)
        while inbox and inbox[0][0] <= now:
            heappush(tasks, heappop(inbox)[1:])
        if tasks:
            phase, index = heappop(tasks)
            stage = stages[index := abs(index)]
            wake_time = busy_until[group] = now + stage.busy_seconds[phase]
            output_time = now + stage.latency_seconds[phase]
            if phase == _BACKWARD:
                if index:
                    post_input(index - 1, _BACKWARD, output_time + stage.transfer_seconds)
                if stage.deferred_seconds:
                    backlog.append(index)
                else:
                    release_slot(index, output_time)
            else:
                if len(stage.start_times) < slicing.task_count and index + 1 < len(stages):
                    wake_time = busy_until[group] = (
                        now + slicing.slowdown * stage.busy_seconds[phase]
                    )
                    # The next stage starts after the first slice, and ends after the last.
                    seconds = stage.latency_seconds[phase]
                    lead_seconds = min(seconds, stages[index + 1].latency_seconds[phase])
                    seconds -= lead_seconds * (1 - 1 / slicing.slice_count)
                    output_time = now + slicing.slowdown * seconds
                stage.start_times.append(now)
                if index + 1 < len(stages):
                    stages[index + 1].waiting_times.append(output_time)
                    admit_input(index + 1, now)
                else:
                    post_input(index, _BACKWARD, output_time)
        else:
            wake_time = inbox[0][0] if inbox else inf
            if backlog:
                wake_time = min(
                    wake_time, now + stages[backlog[0]].deferred_seconds - progress[group]
                )
        wake_times[group] = wake_time
        if wake_time < inf:
            heappush(events, (wake_time, group))
