"""Start, update, pause, finish and delete the jobs of a simulated cluster."""

from msgspec.structs import replace

from soapstone.controller.commands import job_commands
from soapstone.protocol import api
from tests.support.simulation.training import build_job


def start_job(world, min_step=3, last_step=30, **overrides):
    job_id = world.submit_job(build_job(last_step, **overrides))
    world.wait_for_status(job_id, "running", min_step)
    return job_id


def finish_job(world, job_id):
    status = world.wait_for_status(job_id, "finished", seconds=200)
    world.queue.run_for(1)
    world.checker.check_history(job_id)
    return status


def hold_job(world, job_id):
    world.run_command(job_commands.pause_job, job_id)
    world.wait_for_status(job_id, "paused")
    world.queue.run_for(1)


def update_checkpoint(world, job_id, **changes):
    job = job_commands.find_job(world.coordinator, job_id).job
    updated = replace(job, checkpoint=replace(job.checkpoint, **changes))
    world.run_command(job_commands.update_job, job_id, api.Specification(updated))


def update_skip_steps(world, job_id, *steps):
    def run_update(machine):
        job = replace(machine.job, skip_steps=steps)
        job_commands.update_job(machine, replace(machine.specification, job=job))

    world.run_command(run_update, job_id)


def delete_job(world, job_id):
    job_commands.delete_job(world.coordinator, job_id).flush()
    world.queue.run_for(3)
