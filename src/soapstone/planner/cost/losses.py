"""What the loss of a node costs a plan (journal/kept-work.md)."""

from collections.abc import Sequence

from soapstone.planner.cost.node_groups import Replicas
from soapstone.spec.plan import Plan

_MEAN_PROGRESS = 0.5
"""A loss strikes after this part of a step, on average."""

_REPEATED_FRACTION = 2 / 3
"""A repeated micro-batch needs no weight gradient where that is kept."""


def compute_lost_fraction(
    stages: Sequence[Replicas], is_resident: bool, micro_batch_count: int
) -> float:
    """Return the part of a step that one loss costs a plan with the replicas `stages`.

    The micro-batches that the node took part in run again, which takes at least the time of one.
    """
    if not is_resident:
        return _MEAN_PROGRESS
    groups = {nodes for replicas in stages for nodes in replicas}
    shared_fraction = sum(len(replicas[0]) for replicas in stages) / len(set().union(*groups))
    repeated_fraction = _MEAN_PROGRESS * shared_fraction + len(groups) / micro_batch_count
    return min(_MEAN_PROGRESS, _REPEATED_FRACTION * repeated_fraction)


def compute_loss_seconds(plan: Plan, step_seconds: float, losses_per_second: float) -> float:
    """Return the time that losses are expected to add to each step of `plan`."""
    stages = plan.strategy.stages
    fraction = compute_lost_fraction(
        [stage.replicas for stage in stages],
        all(stage.is_resident for stage in stages),
        plan.schedule.micro_batch_count,
    )
    return losses_per_second * step_seconds * fraction * step_seconds
