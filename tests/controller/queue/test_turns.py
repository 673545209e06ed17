"""Turns and quanta with backfill, reservations and jobs that cannot run, on modelled jobs."""

import random

import pytest
from msgspec.structs import replace

from soapstone.controller.queue.claims import Demand, compute_quantum
from soapstone.controller.queue.scheduler import Scheduler
from soapstone.controller.queue.wait_reasons import RESERVED_REASON
from soapstone.protocol.registry import Registry, Reservation
from soapstone.protocol.usage import Usage
from soapstone.spec.job import Resources
from tests.support.queue_model import (
    add_job,
    add_large_model,
    build_accounts,
    build_model,
    build_reservations,
    count_remaining_steps,
    run_model,
)


def measure_running_fraction(model, job, sample_count=600):
    """Return the fraction of samples, 5 s apart, in which `job` holds nodes."""
    running_count = 0
    for _ in range(sample_count):
        run_model(model, 5)
        running_count += bool(job.nodes)
    return running_count / sample_count


@pytest.mark.parametrize("priority", [0, 10])
def test_a_reservation_does_not_let_a_small_job_preempt_an_earlier_large_one(priority):
    model = build_model(4, reservations=build_reservations(a=2))
    large = add_job(model, "a", 4, 4, priority)
    run_model(model, 10)
    small = add_job(model, "a", 1, 1)
    run_model(model, 1000)
    assert (len(large.nodes), large.start_count, small.start_count) == (4, 1, 0)


def test_a_small_job_uses_the_reservation_between_the_turns_of_a_large_one():
    model = build_model(4, reservations=build_reservations(a=2))
    large = add_job(model, "a", 4, 4)
    small = add_job(model, "a", 2, 2)
    add_job(model, "b", 2, 2)
    assert run_model(model, 5000) == pytest.approx({"a": 3, "b": 1}, rel=0.1)
    assert large.start_count == pytest.approx(small.start_count, abs=1)


def test_a_job_that_exceeds_its_reservation_takes_no_node_of_another():
    model = build_model(4, reservations=build_reservations(ab=3, bc=1))
    large = add_job(model, "a", 4, 4)
    add_job(model, "b", 1, 1)
    add_job(model, "c", 4, 4)
    model.scheduler.usages = {"c": Usage(excess=1e6)}
    assert measure_running_fraction(model, large, 100) == 0


@pytest.mark.parametrize(
    ("reserved_count", "node_counts", "expected_shares"),
    [(3, (3, 2), (1.2, 1.2)), (4, (4, 4), (2, 2)), (2, (4, 1), (4 / 3, 2 / 3))],
)
def test_users_of_one_reservation_take_turns_of_whole_quanta(
    reserved_count, node_counts, expected_shares
):
    model = build_model(4, reservations=build_reservations(ab=reserved_count))
    jobs = [add_job(model, user, n, n) for user, n in zip("ab", node_counts, strict=True)]
    shares = run_model(model, 10_000)
    assert (shares["a"], shares["b"]) == pytest.approx(expected_shares, rel=0.05)
    assert sum(job.start_count for job in jobs) < 10_000 / compute_quantum(1.0, 2.0)


def test_turns_in_a_reservation_cost_other_users_nothing():
    model = build_model(4, reservations=build_reservations(ab=3))
    add_job(model, "a", 3, 3)
    add_job(model, "b", 3, 3)
    other = add_job(model, "c", 1, 1)
    assert run_model(model, 5000) == pytest.approx({"a": 1.5, "b": 1.5, "c": 1}, rel=0.05)
    assert (other.start_count, model.scheduler.usages["c"].excess) == (1, 0)


@pytest.mark.parametrize("reserved_counts", [{"ab": 2, "a": 2, "c": 1}, {"ab": 2, "ac": 3}])
def test_overlapping_reservations_lend_no_node_that_their_users_need(reserved_counts):
    model = build_model(5, reservations=build_reservations(**reserved_counts))
    jobs = []
    for user, node_count in {"b": 2, "a": 2, "c": 1, "e": 2}.items():
        jobs.append(add_job(model, user, node_count, node_count))
        run_model(model, 200)
    assert [job.start_count for job in jobs] == [1, 1, 1, 0]
    assert {usage.excess for usage in model.scheduler.usages.values()} == {0}


