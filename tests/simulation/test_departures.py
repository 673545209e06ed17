"""A node that gets SIGTERM hands over its work and its copies before it exits."""

import pytest

from soapstone.spec.job import Checkpoint
from tests.support.simulation.jobs import finish_job, start_job
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World


def terminate_nodes(world, names):
    for name in names:
        world.agents[name].terminate()
    world.run_until(lambda: not any(world.agents[name].is_alive for name in names), 30)


@pytest.mark.parametrize("snapshot_interval", [1, 4])
@pytest.mark.parametrize("node_count", [3, 6])
@pytest.mark.parametrize("seed", range(3))
def test_a_rolling_reboot_with_empty_disks_loses_no_step_and_no_copy(
    seed, node_count, snapshot_interval
):
    world = World(seed, node_count, snapshot_interval=snapshot_interval)
    ended_id = world.submit_job(build_job(2, seed=2), "ended")
    finish_job(world, ended_id)
    job_id = start_job(world, last_step=900, checkpoint=Checkpoint(keep_every=3, keep_latest=2))
    for name in list(world.agents):
        terminate_nodes(world, [name])
        world.restart_node(name, is_wiped=True)
        for record in world.checker.records.values():
            for stored in record.list_checkpoints():
                assert world.checker.count_copies(record.job_id, stored.checkpoint.key) >= 2
        world.queue.run_for(2)
    world.run_until(lambda: world.get_status(job_id).latest.node_count == node_count, 20)
    assert world.get_status(job_id).recovery_count == 0
    world.checker.check_history(job_id)


@pytest.mark.parametrize(("node_count", "leaving_count"), [(2, 1), (4, 3), (4, 4)])
def test_without_two_other_hosts_nodes_only_complete_their_step(node_count, leaving_count):
    world = World(seed=1, node_count=node_count)
    job_id = start_job(world)
    step = world.coordinator.jobs[job_id].record.step
    names = list(world.agents)[:leaving_count]
    terminate_nodes(world, names)
    assert world.checker.records[job_id].step == step + 1
    for name in names:
        world.restart_node(name)
    assert finish_job(world, job_id).recovery_count == 0


def test_a_step_that_outlasts_the_grace_period_costs_one_recovery():
    world = World(seed=1)
    job_id = start_job(world, last_step=8)
    world.slow_seconds = 10
    world.queue.run_for(2)
    world.agents["node0"].terminate(grace_seconds=1)
    assert finish_job(world, job_id).recovery_count == 1
