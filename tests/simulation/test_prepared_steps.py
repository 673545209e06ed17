"""A prepared step that one rollback has adopted survives the next one."""

import pytest

from tests.simulation.test_late_nodes import kill_nodes, kill_nodes_at_commit, restart_nodes
from tests.simulation.test_restore import finish_job, restore_metadata
from tests.simulation.test_scenarios import start_job
from tests.simulation.world import World, build_node

PREPARED_STEP = 9


def kill_nodes_at_preparation(world, job_id):
    """Return the name of the only node that has prepared `PREPARED_STEP`."""

    def list_prepared_nodes():
        records = ((name, agent.store.disk.records[job_id]) for name, agent in world.agents.items())
        return [n for n, r in records if r.prepared and r.prepared.key.step == PREPARED_STEP]

    while not (names := list_prepared_nodes()):
        world.queue.run_for(0.00001)
    kill_nodes(world, list(world.agents))
    (name,) = names
    return name


@pytest.mark.parametrize("delay_seconds", [0, 2], ids=["during-the-wait", "after-the-wait"])
@pytest.mark.parametrize("seed", range(5))
def test_a_step_that_one_host_prepared_survives_a_second_rollback(seed, delay_seconds):
    world = World(seed, stores_registry=True)
    job_id = start_job(world)
    backup = dict(world.store.entries)
    name = kill_nodes_at_preparation(world, job_id)
    other_names = sorted(world.agents.keys() - {name})
    restore_metadata(world, backup, is_detected=True)
    restart_nodes(world, other_names)
    world.queue.run_for(delay_seconds)
    world.restart_node(name)
    kill_nodes_at_commit(world, job_id, PREPARED_STEP)
    restore_metadata(world, backup, is_detected=True)
    restart_nodes(world, other_names)
    assert world.wait_for_status(job_id).step >= PREPARED_STEP
    finish_job(world, job_id)


def test_a_host_without_the_job_records_the_adopted_step():
    world = World(1, node_count=2, stores_registry=True)
    job_id = start_job(world)
    backup = dict(world.store.entries)
    name = kill_nodes_at_preparation(world, job_id)
    restore_metadata(world, backup, is_detected=True)
    world.add_node(build_node("new"))
    world.queue.run_for(1)
    world.restart_node(name)
    kill_nodes_at_commit(world, job_id, PREPARED_STEP)
    restore_metadata(world, backup, is_detected=True)
    restart_nodes(world, sorted(world.agents.keys() - {name}))
    assert world.wait_for_status(job_id).step >= PREPARED_STEP
