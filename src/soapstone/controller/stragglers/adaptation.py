"""Decides when a running job searches for another plan, and when it switches to one."""

from enum import Enum, auto
from math import log
from statistics import median_low
from typing import TYPE_CHECKING, NamedTuple

from soapstone.controller.job.phases import Restart, RestartCause
from soapstone.controller.job.plans import StoredPlan, build_offer
from soapstone.controller.job.run import Run, StoredStep
from soapstone.controller.membership import abbreviate_list
from soapstone.controller.planning.node_choice import may_avoid_nodes
from soapstone.controller.stragglers.search_timers import DriftTimer, LongSearchTimer
from soapstone.controller.stragglers.slow_resources import (
    NodeResources,
    collect_slow_resources,
)
from soapstone.controller.stragglers.speeds import MIN_SAMPLE_SECONDS, NORMAL_SPEED, WorkSample
from soapstone.controller.stragglers.step_monitor import (
    MEAN_STEP_COUNT,
    WINDOW_STEP_COUNT,
    StepMonitor,
)

if TYPE_CHECKING:
    from soapstone.controller.job.machine import JobMachine

MIN_RELATIVE_GAIN = 0.05
MIN_LONG_SEARCH_GAIN = 0.01
MAX_GAIN_MARGIN = 0.25
MIN_DRIFT = log(1.25)
MAX_REACTION_SEARCH_SECONDS = 30.0
MIN_RETURN_COST_MULTIPLE = 5
"""A job takes a recovered resource back if it still runs for this many times a restart's cost."""


class SearchReason(Enum):
    """Why a running job searches."""

    NEW_NODES = auto()
    DRIFT = auto()
    SLOWDOWN = auto()
    RECOVERY = auto()
    LONG_SEARCH = auto()


class _ReplacedPlan(NamedTuple):
    plan: StoredPlan
    reason: SearchReason
    mean_step_seconds: float


