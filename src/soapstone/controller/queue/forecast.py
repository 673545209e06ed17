"""Runs the queue policy forward in simulated time, to estimate starts and to replay traces."""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from math import floor

from soapstone.controller.queue.allocation import Grant
from soapstone.controller.queue.claims import Demand, compute_quantum
from soapstone.controller.queue.scheduler import Scheduler
from soapstone.controller.stragglers.adaptation import MIN_RELATIVE_GAIN
from soapstone.protocol.registry import Registry
from soapstone.spec.job import Resources

MAX_FORECAST_DECISIONS = 400
# The interval between decisions, as a fraction of the time that a forecast has covered.
FORECAST_RESOLUTION = 0.05
_ROUNDING_STEPS = 1e-3
_MAX_DECISIONS_AT_ONCE = 8


@dataclass(kw_only=True)
class ModelledJob:
    """A job with `step_count` steps to go at `running_at`, when its run on `nodes` has loaded.

    `get_step_seconds` takes a node count. `started_at` is the time of the job's first start.
    `avoided_until` has, by node name, the time at which the job uses the node again.
    """

    job_id: str
    user: str
    resources: Resources
    step_count: int
    get_step_seconds: Callable[[int], float]
    start_seconds: float
    nodes: frozenset[str] = frozenset()
    running_at: float = 0.0
    is_new: bool = True
    declined_count: int = 0
    started_at: float | None = None
    start_count: int = 0
    avoided_until: Mapping[str, float] = field(default_factory=dict)
    required_nodes: frozenset[str] = frozenset()

    @property
    def step_seconds(self) -> float:
        """The duration of a step on the job's nodes."""
        return self.get_step_seconds(len(self.nodes) or self.resources.min_nodes or 1)

    def count_commits(self, now: float) -> int:
        """Return the number of steps that the run has committed at `now`."""
        return max(0, floor((now - self.running_at) / self.step_seconds + _ROUNDING_STEPS))

    def build_demand(self, now: float) -> Demand:
        """Return what the job asks of the scheduler at `now`."""
        quantum_seconds = compute_quantum(self.start_seconds, self.step_seconds)
        return Demand(
            self.job_id,
            self.resources,
            self.nodes,
            is_running=bool(self.nodes),
            user=self.user,
            is_protected=bool(self.nodes) and now < self.running_at + quantum_seconds,
            declined_count=self.declined_count,
            is_new=self.is_new and not (self.nodes and self.count_commits(now)),
            quantum_seconds=quantum_seconds,
            avoided_nodes=frozenset(
                name for name, time in self.avoided_until.items() if now < time
            ),
            required_nodes=self.required_nodes,
        )

    def move_to(self, nodes: frozenset[str], now: float) -> None:
        """End the current run at its last commit, and start one on `nodes` unless that is empty."""
        if self.nodes and (commit_count := self.count_commits(now)):
            self.step_count -= commit_count
            self.is_new = False
        self.nodes = nodes
        self.running_at = now + self.start_seconds
        self.declined_count = 0
        if nodes:
            self.start_count += 1
            self.started_at = now if self.started_at is None else self.started_at


class QueueModel:
    """Applies the decisions of `scheduler` to `jobs` as the controller does: at commits.

    `grants` are those of the last decision.
    """

    def __init__(
        self,
        scheduler: Scheduler,
        registry: Registry,
        names: Sequence[str],
        now: float,
        jobs: Iterable[ModelledJob] = (),
    ) -> None:
        self.scheduler = scheduler
        self.registry = registry
        self.names = names
        self.now = now
        self.jobs = list(jobs)
        self.grants: dict[str, Grant] = {}
        self._first_demands: dict[str, Demand] = {}

    def start_jobs(self) -> None:
        """Make a decision, and start the jobs whose nodes are idle."""
        for remaining_count in reversed(range(_MAX_DECISIONS_AT_ONCE)):
            demands = [self._get_demand(job) for job in self.jobs]
            self.grants = self.scheduler.schedule_jobs(demands, self.names, self.registry, self.now)
            moving = [job for job in self.jobs if self._can_move_now(job)]
            if not (moving and remaining_count):
                return
            for job in moving:
                job.move_to(self.grants[job.job_id].available, self.now)

    def advance_time(self, deadline: float) -> list[ModelledJob]:
        """Go on to the next commit that frees or takes nodes, or else to `deadline`.

        Call it after `start_jobs`. Return the jobs that have finished.
        """
        events = [(self._find_event_time(job), job) for job in self.jobs if job.nodes]
        self.now = min([deadline, *(time for time, _ in events)])
        for job in [job for time, job in events if time <= self.now]:
            nodes = self.grants[job.job_id].available
            if job.count_commits(self.now) >= job.step_count:
                job.move_to(frozenset(), self.now)
            elif nodes > job.nodes and not self._is_faster(job, len(nodes)):
                job.declined_count = len(nodes)
            else:
                job.move_to(nodes, self.now)
        finished = [job for job in self.jobs if job.step_count <= 0]
        self.jobs = [job for job in self.jobs if job.step_count > 0]
        return finished

    def _get_demand(self, job: ModelledJob) -> Demand:
        """Return the demand of `job`. It is constant, and cached, until the job's first start."""
        if job.nodes or job.start_count or job.avoided_until:
            return job.build_demand(self.now)
        if job.job_id not in self._first_demands:
            self._first_demands[job.job_id] = job.build_demand(self.now)
        return self._first_demands[job.job_id]

    def _can_move_now(self, job: ModelledJob) -> bool:
        nodes = self.grants[job.job_id].available
        return self.now < job.running_at and not job.nodes <= nodes if job.nodes else bool(nodes)

    def _find_event_time(self, job: ModelledJob) -> float:
        nodes = self.grants[job.job_id].available
        is_declined = nodes > job.nodes and len(nodes) <= job.declined_count
        is_moving = nodes != job.nodes and not is_declined
        step = job.count_commits(self.now) + 1 if is_moving else job.step_count
        return max(self.now, job.running_at + step * job.step_seconds)

    def _is_faster(self, job: ModelledJob, node_count: int) -> bool:
        gain_seconds = job.step_seconds - job.get_step_seconds(node_count)
        step_count = job.step_count - job.count_commits(self.now)
        is_worth_restart = gain_seconds * step_count > 2 * job.start_seconds
        return gain_seconds > MIN_RELATIVE_GAIN * job.step_seconds and is_worth_restart


def iterate_starts(model: QueueModel) -> Iterator[dict[str, float]]:
    """Yield, for each decision, the start times by id of the waiting jobs that it starts.

    No job is submitted meanwhile. Starts beyond `MAX_FORECAST_DECISIONS` are left out.
    """
    waiting = [job for job in model.jobs if not job.nodes]
    began_at = model.now
    for _ in range(MAX_FORECAST_DECISIONS):
        model.start_jobs()
        yield {job.job_id: job.started_at for job in waiting if job.started_at is not None}
        waiting = [job for job in waiting if job.started_at is None]
        if not waiting:
            return
        model.advance_time(model.now + max(1.0, FORECAST_RESOLUTION * (model.now - began_at)))
