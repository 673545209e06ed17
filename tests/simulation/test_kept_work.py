"""Which workers keep their processes and their work after a fault."""

import pytest

from soapstone.controller.job.faults import REPORTED_FAULT_COUNT
from soapstone.protocol.messages import STANDBY_SECONDS
from soapstone.runtime import kept_work
from soapstone.spec.job import Resources
from tests.support.simulation import training
from tests.support.simulation.agent import Worker
from tests.support.simulation.events import ViolationError
from tests.support.simulation.jobs import finish_job, start_job
from tests.support.simulation.schedules import ChurnSchedule
from tests.support.simulation.world import World

SCHEDULE_COUNT = 80


@pytest.fixture
def kept_names(monkeypatch):
    """The nodes whose processes were given a later generation."""
    names = []
    initialize = Worker.__init__

    def record_start(worker, agent, start, kept=None):
        names.extend([agent.name] * (kept is not None))
        initialize(worker, agent, start, kept)

    monkeypatch.setattr(Worker, "__init__", record_start)
    return names


def run_until_next_generation(world, job_id):
    machine = world.coordinator.jobs[job_id]
    run = machine.run
    world.run_until(lambda: machine.run not in (None, run) and machine.run.is_running, 60, "no run")


@pytest.mark.parametrize("fault", ["kill", "silent kill", "crash", "freeze"])
def test_the_other_workers_survive_the_loss_of_one(fault, kept_names):
    world = World(seed=1)
    job_id = start_job(world)
    agent = world.agents["node2"]
    if fault == "freeze":
        agent.worker.freeze(1000)
    elif fault == "crash":
        agent.worker.fail("crash")
        agent.kill_worker()
    else:
        agent.kill(is_silent=fault == "silent kill")
    run_until_next_generation(world, job_id)
    assert set(kept_names) == {"node0", "node1", "node3"}
    finish_job(world, job_id)


@pytest.mark.parametrize("is_silent", [False, True])
@pytest.mark.parametrize("moment", ["with the node", "unrecorded", "planning", "loading"])
def test_the_other_workers_survive_a_failover_with_the_loss_of_one(moment, is_silent, kept_names):
    for seed in range(4):
        world = World(seed)
        job_id = start_job(world)
        machine = world.coordinator.jobs[job_id]
        world.plan_seconds = 2.0 * (moment == "planning")
        world.agents["node2"].kill(is_silent)
        has_reached = {
            "with the node": lambda: True,
            "unrecorded": lambda machine=machine: machine.run is None,
            "planning": lambda machine=machine: machine.writer.confirmed.state == "starting",
            "loading": lambda: len(kept_names) == 3,
        }
        world.run_until(has_reached[moment], interval_seconds=0.001)
        world.controllers[-1].kill(is_silent)
        kept_names.clear()
        world.run_until(lambda world=world: world.find_current_controller())
        run_until_next_generation(world, job_id)
        assert set(kept_names) == {"node0", "node1", "node3"}
        kept_names.clear()
        finish_job(world, job_id)
        world.close()


@pytest.mark.parametrize("is_late", [False, True])
def test_no_work_is_kept_after_a_check_that_failed_during_a_failover(is_late, kept_names):
    world = World(seed=1, node_count=5)
    job_id = start_job(world)
    world.plan_seconds = 3.0
    world.controllers[-1].kill()
    world.agents["node2"].kill()
    world.queue.run_for(1.0)
    agent = world.agents["node0"]
    agent.worker.fail("corruption")
    if is_late:
        agent.join_controller = lambda: None
        world.run_until(lambda: world.agents["node1"].standby)
        del agent.join_controller
    world.run_until(world.find_current_controller)
    run_until_next_generation(world, job_id)
    assert not kept_names


def test_workers_are_kept_for_as_long_as_the_job_is_planned(kept_names):
    world = World(seed=1)
    job_id = start_job(world)
    world.plan_seconds = 1.5 * STANDBY_SECONDS
    world.agents["node2"].kill()
    run_until_next_generation(world, job_id)
    assert set(kept_names) == {"node0", "node1", "node3"}


