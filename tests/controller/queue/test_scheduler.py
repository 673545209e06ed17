"""The queue policy, on modelled jobs with steps of 8 node-seconds and starts of 1 s."""

import pytest

from soapstone.controller.queue.aging import OVERDUE_QUANTA
from soapstone.controller.queue.claims import Demand, compute_quantum
from soapstone.controller.queue.forecast import iterate_starts
from soapstone.controller.queue.scheduler import Scheduler
from soapstone.protocol.registry import Account, Limits, Registry, Reservation
from soapstone.protocol.usage import (
    HALF_LIFE_SECONDS,
    Usage,
    charge_usage,
    compute_fair_shares,
)
from soapstone.spec.job import Resources
from tests.support.queue_model import add_job, build_model, run_model


def test_usage_halves_in_a_half_life_and_small_demands_leave_their_share_to_others():
    usages = charge_usage({"a": Usage(8, 8, -4)}, {}, {}, HALF_LIFE_SECONDS)
    assert (usages["a"].total, usages["a"].decayed, usages["a"].excess) == pytest.approx((8, 4, -2))
    assert compute_fair_shares({"a": 100, "b": 1, "c": 9}, 10) == {"a": 4.5, "b": 1, "c": 4.5}


@pytest.mark.parametrize(
    "shapes",
    [
        {"a": [(1, None)], "b": [(1, 1)] * 30, "c": [(2, 4)] * 5},
        {"a": [(8, 8)], "b": [(1, 1)] * 30, "c": [(1, None)]},
        {f"user{index}": [(1, 2)] * 2 for index in range(20)},
    ],
)
def test_backlogged_users_get_equal_shares_whatever_their_jobs(shapes):
    model = build_model(8)
    jobs = [add_job(model, user, *shape) for user in shapes for shape in shapes[user]]
    shares = run_model(model, 10_000)
    assert shares.total() > 0.9 * 8
    assert list(shares.values()) == pytest.approx([shares.total() / len(shapes)] * len(shapes), 0.1)
    assert sum(job.start_count for job in jobs) < 8 * 10_000 / 50


def test_using_idle_nodes_costs_nothing_later():
    model = build_model(8)
    add_job(model, "a")
    run_model(model, 2000)
    add_job(model, "b")
    assert run_model(model, 2000) == pytest.approx({"a": 4, "b": 4}, rel=0.1)


def test_a_light_users_job_starts_at_the_next_commit_of_a_protected_job():
    model = build_model(4)
    heavy = add_job(model, "heavy")
    run_model(model, 3.5)
    light = add_job(model, "light", 1, 1)
    run_model(model, 5)
    assert (light.started_at, len(heavy.nodes), heavy.start_count) == (5.0, 3, 2)


def test_light_users_jobs_do_not_keep_displacing_each_other():
    model = build_model(2, usages={"heavy": Usage(1e6, 1e6, -1e3)})
    add_job(model, "heavy", 1, 1)
    jobs = [add_job(model, f"light{index}", 1, 1, step_count=1) for index in range(6)]
    run_model(model, 100)
    assert [(job.step_count, job.start_count) for job in jobs] == [(0, 1)] * 6


def test_priority_preempts_only_the_same_users_jobs():
    model = build_model(4)
    other = add_job(model, "b", 2, 2)
    low = add_job(model, "a", 2, 2)
    run_model(model, 2)
    high = add_job(model, "a", 2, 2, priority=5)
    run_model(model, 500)
    assert (high.started_at, len(low.nodes), other.start_count) == (5.0, 0, 1)


def test_a_backfilled_job_yields_to_the_job_that_it_overtook():
    model = build_model(4)
    add_job(model, "a", 2, 2, step_count=100)
    large = add_job(model, "a", 4, 4)
    small = add_job(model, "a", 1, 2)
    run_model(model, 410)
    # The first job ends at 401 s, and the small one's next commit is at 405 s.
    assert (small.started_at, large.started_at, len(small.nodes)) == (0.0, 405.0, 0)


