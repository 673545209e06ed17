"""Which optional steps yield to a job's next step, and when."""

import pytest

from soapstone.controller.archive import archiver
from soapstone.controller.commands import job_commands
from soapstone.protocol import messages
from soapstone.protocol.record import Sizing
from soapstone.spec.job import Checkpoint, Model, Resources
from tests.support.simulation.actions import drop_messages
from tests.support.simulation.jobs import finish_job, hold_job, start_job
from tests.support.simulation.small_disks import SmallDiskWorld
from tests.support.simulation.training import build_job
from tests.support.simulation.world import build_node


def resume_on_short_disks(world, last_step=14, keep_every=1, **settings):
    """Pause a job that keeps nine steps or more, and resume it with half a step free."""
    checkpoint = Checkpoint(keep_every=keep_every, **settings)
    job_id = start_job(world, 10 * keep_every, last_step, checkpoint=checkpoint)
    hold_job(world, job_id)
    for name in world.agents:
        world.fill_disk(name, 500)
    world.queue.run_for(2)
    world.run_command(job_commands.resume_job, job_id)
    return job_id


def test_the_oldest_optional_steps_yield_with_events():
    world = SmallDiskWorld(1, [10**6] * 2)
    world.wait_for_status(resume_on_short_disks(world, keep_steps=(2,)), "finished")
    events = world.coordinator.membership.events.pending
    assert [event.step for event in events if event.kind == "step_released"] == [1, 3]


def test_the_steps_of_keep_latest_never_yield():
    world = SmallDiskWorld(1, [10**6] * 2)
    job_id = resume_on_short_disks(world, keep_latest=9)
    steps = world.list_pinned_steps(job_id)
    world.queue.run_for(3 * world.release_seconds)
    assert world.list_pinned_steps(job_id) == steps


def test_only_the_first_release_for_a_growing_job_waits_for_the_whole_delay():
    world = SmallDiskWorld(1, [10**6] * 2)
    job_id = resume_on_short_disks(world, 131, keep_every=12, keep_steps=(124, 126, 128))
    world.wait_for_status(job_id, "finished", seconds=2 * world.release_seconds)
    assert len({time for time, _, _ in world.released}) > 1
    assert world.failed_write_count == 0


def test_a_release_that_the_heartbeats_show_late_is_not_repeated():
    world = SmallDiskWorld(1, [10**6] * 2)
    job_id = resume_on_short_disks(world)
    for agent in world.agents.values():
        drop_messages(agent, messages.Retain)
    world.queue.run_for(1.9 * world.release_seconds)
    assert [step for _, _, step in world.released] == [1, 2]
    assert world.get_status(job_id).state == "starting"


def test_steps_are_released_from_a_full_disk_that_the_job_cannot_do_without():
    world = SmallDiskWorld(1, [10**6] * 2)
    job_id = start_job(world, 9, 1000, checkpoint=Checkpoint(keep_every=2))
    step = world.wait_for_status(job_id, "running").step
    world.fill_disk("node0")
    world.wait_for_status(job_id, "paused")
    assert world.disks["node0"].is_full
    world.wait_for_status(job_id, "running", step + 5)
    assert 1 <= len(world.released) <= 3


def test_no_step_is_released_for_another_job():
    world = SmallDiskWorld(1, [10**6] * 2)
    ended_id = start_job(world, 1, 10, checkpoint=Checkpoint(keep_every=1))
    finish_job(world, ended_id)
    job_id = world.submit_job(build_job(1000, seed=2), "new")
    world.wait_for_status(job_id, "running", 2)
    for _ in range(40):
        world.fill_disk("node0")
        world.queue.run_for(0.1)
    world.queue.run_for(3 * world.release_seconds)
    assert world.list_pinned_steps(ended_id) == [*range(1, 10)]


@pytest.mark.parametrize("state_bytes", [1000, 4000])
def test_no_step_is_released_from_a_full_disk_for_jobs_that_stay_queued(state_bytes):
    world = SmallDiskWorld(1, [10**6] * 2)
    settings = {"resources": Resources(min_nodes=2), "checkpoint": Checkpoint(keep_every=1)}
    job_id = start_job(world, 20, 1000, **settings)
    model = Model({"min_plan_nodes": 1, "state_bytes": state_bytes})
    for index in range(3):
        queued_id = world.submit_job(build_job(9, model=model, **settings), str(index))
        sizing = Sizing(2, None, state_bytes, step_node_seconds=1.0)
        world.coordinator.jobs[queued_id].writer.update(sizing=sizing)
    for _ in range(40):
        world.fill_disk("node0")
        world.queue.run_for(0.1)
    step = world.wait_for_status(job_id, "paused").step
    world.wait_for_status(job_id, "running", step + 1)
    assert 1 <= len(world.released) <= 3


def test_a_job_leaves_out_a_short_disk_without_reading_its_archived_jobs(monkeypatch):
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", 0)
    world = SmallDiskWorld(1, [10**6] * 2)
    ended_id = start_job(world, 1, 10, checkpoint=Checkpoint(keep_every=1))
    finish_job(world, ended_id)
    for name in world.agents:
        world.fill_disk(name, 500)
    world.queue.run_for(10)
    for name in ("new0", "new1"):
        world.add_node(build_node(name, rack="rack0"))
    job = build_job(5, seed=2, model=Model({"min_plan_nodes": 1, "state_bytes": 4000}))
    job_id = world.submit_job(job, "new")

    def has_committed():
        assert ended_id not in world.coordinator.jobs
        return job_id in world.checker.records and world.checker.records[job_id].step > 0

    world.run_until(has_committed)
