"""Decides when a job needs a new plan, and whether by repair or by search.

A job that has had a plan waits only for a repair of it, and searches run beside its workers. The
planner itself searches if no repair fits.
"""

from collections import deque
from collections.abc import Sequence
from functools import cached_property
from statistics import median_low

import msgspec

from soapstone.controller.environment import PlanFailure, PlanOutline, PlanRequest
from soapstone.controller.job.forecast import StepForecast, TracedStep
from soapstone.controller.job.growth import GrowthSelector
from soapstone.controller.job.loss_rate import LossRate
from soapstone.controller.job.run import Run, StoredStep
from soapstone.controller.job.store_memory import add_store_memory, estimate_unplanned_bytes
from soapstone.controller.job.stored_plan import Offer, StoredPlan
from soapstone.controller.job.unfit_sets import UnfitSets
from soapstone.controller.job_context import JobContext
from soapstone.controller.nodes.speeds import MIN_SAMPLE_SECONDS, SpeedSampler
from soapstone.controller.stragglers.adaptation import (
    MIN_RELATIVE_GAIN,
    SearchTrigger,
    compute_min_gain,
    have_stragglers_recovered,
)
from soapstone.protocol.api import Planning
from soapstone.protocol.encoding import compress_value, decompress_value
from soapstone.protocol.identity import hash_bytes
from soapstone.protocol.speed import Speeds
from soapstone.spec.cluster import Cluster, Node
from soapstone.spec.plan import Plan

MAX_PLANNER_FAILURES = 3
LONG_STEP_STARTS = 2
RECENT_STEP_COUNT = 3
# A slow repair starts again once the node count has risen by this factor.
MAX_OFFER_GROWTH = 1.05
# Nodes join the running stages if they add this part of their share of the speed.
MIN_ADDED_NODE_EFFICIENCY = 0.25
# A search that weighed this many losses a step is repeated once their rate has fallen this much.
MIN_WEIGHED_LOSS_COUNT = 0.1
LOSS_RATE_DECLINE = 4
# The whole search replaces a preliminary plan for this gain, which exceeds a simulation's noise.
MIN_PRELIMINARY_GAIN = 0.02


def build_offer(cluster: Cluster) -> Offer:
    """Return what identifies `cluster` for planning. Measured speeds vary from join to join."""
    return frozenset((node.name, node.cores, node.memory_bytes) for node in cluster.nodes)


