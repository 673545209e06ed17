"""Kept steps that are not released, although a job waits for their space."""

import pytest

from soapstone.spec.job import Checkpoint
from tests.support.simulation.jobs import hold_job, start_job
from tests.support.simulation.small_disks import SmallDiskWorld
from tests.support.simulation.training import build_job


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no step yields to another job")
def test_optional_steps_make_room_for_a_later_job():
    world = SmallDiskWorld(1, [10**6] * 2)
    hold_job(world, start_job(world, 21, 1000, checkpoint=Checkpoint(keep_every=4)))
    for name in world.agents:
        world.fill_disk(name, 1500)
    world.queue.run_for(2)
    job_id = world.submit_job(build_job(3, seed=9), "new")
    world.queue.run_for(2 * world.release_seconds)
    assert world.get_status(job_id).state == "finished"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a failover forgets who was running")
def test_steps_are_released_from_a_full_disk_after_a_failover():
    world = SmallDiskWorld(1, [10**6] * 2)
    job_id = start_job(world, 9, 1000, checkpoint=Checkpoint(keep_every=1))
    for _ in range(40):
        world.fill_disk("node0")
        world.queue.run_for(0.1)
    step = world.wait_for_status(job_id, "paused").step
    world.controllers[-1].kill()
    world.take_over()
    world.queue.run_for(2 * world.release_seconds)
    assert world.get_status(job_id).step > step
