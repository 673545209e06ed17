"""An update of `skip_steps` is fenced like a restart, and never changes a committed step."""

import pytest
from msgspec.structs import replace

from soapstone.protocol.encoding import compress_value
from soapstone.spec.errors import InputError
from tests.support.simulation.jobs import update_skip_steps
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World


def test_only_uncommitted_steps_can_change():
    world = World(seed=1)
    job_id = world.submit_job(build_job(30, skip_steps=(2, 25)))
    status = world.wait_for_status(job_id, "running", 3)
    with pytest.raises(InputError, match="must keep 2"):
        update_skip_steps(world, job_id, 20)
    with pytest.raises(InputError, match="cannot gain 3"):
        update_skip_steps(world, job_id, 2, 3)
    update_skip_steps(world, job_id, 2, 20, 21)
    world.wait_for_status(job_id, "finished", seconds=200)
    checkpoint = world.checker.records[job_id].latest.checkpoint
    assert checkpoint.skip_steps == ((2, 3), (20, 22))
    assert checkpoint.key.generation > status.generation


def test_a_failed_job_runs_again_when_it_gains_a_skipped_step():
    world = World(seed=1)
    world.step_errors[6] = "overflow"
    job_id = world.submit_job(build_job(30))
    world.wait_for_status(job_id, "failed")
    world.step_errors.clear()
    update_skip_steps(world, job_id, 6)
    assert set(world.wait_for_status(job_id, "running", 6).nodes) == set(world.agents)


def test_the_checkpoint_overrides_the_skipped_steps_of_an_older_specification():
    world = World(seed=1)
    job_id = world.submit_job(build_job(30, skip_steps=(2,)))
    world.wait_for_status(job_id, "running", 3)
    jobs = []

    def restore_specification(machine):
        old = replace(machine.specification, job=build_job(30, skip_steps=(3, 25)))
        machine.writer.update(specification_id=machine.writer.add_blob(compress_value(old)))
        jobs.append(machine.job)

    world.run_command(restore_specification, job_id)
    assert jobs[0].skip_steps == (2, 25)
