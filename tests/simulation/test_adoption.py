"""A new controller continues the run of its predecessor, if it can prove that to be intact."""

import pytest

from soapstone.controller.commands import job_commands
from soapstone.protocol import messages
from soapstone.protocol.checkpoint import StateKey
from soapstone.spec.job import Resources
from tests.support.simulation.actions import fail_over
from tests.support.simulation.jobs import finish_job, start_job
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World


def list_workers(world):
    return [agent.worker for agent in world.agents.values() if agent.worker]


def stop_controller(world, seconds=2.0):
    """Kill the controller, and return once the workers have stored the step after the record's."""
    world.controllers[-1].kill()
    world.queue.run_for(seconds)


@pytest.mark.parametrize("snapshot_interval", [1, 4])
@pytest.mark.parametrize("fault", ["crash", "silent crash", "freeze", "takeover"])
def test_a_failover_at_any_moment_restarts_no_worker(fault, snapshot_interval):
    for seed in range(8):
        world = World(seed, snapshot_interval=snapshot_interval)
        job_id = start_job(world, last_step=12)
        world.queue.run_for(world.queue.random.uniform(0, 1))
        workers = list_workers(world)
        if fault == "freeze":
            world.controllers[-1].frozen_until = world.queue.now + 8
        elif fault == "takeover":
            world.start_controller()
        else:
            world.controllers[-1].kill(is_silent=fault == "silent crash")
        status = finish_job(world, job_id)
        assert (status.recovery_count, status.latest.generation) == (0, workers[0].generation)
        assert [worker.applied_step for worker in workers] == [12] * 4
        world.close()


def test_successive_controllers_adopt_all_jobs_and_start_no_other_on_their_nodes():
    world = World(seed=1)
    job = build_job(20, resources=Resources(min_nodes=2, max_nodes=2))
    job_ids = [world.submit_job(job, f"key{index}") for index in range(3)]
    for job_id in job_ids[:2]:
        world.wait_for_status(job_id, "running", 1)
    workers = list_workers(world)
    for _ in range(3):
        fail_over(world)
        world.queue.run_for(1.5)
        assert list_workers(world) == workers
    assert [finish_job(world, job_id).recovery_count for job_id in job_ids] == [0, 0, 0]


def test_a_job_whose_stored_plan_is_outdated_takes_no_node_of_a_running_job():
    world = World(seed=1)
    first_id = start_job(world, last_step=60)
    world.plan_seconds = 5.0
    second = build_job(60, seed=2, resources=Resources(min_nodes=2, max_nodes=2, priority=1))
    second_id = world.submit_job(second, "second")
    world.run_until(lambda: world.get_status(first_id).state == "starting")
    world.plan_seconds = 0.0
    world.coordinator.jobs[second_id].plans.cancel_requests()
    world.wait_for_status(second_id, "running", 1)
    assert world.get_status(first_id).state == "starting"
    fail_over(world)
    status = finish_job(world, second_id)
    assert (status.recovery_count, status.latest.generation) == (0, 1)


@pytest.mark.parametrize("fault", ["node", "worker", "failure"])
def test_a_loss_during_the_failover_costs_one_recovery(fault):
    world = World(seed=1)
    job_id = start_job(world)
    stop_controller(world)
    agent = world.agents["node1"]
    if fault == "node":
        agent.kill()
    elif fault == "worker":
        agent.kill_worker()
    else:
        agent.worker.fail("corruption")
    assert finish_job(world, job_id).recovery_count == 1


@pytest.mark.parametrize("snapshot_interval", [1, 4])
def test_a_step_that_a_holder_has_lost_meanwhile_is_not_committed(snapshot_interval):
    world = World(seed=1, snapshot_interval=snapshot_interval)
    job_id = start_job(world, resources=Resources(max_nodes=1))
    stop_controller(world)
    (worker,) = list_workers(world)
    report = worker.history.last_report
    assert report.metrics.step == world.checker.records[job_id].step + 1
    world.restart_node(report.holders[1], is_wiped=True)
    status = world.wait_for_status(job_id, min_step=report.metrics.step)
    assert status.latest.generation > worker.generation
    finish_job(world, job_id)


def test_workers_that_are_ahead_of_the_record_are_not_adopted():
    world = World(seed=1)
    job_id = start_job(world)
    stop_controller(world)
    worker = list_workers(world)[0]
    step = world.checker.records[job_id].step + 1
    committed = messages.StepCommitted(job_id=job_id, generation=worker.generation, step=step)
    worker.history.record_message(committed, world.queue.now)
    status = world.wait_for_status(job_id, min_step=step)
    assert StateKey(step, worker.generation) < StateKey(step, status.latest.generation)


def test_the_worker_of_a_node_that_was_cut_off_is_stopped_when_it_joins():
    world = World(seed=1)
    job_id = start_job(world)
    agent = world.agents["node1"]
    agent.join_controller = lambda: None
    agent.close_session()
    world.queue.run_for(1)
    world.run_command(job_commands.cancel_job, job_id)
    world.queue.run_for(1)
    agent.store.disk.records.clear()  # So it gets no `Fence`.
    assert agent.worker is not None
    del agent.join_controller
    world.queue.run_for(2)
    assert agent.worker is None