def test_a_stream_of_short_jobs_does_not_starve_a_large_one():
    model = build_model(4)
    for index in range(400):
        add_job(model, "a", 1, 1, step_count=2 + index % 5)
    run_model(model, 20)
    large = add_job(model, "b", 4, 4)
    run_model(model, 300)
    assert large.started_at < 20 + (OVERDUE_QUANTA + 1) * compute_quantum(1.0, 8.0)


def run_stream(model, list_users, interval_seconds, seconds):
    """Submit a one-node job of 4 s for each of `list_users(index)`, every `interval_seconds`."""
    jobs = []
    for index in range(round(seconds / interval_seconds)):
        for user in list_users(f"{model.now}-{index}"):
            jobs.append(add_job(model, user, 1, 1, step_count=1))
            jobs[-1].get_step_seconds = lambda count: 3.0
        run_model(model, interval_seconds)
    return jobs


@pytest.mark.parametrize("wide_user_usage", [Usage(), Usage(1e6, 1e6, 0.0)])
@pytest.mark.parametrize(
    ("list_users", "interval_seconds"),
    [
        pytest.param(lambda index: [f"new{index}"], 3.0, id="new users"),
        pytest.param(lambda index: [f"new{index}"], 4.5, id="gaps shorter than a start"),
        pytest.param(lambda index: [f"new{index}"], 1.5, id="most nodes busy"),
        pytest.param(lambda index: ["wide", "other"], 3.0, id="also of its own user"),
        pytest.param(lambda index: ["wide", f"new{index}"], 3.0, id="its own and new users"),
    ],
)
def test_a_wide_job_gets_whole_quanta_under_a_stream_of_small_ones(
    list_users, interval_seconds, wide_user_usage
):
    model = build_model(4, usages={"wide": wide_user_usage})
    small_jobs = run_stream(model, list_users, interval_seconds, 9)
    wide = add_job(model, "wide", 4, 4, step_count=20)
    small_jobs += run_stream(model, list_users, interval_seconds, 5 * compute_quantum(1.0, 3.0))
    assert wide.step_count <= 20 - compute_quantum(1.0, 2.0) / 2.0
    small_jobs += run_stream(model, list_users, interval_seconds, 400)
    run_stream(model, list_users, interval_seconds, 30)
    assert {job.step_count for job in [wide, *small_jobs]} == {0}


def test_a_reservation_applies_in_its_interval_and_is_not_charged():
    reservation = Reservation(users=("b",), node_count=6, starts_at=1000, ends_at=3000)
    model = build_model(8, reservations={"deadline": reservation})
    add_job(model, "a")
    add_job(model, "b")
    shares = [run_model(model, seconds)["b"] for seconds in (1000, 2000, 2000)]
    assert shares == pytest.approx([4, 7, 4], rel=0.1)


def test_a_reservation_counts_towards_a_larger_job():
    model = build_model(4, reservations={"two": Reservation(users=("a",), node_count=2)})
    add_job(model, "a", 3, 3)
    add_job(model, "b")
    node_counts = run_model(model, 5000)
    assert [node_counts[user] for user in "ab"] == pytest.approx([3, 1], rel=0.02)


def test_idle_reserved_nodes_are_lent_and_a_quota_holds_on_an_idle_cluster():
    accounts = {"a": Account("0" * 64, Limits(node_quota=5))}
    reservations = {"all": Reservation(users=("b",), node_count=8)}
    registry = Registry(accounts=accounts, reservations=reservations)
    demands = [Demand(key, Resources(2, 4), user="a") for key in "12"]
    grants = Scheduler(registry).schedule_jobs(demands, list("abcdefgh"), registry, 0.0)
    assert [len(grant.nodes) for grant in grants.values()] == [4, 0]
    assert grants["2"].reason == "it would exceed the node quota of user a, which is 5"


def test_estimated_starts_follow_from_the_remaining_steps():
    model = build_model(2)
    jobs = [add_job(model, "a", 2, 2, step_count=1000) for _ in range(3)]
    starts = {key: time for decided in iterate_starts(model) for key, time in decided.items()}
    assert starts == {job.job_id: 4001.0 * i for i, job in enumerate(jobs)}
