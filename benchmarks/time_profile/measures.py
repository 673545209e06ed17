"""Computes the figures of the tables from the traces of a run."""

import math
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from statistics import median
from typing import NamedTuple

from benchmarks.time_profile.trace import Event

Traces = Mapping[str, Sequence[Event]]

TAIL_FRACTION = 0.9
WORKER_THREAD_USES = {
    "MainThread": "computing: executor and kernel threads",
    "kernel": "computing: executor and kernel threads",
    "mesh": "sending: the worker's sockets and encryption",
    "packer": "sending: packing gradients and weights",
    "unpacker": "sending: unpacking and adding them",
    "state-writer": "storing: the worker hashes, packs and sends",
    "state-stream": "storing: the worker hashes, packs and sends",
}
MACHINE_USES = {
    "agent": "storing: the agent and its store",
    "replayer": "storing: replay of the redo log",
    "iowait": "waiting: idle, with disk requests pending",
    "idle": "waiting: idle",
    "steal": "taken by the hypervisor",
}
OTHER_WORKER_USE = "the worker's other threads, and the zygote"
OUTSIDE_USE = "sending: outside the node (kernel, tunnels, this trace)"
BUSY_STATE = "not waiting"


class Phase(NamedTuple):
    """The Unix time at which each machine finished a phase."""

    times: dict[str, float]

    def get_time(self, fraction: float) -> float:
        """Return when `fraction` of the machines had finished."""
        return get_percentile(self.times.values(), fraction)

    def list_last_machines(self) -> list[str]:
        """Return the machines that finished after `TAIL_FRACTION` had, and at least the last."""
        names = sorted(self.times, key=self.times.__getitem__)
        return names[min(len(names) - 1, math.ceil(TAIL_FRACTION * len(names))) :]


def get_percentile(values: Iterable[float], fraction: float) -> float:
    """Return the percentile by nearest rank."""
    ordered = sorted(values)
    return ordered[max(1, math.ceil(fraction * len(ordered))) - 1]


def find_events(traces: Traces, name: str, generation: int = 0, step: int = 0) -> dict[str, Event]:
    """Return one such event of each machine that has any.

    With a `step`, it is the last, since a step may be repeated. Otherwise it is the first.
    """
    found: dict[str, Event] = {}
    for machine, events in traces.items():
        for event in reversed(events) if step else events:
            if event.name == name and (event.generation, event.step) == (generation, step):
                found[machine] = event
                break
    return found


def find_phase(traces: Traces, name: str, generation: int = 0, step: int = 0) -> Phase:
    events = find_events(traces, name, generation, step)
    return Phase({machine: event.time for machine, event in events.items()})


def sum_samples(events: Sequence[Event], name: str, start: float, stop: float) -> Counter[str]:
    """Return the part of the samples `name` between `start` and `stop`.

    A sample is spread evenly over the time since the previous one.
    """
    totals: Counter[str] = Counter()
    previous_time = None
    for event in events:
        if event.name != name:
            continue
        if previous_time is not None and event.time > max(start, previous_time):
            if previous_time >= stop:
                break
            overlap = min(stop, event.time) - max(start, previous_time)
            for key, seconds in event.values.items():
                totals[key] += seconds * overlap / (event.time - previous_time)
        previous_time = event.time
    return totals


def compute_core_shares(traces: Traces, start: float, stop: float) -> dict[str, float]:
    """Return the share of each use in the time of all cores between `start` and `stop`."""
    seconds: Counter[str] = Counter()
    for events in traces.values():
        machine = sum_samples(events, "machine", start, stop)
        for key, use in MACHINE_USES.items():
            seconds[use] += machine[key]
        seconds[OUTSIDE_USE] += 2 * machine["total"] - machine.total()
        seconds[OTHER_WORKER_USE] += machine["worker"]
        for thread, thread_seconds in sum_samples(events, "threads", start, stop).items():
            if use := WORKER_THREAD_USES.get(thread):
                seconds[use] += thread_seconds
                seconds[OTHER_WORKER_USE] -= thread_seconds
    total_seconds = seconds.total()
    return {use: value / total_seconds for use, value in seconds.items()} if total_seconds else {}


def sum_waits(events: Sequence[Event], start: float, stop: float) -> Counter[str]:
    """Return the seconds between `start` and `stop` that an executor waited, by reason."""
    totals: Counter[str] = Counter()
    for event in events:
        if event.name == "wait" and event.time > start:
            for reason, seconds in event.values.items():
                totals[reason] += max(0.0, min(stop, event.time) - max(start, event.time - seconds))
    return +totals


def compute_executor_shares(traces: Traces, start: float, stop: float) -> dict[str, float]:
    """Return the share of each wait's reason, and of `BUSY_STATE`, in the executors' time."""
    seconds = sum((sum_waits(events, start, stop) for events in traces.values()), Counter())
    shares = {reason: value / len(traces) / (stop - start) for reason, value in seconds.items()}
    return {BUSY_STATE: 1 - sum(shares.values())} | shares


def compute_delay_causes(
    traces: Traces, phase: Phase, works: Mapping[str, Event], start: float
) -> dict[str, float]:
    """Return the seconds by which the last machines of `phase` exceed the mean one, by cause.

    The phase follows all tasks of a step, which began at `start`. `works` are its barrier's events.
    More work is the cost model's work at the median speed. The rest of the tasks' time is that of a
    slower machine. The sum of the causes is the whole delay.
    """
    speed = median(
        work.values["gflop_per_core"] / work.values["task_seconds"]
        for work in works.values()
        if work.values["task_seconds"]
    )
    last_machines = phase.list_last_machines()
    causes: Counter[str] = Counter()
    for machine, time in phase.times.items():
        values = works[machine].values
        waits = sum_waits(traces[machine], start, time)
        parts = {f"waiting ({reason})": seconds for reason, seconds in waits.items()}
        parts["more work"] = values["gflop_per_core"] / speed
        parts["a slower machine"] = values["task_seconds"] - parts["more work"]
        parts["work outside tasks"] = time - start - sum(parts.values())
        weight = (machine in last_machines) / len(last_machines) - 1 / len(phase.times)
        for cause, seconds in parts.items():
            causes[cause] += weight * seconds
    return dict(causes.most_common())
