"""Open bugs of the queue policy, on modelled jobs."""

import pytest

from soapstone.protocol.usage import Usage
from tests.controller.queue.test_scheduler import add_job, build_model, run_model
from tests.controller.queue.test_turns import (
    add_jobs_beside_small_node,
    add_large_model,
    build_reservations,
)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="chains are not fully used")
def test_a_chain_of_reservations_lends_no_node_that_its_users_need():
    model = build_model(6, reservations=build_reservations(bc=2, ab=2, cd=2))
    jobs = []
    for user, node_count in {"a": 1, "c": 2, "b": 2, "d": 1, "e": 1}.items():
        jobs.append(add_job(model, user, node_count, node_count))
        run_model(model, 10)
    run_model(model, 1000)
    assert [job.start_count for job in jobs] == [1, 1, 1, 1, 0]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="backfill that nobody else can use causes no excess"
)
def test_users_with_the_same_jobs_get_equal_shares_despite_backfill():
    model = build_model(8)
    for user, node_count in [("b", 4), ("b", 8), ("a", 8), ("a", 4)]:
        add_job(model, user, node_count, node_count)
    shares = run_model(model, 5000)
    assert shares["a"] == pytest.approx(shares["b"], rel=0.1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the waiting job counts as competing")
def test_nodes_that_a_job_cannot_use_during_another_turn_in_its_reservation_cause_no_excess():
    usages = {"c": Usage(excess=1e4)}
    model = build_model(6, reservations=build_reservations(ac=2), usages=usages)
    for user, node_count in [("a", 2), ("b", 4), ("c", 6)]:
        add_job(model, user, node_count, node_count)
    run_model(model, 1000)
    assert model.scheduler.usages["b"].excess == pytest.approx(0, abs=1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="successive decisions alternate")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is left out of each division")
def test_a_large_model_gets_turns_beside_a_shared_reservation():
    model = build_model(2, reservations=build_reservations(bc=1))
    add_job(model, "c", 2, 2)
    large = add_large_model(model, "a")
    add_large_model(model, "b")
    run_model(model, 2000)
    assert large.start_count > 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="released nodes go by fair share")
def test_a_priority_ends_a_quantum_on_equal_nodes_only_if_it_starts():
    model = build_model(2, usages={user: Usage(1e4, 1e4) for user in "ab"})
    for user, priority in [("a", 0), ("b", 0), ("a", 5)]:
        add_job(model, user, 2, 2, priority=priority)
        run_model(model, 2)
    run_model(model, 20)
    low, _, high = model.jobs
    assert low.nodes or high.nodes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="b is charged during e's turns")
def test_turns_of_a_large_model_that_exceeds_a_shared_reservation_cause_others_no_excess():
    model = build_model(4, reservations=build_reservations(ae=2))
    add_jobs_beside_small_node(model)
    run_model(model, 3000)
    assert model.scheduler.usages["b"].excess == pytest.approx(0, abs=5)
