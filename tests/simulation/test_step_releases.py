"""Which optional steps yield to a job's next step, and when."""

import pytest

from soapstone.controller.archive import archiver
from soapstone.protocol.record import Sizing
from soapstone.spec.job import Checkpoint, Model, Resources
from tests.support.simulation.jobs import finish_job, start_job
from tests.support.simulation.small_disks import SmallDiskWorld
from tests.support.simulation.training import build_job
from tests.support.simulation.world import build_node


def store_ten_steps(world, **settings):
    """Finish a job that keeps steps 1 to 9, and leave half a step free on each disk."""
    job_id = start_job(world, 1, 10, checkpoint=Checkpoint(keep_every=1, **settings))
    finish_job(world, job_id)
    for name in world.agents:
        world.fill_disk(name, 500)
    world.queue.run_for(10)
    assert world.list_pinned_steps(job_id) == [*range(1, 10)]
    return job_id


@pytest.mark.parametrize("is_archived", [False, True])
def test_the_oldest_optional_steps_of_an_ended_job_yield_with_events(monkeypatch, is_archived):
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", 0 if is_archived else 32)
    world = SmallDiskWorld(1, [10**6] * 2)
    ended_id = store_ten_steps(world, keep_steps=(2,))
    assert (ended_id in world.coordinator.jobs) != is_archived
    world.wait_for_status(world.submit_job(build_job(5, seed=2), "new"), "finished")
    assert world.list_pinned_steps(ended_id) == [2, *range(4, 10)]
    events = world.coordinator.membership.events.pending
    assert [event.step for event in events if event.kind == "step_released"] == [1, 3]


def test_the_steps_of_keep_latest_never_yield():
    world = SmallDiskWorld(1, [10**6] * 2)
    ended_id = store_ten_steps(world, keep_latest=9)
    job_id = world.submit_job(build_job(5, seed=2), "new")
    world.queue.run_for(3 * world.release_seconds)
    assert "free disk space" in world.get_status(job_id).reason
    assert world.list_pinned_steps(ended_id) == [*range(1, 10)]


def test_only_the_first_release_for_a_growing_job_waits_for_the_whole_delay():
    world = SmallDiskWorld(1, [10**6] * 2)
    ended_id = store_ten_steps(world)
    job = build_job(13, seed=2, checkpoint=Checkpoint(keep_steps=(3, 6, 9)))
    world.wait_for_status(world.submit_job(job, "new"), "finished", 0, 2 * world.release_seconds)
    assert (world.list_pinned_steps(ended_id), world.failed_write_count) == ([6, 7, 8, 9], 0)


def test_steps_are_released_from_a_full_disk_that_the_job_cannot_do_without():
    world = SmallDiskWorld(1, [10**6] * 2)
    job_id = start_job(world, 9, 1000, checkpoint=Checkpoint(keep_every=2))
    step = world.wait_for_status(job_id, "running").step
    world.fill_disk("node0")
    world.wait_for_status(job_id, "paused")
    assert world.disks["node0"].is_full
    world.wait_for_status(job_id, "running", step + 5)
    assert 1 <= len(world.released) <= 3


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
    ended_id = store_ten_steps(world)
    for name in ("new0", "new1"):
        world.add_node(build_node(name, rack="rack0"))
    job = build_job(5, seed=2, model=Model({"min_plan_nodes": 1, "state_bytes": 4000}))
    job_id = world.submit_job(job, "new")

    def has_committed():
        assert ended_id not in world.coordinator.jobs
        return job_id in world.checker.records and world.checker.records[job_id].step > 0

    world.run_until(has_committed)
