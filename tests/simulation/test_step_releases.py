"""Which optional steps yield to a job's next step, and when."""

from soapstone.controller.commands import job_commands
from soapstone.protocol import messages
from soapstone.spec.job import Checkpoint
from tests.support.simulation.actions import drop_messages
from tests.support.simulation.jobs import finish_job, hold_job, start_job
from tests.support.simulation.small_disks import SmallDiskWorld
from tests.support.simulation.training import build_job


def resume_on_short_disks(world, last_step=14, **settings):
    """Pause a job that keeps steps 1 to 9 or more, and resume it with half a step free."""
    job_id = start_job(world, 10, last_step, checkpoint=Checkpoint(keep_every=1, **settings))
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
    job_id = resume_on_short_disks(world, 40, keep_steps=(15, 20, 25))
    world.wait_for_status(job_id, "finished", seconds=2.5 * world.release_seconds)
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