def test_only_users_outside_a_reservation_wait_because_of_it():
    registry = Registry(reservations=build_reservations(ab=2))
    demands = [Demand(user, Resources(2, 2), user=user) for user in "abc"]
    grants = Scheduler(registry).schedule_jobs(demands, ["n0", "n1"], registry, 0.0)
    assert grants["b"].reason == "other users' jobs have their turn under fair share"
    assert grants["c"].reason == "the nodes are reserved for other users"


@pytest.mark.parametrize("reserved_counts", [{}, {"ab": 4}])
def test_backfill_that_nobody_else_can_use_costs_the_large_job_no_turns(reserved_counts):
    model = build_model(4, reservations=build_reservations(**reserved_counts))
    add_job(model, "b", 2, 2)
    large = add_job(model, "a", 4, 4, priority=10)
    add_job(model, "a", 2, 2)
    assert measure_running_fraction(model, large) == pytest.approx(1 / 3, rel=0.15)
    assert abs(model.scheduler.usages["a"].excess) < 4 * compute_quantum(1.0, 4.0)


def test_an_excess_that_all_users_have_starves_no_large_job():
    model = build_model(4, usages=dict.fromkeys("ab", Usage(1e4, 1e4, 1e4)))
    add_job(model, "a", 1, 1)
    large = add_job(model, "a", 3, 3)
    for user in "abbb":
        add_job(model, user, 1, 1)
    assert measure_running_fraction(model, large) > 0.05


@pytest.mark.parametrize(
    ("node_counts", "registry_fields"),
    [
        pytest.param([9], {}, id="larger than the cluster"),
        pytest.param([8], {"reservations": build_reservations(a=1)}, id="reserved for others"),
        pytest.param([1, 4], {"accounts": build_accounts(b=4)}, id="quota used by an earlier job"),
        pytest.param([1, 8], {}, id="node used by an earlier job"),
    ],
)
def test_a_job_that_cannot_run_causes_no_excess(node_counts, registry_fields):
    model = build_model(8, **registry_fields)
    add_job(model, "a")
    for node_count in node_counts:
        add_job(model, "b", node_count, node_count)
    run_model(model, 1000)
    assert model.scheduler.usages["a"].excess == pytest.approx(0, abs=1)


@pytest.mark.parametrize(
    ("node_count", "registry_fields"),
    [(4, {}), (5, {"accounts": build_accounts(a=4, b=4)})],
)
def test_a_job_that_cannot_run_ends_no_quantum(node_count, registry_fields):
    model = build_model(node_count, **registry_fields)
    for user in "ab":
        add_job(model, user, 5, 5, priority=10)
    jobs = [add_job(model, user, 4, 4) for user in "ab"]
    run_model(model, 1000)
    assert 10 < sum(job.start_count for job in jobs) <= 1000 / compute_quantum(1.0, 2.0) + 1


@pytest.mark.parametrize(
    ("user", "priority", "expected_job_id"), [("b", 0, "running"), ("a", 1, "waiting")]
)
def test_an_overdue_job_yields_to_a_higher_priority_but_not_to_another_overdue_job(
    user, priority, expected_job_id
):
    registry = Registry(
        usages={"a": Usage(excess=100)}, blocked_seconds={"running": 25, "waiting": 25}
    )
    demands = [
        Demand("running", Resources(1, 1), frozenset({"n0"}), True, "a", is_protected=True),
        Demand("waiting", Resources(1, 1, priority), user=user),
    ]
    scheduler = Scheduler(registry)
    for unix_time in (0.0, 1.0):
        grants = scheduler.schedule_jobs(demands, ["n0"], registry, unix_time)
        assert grants[expected_job_id].nodes == {"n0"}


