"""Only training counts against a job's time limit."""

from soapstone.spec.job import Resources
from tests.support.simulation.jobs import finish_job, start_job
from tests.support.simulation.world import World


def test_an_outage_of_the_metadata_spends_no_time_limit():
    world = World(seed=1, node_count=7)
    resources = Resources(max_nodes=2, time_limit_seconds=40.0)
    job_id = start_job(world, last_step=20, resources=resources)
    machine = world.coordinator.jobs[job_id]
    for name in world.agents.keys() - machine.run.nodes:
        world.agents[name].frozen_until = world.queue.now + 60
    world.queue.run_for(55)
    assert machine.record.step < 10 and world.coordinator.membership.log_problem
    finish_job(world, job_id)
    assert machine.record.used_seconds < 20 and machine.record.recovery_count == 0
