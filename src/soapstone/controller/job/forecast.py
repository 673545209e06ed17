"""Corrects the predicted step time of a running plan with what its steps have measured.

The corrected time is always a simulation at the measured rates, never the measured time itself, so
a remaining difference shows an error of the model.
"""

from statistics import median

import msgspec

from soapstone.controller.environment import PlanFailure, PlanOutline, PlanRequest
from soapstone.controller.job.run import StoredStep
from soapstone.controller.job.stored_plan import StoredPlan
from soapstone.controller.job_context import JobContext
from soapstone.protocol.speed import Speeds
from soapstone.spec.cluster import Cluster

MIN_STEP_SECONDS = 2.0
"""A simulation would take a noticeable part of shorter steps' CPU time."""

MIN_SEARCH_CORRECTION = 1.2
"""A plan that was chosen with a prediction wrong by this factor may not be the best one."""

TREND_EXPONENT = 0.7
MAX_TREND_FACTOR = 1.3
"""Gradients shrink while routing collapses. Traced steps double, so the mean step until the next
one has continued about that part of the last change, in logarithms.
"""


class TracedStep(msgspec.Struct, frozen=True):
    """A step whose reports have spans, its plan, and that plan's nodes: profiles and `speeds`."""

    step: StoredStep
    plan: StoredPlan
    cluster: Cluster
    speeds: Speeds


class StepForecast:
    """Has the planner simulate the running plan again after each step that has spans."""

    def __init__(self, context: JobContext) -> None:
        self._context = context
        self._gradient_size_ratio = 1.0
        self._request: PlanRequest | None = None
        self._corrections: dict[bytes, float] = {}  # Of one compressed plan.
        self._searched_seconds: dict[bytes, float] = {}
        self._gradient_bytes: dict[bytes, int] = {}

    def get_step_seconds(self, outline: PlanOutline) -> float:
        """Return the latest prediction for `outline`."""
        return self._corrections.get(outline.plan, outline.step_seconds)

    def correct_cluster(self, cluster: Cluster) -> Cluster:
        """Return `cluster` with the job's measured `gradient_size_ratio`."""
        return msgspec.structs.replace(cluster, gradient_size_ratio=self._gradient_size_ratio)

    def request_correction(self, traced: TracedStep) -> None:
        """Ask for a simulation at the rates of `traced`, unless it was short or the last step."""
        outline = traced.plan.outline
        works = [report.work for report in traced.step.reports.values()]
        seconds = median(work.step_seconds for work in works)
        writer = self._context.writer
        is_last = traced.step.metrics.step >= writer.desired.last_step
        if seconds < MIN_STEP_SECONDS or is_last:
            return
        sent_bytes = sum(work.sent_bytes.get("GradientData", 0) for work in works)
        trend = sent_bytes / (self._gradient_bytes.get(outline.plan) or sent_bytes or 1)
        trend = min(MAX_TREND_FACTOR, max(1 / MAX_TREND_FACTOR, trend))
        self._gradient_bytes = {outline.plan: sent_bytes}
        self._request = PlanRequest(
            job_id=self._context.job_id,
            specification=writer.blobs[writer.desired.specification_id],
            cluster=self.correct_cluster(traced.cluster),
            previous=None,
            is_background=True,
            speeds=traced.speeds,
            running=outline.plan,
            is_forecast=True,
            sent_gradient_bytes=round(sent_bytes * trend**TREND_EXPONENT),
        )
        self._context.environment.request_plan(self._request)

    def handle_answer(self, request: PlanRequest, result: PlanOutline | PlanFailure) -> None:
        """Take the planner's `result` for a request of `request_correction`."""
        if request is self._request and request.running and isinstance(result, PlanOutline):
            self._corrections = {request.running: result.step_seconds}
            self._gradient_size_ratio = result.gradient_size_ratio

    def is_mispredicted(self, outline: PlanOutline) -> bool:
        """Return whether the prediction for `outline` has changed much since the last search."""
        searched_seconds = self._searched_seconds.get(outline.plan, outline.step_seconds)
        times = (searched_seconds, self.get_step_seconds(outline))
        return max(times) > MIN_SEARCH_CORRECTION * min(times)

    def record_search(self, outline: PlanOutline) -> None:
        """Note that a search at the present rates is to compete with `outline`."""
        self._searched_seconds = {outline.plan: self.get_step_seconds(outline)}
