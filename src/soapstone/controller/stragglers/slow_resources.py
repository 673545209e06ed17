"""Follows which resources of a job's nodes are slow."""

from collections.abc import Iterable
from math import inf

from msgspec.structs import replace

from soapstone.controller.job.context import JobContext
from soapstone.controller.job.run import Run
from soapstone.controller.stragglers.calibration import NodeWork
from soapstone.controller.stragglers.diagnosis import Diagnosis
from soapstone.controller.stragglers.speeds import MIN_SAMPLE_SECONDS, Speeds
from soapstone.controller.stragglers.step_monitor import StepMonitor
from soapstone.protocol.events import EventKind
from soapstone.protocol.speed import MAX_SLOW_SPEED, Resource
from soapstone.spec.cluster import Cluster

MIN_PROBE_INTERVAL_SECONDS = 5.0
"""A slow resource is probed twice a step, but not more often than this."""

MAX_MEASUREMENT_AGE_SECONDS = 600.0
MIN_RETURN_DELAY_SECONDS = 30.0
MAX_RETURN_DELAY_SECONDS = 3600.0

NodeResources = frozenset[tuple[str, Resource]]


def collect_slow_resources(speeds: Speeds) -> NodeResources:
    """Return each slow resource of `speeds`, with the name of its node."""
    return frozenset(
        (name, resource) for name in speeds for resource in speeds[name].list_slow_resources()
    )


