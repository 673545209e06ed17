"""The state machine of one job: start, commit, recover, pause and stop."""

from collections.abc import Callable
from functools import cached_property, lru_cache

from msgspec.structs import replace

from soapstone.controller.job.commit import commit_rebuilt_step, commit_step
from soapstone.controller.job.context import JobContext
from soapstone.controller.job.faults import FaultPolicy
from soapstone.controller.job.plans import PlanSelector
from soapstone.controller.job.recovery import Obstacle, Recovery, Source
from soapstone.controller.job.run import Fault, Run, StoredStep
from soapstone.controller.membership import Member
from soapstone.controller.queue.allocation import compute_quantum
from soapstone.controller.queue.scheduler import Grant
from soapstone.controller.replication.backups import Backups
from soapstone.controller.replication.replicas import Replicas
from soapstone.controller.replication.retention import PinTimers, count_next_step_bytes
from soapstone.protocol import messages
from soapstone.protocol.api import Specification
from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.encoding import compress_value, decompress_value
from soapstone.protocol.record import FINAL_STATES, JobRecord, JobState
from soapstone.spec.cluster import Cluster
from soapstone.spec.fingerprint import compute_job_fingerprint
from soapstone.spec.job import TokenFile

# Nodes that fail together are noticed within this time, and then cost one re-plan.
# A repair for a large job takes seconds, so it is worth waiting longer for further losses.
FAULT_BATCH_SECONDS, FAULT_BATCH_SECONDS_PER_NODE = 0.05, 0.001


@lru_cache(maxsize=64)
def _intern_files(files: tuple[TokenFile, ...]) -> tuple[TokenFile, ...]:
    """Let the jobs of one corpus share its file list, which takes 5 MB for 10,000 files."""
    return files


