"""The account of a step's time, and the cause that `status` names for a slow one."""

import pytest
from msgspec.structs import replace

from soapstone.controller.job.run import StoredStep
from soapstone.controller.job.step_profile import build_step_profile
from soapstone.controller.stragglers.delays import DelayMeter
from soapstone.protocol.messages import StepStored, StepWork
from soapstone.protocol.speed import Speed
from soapstone.spec.metrics import StepMetrics
from soapstone.spec.precision import Precision
from soapstone.spec.waits import WaitReason
from tests.support.planning import describe_cluster

NODES = {n.name: replace(n, cores=2, gflops_per_core=100.0) for n in describe_cluster(6).nodes}
PARTNERS = dict(zip(NODES, [*list(NODES)[1:], "node0"], strict=True))
PREDICTED_SECONDS = 10.0


def build_reports(step_seconds, wait_reason=WaitReason.FILL):
    """Return reports of nodes that compute for 8 s at their planned speed, and otherwise wait."""
    work = StepWork(
        8.0,
        800.0,
        step_seconds=step_seconds,
        model_gflop=1200.0,
        wait_seconds={wait_reason: step_seconds - 8.0},
        sent_bytes={"WeightData": 10**8},
    )
    return {
        name: StepStored(
            job_id="job",
            generation=1,
            metrics=None,
            partial_digest="",
            holders=(name, partner),
            work=work,
            stored_bytes=10**8,
            store_seconds={name: 1.0, partner: 1.0},
            disk_seconds={name: 1.0, partner: 1.0},
        )
        for name, partner in PARTNERS.items()
    }


def replace_work(reports, name, **fields):
    reports[name] = replace(reports[name], work=replace(reports[name].work, **fields))


def profile_step(reports, speeds=None, precision=Precision.FLOAT32, nodes=NODES):
    metrics = StepMetrics(step=7, loss=1.0, gradient_norm=1.0, learning_rate=1.0, target_tokens=1)
    step = StoredStep(metrics, "", 1.0, reports)
    seconds = max(report.work.step_seconds for report in reports.values())
    delays = DelayMeter().measure_step(reports, seconds, nodes, {})
    return build_step_profile(step, nodes, speeds or {}, PREDICTED_SECONDS, precision, delays)


def test_a_step_near_its_prediction_has_figures_and_no_slowdown():
    profile = profile_step(build_reports(10.0))
    assert profile.describe() == "step 7 took 10s at 60% of the cores' peak, predicted 10s"
    assert profile.sent_bytes == {"WeightData": 6 * 10**8, "StoredState": 6 * 10**8}
    assert profile.task_seconds + sum(profile.wait_seconds.values()) == pytest.approx(10.0)


def test_the_peak_is_that_of_the_precision():
    nodes = {name: replace(node, bfloat16_speedup=2.0) for name, node in NODES.items()}
    profile = profile_step(build_reports(10.0), precision=Precision.BFLOAT16, nodes=nodes)
    assert profile.peak_fraction == pytest.approx(0.3)


def test_validation_is_no_slowdown():
    assert profile_step(build_reports(30.0, WaitReason.VALIDATION)).slowdown is None


def test_a_slow_node_is_named_unless_the_plan_expected_it():
    reports = build_reports(22.0, WaitReason.DOWNSTREAM)
    replace_work(reports, "node3", busy_seconds=20.0, wait_seconds={})
    assert profile_step(reports).slowdown == "node3 computes at 40% of its planned speed"
    assert profile_step(reports, {"node3": Speed(0.4)}).slowdown == (
        "nodes wait 11.7s for later stages, and node3 computes longest, for 20s"
    )


def test_a_node_at_its_planned_speed_is_not_named_if_the_others_are_faster():
    reports = build_reports(13.0)
    for name in list(reports)[1:]:
        replace_work(reports, name, busy_seconds=4.0)
    assert profile_step(reports).slowdown.startswith("nodes wait 5s for their first input")


def test_no_node_is_named_if_all_are_slow():
    reports = build_reports(18.0)
    for name in reports:
        replace_work(reports, name, busy_seconds=16.0)
    assert profile_step(reports).slowdown.startswith("most nodes compute at 50% ")


@pytest.mark.parametrize(
    ("wait_reason", "expected"),
    [
        (WaitReason.COMMIT, "the disk writes of node3 take 20s instead of 1s"),
        (WaitReason.SAMPLES, "nodes wait 12s for reads of the token files"),
    ],
)
def test_a_slow_disk_is_named_if_nodes_wait_for_commits(wait_reason, expected):
    reports = build_reports(20.0, wait_reason)
    for name in ("node2", "node3"):
        reports[name].store_seconds["node3"] = reports[name].disk_seconds["node3"] = 20.0
    assert profile_step(reports).slowdown.startswith(expected)


def test_a_slow_link_is_named():
    reports = build_reports(20.0, WaitReason.TRANSFER)
    reports["node2"].store_seconds["node3"] = reports["node3"].store_seconds["node4"] = 11.0
    assert profile_step(reports).slowdown == "the link of node3 carries less than 10 MB/s"


def test_a_slow_link_that_delays_no_write_is_named():
    reports = {
        name: replace(
            report, received_bytes=3 * 10**8, receive_rate=3e7 if name == "node3" else 2e8
        )
        for name, report in build_reports(12.0, WaitReason.TRANSFER).items()
    }
    replace_work(reports, "node1", busy_seconds=8.5)
    assert profile_step(reports).slowdown == "the link of node3 carries 30 MB/s"


def test_a_wait_at_the_barrier_is_drain_while_another_node_has_tasks():
    reports = build_reports(12.0, WaitReason.GRADIENTS)
    for name in reports:
        replace_work(reports, name, tail_seconds=4.0)
    replace_work(reports, "node0", tail_seconds=1.0, wait_seconds={WaitReason.GRADIENTS: 1.0})
    assert profile_step(reports).wait_seconds == pytest.approx({"drain": 2.5, "gradients": 1.0})
