"""Writes a measured step and its prediction in the Trace Event format, which Perfetto opens."""

from contextlib import suppress
from typing import Any

from soapstone.atomic_files import write_json
from soapstone.outputs.directory import OutputDirectory
from soapstone.planner.memory.fit import DoesNotFitError
from soapstone.planner.planning import simulate_plan
from soapstone.planner.report.timeline import build_predicted_trace
from soapstone.protocol.api import MeasuredStep
from soapstone.protocol.messages import TaskSpan, WaitSpan
from soapstone.spec.job import Job

TASK_THREAD_ID = 0
WAIT_THREAD_ID = 1

MAX_PREDICTED_TASK_COUNT = 20_000
"""A larger plan takes seconds to simulate, which is left to `soapstone plan --timeline`."""


def build_measured_trace(measured: MeasuredStep) -> dict[str, Any]:
    """Return the JSON object of a trace with one process for each node, as the predicted one has.

    The nodes' clocks are aligned at the end of the step's sum over all nodes.
    """
    origin = min(span.start_seconds for spans in measured.spans for span in spans)
    events: list[dict[str, Any]] = []
    for node, (name, spans) in enumerate(zip(measured.plan.nodes, measured.spans, strict=True)):
        events.append({"ph": "M", "name": "process_name", "pid": node, "args": {"name": name}})
        for span in spans:
            event = _build_event(span, origin, node, TASK_THREAD_ID)
            events.append(event | _describe_span(span, measured.step))
    for node, waits in enumerate(measured.wait_spans):
        for wait in waits:
            event = _build_event(wait, origin, node, WAIT_THREAD_ID)
            events.append(event | {"name": f"wait: {wait.reason}"})
    return {"traceEvents": events, "displayTimeUnit": "ms"}


def write_timelines(directory: OutputDirectory, job: Job, measured: MeasuredStep) -> None:
    """Write the measured step, and the simulated step of its plan unless that is very large."""
    write_json(directory.timeline_path, build_measured_trace(measured))
    plan = measured.plan
    path = directory.predicted_timeline_path
    path.unlink(missing_ok=True)
    task_count = plan.schedule.micro_batch_count * sum(
        (2 + stage.defer_weight_gradients) * stage.width for stage in plan.strategy.stages
    )
    if task_count <= MAX_PREDICTED_TASK_COUNT:
        with suppress(DoesNotFitError):  # A node has joined again with less free disk.
            write_json(path, build_predicted_trace(simulate_plan(job, measured.cluster, plan)))


def _build_event(
    span: TaskSpan | WaitSpan, origin: float, node: int, thread_id: int
) -> dict[str, Any]:
    start, stop = (round((t - origin) * 1e6) for t in (span.start_seconds, span.stop_seconds))
    return {"ph": "X", "pid": node, "tid": thread_id, "ts": start, "dur": stop - start}


def _describe_span(span: TaskSpan, step: int) -> dict[str, Any]:
    if (task := span.task) is None:
        return {"name": f"step {step}"}
    suffix = f" and {span.task_count - 1} more" if span.task_count > 1 else ""
    arguments = {"stage": task.stage, "micro_batch": task.micro_batch}
    return {
        "name": f"{task.phase.name.lower()} {task.micro_batch}{suffix}",
        "args": arguments | {"wait_seconds": span.wait_seconds},
    }
