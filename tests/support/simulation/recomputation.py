"""Run `verify` and `rebuild` on a simulated cluster."""

from soapstone.controller.commands.recomputation_commands import rebuild_job, verify_job
from soapstone.protocol.api import BackupDescription, VerifyRequest
from soapstone.protocol.record import Origin
from soapstone.spec.job import Checkpoint, InitialState, InputFile
from tests.support.simulation.actions import retire_absent_nodes
from tests.support.simulation.jobs import finish_job, start_job
from tests.support.simulation.training import build_job
from tests.support.simulation.world import build_node


def describe_backup(url, step, digest):
    """Return a backup whose only file is `url`."""
    files = (InputFile(url, 1, ""),)
    return BackupDescription(build_job(), step, InitialState(files, files, files, digest), None)


def replace_nodes(world, job_id):
    """Take both holders of every chunk away, and add two empty nodes."""
    for index in range(2):
        world.agents[f"node{index}"].kill()
        world.add_node(build_node(f"node{index + 2}"))
    retire_absent_nodes(world)
    world.queue.run_for(3)
    return world.get_status(job_id).step


def wait_for_recomputed_step(world, job_id, step):
    def has_step():
        recomputation = world.checker.records[job_id].recomputation
        return recomputation is not None and recomputation.step >= step

    world.run_until(has_step, 120)


def wait_for_result(world, job_id):
    writer = world.coordinator.jobs[job_id].writer
    world.run_until(lambda: writer.is_idle and not writer.desired.is_recomputing, 200)
    return world.wait_for_status(job_id)


def run_verification(world, job_id, from_step=None, to_step=None):
    world.run_command(verify_job, job_id, VerifyRequest(from_step, to_step))
    return wait_for_result(world, job_id)


def start_rebuild(world, recomputed_step=20):
    job_id = start_job(world, min_step=110, last_step=120, checkpoint=Checkpoint(keep_latest=0))
    step = replace_nodes(world, job_id)
    world.run_command(rebuild_job, job_id)
    wait_for_recomputed_step(world, job_id, recomputed_step)
    return job_id, step


def start_child(world):
    parent_id = start_job(world, last_step=10)
    finish_job(world, parent_id)
    job = build_job(40, start_step=10, start_position=40, checkpoint=Checkpoint(keep_every=20))
    job_id = world.submit_job(job, "child", Origin(parent_id, 10))
    world.wait_for_status(job_id, min_step=14)
    return parent_id, job_id
