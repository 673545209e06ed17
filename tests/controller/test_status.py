"""The speed, time left and reason for waiting in a job's status."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from soapstone.controller.commands import job_commands
from soapstone.controller.job.throughput import (
    MAX_WINDOW_STEPS,
    ThroughputSums,
    ThroughputWindow,
    estimate_remaining_seconds,
)
from soapstone.controller.metadata.layout import Metadata
from soapstone.protocol.api import Specification
from soapstone.spec.checkpoint_steps import count_required_checkpoints
from soapstone.spec.job import Checkpoint, Resources
from tests.support.recipes import PLAIN_DATA, resolve_recipe
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World


@pytest.mark.parametrize("interval", [3, 40, 500])
def test_validation_steps_do_not_change_the_mean(interval):
    window = ThroughputWindow()
    assert window.sum_recent_steps(interval) is None
    for step in range(1, MAX_WINDOW_STEPS + 1000):
        window.add_step(11.0 if step % interval == 0 else 1.0, 100)
        recent = window.sum_recent_steps(interval)
        expected_seconds = 1 + 10 / interval if step >= interval else 1
        assert recent.seconds / recent.step_count == pytest.approx(expected_seconds)


def test_old_steps_leave_the_window():
    window = ThroughputWindow()
    for seconds in [9.0] * 100 + [2.0] * 50:
        window.add_step(seconds, 10)
    assert window.sum_recent_steps(1) == (50, 100.0, 500)


def test_the_status_averages_recent_steps():
    world = World(seed=1, node_count=2)
    job_id = world.submit_job(build_job(1000))
    world.wait_for_status(job_id, "running", min_step=3)
    for seconds in [1.0, 3.0] * 25:
        world.coordinator.jobs[job_id].run.throughput.add_step(seconds, 10)
    status = world.get_status(job_id)
    assert status.tokens_per_second == pytest.approx(5)
    assert status.remaining_seconds == pytest.approx(2 * (1000 - status.step))


def test_an_ended_job_has_the_rate_of_all_its_steps():
    world = World(seed=1, node_count=2)
    job_id = world.submit_job(build_job(70))
    world.wait_for_status(job_id, "running", min_step=5)
    world.run_command(job_commands.pause_job, job_id)
    world.run_command(job_commands.resume_job, job_id)
    status = world.wait_for_status(job_id, "finished")
    rows = Metadata(world.store).read_history(job_id, 0, 200)
    expected = sum(row.metrics.input_tokens for row in rows) / sum(r.step_seconds for r in rows)
    assert status.tokens_per_second == pytest.approx(expected)
    assert expected != pytest.approx(rows[-1].metrics.input_tokens / rows[-1].step_seconds)


def test_the_kept_steps_of_an_earlier_interval_need_disk():
    def update_job(**changes):
        specification = Specification(replace(job, **changes))
        world.run_command(job_commands.update_job, job_id, specification)
        return count_required_checkpoints(world.coordinator.jobs[job_id].job)

    world = World(seed=1, node_count=2)
    job = build_job(1000, checkpoint=Checkpoint(keep_every=10, keep_latest=3))
    job_id = world.submit_job(job)
    world.wait_for_status(job_id, "running", min_step=45)
    checkpoint = Checkpoint(keep_every=400, keep_latest=64)
    assert update_job(checkpoint=checkpoint) == 3 + 2
    assert update_job(checkpoint=checkpoint, name="renamed") == 3 + 2


def test_the_time_limit_caps_the_remaining_time():
    world = World(seed=1, node_count=2)
    job_id = world.submit_job(build_job(10**6, resources=Resources(time_limit_seconds=100)))
    status = world.wait_for_status(job_id, "running", min_step=5)
    machine = world.coordinator.jobs[job_id]
    assert status.remaining_seconds == pytest.approx(100 - machine.writer.confirmed.used_seconds)
    recent = machine.run.throughput.sum_recent_steps(1)
    assert recent.seconds == pytest.approx(machine.record.used_seconds)


def test_the_remaining_time_follows_a_batch_ramp(tmp_path):
    phases = [{"start_step": 5, "global_batch_size": 32}]
    job = resolve_recipe(tmp_path, {}, data=PLAIN_DATA, phases=phases, steps=10)
    record = SimpleNamespace(step=6, last_step=10)
    recent = ThroughputSums(step_count=6, seconds=4 * 1.0 + 2 * 4.0)
    assert estimate_remaining_seconds(job, record, recent) == pytest.approx(4 * 4.0)


def test_the_reason_for_waiting_distinguishes_priority_from_order():
    world = World(seed=1, node_count=2)
    job_ids = [
        world.submit_job(build_job(1000, resources=Resources(min_nodes=2, priority=priority)), key)
        for key, priority in {"low": 0, "high": 5, "later": 5}.items()
    ]
    world.wait_for_status(job_ids[1], "running", min_step=3)
    assert [world.get_status(job_id).reason for job_id in job_ids] == [
        "higher-priority jobs are using the nodes",
        None,
        "earlier jobs are using the nodes",
    ]
