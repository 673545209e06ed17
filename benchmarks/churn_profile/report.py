"""Divides the node time of a period by the phases of the first job, from the members' traces."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import pairwise
from pathlib import Path
from statistics import mean

from benchmarks.time_profile.trace import Event, read_traces

PHASES = {
    "restart": "plan",
    "paused": "pause",
    "start": "drain",
    "ConnectMesh": "set_up",
    "RunSteps": "first_step",
    "commit": "steady",
}
"""The phase that each event of the controller begins. In `drain`, kept workers still compute."""

WORKER_PHASES = ("carryover", "engine", "load", "update")


class Profile:
    """The events under `directory` of a cluster of `node_count` nodes, between two Unix times."""

    def __init__(
        self, directory: Path, node_count: int, start_time: float, end_time: float
    ) -> None:
        traces = read_traces(directory)
        self._controller_events = traces.pop("controller")
        self._job_events = [e for e in self._controller_events if e.values.get("job") == 0]
        self._worker_events: dict[str, list[Event]] = defaultdict(list)
        for events in traces.values():
            for event in events:
                self._worker_events[event.name].append(event)
        self._node_count = node_count
        self._start_time = start_time
        self._end_time = end_time

    def describe_phases(self) -> str:
        """Return each phase's part of the time, and the part of its node time that ran tasks."""
        seconds: dict[str, float] = defaultdict(float)
        task_seconds: dict[str, float] = defaultdict(float)
        planned_seconds = 0.0
        node_count = 0.0
        events = [event for event in self._job_events if event.name in PHASES]
        for event, following in pairwise(events):
            node_count = event.values.get("nodes", node_count)
            start_time = max(event.time, self._start_time)
            end_time = min(following.time, self._end_time)
            if start_time < end_time:
                seconds[PHASES[event.name]] += end_time - start_time
                task_seconds[PHASES[event.name]] += self.sum_task_seconds(start_time, end_time)
                planned_seconds += node_count * (end_time - start_time)
        total = sum(seconds.values())
        parts = [
            f"{phase} {value / total:.3f}@{task_seconds[phase] / value / self._node_count:.2f}"
            for phase, value in seconds.items()
        ]
        return f"in_plan {planned_seconds / total / self._node_count:.3f} " + " ".join(parts)

    def describe_tasks(self, step_count: float) -> str:
        """Return the node seconds of tasks for each step: before the period, and in it."""
        commits = [e.time for e in self._job_events if e.name == "commit"]
        earlier = [time for time in commits if time <= self._start_time][1:]
        before = self.sum_task_seconds(earlier[0], earlier[-1]) / (len(earlier) - 1)
        during = self.sum_task_seconds(self._start_time, self._end_time) / step_count
        return f"task_seconds {before:.1f}>{during:.1f}"

    def describe_delays(self) -> str:
        """Return the count and the mean seconds of plans, and the mean of the workers' phases."""
        delays: dict[str, list[float]] = defaultdict(list)
        request_times: dict[str, float] = {}
        for event in self._select_period(self._job_events):
            action, _, kind = event.name.partition(":")
            if action == "request":
                request_times[kind] = event.time
            elif action == "plan" and kind in request_times:
                delays[kind].append(event.time - request_times.pop(kind))
        parts = [f"{kind} {len(values)}x{mean(values):.2f}" for kind, values in delays.items()]
        for name in WORKER_PHASES:
            if values := [
                e.values["seconds"] for e in self._select_period(self._worker_events[name])
            ]:
                parts.append(f"{name} {mean(values):.2f}<{max(values):.2f}")
        return " ".join(parts)

    def describe_generations(self) -> str:
        """Return the tenths of seconds of each generation's phases, and of its steps.

        `L22s4 2/9/4 k310 31,55+12` follows a loss, and has 22 nodes and 4 stages. It took 0.2 s to
        plan, 0.9 s to drain and 0.4 s to set up, and kept 310 units. It committed two steps, and
        ran for another 1.2 s. `G` follows a commit, and `P` marks a pause.
        """
        text = ""
        previous = None
        cause = "G"
        for event in self._select_period(self._job_events):
            if event.name not in PHASES or (previous is None and event.name != "restart"):
                continue
            tenths = round(10 * (event.time - previous.time)) if previous else 0
            if event.name == "paused":
                cause = "P"
                continue
            if event.name == "restart":
                text += f"+{tenths}|" if tenths else "|"
                cause = "G" if previous and previous.name == "commit" and not tenths else "L"
            elif event.name == "start":
                text += f"{cause}{event.values['nodes']:.0f}s{event.values['stages']:.0f} {tenths}"
            elif event.name == "commit":
                text += f",{tenths}" if previous.name == "commit" else f" {tenths}"
            else:
                text += f"/{tenths}"
                text += self._describe_kept_units(event.time) * (event.name == "RunSteps")
            previous = event
        return text

    def describe_other_jobs(self) -> str:
        """Return the mean seconds from the other jobs' submissions to their first of each event."""
        times: dict[float, dict[str, float]] = defaultdict(dict)
        for event in self._controller_events:
            if number := event.values.get("job"):
                times[number].setdefault(event.name, event.time)
        delays: dict[str, list[float]] = defaultdict(list)
        for first_times in times.values():
            for name, time in first_times.items():
                delays[name].append(time - first_times["submitted"])
        return " ".join(f"{name} {mean(values):.2f}" for name, values in delays.items())

    def sum_task_seconds(self, start_time: float, end_time: float) -> float:
        """Return the node seconds that all jobs' tasks ran between two Unix times."""
        return sum(
            max(0.0, min(end_time, e.time) - max(start_time, e.time - e.values["seconds"]))
            for e in self._worker_events["piece"]
        )

    def _describe_kept_units(self, run_time: float) -> str:
        events = [e for e in self._worker_events["kept"] if 0 <= e.time - run_time + 0.05 < 0.5]
        count = max((event.values["units"] for event in events), default=0)
        return f" k{count:.0f}" if count else ""

    def _select_period(self, events: Iterable[Event]) -> Sequence[Event]:
        return [event for event in events if self._start_time <= event.time <= self._end_time]


def describe_period(
    directory: Path, node_count: int, start_time: float, end_time: float, step_count: float
) -> str:
    """Return the lines of a `Profile` of a period in which `step_count` steps were committed."""
    profile = Profile(directory, node_count, start_time, end_time)
    lines = (
        profile.describe_generations(),
        f"{profile.describe_phases()} {profile.describe_tasks(step_count)}",
        profile.describe_delays(),
        profile.describe_other_jobs(),
    )
    return "\n".join(filter(None, lines))
