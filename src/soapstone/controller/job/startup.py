"""Starts the workers of a job's next run."""

from msgspec.structs import replace

from soapstone.controller.job.disk_space import DiskSpace
from soapstone.controller.job.faults import FaultPolicy
from soapstone.controller.job.partners import PartnerSelector
from soapstone.controller.job.plans import PlanSelector
from soapstone.controller.job.queue_view import QueueView
from soapstone.controller.job.recovery import BlockedReason, Source, StartAttempt
from soapstone.controller.job.run import Run
from soapstone.controller.job_context import JobContext
from soapstone.controller.records.specification import SpecificationCache
from soapstone.controller.replication.replicas import Replicas
from soapstone.spec.job import InitialState


class Startup:
    """Starts runs, and remembers what one run passes on to the next.

    After a fault that leaves workers, `kept_seconds` is the time that they have spent on the step.
    """

    def __init__(
        self,
        context: JobContext,
        specifications: SpecificationCache,
        replicas: Replicas,
        space: DiskSpace,
        plans: PlanSelector,
        policy: FaultPolicy,
        queue_view: QueueView,
    ) -> None:
        self.partners = PartnerSelector(context)
        self.kept_seconds: float | None = None
        self._context = context
        self._specifications = specifications
        self._replicas = replicas
        self._space = space
        self._plans = plans
        self._policy = policy
        self._queue_view = queue_view
        self._is_urgent = False

    def start_run(
        self,
        source: Source | None,
        backup: tuple[int, InitialState] | None,
    ) -> Run | BlockedReason | None:
        """Return the started run, why none can start, or None while an answer is awaited.

        The workers load `source`, or else the step and state `backup`, or else the initial weights.
        """
        view = self._queue_view
        specification = self._specifications.get_settings()
        given_plan = specification.planning.plan
        job = specification.job
        start_step = job.start_step
        if source is None and backup is not None:
            start_step = backup[0]
            job = replace(job, initial_state=backup[1])
        outcome = StartAttempt(
            self._context,
            replace(job, start_step=start_step),  # Workers keep it, since it sets the sample order.
            self._replicas,
            self._space,
            source,
            self.partners,
            frozenset(self._policy.avoidance.list_avoided_holders()),
            view.cluster,
            BlockedReason("starting" if view.held_nodes else "queued", view.grant.reason),
            self._plans,
            lambda: self._plans.find_plan(view.cluster, self._is_urgent, given_plan),
        ).try_start()
        if isinstance(outcome, BlockedReason) and outcome.state == "queued":
            self._is_urgent = False
            if self._policy.pause_reason and self._policy.avoidance.has_idle_node():
                return BlockedReason("paused", self._policy.pause_reason)
            self._policy.pause_reason = None  # Only other jobs delay the next attempt.
        if not isinstance(outcome, tuple):
            return outcome
        run, start = outcome
        job = replace(job, data=self._specifications.get_specification().job.data)
        stores_loaded_step = backup is not None and self._ends_at_backup(start.step)
        run.start(job, start, self.kept_seconds, stores_loaded_step)
        self.continue_run(run)
        return run

    def _ends_at_backup(self, step: int) -> bool:
        """Return whether the backup of `step` is a rebuild's result, and no commit follows it."""
        record = self._context.writer.desired
        current = record.recomputation
        if current is None or current.last_step != step:
            return False
        is_stopped = current.previous or record.wrong_step or self._context.is_sealed
        return bool(is_stopped) or not step == record.step < record.last_step

    def inherit_work(self, seconds: float) -> None:
        """Start the next run as after a fault, with workers that have spent `seconds` on a step."""
        self.kept_seconds = seconds
        self._is_urgent = True

    def continue_run(self, run: Run) -> None:
        """Remember `run`, which has been started or adopted, for the next one."""
        self._is_urgent = True
        self.partners.current = run.partners
