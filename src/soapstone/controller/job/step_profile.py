"""Where the time of a committed step went, and why it was slower than predicted."""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from statistics import median_high
from typing import NamedTuple

from soapstone.controller.job.run import StoredStep
from soapstone.controller.nodes.calibration import NodeWork
from soapstone.controller.stragglers.delays import Delay
from soapstone.protocol.api import StepProfile
from soapstone.protocol.messages import StepStored, StepWork
from soapstone.protocol.speed import Speeds
from soapstone.spec.cluster import Node
from soapstone.spec.precision import Precision
from soapstone.spec.units import format_seconds
from soapstone.spec.waits import WaitReason

MIN_SLOWDOWN_RATIO = 1.15
MIN_SLOWDOWN_SECONDS = 0.2
"""A smaller excess over the prediction is within its error, and is not explained."""

MIN_EXPLAINED_FRACTION = 1 / 3
"""A node's CPU is named if its delay is at least this part of the excess."""

STORED_BYTES_KEY = "StoredState"

_WAIT_DESCRIPTIONS = {
    WaitReason.FILL: "their first input",
    WaitReason.UPSTREAM: "earlier stages",
    WaitReason.DOWNSTREAM: "later stages",
    WaitReason.DRAIN: "other nodes' last tasks",
    WaitReason.TRANSFER: "activations in transit",
    WaitReason.SLOT: "free activation memory",
    WaitReason.RANK: "other ranks of their replica",
    WaitReason.WEIGHTS: "weights",
    WaitReason.GRADIENTS: "the exchange of gradients",
    WaitReason.COMMIT: "the previous commit",
    WaitReason.SAMPLES: "reads of the token files",
}


class _Cause(NamedTuple):
    """Something that took `excess_seconds` longer in a step than it should."""

    excess_seconds: float
    description: str


def build_step_profile(
    step: StoredStep,
    nodes: Mapping[str, Node],
    speeds: Speeds,
    predicted_seconds: float,
    precision: Precision,
    delays: Sequence[Delay],
    corrected_seconds: float | None = None,
) -> StepProfile | None:
    """Return the profile of `step`, or None if its workers have not timed it.

    `nodes` are by name. The plan has `predicted_seconds` for those nodes at `speeds`. The longest
    of the step's `delays` is named whatever the prediction, which can include it. The profile
    shows `corrected_seconds`, the prediction at measured speeds, but explains the original one.
    """
    works = {name: report.work for name, report in step.reports.items()}
    core_count = sum(nodes[name].cores for name in works)
    weights = {name: nodes[name].cores / core_count for name in works}
    step_seconds = sum(weights[name] * work.step_seconds for name, work in works.items())
    if step_seconds <= 0:
        return None
    wait_seconds: dict[WaitReason, float] = defaultdict(float)
    min_tail_seconds = min(work.tail_seconds for work in works.values())
    for name, work in works.items():
        for reason, seconds in _split_final_waits(work, min_tail_seconds).items():
            wait_seconds[reason] += weights[name] * seconds
    peak_gflops = sum(
        node.cores * node.gflops_per_core * node.get_product_speedup(precision)
        for node in map(nodes.__getitem__, works)
    )
    training_seconds = step_seconds - wait_seconds.get(WaitReason.VALIDATION, 0.0)
    slowdown = None
    excess_seconds = training_seconds - predicted_seconds
    if delays and max(delays[0].seconds, excess_seconds) > MIN_SLOWDOWN_SECONDS:
        slowdown = delays[0].description
    elif excess_seconds > max(MIN_SLOWDOWN_SECONDS, (MIN_SLOWDOWN_RATIO - 1) * predicted_seconds):
        planned = {n: speeds[n].scale_node(nodes[n]) if n in speeds else nodes[n] for n in works}
        cause = max(_list_compute_causes(works, planned), default=_Cause(0.0, ""))
        is_explained = cause.excess_seconds >= MIN_EXPLAINED_FRACTION * excess_seconds
        slowdown = cause.description if is_explained else _describe_waits(wait_seconds, works)
    return StepProfile(
        step=step.metrics.step,
        step_seconds=step_seconds,
        predicted_seconds=corrected_seconds or predicted_seconds,
        peak_fraction=sum(work.model_gflop for work in works.values()) / step_seconds / peak_gflops,
        slowdown=slowdown,
        task_seconds=sum(weights[name] * work.busy_seconds for name, work in works.items()),
        max_task_seconds=max(work.busy_seconds for work in works.values()),
        wait_seconds=dict(wait_seconds),
        sent_bytes=_sum_sent_bytes(step.reports),
    )


def _split_final_waits(work: StepWork, min_tail_seconds: float) -> dict[WaitReason, float]:
    """Return the waits of `work`, with those that preceded the job's last task as DRAIN.

    That task ended `min_tail_seconds` before the step did.
    """
    waits = defaultdict(float, work.wait_seconds)
    drain_seconds = work.tail_seconds - min_tail_seconds - waits[WaitReason.DRAIN]
    moved_seconds = max(0.0, min(drain_seconds, waits[WaitReason.GRADIENTS]))
    waits[WaitReason.GRADIENTS] -= moved_seconds
    waits[WaitReason.DRAIN] += moved_seconds
    return waits


def _sum_sent_bytes(reports: Mapping[str, StepStored]) -> dict[str, int]:
    totals: Counter[str] = Counter()
    for name, report in reports.items():
        totals.update(report.work.sent_bytes)
        totals[STORED_BYTES_KEY] += report.stored_bytes * len(set(report.holders) - {name})
    return dict(totals)


def _list_compute_causes(works: Mapping[str, StepWork], nodes: Mapping[str, Node]) -> list[_Cause]:
    """Return the delay of each node against the median one, and of that against the plan."""
    rates = {
        name: NodeWork.sum_steps(nodes[name], work.step_seconds, [work]).compute_rate()
        for name, work in works.items()
        if work.busy_seconds > 0 and work.gflop_per_core > 0
    }
    if not rates:
        return []
    median_rate = min(1.0, median_high(rates.values()))  # Exceeding the plan delays nothing.
    causes = [
        _Cause(
            works[name].busy_seconds * (1 - rate / median_rate),
            f"{name} computes at {rate:.0%} of its planned speed",
        )
        for name, rate in rates.items()
    ]
    busy_seconds = median_high(works[name].busy_seconds for name in rates)
    description = f"most nodes compute at {median_rate:.0%} of their planned speed or less"
    return [*causes, _Cause(busy_seconds * (1 - median_rate), description)]


def _describe_waits(wait_seconds: Mapping[WaitReason, float], works: Mapping[str, StepWork]) -> str:
    reason = max(_WAIT_DESCRIPTIONS, key=lambda reason: wait_seconds.get(reason, 0.0))
    name = max(works, key=lambda name: works[name].busy_seconds)
    return (
        f"nodes wait {format_seconds(wait_seconds.get(reason, 0.0))} for "
        f"{_WAIT_DESCRIPTIONS[reason]}, and {name} computes longest, for "
        f"{format_seconds(works[name].busy_seconds)}"
    )
