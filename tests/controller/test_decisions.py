"""Allocation, retention, job identity and the start of a term."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from soapstone.controller.nodes.disk_account import DiskAccount, DiskDemand
from soapstone.controller.nodes.membership import Membership
from soapstone.controller.queue.claims import Demand
from soapstone.controller.queue.scheduler import Scheduler
from soapstone.controller.replication import retention
from soapstone.controller.timeouts import Timeouts
from soapstone.protocol.messages import Heartbeat, Join
from soapstone.protocol.registry import Registry
from soapstone.protocol.versions import VERSIONS
from soapstone.spec import checkpoint_steps
from soapstone.spec.fingerprint import compute_job_fingerprint
from soapstone.spec.job import Checkpoint, InputFile, Resources
from tests.support.simulation.training import build_job
from tests.support.simulation.world import build_node


def allocate_names(*demands):
    grants = Scheduler(Registry()).schedule_jobs(demands, list("abcde"), Registry(), 0.0)
    return ["".join(sorted(grants[demand.job_id].available)) for demand in demands]


def test_one_users_jobs_are_first_come_first_served():
    assert allocate_names(Demand("1", Resources()), Demand("2", Resources())) == ["abcde", ""]
    assert allocate_names(
        Demand("1", Resources(max_nodes=2)),
        Demand("2", Resources(min_nodes=4)),
        Demand("3", Resources()),
    ) == ["ab", "", "cde"]


def test_allocation_avoids_moving_jobs():
    running = Demand("2", Resources(max_nodes=2), frozenset("ab"), is_running=True)
    recovering = Demand("1", Resources(max_nodes=3), frozenset("ez"))
    assert allocate_names(recovering, running) == ["cde", "ab"]


def test_nodes_that_a_plan_leaves_idle_go_to_the_next_job():
    running = Demand("1", Resources(), frozenset("bd"), is_running=True, declined_count=5)
    assert allocate_names(running) == ["abcde"]
    assert allocate_names(running, Demand("2", Resources())) == ["bd", "ace"]


def list_kept_steps(job, disk_limit_step):
    pins = ()
    interval = checkpoint_steps.get_kept_interval(job)
    for step in range(interval, job.last_step, interval):
        stored = SimpleNamespace(step=step)
        pins = retention.keep_checkpoint(job, pins, stored, has_disk=step <= disk_limit_step)
    return [pin.stored.step for pin in pins]


def test_default_checkpoints_are_spaced_and_stay_within_the_disk():
    assert list_kept_steps(build_job(100), 100) == []
    assert list_kept_steps(build_job(1000), 1000) == [250, 500, 750]
    assert list_kept_steps(build_job(1000), 250) == [750]
    assert list_kept_steps(build_job(1000), 0) == []
    assert list_kept_steps(build_job(1000, checkpoint=Checkpoint(keep_latest=0)), 1000) == []
    assert list_kept_steps(build_job(9, checkpoint=Checkpoint(2, 3)), 0) == [4, 6, 8]


@pytest.mark.parametrize(
    ("loopback", "device_numbers", "is_shared"),
    [(False, (1, 1, 1, 1), False), (True, (1, 1, 1, 1), True), (True, (1, 2, 3, 4), False)],
)
def test_nodes_on_one_file_system_share_their_free_disk(loopback, device_numbers, is_shared):
    clock = SimpleNamespace(get_time=float, get_unix_time=float)
    membership = Membership(clock, Timeouts())
    for name, number in zip("abcd", device_numbers, strict=True):
        node = replace(build_node(name), loopback=loopback)
        join = Join(versions=VERSIONS, node=node, disk_id=name, store_address=("", 0))
        membership.add_member(replace(join, free_disk_bytes=200, device_number=number))
    disks = DiskAccount(clock, Timeouts(), membership)
    needed_bytes = disks.sum_by_disk(dict.fromkeys("abcd", 150))
    assert disks.count_missing_bytes("job", needed_bytes).total() == 400 * is_shared


@pytest.mark.parametrize(("total_bytes", "expected_bytes"), [(1300, 350), (400, 300)])
def test_the_survivors_on_a_divided_disk_may_use_half_of_a_lost_share(total_bytes, expected_bytes):
    membership = Membership(SimpleNamespace(get_time=float, get_unix_time=float), Timeouts())
    nodes = [replace(build_node(name), loopback=True, disk_bytes=300) for name in "abcd"]
    joins = [Join(versions=VERSIONS, node=n, disk_id=n.name, store_address=("", 0)) for n in nodes]
    heartbeat = Heartbeat(disk_bytes=300, total_disk_bytes=total_bytes)
    for join in joins:
        membership.add_member(join)
        membership.record_heartbeat(join.node.name, heartbeat)
    membership.remove_member("d")
    membership.record_heartbeat("a", heartbeat)
    assert [node.disk_bytes for node in membership.list_usable()] == [expected_bytes] * 3
    membership.add_member(joins[-1])
    assert [node.disk_bytes for node in membership.list_usable()] == [300] * 4


def test_the_job_hash_ignores_locations_but_not_content():
    def hash_with_weights(url, fingerprint, **overrides):
        job = build_job(**overrides)
        model = replace(job.model, weights=(InputFile(url, 1, fingerprint),))
        return compute_job_fingerprint(replace(job, model=model))

    expected = hash_with_weights("/a", "x")
    assert hash_with_weights("/b", "x", name="other", resources=Resources(2)) == expected
    assert hash_with_weights("/a", "y") != expected
    assert hash_with_weights("/a", "x", last_step=9) != expected


def measure_start_seconds(join_times, **options):
    """Return when a controller that knows four nodes starts its jobs."""
    clock = SimpleNamespace(now=0.0, get_time=lambda: clock.now, get_unix_time=float)
    nodes = [build_node(name) for name in "abcd"]
    membership = Membership(clock, Timeouts(), nodes, **options)
    while True:
        for node, time in zip(nodes, join_times, strict=False):
            if time == clock.now:
                join = Join(versions=VERSIONS, node=node, disk_id="", store_address=("", 1))
                membership.add_member(join)
        if membership.has_started():
            return clock.now
        clock.now += 0.5


def test_a_cold_start_waits_for_slow_nodes_and_a_failover_does_not_wait_for_dead_ones():
    assert measure_start_seconds([30, 33, 36, 39], expected_node_count=4) == 39
    assert measure_start_seconds([30, 30, 30], expected_node_count=4) == 35
    assert measure_start_seconds([], expected_node_count=4) == 120
    assert measure_start_seconds([0.5] * 4, expected_node_count=4, is_failover=True) == 0.5
    assert measure_start_seconds([0.5] * 3, expected_node_count=4, is_failover=True) == 1.5
    assert measure_start_seconds([0.5]) == 5


@pytest.mark.parametrize(("share_bytes", "free_bytes"), [(10, 1000), (1000, 10), (1000, 0)])
def test_a_joined_node_has_the_free_space_of_its_disk_not_its_share(share_bytes, free_bytes):
    membership = Membership(SimpleNamespace(get_time=float, get_unix_time=float), Timeouts())
    node = replace(build_node("a"), disk_bytes=share_bytes)
    join = Join(versions=VERSIONS, node=node, disk_id="", store_address=("", 1))
    membership.add_member(replace(join, free_disk_bytes=free_bytes))
    demand = DiskDemand("job", unwritten_bytes=100, has_started=False, has_nodes=True)
    disks = DiskAccount(SimpleNamespace(get_time=float), Timeouts(), membership)
    shortages = disks.admit_jobs([demand])
    assert ("job" in shortages) == (free_bytes < 100)


def test_an_exclusion_doubles_when_the_node_fails_again():
    clock = SimpleNamespace(now=0.0, get_time=lambda: clock.now, get_unix_time=float)
    membership = Membership(clock, Timeouts(exclusion_seconds=10))
    node = build_node("a")
    membership.add_member(Join(versions=VERSIONS, node=node, disk_id="", store_address=("", 1)))
    durations = []
    for pause_seconds in (0, 0, 0, 1000):
        clock.now = started_at = clock.now + pause_seconds
        membership.exclude("a", "reason")
        while not membership.list_usable():
            clock.now += 1
            membership.end_exclusions()
        durations.append(clock.now - started_at)
    assert durations == [10, 20, 40, 10]


@pytest.mark.parametrize("departure_time", [1, 7, 60])
def test_repairs_wait_for_the_first_node_that_leaves(departure_time):
    clock = SimpleNamespace(now=0.0, get_time=lambda: clock.now, get_unix_time=float)
    membership = Membership(clock, Timeouts(repair_seconds=5))
    node = build_node("a")
    membership.add_member(Join(versions=VERSIONS, node=node, disk_id="", store_address=("", 1)))
    clock.now = departure_time
    membership.remove_member("a")
    clock.now += 5
    assert membership.is_awaiting_return()
    clock.now += 1
    assert not membership.is_awaiting_return()
