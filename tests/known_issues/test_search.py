"""Open bugs of the search (journal/search-time.md)."""

from random import Random

import pytest

from benchmarks.search import add_resources, draw_problem, get_step_seconds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the search is a heuristic")
def test_more_resources_give_no_slower_plan():
    """Each seed has lost 1 to 2%. Any change of a cost can move one of them below the limit."""
    for random in map(Random, (2, 207, 9, 111, 1046)):
        job, cluster = draw_problem(random, random.randint(2, 10), random.randint(2, 6))
        _, larger = add_resources(random, cluster)
        assert get_step_seconds(job, larger) <= 1.01 * get_step_seconds(job, cluster)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its few simulations miss the best")
def test_the_default_search_finds_the_optimum_of_two_nodes():
    job, cluster = draw_problem(Random(2), 2, 1)
    assert get_step_seconds(job, cluster) <= 1.01 * get_step_seconds(job, cluster, 5)