@pytest.mark.parametrize("seed", range(20))
def test_each_users_first_job_keeps_training_in_a_generated_workload(seed):
    generator = random.Random(seed)
    reserved_counts = generator.choice([{}, {"abc": generator.randint(1, 4)}])
    model = build_model(4, reservations=build_reservations(**reserved_counts))
    first_jobs = []
    for user in "abc":
        node_counts = generator.choices(range(1, 5), k=generator.randint(1, 3))
        priority = generator.randint(0, 1)
        first_jobs.append(add_job(model, user, node_counts[0], node_counts[0], priority))
        for node_count in node_counts[1:]:
            add_job(model, user, node_count, node_count)
    run_model(model, 2000)
    remaining_counts = [count_remaining_steps(job, model.now) for job in first_jobs]
    run_model(model, 1000)
    for job, remaining_count in zip(first_jobs, remaining_counts, strict=True):
        assert count_remaining_steps(job, model.now) <= remaining_count - 10


def test_backfill_does_not_give_a_lower_priority_the_required_node_of_a_higher_one():
    model = build_model(3)
    jobs = [add_large_model(model, "a", 5), add_large_model(model, "a"), add_job(model, "a", 1, 1)]
    run_model(model, 2000)
    assert [job.start_count for job in jobs] == [1, 0, 1]


def test_reserved_nodes_that_are_too_small_for_the_other_user_cause_no_excess():
    model = build_model(3, reservations=build_reservations(ab=3))
    add_large_model(model, "b")
    add_large_model(model, "b")
    add_job(model, "a", 2, 2)
    assert run_model(model, 1000) == pytest.approx({"a": 2, "b": 1})
    assert model.scheduler.usages["a"].excess == pytest.approx(0, abs=1)


@pytest.mark.parametrize(("members", "users"), [("ab", "ab"), ("ab", "abe"), ("abc", "abc")])
@pytest.mark.parametrize("node_count", [1, 2])
def test_a_shared_reservation_causes_no_excess_while_no_job_waits(members, users, node_count):
    reservations = build_reservations(**{members: node_count})
    model = build_model(node_count * len(users), reservations=reservations)
    for user in users:
        add_job(model, user, node_count, node_count)
    run_model(model, 1000)
    excess = {user: usage.excess for user, usage in model.scheduler.usages.items()}
    assert excess == pytest.approx(dict.fromkeys(users, 0), abs=1)


@pytest.mark.parametrize("node_counts", [[3], [1, 2], [1, 1, 1]])
def test_jobs_that_exceed_a_reservation_take_turns_on_the_large_node(node_counts):
    model = build_model(3, reservations=build_reservations(a=2), usages={"b": Usage(1e4, 1e4, 200)})
    for node_count in node_counts:
        add_job(model, "a", node_count, node_count)
    assert measure_running_fraction(model, add_large_model(model, "b")) > 0.3


def test_a_reserved_job_on_its_required_node_adds_no_charge_for_small_nodes():
    model = build_model(3, reservations=build_reservations(a=1))
    add_large_model(model, "a")
    add_job(model, "a", 2, 2)
    add_large_model(model, "b")
    assert run_model(model, 1000) == pytest.approx({"a": 3, "b": 0})
    assert model.scheduler.usages["a"].excess == pytest.approx(0, abs=1)


def test_a_small_reserved_node_is_contested_if_a_job_can_move_off_the_large_one():
    reservations = build_reservations(ac=1, ab=2)
    model = build_model(3, reservations=reservations, usages={"c": Usage(1e4, 1e4, 200)})
    add_job(model, "b", 2, 2)
    add_job(model, "a", 1, 1)
    assert measure_running_fraction(model, add_large_model(model, "c")) > 0.25


def test_users_of_a_reservation_take_turns_on_the_unreserved_node():
    model = build_model(3, reservations=build_reservations(ab=2))
    for user, node_count in [("a", 2), ("b", 1), ("b", 1)]:
        add_job(model, user, node_count, node_count)
    assert measure_running_fraction(model, model.jobs[-1]) > 0.25
    assert sum(usage.excess for usage in model.scheduler.usages.values()) == pytest.approx(0, abs=1)