class SlowResources:
    """A resource enters `current` when the job has lost time, and leaves it when it has recovered.

    One that becomes slow again within `MAX_MEASUREMENT_AGE_SECONDS` must then stay normal for a
    delay, which quadruples each time.
    """

    def __init__(self, context: JobContext) -> None:
        self.current: NodeResources = frozenset()
        self.diagnosis = Diagnosis(context)
        self._context = context
        self._tracker = context.membership.speeds
        self._is_explaining_delay = False
        self._has_run = False
        self._planned_speeds: Speeds = {}
        self._probed_at = -inf
        self._is_measuring_for_plan = False
        self._last_slow_times: dict[tuple[str, Resource], float] = {}
        self._return_times: dict[tuple[str, Resource], float] = {}
        self._return_delays: dict[tuple[str, Resource], float] = {}

    def measure_for_plan(self, cluster: Cluster) -> bool:
        """Probe the slow and the old figures of `cluster`. Return whether that is complete."""
        now = self._context.environment.get_time()
        self.diagnosis.advance()
        if not self._is_measuring_for_plan:
            members = self._context.membership.members
            names = [node.name for node in cluster.nodes if node.name in members]
            min_time = now - MAX_MEASUREMENT_AGE_SECONDS
            self._tracker.expire_estimates(names, min_time)
            if any(members[name].probed_at < min_time for name in names):
                self.diagnosis.probe_all(cluster)
            else:
                self.diagnosis.probe_slow(cluster)
        self._is_measuring_for_plan = self.diagnosis.is_running
        slow = self._find_slow(node.name for node in cluster.nodes)
        self._add_events("resource_slow", "is slow", slow - self.current)
        self.current = slow
        return not self._is_measuring_for_plan

    def get_planning_speeds(self, cluster: Cluster) -> Speeds:
        """Return the speeds to plan with. Only a CPU in `current` is slow in them.

        A resource that awaits its return delay stays slow, so that no search takes it back sooner.
        """
        speeds = dict(self._tracker.get_planning_speeds(node.name for node in cluster.nodes))
        names = {node.name for node in cluster.nodes}
        normal_names = names - {name for name, _ in collect_slow_resources(speeds)}
        for name, _ in self.current & collect_slow_resources(self._planned_speeds):
            if name in normal_names:
                speeds[name] = self._planned_speeds[name]
        return speeds | {
            name: replace(speed, cpu=MAX_SLOW_SPEED)
            for name, speed in speeds.items()
            if speed.cpu < MAX_SLOW_SPEED and (name, "cpu") not in self.current
        }

    def begin_run(self, planned_speeds: Speeds) -> None:
        """Start from the resources that the plan of a new run avoids.

        A new controller has not measured them, so they count as slow until it has probed them.
        """
        self.current = collect_slow_resources(planned_speeds)
        self._planned_speeds = planned_speeds
        if not self._has_run:
            now = self._context.environment.get_time()
            for name, _ in self.current:
                self._tracker.restore_speed(name, planned_speeds[name], now)
        self._has_run = True
        self._is_explaining_delay = False
        self._is_measuring_for_plan = False

    def detect_slowdown(self, run: Run, cluster: Cluster, monitor: StepMonitor) -> bool:
        """Start the probes that are due. Return whether `current` has gained a resource."""
        now = self._context.environment.get_time()
        self.diagnosis.advance()
        if self.diagnosis.is_running:
            return False
        if not self._is_explaining_delay and not monitor.is_probe_due(now):
            if now - self._probed_at > max(MIN_PROBE_INTERVAL_SECONDS, monitor.normal_seconds / 2):
                self._probed_at = now
                self.diagnosis.probe_slow(cluster)
            return False
        self._measure_running_step(run, now)
        added = self._find_slow(node.name for node in cluster.nodes) - self.current
        self._is_explaining_delay = not (added or self._is_explaining_delay)
        if self._is_explaining_delay:
            self.diagnosis.probe_all(cluster)
            return False
        self._probed_at = now
        monitor.record_probe(bool(added), now)
        if added:
            self._add_resources(added, now)
        return bool(added)

    def detect_recovery(self) -> bool:
        """Return whether `current` has lost a resource."""
        now = self._context.environment.get_time()
        slow = self._find_slow(name for name, _ in self.current)
        for name, resource in self.current:
            if (name, resource) in slow or (resource == "cpu" and self._tracker.is_straggler(name)):
                self._last_slow_times[name, resource] = now
        recovered = {
            key
            for key in self.current
            if now - self._last_slow_times.get(key, -inf) > self._return_delays.get(key, 0.0)
        }
        self.current -= recovered
        self._add_events("resource_recovered", "has recovered", recovered)
        self._return_times |= dict.fromkeys(recovered, now)
        return bool(recovered)

    def _add_resources(self, added: NodeResources, now: float) -> None:
        self.current |= added
        self._add_events("resource_slow", "is slow", added)
        for key in added:
            seconds = max(MIN_RETURN_DELAY_SECONDS, 4 * self._return_delays.pop(key, 0.0))
            if now - self._return_times.get(key, -inf) < MAX_MEASUREMENT_AGE_SECONDS:
                self._return_delays[key] = min(seconds, MAX_RETURN_DELAY_SECONDS)

    def _add_events(
        self, kind: EventKind, predicate: str, resources: Iterable[tuple[str, Resource]]
    ) -> None:
        context = self._context
        for name, resource in sorted(resources):
            message = f"the {resource} {predicate}"
            context.membership.events.add_node_event(kind, message, name, context.writer.desired)

    def _find_slow(self, names: Iterable[str]) -> NodeResources:
        return collect_slow_resources(self._tracker.get_recent_speeds(names))

    def _measure_running_step(self, run: Run, now: float) -> None:
        """Take CPU speeds from the heartbeats, once most nodes have computed in this step."""
        members = self._context.membership.members
        works = {}
        for member in filter(None, map(members.get, run.outline.nodes)):
            worker = member.heartbeat.worker
            if worker is None or worker.work is None or not worker.work.gflop_per_core:
                continue
            is_of_run = (worker.job_id, worker.generation) == (self._context.job_id, run.generation)
            if is_of_run and worker.work.busy_seconds >= MIN_SAMPLE_SECONDS:
                node = member.node
                works[node.name] = NodeWork.sum_steps(node, worker.work_seconds, [worker.work])
        if 2 * len(works) > run.outline.node_count:
            self._tracker.add_partial_work(works, now)
