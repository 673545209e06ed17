"""Routes and task orders of the list scheduler."""

import random
from collections import Counter

import pytest

from soapstone.program.schedule import StageTiming, assign_routes, order_tasks
from soapstone.spec.plan import Phase, Stage


def build_stage(*nodes, defer=False):
    return Stage((), tuple((node,) for node in nodes), defer_weight_gradients=defer)


def schedule_pipeline(stage_count, micro_batch_count, limits, defer):
    """Return the order for tasks of 1 second, or 2 for a whole backward pass."""
    stages = [build_stage(node, defer=defer) for node in range(stage_count)]
    timings = [StageTiming([(1.0, 1.0, 1.0) if defer else (1.0, 2.0)], 0.0)] * stage_count
    routes = assign_routes(stages, timings, micro_batch_count)
    return order_tasks(stages, timings, routes, [[limit] for limit in limits]), timings


def measure_makespan(order, timings):
    ends, node_clocks = {}, Counter()
    for task in order:
        stage, batch, phase = task.stage, task.micro_batch, task.phase
        source = stage - 1 if phase == Phase.FORWARD else stage + 1
        start = max(node_clocks[stage], ends.get((source, batch, phase), 0) * (phase < 2))
        node_clocks[stage] = ends[stage, batch, phase] = start + timings[0].task_seconds[0][phase]
    return max(ends.values())


def test_routes_follow_replica_speed():
    timing = StageTiming([(1.0, 2.0), (3.0, 6.0), (1.0, 2.0)], 0.0)
    (route,) = assign_routes([build_stage(0, 1, 2)], [timing], 14)
    assert Counter(route) == {0: 6, 1: 2, 2: 6}


def test_a_replica_that_would_finish_last_gets_nothing():
    timing = StageTiming([(1.0, 1.0), (10.0, 10.0)], 0.0)
    assert assign_routes([build_stage(0, 1)], [timing], 4) == ((0, 0, 0, 0),)


def test_remainders_rotate_among_the_nodes():
    stages, timing = [build_stage(0, 1, 2)] * 3, StageTiming([(1.0, 2.0)] * 3, 0.0)
    routes = assign_routes(stages, [timing] * 3, 4)
    assert Counter(replica for route in routes for replica in route) == {0: 4, 1: 4, 2: 4}


def test_limits_of_the_remaining_depth_give_1f1b():
    order, timings = schedule_pipeline(3, 5, [3, 2, 1], defer=False)
    sequences = ["".join("FB"[t.phase] for t in order if t.stage == stage) for stage in range(3)]
    assert sequences == ["FFFBFBFBBB", "FFBFBFBFBB", "FBFBFBFBFB"]
    assert measure_makespan(order, timings) == 3 * (5 + 2)


def test_deferral_leaves_only_the_first_forward_pass_as_a_bubble():
    order, timings = schedule_pipeline(4, 12, [7] * 4, defer=True)
    assert measure_makespan(order, timings) == 3 * 12 + 3


@pytest.mark.parametrize("seed", range(40))
def test_any_limits_give_a_complete_order_that_respects_them(seed):
    generator, stages, timings = random.Random(seed), [], []
    for _ in range(generator.randint(1, 6)):
        width = generator.randint(1, 3)
        nodes = generator.sample(range(6), width * generator.randint(1, 6 // width))
        replicas = tuple(tuple(nodes[i : i + width]) for i in range(0, len(nodes), width))
        stages.append(Stage((), replicas, defer_weight_gradients=generator.random() < 0.5))
        seconds = [[generator.uniform(0.1, 3) for _ in Phase] for _ in replicas]
        timings.append(StageTiming(seconds, generator.choice([0.0, 2.0])))
    limits = [[generator.randint(1, 3) for _ in stage.replicas] for stage in stages]
    routes = assign_routes(stages, timings, generator.randint(1, 15))
    order = order_tasks(stages, timings, routes, limits)
    task_count = sum(2 + stage.defer_weight_gradients for stage in stages) * len(routes[0])
    assert len(order) == len(set(order)) == task_count
    in_flight = Counter()
    for task in order:
        replica = routes[task.stage][task.micro_batch]
        is_last = task.phase == 1 + stages[task.stage].defer_weight_gradients
        in_flight[task.stage, replica] += (task.phase == Phase.FORWARD) - is_last
        assert in_flight[task.stage, replica] <= limits[task.stage][replica]
