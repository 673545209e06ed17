"""The simulated step in the Trace Event format, which Perfetto opens."""

from math import inf
from typing import Any

from soapstone.planner.planning import SimulatedPlan, pause_collector
from soapstone.planner.simulator.events import Span
from soapstone.planner.simulator.flows import FlowKind
from soapstone.planner.simulator.step import StepSimulator
from soapstone.spec.plan import Task

_TRACKS = {
    0: "executor",
    FlowKind.FETCH.value: "fetch weights",
    FlowKind.FLUSH.value: "flush gradients",
    FlowKind.STORE.value: "store state",
}


@pause_collector()
def build_predicted_trace(simulated: SimulatedPlan) -> dict[str, Any]:
    """Return the JSON object of a trace with one process for each node.

    A node has a track for its executor, and one for each kind of background work.
    """
    plan, problem, assembly, _ = simulated
    spans: list[Span] = []
    StepSimulator(problem, plan.strategy, plan.schedule, assembly.ownership, inf).run(spans)
    events: list[dict[str, Any]] = []
    for node, name in enumerate(plan.nodes):
        events.append({"ph": "M", "name": "process_name", "pid": node, "args": {"name": name}})
        events += [
            {"ph": "M", "name": "thread_name", "pid": node, "tid": number, "args": {"name": track}}
            for number, track in _TRACKS.items()
        ]
    for label, nodes, start_seconds, stop_seconds in spans:
        start = round(start_seconds * 1e6)
        event: dict[str, Any] = {"ph": "X", "ts": start, "dur": round(stop_seconds * 1e6) - start}
        if isinstance(label, Task):
            event |= {"tid": 0, "name": f"{label.phase.name.lower()} {label.micro_batch}"}
            event["args"] = {"stage": label.stage, "micro_batch": label.micro_batch}
        else:
            event |= {"tid": label.value, "name": _TRACKS[label]}
        events += [event | {"pid": node} for node in nodes]
    return {"traceEvents": events, "displayTimeUnit": "ms"}
