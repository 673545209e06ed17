"""An exception in the handling of one job fails that job alone."""

from unittest.mock import Mock

import pytest

from soapstone.controller.archive.archiver import Archiver
from soapstone.controller.archive.audit import ArchiveAudit
from soapstone.controller.commands import job_commands
from soapstone.controller.coordination import coordinator
from soapstone.controller.job import machine
from soapstone.controller.job.plans import PlanSelector
from soapstone.controller.job.queue_view import QueueView
from soapstone.controller.job.run import Run
from soapstone.controller.nodes.membership import Membership
from soapstone.controller.replication.replicas import Replicas
from soapstone.controller.resident.job_queue import JobQueue
from soapstone.controller.verdicts.quarantine import Quarantines
from soapstone.controller.verdicts.tracker import VerdictTracker
from soapstone.protocol.encoding import compress_value
from soapstone.spec.job import Checkpoint, Resources
from tests.support.simulation.actions import fail_over
from tests.support.simulation.jobs import finish_job
from tests.support.simulation.shared_cluster import submit_job
from tests.support.simulation.world import World


def start_two_jobs(world):
    options = {"resources": Resources(max_nodes=2), "checkpoint": Checkpoint(keep_every=3)}
    job_ids = [submit_job(world, user, last_step=40, **options) for user in "ab"]
    for job_id in job_ids:
        world.wait_for_status(job_id, "running", 4)
    return job_ids


def check_stored_steps(world, job_id):
    checkpoints = world.checker.records[job_id].list_checkpoints()
    assert checkpoints[-1].step == 3
    assert all(world.checker.count_copies(job_id, s.checkpoint.key) >= 2 for s in checkpoints)


@pytest.mark.parametrize(
    ("owner", "name"),
    [
        (PlanSelector, "observe_step"),
        (PlanSelector, "find_plan"),
        (PlanSelector, "handle_plan"),
        (QueueView, "select_avoided_nodes"),
        (Run, "handle_heartbeat"),
        (Run, "release_step"),
        (Replicas, "advance"),
        (Replicas, "forget_node"),
    ],
)
def test_an_exception_fails_only_its_job(monkeypatch, caplog, owner, name):
    world = World(seed=1, node_count=5)
    failing, other = start_two_jobs(world)
    original = getattr(owner, name)

    def raise_for_one_job(self, *arguments, **keywords):
        if self._context.job_id == failing:
            raise RecursionError("injected")
        return original(self, *arguments, **keywords)

    monkeypatch.setattr(owner, name, raise_for_one_job)
    lost_name = world.get_status(failing).nodes[0]
    world.agents[lost_name].kill()
    reason = world.wait_for_status(failing, "failed").reason
    assert reason == "the controller cannot handle this job: RecursionError('injected')"
    assert finish_job(world, other).recovery_count == 0
    assert caplog.text.count("Traceback") == 1
    check_stored_steps(world, failing)
    monkeypatch.undo()
    world.run_command(job_commands.resume_job, failing)
    finish_job(world, failing)


@pytest.mark.parametrize("field", ["specification_id", "plan_id"])
def test_a_blob_that_cannot_be_decoded_stops_no_takeover(field):
    world = World(seed=1)
    failing, other = start_two_jobs(world)
    writer = world.coordinator.jobs[failing].writer
    blob_id = writer.add_blob(compress_value("not a struct"))
    writer.update(**{field: blob_id})
    world.run_until(lambda: getattr(world.checker.records[failing], field) == blob_id)
    world.controllers[-1].kill()
    assert "ValidationError" in world.wait_for_status(failing, "failed").reason
    world.run_command(job_commands.resume_job, failing)
    finish_job(world, other)
    assert world.get_status(failing).state == "failed"
    check_stored_steps(world, failing)


def test_a_machine_that_cannot_start_stops_no_takeover(monkeypatch):
    world = World(seed=1)
    failing, other = start_two_jobs(world)
    may_adopt_run = machine.may_adopt_run

    def raise_for_one_job(context):
        if context.job_id == failing and context.writer.desired.state == "running":
            raise RecursionError("injected")
        return may_adopt_run(context)

    monkeypatch.setattr(machine, "may_adopt_run", raise_for_one_job)
    fail_over(world)
    assert "RecursionError" in world.wait_for_status(failing, "failed").reason
    finish_job(world, other)
    check_stored_steps(world, failing)
    world.run_command(job_commands.resume_job, failing)
    finish_job(world, failing)


@pytest.mark.parametrize(
    ("owner", "name"),
    [
        (JobQueue, "grant_nodes"),
        (Archiver, "advance"),
        (VerdictTracker, "advance"),
        (Quarantines, "quarantine_outvoted_nodes"),
        (Membership, "end_exclusions"),
        (coordinator, "record_log_change"),
    ],
)
def test_an_exception_outside_all_jobs_stops_no_running_job(monkeypatch, caplog, owner, name):
    world = World(seed=1)
    job_ids = start_two_jobs(world)
    world.controllers[-1].may_fail_tasks = True
    monkeypatch.setattr(owner, name, Mock(side_effect=RecursionError("injected")))
    for job_id in job_ids:
        world.wait_for_status(job_id, "finished")
    assert caplog.text.count("Traceback") == 1


@pytest.mark.parametrize(
    ("owner", "name"),
    [
        (Membership, "add_member"),
        (ArchiveAudit, "add_member"),
        (Membership, "record_heartbeat"),
        (Quarantines, "quarantine_node"),
    ],
)
def test_an_exception_for_one_node_ends_only_its_sessions(monkeypatch, owner, name):
    world = World(seed=1, node_count=5)
    job_ids = start_two_jobs(world)
    world.controllers[-1].may_fail_tasks = True
    failing = world.get_status(job_ids[0]).nodes[0]
    original = getattr(owner, name)

    def raise_for_one_node(self, subject, *arguments):
        if (subject if isinstance(subject, str) else subject.node.name) == failing:
            raise RecursionError("injected")
        return original(self, subject, *arguments)

    monkeypatch.setattr(owner, name, raise_for_one_node)
    if owner is Quarantines:
        world.agents[failing].worker.fail("miscomputation")
        world.agents[failing].store.disk.miscomputation = world.agents[
            failing
        ].worker.history.own_failure
    world.restart_node(failing)
    for job_id in job_ids:
        world.wait_for_status(job_id, "finished", seconds=120)
    assert world.coordinator.isolation.errors == {f"node {failing}": "RecursionError('injected')"}
    assert len(world.controllers) == 1


def test_a_verdict_that_cannot_be_published_fails_only_its_job(monkeypatch):
    world = World(seed=1)
    failing, other = start_two_jobs(world)
    world.controllers[-1].may_fail_tasks = True
    publish_verdict = VerdictTracker.publish_verdict

    def raise_for_one_job(self, record):
        if record.job_id == failing:
            raise RecursionError("injected")
        publish_verdict(self, record)

    monkeypatch.setattr(VerdictTracker, "publish_verdict", raise_for_one_job)
    world.wait_for_status(failing, "failed")
    world.wait_for_status(other, "finished")


def test_no_handler_of_the_coordinator_raises():
    world = World(seed=1)
    names = [name for name in dir(world.coordinator) if name.startswith("handle_")]
    for name in names:
        getattr(world.coordinator, name)(None, None, None)
    assert len(world.coordinator.isolation.errors) == len(names) >= 8
