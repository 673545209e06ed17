"""Fault schedules keep every promise while stragglers cause new schedules and evictions."""

from collections import Counter

import pytest
from msgspec.structs import replace

from soapstone.controller.job.plans import PlanSelector
from soapstone.controller.stragglers import adaptation
from soapstone.protocol import messages
from soapstone.protocol.speed import Speed
from soapstone.spec.job import Resources
from tests.support.simulation import training
from tests.support.simulation.jobs import start_job
from tests.support.simulation.schedules import Schedule
from tests.support.simulation.world import World


def test_schedules_with_stragglers_keep_the_promises(monkeypatch):
    counts = Counter()
    switch = PlanSelector.switch_to_candidate

    def count_evictions(plans, *arguments):
        has_switched = switch(plans, *arguments)
        plan = plans.current
        counts["evictions"] += has_switched and len(plan.outline.nodes) < len(plan.offer)
        return has_switched

    monkeypatch.setattr(PlanSelector, "switch_to_candidate", count_evictions)
    monkeypatch.setattr(adaptation, "MIN_SEARCH_INTERVAL_SECONDS", 0.5)
    monkeypatch.setattr(adaptation, "SEARCH_INTERVAL_STARTS", 0)
    for seed in range(300):
        schedule = Schedule(seed)
        schedule.world.work = {
            name: messages.StepWork(schedule.random.choice([1.0, 1.0, 4.0]), 100.0)
            for name in schedule.world.agents
        }
        try:
            schedule.run()
        except Exception as error:
            error.add_note(f"with seed {seed}")
            raise
    assert counts["evictions"] >= 30, counts


def report_store_waits(agent, slow_names):
    """Make the workers of `agent` report that a write takes 1 s on the disks of `slow_names`."""
    send = agent.send

    def send_message(message):
        if isinstance(message, messages.StepStored):
            waits = {name: 1.0 if name in slow_names else 0.001 for name in message.holders}
            message = replace(message, stored_bytes=250, disk_seconds=waits)
        send(message)

    agent.send = send_message


@pytest.mark.parametrize("min_nodes", [1, 4])
def test_a_job_avoids_a_slow_disk_that_it_does_not_need_and_tries_it_again(min_nodes):
    world = World(seed=1)
    slow_names = {"node2"}
    for agent in world.agents.values():
        report_store_waits(agent, slow_names)
    job_id = start_job(world, last_step=100_000, resources=Resources(min_nodes=min_nodes))
    world.queue.run_for(60)
    assert ("node2" in world.coordinator.jobs[job_id].run.nodes) == (min_nodes == 4)
    slow_names.clear()
    world.run_until(lambda: len(world.get_status(job_id).nodes) == 4, 120)


def start_small_job(worker_count):
    """Return the world, the job's state machine, and the set of nodes whose disks are slow."""
    world = World(seed=1)
    slow_names = set()
    for agent in world.agents.values():
        report_store_waits(agent, slow_names)
    job_id = start_job(world, last_step=100_000, resources=Resources(max_nodes=worker_count))
    return world, world.coordinator.jobs[job_id], slow_names


@pytest.mark.parametrize("worker_count", [1, 2])
def test_a_job_with_few_workers_replaces_a_slow_disk_by_an_idle_node(worker_count):
    world, job, slow_names = start_small_job(worker_count)
    slow_names.add(job.run.outline.nodes[0])
    world.queue.run_for(70)
    assert len(job.run.outline.nodes) == worker_count
    assert slow_names.isdisjoint(job.run.nodes)


def test_a_job_replaces_a_slow_holder_that_runs_no_worker():
    world, job, slow_names = start_small_job(1)
    workers = job.run.outline.nodes
    slow_names.update(job.run.partners.values())
    world.queue.run_for(70)
    assert job.run.outline.nodes == workers
    assert slow_names.isdisjoint(job.run.nodes)


def test_a_job_returns_to_a_slow_holder_instead_of_writing_to_a_drained_one():
    world, job, slow_names = start_small_job(1)
    slow_names.update(job.run.partners.values())
    world.queue.run_for(70)
    drained_names = world.agents.keys() - {*job.run.outline.nodes, *slow_names}
    world.coordinator.queue.update_registry(drained_nodes=tuple(sorted(drained_names)))
    world.queue.run_for(15)
    assert set(job.run.partners.values()) == slow_names


def test_a_job_stays_if_all_disks_are_equally_slow():
    world, job, slow_names = start_small_job(1)
    run = job.run
    slow_names.update(world.agents)
    world.queue.run_for(70)
    assert job.run is run


def slow_down_steps(world, busy_seconds, slow_seconds):
    """Lengthen the steps by `slow_seconds`. The nodes' equal tasks take `busy_seconds`."""
    world.slow_seconds = slow_seconds
    world.work = {
        name: messages.StepWork(seconds, 100.0)
        for name, seconds in zip(world.agents, busy_seconds, strict=True)
    }


def test_a_slow_cpu_that_delays_a_step_is_left_out_of_the_next_one_without_a_search():
    world = World(seed=1)
    slow_down_steps(world, [1, 1, 1, 1], 0)
    job_id = start_job(world, last_step=100_000)
    job = world.coordinator.jobs[job_id]
    generation = job.run.generation
    slow_down_steps(world, [1, 1, 10, 1], 25)
    started_at = world.queue.now
    world.run_until(lambda: job.run is None or job.run.generation > generation, 60)
    assert world.queue.now - started_at < 2 * 25
    world.slow_seconds = 0
    world.run_until(lambda: job.run is not None and job.run.is_running, 10)
    assert sorted(job.run.outline.nodes) == ["node0", "node1", "node3"]
    assert job.run.generation == generation + 1


