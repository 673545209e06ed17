"""The corrected prediction of a running plan, with the real planner's answers."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from soapstone.controller.job.forecast import StepForecast, TracedStep
from soapstone.controller.nodes.speeds import scale_cluster
from soapstone.controller.planning.planner_process import answer_request, outline_plan
from soapstone.planner.planning import find_plan, predict_running_step
from soapstone.planner.simulator.step import count_gradient_bytes
from soapstone.protocol.api import Planning, Specification
from soapstone.protocol.encoding import compress_value
from soapstone.protocol.messages import StepWork
from soapstone.protocol.speed import Calibration, Speed
from tests.support.planning import describe_cluster, describe_job

JOB = describe_job(batch_size=8)
CLUSTER = describe_cluster(4, network_cpu_seconds_per_gb=24.0, gflops_per_core=20.0)
SPEEDS = {node.name: Speed(calibration=Calibration(network_cpu=1 / 3)) for node in CLUSTER.nodes}


@pytest.fixture(scope="module")
def simulated():
    return find_plan(JOB, CLUSTER, "data")


def observe_step(simulated, step_seconds, gradient_ratios=(1.0,), step=2):
    """Return a forecast that has seen a step for each of `gradient_ratios`, and the outline."""
    desired = SimpleNamespace(specification_id="id", last_step=JOB.last_step)
    blobs = {"id": compress_value(Specification(JOB, Planning("data")))}
    requests = []
    forecast = StepForecast(
        SimpleNamespace(
            job_id="job",
            writer=SimpleNamespace(desired=desired, blobs=blobs),
            environment=SimpleNamespace(request_plan=requests.append),
        )
    )
    outline = outline_plan(JOB, simulated.plan)
    for gradient_ratio in gradient_ratios:
        byte_count = (
            gradient_ratio * count_gradient_bytes(simulated.problem, simulated.assembly) / 4
        )
        work = StepWork(step_seconds=step_seconds, sent_bytes={"GradientData": int(byte_count)})
        reports = {node.name: SimpleNamespace(work=work) for node in CLUSTER.nodes}
        stored = SimpleNamespace(metrics=SimpleNamespace(step=step), reports=reports)
        plan = SimpleNamespace(outline=outline)
        forecast.request_correction(TracedStep(stored, plan, CLUSTER, SPEEDS))
    for request in requests:
        forecast.handle_answer(request, answer_request(request))
    return forecast, outline


def test_a_wrong_prediction_is_simulated_again_with_measured_costs_and_bytes(simulated):
    forecast, outline = observe_step(simulated, 2.0, gradient_ratios=[0.5])
    assert forecast.correct_cluster(CLUSTER).gradient_size_ratio == pytest.approx(0.5)
    measured = scale_cluster(CLUSTER, SPEEDS)
    expected, full_seconds = (
        predict_running_step(JOB, replace(measured, gradient_size_ratio=ratio), simulated.plan)
        for ratio in (0.5, 1.0)
    )
    assert forecast.get_step_seconds(outline) == pytest.approx(expected)
    assert expected < 0.95 * full_seconds < 0.8 * outline.step_seconds
    assert forecast.get_step_seconds(replace(outline, plan=b"other")) == outline.step_seconds


def test_a_large_correction_calls_for_one_search(simulated):
    forecast, outline = observe_step(simulated, 2.0)
    assert forecast.is_mispredicted(outline)
    forecast.record_search(outline)
    assert not forecast.is_mispredicted(outline)


def test_shrinking_gradients_are_expected_to_shrink_further(simulated):
    forecast, _ = observe_step(simulated, 2.0, gradient_ratios=[1.0, 0.8])
    assert forecast.correct_cluster(CLUSTER).gradient_size_ratio == pytest.approx(0.684, abs=1e-3)


def test_a_repeated_exchange_leaves_the_gradient_size_ratio(simulated):
    forecast, _ = observe_step(simulated, 2.0, gradient_ratios=[2.0])
    assert forecast.correct_cluster(CLUSTER) == CLUSTER


def test_short_and_last_steps_need_no_simulation(simulated):
    predicted_seconds = simulated.plan.predicted.step_seconds
    for seconds, step in [(1.0, 2), (2.0, JOB.last_step)]:
        forecast, outline = observe_step(simulated, seconds, step=step)
        assert forecast.get_step_seconds(outline) == predicted_seconds
