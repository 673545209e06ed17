"""Whichever part of a node is slow, a job soon runs as on healthy nodes, and no other is blamed."""

from itertools import chain, repeat
from random import Random

import pytest
from msgspec.structs import replace

from soapstone.controller.job.fault_kinds import Fault
from soapstone.controller.stragglers.delays import Delay, Part
from tests.support.simulation import training
from tests.support.simulation.slow_parts import SlowPartModel
from tests.support.simulation.world import build_node

MAX_SLOW_STEP_COUNT = 5
HOLDER_PARTS = (Part.LINK, Part.DISK_WRITES, Part.DISK_READS)


def list_used_nodes(run, part):
    """Return the nodes whose `part` a step of `run` waits for."""
    if part is Part.DISK_READS:
        return sorted(set(run.partners.values()))
    if part in HOLDER_PARTS:
        return sorted({*run.partners, *run.partners.values()})
    return sorted(run.outline.nodes)


def start_random_job(monkeypatch, seed):
    """Return the model of a job on one to six of ten nodes, whose steps take 1 to 3 s."""
    random = Random(seed)
    model = SlowPartModel(monkeypatch, seed, 10, random.choice([1, 2]), random.choice([1, 1, 3]))
    strategy = random.choice(["search", "data", "pipeline"])
    worker_count = random.choice([1, 2, 3, 6])
    model.start_job(strategy, min_nodes=random.choice([1, worker_count]), max_nodes=worker_count)
    return model, random


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("part", Part)
def test_a_job_regains_its_speed_after_five_slow_steps(monkeypatch, part, seed):
    model, random = start_random_job(monkeypatch, seed)
    worker_count = len(model.machine.run.outline.nodes)
    name = random.choice(list_used_nodes(model.machine.run, part))
    model.factors[name, part] = 10
    first_run = model.machine.run
    model.run_steps(MAX_SLOW_STEP_COUNT)
    assert name in first_run.profile.slowdown and part in first_run.profile.slowdown
    for _, run in model.run_steps(3):
        assert name not in list_used_nodes(run, part)
        assert len(run.outline.nodes) == worker_count
    assert model.get_status().reason == f"leaving out {name} (slow {part})"


