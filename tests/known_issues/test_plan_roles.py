"""A plan file whose node names the cluster does not have."""

import pytest

from soapstone.planner.planning import assemble_plan, plan_job
from tests.support.planning import describe_cluster, describe_job


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="roles go to the nodes in order")
def test_the_role_of_the_larger_node_goes_to_the_larger_node():
    job = describe_job(64, 1)
    planned = describe_cluster(2, name=["large", "small"], memory_bytes=[2**34, 2**33])
    plan = plan_job(job, planned, "data")
    problem, _ = assemble_plan(job, describe_cluster(2, memory_bytes=[2**33, 2**34]), plan)
    assert problem.hardware.cluster.nodes[plan.nodes.index("large")].memory_bytes == 2**34
