"""A takeover replaces a witness whose disk is new, before the coordinator runs."""

from tests.support.simulation.actions import wait_until_finished
from tests.support.simulation.jobs import start_job
from tests.support.simulation.world import World


def test_a_takeover_replaces_the_only_witness_of_one_of_two_hosts():
    world = World(seed=1, node_count=3, nodes_per_host=2)
    job_id = start_job(world, 3)
    wait_until_finished(world, job_id)
    world.controllers[-1].kill()
    world.restart_node("node2", is_wiped=True)
    world.take_over()
    world.wait_for_status(job_id, "finished")
