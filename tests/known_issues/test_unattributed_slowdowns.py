"""Slowdowns that the steps of a job attribute to no node (journal/slow-parts.md)."""

import pytest

from soapstone.controller.stragglers.delays import Part
from tests.support.simulation.slow_parts import SlowPartModel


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