class Adaptation:
    """One search runs at a time. That for a slowdown or a recovery cancels any other."""

    def __init__(self, machine: "JobMachine") -> None:
        self._slow_resources = machine.plans.slow_resources
        self._machine = machine
        self._plans = machine.plans
        self._tracker = machine.context.membership.speeds
        self._get_time = machine.context.environment.get_time
        self._run: Run | None = None
        self._monitor = StepMonitor(0.0, self._get_time())
        self._sample = WorkSample()
        self._drift_timer = DriftTimer(self._get_time())
        self._long_search_timer = LongSearchTimer(self._get_time())
        self._reason = SearchReason.NEW_NODES
        self._declined_count = 0
        self._replaced: _ReplacedPlan | None = None

    def advance(self, run: Run, step_count: int) -> Restart | None:
        """Start probes and searches for `run`, which has `step_count` steps left.

        Return a restart if a plan without a slow resource would finish the running step sooner.
        """
        self._follow_run(run)
        cluster = self._machine.queue_view.cluster
        plans = self._plans
        is_adapting = self._reason is SearchReason.SLOWDOWN and plans.has_pending_search
        self._monitor.is_suspended = is_adapting
        may_avoid = may_avoid_nodes(self._machine.specification.planning, cluster)
        if may_avoid and self._slow_resources.detect_slowdown(run, cluster, self._monitor):
            self._start_search(SearchReason.SLOWDOWN)
        elif may_avoid and self._slow_resources.detect_recovery():
            self._handle_recovery()
        elif self._may_search() and plans.needs_search(cluster, self._is_searching()):
            self._start_search(SearchReason.NEW_NODES)
        if not is_adapting or (candidate := plans.find_candidate(cluster)) is None:
            return None
        remaining_seconds = self._monitor.estimate_remaining_seconds(self._get_time())
        is_overdue = remaining_seconds > candidate.outline.step_seconds
        if is_overdue and self._is_worth_restart(run, candidate, step_count):
            return self._switch_plan(run, candidate)
        return None

    def observe_step(self, run: Run, step: StoredStep) -> None:
        """Update the nodes' CPU speeds, and search if they have drifted from the last search's."""
        self._follow_run(run)
        now = self._get_time()
        self._monitor.add_step(now)
        self._sample.add_step(step.reports, step.seconds)
        if self._sample.seconds < MIN_SAMPLE_SECONDS:
            return
        works = self._sample.sum_work(self._machine.context.membership.known)
        self._sample = WorkSample()
        self._tracker.add_work(works, run.outline.nodes, now)
        may_search = self._is_searching() and self._may_search()
        if may_search and self._drift_timer.is_due(self._has_drifted(), run.start_seconds, now):
            self._start_search(SearchReason.DRIFT)

    def choose_next_plan(self, run: Run, step_count: int) -> Restart | None:
        """At the end of a step, return a restart if another plan is better for `step_count`."""
        plans = self._plans
        if (restart := self._end_trial(run)) is not None:
            return restart
        if (candidate := plans.find_candidate(self._machine.queue_view.cluster)) is None:
            self._start_long_search(step_count * self._monitor.median_seconds)
            return None
        if self._is_worth_restart(run, candidate, step_count):
            return self._switch_plan(run, candidate)
        # A slowdown that began late in a step shows in full only in the next ones.
        self._declined_count += 1
        if self._reason is not SearchReason.SLOWDOWN or self._declined_count >= WINDOW_STEP_COUNT:
            plans.decline_candidate()
        return None

    def _follow_run(self, run: Run) -> None:
        if run is not self._run:
            self._run = run
            self._monitor = StepMonitor(run.outline.step_seconds, self._get_time())
            self._sample = WorkSample()
            self._slow_resources.begin_run(self._get_plan().speeds)

    def _get_plan(self) -> StoredPlan:
        assert self._plans.current is not None
        return self._plans.current

    def _is_searching(self) -> bool:
        return self._machine.specification.planning.is_searching

    def _may_search(self) -> bool:
        return not self._plans.has_pending_search or self._reason is SearchReason.LONG_SEARCH

    def _start_search(self, reason: SearchReason, search_seconds: float | None = None) -> None:
        if reason in (SearchReason.SLOWDOWN, SearchReason.RECOVERY):
            search_seconds = min(MAX_REACTION_SEARCH_SECONDS, self._monitor.normal_seconds / 2)
        self._reason = reason
        self._declined_count = 0
        self._plans.request_search(self._machine.queue_view.cluster, search_seconds)

    def _start_long_search(self, remaining_seconds: float) -> None:
        if self._is_searching() and not self._plans.has_pending_search:
            seconds = self._long_search_timer.take_budget(remaining_seconds, self._get_time())
            if seconds is not None:
                self._start_search(SearchReason.LONG_SEARCH, seconds)

    def _handle_recovery(self) -> None:
        """The plan from before the slowdown needs no search, and its step time is known."""
        slow = self._slow_resources.current
        avoided = collect_slow_resources(self._get_plan().speeds)
        cluster = self._machine.queue_view.cluster
        names = {node.name for node in cluster.nodes}
        earlier = self._replaced.plan if self._replaced else None
        if not any(name in names for name, _ in avoided - slow):
            if not slow <= avoided:
                self._start_search(SearchReason.SLOWDOWN)
            elif self._reason is SearchReason.SLOWDOWN:
                self._plans.replace_search(None)
        elif (
            earlier is not None
            and earlier.offer == build_offer(cluster)
            and earlier.specification_id == self._get_plan().specification_id
            and collect_slow_resources(earlier.speeds) == slow
        ):
            self._reason = SearchReason.RECOVERY
            self._plans.replace_search(earlier)
        else:
            self._start_search(SearchReason.RECOVERY)

    def _has_drifted(self) -> bool:
        searched = self._plans.searched_speeds
        return any(
            abs(log(self._tracker.get_window_median(name) / searched.get(name, NORMAL_SPEED).cpu))
            > MIN_DRIFT
            for name in (node.name for node in self._machine.queue_view.cluster.nodes)
            if (name, "cpu") not in self._slow_resources.current
        )

    def _is_worth_restart(self, run: Run, candidate: StoredPlan, step_count: int) -> bool:
        cost_seconds = 2 * run.start_seconds
        outline = candidate.outline
        running_seconds = outline.running_step_seconds or run.outline.step_seconds
        match self._reason:
            case SearchReason.RECOVERY:
                remaining_seconds = step_count * self._monitor.median_seconds
                return remaining_seconds > MIN_RETURN_COST_MULTIPLE * cost_seconds
            case SearchReason.SLOWDOWN:
                slowdown = self._monitor.get_slowdown(self._get_time())
                lost_seconds = self._monitor.get_lost_seconds(self._get_time())
                if lost_seconds < run.start_seconds:
                    return False
                running_seconds = max(running_seconds, slowdown * run.outline.step_seconds)
                min_gain = MIN_RELATIVE_GAIN
            case SearchReason.LONG_SEARCH:
                cost_seconds *= 2  # The trial may fail.
                min_gain = MIN_LONG_SEARCH_GAIN
            case _ if not self._is_searching():
                return len(outline.nodes) > len(run.outline.nodes)
            case _:
                min_gain = self._compute_min_gain(run, outline.node_count, running_seconds)
        gain_seconds = running_seconds - outline.step_seconds
        return gain_seconds > max(min_gain * running_seconds, cost_seconds / max(1, step_count))

    def _compute_min_gain(self, run: Run, node_count: int, predicted_seconds: float) -> float:
        """Return the part of a step that a plan on `node_count` nodes must be predicted to save.

        A search exploits the errors of the speeds and of the model, which the running plan's
        `predicted_seconds` show. The part of a gain that added nodes explain needs no margin.
        """
        jitter = median_low(map(self._tracker.get_jitter, run.outline.nodes))
        error = abs(predicted_seconds / self._monitor.median_seconds - 1)
        added_fraction = max(0.0, 1 - run.outline.node_count / node_count)
        return MIN_RELATIVE_GAIN + max(0.0, min(MAX_GAIN_MARGIN, jitter + error) - added_fraction)

    def _switch_plan(self, run: Run, candidate: StoredPlan) -> Restart:
        avoided = collect_slow_resources(self._get_plan().speeds)
        slow = self._slow_resources.current
        self._replaced = _ReplacedPlan(self._get_plan(), self._reason, self._monitor.mean_seconds)
        self._plans.set_current(candidate)
        if self._reason is SearchReason.SLOWDOWN and slow - avoided:
            return _build_replan(
                f"avoiding the slow {self._describe(slow - avoided)}", slow - avoided
            )
        if self._reason is SearchReason.RECOVERY and avoided - slow:
            return _build_replan(
                f"using the recovered {self._describe(avoided - slow)}", avoided - slow
            )
        return _build_replan("switching to a faster plan")

    def _end_trial(self, run: Run) -> Restart | None:
        """Drop the plan of a long search if its measured steps are slower than those before."""
        replaced = self._replaced
        if replaced is None or replaced.reason is not SearchReason.LONG_SEARCH:
            return None
        if self._monitor.step_count <= MEAN_STEP_COUNT:
            return None
        self._replaced = None
        is_slower = self._monitor.mean_seconds > replaced.mean_step_seconds
        if is_slower and self._plans.can_run(replaced.plan, self._machine.queue_view.cluster):
            self._plans.set_current(replaced.plan)
            return _build_replan("returning to the previous plan, which was faster")
        return None

    def _describe(self, resources: NodeResources) -> str:
        known = self._machine.context.membership.known
        phrases = {
            f"uplink of rack {known[name].rack}"
            if resource == "uplink"
            else f"{resource} of {name}"
            for name, resource in resources
        }
        return abbreviate_list(sorted(phrases))


def _build_replan(reason: str, resources: NodeResources = frozenset()) -> Restart:
    names = tuple(sorted({name for name, _ in resources}))
    return Restart("starting", reason, cause=RestartCause("replan", names))
