"""Plans after the loss or the arrival of nodes."""

import pytest
from msgspec.structs import replace

from soapstone.planner.memory.slots import Policy
from soapstone.planner.planning import build_plan, plan_job, predict_step_seconds, simulate_plan
from soapstone.planner.replan import repair
from soapstone.planner.search.search import Search
from tests.support.planning import describe_cluster, describe_job


@pytest.mark.parametrize("name", ["search", "fsdp", "pipeline"])
def test_the_prediction_of_a_repair_is_its_simulation(name):
    job = describe_job(batch_size=56)
    survivors = describe_cluster(7)
    plan = plan_job(job, survivors, name, previous=plan_job(job, describe_cluster(8), name))
    assert plan.predicted == simulate_plan(job, survivors, plan).plan.predicted
    assert plan.predicted.step_seconds == predict_step_seconds(job, survivors, plan)


def test_a_fixed_strategy_does_not_gather_weights_twice_for_one_extra_sample():
    job = describe_job(batch_size=8)
    previous = plan_job(job, describe_cluster(8), "fsdp")
    survivors = describe_cluster(7, gflops_per_core=[80.0] * 3 + [100.0] * 4, disk_write_mb_s=20.0)
    plan = plan_job(job, survivors, "fsdp", previous=previous)
    assert plan.strategy.stages[0].replicas == ((3,), (4,), (5,), (6,))
    assert plan.schedule.micro_batch_count == len(plan.strategy.stages[0].replicas) == 4
    assert plan.strategy.micro_batch_tokens == 2 * previous.strategy.micro_batch_tokens
    assert set(plan.list_owners()) == set(range(7))


def build_two_groups(job, cluster, first_size):
    """Return a plan of two stages: a few operators on `first_size` nodes, and the rest."""
    strategy = plan_job(job, cluster, "data").strategy
    (stage,) = strategy.stages
    cut = len(stage.splits) * first_size // len(cluster.nodes)
    stages = (
        replace(stage, splits=stage.splits[:cut], replicas=stage.replicas[:first_size]),
        replace(stage, splits=stage.splits[cut:], replicas=stage.replicas[first_size:]),
    )
    return build_plan(job, cluster, replace(strategy, stages=stages, micro_batch_tokens=256))


def list_replica_names(plan):
    return [[plan.nodes[node] for (node,) in stage.replicas] for stage in plan.strategy.stages]


def test_a_spare_node_takes_the_role_of_a_lost_one():
    job, cluster = describe_job(batch_size=48), describe_cluster(9)
    previous = build_two_groups(job, cluster.select_nodes(cluster.nodes[:8]), 2)
    plan = plan_job(job, cluster.select_nodes(cluster.nodes[1:]), previous=previous)
    assert list_replica_names(plan) == [["node1", "node8"], list_replica_names(previous)[1]]


def test_slower_measured_rates_cause_no_search(monkeypatch):
    job = describe_job(batch_size=56)
    previous = plan_job(job, describe_cluster(8), "data")
    cluster = describe_cluster(9, gflops_per_core=20.0)
    monkeypatch.delattr(Search, "run")
    assert plan_job(job, cluster.select_nodes(cluster.nodes[1:]), previous=previous).node_count == 8


def test_a_group_that_loses_its_only_replica_gets_one_from_another_group(monkeypatch):
    job = describe_job(1024, 12, batch_size=48)
    cluster = describe_cluster(8, network_gbit_s=0.5)
    previous = build_two_groups(job, cluster, 1)
    monkeypatch.setattr(repair, "_TOLERATED_SLOWDOWN", 10)
    plan = plan_job(job, cluster.select_nodes(cluster.nodes[1:]), previous=previous)
    assert list(map(len, list_replica_names(plan))) == [1, 6]


def test_a_large_cluster_chooses_new_owners_for_a_new_shape(monkeypatch):
    job = describe_job(batch_size=48)
    previous, cluster = plan_job(job, describe_cluster(8), "tensor"), describe_cluster(7)
    monkeypatch.setattr(repair, "LARGE_NODE_COUNT", 6)
    plan = plan_job(job, cluster, previous=previous)
    assert plan.owners == build_plan(job, cluster, plan.strategy).owners


def test_a_repair_gives_no_chunk_to_slow_disks_that_had_none(monkeypatch):
    job = describe_job(batch_size=16)
    cluster = describe_cluster(8, disk_write_mb_s=[2000.0] * 4 + [5.0] * 4)
    strategy = build_two_groups(job, cluster, 4).strategy
    previous = build_plan(job, cluster, strategy, Policy(has_weak_owners=False))
    monkeypatch.setattr(repair, "_TOLERATED_SLOWDOWN", float("inf"))
    plan = plan_job(job, cluster.select_nodes(cluster.nodes[1:]), previous=previous)
    assert {plan.nodes[owner] for owner in plan.list_owners()} == {"node1", "node2", "node3"}
