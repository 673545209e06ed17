"""Simulated jobs for which a node computes wrong steps, and their child jobs."""

from soapstone.spec.job import Checkpoint
from tests.support.simulation.actions import wait_until_finished
from tests.support.simulation.training import build_job


def start_job_on_faulty_node(world, min_step=22, wrong_steps=()):
    world.miscompute = lambda name, step: int(name == "node0" and step in wrong_steps)
    job_id = world.submit_job(build_job(30, checkpoint=Checkpoint(keep_every=10)))
    if wrong_steps:
        world.checker.miscomputed_job_ids.add(job_id)
    world.wait_for_status(job_id, min_step=min_step)
    return job_id


def quarantine_node(world):
    world.coordinator.quarantines.quarantine_node("node0", "core 3 is wrong")


def build_child(step, **overrides):
    return build_job(step + 3, start_step=step, start_position=4 * step, **overrides)


def train_parent(world, wrong_steps=(14,)):
    job_id = start_job_on_faulty_node(world, min_step=30, wrong_steps=wrong_steps)
    wait_until_finished(world, job_id)
    world.miscompute = lambda name, step: 0
    return job_id
