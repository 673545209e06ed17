"""The simulated step in the Trace Event format, which Perfetto opens."""

from typing import Any

from soapstone.planner.planning import SimulatedPlan
from soapstone.spec.plan import Task

_EXECUTOR = "executor"


def build_predicted_trace(simulated: SimulatedPlan) -> dict[str, Any]:
    """Return the JSON object of a trace with one process for each node.

    A node has a track for its executor, and one for each kind of background work.
    """
    plan = simulated.plan
    simulation = simulated.simulation
    starts, ends = simulation.timeline
    spans = [(_EXECUTOR, span) for span in simulation.executor_spans]
    spans += [(str(span.label), span) for span in simulation.background_spans]
    tracks = {name: number for number, name in enumerate(dict.fromkeys(name for name, _ in spans))}
    events: list[dict[str, Any]] = []
    for node, name in enumerate(plan.nodes):
        events.append({"ph": "M", "name": "process_name", "pid": node, "args": {"name": name}})
        events += [
            {"ph": "M", "name": "thread_name", "pid": node, "tid": number, "args": {"name": track}}
            for track, number in tracks.items()
        ]
    for track, (label, nodes, first, last) in spans:
        start = round(starts[first] * 1e6)
        end = round(ends[last] * 1e6)
        event = {"ph": "X", "tid": tracks[track], "ts": start, "dur": end - start, "name": label}
        if isinstance(label, Task):
            event["name"] = f"{label.phase.name.lower()} {label.micro_batch}"
            event["args"] = {"stage": label.stage, "micro_batch": label.micro_batch}
        events += [event | {"pid": node} for node in nodes]
    return {"traceEvents": events, "displayTimeUnit": "ms"}
