"""Nodes that return get their roles and chunks back, and no search moves the state meanwhile."""

from functools import partial
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from soapstone.controller.environment import PlanRequest
from soapstone.controller.planning.planner_process import answer_request, outline_plan
from soapstone.planner import planning
from soapstone.protocol.api import Specification
from soapstone.protocol.encoding import compress_value, decompress_broadcast
from soapstone.protocol.speed import Speed
from soapstone.spec.errors import InputError
from soapstone.spec.plan import Plan
from tests.support.planning import (
    build_two_groups,
    describe_cluster,
    describe_job,
    list_replica_names,
)
from tests.support.simulation import training
from tests.support.simulation.jobs import start_job
from tests.support.simulation.world import World

JOB = describe_job(batch_size=48)
CLUSTER = describe_cluster(12)


@pytest.fixture(scope="module")
def first():
    return outline_plan(JOB, build_two_groups(JOB, CLUSTER, 6))


def repair_outline(outline, indices, losses_per_second=0.0, **fields):
    nodes = tuple(CLUSTER.nodes[index] for index in indices)
    request = PlanRequest(
        job_id="job",
        specification=compress_value(Specification(JOB)),
        cluster=replace(CLUSTER, nodes=nodes, losses_per_second=losses_per_second),
        previous=outline.plan,
        base_plan=outline.base_plan,
        is_background=False,
        keeps_stages=True,
    )
    return answer_request(replace(request, **fields))


def list_replicas(outline):
    return list_replica_names(decompress_broadcast(outline.plan, Plan))


@pytest.mark.parametrize(
    "node_sets",
    [[range(4, 12)], [range(6, 12), range(2, 12)], [range(2), range(1, 12)]],
    ids=["at once", "in two parts", "after a power loss"],
)
def test_returned_nodes_have_their_first_stages_and_chunks(first, node_sets):
    outline = first
    for indices in node_sets:
        outline = repair_outline(outline, indices)
        assert outline.base_plan == first.plan
    outline = repair_outline(outline, range(12), is_background=True)
    assert list_replicas(outline) == list_replicas(first)
    assert outline.owned_chunks == first.owned_chunks
    assert not outline.base_plan


def test_a_further_loss_moves_no_chunk_of_a_survivor(first):
    smaller = repair_outline(first, range(4, 12))
    outline = repair_outline(smaller, range(4, 11))
    for old_bytes, new_bytes in zip(smaller.owned_bytes, outline.owned_bytes, strict=False):
        assert new_bytes >= old_bytes


def test_a_single_stage_stays_while_losses_are_frequent(first):
    rate = 1 / first.step_seconds
    single_stage = repair_outline(first, range(11), rate)
    assert len(list_replicas(single_stage)) == 1
    grow_job = partial(repair_outline, single_stage, range(12), is_background=True)
    assert len(list_replicas(grow_job(rate / 4))) == 1
    assert list_replicas(grow_job(0.0)) == list_replicas(first)


def test_a_node_that_has_changed_its_stage_keeps_it_in_the_middle_of_a_step(first):
    outline = first
    for first_index in (3, 2, 1):
        outline = repair_outline(outline, range(first_index, 12))
    larger = repair_outline(outline, range(12))
    assert list_replicas(larger) != list_replicas(first)
    for old, new in zip(list_replicas(outline), list_replicas(larger), strict=True):
        assert set(old) <= set(new)


def test_both_sides_of_a_growth_are_predicted_at_the_measured_speeds(first):
    smaller = repair_outline(first, range(8))
    speeds = dict.fromkeys(first.nodes, Speed(0.5))
    usual, slow = (
        repair_outline(smaller, range(12), is_background=True, speeds=item) for item in ({}, speeds)
    )
    assert slow.step_seconds == pytest.approx(2 * usual.step_seconds, rel=0.05)
    assert slow.running_step_seconds == pytest.approx(2 * smaller.step_seconds, rel=0.05)


def test_frequent_losses_lead_to_one_stage_on_nodes_that_are_slower_than_planned(first):
    speeds = dict.fromkeys(first.nodes, Speed(0.5))
    outline = repair_outline(first, range(11), 0.5 / first.step_seconds, speeds=speeds)
    assert len(list_replicas(outline)) == 1


def test_the_search_is_quick_if_no_repair_fits(first, monkeypatch):
    search_strategy = Mock(wraps=planning.search_strategy)
    monkeypatch.setattr(planning, "search_strategy", search_strategy)
    monkeypatch.setattr(planning, "repair_plan", Mock(side_effect=InputError("no repair fits")))
    assert repair_outline(first, range(2), keeps_stages=False).base_plan == first.plan
    assert search_strategy.call_args.args[-1] is True


def test_a_searched_plan_waits_for_lost_nodes_until_it_would_have_repaid_two_restarts(monkeypatch):
    plan_job = training.plan_job

    def plan_with_gain(request, generator):
        outline = plan_job(request, generator)
        if request.previous:
            return replace(outline, base_plan=request.previous, step_seconds=1.0)
        return replace(outline, step_seconds=0.5, running_step_seconds=1.0)

    monkeypatch.setattr(training, "plan_job", plan_with_gain)
    world = World(seed=1, node_count=4)
    job_id = start_job(world, last_step=10_000)
    machine = world.coordinator.jobs[job_id]
    world.agents["node0"].kill()
    world.run_until(lambda: machine.plans.candidate is not None)
    cluster = machine.queue_view.cluster
    assert not machine.plans.switch_to_candidate(cluster, 1000, 10.0, True)
    candidate = machine.plans.candidate
    world.queue.now += 40.0
    assert machine.plans.switch_to_candidate(cluster, 1000, 10.0, True)
    assert machine.plans.current is candidate
