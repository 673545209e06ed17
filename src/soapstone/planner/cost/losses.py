"""What the loss of a node costs a plan (journal/churn-profile.md)."""

from collections.abc import Sequence

from soapstone.planner.cost.node_groups import Replicas
from soapstone.spec.plan import Plan

_MEAN_PROGRESS = 0.5
"""A loss strikes after this part of a step, on average."""

_WAITING_FRACTION = 0.25
"""Before a switch, workers wait about this part of a micro-batch for the others to end theirs."""

_PIPELINE_FACTOR = 2
"""A pipeline also drains and fills again, while the lost node blocks the slots of other stages."""


def compute_lost_fraction(
    stages: Sequence[Replicas], is_resident: bool, micro_batch_count: int
) -> float:
    """Return the part of a step that one loss costs a plan with the replicas `stages`.

    The micro-batches that the node took part in run again. The set-up, which all plans pay, is
    left out.
    """
    if not is_resident:
        return _MEAN_PROGRESS
    groups = {nodes for replicas in stages for nodes in replicas}
    shared_fraction = sum(len(replicas[0]) for replicas in stages) / len(set().union(*groups))
    fraction = _MEAN_PROGRESS * shared_fraction
    fraction += _WAITING_FRACTION * len(groups) / micro_batch_count
    return min(_MEAN_PROGRESS, fraction * (_PIPELINE_FACTOR if len(stages) > 1 else 1))


def compute_loss_seconds(plan: Plan, step_seconds: float, losses_per_second: float) -> float:
    """Return the time that losses are expected to add to each step of `plan`."""
    stages = plan.strategy.stages
    fraction = compute_lost_fraction(
        [stage.replicas for stage in stages],
        all(stage.is_resident for stage in stages),
        plan.schedule.micro_batch_count,
    )
    return losses_per_second * step_seconds * fraction * step_seconds
