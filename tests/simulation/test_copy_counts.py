"""Copies that are not counted yet are reported as neither missing nor safe."""

import pytest

from soapstone.controller.commands import job_commands
from soapstone.controller.replication.survey import Availability
from soapstone.protocol import messages
from soapstone.spec.job import Resources
from tests.support.simulation.actions import drop_messages, kill_nodes, restart_nodes
from tests.support.simulation.jobs import start_job
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World


@pytest.fixture
def blocked_cluster():
    """Return a cluster without a quorum of witnesses, a job, and that job's two killed nodes."""
    world = World(seed=1, node_count=3)
    job_id = start_job(world, last_step=1000, resources=Resources(min_nodes=2, max_nodes=2))
    names = world.get_status(job_id).nodes
    kill_nodes(world, names)
    world.queue.run_for(20)
    assert world.coordinator.membership.log_problem is not None
    return world, job_id, names


def test_a_job_without_a_reachable_copy_is_at_risk_while_the_log_is_blocked(blocked_cluster):
    world, job_id, names = blocked_cluster
    summary = world.controllers[-1].listing.build_summary()
    assert (summary.lost_count, summary.underreplicated_count, summary.uncounted_count) == (1, 1, 1)
    assert [(job.job_id, job.copy_count) for job in summary.jobs_at_risk] == [(job_id, 0)]
    restart_nodes(world, names)
    world.wait_for_status(job_id, "running", world.get_status(job_id).step + 2)
    summary = world.controllers[-1].listing.build_summary()
    assert (summary.lost_count, summary.uncounted_count, summary.jobs_at_risk) == (0, 0, [])


def test_totals_and_events_show_the_pause_of_a_blocked_log(blocked_cluster):
    world, job_id, _ = blocked_cluster
    assert world.get_status(job_id).state == "paused"
    assert world.controllers[-1].listing.build_summary().job_counts == {"paused": 1}
    events = world.coordinator.membership.events.pending
    assert [event.job_id for event in events if event.kind == "paused"] == [job_id]


def test_a_waiting_job_names_the_blocked_log_and_not_the_paused_job():
    world = World(seed=1, node_count=3)
    start_job(world, last_step=1000, resources=Resources(min_nodes=3))
    job_id = world.submit_job(build_job(resources=Resources(min_nodes=3)), "waiting")
    world.queue.run_for(5)
    kill_nodes(world, ["node0", "node1"])
    world.queue.run_for(20)
    status = world.get_status(job_id)
    assert (status.state, status.reason) == ("queued", world.coordinator.membership.log_problem)


def test_a_pause_of_the_log_that_interrupts_no_worker_ends_with_an_event():
    world = World(seed=1, node_count=3)
    start_job(world, last_step=1000)
    membership = world.coordinator.membership
    membership.events.pending.clear()
    for problem in ("a witness is slow", "two are slow", None):
        membership.log_problem = problem
        world.coordinator.advance()
    assert [event.kind for event in membership.events.pending] == ["paused", "resumed"]


def test_a_step_is_missing_only_after_every_store_has_answered():
    world = World(seed=1, node_count=5)
    job_id = start_job(world, last_step=1000, resources=Resources(min_nodes=2, max_nodes=2))
    machine = world.coordinator.jobs[job_id]
    names = world.get_status(job_id).nodes
    for name in names:
        drop_messages(world.agents[name], messages.Fence)
    world.run_command(job_commands.pause_job, job_id)
    checkpoint = machine.record.latest.checkpoint
    for _ in range(20):  # This outlasts the timeout of the fences.
        assert machine.replicas.survey.get_availability(checkpoint) is Availability.NOT_COUNTED
        assert not world.get_status(job_id).are_copies_counted
        world.queue.run_for(1)
    for name in names:
        world.restart_node(name)
        world.queue.run_for(2)
    assert machine.replicas.survey.get_availability(checkpoint) is Availability.AVAILABLE
    kill_nodes(world, names)
    world.queue.run_for(5)
    assert machine.replicas.survey.get_availability(checkpoint) is Availability.MISSING
    assert world.get_status(job_id).are_copies_counted
