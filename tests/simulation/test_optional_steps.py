"""The steps that the controller has chosen to keep never take the space of a job's next step."""

import pytest
from msgspec.structs import replace

from soapstone.controller.commands import job_commands
from soapstone.controller.job import loss_spikes
from soapstone.controller.nodes.disk_account import RELEASE_PERIODS
from soapstone.controller.resident.admission import count_stored_bytes
from soapstone.protocol import api
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint, Resources
from tests.support.simulation.jobs import hold_job, start_job
from tests.support.simulation.limited_disk import LimitedDisk
from tests.support.simulation.stored_steps import STATE_BYTES
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World


def list_pin_steps(world, job_id):
    return sorted(pin.stored.step for pin in world.checker.records[job_id].pins)


def limit_disks(world, job_id, state_count):
    capacity_bytes = int(state_count * STATE_BYTES)
    return [LimitedDisk(agent, job_id, capacity_bytes) for agent in world.agents.values()]


@pytest.mark.parametrize(
    ("settings", "state_count", "expected_steps"),
    [
        ({}, 7.5, [4, 8, 12, 16, 20]),
        ({}, 5.5, [12, 16, 20]),
        ({"keep_steps": (4,)}, 5.5, [4, 4, 16, 20]),
        ({"keep_latest": 5}, 6.5, [4, 8, 12, 16, 20]),
        ({}, 2.5, [4, 8, 12, 16, 20]),  # No release would make room.
    ],
)
def test_the_oldest_optional_steps_make_room_for_a_run(settings, state_count, expected_steps):
    world = World(seed=1, node_count=2)
    job_id = start_job(world, 21, 1000, checkpoint=Checkpoint(keep_every=4, **settings))
    hold_job(world, job_id)
    limit_disks(world, job_id, state_count)
    world.queue.run_for(2)
    world.run_command(job_commands.resume_job, job_id)
    world.run_until(lambda: world.coordinator.jobs[job_id].run)
    assert list_pin_steps(world, job_id) == expected_steps


def test_a_start_on_a_disk_that_is_short_for_a_while_deletes_no_kept_step():
    world = World(seed=1, node_count=2)
    job_id = start_job(world, 21, 1000, checkpoint=Checkpoint(keep_every=4))
    hold_job(world, job_id)
    disks = limit_disks(world, job_id, 5.5)
    world.queue.run_for(2)
    world.run_command(job_commands.resume_job, job_id)
    world.queue.run_for(RELEASE_PERIODS * world.timeouts.exclusion_seconds - 2)
    for disk in disks:
        disk.capacity_bytes = 100 * STATE_BYTES
    world.run_until(lambda: world.coordinator.jobs[job_id].run)
    assert list_pin_steps(world, job_id) == [4, 8, 12, 16, 20]


def begin_spikes_at(monkeypatch, steps):
    def observe_loss(job, record, latest):
        is_due = latest.step in steps
        return loss_spikes._begin_spike(job, record, latest.step, 9.0) if is_due else record

    monkeypatch.setattr(loss_spikes, "observe_loss", observe_loss)


def test_the_steps_before_spikes_leave_room_for_the_next_step(monkeypatch):
    begin_spikes_at(monkeypatch, (20, 50))
    world = World(seed=1, node_count=2)
    job_id = start_job(world, last_step=90)
    disks = limit_disks(world, job_id, 3.5)
    world.wait_for_status(job_id, min_step=52, seconds=200)
    while (status := world.get_status(job_id)).step < 60:
        assert min(disk.count_free_bytes() for disk in disks) >= 0
        world.queue.run_for(0.05)
    assert status.loss_spike.kept_step in (*list_pin_steps(world, job_id), None)


def test_no_quota_counts_the_steps_before_spikes(monkeypatch):
    begin_spikes_at(monkeypatch, (5, 9))
    world = World(seed=1, node_count=2)
    job_id = start_job(world, min_step=12)
    assert len(set(list_pin_steps(world, job_id))) == 2
    assert count_stored_bytes(world.coordinator.jobs[job_id]) == 2 * STATE_BYTES


@pytest.mark.parametrize("other_state", ["absent", "running", "paused"])
def test_kept_steps_leave_room_for_the_next_step_of_another_job(other_state):
    world = World(seed=1, node_count=2)
    resources = Resources(max_nodes=1)
    if other_state != "absent":
        other_id = world.submit_job(build_job(1000, seed=2, resources=resources), "other")
        world.wait_for_status(other_id, "running", 2)
        if other_state == "paused":
            hold_job(world, other_id)
    job_id = start_job(world, 1, 1000, checkpoint=Checkpoint(keep_every=12), resources=resources)
    limit_disks(world, job_id, 8.2)
    world.wait_for_status(job_id, min_step=90, seconds=200)
    kept_count = len(list_pin_steps(world, job_id))
    assert kept_count >= 4 if other_state == "absent" else kept_count <= 3


def test_an_update_cannot_claim_the_space_that_another_job_has_claimed():
    world = World(seed=1, node_count=2)
    job_ids = [
        world.submit_job(build_job(10**6, seed=seed, resources=Resources(max_nodes=1)), str(seed))
        for seed in (1, 2)
    ]
    for job_id in job_ids:
        world.wait_for_status(job_id, "running", 2)
    limit_disks(world, job_ids[0], 60)
    world.queue.run_for(2)

    def keep_steps(job_id, count):
        machine = world.coordinator.jobs[job_id]
        job = replace(machine.job, checkpoint=Checkpoint(keep_every=1000, keep_latest=count))
        job_commands.check_limits(world.coordinator, job_id, job, machine.record.user, None)
        job_commands.update_job(machine, api.Specification(job))

    keep_steps(job_ids[0], 40)
    with pytest.raises(InputError, match="other jobs have claimed"):
        keep_steps(job_ids[1], 40)
    keep_steps(job_ids[1], 10)
