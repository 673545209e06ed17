"""The explanation of a plan, its rendering and its timeline."""

import json
from itertools import pairwise

import msgspec
import pytest
from rich.console import Console

from soapstone.planner.planning import find_plan, plan_job, simulate_plan
from soapstone.planner.report.explain import explain_plan
from soapstone.planner.report.rendering import render_explanation
from soapstone.planner.report.timeline import build_predicted_trace
from tests.support.planning import GIB, describe_cluster, describe_job


@pytest.fixture(scope="module")
def explained():
    job = describe_job(1024, 8)
    cluster = describe_cluster(4, memory_bytes=int(1.5 * GIB))
    plan = plan_job(job, cluster, "pipeline")
    return plan, explain_plan(simulate_plan(job, cluster, plan))


def test_the_figures_agree_with_the_plan(explained):
    plan, explanation = explained
    assert explanation.step_seconds == plan.predicted.step_seconds
    assert explanation.job_seconds == pytest.approx(100 * explanation.step_seconds)
    assert explanation.tokens_per_second == pytest.approx(24 * 256 / explanation.step_seconds)
    assert max(n.memory_bytes for n in explanation.nodes) == plan.predicted.peak_memory_bytes
    assert sum(s.parameter_count for s in explanation.stages) == explanation.parameter_count
    step_bytes = sum(n.disk_write_bytes_per_day for n in explanation.nodes) * (
        explanation.step_seconds / 86400
    )
    assert explanation.snapshot_interval == plan.snapshot_interval == 1
    assert step_bytes == pytest.approx(2 * 12 * explanation.parameter_count)
    assert 0 < explanation.busiest_link.utilization < 1


def test_the_time_fractions_show_the_pipeline_bubble(explained):
    fractions = explained[1].time_fractions
    assert all(value >= 0 for value in msgspec.structs.astuple(fractions))
    assert 1 / 25 < fractions.idle < 0.3  # At least three forward tasks, beside 24 micro-batches.
    assert 0.6 < fractions.useful < 1 - fractions.idle


def test_baselines_are_listed_with_those_that_do_not_fit(explained):
    plan, explanation = explained
    seconds = {baseline.name: baseline.step_seconds for baseline in explanation.baselines}
    assert seconds["data"] is None
    assert seconds["pipeline"] == plan.predicted.step_seconds
    console = Console(width=160, record=True)
    console.print(render_explanation(explanation))
    text = console.export_text()
    for expected in ("simulated", "does not fit", "embedding.tokens to ", "per node and day"):
        assert expected in text


def test_splits_are_named_by_their_dimensions():
    job = describe_job(layer_count=1)
    cluster = describe_cluster(2)
    plan = plan_job(job, cluster, "tensor")
    (stage,) = explain_plan(simulate_plan(job, cluster, plan)).stages
    assert (stage.splits["vocabulary in 2 parts"], stage.splits["heads in 2 parts"]) == (2, 4)
    assert "mlp.up" in stage.split_operators["intermediate features in 2 parts"]


def test_the_trace_has_each_task_once_without_overlap():
    simulated = find_plan(describe_job(), describe_cluster(3), "pipeline")
    events = json.loads(json.dumps(build_predicted_trace(simulated)))["traceEvents"]
    tasks = [event for event in events if "stage" in event.get("args", {})]
    distinct = {(task["name"], task["args"]["stage"]) for task in tasks}  # Slices share a name.
    assert len(distinct) == 2 * 3 * simulated.plan.schedule.micro_batch_count
    for node in range(3):
        spans = sorted((e["ts"], e["ts"] + e["dur"]) for e in tasks if e["pid"] == node)
        assert all(earlier[1] <= later[0] for earlier, later in pairwise(spans))
        assert spans[-1][1] <= simulated.simulation.step_seconds * 1e6
