"""Limits of the queue policy, on modelled jobs."""

import pytest

from soapstone.controller.queue.wait_reasons import TURN_REASON
from tests.support.queue_model import (
    add_job,
    build_model,
    run_model,
)
from tests.support.queue_workload import Workload


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="backfill that nobody else can use causes no excess"
)
def test_users_with_the_same_jobs_get_equal_shares_despite_backfill():
    model = build_model(8)
    for user, node_count in [("b", 4), ("b", 8), ("a", 8), ("a", 4)]:
        add_job(model, user, node_count, node_count)
    shares = run_model(model, 5000)
    assert shares["a"] == pytest.approx(shares["b"], rel=0.1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the guarantee follows the excess")
def test_a_job_behind_one_in_overlapping_reservations_is_promised_no_turn():
    workload = Workload(seed=52)
    model = workload.model
    workload.submit_jobs()
    workload.run(200)
    later = model.jobs[4]
    start_count, reasons = later.start_count, set()
    for _ in range(100):
        workload.run(10)
        reasons.add(model.grants[later.job_id].reason)
    assert later.start_count > start_count or TURN_REASON not in reasons
