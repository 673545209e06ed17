"""Decides when measured speeds call for a new schedule, and when for a search."""

from collections.abc import Sequence
from math import inf, log
from statistics import median_low

from msgspec.structs import replace

from soapstone.controller.environment import PlanFailure, Rebalance, RebalanceRequest
from soapstone.controller.job.context import JobContext
from soapstone.controller.job.run import Run
from soapstone.controller.stragglers.calibration import NodeWork
from soapstone.controller.stragglers.speeds import MIN_SAMPLE_SECONDS, Speeds, get_max_departure
from soapstone.protocol import messages
from soapstone.protocol.speed import MIN_JUMP, Speed
from soapstone.spec.cluster import Cluster

MIN_REBALANCE_CHANGE, REBALANCE_JITTER_MULTIPLE = 0.04, 1.5
MIN_REBALANCE_GAIN, MIN_GAIN_JITTER_MULTIPLE = 0.02, 1.0
MIN_IDLE_RATIO, MAX_IDLE_RATIO = 4, 64
"""The planner idles for this multiple of its last answer's time, doubled by each useless answer."""

PREVIEW_STEP_FRACTION = 0.15
"""A node's speed in an unfinished step counts once it has computed for this part of a step."""

MIN_RELATIVE_GAIN, MAX_GAIN_MARGIN = 0.05, 0.25
MIN_SEARCH_DEPARTURE = 1.25
MIN_SEARCH_INTERVAL_SECONDS, SEARCH_INTERVAL_STARTS, MAX_SEARCH_DOUBLINGS = 30.0, 10, 6


class Rebalancer:
    """Keeps the schedule of `run`, which was planned for `speeds`, matched to recent speeds."""

    def __init__(self, context: JobContext, run: Run, speeds: Speeds) -> None:
        self.run = run
        self._context = context
        self._examined = speeds
        self._schedule: bytes | None = None
        self._schedule_number = 0
        self._request: RebalanceRequest | None = None
        self._requested_at = self._previewed_at = self._idle_until = self._declined_gain = 0.0
        self._idle_ratio = MIN_IDLE_RATIO

    def check_progress(self, cluster: Cluster, step_seconds: float) -> None:
        """Check the speeds in the running step, so that a new schedule is ready at its end.

        A step usually takes `step_seconds`.
        """
        membership, now = self._context.membership, self._context.environment.get_time()
        min_seconds = max(MIN_SAMPLE_SECONDS, PREVIEW_STEP_FRACTION * step_seconds)
        if self._request is not None or now - self._previewed_at < min_seconds:
            return
        self._previewed_at, names, works = now, self.run.outline.nodes, {}
        for name in membership.members.keys() & names:
            worker = membership.members[name].heartbeat.worker
            if worker is None or worker.work is None or worker.work.busy_seconds < min_seconds:
                continue
            if (worker.job_id, worker.generation) == (self._context.job_id, self.run.generation):
                node = membership.known[name]
                works[name] = NodeWork.sum_steps(node, worker.work_seconds, [worker.work])
        if 2 * len(works) > self.run.outline.node_count:
            self.check_speeds(cluster, membership.speeds.preview_speeds(names, works))

    def check_speeds(self, cluster: Cluster, recent: Speeds) -> None:
        """Ask the planner if a node's `recent` speed has changed by more than its jitter explains.

        A jump does not wait for the end of the planner's idle time. A request is also repeated
        if it failed, or if its gain was declined for a jitter that has since fallen.
        """
        context, names = self._context, self.run.outline.nodes
        if self._request is not None:
            return
        tracker, now = context.membership.speeds, context.environment.get_time()
        speeds, normal = tracker.discount_speeds(recent), Speed()
        min_change = MIN_JUMP if now < self._idle_until else MIN_REBALANCE_CHANGE
        has_changed = any(
            abs(log(speeds.get(name, normal).cpu / self._examined.get(name, normal).cpu))
            > max(min_change, REBALANCE_JITTER_MULTIPLE * tracker.get_jitter(name))
            for name in names
        )
        is_repeated = now >= self._idle_until and self._declined_gain > self._get_min_gain()
        if not (has_changed or is_repeated):
            return
        nodes = [context.membership.known[name] for name in names]
        self._examined, self._requested_at = speeds, now
        # The minimum gain allows for jitter, so a drift term in the gain would count it twice.
        exact = {n: replace(tracker.calibrator.get_calibration(n), deviation=0.0) for n in names}
        self._request = RebalanceRequest(
            job_id=context.job_id,
            specification=context.writer.blobs[context.writer.desired.specification_id],
            cluster=cluster.select_nodes(nodes),
            speeds={n: replace(speeds.get(n, normal), calibration=exact[n]) for n in names},
            plan=self.run.outline.plan,
            schedule=self._schedule,
        )
        context.environment.request_rebalance(self._request)

    def handle_rebalance(self, request: RebalanceRequest, result: Rebalance | PlanFailure) -> None:
        """Send the new schedule to the workers if it gains more than jitter could feign."""
        if request is not self._request:
            return
        context, names = self._context, self.run.outline.nodes
        if isinstance(result, Rebalance) and result.relative_gain > self._get_min_gain():
            self._schedule, self._idle_ratio = result.schedule, MIN_IDLE_RATIO
            self._declined_gain = 0.0
            self._schedule_number += 1
            message = messages.Reschedule(
                job_id=context.job_id,
                generation=self.run.generation,
                number=self._schedule_number,
                schedule=result.schedule,
            )
            context.environment.send(names, message)
        else:
            self._idle_ratio = min(2 * self._idle_ratio, MAX_IDLE_RATIO)
            self._declined_gain = result.relative_gain if isinstance(result, Rebalance) else inf
        now, self._request = context.environment.get_time(), None
        self._idle_until = now + self._idle_ratio * (now - self._requested_at)

    def _get_min_gain(self) -> float:
        jitter = median_low(map(self._context.membership.speeds.get_jitter, self.run.outline.nodes))
        return max(MIN_REBALANCE_GAIN, MIN_GAIN_JITTER_MULTIPLE * jitter)