def test_the_workers_of_a_job_that_cannot_start_are_not_kept_for_ever():
    world = World(seed=1)
    job_id = start_job(world, resources=Resources(min_nodes=4))
    world.agents["node2"].kill()
    world.wait_for_status(job_id, "paused")
    world.queue.run_for(STANDBY_SECONDS + 2)
    assert not any(agent.standby for agent in world.agents.values())


@pytest.mark.parametrize("kind", ["corruption", "miscomputation", "internal", "memory"])
def test_no_work_is_kept_after_a_failed_check(kind, kept_names):
    world = World(seed=1)
    job_id = start_job(world)
    world.agents["node2"].worker.fail(kind)
    run_until_next_generation(world, job_id)
    assert not kept_names


def test_a_check_that_fails_during_the_recovery_is_reported_in_the_next_generation():
    world = World(seed=1)
    job_id = start_job(world)
    world.agents["node2"].kill()
    agent = world.agents["node0"]
    world.run_until(lambda: agent.standby, 10, "no worker was kept")
    agent.standby.fail("corruption")
    resumed_count = world.checker.resumed_update_count
    finish_job(world, job_id)
    assert world.checker.resumed_update_count == resumed_count


def test_all_workers_start_afresh_if_a_step_keeps_failing(kept_names):
    world = World(seed=1)
    job_id = start_job(world)
    world.slow_seconds = 1000.0
    world.queue.run_for(1.0)
    for index in range(REPORTED_FAULT_COUNT):
        kept_names.clear()
        first, second, *_ = world.coordinator.jobs[job_id].run.outline.nodes
        world.agents[first].worker.fail("peer", peer=second)
        run_until_next_generation(world, job_id)
        assert bool(kept_names) == (index + 1 < REPORTED_FAULT_COUNT)


def test_a_lost_copy_is_restored_before_the_workers_load(monkeypatch):
    world = World(seed=1)
    job_id = start_job(world)
    monkeypatch.setattr(Worker, "_report_start", lambda _: None)
    world.agents["node2"].kill()
    world.agents["node2"].store.disk.segments.clear()
    world.queue.run_for(2.5)
    record = world.checker.records[job_id]
    assert record.state == "starting"
    assert world.checker.count_copies(job_id, record.latest.checkpoint.key) == 2


def test_searches_weigh_frequent_losses_and_are_repeated_after_them(monkeypatch):
    world = World(seed=1)
    job_id = start_job(world, last_step=100_000)
    rates = []
    plan_job = training.plan_job

    def record_rate(request, generator):
        rates.extend([request.cluster.losses_per_second] * (request.previous is None))
        return plan_job(request, generator)

    monkeypatch.setattr(training, "plan_job", record_rate)
    for name in ("node0", "node1", "node2"):
        world.agents[name].kill()
        world.queue.run_for(2)
        world.restart_node(name)
        world.queue.run_for(1)
    assert world.checker.records[job_id].recovery_count >= 3
    world.queue.run_for(100)
    assert rates[0] == 0 and max(rates) > 0.1
    assert rates[-1] < max(rates) / 4


def test_each_micro_batch_counts_once_under_frequent_faults():
    resumed_count = 0
    for seed in range(SCHEDULE_COUNT):
        schedule = ChurnSchedule(seed)
        try:
            schedule.run()
        except Exception as error:
            error.add_note(f"ChurnSchedule({seed}).run() repeats this failure")
            raise
        resumed_count += schedule.world.checker.resumed_update_count
    assert resumed_count > SCHEDULE_COUNT


@pytest.mark.parametrize("forgotten_field", ["units", "keeping_nodes"])
def test_the_simulator_catches_work_that_is_repeated_or_dropped(monkeypatch, forgotten_field):
    select_offers = kept_work.select_offers

    def select_wrongly(offers, lowering):
        return select_offers(offers, lowering)._replace(**{forgotten_field: frozenset()})

    monkeypatch.setattr(kept_work, "select_offers", select_wrongly)
    with pytest.raises(ViolationError, match=r"P3: step .* sums"):
        for seed in range(SCHEDULE_COUNT):
            ChurnSchedule(seed).run()
