"""A plan leaves room for the stored steps of other jobs and for users' pins."""

import pytest
from msgspec.structs import replace

from soapstone.controller.commands import job_commands
from soapstone.planner.memory.backups import PROCESS_BYTES
from soapstone.protocol import api, messages
from soapstone.spec.cluster import CATALOG_ENTRY_BYTES, DEFAULT_IDLE_MEMORY_BYTES
from soapstone.spec.job import Checkpoint, Resources
from tests.support.simulation import training
from tests.support.simulation.jobs import start_job
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World


@pytest.fixture
def planned_counts(monkeypatch):
    """The catalog entries that each plan request adds to a node."""
    counts = []
    plan_job = training.plan_job

    def record_request(request, generator):
        idle_bytes = max(node.idle_memory_bytes for node in request.cluster.nodes)
        extra_bytes = idle_bytes - DEFAULT_IDLE_MEMORY_BYTES
        counts.append(extra_bytes // CATALOG_ENTRY_BYTES)
        return plan_job(request, generator)

    monkeypatch.setattr(training, "plan_job", record_request)
    return counts


def report_entries(world, entry_counts, initial_entry_count=0):
    for name, member in world.coordinator.membership.members.items():
        agent = world.agents[name]

        def send_message(message, send=agent.send):
            if isinstance(message, messages.Heartbeat):
                message = replace(message, initial_entry_count=initial_entry_count)
            send(message)

        agent.send = send_message
        agent.send(replace(member.heartbeat, entry_counts=entry_counts))
    world.queue.run_for(2)


def test_a_plan_counts_other_jobs_steps_beyond_those_of_the_profile(planned_counts):
    world = World(seed=1)
    world.queue.run_for(3)
    report_entries(world, {"job-a": 700, "job-b": 500}, initial_entry_count=200)
    start_job(world)
    assert planned_counts[0] == 1000


def test_a_job_that_exceeds_its_memory_is_planned_again_with_its_pins(planned_counts):
    world = World(seed=1)
    world.step_errors[40] = "memory"
    options = {"resources": Resources(min_nodes=4), "checkpoint": Checkpoint(keep_latest=0)}
    job_id = start_job(world, last_step=100, **options)
    world.run_command(job_commands.pin_step, job_id, "mine", api.PinRequest())
    report_entries(world, {job_id: 600})
    world.wait_for_status(job_id, "failed", seconds=120)
    assert (planned_counts[0], planned_counts[-1]) == (0, 300)


def test_an_earlier_releases_plan_that_exceeds_the_memory_is_replaced(planned_counts):
    world = World(seed=1)
    world.step_errors[40] = "memory"
    job_id = start_job(world, last_step=50, resources=Resources(min_nodes=4))
    plans = world.coordinator.jobs[job_id].plans
    plans.current = replace(plans.current, given_plan_hash=None)
    planned_counts.clear()
    while not (planned_counts or world.checker.records[job_id].state == "failed"):
        world.queue.run_for(0.001)
    world.step_errors.clear()
    assert planned_counts
    world.wait_for_status(job_id, "finished")


def test_a_plan_counts_the_leader_of_another_jobs_pending_backup(planned_counts):
    world = World(seed=1)
    world.read_only_backup_nodes = set(world.agents)
    first_id = start_job(world, last_step=20, checkpoint=Checkpoint(backup_url="/backups"))
    world.wait_for_status(first_id, "finished")
    planned_counts.clear()
    world.wait_for_status(world.submit_job(build_job(30), "second"), "running", 1)
    assert planned_counts[0] >= PROCESS_BYTES // CATALOG_ENTRY_BYTES


def test_a_node_that_another_job_fills_is_the_last_choice_for_a_leader():
    world = World(seed=1)
    job_id = start_job(world, checkpoint=Checkpoint(backup_url="/backups"))
    for name, member in world.coordinator.membership.members.items():
        worker = messages.WorkerProgress(job_id="other", generation=1)
        used_bytes = member.node.memory_bytes * (name != "node2")
        member.heartbeat = messages.Heartbeat(worker=worker, memory_bytes=used_bytes)
    assert world.coordinator.jobs[job_id].backups._list_writers("/backups")[0].node.name == "node2"
