"""A plan that the search finds with only some seeds (journal/search-time.md)."""

import pytest

from soapstone.planner.planning import plan_job
from tests.support.enumeration import find_optimum
from tests.support.planning import FULL_STATE, describe_cluster, describe_job


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="estimates omit that a commit shares a single core"
)
@pytest.mark.parametrize("overrides", [{}, {"checkpoint": FULL_STATE}], ids=["log", "full_state"])
def test_the_search_finds_the_optimum_for_one_sample_on_a_slow_and_a_fast_node(overrides):
    job = describe_job(512, 1, batch_size=1, **overrides)
    cluster = describe_cluster(2, gflops_per_core=[40.0, 130.0])
    plan = plan_job(job, cluster, search_seconds=1.5)
    assert plan.predicted.step_seconds <= 1.001 * find_optimum(job, cluster)
