"""Slowdowns that the steps of a job attribute to no node (journal/slow-parts.md)."""

import pytest

from soapstone.controller.stragglers.delays import Delay, Part
from soapstone.spec.job import Resources
from tests.support.simulation.slow_parts import SlowPartModel
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has no peer and no baseline")
def test_a_single_worker_whose_token_reads_were_always_slow_is_replaced(monkeypatch):
    model = SlowPartModel(monkeypatch, 1, 3)
    model.factors["node0", Part.TOKEN_READS] = 10
    assert model.start_job(max_nodes=1).outline.nodes != ("node0",)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only single nodes are blamed")
def test_a_job_leaves_a_rack_whose_uplink_has_become_slow(monkeypatch):
    model = SlowPartModel(monkeypatch, 1, 15, rack_count=3)
    model.start_job("data", min_nodes=10)
    names = {name for name, agent in model.world.agents.items() if agent.node.rack == "rack0"}
    model.factors |= {(name, Part.LINK): 10 for name in names}
    assert names.isdisjoint(model.run_steps(10)[-1][1].nodes)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="other jobs' nodes count as usable")
def test_a_job_takes_an_avoided_node_rather_than_wait():
    world = World(seed=1, node_count=5)
    other_id = world.submit_job(
        build_job(100_000, resources=Resources(min_nodes=3, max_nodes=3)), "b"
    )
    world.wait_for_status(other_id, "running")
    job_id = world.submit_job(build_job(100_000, resources=Resources(max_nodes=1)))
    world.wait_for_status(job_id, "running")
    machine = world.coordinator.jobs[job_id]
    (name,) = machine.run.outline.nodes
    (idle_name,) = world.agents.keys() - {name, *world.coordinator.jobs[other_id].run.outline.nodes}
    machine.policy.avoidance.add_slow_node(Delay(idle_name, Part.CPU, 10.0, 5.0, "simulated"), 120)
    world.agents[name].kill()
    world.queue.run_for(30)
    assert world.get_status(job_id).state == "running"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="reads are not compared by source")
def test_a_source_that_one_position_reads_slowly_causes_no_restart(monkeypatch):
    model = SlowPartModel(monkeypatch, 1, 5)
    run = model.start_job("data", max_nodes=4)
    for _ in range(8):
        model.factors.clear()
        model.factors[(model.machine.run or run).outline.nodes[-1], Part.TOKEN_READS] = 10
        model.run_steps(1)
    assert model.machine.run is run
