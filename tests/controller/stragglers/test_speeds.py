from math import log
from random import Random
from statistics import median

import pytest
from msgspec.structs import replace

from soapstone.controller.nodes.calibration import IDLE_HOST_CORES
from soapstone.controller.nodes.speeds import SpeedSampler, SpeedTracker
from soapstone.protocol.messages import StepStored, StepWork
from soapstone.protocol.speed import Speed
from tests.support.planning import describe_cluster

NODES = {node.name: node for node in describe_cluster(6).nodes}
STORED_BYTES = 10**9


def sample_stores(get_seconds, partner_indices=(1, 2, 3, 4, 5, 0), receive_rates=(0,) * 6):
    """Return the speeds after a 10 s step in which each node also writes to its partner."""
    names = list(NODES)
    sampler = SpeedSampler()
    partners = [names[index] for index in partner_indices]
    reports = {
        name: StepStored(
            job_id="job",
            generation=1,
            metrics=None,
            partial_digest="",
            holders=(name, partner),
            work=StepWork(5.0, 500.0),
            stored_bytes=STORED_BYTES,
            store_seconds={holder: get_seconds(name, holder) for holder in (name, partner)},
            receive_rate=rate,
        )
        for name, partner, rate in zip(names, partners, receive_rates, strict=True)
    }
    sampler.add_step(reports, 10.0)
    return {
        n: speed
        for n, speed in sampler.compute_sample(NODES, SpeedTracker()).items()
        if speed != Speed()
    }


def test_a_slow_disk_is_not_blamed_on_links_or_on_its_writers():
    speeds = sample_stores(lambda _, holder: 10.0 if holder == "node2" else 1.0)
    assert list(speeds) == ["node2"]
    assert speeds["node2"].get_departure(Speed(disk=0.1)) == pytest.approx(1)


def test_a_slow_link_is_blamed_on_the_node_that_all_slow_writes_share():
    speeds = sample_stores(lambda *ends: 8.2 if ends.count("node2") == 1 else 1.0)
    assert list(speeds) == ["node2"]
    assert speeds["node2"].get_departure(Speed(link=0.1)) == pytest.approx(1)


def test_the_receive_rates_show_which_of_two_partners_has_the_slow_link():
    rates = [1.2e8 if name == "node2" else 1e9 for name in NODES]
    speeds = sample_stores(
        lambda *ends: 8.2 if ends.count("node2") == 1 else 1.0, (1, 0, 3, 2, 5, 4), rates
    )
    assert list(speeds) == ["node2"]


def test_store_delays_that_are_short_beside_the_step_are_ignored():
    assert sample_stores(lambda _, holder: 2.0 if holder == "node2" else 0.01) == {}


def test_the_recent_speed_jumps_at_once_and_the_lasting_one_after_three_samples():
    tracker = SpeedTracker()
    speeds = []
    for cpu in [1, 1, 1, 1, 1, 0.3, 0.3, 0.3]:
        tracker.add_sample({"a": Speed(cpu)}, ["a"], 0.0)
        speeds.append((tracker.get_recent(["a"])["a"].cpu, tracker.get_lasting(["a"]).get("a")))
    assert [recent for recent, _ in speeds] == pytest.approx([1] * 5 + [0.3] * 3)
    assert [lasting for _, lasting in speeds] == [None] * 2 + [Speed()] * 5 + [Speed(0.3)]


def sample_work(tracker, work_by_name, nodes=NODES):
    """Add a 10 s step in which the other nodes compute at their profiles' rate."""
    sampler = SpeedSampler()
    fields = {"metrics": None, "partial_digest": "", "holders": ()}
    reports = {
        name: StepStored(
            job_id="job", generation=1, work=work_by_name.get(name, StepWork(5.0, 500.0)), **fields
        )
        for name in NODES
    }
    sampler.add_step(reports, 10.0)
    tracker.add_sample(sampler.compute_sample(nodes, tracker), NODES, 0.0)
    speeds = tracker.apply_calibration(tracker.get_recent(NODES), [*NODES, "unmeasured"])
    return {name: speed.scale_node(NODES["node0"]) for name, speed in speeds.items()}


def get_gb(network_seconds):
    return network_seconds / NODES["node0"].network_cpu_seconds_per_gb


def test_only_preemption_that_communication_cannot_explain_lowers_a_speed():
    communicating = StepWork(6.0, 300.0, preempted_seconds=3.0, network_gb=get_gb(3.0))
    disturbed = StepWork(9.0, 300.0, preempted_seconds=6.0)
    tracker = SpeedTracker()
    sample_work(tracker, {"node0": communicating, "node1": disturbed})
    speeds = tracker.get_recent(NODES)
    assert (speeds["node0"].cpu, speeds["node1"].cpu) == pytest.approx((1, 1 / 3))