@pytest.mark.parametrize(
    ("busy_seconds", "slow_seconds", "min_nodes"),
    [([1, 1, 10, 1], 25, 4), ([1, 1, 10, 1], 10, 1), ([1, 1, 2, 1], 25, 1), ([9] * 4, 25, 1)],
    ids=["needed", "short delay", "half speed", "all slow"],
)
def test_other_slow_cpus_are_left_to_the_search(monkeypatch, busy_seconds, slow_seconds, min_nodes):
    monkeypatch.setattr(adaptation, "MIN_SEARCH_INTERVAL_SECONDS", 1000)
    world = World(seed=1)
    job_id = start_job(world, last_step=100_000, resources=Resources(min_nodes=min_nodes))
    run = world.coordinator.jobs[job_id].run
    slow_down_steps(world, busy_seconds, slow_seconds)
    world.wait_for_status(job_id, "running", world.get_status(job_id).step + 4, seconds=150)
    assert world.coordinator.jobs[job_id].run is run


@pytest.mark.parametrize(
    ("running_seconds", "repaired_seconds", "expected_count"),
    [(18, 20, 4), (20.6, 20, 4), (24, 20, 3), (40, 30, 4)],
    ids=["loss", "small gain", "gain", "slower than the measured step"],
)
def test_a_slow_worker_is_left_out_only_for_a_simulated_gain(
    monkeypatch, running_seconds, repaired_seconds, expected_count
):
    requests = []
    plan_job = training.plan_job

    def simulate_eviction(request, generator):
        outline = plan_job(request, generator)
        requests.extend([request] * bool(request.omitted_nodes))
        return replace(outline, step_seconds=repaired_seconds, running_step_seconds=running_seconds)

    monkeypatch.setattr(adaptation, "MIN_SEARCH_INTERVAL_SECONDS", 1000)
    world = World(seed=1)
    job_id = start_job(world, last_step=100_000)
    monkeypatch.setattr(training, "plan_job", simulate_eviction)
    slow_down_steps(world, [1, 1, 10, 1], 25)
    world.wait_for_status(job_id, "running", world.get_status(job_id).step + 4, seconds=150)
    assert len(world.coordinator.jobs[job_id].run.outline.nodes) == expected_count
    (request,) = requests
    assert request.omitted_nodes == ("node2",)
    assert request.speeds["node2"].cpu == pytest.approx(0.1)


def test_a_worker_that_a_comparison_has_kept_is_compared_again(monkeypatch):
    simulated_seconds = {"running_step_seconds": 18, "step_seconds": 20}
    plan_job = training.plan_job
    monkeypatch.setattr(adaptation, "MIN_SEARCH_INTERVAL_SECONDS", 1000)
    world = World(seed=1)
    job_id = start_job(world, last_step=100_000)
    monkeypatch.setattr(
        training, "plan_job", lambda *arguments: replace(plan_job(*arguments), **simulated_seconds)
    )
    slow_down_steps(world, [1, 1, 10, 1], 25)
    world.queue.run_for(100)
    assert len(world.get_status(job_id).nodes) == 4
    simulated_seconds["running_step_seconds"] = 24
    world.run_until(lambda: len(world.get_status(job_id).nodes) == 3, 120)


def test_a_pending_candidate_does_not_displace_an_eviction():
    world = World(seed=1)
    slow_down_steps(world, [1, 1, 1, 1], 0)
    job = world.coordinator.jobs[start_job(world, last_step=100_000)]
    plans = job.plans
    outline = replace(plans.current.outline, running_step_seconds=100.0)
    plans.candidate = replace(plans.current, outline=outline)
    plans.request_eviction(job.queue_view.cluster, {"node2": Speed(cpu=0.1)})
    assert not plans.switch_to_candidate(job.queue_view.cluster, 1000, 1.0, True)
    assert plans.candidate is not None


def report_receive_rate(agent, rates):
    """Make the workers of `agent` report 400 MB at their node's entry of `rates`, or at 1 GB/s."""
    send = agent.send

    def send_message(message):
        if isinstance(message, messages.StepStored):
            rate = rates.get(agent.name, 1e9)
            message = replace(message, received_bytes=4 * 10**8, receive_rate=rate)
        send(message)

    agent.send = send_message


@pytest.mark.parametrize(
    ("slow_rates", "busy_seconds", "expected_count"),
    [
        ({"node2": 3e7}, [1, 1, 1, 1], 3),
        ({"node2": 2e8}, [1, 1, 1, 1], 4),
        ({f"node{index}": 3e7 for index in range(4)}, [1, 1, 1, 1], 4),
        ({"node2": 3e7, "node0": 1e8, "node1": 1e8, "node3": 1e8}, [1, 1, 2, 1], 4),
    ],
    ids=["slow link", "short delay", "all slow", "slower CPU"],
)
def test_a_slow_link_is_left_out_after_two_steps(
    monkeypatch, slow_rates, busy_seconds, expected_count
):
    monkeypatch.setattr(adaptation, "MIN_SEARCH_INTERVAL_SECONDS", 1000)
    world = World(seed=1)
    rates = {}
    for agent in world.agents.values():
        report_receive_rate(agent, rates)
    job_id = start_job(world, last_step=100_000)
    rates |= slow_rates
    slow_down_steps(world, busy_seconds, 16)
    world.wait_for_status(job_id, "running", world.get_status(job_id).step + 4, seconds=100)
    world.run_until(lambda: world.coordinator.jobs[job_id].run is not None, 10)
    workers = world.coordinator.jobs[job_id].run.outline.nodes
    assert len(workers) == expected_count and ("node2" in workers) == (expected_count == 4)
