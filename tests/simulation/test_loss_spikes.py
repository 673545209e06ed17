"""Loss spikes are reported, and steps for a rollback are kept in spare disk space."""

import math
import random
from itertools import pairwise

import pytest
from msgspec.structs import replace

from soapstone.controller import commands
from soapstone.controller.job.loss_spikes import MAX_LISTED_SPIKES, observe_loss
from soapstone.controller.queue.admission import count_stored_bytes
from soapstone.controller.replication.rollback_steps import MAX_RECENT_COUNT, add_recent_step
from soapstone.protocol import api
from soapstone.protocol.checkpoint import Checkpoint, StateKey
from soapstone.protocol.record import JobRecord, Origin, Sizing, StoredCheckpoint
from soapstone.spec.job import Checkpoint as CheckpointSettings
from tests.simulation.test_restore import restore_metadata
from tests.simulation.training import build_job
from tests.simulation.world import World
from tests.support.history import generate_row


def detect_spikes(losses):
    state = (None, ())
    for step, loss in enumerate(losses, 1):
        state = observe_loss(*state, step, loss)
    return state[1]


def list_pin_names(world, job_id):
    return sorted(pin.name for pin in world.checker.records[job_id].pins)


@pytest.mark.parametrize("deviation", [0, 0.003, 0.03, 0.1])
def test_noise_is_no_spike(deviation):
    generator = random.Random(1)
    trend = (2 + 9 / math.sqrt(step) for step in range(1, 25_001))
    assert not detect_spikes(loss * generator.lognormvariate(0, deviation) for loss in trend)


def test_only_a_large_rise_counts_in_the_first_steps():
    assert not detect_spikes([0.5, 3.0, 1.0, 4.0])
    assert [spike.step for spike in detect_spikes([5.1, 36.6, 20.0])] == [2]


def test_the_spike_without_a_recovery_stays_listed():
    spikes = detect_spikes([3.0] * 50 + [9.0] * 200 + ([9.0] * 9 + [30.0, 36.6]) * 20)
    assert len(spikes) == MAX_LISTED_SPIKES
    assert (spikes[0].step, spikes[0].previous_loss, spikes[0].recovery_step) == (51, 3.0, None)
    assert (spikes[-2].step, spikes[-2].peak_loss, spikes[-2].recovery_step) == (458, 36.6, 460)


@pytest.mark.parametrize("step_seconds", [3, 40, 100, 700, 2000])
def test_recent_steps_are_at_most_an_hour_apart(step_seconds):
    record = JobRecord(
        job_id="", name="", submitted_at=0, start_step=0, last_step=10**6, specification_id=""
    )
    template = replace(generate_row(1), step_seconds=step_seconds)
    for step in range(1, 12 * 3600 // step_seconds):
        row = replace(template, committed_at=step * step_seconds)
        checkpoint = Checkpoint(key=StateKey(step, 1), chunk_count=1, job_hash="", row=row)
        record = replace(record, used_seconds=row.committed_at)
        if pins := add_recent_step(record, StoredCheckpoint(checkpoint, "")):
            record = replace(record, pins=pins[-MAX_RECENT_COUNT:])
    times = [pin.stored.checkpoint.row.committed_at for pin in record.pins] + [row.committed_at]
    assert max(later - earlier for earlier, later in pairwise(times)) <= 3600
    assert times[-1] - times[0] >= 5 * 3600


@pytest.mark.parametrize(("snapshot_interval", "step", "kept_step"), [(1, 66, 32), (4, 20, 19)])
def test_a_spike_is_rolled_back_after_a_failover(snapshot_interval, step, kept_step):
    world = World(seed=1, snapshot_interval=snapshot_interval)
    world.compute_loss = lambda number: 36.6 if number >= step else 5.1
    job = build_job(100)
    job_id = world.submit_job(job)
    world.wait_for_status(job_id, "running", step - 3, seconds=600)
    world.take_over()
    world.agents["node0"].kill()
    status = world.wait_for_status(job_id, "finished", seconds=600)
    assert status.rollback_steps == {step: kept_step}
    assert list_pin_names(world, job_id) == [f"spike-{kept_step}"]
    child = replace(job, start_step=kept_step, start_position=4 * kept_step, last_step=40)
    child_id = world.submit_job(child, "child", Origin(job_id, kept_step))
    assert world.wait_for_status(child_id, "finished", seconds=600).parent == job_id
    world.checker.check_history(child_id)


def test_rollback_steps_use_only_spare_disk_space():
    world = World(seed=2)
    world.compute_loss = lambda step: 36.6 if step == 45 else 5.1
    job_id = world.submit_job(build_job(1000, checkpoint=CheckpointSettings(keep_steps=(3,))))
    world.wait_for_status(job_id, "running", 65, seconds=600)
    assert list_pin_names(world, job_id) == ["keep-step-3", "recent-32", "recent-64", "spike-32"]
    assert count_stored_bytes(world.coordinator.jobs[job_id]) == 2 * 2 * 1000
    world.get_free_disk_bytes = lambda node: node.disk_bytes // 10
    assert world.wait_for_status(job_id, "running", 130, seconds=600).rollback_steps == {45: 3}
    assert list_pin_names(world, job_id) == ["keep-step-3"]
    world.get_free_disk_bytes = lambda node: node.disk_bytes
    world.run_until(lambda: len(list_pin_names(world, job_id)) == 2)
    world.run_command(commands.cancel_job, job_id)
    world.run_until(lambda: world.checker.records[job_id].pins[-1].lifetime_seconds)


def test_recent_steps_survive_a_metadata_rollback_and_yield_to_a_queued_job():
    world = World(seed=3, stores_registry=True)
    job_id = world.submit_job(build_job(1000))
    world.wait_for_status(job_id, "running", 40, seconds=600)
    backup = dict(world.store.entries)
    world.wait_for_status(job_id, "running", 100, seconds=600)
    restore_metadata(world, backup, is_detected=True)
    world.wait_for_status(job_id, "running", 110, seconds=600)
    assert list_pin_names(world, job_id) == ["recent-64", "recent-96"]
    submission = api.Submission(api.Specification(build_job()), "large")
    commands.submit_job(world.coordinator, submission, sizing=Sizing(1, None, 2**31, 1.0))
    world.run_until(lambda: not list_pin_names(world, job_id))