def test_a_common_error_scales_every_node_and_makes_no_straggler():
    tracker = SpeedTracker()
    nodes = sample_work(tracker, dict.fromkeys(NODES, StepWork(10.0, 500.0)))
    assert set(tracker.get_recent(NODES).values()) == {Speed()}
    assert [node.gflops_per_core for node in nodes.values()] == pytest.approx([50.0] * 7)


def test_the_speeds_of_a_job_on_part_of_the_cluster_do_not_drift():
    tracker = SpeedTracker()
    nodes = NODES | {"idle": NODES["node0"]}
    random = Random(0)
    for _ in range(300):
        works = {name: StepWork(5.0 * random.lognormvariate(0, 0.3), 500.0) for name in NODES}
        sample_work(tracker, works, nodes)
    assert 0.8 < median(speed.cpu for speed in tracker.get_recent(NODES).values()) < 1.2


def test_a_step_of_mostly_traffic_calibrates_each_hosts_cost_and_no_compute_rate():
    work = StepWork(1.0, 10.0, preempted_seconds=0.5, network_gb=get_gb(3.0))
    work_by_name = {
        name: replace(work, host_seconds=3.0 * ratio + 10.0 * IDLE_HOST_CORES)
        for name, ratio in zip(NODES, [0.81, 1, 1, 1.21, 1.96, 2.8], strict=True)
    }
    nodes = sample_work(SpeedTracker(), work_by_name)
    assert nodes["node3"].gflops_per_core == NODES["node3"].gflops_per_core
    # The profile counts as a third of a sample, and the last host is running another program.
    factors = [get_gb(1.0) * nodes[name].network_cpu_seconds_per_gb for name in NODES]
    assert factors == pytest.approx([0.81**0.75, 1, 1, 1.21**0.75, 1.96**0.75, 1])


def test_one_step_replaces_a_cost_per_byte_that_was_measured_under_load():
    host_seconds = 3.0 + 10.0 * IDLE_HOST_CORES
    work = StepWork(1.0, 10.0, network_gb=get_gb(9.0), host_seconds=host_seconds)
    node = sample_work(SpeedTracker(), dict.fromkeys(NODES, work))["node0"]
    assert get_gb(9.0) * node.network_cpu_seconds_per_gb == pytest.approx(3.0)


def test_the_slow_traffic_of_slow_cores_is_charged_once():
    idle_seconds = 10.0 * IDLE_HOST_CORES
    work = StepWork(6.0, 200.0, preempted_seconds=2.0, network_gb=get_gb(3.0))
    slow = replace(work, busy_seconds=9.0, gflop_per_core=70.0, preempted_seconds=5.0)
    works = dict.fromkeys(NODES, replace(work, host_seconds=3.0 + idle_seconds))
    works["node1"] = replace(slow, host_seconds=6.0 + idle_seconds)
    node = sample_work(SpeedTracker(), works)["node1"]
    assert node.gflops_per_core == pytest.approx(70.0 / 4.0)
    assert get_gb(3.0) * node.network_cpu_seconds_per_gb == pytest.approx(6.0, rel=0.01)


def test_the_deviation_is_that_of_each_sample_from_the_estimate_before_it():
    tracker = SpeedTracker()
    sample_work(tracker, {})
    nodes = sample_work(tracker, dict.fromkeys(["node0", "node1"], StepWork(6.0, 500.0)))
    assert nodes["node2"].speed_deviation == pytest.approx(log(1.2) * (2 / 6) ** 0.5)


def test_a_straggler_and_its_recovery_show_when_traffic_hides_the_other_nodes_rates():
    tracker = SpeedTracker()
    communicating = dict.fromkeys(NODES, StepWork(1.0, 100.0, background_seconds=1.0))
    paused = StepWork(10.0, 100.0, preempted_seconds=9.0, background_seconds=1.0)
    nodes = sample_work(tracker, communicating | {"node1": paused})
    assert [nodes[n].gflops_per_core for n in ("node0", "node1")] == pytest.approx([100, 20])
    assert sample_work(tracker, communicating)["node1"].gflops_per_core == pytest.approx(100)


@pytest.mark.parametrize(("gflop", "expected"), [(100.0, 4.0), (50.0, 2.0), (300.0, 4.0)])
def test_a_node_that_joined_slow_recovers_although_traffic_hides_its_rate(gflop, expected):
    tracker = SpeedTracker()
    nodes = NODES | {"node1": replace(NODES["node1"], gflops_per_core=25.0)}
    sample_work(tracker, {"node1": StepWork(1.0, gflop, background_seconds=3.0)}, nodes)
    assert tracker.get_recent(NODES)["node1"].cpu == pytest.approx(expected)


def test_plans_rely_on_a_speed_above_one_only_while_it_lasts():
    tracker = SpeedTracker()
    speeds = []
    for cpu in [1.3, 1.3, 1.3, 1.0, 1.3]:
        tracker.add_sample({"a": Speed(cpu)}, ["a"], 0.0)
        speeds.append(tracker.discount_speeds(tracker.get_recent(["a"]))["a"].cpu)
    assert speeds == pytest.approx([1, 1, 1.3, 1, 1])
