"""The job's `[plan]` table, which every searched and repaired strategy satisfies."""

from fnmatch import fnmatchcase
from math import prod

from soapstone.graph.operator import Operator
from soapstone.planner.problem import Problem
from soapstone.planner.search.splits import list_splits, spread_ranks
from soapstone.planner.workload import list_token_budgets
from soapstone.program.shards import TokenBudget
from soapstone.spec.errors import InputError
from soapstone.spec.job import PlanConstraints
from soapstone.spec.plan import Split, Strategy


def get_degrees(operator: Operator, split: Split) -> dict[str, int]:
    """Return the degree of the tokens and of each dimension, by name."""
    degrees = split.feature_degrees or (1,) * len(operator.dimensions)
    names = (dimension.name for dimension in operator.dimensions)
    return {"tokens": split.token_degree} | dict(zip(names, degrees, strict=True))


def get_required_degrees(constraints: PlanConstraints, operator: Operator) -> dict[str, int]:
    """Return the degrees of all patterns that match `operator`. Later patterns override."""
    required: dict[str, int] = {}
    for pattern, degrees in constraints.splits.items():
        if fnmatchcase(operator.name, pattern):
            required |= degrees
    return required


def get_least_width(problem: Problem) -> int:
    """Return the ranks that the operator with the most required shards needs."""
    required = (get_required_degrees(problem.job.plan, op) for op in problem.graph.operators)
    return max(prod(degrees.values()) for degrees in required)


def list_allowed_splits(
    operator: Operator, required: dict[str, int], width: int, block_count: int
) -> list[Split]:
    """Return the search's splits of `operator` that have the `required` degrees, at least one."""
    splits = list_splits(operator, width, block_count)
    if allowed := [s for s in splits if required.items() <= get_degrees(operator, s).items()]:
        return allowed
    degrees = tuple(required.get(dimension.name, 1) for dimension in operator.dimensions)
    token_degree = min(block_count, required.get("tokens", max(1, width // prod(degrees))))
    return [Split(token_degree, degrees, spread_ranks(token_degree * prod(degrees), width))]


def satisfies_constraints(problem: Problem, strategy: Strategy) -> bool:
    """Return whether `strategy` has the required width, stage count and degrees."""
    constraints = problem.job.plan
    splits = (split for stage in strategy.stages for split in stage.splits)
    pairs = zip(problem.graph.operators, splits, strict=True) if constraints.splits else ()
    return (
        constraints.stages in (None, len(strategy.stages))
        and all(constraints.width in (None, stage.width) for stage in strategy.stages)
        and all(
            get_required_degrees(constraints, operator).items()
            <= get_degrees(operator, split).items()
            for operator, split in pairs
        )
    )


def check_constraints(problem: Problem) -> None:
    """Raise InputError if no strategy for the model and the nodes can satisfy `[plan]`."""
    job = problem.job
    operators = problem.graph.operators
    if (job.plan.stages or 1) > len(operators):
        raise InputError(
            f"plan.stages = {job.plan.stages}: the model has {len(operators)} operators"
        )
    block_count = TokenBudget(job, list_token_budgets(job)[-1]).max_degree
    for pattern, degrees in job.plan.splits.items():
        key = f'plan.splits."{pattern}"'
        if not (matches := [op for op in operators if fnmatchcase(op.name, pattern)]):
            examples = ", ".join(op.name for op in (*operators[:3], operators[-1]))
            raise InputError(f"{key} matches no operator; their names are like {examples}")
        for operator in matches:
            limits = {"tokens": block_count} | {d.name: d.max_degree for d in operator.dimensions}
            for name, degree in degrees.items():
                if degree > limits.get(name, 0):
                    allowed = ", ".join(f"{other} <= {limit}" for other, limit in limits.items())
                    raise InputError(f"{key}.{name} = {degree}: {operator.name} allows {allowed}")
    least_width = get_least_width(problem)
    width = job.plan.width or least_width
    if width < least_width:
        raise InputError(f"plan.width = {width}: plan.splits needs {least_width} ranks")
    if width > len(problem.hardware):
        raise InputError(
            f"[plan] needs replicas of {width} nodes, and the job has {len(problem.hardware)}"
        )
