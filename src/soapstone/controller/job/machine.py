"""The state machine of one job: its phases, and one step function for each."""

import logging
from collections.abc import Callable, Collection, Iterator, Set
from contextlib import contextmanager
from typing import assert_never

from soapstone.controller.backups.dispatch import Backups
from soapstone.controller.job.adoption import Adoption, may_adopt_run, may_inherit_workers
from soapstone.controller.job.commit import Committer, find_end
from soapstone.controller.job.disk_space import DiskSpace
from soapstone.controller.job.execution import Execution
from soapstone.controller.job.fault_kinds import Fault
from soapstone.controller.job.faults import FaultPolicy
from soapstone.controller.job.kept_workers import KeptWorkers
from soapstone.controller.job.parent import ParentJob, StoredJob
from soapstone.controller.job.phases import JobPhase, Restart, get_initial_phase
from soapstone.controller.job.plans import PlanSelector
from soapstone.controller.job.queue_view import QueueView
from soapstone.controller.job.recomputation import Recomputer
from soapstone.controller.job.recovery import BlockedReason, Source
from soapstone.controller.job.run import Run, StoredStep
from soapstone.controller.job.slow_nodes import SlowNodePolicy
from soapstone.controller.job.sources import SourceSelector
from soapstone.controller.job.startup import Startup
from soapstone.controller.job.supervision import (
    MoveSelector,
    can_reach_commit,
    detect_fault,
    find_preemption,
)
from soapstone.controller.job.suspect_steps import start_due_verification
from soapstone.controller.job_context import JobContext
from soapstone.controller.nodes.membership import Member
from soapstone.controller.records.participation import Participation
from soapstone.controller.records.specification import SpecificationCache
from soapstone.controller.replication.replicas import Replicas
from soapstone.controller.replication.retention import (
    PinTimers,
    apply_keep_latest,
    count_next_step_bytes,
    find_backup_pin,
)
from soapstone.controller.replication.step_handover import HandoverState
from soapstone.protocol import messages
from soapstone.protocol.api import Specification
from soapstone.protocol.checkpoint import Placement, StateKey
from soapstone.protocol.record import FINAL_STATES, JobRecord, JobState
from soapstone.spec.job import Job

logger = logging.getLogger(__name__)

MAX_ERROR_LENGTH = 300
# Nodes that fail together are noticed within this time, and then cost one re-plan.
FAULT_BATCH_SECONDS = 0.05
# A repair for a large job takes seconds, so it is worth waiting longer for further losses.
FAULT_BATCH_SECONDS_PER_NODE = 0.001


