"""Makes a job leave out the nodes that keep delaying its steps, whichever part is slow.

A worker is left out only if the planner finds a faster plan without it. A node that only stores
copies needs no new plan.
"""

from collections.abc import Iterable, Sequence
from math import inf
from statistics import median_low

from soapstone.controller.environment import PlanOutline
from soapstone.controller.job.avoidance import Avoidance
from soapstone.controller.job.phases import Restart
from soapstone.controller.job.plans import PlanSelector, is_worth_restart
from soapstone.controller.job.queue_view import QueueView
from soapstone.controller.job.run import Run, StoredStep
from soapstone.controller.job_context import JobContext
from soapstone.controller.nodes.speeds import MIN_RETRY_SECONDS
from soapstone.controller.records.specification import SpecificationCache
from soapstone.controller.stragglers.adaptation import MIN_RELATIVE_GAIN
from soapstone.controller.stragglers.delays import MIN_DELAY_FRACTION
from soapstone.controller.stragglers.detector import (
    MIN_SLOW_STEP_COUNT,
    Straggler,
    StragglerDetector,
)
from soapstone.protocol.speed import Speed

MAX_WAIT_FRACTION = 0.95
MIN_SPARE_SPEED_RATIO = 0.6
"""Nodes are alike if their profiles differ by less, as the probes of equal machines do."""

FURTHER_SLOWDOWN_FACTOR = 2.0
"""Workers that a comparison has kept are compared at once if they become this much slower."""


