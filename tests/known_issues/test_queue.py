"""Limits of the queue policy, on modelled jobs."""

import pytest

from tests.support.queue_model import (
    add_job,
    build_model,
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