@pytest.mark.parametrize("seed", range(8))
def test_noisy_nodes_cause_no_restart(monkeypatch, seed):
    model = SlowPartModel(monkeypatch, seed, 8, scale=1 + seed % 2)
    run = model.start_job("pipeline", max_nodes=1 + seed // 2)
    model.deviation = 0.3
    model.spike_probability = 0.01
    model.run_steps(100)
    assert model.machine.run is run


@pytest.mark.parametrize("worker_count", [2, 4])
@pytest.mark.parametrize("part", [Part.CPU, Part.DISK_WRITES, Part.DISK_READS, Part.TOKEN_READS])
def test_a_part_that_is_slow_on_all_nodes_evicts_none(monkeypatch, part, worker_count):
    model = SlowPartModel(monkeypatch, 1, 8)
    run = model.start_job("data", max_nodes=worker_count)
    model.factors |= {(name, part): 10 for name in model.world.agents}
    model.run_steps(8)
    assert model.machine.run is run


@pytest.mark.parametrize("worker_count", [1, 2, 4])
@pytest.mark.parametrize("part", Part)
def test_a_trial_that_changes_nothing_returns_its_node(monkeypatch, part, worker_count):
    model = SlowPartModel(monkeypatch, 1, 8)
    model.start_job("data", max_nodes=worker_count)
    model.factors |= {(name, part): 10 for name in model.world.agents}
    restart_count = len({run for _, run in model.run_steps(15)}) - 1
    assert restart_count <= (2 if part is Part.LINK else 1)
    assert model.machine.policy.avoidance.list_avoided() == []
    assert len({run for _, run in model.run_steps(20)}) == 1


@pytest.mark.parametrize("part", Part)
def test_a_node_that_has_recovered_is_used_again(monkeypatch, part):
    model = SlowPartModel(monkeypatch, 1, 4)
    name = list_used_nodes(model.start_job("data"), part)[0]
    model.factors[name, part] = 10
    model.run_steps(10)
    assert name not in model.machine.run.outline.nodes
    model.factors.clear()
    model.world.run_until(lambda: len(model.get_status().nodes) == 4, 300)
    model.run_steps(2)
    assert len({run for _, run in model.run_steps(30)}) == 1
    assert model.get_status().reason is None


def test_the_tries_of_a_node_that_stays_slow_cost_under_a_tenth(monkeypatch):
    model = SlowPartModel(monkeypatch, 1, 3)
    model.start_job("data")
    model.factors["node1", Part.CPU] = 10
    model.run_steps(MAX_SLOW_STEP_COUNT)
    steps = model.run_steps(320)
    assert any("node1" in run.outline.nodes for _, run in steps)
    assert sum(seconds for seconds, _ in steps) < 1.1 * 320 * 1.05


@pytest.mark.parametrize("part", [Part.CPU, Part.TOKEN_READS])
def test_a_slow_worker_of_two_hosts_keeps_only_the_second_copy(monkeypatch, part):
    model = SlowPartModel(monkeypatch, 1, 2)
    model.start_job("data")
    model.factors["node1", part] = 10
    _, run = model.run_steps(10)[-1]
    assert run.partners == {"node0": "node1"}


def test_a_slow_worker_is_replaced_as_soon_as_a_node_is_free(monkeypatch):
    model = SlowPartModel(monkeypatch, 1, 3)
    run = model.start_job("data", min_nodes=3, max_nodes=3)
    model.factors["node1", Part.TOKEN_READS] = 10
    assert model.run_steps(10)[-1][1] is run
    model.world.add_node(build_node("node3"))
    assert "node1" not in model.run_steps(3)[-1][1].outline.nodes


def test_a_worker_that_was_slow_at_its_join_is_replaced_by_a_faster_idle_node(monkeypatch):
    model = SlowPartModel(monkeypatch, 1, 0)
    for index, gflops in enumerate([10.0, 100.0, 100.0]):
        model.world.add_node(replace(build_node(f"node{index}"), gflops_per_core=gflops))
    model.factors["node0", Part.CPU] = 10
    assert model.start_job(max_nodes=1).outline.nodes != ("node0",)
    assert model.steps[0][1].outline.nodes == ("node0",)


def test_a_like_node_replaces_a_slow_one_although_the_simulation_shows_no_gain(monkeypatch):
    model = SlowPartModel(monkeypatch, 1, 3)
    name = model.start_job("data", max_nodes=2).outline.nodes[0]
    plan_job = training.plan_job
    monkeypatch.setattr(
        training, "plan_job", lambda *inputs: replace(plan_job(*inputs), running_step_seconds=1.0)
    )
    model.factors[name, Part.CPU] = 10
    assert name not in model.run_steps(MAX_SLOW_STEP_COUNT + 1)[-1][1].outline.nodes


@pytest.mark.parametrize("name", ["node0", "node1", "node2"])
def test_the_restart_loads_no_chunk_from_the_slow_node(monkeypatch, name):
    model = SlowPartModel(monkeypatch, 1, 4)
    model.start_job("data")
    model.factors[name, Part.DISK_WRITES] = 10
    _, run = model.run_steps(MAX_SLOW_STEP_COUNT + 1)[-1]
    holders = [shard.holders for source in run._start.sources for shard in source.shards]
    assert {names.index(name) for names in holders if name in names} == {1}


def test_a_period_of_avoidance_may_end_between_two_readings_of_the_clock(monkeypatch):
    model = SlowPartModel(monkeypatch, 1, 3)
    model.start_job()
    avoidance = model.machine.policy.avoidance
    avoidance.add_fault(Fault("system", "simulated", ("node1",)), 0.0)
    now = model.world.queue.now
    times = chain([now], repeat(now + 1000))
    monkeypatch.setattr(model.machine.context.environment, "get_time", lambda: next(times))
    assert avoidance.list_avoided() == ["node1"]


def test_a_slow_node_that_the_copies_need_keeps_no_other_slow_node_in_use(monkeypatch):
    model = SlowPartModel(monkeypatch, 1, 4, rack_count=2)
    model.start_job()
    avoidance = model.machine.policy.avoidance
    for name in ("node0", "node2"):  # They are one rack, so the copies need one of them.
        assert avoidance.add_slow_node(Delay(name, Part.CPU, 10.0, 5.0, "simulated"), 100)
    assert avoidance.add_slow_node(Delay("node1", Part.LINK, 10.0, 5.0, "simulated"), 100)
    assert set(avoidance.list_avoided()) == {"node0", "node1", "node2"}
    assert set(avoidance.list_avoided_holders()) == {"node0", "node1"}


def test_a_source_that_one_position_reads_slowly_does_not_shrink_the_job(monkeypatch):
    model = SlowPartModel(monkeypatch, 1, 5)
    model.start_job("data", max_nodes=4)
    counts = []
    for _ in range(40):
        if run := model.machine.run:
            model.factors.clear()
            model.factors[run.outline.nodes[-1], Part.TOKEN_READS] = 10
        counts.append(len(model.run_steps(1)[0][1].outline.nodes))
    assert set(counts) == {4}


def test_the_largest_idle_node_is_offered_for_a_slow_worker(monkeypatch):
    model = SlowPartModel(monkeypatch, 1, 3)
    name = model.start_job(max_nodes=1).outline.nodes[0]
    model.world.add_node(replace(build_node("a-small"), memory_bytes=2**29))
    offered_names = []
    plan_job = training.plan_job

    def record_offer(request, generator):
        offered_names.extend(node.name for node in request.cluster.nodes)
        return plan_job(request, generator)

    monkeypatch.setattr(training, "plan_job", record_offer)
    model.factors[name, Part.CPU] = 10
    assert name not in model.run_steps(8)[-1][1].outline.nodes
    assert "a-small" not in offered_names, offered_names