class SlowNodePolicy:
    """Measures each step of a job, and avoids its stragglers."""

    def __init__(
        self,
        context: JobContext,
        specifications: SpecificationCache,
        avoidance: Avoidance,
        view: QueueView,
        plans: PlanSelector,
    ) -> None:
        self._context = context
        self._specifications = specifications
        self._avoidance = avoidance
        self._view = view
        self._plans = plans
        self._detector = StragglerDetector()
        self._compared: list[Straggler] = []
        self._compared_inputs: tuple[object, ...] = ()
        self._compared_at = -inf

    def observe_step(self, run: Run, step: StoredStep) -> None:
        """Update the nodes' speeds and `run.delays`, and react to the delays that last."""
        context = self._context
        membership = context.membership
        settings = self._specifications.get_settings()
        worker_count = run.outline.node_count
        meter = self._detector.select_meter((context.writer.desired.specification_id, worker_count))
        usual_rate = meter.usual_cpu_rate if worker_count == 1 else None
        self._plans.observe_step(run, step, self._view.cluster, settings.planning, usual_rate)
        speeds = membership.speeds.get_recent(run.outline.nodes)
        known = membership.known
        spare_gflops = median_low([known[n].gflops_per_core for n in self._list_spares(run)] or [0])
        run.delays = meter.measure_step(step.reports, step.seconds, known, speeds, spare_gflops)
        stragglers, healthy_names = self._detector.add_step(
            run.delays, step.seconds, run.nodes, context.environment.get_time()
        )
        for name in healthy_names:
            self._avoidance.remove_slow_node(name)
            membership.speeds.forget_node(name)
        severe_names = {delay.name for delay in run.delays if delay.is_severe}
        severe_names -= {item.delay.name for item in stragglers}
        self._plans.suspect_names = severe_names.intersection(run.outline.nodes)
        stragglers = self._select_stragglers(run, stragglers)
        step_count = settings.job.last_step - step.metrics.step
        workers = [item for item in stragglers if item.delay.name in run.outline.nodes]
        for holder in (item for item in stragglers if item not in workers):
            if holder.delay.seconds * step_count > run.restart_seconds:
                self._avoid_node(run, holder)
        if workers:
            self._request_comparison(run, workers)

    def find_eviction(self, run: Run, step_count: int) -> Restart | None:
        """Return a restart if the remaining `step_count` steps are faster without slow workers.

        It does not wait for the next commit, which those workers delay.
        """
        if (outline := self._plans.pop_eviction()) is None or not self._compared:
            return None
        seconds = self._estimate_running_seconds(run, outline)
        if not is_worth_restart(
            outline, seconds, MIN_RELATIVE_GAIN, step_count, run.restart_seconds
        ):
            return None
        names = [item.delay.name for item in self._compared if self._avoid_node(run, item)]
        if not names:
            return None
        return Restart("starting", f"leaving out the slow node {names[0]}", keeps_workers=True)

    def _estimate_running_seconds(self, run: Run, repair: PlanOutline) -> float:
        """Return the step time with the compared workers, on the scale of `repair.step_seconds`.

        It is the simulated one, or the healthy one plus the measured delay if that is longer.
        """
        compared = self._compared
        usual_seconds = self._detector.meter.usual_step_seconds or inf
        simulated_seconds = repair.running_step_seconds or 0.0
        wait_fraction = min(MAX_WAIT_FRACTION, max(item.wait_fraction for item in compared))
        seconds = simulated_seconds / (1 - wait_fraction)
        if any(item.delay.speed != Speed() for item in compared):
            # A simulation can overrate a slow link, so the measured steps limit the gain.
            measured_seconds = max(item.max_step_seconds for item in compared)
            seconds = min(seconds, measured_seconds * max(1, repair.step_seconds / usual_seconds))
        mean_seconds = compared[0].mean_step_seconds
        delay_seconds = min(compared[0].mean_delay_seconds, mean_seconds - usual_seconds)
        fraction = min(MAX_WAIT_FRACTION, max(wait_fraction, delay_seconds / mean_seconds))
        return max(seconds, self._estimate_healthy_seconds(run, repair) / (1 - fraction))

    def _estimate_healthy_seconds(self, run: Run, repair: PlanOutline) -> float:
        """Return the step time of `run` without delays, on the scale of `repair.step_seconds`."""
        known = self._context.membership.known

        def sum_gflops(names: Iterable[str]) -> float:
            return sum(
                known[name].cores * known[name].gflops_per_core for name in known.keys() & names
            )

        old_names, new_names = set(run.outline.nodes), set(repair.nodes)
        min_gflops = MIN_SPARE_SPEED_RATIO * sum_gflops(old_names - new_names)
        if len(new_names) >= len(old_names) and sum_gflops(new_names - old_names) >= min_gflops:
            return repair.step_seconds
        seconds = repair.step_seconds * sum_gflops(new_names) / sum_gflops(old_names)
        return min(seconds, repair.running_step_seconds or 0.0)

    def _select_stragglers(self, run: Run, stragglers: Sequence[Straggler]) -> list[Straggler]:
        """Return one straggler for each node that can be left out, and one end of each link.

        The end that has been slow for longer is the likelier cause, and a holder is cheaper to try.
        """

        def rank_straggler(item: Straggler) -> tuple[int, bool, str]:
            delay = item.delay
            return -item.step_count, delay.name in run.outline.nodes, delay.name

        selected: dict[str, Straggler] = {}
        for item in sorted(stragglers, key=rank_straggler):
            delay = item.delay
            is_explained = delay.name in selected or not delay.peers.isdisjoint(selected)
            if not is_explained and self._avoidance.can_omit_node(delay):
                selected[delay.name] = item
        return sorted(selected.values(), key=lambda item: -item.delay.seconds)

    def _request_comparison(self, run: Run, stragglers: list[Straggler]) -> None:
        """Have the planner simulate the job with and without as many `stragglers` as it can spare.

        A comparison that has kept them is repeated, unless that would end a search.
        """
        membership = self._context.membership
        workers = run.outline.nodes
        spare_names = self._list_spares(run)[: len(stragglers)]
        max_count = len(workers) + len(spare_names) - self._get_min_nodes()
        stragglers = stragglers[: max(0, max_count)]
        if not stragglers or self._plans.is_eviction_awaited():
            return
        now = self._context.environment.get_time()
        inputs = (run.generation, {item.delay.name for item in stragglers}, len(spare_names))
        if inputs == self._compared_inputs:
            factor, earlier = (max(s.delay.factor for s in c) for c in (stragglers, self._compared))
            is_due = now > self._compared_at + MIN_RETRY_SECONDS
            is_due &= not self._plans.has_background_request
            if not is_due and factor <= FURTHER_SLOWDOWN_FACTOR * earlier:
                return
        self._compared = stragglers
        self._compared_inputs = inputs
        self._compared_at = now
        for item in stragglers:
            self._forget_peers(item)
        nodes = [membership.known[name] for name in (*workers, *spare_names)]
        speeds = {item.delay.name: item.delay.speed for item in stragglers}
        self._plans.request_eviction(self._view.cluster.select_nodes(nodes), speeds)

    def _avoid_node(self, run: Run, straggler: Straggler) -> bool:
        """Avoid the node of `straggler` if possible, for so long that its next try costs little."""
        delay = straggler.delay
        step_count = min(straggler.step_count, MIN_SLOW_STEP_COUNT)
        cost_seconds = step_count * straggler.mean_delay_seconds + run.restart_seconds
        seconds = max(MIN_RETRY_SECONDS, cost_seconds / MIN_DELAY_FRACTION)
        if not self._avoidance.add_slow_node(delay, seconds):
            return False
        self._detector.record_eviction(delay)
        self._forget_peers(straggler)
        return True

    def _forget_peers(self, straggler: Straggler) -> None:
        """A slow link has also lowered the speeds of its other ends."""
        for name in straggler.delay.peers:
            self._context.membership.speeds.forget_node(name)

    def _list_spares(self, run: Run) -> list[str]:
        """Return the granted and idle nodes that the job neither avoids nor uses, largest first."""
        membership = self._context.membership
        names = {node.name for node in membership.list_usable()}
        idle_names = {name for name in names if membership.members[name].heartbeat.worker is None}
        free_names = idle_names | (names & self._view.grant.available)
        spare_names = free_names.difference(self._avoidance.list_avoided(), run.outline.nodes)
        return sorted(spare_names, key=lambda name: (-membership.known[name].memory_bytes, name))

    def _get_min_nodes(self) -> int:
        sizing = self._context.writer.desired.sizing
        resources = self._specifications.get_settings().job.resources
        return max(resources.min_nodes or 1, sizing.min_nodes if sizing else 1)
