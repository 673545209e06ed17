"""Decides when a job needs a new plan, and whether by repair or by search."""

import msgspec

from soapstone.protocol.context import JobContext
from soapstone.protocol.encoding import compress_value, decompress_value
from soapstone.protocol.environment import PlanFailure, PlanOutline, PlanRequest
from soapstone.protocol.identity import hash_bytes
from soapstone.spec.cluster import Cluster

# The nodes that the planner could choose from, as (name, cores, memory bytes).
Offer = frozenset[tuple[str, int, int]]

MIN_RELATIVE_GAIN = 0.05
MAX_PLANNER_FAILURES = 3


class StoredPlan(msgspec.Struct, frozen=True):
    """A plan, and the specification and nodes that it was made for."""

    outline: PlanOutline
    specification_id: str
    offer: Offer
    is_repair: bool


def build_offer(cluster: Cluster) -> Offer:
    """Return what identifies `cluster` for planning. Measured speeds vary from join to join."""
    return frozenset((node.name, node.cores, node.memory_bytes) for node in cluster.nodes)


class PlanSelector:
    """Holds a job's `current` plan, and a `candidate` that a background search has found.

    No plan fitted on `max_unfit_count` nodes. If the job `has_declined_growth`, the last larger
    candidate was not worth a restart.
    """

    def __init__(self, context: JobContext) -> None:
        self._context = context
        writer = context.writer
        plan_id = writer.desired.plan_id
        self.current = decompress_value(writer.blobs[plan_id], StoredPlan) if plan_id else None
        self.candidate: StoredPlan | None = None
        self._awaited: dict[bool, PlanRequest] = {}
        self._requested_at = 0.0
        self._failure: tuple[Offer, str, PlanFailure] | None = None
        self._planner_failure_count = 0
        self.max_unfit_count = 0
        self.has_declined_growth = False
        self._searched_offer: Offer | None = None

    def find_plan(self, cluster: Cluster, is_urgent: bool) -> PlanOutline | PlanFailure | None:
        """Return a plan for `cluster` or why there is none, or None while it is being planned.

        If `is_urgent`, new nodes are left to a later background search.
        """
        offer, current = build_offer(cluster), self._get_valid_plan()
        if current is not None and not is_urgent and not offer <= current.offer:
            current = None
        if current is not None and _can_run(current, offer):
            return current.outline
        specification_id = self._context.writer.desired.specification_id
        if self._failure is not None and self._failure[:2] == (offer, specification_id):
            return self._failure[2]
        self._abandon_stale_repair(offer)
        self._request_plan(cluster, current.outline.plan if current else None, False)
        return None

    def search_in_background(self, cluster: Cluster, is_searching: bool) -> None:
        """Plan for new nodes, and if the strategy `is_searching`, also improve on a repair."""
        offer, current = build_offer(cluster), self.current
        if current is None or offer == self._searched_offer:
            return
        if not offer <= current.offer or (current.is_repair and is_searching):
            self._request_plan(cluster, None, True)

    def handle_plan(self, request: PlanRequest, result: PlanOutline | PlanFailure) -> None:
        """Take the planner's `result`."""
        if self._awaited.get(request.is_background) is not request:
            return
        del self._awaited[request.is_background]
        specification_id = hash_bytes(request.specification)
        offer = build_offer(request.cluster)
        if request.is_background:
            self._searched_offer = offer
        if isinstance(result, PlanOutline):
            plan = StoredPlan(result, specification_id, offer, request.previous is not None)
            if request.is_background:
                self.candidate = plan
            else:
                self._set_current(plan)
        elif not request.is_background:
            self._planner_failure_count += 1
            if (
                result.is_input_error
                and specification_id == self._context.writer.desired.specification_id
            ):
                self.max_unfit_count = max(self.max_unfit_count, len(offer))
            if result.is_input_error or self._planner_failure_count >= MAX_PLANNER_FAILURES:
                self._failure = (offer, specification_id, result)

    def switch_to_candidate(
        self, cluster: Cluster, step_count: int, cost_seconds: float, is_searching: bool
    ) -> bool:
        """Take the candidate if that saves more than `cost_seconds` over `step_count` steps.

        A strategy that the user has fixed always takes more nodes.
        """
        candidate, current, self.candidate = self.candidate, self.current, None
        if candidate is None or current is None:
            return False
        if candidate.specification_id != current.specification_id:
            return False
        if not _can_run(candidate, build_offer(cluster)):
            self._searched_offer = None
            return False
        gain_seconds = current.outline.step_seconds - candidate.outline.step_seconds
        if is_searching:
            min_gain_seconds = MIN_RELATIVE_GAIN * current.outline.step_seconds
            is_better = gain_seconds > min_gain_seconds and gain_seconds * step_count > cost_seconds
        else:
            is_better = len(candidate.outline.nodes) > len(current.outline.nodes)
        if is_better:
            self._set_current(candidate)
        elif len(candidate.offer) > len(current.offer):
            self.has_declined_growth = True
        return is_better

    def forget_failure(self) -> None:
        """Let the planner try again for a cluster that it has failed on."""
        self._failure, self._planner_failure_count = None, 0

    def _get_valid_plan(self) -> StoredPlan | None:
        specification_id = self._context.writer.desired.specification_id
        if self.current is not None and self.current.specification_id == specification_id:
            return self.current
        return None

    def _set_current(self, plan: StoredPlan) -> None:
        self.current, self.candidate, self._searched_offer = plan, None, None
        self.has_declined_growth = False
        self.forget_failure()
        writer = self._context.writer
        writer.update(plan_id=writer.add_blob(compress_value(plan)))

    def _abandon_stale_repair(self, offer: Offer) -> None:
        """Drop a slow repair that may use lost nodes. A first search can still be repaired."""
        request, context = self._awaited.get(False), self._context
        if request is None or request.previous is None or build_offer(request.cluster) <= offer:
            return
        if context.environment.get_time() - self._requested_at > context.timeouts.retry_seconds:
            del self._awaited[False]

    def _request_plan(self, cluster: Cluster, previous: bytes | None, is_background: bool) -> None:
        if is_background in self._awaited:
            return
        writer = self._context.writer
        specification_id = writer.desired.specification_id
        request = PlanRequest(
            job_id=self._context.job_id,
            specification=writer.blobs[specification_id],
            cluster=cluster,
            previous=previous,
            is_background=is_background,
        )
        self._awaited[is_background] = request
        if not is_background:
            self._requested_at = self._context.environment.get_time()
        self._context.environment.request_plan(request)


def _can_run(plan: StoredPlan, offer: Offer) -> bool:
    return {name for name, _, _ in plan.offer & offer}.issuperset(plan.outline.nodes)