class JobMachine:
    """Drives one job from its record, in a new generation.

    Handlers record what has happened, and `advance` does whatever has become possible. The
    coordinator calls `writer.flush` after either. `cluster` has the nodes that the job may use now.
    `moved_bytes` is the stored state that loads and copies have sent between nodes.
    """

    def __init__(
        self, context: JobContext, controller: str, get_job: Callable[[str], "JobMachine | None"]
    ) -> None:
        self.context = context
        self.writer = context.writer
        self.created_at = context.environment.get_time()
        self.cluster = Cluster(())
        self.replicas = Replicas(context, self._count_reserved_bytes)
        self.plans = PlanSelector(context)
        self.backups = Backups(context)
        self.pin_timers = PinTimers()
        self.policy = FaultPolicy(context.timeouts)
        self.run: Run | None = None
        self.grant = Grant()
        self.moved_bytes = 0
        plan = self.plans.current
        self._held_nodes = frozenset(plan.outline.nodes if plan else ())
        self.load_specification()
        self._get_job = get_job
        self._partners: dict[str, str] = {}
        self._retry_at = 0.0
        self._has_released_nodes = False
        self._has_run = False
        self._is_missing_chunks = False
        self._pause_reason: str | None = None
        self.writer.update(controller=controller)
        if self.record.state == "running":
            self._count_recovery("the controller changed")

    @property
    def record(self) -> JobRecord:
        """The record with all changes so far, confirmed or not."""
        return self.writer.desired

    @cached_property
    def job_hash(self) -> str:
        """The hash of the job's mathematics. No update changes it, and 10,000 files take 0.1 s."""
        latest = self.record.latest
        return latest.checkpoint.job_hash if latest else compute_job_fingerprint(self.job)

    @property
    def is_active(self) -> bool:
        """Whether the job should train."""
        return self.record.state not in FINAL_STATES and not self.record.is_held

    @property
    def needs_nodes(self) -> bool:
        """Whether the job could use nodes."""
        now = self.context.environment.get_time()
        is_suspended = self._has_released_nodes and now < self._retry_at
        return self.is_active and not (self._is_missing_chunks or is_suspended)

    @property
    def held_nodes(self) -> frozenset[str]:
        """The nodes that the job's workers run on, or are about to start on."""
        if self.run is not None:
            return frozenset(self.run.outline.nodes)
        return self._held_nodes if self.record.state == "starting" else frozenset()

    @property
    def quantum_seconds(self) -> float:
        """How long a run keeps its nodes against fair share."""
        plan, run = self.plans.current, self.run
        step_seconds = plan.outline.step_seconds if plan else 0.0
        return compute_quantum(run.start_seconds if run else 0.0, step_seconds)

    @property
    def is_protected(self) -> bool:
        """Whether the job's run has yet to commit a step or to complete its quantum."""
        run = self.run
        if run is None or run.running_at is None or run.step == run.start_step:
            return True
        return self.context.environment.get_time() < run.running_at + self.quantum_seconds

    def accept_grant(self, grant: Grant, cluster: Cluster) -> None:
        """Take the queue's decision. `cluster` describes `grant.available`."""
        self._held_nodes = grant.available or self.held_nodes & grant.nodes
        self.grant, self.cluster = grant, cluster

    def load_specification(self) -> None:
        """Read the specification that the record refers to."""
        blob = self.writer.blobs[self.record.specification_id]
        specification = decompress_value(blob, Specification)
        job = specification.job
        self.job = replace(job, data=replace(job.data, files=_intern_files(job.data.files)))
        self.specification = replace(specification, job=self.job)
        self.plans.max_unfit_count = 0

    def advance(self) -> None:
        """Apply timeouts, and start whatever can start."""
        context = self.context
        now = context.environment.get_time()
        self.writer.update(pins=self.pin_timers.remove_expired_pins(self.record.pins, now))
        if self.run is not None:
            self._supervise_run(self.run)
        is_overdue = not context.membership.is_awaiting_return()
        self.replicas.advance(may_repair=self.run.is_running if self.run else is_overdue)
        if self.replicas.is_verified:
            self.backups.advance(self.job, self.replicas.survey)
        if self.run is None and self.is_active and now >= self._retry_at:
            self._try_start()

    def handle_message(self, name: str, message: messages.ToController) -> None:
        """Process a message about this job from node `name`."""
        if isinstance(message, messages.WorkerLoaded | messages.CopyFinished):
            self.moved_bytes += message.moved_bytes
        match message:
            case messages.Inventory():
                self._handle_inventory(name, message)
            case messages.CopyFinished():
                self.replicas.repair.handle_copy_finished(name, message)
                self.backups.handle_copy_finished(message)
            case messages.ChunksLost():
                self._handle_loss(name, message.holding)
            case _ if self.run is not None and isinstance(message, messages.FromWorker):
                if (step := self.run.handle_message(name, message)) is not None:
                    self._handle_stored_step(self.run, step)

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
        run, record = self.run, self.writer.confirmed
        if run is not None and record is not None and run.is_awaiting_commit(record):
            run.release_step()

    def restart(self, state: JobState, reason: str | None, floor: int = 0) -> None:
        """Kill the workers, and enter `state` in a generation above the current one and `floor`."""
        if self.run is not None:
            self._record_peak_memory(self.run)
            self.run.stop(is_restarting=state == "starting")
            self.run = None
        self.replicas.raise_generation(floor)
        self.writer.update(state=state, reason=reason)
        self._retry_at = 0.0
        self._is_missing_chunks, self._pause_reason = False, None

    def _try_start(self) -> None:
        membership = self.context.membership
        is_recovering = self.record.state == "starting"
        if not membership.has_started() or not (is_recovering or membership.is_settled()):
            return
        source = self._find_source()
        if isinstance(source, Obstacle):
            self._show_state(source.state, source.reason)
            return
        if self._is_missing_chunks and (source is None or source.is_available):
            self._is_missing_chunks = False  # The next call has nodes allocated again.
            return
        outcome = Recovery(
            self.context,
            self.job,
            self.replicas,
            source,
            self._partners,
            self.cluster,
            Obstacle("starting" if self.held_nodes else "queued", self.grant.reason),
            lambda: self.plans.find_plan(self.cluster, is_urgent=self._has_run),
        ).try_start()
        if isinstance(outcome, Obstacle):
            self._is_missing_chunks = outcome.is_missing_chunks
            self._has_run &= outcome.state != "queued"
            self._show_state(outcome.state, outcome.reason)
            self.writer.update(is_input_error=outcome.is_input_error)
        elif outcome is not None:
            self.run, start = outcome
            self.run.start(compress_value(self.job), start)
            self._has_run, self._partners = True, self.run.partners
            suffix = f"; {self.policy.warning}" if self.policy.warning else ""
            self._show_state("starting", f"loading step {start.step}{suffix}")

    def _count_reserved_bytes(self, target: Member) -> int:
        """Copies are deleted only after a commit, so they must leave disk space for the step."""
        plan = self.plans.current
        if plan is None or self.record.state == "finished":
            return 0
        members = self.context.membership.members.values()
        nodes = [member.node for member in members if member.disk_name == target.disk_name]
        return count_next_step_bytes(self.job, plan.outline, nodes)

    def _find_source(self) -> Source | Obstacle | None:
        record, survey = self.record, self.replicas.survey
        if record.latest is not None and not record.is_rebuilding:
            return Source(survey, record.latest)
        for stored in record.list_checkpoints():
            is_possible = not survey.is_complete or survey.is_available(stored.checkpoint)
            if stored.step < record.step and is_possible:
                return Source(survey, stored)
        if record.origin is None:
            return None
        parent = self._get_job(record.origin.job_id)
        for stored in parent.record.list_checkpoints() if parent else ():
            if parent is not None and stored.step == record.start_step:
                return Source(parent.replicas.survey, stored)
        reason = f"step {record.start_step} of job {record.origin.job_id} is no longer stored"
        return Obstacle("failed", reason)

    def _show_state(self, state: JobState, reason: str | None) -> None:
        """Record a state. A job that a fault has paused stays paused until it commits."""
        if self._pause_reason is not None and state in ("starting", "running"):
            state, reason = "paused", self._pause_reason
        self.writer.update(state=state, reason=reason)

    def _supervise_run(self, run: Run) -> None:
        if run.is_awaiting_commit(self.record):  # Other writes, such as pins, are no progress.
            run.note_progress()
        fault = run.find_fault(self.policy.get_silence_seconds(), self.policy.get_stall_seconds())
        if fault is not None:
            self._handle_fault(fault)
        elif (name := run.find_failed_store()) is not None:
            problem = self.context.membership.get_problem(name)
            self._handle_fault(Fault("store", f"node {name}: {problem}"))
        elif self._must_release(run) and not (run.is_running and self._has_sound_nodes(run)):
            self._release_nodes()
        elif run.is_running:
            self._show_state("running", self.policy.warning)
            if not self._must_release(run):
                self.plans.observe_progress(run, self.cluster, self.specification.planning)
                self.plans.search_in_background(
                    self.cluster, self.specification.planning.is_searching
                )

    def _must_release(self, run: Run) -> bool:
        """Return whether the queue has reassigned, or an operator drained, a node of `run`."""
        drained = self.context.membership.drained - run.drained_at_start
        return not (
            self.grant.nodes.issuperset(run.outline.nodes) and drained.isdisjoint(run.nodes)
        )

    def _has_sound_nodes(self, run: Run) -> bool:
        """Return whether `run` can be expected to reach its next commit."""
        return not any(map(self.context.membership.get_problem, run.outline.nodes))

    def _release_nodes(self) -> None:
        if self._held_nodes:
            self.restart("starting", "its nodes were reassigned")
        else:
            self.restart("queued", self.grant.reason)

    def _handle_fault(self, fault: Fault) -> None:
        reaction = self.policy.choose_reaction(fault, self.record.step + 1)
        if reaction.stop_reason is not None:
            self.restart("failed", reaction.stop_reason)
            self.writer.update(is_input_error=fault.kind == "input")
            return
        for name in reaction.excluded:
            self.context.membership.exclude(name, fault.reason)
        self._has_released_nodes = reaction.releases_nodes
        if reaction.pause_reason is not None:
            self.restart("paused", reaction.pause_reason)
            self._pause_reason = reaction.pause_reason
        else:
            self._count_recovery(fault.reason)
            self.restart("starting", self.record.reason)
        batch_seconds = FAULT_BATCH_SECONDS_PER_NODE * len(self.cluster.nodes)
        delay_seconds = max(reaction.delay_seconds, FAULT_BATCH_SECONDS, batch_seconds)
        self._retry_at = self.context.environment.get_time() + delay_seconds

    def _count_recovery(self, reason: str) -> None:
        """Enter recovery. Faults during a recovery do not count as further ones."""
        was_running = self.run.is_running if self.run else self.record.state == "running"
        count = self.record.recovery_count + was_running
        self.writer.update(state="starting", reason=f"recovering: {reason}", recovery_count=count)

    def _handle_inventory(self, name: str, inventory: messages.Inventory) -> None:
        replicas, confirmed = self.replicas, inventory.confirmed
        if not replicas.survey.handle_inventory(name, inventory):
            return
        if confirmed is not None and confirmed.job_hash != self.job_hash:
            if self.record.state != "failed":
                self.restart("failed", f"node {name} stores a different job under this job's id")
        elif replicas.is_behind(inventory):
            replicas.adopt_checkpoint(confirmed)
            state, reason = self.record.state, self.record.reason
            if self.record.step == self.record.last_step and not self.record.is_rebuilding:
                state, reason = "finished", None
            elif self.is_active:
                state, reason = "starting", f"catching up with the store of node {name}"
            self.restart(state, reason, floor=inventory.store_generation)

    def _handle_loss(self, name: str, holding: messages.Holding) -> None:
        self.replicas.survey.remove_holding(name, holding)
        run = self.run
        if run is not None and holding.key > StateKey(self.record.step, run.generation):
            run.report_fault(Fault("store", f"node {name} lost step {holding.key.step}", (name,)))

    def _handle_stored_step(self, run: Run, step: StoredStep) -> None:
        latest = self.record.latest
        self.policy.reset()
        self.plans.observe_step(run, step, self.cluster, self.specification.planning)
        if latest is None or step.metrics.step > latest.step:
            commit_step(self.context, self.job, self.job_hash, run, step)
        elif step.metrics.step < latest.step:
            self.replicas.send_retain(is_repeat=True)
            run.release_step()
            return
        elif step.digest == latest.checkpoint.row.digest:
            commit_rebuilt_step(self.context, latest, run)
        else:
            expected = latest.checkpoint.row.digest
            self.restart(
                "failed", f"the rebuilt step has digest {step.digest}, expected {expected}"
            )
            return
        key = StateKey(step.metrics.step, run.generation)
        self.replicas.survey.add_step(key, run.holdings, run.placement)
        self._continue_after_commit(run)

    def _continue_after_commit(self, run: Run) -> None:
        self._pause_reason = None
        self._show_state("running", None)
        self._record_peak_memory(run)
        step_count = self.record.last_step - self.record.step
        limit_seconds = self.job.resources.time_limit_seconds
        if step_count == 0:
            self.restart("finished", None)
        elif limit_seconds is not None and self.record.used_seconds >= limit_seconds:
            self.restart("cancelled", f"the time limit of {limit_seconds:g} s was reached")
        elif self._must_release(run):
            self._release_nodes()
        elif self.plans.switch_to_candidate(
            self.cluster,
            step_count,
            2 * run.start_seconds,
            self.specification.planning.is_searching,
        ):
            self.restart("starting", "switching to a faster plan")

    def _record_peak_memory(self, run: Run) -> None:
        peak_memory_bytes = max(self.record.peak_memory_bytes, run.peak_memory_bytes)
        self.writer.update(peak_memory_bytes=peak_memory_bytes)
