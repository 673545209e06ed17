"""Where the time of a step went, for the mean and for the busiest worker."""

from collections import Counter
from collections.abc import Sequence

import msgspec

from soapstone.protocol.messages import StepWork
from soapstone.spec.waits import WaitCause

KEPT_BREAKDOWN_COUNT = 64

FINAL_WAIT_CAUSES = (WaitCause.GRADIENT_EXCHANGE, WaitCause.BARRIER)
"""These count as the drain from a worker's last task until the last task of any worker."""


class StepBreakdown(msgspec.Struct, frozen=True):
    """The `seconds` from the previous step's barrier to that of `step`, by activity.

    The keys are `tasks`, each `WaitCause`, and `other` for the optimizer, checks and validation.
    """

    step: int
    seconds: float
    mean_node: dict[str, float]
    busiest_node: dict[str, float]


def build_breakdown(step: int, reports: Sequence[StepWork]) -> StepBreakdown:
    """Return the breakdown of `step` from the `reports` of all workers."""
    min_tail_seconds = min(work.tail_seconds for work in reports)
    totals: Counter[str] = Counter()
    for work in reports:
        totals.update(_list_activities(work, min_tail_seconds))
    mean_node = {name: seconds / len(reports) for name, seconds in totals.items()}
    busiest = max(reports, key=lambda work: work.busy_seconds)
    busiest_node = _list_activities(busiest, min_tail_seconds)
    return StepBreakdown(step, sum(mean_node.values()), mean_node, busiest_node)


def _list_activities(work: StepWork, min_tail_seconds: float) -> dict[str, float]:
    seconds = {"tasks": work.busy_seconds}
    seconds |= {cause.value: work.wait_seconds.get(cause, 0.0) for cause in WaitCause}
    for cause in FINAL_WAIT_CAUSES:
        remaining_seconds = work.tail_seconds - min_tail_seconds - seconds[WaitCause.DRAIN]
        drain_seconds = max(0.0, min(seconds[cause], remaining_seconds))
        seconds[cause] -= drain_seconds
        seconds[WaitCause.DRAIN] += drain_seconds
    return seconds | {"other": max(0.0, work.step_seconds - sum(seconds.values()))}