class PlanSelector:
    """Holds a job's `current` plan, and a `candidate` that a background search has found.

    `declined_node_count` is the size of the last offer whose further nodes did not pay, or 0.
    `traced` is the last step with spans. If the job `has_kept_workers`, a repair keeps the stages.
    A candidate that drops one of the workers `suspect_names` waits, since idle nodes may soon
    replace those.
    """

    def __init__(self, context: JobContext) -> None:
        self._context = context
        self.candidate: StoredPlan | None = None
        self._eviction: tuple[PlanRequest, PlanOutline] | None = None
        self._awaited: dict[bool, PlanRequest] = {}
        self._requested_at = 0.0
        self._planned_at = context.environment.get_time()
        self._failure: tuple[Offer, str, PlanFailure] | None = None
        self._is_repair_due = False
        self._planner_failure_count = 0
        self._search_failure_count = 0
        self._unfit_sets = ("", UnfitSets())
        self._given_plan_hashes: dict[str, str] = {}
        self.declined_node_count = 0
        self.has_kept_workers = False
        self.suspect_names: set[str] = set()
        self.growth = GrowthSelector()
        self._resized_offer: Offer | None = None
        self.losses = LossRate()
        self._searched_loss_rate = 0.0
        self._searched_offer: Offer | None = None
        self._link_version = context.membership.link_version
        self._search_trigger = SearchTrigger(context.environment.get_time())
        self._sampler = SpeedSampler()
        self._has_long_steps = False
        self._step_seconds: deque[float] = deque(maxlen=RECENT_STEP_COUNT)
        self._sampled_run: Run | None = None
        self.traced: TracedStep | None = None
        self.forecast = StepForecast(context)

    @cached_property
    def current(self) -> StoredPlan | None:
        """The plan that the record refers to, decoded on first use."""
        writer = self._context.writer
        plan_id = writer.desired.plan_id
        return decompress_value(writer.blobs[plan_id], StoredPlan) if plan_id else None

    @cached_property
    def _searched_speeds(self) -> Speeds:
        return self.current.speeds if self.current else {}

    @property
    def has_background_request(self) -> bool:
        """Whether the planner is working on another plan for the running job."""
        return True in self._awaited

    @property
    def unfit_sets(self) -> UnfitSets:
        """The node sets on which the present specification does not fit."""
        specification_id = self._context.writer.desired.specification_id
        if self._unfit_sets[0] != specification_id:
            self._unfit_sets = (specification_id, UnfitSets())
        return self._unfit_sets[1]

    def find_plan(
        self, cluster: Cluster, is_urgent: bool, given_plan: Plan | None = None
    ) -> PlanOutline | PlanFailure | None:
        """Return a plan for `cluster` or why there is none, or None while it is being planned.

        If `is_urgent`, new nodes are left to a background request. A `given_plan` needs all of its
        nodes only until it has run.
        """
        offer = build_offer(cluster)
        valid = self._get_valid_plan()
        failure = self._find_failure(cluster)
        if valid is not None and _can_run(valid, offer):
            takes_new_nodes = not (is_urgent or offer <= valid.offer)
            if failure or not (takes_new_nodes or self._is_repair_due):
                self._awaited.pop(False, None)  # Its result would replace the plan of the workers.
                return valid.outline
        if failure is not None:
            return failure
        previous = self.current
        given_plan_hash = self._hash_given_plan(given_plan)
        if given_plan_hash and previous and not previous.may_derive_from(given_plan_hash):
            previous = valid
        self._abandon_stale_repair(offer)
        self._request_plan(cluster, previous.outline.plan if previous else None, False)
        return None

    def handle_exceeded_memory(self, names: Sequence[str]) -> None:
        """Plan again if the stores of the nodes `names` may have grown since the last plan.

        Also plan again if the plan `is_outdated`.
        """
        is_outdated = self.current is not None and self.current.is_outdated
        has_grown = any(estimate_unplanned_bytes(self._context, name) for name in names)
        self._is_repair_due = is_outdated or has_grown

    def select_planned_nodes(self, nodes: Sequence[Node]) -> frozenset[str]:
        """Return the names of the nodes of the valid plan if all are among `nodes`, or none."""
        plan = self._get_valid_plan()
        if plan is None or not _can_run(plan, build_offer(Cluster(tuple(nodes)))):
            return frozenset()
        return frozenset(plan.outline.nodes)

    def search_in_background(self, run: Run, is_searching: bool) -> None:
        """Plan for new nodes, and if the strategy `is_searching`, improve on a quick plan.

        New nodes first get the running stages, because that plan is ready within the step.
        """
        if self.is_eviction_awaited():
            return
        cluster = self._select_lasting_nodes(run)
        offer = build_offer(cluster)
        current = self.current
        has_new_nodes = current is not None and not offer <= current.offer
        if is_searching and has_new_nodes and offer != self._resized_offer:
            self._resized_offer = offer
            self._awaited.pop(True, None)
            self._request_plan(cluster, run.outline.plan, True)
        if self.candidate is not None and self.candidate.is_repair:
            return
        link_version = self._context.membership.link_version
        if is_searching and link_version != self._link_version and True not in self._awaited:
            self._request_plan(cluster, None, True)
        if current is None or offer == self._searched_offer:
            return
        # A first step measures the nodes far better than their probes at join.
        is_quick = current.is_repair or (current.outline.may_improve and bool(self._step_seconds))
        if has_new_nodes or (is_quick and is_searching):
            self._request_plan(cluster, None, True)

    def observe_step(
        self,
        run: Run,
        step: StoredStep,
        cluster: Cluster,
        planning: Planning,
        usual_rate: float | None = None,
    ) -> None:
        """Update the nodes' speeds, and ask for the search that they call for.

        A plan that the user has given runs as it is, and a fixed strategy keeps its shape.
        The speed of a job's only worker is relative to `usual_rate`.
        """
        membership = self._context.membership
        now = self._context.environment.get_time()
        if run is not self._sampled_run:
            self._sampled_run = run
            self._sampler = SpeedSampler()
            self._step_seconds.clear()
        self._step_seconds.append(step.seconds)
        self._sampler.add_step(step.reports, step.seconds)
        names = [node.name for node in cluster.nodes]
        tracker = membership.speeds
        workers = run.outline.nodes
        sampler = self._sampler
        if sampler.seconds >= MIN_SAMPLE_SECONDS:
            self._sampler = SpeedSampler()
            sample = sampler.compute_sample(membership.known, tracker, usual_rate)
            tracker.add_sample(sample, workers, now, sampler.compute_idle_limits())
            tracker.expire_estimates(set(names).difference(workers), now, sampler.seconds)
        if self.current is not None and step.reports[workers[0]].work.spans:
            nodes = cluster.select_nodes([membership.known[name] for name in workers])
            speeds = tracker.apply_calibration(tracker.get_recent(workers), workers)
            self.traced = TracedStep(step, self.current, nodes, speeds)
            self.forecast.request_correction(self.traced)
        if sampler.seconds < MIN_SAMPLE_SECONDS:
            return
        self._has_long_steps = step.seconds > LONG_STEP_STARTS * run.start_seconds
        may_search = planning.is_searching and True not in self._awaited
        has_fewer_losses = (
            self._searched_loss_rate * step.seconds > MIN_WEIGHED_LOSS_COUNT
            and LOSS_RATE_DECLINE * self._compute_loss_rate() < self._searched_loss_rate
        )
        if may_search and (
            has_fewer_losses
            or self._search_trigger.check_departure(
                self._searched_speeds,
                self._get_speeds(names),
                names,
                now,
                run.start_seconds,
                self.forecast.is_mispredicted(run.outline),
            )
        ):
            self._request_plan(cluster, None, True)

    def request_eviction(self, cluster: Cluster, slow_speeds: Speeds) -> None:
        """Ask for the step times on `cluster` with and without the workers in `slow_speeds`."""
        if self.current is not None:
            self._awaited.pop(True, None)  # A search outlasts several slow steps.
            self._request_plan(cluster, self.current.outline.plan, True, slow_speeds)

    def pop_eviction(self) -> PlanOutline | None:
        """Return the answer to `request_eviction`, if it is for the current plan."""
        if self._eviction is None:
            return None
        request, outline = self._eviction
        self._eviction = None
        is_current = self.current is not None and request.running == self.current.outline.plan
        return outline if is_current else None

    def is_eviction_awaited(self) -> bool:
        """Return whether slow workers are being compared. Another plan would void the answer."""
        return True in self._awaited and bool(self._awaited[True].omitted_nodes)

    def handle_plan(self, request: PlanRequest, result: PlanOutline | PlanFailure) -> None:
        """Take the planner's `result`."""
        self.forecast.handle_answer(request, result)
        if self._awaited.get(request.is_background) is not request:
            return
        del self._awaited[request.is_background]
        if request.omitted_nodes:
            self._eviction = (request, result) if isinstance(result, PlanOutline) else None
            return
        self._is_repair_due &= request.is_background
        specification_id = hash_bytes(request.specification)
        offer = build_offer(request.cluster)
        if request.is_background and request.previous is None:
            self._searched_offer = offer
            self._searched_speeds = request.speeds
        if isinstance(result, PlanOutline):
            compared = request.running or request.previous
            if self.current is None or compared != self.current.outline.plan:
                result = msgspec.structs.replace(result, running_step_seconds=None)
            is_repair = request.previous is not None
            running = self.current if request.is_background else None
            known_id = running.given_plan_hash if running else None
            given_plan_hash = self._given_plan_hashes.get(specification_id, known_id)
            plan = StoredPlan(
                result, specification_id, offer, is_repair, request.speeds, given_plan_hash
            )
            if request.is_background:
                self.candidate = plan
            else:
                self._set_current(plan)
                self.declined_node_count = len(offer) if len(result.nodes) < len(offer) else 0
        elif request.is_background:
            if result.is_input_error:
                self.declined_node_count = len(request.cluster.nodes)
            self._search_failure_count += not result.is_input_error
            if not result.is_input_error and self._search_failure_count % MAX_PLANNER_FAILURES:
                self._searched_offer = None
        else:
            self._planner_failure_count += not result.is_input_error
            is_current = specification_id == self._context.writer.desired.specification_id
            nodes = request.cluster.nodes
            if result.is_input_error and is_current and not self.select_planned_nodes(nodes):
                self.unfit_sets.add_failure(nodes, result)
            if result.is_input_error or self._planner_failure_count >= MAX_PLANNER_FAILURES:
                self._failure = (offer, specification_id, result)

    def switch_to_candidate(
        self, cluster: Cluster, step_count: int, cost_seconds: float, is_searching: bool
    ) -> bool:
        """Take the candidate if that saves more than `cost_seconds` over `step_count` steps.

        A strategy that the user has fixed always takes more nodes.
        """
        candidate = self.candidate
        is_premature = candidate and not self.suspect_names.issubset(candidate.outline.nodes)
        if is_premature or self.is_eviction_awaited():
            return False
        current = self.current
        self.candidate = None
        if candidate is None or current is None:
            return False
        if candidate.specification_id != current.specification_id:
            return False
        if not _can_run(candidate, build_offer(cluster)):
            self._searched_offer = None
            self._resized_offer = None
            return False
        running_seconds = candidate.outline.running_step_seconds or current.outline.step_seconds
        if is_searching:
            min_gain = self._get_min_gain(candidate, current)
            is_better = is_worth_restart(
                candidate.outline, running_seconds, min_gain, step_count, cost_seconds
            )
            speeds = self._context.membership.speeds.get_recent(candidate.speeds)
            if is_better and have_stragglers_recovered(candidate.speeds, speeds):
                self._searched_speeds = current.speeds
                return False
            if is_better and self._awaits_lost_nodes(candidate, running_seconds, cost_seconds):
                self.candidate = candidate
                return False
        else:
            is_better = len(candidate.outline.nodes) > len(current.outline.nodes)
        if is_better:
            self._set_current(candidate)
        elif len(candidate.offer) > len(current.offer) and not candidate.is_repair:
            self.declined_node_count = len(candidate.offer)
        return is_better

    def restore_plan(self, plan_id: str) -> None:
        """Return to the earlier plan `plan_id`, whose blob the writer still has."""
        self._context.writer.update(plan_id=plan_id)
        vars(self).pop("current", None)
        self.candidate = None
        self._searched_offer = None
        self.cancel_requests()
        self.declined_node_count = 0

    def keep_plan(self, previous_specification_id: str) -> None:
        """Keep the plan of the previous specification valid, after an update that suits it."""
        self.cancel_requests()
        if self.current is not None and self.current.specification_id == previous_specification_id:
            specification_id = self._context.writer.desired.specification_id
            self.current = msgspec.structs.replace(self.current, specification_id=specification_id)
            writer = self._context.writer
            writer.update(plan_id=writer.add_blob(compress_value(self.current)))
        if self.candidate is not None:
            self.candidate = None
            self._searched_offer = None

    def cancel_requests(self) -> None:
        """End the pending requests, and ask again when a plan is needed."""
        if self._awaited:
            self._context.environment.cancel_plans(self._context.job_id)
        self._resized_offer = None
        self._awaited.clear()

    def forget_failure(self) -> None:
        """Let the planner try again for the clusters that it has failed on."""
        self._failure = None
        self._planner_failure_count = 0
        self._unfit_sets = ("", UnfitSets())

    def _find_failure(self, cluster: Cluster) -> PlanFailure | None:
        if self.unfit_sets.is_unfit(cluster.nodes):
            return self.unfit_sets.failure
        key = (build_offer(cluster), self._context.writer.desired.specification_id)
        if self._failure is None or self._failure[:2] != key:
            return None
        # An offer lacks the disks, so only `unfit_sets` can tell that a job still does not fit.
        failure = self._failure[2]
        has_plan = bool(self.select_planned_nodes(cluster.nodes))
        return failure if has_plan or not failure.is_input_error else None

    def _hash_given_plan(self, plan: Plan | None) -> str:
        specification_id = self._context.writer.desired.specification_id
        if specification_id not in self._given_plan_hashes:
            plan_id = hash_bytes(msgspec.msgpack.encode(plan)) if plan else ""
            self._given_plan_hashes = {specification_id: plan_id}
        return self._given_plan_hashes[specification_id]

    def _get_min_gain(self, candidate: StoredPlan, current: StoredPlan) -> float:
        """Return the fraction of a step's time that `candidate` must save to replace `current`.

        The part of a gain that added nodes explain needs no margin for prediction errors.
        """
        outline = candidate.outline
        tracker = self._context.membership.speeds
        added_fraction = max(0.0, 1 - current.outline.node_count / outline.node_count)
        if candidate.is_repair:
            return MIN_ADDED_NODE_EFFICIENCY * added_fraction or MIN_RELATIVE_GAIN
        if current.outline.is_preliminary:
            return MIN_PRELIMINARY_GAIN
        predicted = outline.running_step_seconds or current.outline.step_seconds
        jitter = median_low(map(tracker.get_jitter, current.outline.nodes))
        measured_seconds = median_low(self._step_seconds or [predicted])
        min_gain = compute_min_gain(predicted, measured_seconds, jitter)
        return max(MIN_RELATIVE_GAIN, min_gain - added_fraction)

    def _awaits_lost_nodes(
        self, candidate: StoredPlan, running_seconds: float, cost_seconds: float
    ) -> bool:
        """Return whether a searched `candidate` must wait, because lost nodes may yet return.

        It moves the whole state, and their return would do so again. So it waits until it would
        have saved `cost_seconds` twice since the last repair.
        """
        current = self.current
        if current is None or not current.outline.base_plan or candidate.is_repair:
            return False
        outline = candidate.outline
        gain = 1 - (outline.step_seconds - outline.saved_loss_seconds) / running_seconds
        elapsed_seconds = self._context.environment.get_time() - self._planned_at
        return candidate.offer <= current.offer and gain * elapsed_seconds < 2 * cost_seconds

    def _select_lasting_nodes(self, run: Run) -> Cluster:
        """Return the offer without new nodes that may not repay adding and removing them."""
        planned = {name for name, _, _ in self.current.offer} if self.current else set()
        cost_node_seconds = 2 * run.restart_seconds * run.outline.node_count
        now = self._context.environment.get_time()
        return self.growth.select_nodes(planned, cost_node_seconds, now)

    def _compute_loss_rate(self) -> float:
        step_seconds = self.current.outline.step_seconds if self.current else 1.0
        return self.losses.compute_rate(self._context.environment.get_time(), step_seconds)

    def _get_speeds(self, names: Sequence[str]) -> Speeds:
        """Return the speeds of the nodes `names` to plan with.

        These are the recent speeds if one step costs more than a restart or the plan is
        preliminary, and else the lasting ones.
        """
        tracker = self._context.membership.speeds
        is_recent = self._has_long_steps or bool(
            self.current and self.current.outline.is_preliminary
        )
        speeds = tracker.get_recent(names) if is_recent else tracker.get_lasting(names)
        return tracker.apply_calibration(tracker.discount_speeds(speeds), names)

    def _expire_idle_speeds(self, names: Sequence[str]) -> None:
        """Forget the old speeds of those of `names` without a worker, which no step corrects."""
        membership = self._context.membership
        members = (membership.members[name] for name in names if name in membership.members)
        idle_names = [member.node.name for member in members if member.heartbeat.worker is None]
        now = self._context.environment.get_time()
        membership.speeds.expire_estimates(idle_names, now, min(self._step_seconds, default=0.0))

    def _get_valid_plan(self) -> StoredPlan | None:
        specification_id = self._context.writer.desired.specification_id
        if self.current is not None and self.current.specification_id == specification_id:
            return self.current
        return None

    def _set_current(self, plan: StoredPlan) -> None:
        self.current = plan
        self._planned_at = self._context.environment.get_time()
        self.candidate = None
        self._searched_offer = None
        self.declined_node_count = 0
        self._searched_speeds = plan.speeds
        self._resized_offer = None
        self._failure = None
        self._planner_failure_count = 0
        if self.unfit_sets.failure is not None and self._get_valid_plan() is not None:
            known = self._context.membership.known
            self.unfit_sets.add_success([known[name] for name in plan.outline.nodes])
        writer = self._context.writer
        writer.update(plan_id=writer.add_blob(compress_value(plan)))

    def _abandon_stale_repair(self, offer: Offer) -> None:
        """Drop a slow repair that may use lost nodes, or that lacks many nodes of `offer`.

        On too few nodes it may have become a search. A first search can still be repaired.
        """
        request = self._awaited.get(False)
        context = self._context
        if request is None or request.previous is None:
            return
        requested = build_offer(request.cluster)
        if requested <= offer and len(offer) <= MAX_OFFER_GROWTH * len(requested):
            return
        if context.environment.get_time() - self._requested_at > context.timeouts.retry_seconds:
            del self._awaited[False]

    def _request_plan(
        self,
        cluster: Cluster,
        previous: bytes | None,
        is_background: bool,
        slow_speeds: Speeds | None = None,
    ) -> None:
        if is_background in self._awaited:
            return
        writer = self._context.writer
        specification_id = writer.desired.specification_id
        slow_speeds = slow_speeds or {}
        is_compared = bool(slow_speeds) or (is_background and previous is None)
        names = [node.name for node in cluster.nodes]
        self._expire_idle_speeds(names)
        speeds = self._get_speeds(names)
        speeds |= self._context.membership.speeds.apply_calibration(slow_speeds, slow_speeds)
        loss_rate = self._compute_loss_rate()
        if previous is None:
            self._searched_loss_rate = loss_rate
            if self.current is not None:
                self.forecast.record_search(self.current.outline)
        cluster = msgspec.structs.replace(cluster, losses_per_second=loss_rate)
        request = PlanRequest(
            job_id=self._context.job_id,
            specification=writer.blobs[specification_id],
            cluster=add_store_memory(self._context, self.forecast.correct_cluster(cluster)),
            previous=previous,
            base_plan=self.current.outline.base_plan if previous and self.current else b"",
            is_background=is_background,
            speeds=speeds,
            running=self.current.outline.plan if is_compared and self.current else None,
            keeps_stages=previous is not None and (is_background or self.has_kept_workers),
            omitted_nodes=tuple(sorted(slow_speeds)),
            user=writer.desired.owner,
        )
        self._awaited[is_background] = request
        self._link_version = self._context.membership.link_version
        if not is_background:
            self._requested_at = self._context.environment.get_time()
        self._context.environment.request_plan(request)


def is_worth_restart(
    outline: PlanOutline,
    running_seconds: float,
    min_gain: float,
    step_count: int,
    cost_seconds: float,
) -> bool:
    """Return whether `outline` saves `min_gain` of a step, and `cost_seconds` in `step_count`."""
    gain_seconds = running_seconds - outline.step_seconds + outline.saved_loss_seconds
    return gain_seconds > min_gain * running_seconds and gain_seconds * step_count > cost_seconds


def _can_run(plan: StoredPlan, offer: Offer) -> bool:
    return {name for name, _, _ in plan.offer & offer}.issuperset(plan.outline.nodes)
