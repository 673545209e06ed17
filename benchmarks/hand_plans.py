"""Families of hand-written plans, and a brute-force descent over them in the simulator.

They use the planner's graph, kernel times and tensor split, and none of its search or estimates.
"""

import time
from collections.abc import Iterator
from itertools import accumulate, pairwise
from math import inf
from typing import Literal, NamedTuple

import numpy as np
from msgspec.structs import replace

from soapstone.planner.layout import RecomputationScope, build_strategy, list_exchange_names
from soapstone.planner.memory.fit import DoesNotFitError
from soapstone.planner.problem import Problem
from soapstone.planner.search.finalists import simulate_strategy
from soapstone.planner.search.shapes import LayoutBuilder
from soapstone.program.shards import TokenBudget
from soapstone.spec.plan import Split, Stage, Strategy

SplitName = Literal["tokens", "heads", "tensor"]
"""All operators by tokens, attention by heads and the rest by tokens, or the tensor split."""


class HandShape(NamedTuple):
    """Blocks in `lap_count` laps through `group_count` groups, without the `idle_count` slowest.

    Each lap has `growth` times the work of the previous one. With `shares_head`, all replicas have
    the last stage.
    """

    width: int
    split_name: SplitName
    group_count: int
    lap_count: int = 1
    sample_count: int = 1
    recomputation: int = 0
    shares_head: bool = False
    is_deferred: bool = True
    growth: float = 1.0
    idle_count: int = 0


def list_splits(problem: Problem, shape: HandShape) -> list[Split]:
    """Return the split of each operator."""
    tokens = shape.sample_count * problem.job.max_sample_tokens
    width = shape.width
    styles = LayoutBuilder(problem, is_baseline=True).get_styles(
        width if shape.split_name == "tensor" else 1, tokens
    )
    splits = list(styles.get_frontier(RecomputationScope(shape.recomputation))[0].splits)
    if shape.split_name == "tensor":
        return splits
    degree = min(width, TokenBudget(problem.job, tokens).max_degree)
    for index, operator in enumerate(problem.graph.operators):
        split = Split(degree, (), tuple(range(degree)))
        if shape.split_name == "heads" and operator.name.endswith((".core", ".experts")):
            head_degree = min(width, operator.dimensions[0].max_degree)
            if operator.name.endswith(".core") or degree < width:
                split = Split(1, (head_degree,), tuple(range(head_degree)))
        splits[index] = replace(split, recompute=splits[index].recompute)
    return splits


