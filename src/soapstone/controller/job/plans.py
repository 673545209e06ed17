"""Holds a job's plan, and asks the planner for a repair or a search."""

from collections import deque
from functools import cached_property
from typing import Any

import msgspec

from soapstone.controller.environment import PlanFailure, PlanOutline, PlanRequest
from soapstone.controller.job.context import JobContext
from soapstone.controller.job.run import StoredStep
from soapstone.controller.stragglers.slow_resources import SlowResources
from soapstone.controller.stragglers.speeds import Speeds
from soapstone.protocol.encoding import compress_value, decompress_value
from soapstone.protocol.identity import hash_bytes
from soapstone.protocol.waits import KEPT_BREAKDOWN_COUNT, StepBreakdown, build_breakdown
from soapstone.spec.cluster import Cluster

# The nodes that the planner could choose from, as (name, cores, memory bytes).
Offer = frozenset[tuple[str, int, int]]

MAX_PLANNER_FAILURES = 3
IDLE_MEMORY_TOLERANCE_BYTES = 8 << 20
"""The idle memory of a node varies by less than this between starts with the same command."""


class StoredPlan(msgspec.Struct, frozen=True):
    """A plan, and the specification, nodes and speeds that it was made for.

    Its memory prediction includes `idle_memory_bytes`, by node name.
    """

    outline: PlanOutline
    specification_id: str
    offer: Offer
    is_repair: bool
    speeds: Speeds = {}
    idle_memory_bytes: dict[str, int] = {}


class TracedStep(msgspec.Struct, frozen=True):
    """A step whose reports have spans, its plan, and that plan's nodes: profiles and `speeds`."""

    step: StoredStep
    plan: StoredPlan
    cluster: Cluster
    speeds: Speeds


def build_offer(cluster: Cluster) -> Offer:
    """Return what identifies `cluster` for planning. Measured speeds vary from join to join."""
    return frozenset((node.name, node.cores, node.memory_bytes) for node in cluster.nodes)


