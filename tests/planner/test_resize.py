"""A repair for workers with kept work changes only the replicas."""

from itertools import pairwise

import pytest
from msgspec.structs import replace

from soapstone.planner.cost.losses import compute_lost_fraction
from soapstone.planner.planning import build_plan, plan_job, simulate_plan
from soapstone.planner.problem import Problem
from soapstone.planner.search.staggering import build_staggered_pipeline
from soapstone.runtime.carryover import build_work_key
from soapstone.spec.job import PlanConstraints
from soapstone.spec.plan import Stage
from tests.support.planning import (
    build_two_groups,
    describe_cluster,
    describe_job,
    list_replica_names,
)

JOB = describe_job(batch_size=48)
CLUSTER = describe_cluster(10)


def resize_plan(previous, indices):
    cluster = CLUSTER.select_nodes([CLUSTER.nodes[index] for index in indices])
    return plan_job(JOB, cluster, previous=previous, keeps_stages=True)


def list_keeping_nodes(previous, plan):
    return [
        name
        for index, name in enumerate(plan.nodes)
        if name in previous.nodes
        and build_work_key(plan, index) == build_work_key(previous, previous.nodes.index(name))
    ]


@pytest.fixture(scope="module")
def previous():
    return build_two_groups(JOB, CLUSTER.select_nodes(CLUSTER.nodes[:8]), 4)


def test_survivors_keep_their_stages_and_their_chunks(previous):
    plan = resize_plan(previous, range(1, 8))
    assert list_keeping_nodes(previous, plan) == list(plan.nodes)
    for old, new in zip(previous.list_owners(), plan.list_owners(), strict=True):
        assert previous.nodes[old] in ("node0", plan.nodes[new])
    assert plan.predicted.step_seconds > previous.predicted.step_seconds


def test_the_memory_of_retained_gradients_is_in_the_prediction(previous):
    plan = resize_plan(previous, range(8))
    assert plan.strategy.retains_gradients
    plain = replace(plan, strategy=replace(plan.strategy, retains_gradients=False))
    plain_bytes = simulate_plan(JOB, CLUSTER, plain).plan.predicted.peak_memory_bytes
    assert plan.predicted.peak_memory_bytes > plain_bytes


def test_a_returned_node_joins_the_stage_that_has_lost_one(previous):
    plan = resize_plan(resize_plan(previous, [0, 1, 2, 3, 4, 6, 7]), range(8))
    assert list(map(len, list_replica_names(plan))) == [4, 4]


def test_a_spare_node_replaces_a_lost_rank():
    strategy = plan_job(JOB, describe_cluster(2), "tensor").strategy
    stages = (replace(strategy.stages[0], replicas=((0, 1), (2, 3))),)
    strategy = replace(strategy, stages=stages)
    previous = build_plan(JOB, CLUSTER.select_nodes(CLUSTER.nodes[:4]), strategy)
    plan = resize_plan(previous, [0, 1, 3, 4])
    assert list_keeping_nodes(previous, plan) == ["node0", "node1", "node3"]


def test_a_stage_without_a_replica_gets_one_from_another_stage():
    previous = build_two_groups(JOB, CLUSTER.select_nodes(CLUSTER.nodes[:8]), 1)
    plan = resize_plan(previous, range(1, 8))
    assert [len(stage.replicas) for stage in plan.strategy.stages] == [1, 6]
    assert len(list_keeping_nodes(previous, plan)) == 6