@pytest.mark.parametrize("shapes", [[(2, 2)], [(1, 1), (1, 1)], [(1, 3)]])
def test_a_user_stays_within_the_node_quota_during_a_handover(shapes):
    model = build_model(8, accounts=build_accounts(a=3))
    add_job(model, "a", 2, 2)
    run_model(model, 2)
    jobs = [add_job(model, "a", *shape, priority=5) for shape in shapes]
    for _ in range(10):
        assert run_model(model, 1)["a"] <= 3
    assert [(len(job.nodes), job.start_count) for job in jobs] == [(n, 1) for _, n in shapes]


def test_a_job_grows_only_after_its_users_other_job_has_released_the_quota():
    registry = Registry(accounts=build_accounts(a=2))
    high = Demand("high", Resources(1, 2, 5), frozenset({"n2"}), True, "a")
    low = Demand("low", Resources(1, 1), frozenset({"n1"}), True, "a")
    scheduler = Scheduler(registry)
    names = ["n0", "n1", "n2"]
    assert scheduler.schedule_jobs([high, low], names, registry, 0.0)["high"].available == {"n2"}
    assert len(scheduler.schedule_jobs([high], names, registry, 1.0)["high"].available) == 2


def test_a_waiting_overdue_job_does_not_end_the_quantum_of_a_higher_priority():
    registry = Registry(blocked_seconds={"low": 25})
    low = Demand("low", Resources(1, 1))
    high = Demand("high", Resources(1, 1, 5))
    started = replace(high, plan_nodes=frozenset({"n0"}), is_running=True, is_protected=True)
    scheduler = Scheduler(registry)
    scheduler.schedule_jobs([low], ["n0"], registry, 0.0)
    assert scheduler.schedule_jobs([low, started], ["n0"], registry, 1.0)["high"].nodes == {"n0"}


def test_a_job_that_stays_urgent_causes_no_restart_loop_of_another_users_job():
    model = build_model(4, reservations=build_reservations(ab=1), usages={"a": Usage(1e4, 1e4)})
    for shape in [("a", 1, 4), ("a", 3, 3, 5), ("b", 1, 1)]:
        run_model(model, 4)
        add_job(model, *shape)
    _, high, urgent = model.jobs
    urgent.count_commits = lambda now: 0
    run_model(model, 1500)
    assert high.start_count < 1500 / compute_quantum(1.0, 8 / 3)


def test_a_modelled_job_is_new_only_until_its_first_commit():
    model = build_model(1)
    job = add_job(model, "a", 1, 1)
    run_model(model, 8)
    assert job.build_demand(model.now).is_new
    run_model(model, 2)
    assert not job.build_demand(model.now).is_new


def test_turns_on_the_large_nodes_of_a_shared_reservation_last_a_quantum():
    model = build_model(4, reservations=build_reservations(ab=3))
    add_job(model, "b", 1, 1)
    jobs = [add_job(model, user, 2, 2, priority=5) for user in "ba"]
    for job in jobs:
        job.required_nodes = frozenset(model.names[:2])
    run_model(model, 2000)
    assert 10 < sum(job.start_count for job in jobs) <= 2000 / compute_quantum(1.0, 4.0) + 1


def test_a_higher_priority_takes_the_large_node_at_the_next_commit():
    model = build_model(2)
    add_large_model(model, "a")
    run_model(model, 2)
    high = add_large_model(model, "a", priority=5)
    run_model(model, 200)
    assert (high.started_at, high.start_count) == (9.0, 1)


def test_a_reserved_job_that_fits_any_node_does_not_starve_a_large_model():
    model = build_model(2, reservations=build_reservations(b=1))
    large = add_large_model(model, "e")
    small = add_job(model, "a", 1, 1)
    run_model(model, 100)
    reserved = add_job(model, "b", 1, 1)
    run_model(model, 10)
    assert reserved.nodes == large.required_nodes
    for job in (large, small):
        assert measure_running_fraction(model, job) == pytest.approx(0.5, abs=0.1)
    assert reserved.start_count == 2


def test_a_job_on_a_small_node_does_not_cost_its_user_the_turns_on_the_large_node():
    model = build_model(3, accounts=build_accounts(b=1))
    add_large_model(model, "a")
    large = add_large_model(model, "b")
    add_job(model, "b", 1, 1)
    run_model(model, 1000)
    assert measure_running_fraction(model, large) > 0.1


