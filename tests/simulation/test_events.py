"""The events that faults and commands cause in the simulator."""

import pytest
from msgspec.structs import replace

from soapstone.controller.commands import job_commands
from soapstone.controller.commands.recomputation_commands import verify_job
from soapstone.controller.job import loss_spikes
from soapstone.controller.resident.changes import continue_recoveries
from soapstone.protocol import api
from soapstone.spec.job import Checkpoint, Resources
from soapstone.spec.units import format_seconds
from tests.support.simulation.jobs import finish_job, start_job
from tests.support.simulation.shared_cluster import submit_job
from tests.support.simulation.world import World


@pytest.fixture
def world():
    return World(seed=1, node_count=5)


def list_events(world, job_id):
    return [item for item in world.coordinator.membership.events.pending if item.job_id == job_id]


def list_kinds(world, job_id):
    return [event.kind for event in list_events(world, job_id)]


def test_commits_cause_no_event(world):
    job_id = start_job(world, last_step=60)
    finish_job(world, job_id)
    job_commands.delete_job(world.coordinator, job_id)
    world.coordinator.deleted[job_id].flush()
    world.queue.run_for(1)
    assert [(event.kind, event.step) for event in list_events(world, job_id)] == [
        ("submitted", 0),
        ("started", 0),
        ("finished", 60),
        ("deleted", 60),
    ]


def test_nodes_that_are_lost_together_each_name_the_job_and_the_step(world):
    job_id = start_job(world, last_step=1000, resources=Resources(max_nodes=4))
    status = world.get_status(job_id)
    run = world.coordinator.jobs[job_id].run
    lost_name = status.nodes[0]
    other_name = next(n for n in status.nodes[1:] if not are_partners(run, n, lost_name))
    killed_at = world.queue.now
    for name in (lost_name, other_name):
        world.agents[name].kill()
    world.wait_for_status(job_id, "running", status.step + 10)
    *losses, recovery = list_events(world, job_id)[2:]
    assert sorted((event.kind, *event.nodes) for event in losses) == sorted(
        [("node_lost", lost_name), ("node_lost", other_name)]
    )
    for event in losses:
        assert status.step <= event.step < recovery.step <= event.step + 2
        assert killed_at <= event.time < killed_at + 1
    assert recovery.kind == "recovered"
    assert recovery.message.startswith("committed on 3 nodes")


def are_partners(run, first, second):
    return run.partners[first] == second or run.partners[second] == first


def test_a_node_that_is_lost_with_the_controller_is_named_by_the_next_one(world):
    job_id = start_job(world, last_step=1000)
    world.controllers[-1].kill()
    world.agents["node3"].kill()
    step = world.checker.records[job_id].step
    world.take_over()
    world.queue.run_for(30)
    (event,) = (item for item in list_events(world, job_id) if item.nodes)
    assert (event.kind, event.nodes, event.step) == ("node_missing", ("node3",), step)
    assert list_kinds(world, job_id).count("recovered") == 1


def test_a_recovery_that_spans_a_failover_ends_with_its_event(world):
    job_id = start_job(world, last_step=1000)
    world.plan_seconds = 5.0
    world.agents["node3"].kill()
    step = world.wait_for_status(job_id, "starting").step
    stored_events = list_events(world, job_id)
    world.controllers[-1].kill()
    world.queue.run_for(0.5)
    world.take_over()
    continue_recoveries(world.coordinator.membership.events, stored_events, world.coordinator.jobs)
    world.wait_for_status(job_id, "running", step + 2)
    (event,) = list_events(world, job_id)
    assert event.kind == "recovered"
    assert f"{format_seconds(event.time - stored_events[-1].time)} after" in event.message


def test_an_idle_node_names_no_job(world):
    world.queue.run_for(2)
    world.agents["node1"].kill()
    world.queue.run_for(5)
    *_, event = list_events(world, None)
    assert (event.kind, event.nodes, event.severity) == ("node_lost", ("node1",), "error")


def test_a_repeated_fault_has_one_recovery(world):
    job_id = start_job(world, last_step=1000)
    step = world.get_status(job_id).step + 5
    world.step_errors[step] = "data_unavailable"
    world.run_until(lambda: list_kinds(world, job_id).count("fault") == 3)
    world.step_errors.clear()
    world.wait_for_status(job_id, "running", step + 1)
    kinds = [kind for kind in list_kinds(world, job_id) if kind != "fault"]
    assert kinds == ["submitted", "started", "paused", "recovered"]
    assert list_events(world, job_id)[-1].step == step


def test_a_preemption_and_commands(world):
    job_id = start_job(world, last_step=10_000)
    urgent_id = submit_job(world, "a", "urgent", 5, resources=Resources(5, priority=1))
    world.wait_for_status(urgent_id, "finished", seconds=300)
    world.wait_for_status(job_id, "running")
    for command, state in [
        (job_commands.pause_job, "paused"),
        (job_commands.resume_job, "running"),
        (job_commands.cancel_job, "cancelled"),
    ]:
        world.run_command(command, job_id)
        world.wait_for_status(job_id, state)
    expected_kinds = "submitted started preempted started paused resumed started cancelled"
    assert list_kinds(world, job_id) == expected_kinds.split()


def test_a_verification_keeps_the_time_of_the_end_and_a_resume_clears_it(world):
    job_id = start_job(world, last_step=10_000)
    world.run_command(job_commands.cancel_job, job_id)
    ended_at = world.wait_for_status(job_id, "cancelled").ended_at
    assert world.queue.now - 1 < ended_at <= world.queue.now
    world.run_command(verify_job, job_id, api.VerifyRequest())
    world.run_until(lambda: "recomputation_ended" in list_kinds(world, job_id))
    assert list_kinds(world, job_id)[2:-1] == ["cancelled", "recomputation_started"]
    assert world.get_status(job_id).ended_at == ended_at
    world.run_command(job_commands.resume_job, job_id)
    assert world.wait_for_status(job_id, "running").ended_at is None


def test_backups_and_a_loss_spike(world, monkeypatch):
    observe_loss = loss_spikes.observe_loss

    def raise_loss(job, record, latest):
        row = latest.checkpoint.row
        row = replace(row, metrics=replace(row.metrics, loss=9.0 if latest.step == 25 else 2.0))
        stored = replace(latest, checkpoint=replace(latest.checkpoint, row=row))
        return observe_loss(job, record, stored)

    monkeypatch.setattr(loss_spikes, "observe_loss", raise_loss)
    job_id = start_job(world, checkpoint=Checkpoint(backup_url="s3://key:secret@bucket/backups"))
    finish_job(world, job_id)
    world.run_until(lambda: "backup_written" in list_kinds(world, job_id))
    spike, _, backup = list_events(world, job_id)[2:]
    assert (spike.kind, spike.step) == ("loss_spike", 25)
    assert (backup.step, backup.message) == (30, f"s3://REDACTED@bucket/backups/{job_id}/step-30")


def test_no_event_shows_a_step_before_it_is_confirmed(world):
    job_id = start_job(world, last_step=10_000)
    machine = world.coordinator.jobs[job_id]
    while machine.record.step == machine.writer.confirmed.step:
        world.queue.run_next_event()
    step = machine.record.step
    machine.context.record_event("updated", "")
    while machine.writer.confirmed.step < step:
        assert "updated" not in list_kinds(world, job_id)
        world.queue.run_next_event()
    assert list_events(world, job_id)[-1].step == step
