"""Limits of the queue policy, on modelled and simulated jobs."""

import pytest

from soapstone.controller.commands import job_commands
from soapstone.protocol.api import Specification, Submission
from soapstone.protocol.record import Origin
from soapstone.spec.errors import InputError
from tests.support.queue_model import (
    add_job,
    build_model,
    build_reservations,
    run_model,
)
from tests.support.simulation.shared_cluster import submit_job
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World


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


@pytest.mark.xfail(strict=True, raises=InputError, reason="each resumed job has a pin of its own")
def test_over_100_waiting_jobs_resume_from_one_step():
    world = World(seed=1, node_count=2)
    job_id = submit_job(world, "operator", last_step=2)
    world.wait_for_status(job_id, "finished")
    specification = Specification(build_job(3, start_step=2))
    for index in range(101):
        submission = Submission(specification, str(index), origin=Origin(job_id, 2))
        job_commands.submit_job(world.coordinator, submission)
    assert len(world.coordinator.jobs) == 102
