"""Max-min fair sharing and the event loop."""

import random
from functools import partial

import numpy as np
import pytest

from soapstone.planner.simulator.events import ActivityGraph, Load, solve_max_min


def test_a_flow_takes_what_a_flow_limited_elsewhere_leaves():
    loads = [Load({0: 1.0}), Load({0: 1.0, 1: 1.0}), Load({1: 1.0}), Load({1: 1.0})]
    assert solve_max_min(loads, 2) == pytest.approx([2 / 3, 1 / 3, 1 / 3, 1 / 3])


@pytest.mark.parametrize("seed", range(20))
def test_each_slowed_load_is_the_fastest_on_a_saturated_resource(seed):
    generator = random.Random(seed)
    loads = [
        Load({r: generator.random() for r in generator.sample(range(12), 3)}, generator.random())
        for _ in range(generator.randint(2, 40))
    ]
    speeds = solve_max_min(loads, 12)
    shares = np.zeros((len(loads), 12))
    for row, load in zip(shares, loads, strict=True):
        row[load.resources] = load.weights
    used = speeds @ shares
    fastest = (speeds[:, None] * (shares > 0)).max(axis=0)
    assert used.max() <= 1 + 1e-6
    for load, speed in zip(loads, speeds, strict=True):
        bottlenecks = [r for r in load.resources if used[r] > 1 - 1e-6]
        assert speed == 1 or any(speed > fastest[r] - 1e-6 for r in bottlenecks)


@pytest.mark.parametrize(
    ("contention", "starts", "ends"),
    [(True, [0, 1, 3.25], [5, 3, 3.75]), (False, [0, 1, 2.25], [4, 2, 2.75])],
)
def test_speeds_change_when_flows_start_and_end(contention, starts, ends):
    graph = ActivityGraph(1)
    graph.add_activity(Load({0: 4.0}))
    add_third = partial(graph.add_activity, Load({}, 0.5), latency=0.25)
    graph.add_activity(Load({0: 1.0}), latency=1.0, on_end=add_third)
    assert graph.run(contention=contention) == (pytest.approx(starts), pytest.approx(ends))
    assert graph.sum_busy_seconds() == pytest.approx([5])


def test_a_solve_interval_changes_the_result_little():
    def measure_seconds(solve_interval):
        generator = random.Random(1)
        graph = ActivityGraph(8)
        for index in range(600):
            usage = {resource: generator.random() for resource in generator.sample(range(8), 2)}
            graph.add_activity(Load(usage), [index - 12] if index >= 12 else [])
        return max(graph.run(solve_interval).ends)

    exact = measure_seconds(0.0)
    assert measure_seconds(exact / 500) == pytest.approx(exact, rel=0.02)


def test_an_activity_that_never_starts_is_reported():
    graph = ActivityGraph(1)
    graph.add_hold(first := graph.add_activity(Load({0: 1.0})))
    graph.add_activity(Load({0: 1.0}), [first])
    with pytest.raises(ValueError, match="2 activities"):
        graph.run()