def build_hand_strategy(problem: Problem, shape: HandShape) -> Strategy | None:
    """Return the strategy of `shape`, or None if the cluster or the model is too small for it."""
    speeds = problem.node_speeds
    operators = problem.graph.operators
    nodes = sorted(range(len(speeds)), key=speeds.__getitem__)[shape.idle_count :]
    nodes = nodes[len(nodes) % shape.width :]
    replicas = [tuple(nodes[i : i + shape.width]) for i in range(0, len(nodes), shape.width)]
    if len(replicas) < shape.group_count:
        return None
    seconds = [
        sum(problem.hardware.get_seconds(0, work) for work in works)
        for works in problem.structure.works
    ]
    prefix = np.array([0.0, *accumulate(seconds)])
    starts = [i for i, op in enumerate(operators) if op.name.endswith((".norm", "final_norm"))][1:]
    stop = starts[-1] if shape.shares_head else len(operators)
    # The last group gets more replicas if the head alone exceeds an equal share.
    head_count = round(len(replicas) * seconds[-1] / prefix[-1]) * (not shape.shares_head)
    last_count = max(head_count, len(replicas) // shape.group_count)
    bounds = np.linspace(0, len(replicas) - last_count, shape.group_count).round().astype(int)
    groups = [tuple(replicas[a:b]) for a, b in pairwise([*bounds, len(replicas)])]
    if not all(groups):
        return None
    rates = np.array([sum(speeds[nodes[0]] for nodes in group) for group in groups])
    needs = prefix[stop] * rates / rates.sum()
    cuts = [stop]
    members = []
    for lap in reversed(range(shape.lap_count)):
        for group in reversed(range(len(groups))):
            part = needs[group] / sum(shape.growth**-n for n in range(lap + 1))
            target = prefix[cuts[0]] - part
            cut = min([0, *starts], key=lambda start: abs(prefix[start] - target))
            cut *= bool(lap or group)
            if cut < cuts[0]:
                needs[group] -= prefix[cuts[0]] - prefix[cut]
                cuts.insert(0, cut)
                members.insert(0, groups[group])
    splits = list_splits(problem, shape)
    is_deferred = shape.is_deferred and len(groups) > 1
    stages = [
        Stage(tuple(splits[start:end]), group, defer_weight_gradients=is_deferred)
        for group, (start, end) in zip(members, pairwise(cuts), strict=True)
    ]
    stages += [Stage(tuple(splits[stop:]), tuple(replicas))] * shape.shares_head
    tokens = shape.sample_count * problem.job.max_sample_tokens
    return build_strategy(
        problem.hardware, stages, tokens, list_exchange_names(problem.hardware)[-1]
    )


def simulate_shape(problem: Problem, shape: HandShape) -> float:
    """Return the simulated step of `shape`, which is infinite if that does not fit."""
    if (strategy := build_hand_strategy(problem, shape)) is None:
        return inf
    try:
        return simulate_strategy(problem, strategy, {}).simulation.step_seconds
    except DoesNotFitError:
        return inf


def iterate_neighbors(problem: Problem, shape: HandShape) -> Iterator[HandShape]:
    """Yield the shapes that differ in one parameter, or trade groups for width or laps."""
    width, _, groups, laps, samples, recomputation, *_ = shape
    speeds = problem.node_speeds
    batch_size = problem.job.global_batch_size
    slow_count = sum(speed < 0.7 * max(speeds) for speed in speeds)
    changes = [
        {"group_count": 2 * groups},
        {"lap_count": 2 * laps},
        {"group_count": groups // 2, "lap_count": 2 * laps},
        {"shares_head": not shape.shares_head},
        {"width": 2 * width, "group_count": -(-groups // 2)},
        {"width": width // 2, "group_count": 2 * groups},
        {"width": 2 * width},
        {"width": width // 2},
        *({"split_name": name} for name in ("heads", "tokens", "tensor") if width > 1),
        {"recomputation": recomputation + 1},
        {"recomputation": recomputation - 1},
        {"group_count": groups // 2},
        {"growth": 2.5 - shape.growth},
        {"lap_count": laps + 1},
        {"lap_count": laps - 1},
        {"sample_count": 2 * samples},
        {"sample_count": samples // 2},
        {"group_count": groups + 1},
        {"group_count": groups - 1},
        {"group_count": groups * 3 // 2},
        {"group_count": groups * 2 // 3},
        {"is_deferred": not shape.is_deferred},
        {"idle_count": slow_count - shape.idle_count},
    ]
    for other in (shape._replace(**change) for change in changes):
        is_valid = min(other.width, other.group_count, other.lap_count, other.sample_count) >= 1
        is_valid &= 0 <= other.recomputation <= max(RecomputationScope)
        is_valid &= other.group_count > 1 or (other.lap_count == 1 and not other.shares_head)
        if is_valid and batch_size % other.sample_count == 0:
            yield other


def find_hand_plan(
    problem: Problem, start: HandShape, seconds: float
) -> tuple[HandShape, float, int]:
    """Return the best shape that a descent from `start` simulates in `seconds` of CPU time.

    The other results are its step time and the number of simulated shapes.
    """
    deadline = time.process_time() + seconds
    steps = {start: simulate_shape(problem, start)}
    while time.process_time() < deadline:
        ranked = sorted(steps, key=lambda shape: (steps[shape], -shape.recomputation))
        untried = (n for s in ranked for n in iterate_neighbors(problem, s) if n not in steps)
        if (shape := next(untried, None)) is None:
            break
        steps[shape] = simulate_shape(problem, shape)
    best = min(steps, key=steps.__getitem__)
    return best, steps[best], len(steps)
