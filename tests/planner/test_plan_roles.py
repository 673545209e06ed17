"""A plan file whose node names the cluster does not have."""

from itertools import permutations

import pytest

from soapstone.planner.planning import assemble_plan, plan_job
from tests.support.planning import describe_cluster, describe_job

MIB = 2**20


def plan_on_unequal_nodes(memory_bytes):
    job = describe_job(1024, 8, batch_size=4)
    names = ["large", "middle", "small"]
    return job, plan_job(job, describe_cluster(3, name=names, memory_bytes=memory_bytes), "fsdp")


def test_a_plan_fits_the_nodes_that_it_was_made_for_in_any_order():
    sizes = [1664 * MIB, 1264 * MIB, 1014 * MIB]
    job, plan = plan_on_unequal_nodes(sizes)
    for order in permutations([*sizes, 200 * MIB]):
        problem, _ = assemble_plan(job, describe_cluster(4, memory_bytes=list(order)), plan)
        assert [node.memory_bytes for node in problem.hardware.cluster.nodes] == sizes


@pytest.mark.parametrize("sizes", [[2**33] * 3, [2**33, 2**33 + MIB, 2**33 - MIB]])
def test_like_nodes_get_the_roles_in_order(sizes):
    job, plan = plan_on_unequal_nodes([1664 * MIB, 1264 * MIB, 1014 * MIB])
    cluster = describe_cluster(3, memory_bytes=sizes)
    assert assemble_plan(job, cluster, plan)[0].hardware.cluster.nodes == cluster.nodes