def test_backfill_at_the_node_quota_causes_no_excess_for_a_reserved_large_model():
    model = build_model(4, accounts=build_accounts(a=1), reservations=build_reservations(b=1))
    for user in "ba":
        add_large_model(model, user)
    add_job(model, "a", 1, 1)
    add_job(model, "b", 1, 1)
    run_model(model, 1000)
    assert model.scheduler.usages["b"].excess == pytest.approx(0, abs=1)


@pytest.mark.parametrize("node_count", [3, 4])
@pytest.mark.parametrize("excess", [0, 500])
def test_a_priority_takes_the_large_node_whatever_another_users_excess(node_count, excess):
    model = build_model(node_count, usages={"a": Usage(1e4, 1e4), "b": Usage(1e4, 1e4, excess)})
    for user, priority in [("a", 0), ("b", 0), ("a", 5)]:
        add_large_model(model, user, priority=priority)
        run_model(model, 2)
    run_model(model, 80)
    assert [len(job.nodes) for job in model.jobs] == [0, 0, 1]
    low, other, high = model.jobs
    run_model(model, 2000)
    assert low.start_count == 1 < min(other.start_count, high.start_count)


def add_jobs_beside_small_node(model):
    """Give b the last node. e's job requires all the others, and takes turns with a's on 2."""
    large_names = frozenset(model.names[:-1])
    large = add_job(model, "e", len(large_names), len(large_names))
    large.required_nodes = large_names
    add_job(model, "b", 1, 1)
    run_model(model, 10)
    add_job(model, "a", 2, 2)


def test_a_small_node_to_which_a_partly_reserved_job_cannot_move_causes_no_excess():
    model = build_model(3, reservations=build_reservations(a=1))
    add_jobs_beside_small_node(model)
    assert run_model(model, 3000)["e"] > 0.6
    assert model.scheduler.usages["b"].excess == pytest.approx(0, abs=5)


def test_a_reserved_job_that_cannot_run_beside_a_large_model_causes_others_no_excess():
    model = build_model(4, reservations=build_reservations(ae=2), usages={"e": Usage(excess=1e4)})
    add_jobs_beside_small_node(model)
    run_model(model, 200)
    initial_excess = model.scheduler.usages["b"].excess
    assert run_model(model, 1000) == pytest.approx({"a": 2, "b": 1, "e": 0})
    assert model.scheduler.usages["b"].excess == pytest.approx(initial_excess, abs=1)


@pytest.mark.parametrize("node_count", [3, 4])
def test_a_reservation_does_not_reduce_the_turns_of_a_job_that_needs_all_nodes(node_count):
    fractions = []
    for reservations in ({}, build_reservations(a=1)):
        model = build_model(node_count, reservations=reservations)
        add_large_model(model, "b")
        wide = add_job(model, "a", node_count, node_count)
        fractions.append(measure_running_fraction(model, wide))
    assert fractions == pytest.approx([0.5, 0.5], abs=0.05)
    assert fractions[1] > fractions[0] - 0.02


def test_a_job_beyond_its_node_quota_delays_no_priority_of_another_user():
    model = build_model(3, accounts=build_accounts(b=1), usages={u: Usage(1e4, 1e4) for u in "ab"})
    add_large_model(model, "a")
    add_job(model, "b", 1, 1, priority=5)
    add_large_model(model, "b")
    run_model(model, 4)
    high = add_large_model(model, "a", priority=5)
    run_model(model, 40)
    assert high.nodes


def test_a_chain_of_reservations_lends_no_node_that_its_users_need():
    model = build_model(6, reservations=build_reservations(bc=2, ab=2, cd=2))
    jobs = []
    for user, node_count in {"a": 1, "c": 2, "b": 2, "d": 1, "e": 1}.items():
        jobs.append(add_job(model, user, node_count, node_count))
        run_model(model, 10)
    run_model(model, 1000)
    assert [job.start_count for job in jobs] == [1, 1, 1, 1, 0]