@pytest.mark.parametrize("keeps_stages", [True, False])
@pytest.mark.parametrize("lost_indices", [range(18), range(1, 72, 4), range(3, 21)])
def test_a_large_plan_stays_balanced_after_a_loss_in_several_stages(lost_indices, keeps_stages):
    job = describe_job(layer_count=8, batch_size=504)
    cluster = describe_cluster(72)
    strategy = plan_job(job, describe_cluster(1), "data").strategy
    splits = strategy.stages[0].splits
    cuts = [len(splits) * index // 8 for index in range(9)]
    stages = tuple(
        Stage(splits[start:stop], tuple((9 * index + replica,) for replica in range(9)))
        for index, (start, stop) in enumerate(pairwise(cuts))
    )
    strategy = replace(strategy, stages=stages, micro_batch_tokens=job.max_sample_tokens)
    previous = build_plan(job, cluster, strategy)
    nodes = [node for index, node in enumerate(cluster.nodes) if index not in lost_indices]
    plan = plan_job(job, cluster.select_nodes(nodes), previous=previous, keeps_stages=keeps_stages)
    assert len(list_keeping_nodes(previous, plan)) >= len(nodes) - len(lost_indices)
    assert plan.predicted.step_seconds < 1.1 * 72 / len(nodes) * previous.predicted.step_seconds
    assert plan.strategy.retains_gradients


def test_a_plan_with_one_micro_batch_for_each_replica_is_repaired_instead():
    strategy = plan_job(JOB, describe_cluster(8), "data").strategy
    strategy = replace(strategy, micro_batch_tokens=6 * JOB.max_sample_tokens)
    previous = build_plan(JOB, describe_cluster(8), strategy)
    plan = resize_plan(previous, range(7))
    assert plan.strategy.micro_batch_tokens < strategy.micro_batch_tokens


def test_a_loss_costs_more_with_fewer_replicas_or_micro_batches_and_most_without_residency():
    replicas = tuple((node,) for node in range(8))
    fractions = [
        compute_lost_fraction([replicas], True, 64),
        compute_lost_fraction([replicas[:4], replicas[4:]], True, 64),
        compute_lost_fraction([replicas[:4], replicas[4:]], True, 32),
        compute_lost_fraction([replicas], False, 64),
    ]
    assert fractions == sorted(set(fractions)) and fractions[-1] == 0.5


def test_frequent_losses_make_the_search_choose_small_micro_batches_in_resident_stages():
    plan = plan_job(describe_job(batch_size=64), replace(describe_cluster(8), losses_per_second=2))
    assert plan.schedule.micro_batch_count == 64
    assert all(stage.is_resident for stage in plan.strategy.stages)


def repair_at_loss_rate(previous, losses_per_step, job=JOB, **fields):
    rate = losses_per_step / previous.predicted.step_seconds
    nodes = describe_cluster(8, **fields).nodes[1:]
    cluster = replace(CLUSTER, nodes=nodes, losses_per_second=rate)
    return plan_job(job, cluster, previous=previous, keeps_stages=True)


def test_frequent_losses_turn_a_pipeline_into_one_stage_that_retains_gradients(previous):
    plan = repair_at_loss_rate(previous, 1)
    assert list(map(len, list_replica_names(plan))) == [7]
    assert plan.strategy.retains_gradients
    for old, new in zip(previous.list_owners(), plan.list_owners(), strict=True):
        assert previous.nodes[old] in ("node0", plan.nodes[new])
    assert list_keeping_nodes(plan, repair_at_loss_rate(plan, 1)) == list(plan.nodes)


@pytest.mark.parametrize(
    ("losses_per_step", "job", "fields"),
    [
        (0.05, JOB, {}),
        (1, replace(JOB, plan=PlanConstraints(stages=2)), {}),
        (1, JOB, {"memory_bytes": 650 << 20}),
        (1, JOB, {"network_gbit_s": 0.2}),
    ],
    ids=["rare losses", "required stages", "scarce memory", "slow links"],
)
def test_a_pipeline_stays_unless_one_stage_is_allowed_and_faster(losses_per_step, job, fields):
    previous = build_two_groups(JOB, describe_cluster(8), 4)
    previous = build_plan(job, describe_cluster(8, **fields), previous.strategy)
    plan = repair_at_loss_rate(previous, losses_per_step, job, **fields)
    assert list_keeping_nodes(previous, plan) == list(plan.nodes)


@pytest.mark.parametrize("lost_node", [0, 4, 9])
def test_overlapping_groups_keep_two_replicas_in_each_stage(lost_node):
    job = describe_job(layer_count=8, batch_size=48)
    cluster = describe_cluster(13)
    two_groups = build_two_groups(job, cluster, 6).strategy
    strategy = build_staggered_pipeline(Problem(job, cluster), two_groups)
    previous = build_plan(job, cluster, strategy)
    survivors = [node for index, node in enumerate(cluster.nodes) if index != lost_node]
    plan = plan_job(job, cluster.select_nodes(survivors), previous=previous, keeps_stages=True)
    assert [s.splits for s in plan.strategy.stages] == [s.splits for s in strategy.stages]
    assert min(len(stage.replicas) for stage in plan.strategy.stages) >= 2
