"""One account of each disk serves admission, resumes, plans and retention."""

import pytest
from msgspec.structs import replace

from soapstone.controller.commands import job_commands
from soapstone.protocol import api
from soapstone.spec.job import Checkpoint, Resources
from tests.support.simulation.jobs import hold_job, start_job
from tests.support.simulation.limited_disk import LimitedDisk
from tests.support.simulation.small_disks import SmallDiskWorld
from tests.support.simulation.stored_steps import STATE_BYTES
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World, build_node

ONE_NODE = Resources(max_nodes=1)


def limit_disks(world, job_id, state_count):
    for agent in world.agents.values():
        LimitedDisk(agent, job_id, int(state_count * STATE_BYTES))
    world.queue.run_for(2)


def check_new_job_finishes(world):
    job_id = world.submit_job(build_job(3, seed=9, resources=ONE_NODE), "new")
    world.queue.run_for(60)
    assert world.get_status(job_id).state == "finished"


def test_a_resume_claims_no_space_that_another_job_has_claimed():
    world = World(seed=1, node_count=3)
    settings = {"checkpoint": Checkpoint(keep_every=1000, keep_latest=40), "resources": ONE_NODE}
    paused_id = start_job(world, 2, 10**6, **settings)
    limit_disks(world, paused_id, 40)
    hold_job(world, paused_id)
    other_id = world.submit_job(build_job(10**6, seed=2, **settings), "other")
    world.wait_for_status(other_id, "running", 2)
    world.run_command(job_commands.resume_job, paused_id)
    check_new_job_finishes(world)


def test_no_run_starts_with_a_share_that_its_only_partner_cannot_hold():
    world = World(seed=1, node_count=0)
    world.add_node(build_node("large"))
    world.add_node(replace(build_node("small"), disk_bytes=STATE_BYTES))
    world.add_node(replace(build_node("other-small"), disk_bytes=STATE_BYTES))
    job = build_job(1000)
    model = replace(job.model, config={"min_plan_nodes": 1, "node_disk_bytes": 4 * STATE_BYTES})
    job_id = world.submit_job(replace(job, model=model, checkpoint=Checkpoint(keep_latest=0)))
    world.queue.run_for(10)
    assert world.coordinator.jobs[job_id].run is None
    assert "free disk space on" in world.get_status(job_id).reason


@pytest.mark.parametrize("keep_every", [1, 3])
def test_the_kept_steps_of_a_shrunk_job_leave_room_for_its_next_step(keep_every):
    world = World(seed=1, node_count=6)
    job_id = start_job(world, 16 * keep_every, 1000, checkpoint=Checkpoint(keep_every=keep_every))
    hold_job(world, job_id)
    world.queue.run_for(30)
    disks = [LimitedDisk(agent, job_id, 0) for agent in world.agents.values()]
    for disk in disks:
        disk.capacity_bytes = STATE_BYTES - disk.count_free_bytes()
    world.queue.run_for(2)
    job = replace(world.coordinator.jobs[job_id].job, resources=ONE_NODE)
    world.run_command(job_commands.update_job, job_id, api.Specification(job))
    world.run_command(job_commands.resume_job, job_id)
    last_step = world.get_status(job_id).step + 40

    def has_trained():
        assert min(disk.count_free_bytes() for disk in disks) >= 0
        return world.get_status(job_id).step >= last_step

    world.run_until(has_trained, interval_seconds=0.02)
    assert len(world.checker.records[job_id].pins) == 16  # Moves have sufficed.


@pytest.mark.parametrize("min_nodes", [None, 4])
@pytest.mark.parametrize("free_bytes", [0, 1500])
def test_one_short_disk_of_four_costs_no_kept_step(equal_shares, free_bytes, min_nodes):
    world = SmallDiskWorld(1, [10**6] * 4)
    resources = Resources(min_nodes=min_nodes)
    job_id = start_job(world, 21, 60, checkpoint=Checkpoint(keep_every=5), resources=resources)
    hold_job(world, job_id)
    world.fill_disk("node0", free_bytes)
    world.queue.run_for(2)
    world.run_command(job_commands.resume_job, job_id)
    world.wait_for_status(job_id, "finished", seconds=200)
    assert (world.list_pinned_steps(job_id), world.failed_write_count) == ([*range(5, 60, 5)], 0)


@pytest.mark.parametrize("job_count", [3, 6])
def test_small_jobs_spread_their_second_copies(job_count):
    world = World(seed=1, node_count=6)
    job_ids = [
        world.submit_job(build_job(1000, seed=seed, resources=ONE_NODE), str(seed))
        for seed in range(job_count)
    ]
    for job_id in job_ids:
        world.wait_for_status(job_id, "running", 2)
    runs = [world.coordinator.jobs[job_id].run for job_id in job_ids]
    assert len({name for run in runs for name in run.partners.values()}) == job_count
