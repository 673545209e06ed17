"""The real planner's answers for slow resources, and for a given plan that has lost nodes."""

import pytest
from msgspec.structs import replace

from soapstone.controller.environment import PlanRequest
from soapstone.controller.planning.plan_choice import choose_plan
from soapstone.controller.planning.sizing import size_job
from soapstone.models.build import build_graph
from soapstone.planner.planning import plan_job
from soapstone.protocol.api import Planning, Specification
from soapstone.protocol.encoding import compress_broadcast
from soapstone.protocol.speed import Speed
from soapstone.spec.errors import InputError
from soapstone.spec.job import Resources
from tests.support.planning import describe_cluster, describe_job

JOB = describe_job(256, 2)
CLUSTER = describe_cluster(4, nodes_per_rack=2)


def request_plan(planning=Planning(), job=JOB, cluster=CLUSTER, previous=None, **fields):  # noqa: B008
    request = PlanRequest(
        job_id="job",
        specification=b"",
        cluster=cluster,
        previous=previous and compress_broadcast(previous),
        is_background=False,
        **fields,
    )
    return choose_plan(Specification(job, planning), request)


@pytest.mark.parametrize("speed", [Speed(cpu=0.1), Speed(link=1e-4)])
@pytest.mark.parametrize("is_repair", [False, True])
def test_a_node_with_a_slow_cpu_or_link_is_left_out(speed, is_repair):
    previous = request_plan() if is_repair else None
    plan = request_plan(previous=previous, speeds={"node1": speed})
    assert "node1" not in plan.nodes


@pytest.mark.parametrize("is_given", [False, True])
def test_a_node_with_a_slow_disk_computes_and_owns_no_chunk(is_given):
    planning = Planning(plan=plan_job(JOB, CLUSTER, "data")) if is_given else Planning("data")
    plan = request_plan(planning, speeds={"node1": Speed(disk=0.003)}, has_started=True)
    assert plan.node_count == 4
    assert plan.nodes.index("node1") not in plan.list_owners()


def test_a_job_leaves_a_congested_rack_if_two_others_remain():
    cluster = describe_cluster(3, nodes_per_rack=1)
    plan = request_plan(cluster=cluster, speeds={"node2": Speed(uplink_gbit_s=0.001)})
    assert set(plan.nodes) == {"node0", "node1"}


@pytest.mark.parametrize("slow_count", [2, 4])
def test_a_plan_within_one_rack_is_charged_for_second_copies_in_the_other(slow_count):
    speeds = {node.name: Speed(uplink_gbit_s=0.001) for node in CLUSTER.nodes[-slow_count:]}
    previous = request_plan(cluster=replace(CLUSTER, nodes=CLUSTER.nodes[:2]))
    plan = request_plan(previous=previous, speeds=speeds)
    assert set(plan.nodes) == {"node0", "node1"}
    assert plan.predicted.step_seconds > 32 * build_graph(JOB).parameter_count / 1e6


def test_a_slow_node_stays_if_min_nodes_needs_it():
    job = replace(JOB, resources=Resources(min_nodes=4))
    assert len(request_plan(job=job, speeds={"node1": Speed(link=1e-4)}).nodes) == 4


def test_a_given_plan_needs_all_of_its_nodes_only_to_start():
    planning = Planning(plan=plan_job(JOB, describe_cluster(4, name=list("abcd")), "data"))
    sizing = size_job(Specification(JOB, planning), CLUSTER)
    assert (sizing.min_nodes, sizing.max_nodes, sizing.min_repair_nodes) == (4, 4, 1)
    with pytest.raises(InputError, match="needs 4 nodes"):
        request_plan(planning, cluster=describe_cluster(3))
    plan = request_plan(planning, cluster=describe_cluster(3), has_started=True)
    assert (plan.node_count, len(plan.strategy.stages)) == (3, 1)


def test_more_idle_memory_raises_the_prediction_and_moves_no_chunk():
    previous = request_plan(Planning("data"))
    cluster = describe_cluster(4, nodes_per_rack=2, idle_memory_bytes=245 * 10**6)
    plan = request_plan(Planning("data"), cluster=cluster, previous=previous)
    assert (plan.nodes, plan.owners) == (previous.nodes, previous.owners)
    assert plan.predicted.peak_memory_bytes == previous.predicted.peak_memory_bytes + 200 * 10**6