class PlanSelector:
    """Holds a job's `current` plan, and a candidate that a background search has found.

    No plan fitted on `max_unfit_count` nodes. If the job `has_declined_growth`, the last larger
    candidate was not worth a restart. `traced` is the last step with spans.
    """

    def __init__(self, context: JobContext) -> None:
        self.max_unfit_count = 0
        self.has_declined_growth = False
        self.traced: TracedStep | None = None
        self.breakdowns: deque[StepBreakdown] = deque(maxlen=KEPT_BREAKDOWN_COUNT)
        self.slow_resources = SlowResources(context)
        self._context = context
        self._candidate: StoredPlan | None = None
        self._committed: StoredPlan | None = None
        self._request: PlanRequest | None = None
        self._background_request: PlanRequest | None = None
        self._requested_at = 0.0
        self._failure: tuple[Offer, str, PlanFailure] | None = None
        self._planner_failure_count = 0
        self._searched_offer: Offer | None = None

    @cached_property
    def current(self) -> StoredPlan | None:
        """The plan that the record refers to, decoded on first use."""
        writer = self._context.writer
        plan_id = writer.desired.plan_id
        return decompress_value(writer.blobs[plan_id], StoredPlan) if plan_id else None

    @cached_property
    def searched_speeds(self) -> Speeds:
        """The speeds of the last plan or background search."""
        return self.current.speeds if self.current else {}

    @property
    def has_pending_search(self) -> bool:
        """Whether a background search is running, or its candidate awaits a decision."""
        return self._background_request is not None or self._candidate is not None

    def find_plan(self, cluster: Cluster, is_urgent: bool) -> PlanOutline | PlanFailure | None:
        """Return a plan for `cluster` or why there is none, or None while it is being planned.

        If `is_urgent`, new nodes are left to a later background search. A search, but no repair,
        waits until slow and old figures have been measured again.
        """
        offer = build_offer(cluster)
        self._drop_unused_repair(cluster)
        current = self._get_valid_plan()
        if current is not None and not is_urgent and not offer <= current.offer:
            current = None
        if current is not None and self.can_run(current, cluster):
            self._request = None  # Its late result would replace the plan of the running workers.
            return current.outline
        specification_id = self._context.writer.desired.specification_id
        if self._failure is not None and self._failure[:2] == (offer, specification_id):
            return self._failure[2]
        self._abandon_stale_repair(offer)
        if self._request is None and (
            current is not None or self.slow_resources.measure_for_plan(cluster)
        ):
            previous = current.outline.plan if current else None
            self._request = self._request_plan(cluster, previous=previous, is_background=False)
            self._requested_at = self._context.environment.get_time()
        return None

    def can_run(self, plan: StoredPlan, cluster: Cluster) -> bool:
        """Return whether `cluster` has the nodes of `plan`, and its memory prediction holds there.

        A node that was restarted alone no longer shares its libraries' pages with other nodes.
        """
        names = plan.idle_memory_bytes.keys() & plan.outline.nodes
        return self._has_nodes(plan, cluster) and all(
            n.idle_memory_bytes <= plan.idle_memory_bytes[n.name] + IDLE_MEMORY_TOLERANCE_BYTES
            for n in cluster.nodes
            if n.name in names
        )

    def needs_search(self, cluster: Cluster, is_searching: bool) -> bool:
        """Return whether there are new nodes, or a repair that a search could improve on."""
        offer = build_offer(cluster)
        if self.current is None or offer == self._searched_offer:
            return False
        return not offer <= self.current.offer or (self.current.is_repair and is_searching)

    def request_search(self, cluster: Cluster, search_seconds: float | None) -> None:
        """Replace any background search and its candidate by a new search."""
        self._candidate = None
        self._background_request = self._request_plan(
            cluster,
            previous=None,
            is_background=True,
            running=self.current.outline.plan if self.current else None,
            search_seconds=search_seconds,
        )

    def replace_search(self, candidate: StoredPlan | None) -> None:
        """Ignore the background search, and take `candidate` as its result."""
        self._background_request = None
        self._candidate = candidate

    def observe_step(self, step: StoredStep, cluster: Cluster) -> None:
        """Note that the current plan has stored `step`."""
        membership = self._context.membership
        self._committed = self.current
        reports = [report.work for report in step.reports.values()]
        self.breakdowns.append(build_breakdown(step.metrics.step, reports))
        if self.current is not None and reports[0].spans:
            names = self.current.outline.nodes
            nodes = cluster.select_nodes([membership.known[name] for name in names])
            recent = membership.speeds.get_recent_speeds(names)
            speeds = membership.speeds.apply_calibration(recent, names)
            self.traced = TracedStep(step, self.current, nodes, speeds)

    def handle_plan(self, request: PlanRequest, result: PlanOutline | PlanFailure) -> None:
        """Take the planner's `result`."""
        if request is self._background_request:
            self._searched_offer = build_offer(request.cluster)
            self.searched_speeds = request.speeds
            plan = _build_plan(request, result) if isinstance(result, PlanOutline) else None
            self.replace_search(plan)
        elif request is self._request:
            self._request = None
            if isinstance(result, PlanOutline):
                committed = self._committed if request.previous else None
                self.set_current(_build_plan(request, result))
                self._committed = committed
            else:
                self._record_failure(request, result)

    def find_candidate(self, cluster: Cluster) -> StoredPlan | None:
        """Return the result of the background search. Drop it if it cannot run on `cluster`."""
        if self._candidate is not None and not self.can_run(self._candidate, cluster):
            self._candidate = None
            self._searched_offer = None
        return self._candidate

    def decline_candidate(self) -> None:
        """Drop the result of the background search, because it is not worth a restart."""
        if self._candidate and self.current:
            self.has_declined_growth |= len(self._candidate.offer) > len(self.current.offer)
        self._candidate = None

    def set_current(self, plan: StoredPlan) -> None:
        """Make `plan` that of the next run."""
        self.current = plan
        self._committed = None
        self.searched_speeds = plan.speeds
        self._forget_searches()
        self.forget_failure()
        writer = self._context.writer
        writer.update(plan_id=writer.add_blob(compress_value(plan)))

    def restore_plan(self, plan_id: str) -> None:
        """Return to the earlier plan `plan_id`, whose blob the writer still has."""
        self._context.writer.update(plan_id=plan_id)
        vars(self).pop("current", None)
        self._committed = None
        self._forget_searches()

    def cancel_requests(self) -> None:
        """Ignore the planner's pending answers, and ask again when a plan is needed."""
        self._request = None
        self._background_request = None

    def forget_failure(self) -> None:
        """Let the planner try again for a cluster that it has failed on."""
        self._failure = None
        self._planner_failure_count = 0

    def _forget_searches(self) -> None:
        self.cancel_requests()
        self._candidate = None
        self._searched_offer = None
        self.has_declined_growth = False

    def _has_nodes(self, plan: StoredPlan, cluster: Cluster) -> bool:
        names = {name for name, _, _ in plan.offer & build_offer(cluster)}
        is_valid = plan.specification_id == self._context.writer.desired.specification_id
        return is_valid and names.issuperset(plan.outline.nodes)

    def _get_valid_plan(self) -> StoredPlan | None:
        specification_id = self._context.writer.desired.specification_id
        if self.current is not None and self.current.specification_id == specification_id:
            return self.current
        return None

    def _drop_unused_repair(self, cluster: Cluster) -> None:
        """If the lost nodes are back before a repair has stored a step, their state is in place."""
        committed = self._committed
        if committed and committed is not self.current and self._has_nodes(committed, cluster):
            self.set_current(committed)

    def _record_failure(self, request: PlanRequest, failure: PlanFailure) -> None:
        specification_id = hash_bytes(request.specification)
        offer = build_offer(request.cluster)
        self._planner_failure_count += 1
        is_current = specification_id == self._context.writer.desired.specification_id
        if failure.is_input_error and is_current:
            self.max_unfit_count = max(self.max_unfit_count, len(offer))
        if failure.is_input_error or self._planner_failure_count >= MAX_PLANNER_FAILURES:
            self._failure = (offer, specification_id, failure)

    def _abandon_stale_repair(self, offer: Offer) -> None:
        """Drop a slow repair that may use lost nodes. A first search can still be repaired."""
        request = self._request
        context = self._context
        if request is None or request.previous is None or build_offer(request.cluster) <= offer:
            return
        if context.environment.get_time() - self._requested_at > context.timeouts.retry_seconds:
            self._request = None

    def _request_plan(self, cluster: Cluster, **fields: Any) -> PlanRequest:
        context = self._context
        request = PlanRequest(
            job_id=context.job_id,
            specification=context.writer.blobs[context.writer.desired.specification_id],
            cluster=cluster,
            speeds=self.slow_resources.get_planning_speeds(cluster),
            has_started=context.writer.desired.plan_id is not None,
            **fields,
        )
        context.environment.request_plan(request)
        return request


def _build_plan(request: PlanRequest, outline: PlanOutline) -> StoredPlan:
    return StoredPlan(
        outline,
        hash_bytes(request.specification),
        build_offer(request.cluster),
        is_repair=request.previous is not None,
        speeds=request.speeds,
        idle_memory_bytes={node.name: node.idle_memory_bytes for node in request.cluster.nodes},
    )
