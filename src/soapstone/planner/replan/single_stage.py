"""A change from a pipeline to one stage while nodes are lost often (journal/churn-profile.md)."""

from soapstone.planner.cost.losses import compute_loss_seconds, compute_lost_fraction
from soapstone.planner.memory.fit import DoesNotFitError
from soapstone.planner.problem import Problem
from soapstone.planner.replan.repair import Repair, list_remaining_owners
from soapstone.planner.replan.resize import assemble_retaining
from soapstone.planner.search.candidates import estimate_best
from soapstone.planner.workload import get_micro_batch_count
from soapstone.spec.job import PlanConstraints
from soapstone.spec.plan import Plan

_DISCARDED_FRACTION = 0.5 / 8
"""The change discards half a step on average, which the next 8 losses must repay."""

_MIN_LOSS_FRACTION = 0.05
"""If losses cost less than this part of a step, a recovery does not wait for the estimate."""


def has_costly_losses(plan: Plan, step_seconds: float, losses_per_second: float) -> bool:
    """Return whether `plan` is a pipeline whose losses justify the estimate of a single stage."""
    loss_seconds = compute_loss_seconds(plan, step_seconds, losses_per_second)
    return len(plan.strategy.stages) > 1 and loss_seconds >= _MIN_LOSS_FRACTION * step_seconds


def find_single_stage(problem: Problem, previous: Plan, step_seconds: float) -> Repair | None:
    """Return a data-parallel plan if the expected losses make it faster than a pipeline.

    On the problem's nodes, the stages of `previous` take `step_seconds` without losses. A search
    weighs losses too, but the next loss usually outdates its result.
    """
    rate = problem.losses_per_second
    if problem.job.plan != PlanConstraints() or not has_costly_losses(previous, step_seconds, rate):
        return None
    best = estimate_best(problem, "data")
    if best is None or best.estimate.memory_ratio > 1:
        return None
    strategy = best.layout.build_strategy(problem.hardware)
    micro_batch_count = get_micro_batch_count(problem.job, strategy.micro_batch_tokens)
    fraction = compute_lost_fraction([strategy.stages[0].replicas], True, micro_batch_count)
    seconds = best.estimate.step_seconds
    loss_factor = 1 + rate * seconds * (fraction + _DISCARDED_FRACTION)
    if seconds * loss_factor >= step_seconds + compute_loss_seconds(previous, step_seconds, rate):
        return None
    try:
        assembly = assemble_retaining(problem, strategy, list_remaining_owners(problem, previous))
    except DoesNotFitError:
        return None
    return Repair(assembly, seconds, 1.0)