def test_nodes_that_a_job_cannot_use_during_another_turn_in_its_reservation_cause_no_excess():
    usages = {"c": Usage(excess=1e4)}
    model = build_model(6, reservations=build_reservations(ac=2), usages=usages)
    for user, node_count in [("a", 2), ("b", 4), ("c", 6)]:
        add_job(model, user, node_count, node_count)
    run_model(model, 1000)
    assert model.scheduler.usages["b"].excess == pytest.approx(0, abs=1)


def test_priorities_in_a_shared_reservation_on_unequal_nodes_cause_no_restart_loop():
    model = build_model(4, reservations=build_reservations(ab=1))
    add_large_model(model, "b")
    add_job(model, "a", 2, 2)
    add_large_model(model, "a", priority=5)
    add_job(model, "b", 2, 2, priority=5)
    while model.now < 2000:
        start_counts = [job.start_count for job in model.jobs]
        run_model(model, 1)
        assert all(j.start_count <= n + 2 for j, n in zip(model.jobs, start_counts, strict=True))


def test_three_users_take_turns_on_the_large_node():
    model = build_model(2)
    jobs = [add_job(model, "c", 2, 2), add_large_model(model, "a"), add_large_model(model, "b")]
    run_model(model, 2000)
    assert min(job.start_count for job in jobs) > 2


def test_a_large_model_waits_only_while_a_shared_reservation_needs_its_node():
    reservation = Reservation(users=("b", "c"), node_count=1, ends_at=2000)
    model = build_model(2, reservations={"shared": reservation})
    wide = add_job(model, "c", 2, 2)
    large = add_large_model(model, "a")
    reserved = add_large_model(model, "b")
    run_model(model, 2000)
    assert large.start_count == 0 < 2 < min(wide.start_count, reserved.start_count)
    assert model.grants[large.job_id].reason == RESERVED_REASON
    run_model(model, 1000)
    assert large.start_count > 2


def test_a_lease_outlasts_a_failover():
    running = Demand("running", Resources(1, 1), frozenset({"n0"}), True, "a")
    demands = [running, Demand("waiting", Resources(1, 1), user="b")]
    registry = Registry(usages={"a": Usage(excess=100)})
    scheduler = Scheduler(registry)
    assert scheduler.schedule_jobs(demands, ["n0"], registry, 0.0)["waiting"].nodes == {"n0"}
    registry = Registry(usages={"b": Usage(excess=100)}, leases=scheduler.leases)
    grants = Scheduler(registry).schedule_jobs(demands, ["n0"], registry, 1.0)
    assert grants["waiting"].nodes == {"n0"}


def test_a_job_that_declines_a_few_idle_nodes_still_competes_for_its_share():
    names = [f"n{index:02}" for index in range(40)]
    small = Demand("small", Resources(1, 40), frozenset(names[:8]), True, "a", declined_count=9)
    large = Demand("large", Resources(1, 40), frozenset(names[8:]), True, "b")
    grants = Scheduler(Registry()).schedule_jobs([small, large], names, Registry(), 0.0)
    assert len(grants["small"].nodes) >= 18


def test_a_priority_ends_a_quantum_on_equal_nodes_only_if_it_starts():
    model = build_model(2, usages={user: Usage(1e4, 1e4) for user in "ab"})
    for user, priority in [("a", 0), ("b", 0), ("a", 5)]:
        add_job(model, user, 2, 2, priority=priority)
        run_model(model, 2)
    run_model(model, 20)
    low, _, high = model.jobs
    assert low.nodes or high.nodes


def test_turns_of_a_large_model_that_exceeds_a_shared_reservation_cause_others_no_excess():
    model = build_model(4, reservations=build_reservations(ae=2))
    add_jobs_beside_small_node(model)
    run_model(model, 3000)
    assert model.scheduler.usages["b"].excess == pytest.approx(0, abs=5)


def test_a_reservation_counts_for_a_job_that_needs_one_node_more():
    model = build_model(4, reservations=build_reservations(a=2))
    add_job(model, "a", 3, 3)
    run_model(model, 10)
    for _ in range(4):
        add_job(model, "b", 1, 1)
    assert run_model(model, 200)["a"] == pytest.approx(3, abs=0.05)