class JobMachine:
    """Drives one job from its record.

    Handlers record what has happened, and `advance` runs the step function of the `phase`. The
    coordinator calls `writer.flush` after either. Each component gets the state and the
    components that it uses, and asks for a transition by returning a `Restart`. `moved_bytes` is
    the stored state that loads and copies have sent between nodes.

    An ended job keeps its generation: constructing its machine changes no field of the record
    and decodes no blob. So does a running job, if its `adoption` succeeds, which ends with the
    first commit. Any other job begins a new generation.
    """

    def __init__(
        self,
        context: JobContext,
        controller: str,
        get_job: Callable[[str], StoredJob | None],
    ) -> None:
        self.context = context
        self.writer = context.writer
        self.created_at = context.environment.get_time()
        self._execution = Execution(get_initial_phase(self.record))
        self.moved_bytes = 0
        self.replicas = Replicas(context, self._count_reserved_bytes)
        self.plans = PlanSelector(context)
        self.space = DiskSpace(context, self.replicas, self.plans)
        self.backups = Backups(context)
        self.pin_timers = PinTimers()
        self.policy = FaultPolicy(context)
        self.participation = Participation(self.writer)
        self.specifications = SpecificationCache(context.environment, self.writer)
        self.parent = ParentJob(self.writer, get_job)
        self.recomputer = Recomputer(
            context,
            self._execution,
            self.replicas,
            self.plans,
            self.participation,
            self.pin_timers,
            self.parent,
        )
        self.sources = SourceSelector(self.writer, self.replicas, self.recomputer, self.parent)
        self.queue_view = QueueView(
            context,
            self._execution,
            self.specifications,
            self.plans,
            self.policy.avoidance,
            self.recomputer,
        )
        self._startup = Startup(
            context,
            self.specifications,
            self.replicas,
            self.space,
            self.plans,
            self.policy,
            self.queue_view,
        )
        self._committer = Committer(
            context,
            self.specifications,
            self.replicas,
            self.space,
            self.plans,
            self.backups,
            self.participation,
        )
        self._moves = MoveSelector(
            context.membership,
            self.specifications,
            self.plans,
            self.policy.avoidance,
            self.queue_view,
            self._startup.partners,
        )
        self._slow_nodes = SlowNodePolicy(
            context, self.specifications, self.policy.avoidance, self.queue_view, self.plans
        )
        self._controller = controller
        self._retry_at = 0.0
        self._stored_step: StoredStep | None = None
        self._lost_copy: Fault | None = None  # Of the run's uncommitted step.
        self._logged_error: str | None = None
        self._kept_workers = KeptWorkers(context, is_inherited=may_inherit_workers(context))
        if may_adopt_run(context):
            self._execution.phase = JobPhase.ADOPTING
        elif self.record.state == "running":
            self._abandon_previous_run()
        elif self.phase is not JobPhase.ENDED:
            self._begin_generation()
        if self.is_active:
            with self.isolate_errors():
                self._take_over()

    @property
    def record(self) -> JobRecord:
        """The record with all changes so far, confirmed or not."""
        return self.writer.desired

    @property
    def specification(self) -> Specification:
        """The specification that the record refers to. It needs the list of token files."""
        return self.specifications.get_specification()

    @property
    def job(self) -> Job:
        """The job of the `specification`."""
        return self.specification.job

    @property
    def settings(self) -> Job:
        """The `job`, whose `data.files` may be empty. It is available without the file list."""
        return self.specifications.get_settings().job

    @property
    def job_hash(self) -> str:
        """The job's fingerprint."""
        return self.specifications.get_fingerprint()

    @property
    def is_active(self) -> bool:
        """Whether the job should train."""
        return self._execution.is_active

    @property
    def phase(self) -> JobPhase:
        """What the machine is doing."""
        return self._execution.phase

    @property
    def run(self) -> Run | None:
        """The started workers, in the phases `LOADING` and `RUNNING`."""
        return self._execution.run

    @property
    def adoption(self) -> Adoption | None:
        """The takeover of the previous controller's workers, until their first commit."""
        return self._execution.adoption

    def advance(self) -> None:
        """Apply timeouts, and start whatever can start."""
        self._kept_workers.advance()
        if self.specifications.unread_segments and self._needs_file_list():
            self.specifications.load_file_list()
            return
        self.plans.growth.record_offer(self.queue_view.cluster, self.context.environment.get_time())
        if self.run is not None:
            self._step_phase()
        links = self.context.membership.failed_links.links
        if self.is_active and (links or self.policy.avoidance.unlinked_names):
            self._avoid_failed_links()
        self._maintain_stored_steps()
        if self.replicas.is_surveyed:
            if self.record.is_recomputing:
                self.apply_restart(self.recomputer.advance(bool(self.queue_view.grant.nodes)))
            self.apply_restart(
                start_due_verification(self.writer, self.sources, self.recomputer, self.is_active)
            )
        if self.run is None:
            self._step_phase()

    def handle_message(self, name: str, message: messages.ToController) -> None:
        """Process a message about this job from node `name`."""
        if isinstance(message, messages.WorkerLoaded | messages.CopyFinished):
            self.moved_bytes += message.moved_bytes
        match message:
            case messages.Inventory():
                self._handle_inventory(name, message)
            case messages.CopyFinished():
                self.replicas.handle_report(name, message)
                self.backups.handle_copy_finished(message)
            case messages.ChunksFound() | messages.ChunksDiscarded():
                self.replicas.handle_report(name, message)
            case messages.ReadSpecification() if self.run is not None:
                self.run.send_piece(name, message)
            case messages.ChunksLost():
                self._handle_loss(name, message)
            case messages.WorkerFailed() if self._kept_workers.are_doubted_by(message):
                self._discard_inherited_work()
            case _ if self.run is not None and isinstance(message, messages.FromWorker):
                self._handle_worker_message(self.run, name, message)
            case _ if self.adoption is not None and isinstance(message, messages.FromWorker):
                self.adoption.add_report(name, message)

    def may_inherit_worker(self, worker: messages.RunningWorker) -> bool:
        """Return whether the job has a use for a `worker` that has outlived its session."""
        return self._kept_workers.may_inherit(worker)

    def inherit_worker(self, name: str, worker: messages.RunningWorker) -> None:
        """Adopt the `worker` of the new member `name`, or keep its work for the next generation."""
        self._kept_workers.add_worker(name, worker)
        if self.adoption is None:
            self._keep_inherited_work([name])
        elif not self.adoption.is_expected(name, worker):
            self._abandon_previous_run()

    def handle_disconnect(self, name: str) -> None:
        """Recover if the job was using node `name`."""
        self.replicas.forget_node(name)
        self.backups.forget_node(name)
        if self.run is not None and name in self.run.nodes:
            self._handle_fault(Fault("disconnect", f"node {name} disconnected"))

    def handle_written(self) -> None:
        """Act on the record that the metadata store has just confirmed."""
        self.writer.confirm()
        self.replicas.send_retain()
        record = self.writer.confirmed
        if self.run is not None and record is not None and self.run.is_awaiting_commit(record):
            self.run.release_step()

    def handle_file_list(self, file_list: bytes) -> None:
        """Take the job's list of token files. An active job fails if the metadata has lost it."""
        self.specifications.handle_file_list(file_list)
        if self.is_active:
            self.specifications.get_specification()

    def restart(
        self,
        state: JobState,
        reason: str | None,
        floor: int = 0,
        kept_nodes: Set[str] = frozenset(),
    ) -> None:
        """Kill the workers, and enter `state` in a generation above the current one and `floor`.

        The workers of `kept_nodes` keep their processes and finished work for a new start.
        The next phase follows from `state` and the record's `is_held`. A job that stops also ends
        a recomputation that it does not need.
        """
        if (state in FINAL_STATES or self.record.is_held) and self.recomputer.is_optional:
            restart = self.recomputer.interrupt(state, reason)
            self.restart(restart.state, restart.reason, floor)
            return
        if state == "cancelled" and self.recomputer.may_fail_alone:  # No step is left to cancel.
            self.writer.update(is_held=False)
            self.apply_restart(self.recomputer.finish(reason))
            return
        self._stored_step = None
        self._lost_copy = None
        self.plans.has_kept_workers = bool(kept_nodes)
        self._startup.kept_seconds = None
        self._kept_workers = KeptWorkers(self.context, kept_nodes)
        if self.run is not None:
            self.run.stop(state == "starting", kept_nodes)
            self._execution.run = None
        elif self.adoption is not None:
            self.adoption.stop_workers(state == "starting", kept_nodes)
        self._begin_generation(floor)
        self.writer.update(state=state, reason=reason)
        self.policy.pause_reason = None
        self._execution.phase = get_initial_phase(self.record)
        if not self.is_active:
            self.policy.forget_silences()
            self.context.disks.forget_job(self.record.job_id)
            self.plans.cancel_requests()

    def apply_restart(self, restart: Restart | None) -> None:
        """Call `restart` with the arguments that a component has asked for, if any."""
        if restart is not None:
            kept_nodes = self.run.nodes if self.run and restart.keeps_workers else set()
            self.restart(restart.state, restart.reason, restart.floor, kept_nodes)

    def fail(self, reason: str, is_input_error: bool = False) -> None:
        """Fail the job, or only its recomputation if the job does not need that."""
        if self.recomputer.may_fail_alone:
            self.apply_restart(self.recomputer.finish(reason))
        else:
            self.restart("failed", reason)
            self.writer.update(is_input_error=is_input_error)

    @contextmanager
    def isolate_errors(self) -> Iterator[None]:
        """Fail this job if the body raises. It keeps its stored steps, and can be resumed."""
        try:
            yield
        except Exception as error:
            reason = f"the controller cannot handle this job: {error!a}"[:MAX_ERROR_LENGTH]
            if reason != self._logged_error:
                logger.exception("job %s: %s", self.record.job_id, reason)
                self._logged_error = reason
            self.plans.cancel_requests()
            self.recomputer.digests.cancel_request()
            if self.is_active:
                self.fail(reason)

    def forget_faults(self) -> None:
        """Reset the job's fault counts and avoided nodes, because a user has asked for a retry."""
        self.policy.reset()
        self.policy.avoidance.clear()
        self.plans.forget_failure()

    def show_state(self, state: JobState, reason: str | None) -> None:
        """Write `state` and `reason` to the record, unless a fault keeps the job paused.

        Such a pause ends with the next commit.
        """
        if self.policy.pause_reason is not None and state in ("starting", "running"):
            self.writer.update(state="paused", reason=self.policy.pause_reason)
        else:
            self.writer.update(state=state, reason=reason)

    def _take_over(self) -> None:
        self.specifications.get_settings()  # The queue reads them outside of this job's events.
        self.queue_view.assign_planned_nodes()
        if self.phase is JobPhase.ADOPTING and self.plans.current is not None:
            self._execution.adoption = Adoption(self.context, self.plans.current.outline)
            self.writer.update(controller=self._controller)

    def _avoid_failed_links(self) -> None:
        placement: Placement = ()
        if self.run is not None and self.run.is_running:
            placement = self.run.placement
        elif isinstance(source := self.sources.find_source(), Source):
            if not source.survey.is_complete:
                return  # A holder that has yet to answer would seem to be out of reach.
            placement = source.survey.get_placement(source.stored.checkpoint)
        resources, sizing = self.settings.resources, self.record.sizing
        self.policy.avoidance.update_unlinked(
            placement,
            self.queue_view.held_nodes,
            max(resources.min_nodes or 1, sizing.min_nodes if sizing else 1),
            lambda nodes: self.plans.unfit_sets.has_candidate(nodes, resources.max_nodes),
        )

    def _needs_file_list(self) -> bool:
        """Return whether the job is to be planned, backed up or continued, or needs its hash.

        Before the first commit, the hash to compare with the stores' is computed from the files.
        """
        record = self.record
        if self.queue_view.cluster.nodes or find_backup_pin(record.pins) or self.context.is_sealed:
            return True
        members = self.context.membership.members.values()
        return record.latest is None and any(record.job_id in item.job_ids for item in members)

    def _abandon_previous_run(self) -> None:
        self.context.record_event("fault", "the controller changed")
        self._count_recovery("the controller changed")
        kept_workers = self._kept_workers
        self.restart("starting", self.record.reason, kept_nodes=kept_workers.names)
        self._kept_workers = kept_workers  # Further nodes may join.
        self._keep_inherited_work(kept_workers.names)

    def _keep_inherited_work(self, names: Collection[str]) -> None:
        if names and (plan := self.plans.current) is not None:
            self._kept_workers.renew_workers(names)
            self.plans.has_kept_workers = True
            seconds = self.context.environment.get_time() - self._kept_workers.step_started_at
            self._startup.inherit_work(min(seconds, plan.outline.step_seconds))

    def _discard_inherited_work(self) -> None:
        self._kept_workers = KeptWorkers(self.context)
        if self.adoption is not None:
            self._abandon_previous_run()
        else:
            self.restart(self.record.state, self.record.reason)

    def _step_phase(self) -> None:
        match self.phase:
            case JobPhase.ADOPTING:
                self._step_adopting()
            case JobPhase.PREPARING:
                self._step_preparing()
            case JobPhase.LOADING:
                self._step_loading()
            case JobPhase.RUNNING:
                self._step_running()
            case JobPhase.BACKING_OFF:
                self._step_backing_off()
            case JobPhase.SUSPENDED:
                self._step_suspended()
            case JobPhase.AWAITING_CHUNKS:
                self._step_awaiting_chunks()
            case JobPhase.HELD | JobPhase.ENDED:
                pass
            case _:
                assert_never(self.phase)

    def _step_adopting(self) -> None:
        assert self.adoption is not None
        if self.adoption.has_failed():
            self._abandon_previous_run()
        elif (run := self.adoption.try_adopt()) is not None:
            self._execution.run = run
            self._kept_workers = KeptWorkers(self.context)
            self._execution.phase = JobPhase.RUNNING
            self._startup.continue_run(run)
            for name, report in self.adoption.reports:
                self.handle_message(name, report)

    def _step_preparing(self) -> None:
        membership = self.context.membership
        is_recovering = self.record.state == "starting"
        if not membership.has_started() or not (is_recovering or membership.is_settled()):
            return
        if not membership.may_start_workers or self.recomputer.is_awaiting_backup:
            return
        if self.context.is_sealed and not self.record.is_recomputing:
            return
        if membership.pause_reason is not None:
            self.show_state("paused", membership.pause_reason)
            return
        if self.replicas.conflict is not None:
            self.show_state("paused", self.replicas.conflict)
            return
        source = self.sources.find_source()
        if isinstance(source, BlockedReason) and not self.replicas.is_surveyed:
            return
        if isinstance(source, BlockedReason) and self.record.is_recomputing:
            self.apply_restart(self.recomputer.finish(source.reason))
            return
        if isinstance(source, BlockedReason):
            self._record_blocked_state(source)
            return
        backup = None if source else self.recomputer.get_backup()
        outcome = self._startup.start_run(source, backup)
        if isinstance(outcome, BlockedReason):
            self._record_blocked_state(outcome)
        elif outcome is not None:
            self._execution.run = outcome
            self._kept_workers = KeptWorkers(self.context)
            self._execution.phase = JobPhase.LOADING
            suffix = f"; {self.policy.warning}" if self.policy.warning else ""
            self.show_state("starting", f"loading step {outcome.start_step}{suffix}")

    def _step_loading(self) -> None:
        self._supervise_run()

    def _step_running(self) -> None:
        self._supervise_run()
        self._handle_stored_step()
        if self.run is None:
            return
        activity = self.recomputer.describe() if self.record.is_recomputing else None
        self.show_state("running", self.policy.warning or activity or self.run.describe_overflow())
        if find_preemption(self.run, self.queue_view, self.context.membership) is None:
            self.plans.search_in_background(self.run, self.specification.planning.is_searching)

    def _step_backing_off(self) -> None:
        if self.context.environment.get_time() >= self._retry_at:
            self._execution.phase = JobPhase.PREPARING
            self._step_preparing()

    def _step_suspended(self) -> None:
        if self.context.environment.get_time() >= self._retry_at:
            self._execution.phase = (
                JobPhase.PREPARING
            )  # The queue grants nodes before the next step.

    def _step_awaiting_chunks(self) -> None:
        if not self.context.membership.is_settled():
            return
        source = self.sources.find_source()
        is_ending = self.sources.must_end_recomputation()
        if not isinstance(source, Source) or source.is_available or is_ending:
            self._execution.phase = (
                JobPhase.PREPARING
            )  # The queue grants nodes before the next step.
        elif source.survey.is_complete:
            self.show_state("paused", source.survey.describe_missing(source.stored))
        elif (reason := source.describe_returned_holders()) is not None:
            self.show_state("paused", reason)

    def _maintain_stored_steps(self) -> None:
        now = self.context.environment.get_time()
        self.writer.update(pins=self.pin_timers.remove_expired_pins(self.record.pins, now))
        is_overdue = self.adoption is None and not self.context.membership.is_awaiting_return()
        if self.run is None or self.run.is_running:
            self.replicas.advance(may_repair=self.run is not None or is_overdue)
        else:  # Kept workers may compute for most of a step before they load.
            self.replicas.advance(self._startup.kept_seconds is not None, is_loading=True)
        if self.replicas.is_surveyed and (find_backup_pin(self.record.pins) or self.backups.error):
            self.backups.advance(self.job, self.replicas.survey)
        self._release_surplus_steps()

    def _release_surplus_steps(self) -> None:
        """Complete an update of `keep_latest` that has spared steps for a possible `rebuild`."""
        record = self.record
        survey = self.replicas.survey
        if not (record.pins and record.latest) or record.is_recomputing or self.context.is_sealed:
            return
        if survey.has_all_answers and survey.is_available(record.latest.checkpoint):
            pins = apply_keep_latest(self.settings, record, survey.get_availability)
            self.writer.update(pins=pins)

    def _begin_generation(self, floor: int = 0) -> None:
        self._execution.adoption = None
        self.replicas.raise_generation(floor)
        self.writer.update(controller=self._controller)

    def _record_blocked_state(self, blocked: BlockedReason) -> None:
        gives_up = blocked.is_missing_chunks and self.sources.must_end_recomputation()
        if blocked.state == "failed" or gives_up:
            if self.replicas.is_surveyed:
                self.fail(blocked.reason, blocked.is_input_error)
            return
        is_pausing = blocked.state == "paused" and self.record.state != "paused"
        if is_pausing and self.context.membership.is_awaiting_handover():
            return
        self.show_state(blocked.state, blocked.reason)
        if blocked.is_missing_chunks:
            self._execution.phase = JobPhase.AWAITING_CHUNKS

    def _handle_inventory(self, name: str, inventory: messages.Inventory) -> None:
        """Count the copies of node `name`, and stop if its store is ahead of the record."""
        replicas = self.replicas
        if not replicas.survey.handle_inventory(name, inventory):
            return
        confirmed = inventory.confirmed
        if confirmed is not None and confirmed.job_hash != self.job_hash:
            if self.record.state != "failed":
                self.restart("failed", f"node {name} stores a different job under this job's id")
            return
        has_new_conflict = replicas.detect_conflict(name, confirmed)
        if has_new_conflict or inventory.store_generation > replicas.survey.generation:
            state = "starting" if self.record.state == "running" else self.record.state
            self.restart(state, self.record.reason, inventory.store_generation)

    def _handle_loss(self, name: str, loss: messages.ChunksLost) -> None:
        """Stop counting a copy, and end a run whose uncommitted step it belongs to."""
        key = loss.holding.key
        if loss.has_failed_replay:
            self.replicas.survey.failed_replays.add(key)
        self.replicas.survey.remove_holding(name, loss.holding)
        run = self.run
        if run is None or run.is_awaiting_commit(self.record):
            return
        if key.generation == run.generation and key.step > run.step:
            self._lost_copy = Fault("store", f"node {name} lost step {key.step}", (name,))
            run.report_fault(self._lost_copy)

    def _handle_worker_message(self, run: Run, name: str, message: messages.FromWorker) -> None:
        step = run.handle_message(name, message)
        if run.is_running:
            self._execution.phase = JobPhase.RUNNING
        if step is not None:
            self._stored_step = step
            self._handle_stored_step()

    def _handle_stored_step(self) -> None:
        """Commit the stored step. A recomputed one waits for the committed digest."""
        run = self.run
        if run is None:
            return
        if self._lost_copy is not None:  # The workers' reports may be older than the loss.
            if self._stored_step is not None:
                self._handle_fault(self._lost_copy)
            return
        recomputer = self.recomputer
        if recomputer.is_repeating(run) and not recomputer.digests.prepare_step(run.step + 1):
            return
        if any(name in run.outline.nodes for name in self.context.membership.quarantines):
            return  # The node's suspect steps end with the last commit.
        step = self._stored_step
        if step is not None and not self._hand_over_step(run):
            return
        if step is not None and self.adoption is not None:
            step = self.adoption.verify_step(run, step, self.replicas.survey)
        if step is not None:
            self._stored_step = None
            self._execution.adoption = None
            self.apply_restart(self._complete_step(run, step))

    def _hand_over_step(self, run: Run) -> bool:
        """Return whether staying hosts have the stored step, and restart if they cannot get it."""
        state = self.replicas.handover.advance(
            StateKey(run.step + 1, run.generation), run.placement
        )
        run.note_progress()
        if state is HandoverState.FAILED:
            self.restart("starting", "the holders of its step are shutting down")
        return state is HandoverState.DONE

    def _complete_step(self, run: Run, step: StoredStep) -> Restart | None:
        """Commit `step`, or compare a recomputed one. Return the restart that is due after it."""
        self.policy.avoidance.exclude_defective_nodes(run.outline.nodes)
        self.policy.reset()
        if not step.metrics.is_skipped:
            self._slow_nodes.observe_step(run, step)
        if self.recomputer.is_repeating(run):
            step_count = self.recomputer.current.last_step - step.metrics.step
            restart = self.recomputer.handle_step(self.job, self.job_hash, run, step)
            return restart or self._moves.find_move(run, step_count)
        if self.record.is_recomputing:
            self.recomputer.finish()  # The run trains on, so it needs no restart.
        self._committer.commit_step(run, step)
        self.show_state("running", None)
        step_count = self.job.last_step - step.metrics.step
        restart = find_end(self.record, self.job) or self.space.find_restart()
        return restart or self._moves.find_move(run, step_count)

    def _supervise_run(self) -> None:
        run = self.run
        assert run is not None
        membership = self.context.membership
        if run.is_awaiting_commit(self.record):  # Other writes, such as pins, are no progress.
            run.note_progress()
        if membership.pause_reason is not None:
            self.restart("paused", membership.pause_reason)
        elif (fault := detect_fault(run, self.policy, membership)) is not None:
            self._handle_fault(fault)
        elif (preemption := find_preemption(run, self.queue_view, membership)) is not None:
            self.apply_restart(None if can_reach_commit(run, membership) else preemption)
        elif run.is_running and not self.record.is_recomputing:
            step_count = self.settings.last_step - self.record.step - 1
            self.apply_restart(self._slow_nodes.find_eviction(run, step_count))

    def _handle_fault(self, fault: Fault) -> None:
        if fault.kind != "disconnect":  # That has the event `node_lost`.
            self.context.record_event("fault", fault.reason, fault.suspects)
        if (restart := self.recomputer.handle_fault(self.run, fault)) is not None:
            self.apply_restart(restart)
            return
        step = self.recomputer.current.step if self.record.is_recomputing else self.record.step
        reaction = self.policy.add_fault(fault, step + 1, self.run.nodes if self.run else ())
        if fault.rule.keeps_workers:
            self.plans.losses.add_loss(self.context.environment.get_time())
        self.space.add_fault(fault)
        if fault.kind == "memory":
            self.plans.handle_exceeded_memory(fault.suspects)
        if reaction.stop_reason is not None:
            self.fail(reaction.stop_reason, is_input_error=fault.kind == "input")
            return
        may_give_up = self.recomputer.may_fail_alone and not self.recomputer.precedes_training
        if reaction.pause_reason and self.policy.warning and may_give_up:
            self.fail(self.policy.warning)
            return
        if reaction.pause_reason is not None:
            self.restart("paused", reaction.pause_reason)
            self.policy.pause_reason = reaction.pause_reason
        else:
            self._count_recovery(fault.reason)
            assert self.run is not None
            kept_nodes = self.policy.select_kept_workers(fault, self.run.outline.nodes)
            kept_seconds = self.run.step_seconds if kept_nodes else None
            self.restart("starting", self.record.reason, kept_nodes=kept_nodes)
            self._startup.kept_seconds = kept_seconds
        batch_seconds = FAULT_BATCH_SECONDS_PER_NODE * len(self.queue_view.cluster.nodes)
        delay_seconds = max(reaction.delay_seconds, FAULT_BATCH_SECONDS, batch_seconds)
        self._retry_at = self.context.environment.get_time() + delay_seconds
        self._execution.phase = (
            JobPhase.SUSPENDED if reaction.releases_nodes else JobPhase.BACKING_OFF
        )

    def _count_recovery(self, reason: str) -> None:
        """Enter recovery. Faults during a recovery do not count as further ones."""
        was_running = self.run.is_running if self.run else self.record.state == "running"
        count = self.record.recovery_count + was_running
        self.writer.update(state="starting", reason=f"recovering: {reason}", recovery_count=count)

    def _count_reserved_bytes(self, target: Member) -> int:
        """Return the bytes that copies must leave free on `target` for the job's next step.

        Obsolete copies are deleted only after a commit, which needs that space first.
        """
        if self.record.state == "finished" or self.plans.current is None:
            return 0
        members = self.context.membership.members.values()
        nodes = [member.node for member in members if member.disk_name == target.disk_name]
        return count_next_step_bytes(self.settings, self.plans.current.outline, nodes)
