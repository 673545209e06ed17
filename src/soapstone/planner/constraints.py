"""The job's `[plan]` table: what it demands of each operator, and whether a strategy complies."""

from fnmatch import fnmatchcase
from math import prod

from soapstone.graph.graph import Graph
from soapstone.graph.operator import Operator
from soapstone.program.shards import TokenBudget
from soapstone.spec.errors import InputError
from soapstone.spec.job import Job
from soapstone.spec.plan import Split, Strategy
from soapstone.spec.settings import format_setting

Degrees = tuple[int | None, ...]
"""The required degree of an operator's tokens and of each of its dimensions, or None if free."""


def list_axis_names(operator: Operator) -> list[str]:
    """Return the names under which users know the axes of a split of `operator`."""
    return ["tokens", *(dimension.name for dimension in operator.dimensions)]


def list_degrees(operator: Operator, split: Split) -> tuple[int, ...]:
    """Return the degree of each axis in `split`."""
    return (split.token_degree, *(split.feature_degrees or (1,) * len(operator.dimensions)))


def list_required_degrees(job: Job, graph: Graph) -> list[Degrees]:
    """Return each operator's required degrees, or raise InputError if no plan can have them.

    Of several patterns that match an operator, the last one counts.
    """
    operators = graph.operators
    width = job.plan.width
    if (job.plan.stages or 1) > len(operators):
        raise InputError(
            f"plan.stages = {job.plan.stages}: the model has {len(operators)} operators"
        )
    if (width or 1) > (job.resources.max_nodes or width or 1):
        raise InputError(f"plan.width = {width}: exceeds resources.max_nodes")
    required: list[Degrees] = [(None,) * (1 + len(op.dimensions)) for op in operators]
    block_count = TokenBudget(job, job.global_batch_size * job.max_sample_tokens).max_degree
    for pattern, degrees in job.plan.splits.items():
        setting = format_setting(f'plan.splits."{pattern}"', degrees)
        indices = [i for i, op in enumerate(operators) if fnmatchcase(op.name, pattern)]
        if not indices:
            names = ", ".join(operator.name for operator in operators[:: len(operators) // 5 + 1])
            raise InputError(f"{setting}: the pattern matches no operator; some names are {names}")
        if width and width % prod(degrees.values()):
            raise InputError(
                f"{setting}: the degrees' product does not divide plan.width = {width}"
            )
        for index in indices:
            operator = operators[index]
            axes = list_axis_names(operator)
            limits = [block_count, *(dimension.max_degree for dimension in operator.dimensions)]
            for name, degree in degrees.items():
                if name not in axes:
                    raise InputError(f"{setting}: {operator.name} can be cut by {', '.join(axes)}")
                if degree > (limit := limits[axes.index(name)]):
                    raise InputError(f"{setting}: {operator.name} has {limit} parts of {name}")
            required[index] = tuple(map(degrees.get, axes))
    return required


def check_constraints(job: Job, graph: Graph, strategy: Strategy) -> None:
    """Raise InputError unless `strategy` has all that `job.plan` demands."""
    stages = strategy.stages
    constraints = job.plan
    if constraints.stages not in (None, len(stages)):
        raise InputError(f"plan.stages = {constraints.stages}: the plan has {len(stages)} stages")
    for stage in stages:
        if constraints.width not in (None, stage.width):
            raise InputError(f"plan.width = {constraints.width}: the plan has width {stage.width}")
    splits = (split for stage in stages for split in stage.splits)
    demands = list_required_degrees(job, graph)
    for operator, split, required in zip(graph.operators, splits, demands, strict=True):
        axes = zip(list_axis_names(operator), list_degrees(operator, split), required, strict=True)
        for name, degree, demand in axes:
            if demand not in (None, degree):
                raise InputError(
                    f"plan.splits: the plan cuts the {name} of {operator.name} in {degree} parts, "
                    f"not {demand}"
                )
