"""The named strategies, which are the shapes that users of other trainers know."""

from collections.abc import Mapping
from itertools import product
from math import ceil, isfinite
from typing import Literal

from msgspec.structs import replace

from soapstone.planner.problem import Problem
from soapstone.planner.search.evaluation import Evaluator
from soapstone.planner.search.neighbors import MAX_WIDTH, ShapeSpace
from soapstone.planner.search.shapes import Shape
from soapstone.planner.search.styles import Style
from soapstone.planner.workload import get_micro_batch_count, list_token_budgets

BaselineName = Literal["data", "fsdp", "pipeline", "tensor", "3d"]
BASELINE_NAMES: tuple[BaselineName, ...] = ("data", "fsdp", "pipeline", "tensor", "3d")

_SIMULATED_COUNT = 4
_MAX_DEPTH = 48


def list_baseline_shapes(
    problem: Problem, space: ShapeSpace, name: BaselineName, is_repair: bool = False
) -> list[Shape]:
    """Return a baseline with each token budget and useful recomputation, by ascending bound."""
    budgets = list_token_budgets(problem.job)
    shapes: list[Shape] = []
    for width, depth, size in _list_grids(problem, name):
        if is_repair and name == "fsdp":  # Each micro-batch gathers all weights, so keep one each.
            sample_count = problem.job.global_batch_size
            size = ceil(sample_count / ceil(sample_count / size))
        least_count = size if is_repair or name in ("data", "fsdp") else size / 2
        usable = [n for n in budgets if get_micro_batch_count(problem.job, n) >= least_count]
        for tokens in dict.fromkeys([budgets[0], *usable[:: len(usable) // 4 + 1], *usable[-2:]]):
            shape = Shape(Style(tokens, width, None), depth * size, depth)
            if name == "fsdp":
                shape = shape._replace(resident_weights=False, resident_accumulators=False)
            shapes += space.relieve_memory(shape, may_gather=False)
    shapes.sort(key=lambda shape: (shape.style.tokens, -shape.style.recomputation))
    return sorted(shapes, key=lambda shape: space.get_bound(shape).seconds)


def evaluate_baseline(
    problem: Problem, name: BaselineName, previous_owners: Mapping[int, int] | None = None
) -> Evaluator:
    """Simulate the best variants of a baseline. Its cuts and groups ignore the nodes' speeds."""
    hardware = problem.hardware
    reference = hardware.reference
    nodes = (replace(reference, name=n.name, host=n.host, rack=n.rack) for n in hardware.nodes)
    uniform = problem
    if name in ("pipeline", "3d") and hardware.speeds.min() < hardware.speeds.max():
        cluster = replace(hardware.cluster, nodes=tuple(nodes))
        uniform = Problem(problem.job, cluster, problem.snapshot_interval)
    space = ShapeSpace(uniform)
    evaluator = Evaluator(problem, previous_owners)
    shapes = list_baseline_shapes(uniform, space, name, bool(previous_owners))
    # Small micro-batches follow unequal speeds best, which the bounds do not show.
    shapes.insert(1, min(shapes, key=lambda shape: shape.style.tokens))
    remaining_count = _SIMULATED_COUNT
    for shape in dict.fromkeys(shapes):
        cost = evaluator.evaluate_strategy(space.builder.build_strategy(shape), shape.policy).cost
        remaining_count -= isfinite(cost) or not isfinite(space.get_bound(shape).seconds)
        if not remaining_count:
            break
    return evaluator


def _list_grids(problem: Problem, name: BaselineName) -> list[tuple[int, int, int]]:
    """Return the (width, depth, replicas in each stage) that use all nodes, or nearly the most."""
    node_count = len(problem.hardware)
    sample_count = problem.job.global_batch_size
    operators = problem.graph.operators
    max_degree = max(dimension.max_degree for op in operators for dimension in op.dimensions)
    max_width = min(node_count, MAX_WIDTH, max_degree)
    if name == "tensor":
        return [(max_width, 1, 1)]
    if name == "pipeline":
        return [(1, min(node_count, len(operators)), 1)]
    if name != "3d":
        return [(1, 1, min(node_count, sample_count))]
    grids = [
        (width, depth, min(sample_count, node_count // (width * depth)))
        for width, depth in product((1, 2, 3, 4, 6, 8, 16), range(1, _MAX_DEPTH + 1))
        if width <= max_width and depth <= len(operators)
    ]
    used_counts = [width * depth * size for width, depth, size in grids]
    least = ceil(max(used_counts) * (0.75 if node_count < 64 else 0.95))
    return [grid for grid, used in zip(grids, used_counts, strict=True) if used >= least]
