import time

import pytest

from soapstone.models.build import build_graph
from soapstone.outputs.timeline import build_measured_trace
from soapstone.planner.planning import plan_job
from soapstone.program.lowering import lower_strategy
from soapstone.protocol.api import MeasuredStep
from soapstone.protocol.waits import build_breakdown
from soapstone.runtime import executor, wait_log, work_meter
from soapstone.runtime.executor import TaskTiming
from soapstone.runtime.wait_log import Waits, WaitTiming
from soapstone.spec.plan import Phase, Split, Stage, Strategy, Task
from soapstone.spec.waits import WaitCause
from tests.runtime.test_scheduling import build_pipeline
from tests.support.engines import build_cluster, run_engines
from tests.support.jobs import build_tiny_job


@pytest.fixture
def meter(tmp_path):
    job = build_tiny_job(tmp_path)
    graph = build_graph(job)
    stage = Stage((Split(),) * len(graph.operators), ((0,),))
    lowering = lower_strategy(job, graph, Strategy((stage,), job.max_sample_tokens))
    return work_meter.WorkMeter(job, {0: lowering.templates[0][0]}, 1)


def test_a_running_step_reports_only_its_own_tasks(meter, monkeypatch):
    monkeypatch.setattr(work_meter, "MIN_PARTIAL_SECONDS", 0.0)
    start_time = time.monotonic()
    meter.start_step(start_time)
    earlier, own = (
        TaskTiming(Task(0, 0, Phase.FORWARD), start, start + 2, 0.5, 1.0, 1.0)
        for start in (start_time - 9, time.monotonic())
    )
    partial, _ = meter.measure_partial_step([earlier, own])
    whole = meter.measure_step(1, [own], Waits({}, []), start_time, own.stop_time)
    assert partial.busy_seconds == pytest.approx(1.5)
    assert partial.gflop_per_core == whole.gflop_per_core > 0
    assert meter.measure_partial_step([own]) == (None, 0.0)


def test_final_waits_are_the_drain_until_the_last_task_of_any_node(meter, tmp_path):
    reports = []
    for stop_time in (4.0, 9.0):
        task = TaskTiming(Task(0, 0, Phase.FORWARD), 1.0, stop_time, 0.0, 1.0, 1.0)
        timings = [
            WaitTiming(WaitCause.FILL, 0.0, 1.0, 1.0),
            WaitTiming(WaitCause.BARRIER, stop_time, 10.0, 10.0 - stop_time),
        ]
        waits = Waits({wait.cause: wait.seconds for wait in timings}, timings)
        reports.append(meter.measure_step(1, [task], waits, 0.0, 10.0))
    breakdown = build_breakdown(1, reports)
    mean_node = {name: seconds for name, seconds in breakdown.mean_node.items() if seconds}
    assert mean_node == {"tasks": 5.5, "fill": 1.0, "drain": 2.5, "barrier": 1.0}
    assert (breakdown.busiest_node["tasks"], breakdown.busiest_node["drain"]) == (8.0, 0.0)
    cluster = build_cluster(2)
    plan = plan_job(build_tiny_job(tmp_path), cluster, "data")
    trace = build_measured_trace(MeasuredStep(1, plan, cluster, [work.spans for work in reports]))
    events = [(e["name"], e["dur"] / 1e6) for e in trace["traceEvents"] if e.get("tid")]
    assert events[:3] == [("wait: fill", 1), ("wait: drain", 5), ("wait: barrier", 1)]
    assert events[3:] == [("wait: fill", 1), ("wait: barrier", 1)]


def test_a_step_with_many_tasks_keeps_few_timings_and_all_work(tmp_path, monkeypatch):
    job = build_tiny_job(tmp_path, last_step=1, global_batch_size=24)
    plan = build_pipeline(job, 1, 2)

    def measure_work():
        engines = {}
        run_engines(job, plan, before_step=lambda index, engine, _: engines.update({index: engine}))
        return engines[0].work

    expected = measure_work()
    monkeypatch.setattr(executor, "MAX_TIMING_COUNT", 1)
    monkeypatch.setattr(wait_log, "MAX_WAIT_COUNT", 2)
    work = measure_work()
    assert len(work.spans) <= 1 + len(Phase) + 2 < len(expected.spans)
    assert work.gflop_per_core == pytest.approx(expected.gflop_per_core)
    assert work.busy_seconds + sum(work.wait_seconds.values()) <= work.step_seconds
