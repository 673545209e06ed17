"""Limits of the queue policy, on modelled and simulated jobs."""

import pytest

from tests.support.queue_model import (
    add_job,
    build_model,
    build_reservations,
    run_model,
)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="backfill that nobody else can use causes no excess"
)
def test_users_with_the_same_jobs_get_equal_shares_despite_backfill():
    model = build_model(8)
    for user, node_count in [("b", 4), ("b", 8), ("a", 8), ("a", 4)]:
        add_job(model, user, node_count, node_count)
    shares = run_model(model, 5000)
    assert shares["a"] == pytest.approx(shares["b"], rel=0.1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is credited only during a lease")
def test_a_reservation_counts_for_a_job_that_needs_one_node_more():
    model = build_model(4, reservations=build_reservations(a=2))
    add_job(model, "a", 3, 3)
    run_model(model, 10)
    for _ in range(4):
        add_job(model, "b", 1, 1)
    assert run_model(model, 200)["a"] == pytest.approx(3, abs=0.05)