def compute_min_gain(predicted: Sequence[float], measured_seconds: float, jitter: float) -> float:
    """Return the part of a step that a new plan must be predicted to save.

    A search exploits errors of the speeds and of the model. The first is `jitter`. The second is
    by how much the running plan's `measured_seconds` lie outside its `predicted` times, which are
    those with the first and with the best schedule.
    """
    error = max(0.0, min(predicted) - measured_seconds, measured_seconds - max(predicted))
    return MIN_RELATIVE_GAIN + min(MAX_GAIN_MARGIN, jitter + error / measured_seconds)


def have_stragglers_recovered(planned: Speeds, speeds: Speeds) -> bool:
    """Return whether the nodes that are outliers in `planned` are over halfway back to normal."""
    normal, before, after = Speed(), 0.0, 0.0
    for name, speed in planned.items():
        if (departure := speed.get_departure(normal)) > MIN_SEARCH_DEPARTURE:
            before += log(departure)
            after += log(speeds.get(name, normal).get_departure(normal))
    return after < before / 2


class SearchTrigger:
    """Starts a search when speeds depart from those of the last one, at rising intervals.

    The interval returns to its minimum after four intervals without a departure.
    """

    def __init__(self, now: float) -> None:
        self._searched_at = self._departed_at = now
        self._doublings = 0

    def check_departure(
        self, searched: Speeds, speeds: Speeds, names: Sequence[str], now: float, run: Run
    ) -> bool:
        """Return whether to search now, because `speeds` differ from `searched`."""
        seconds = max(MIN_SEARCH_INTERVAL_SECONDS, SEARCH_INTERVAL_STARTS * run.start_seconds)
        seconds *= 2**self._doublings
        if get_max_departure(searched, speeds, names) <= MIN_SEARCH_DEPARTURE:
            if now - self._departed_at > 4 * seconds:
                self._doublings = 0
            return False
        self._departed_at = now
        if now - self._searched_at < seconds:
            return False
        self._searched_at, self._doublings = now, min(self._doublings + 1, MAX_SEARCH_DOUBLINGS)
        return True
