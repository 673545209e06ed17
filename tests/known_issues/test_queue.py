"""Open bugs of the queue policy, on modelled jobs."""

import pytest

from tests.controller.queue.test_scheduler import add_job, build_model, run_model
from tests.controller.queue.test_turns import build_reservations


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
