"""Slow parts of a node to which no job reacts, although healthy nodes are idle."""

import pytest
from msgspec.structs import replace

from soapstone.controller.commands import job_commands
from soapstone.protocol import api, messages
from soapstone.spec.job import Resources
from soapstone.spec.waits import WaitReason
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World

SLOW_SECONDS = 25.0


def mark_open(*values, reason):
    return pytest.param(
        *values, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    )


def start_job(world, key, worker_count, strategy="search"):
    job = build_job(100_000, resources=Resources(max_nodes=worker_count))
    submission = api.Submission(api.Specification(job, api.Planning(strategy)), key)
    machine = job_commands.submit_job(world.coordinator, submission)
    world.seeds[machine.record.job_id] = job.seed
    world.wait_for_status(machine.record.job_id, "running", 3)
    return machine


def slow_down_report(report, sender, slow_name, part):
    """Return `report` of node `sender`, as it is while `part` of node `slow_name` is slow."""
    is_slow = sender == slow_name
    work = messages.StepWork(10.0 if is_slow and part == "cpu" else 1.0, 100.0)
    if is_slow and part == "data path":
        work = replace(work, wait_seconds={WaitReason.SAMPLES: SLOW_SECONDS})
    if is_slow and part == "disk reads":  # The replay of its redo log delays the commit.
        work = replace(work, wait_seconds={WaitReason.COMMIT: SLOW_SECONDS})
    is_store_slow = part in ("link", "disk reads")
    waits = {h: SLOW_SECONDS if is_store_slow and h == slow_name else 0.001 for h in report.holders}
    disk_seconds = dict.fromkeys(report.holders, 0.001)
    return replace(
        report, work=work, stored_bytes=250, store_seconds=waits, disk_seconds=disk_seconds
    )


@pytest.mark.parametrize(
    ("part", "worker_count", "strategy"),
    [
        ("cpu", 3, "search"),
        mark_open("cpu", 1, "search", reason="a speed is relative to the job's median node"),
        mark_open("cpu", 3, "pipeline", reason="only a searched plan is compared"),
        mark_open("link", 1, "search", reason="only a worker's link is measured"),
        mark_open("disk reads", 3, "search", reason="only a disk's writes are measured"),
        mark_open("data path", 3, "search", reason="no rule looks at the reads of tokens"),
    ],
)
def test_a_job_leaves_out_a_node_with_a_slow_part(part, worker_count, strategy):
    world = World(seed=1, node_count=6)
    world.work = dict.fromkeys(world.agents, messages.StepWork(1.0, 100.0))
    machine = start_job(world, "job", worker_count, strategy)
    owner, partner = min(machine.run.partners.items())
    slow_name = partner if part == "link" else owner
    for agent in world.agents.values():

        def send_message(message, send=agent.send, sender=agent.name):
            is_report = isinstance(message, messages.StepStored)
            send(slow_down_report(message, sender, slow_name, part) if is_report else message)

        agent.send = send_message
    world.slow_seconds = SLOW_SECONDS
    runs = []
    for _ in range(12):
        world.queue.run_for(SLOW_SECONDS / 2)
        runs.append(machine.run)
    used_names = (run.nodes if part == "link" else run.outline.nodes for run in runs if run)
    assert any(slow_name not in names for names in used_names)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a job counts only its own copies")
def test_small_jobs_spread_their_second_copies():
    world = World(seed=1, node_count=6)
    machines = [start_job(world, str(index), 1) for index in range(6)]
    partners = [name for machine in machines for name in machine.run.partners.values()]
    assert max(map(partners.count, partners)) <= 2
