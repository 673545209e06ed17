"""Computes a job's committed steps again, for `rebuild` and `verify`.

The job's ordinary workers do this, in ordinary runs. Each step is stored on two hosts, compared
with the history, and kept by `PROGRESS_PIN` instead of being committed. So a fault or a preemption
costs one step, and the committed step never changes. While all holders of the progress are away,
a second such pin keeps it, and the workers begin earlier. See journal/recomputation.md.
"""

from collections.abc import Collection
from typing import Literal

from msgspec.structs import replace

from soapstone.controller.backups.written_backups import has_written_backup
from soapstone.controller.job.backup_source import LOAD_FAULT_KINDS, BackupSearchSchedule
from soapstone.controller.job.commit import build_checkpoint
from soapstone.controller.job.digest_votes import Decision, DigestVotes
from soapstone.controller.job.execution import Execution
from soapstone.controller.job.fault_kinds import Fault
from soapstone.controller.job.parent import ParentJob
from soapstone.controller.job.phases import Restart
from soapstone.controller.job.plans import PlanSelector
from soapstone.controller.job.run import Run, StoredStep
from soapstone.controller.job_context import JobContext
from soapstone.controller.nodes.membership import abbreviate_list
from soapstone.controller.records.digests import CommittedDigests
from soapstone.controller.records.participation import Participation
from soapstone.controller.replication.replicas import Replicas
from soapstone.controller.replication.retention import PinTimers
from soapstone.protocol.encoding import compress_value, decompress_value
from soapstone.protocol.record import (
    FINAL_STATES,
    PROGRESS_PIN,
    InactiveState,
    JobRecord,
    JobState,
    Pin,
    Recomputation,
    StoredCheckpoint,
)
from soapstone.spec.job import InitialState, Job

VERIFIED_PREFIX = "verified-"
# Copies that end a rebuild by returning may yet prove corrupt, so its progress stays this long.
ABANDONED_PROGRESS_SECONDS = 600.0
MAX_MISMATCH_COUNT = 6


class Recomputer:
    """Advances the record's `recomputation`.

    After a recomputation has differed from the committed step, `DigestVotes` decide.
    """

    def __init__(
        self,
        context: JobContext,
        execution: Execution,
        replicas: Replicas,
        plans: PlanSelector,
        participation: Participation,
        pin_timers: PinTimers,
        parent: ParentJob,
    ) -> None:
        self.digests = CommittedDigests(context.environment, context.writer)
        self._context = context
        self._writer = context.writer
        self._execution = execution
        self._replicas = replicas
        self._plans = plans
        self._participation = participation
        self._pin_timers = pin_timers
        self._parent = parent
        self._reset_attempts()

    @property
    def current(self) -> Recomputation:
        """The recomputation of the record, which must have one."""
        recomputation = self._writer.desired.recomputation
        assert recomputation is not None
        return recomputation

    @property
    def is_optional(self) -> bool:
        """Whether a recomputation is active that the job does not need in order to continue."""
        record = self._writer.desired
        if not record.is_recomputing:
            return False
        is_needed = self.current.purpose == "rebuild" and self.current.last_step == record.step
        is_cancelled = record.visible_state == "cancelled"
        return not is_needed or is_cancelled or record.wrong_step is not None

    @property
    def may_fail_alone(self) -> bool:
        """Whether a recomputation is active whose failure keeps the job from no further step."""
        record = self._writer.desired
        return self.is_optional or (record.is_recomputing and record.step == record.last_step)

    @property
    def is_awaiting_backup(self) -> bool:
        """Whether the recomputation has no source until a search for a backup has ended."""
        return self._writer.desired.is_recomputing and self.backup_schedule.is_awaited

    @property
    def precedes_training(self) -> bool:
        """Whether the active recomputation verifies suspect steps that the job would train on."""
        return self.current.is_automatic and self.current.previous is None

    def describe(self) -> str:
        """Return the job's reason while it recomputes."""
        current = self.current
        if current.first_step > current.last_step:
            return f"continuing from the backup of step {current.last_step}"
        text = f"{current.purpose}ing steps {current.first_step} to {current.last_step}"
        return text if current.backup_error is None else f"{text}; {current.backup_error}"

    def is_repeating(self, run: Run) -> bool:
        """Return whether the next step of `run` is a committed one.

        A job that trains on from a backup of the committed step repeats none, and commits the next.
        """
        return self._writer.desired.is_recomputing and run.step < self.current.last_step

    def start(
        self,
        purpose: Literal["rebuild", "verify"],
        source_step: int,
        last_step: int,
        resumes_job: bool = False,
        is_automatic: bool = False,
        max_backup_step: int = 0,
    ) -> Restart:
        """Begin with the step after `source_step`. If `resumes_job`, the job trains afterwards.

        A backup of a step up to `max_backup_step` may replace that source.
        """
        record = self._writer.desired
        previous = self.current.previous if record.is_recomputing else None
        if record.is_recomputing and self.current.is_automatic:  # It is repeated if still needed.
            self._writer.update(is_verification_due=True)
        if not self._execution.is_active:
            previous = InactiveState(
                record.state, record.reason, record.is_held, record.is_input_error
            )
        plan = self._plans.current
        if record.participation_id is None and plan is not None:  # Only the last nodes are known.
            self._participation.add_step(record.step, plan.outline.nodes)
        recomputation = Recomputation(
            purpose=purpose,
            number=record.recomputation.number + 1 if record.recomputation else 1,
            first_step=source_step + 1,
            last_step=last_step,
            step=source_step,
            matched_step=source_step,
            previous=None if resumes_job and record.wrong_step is None else previous,
            previous_plan_id=record.plan_id if purpose == "verify" and not is_automatic else None,
            is_automatic=is_automatic,
            max_backup_step=max_backup_step,
        )
        self._writer.update(recomputation=recomputation, is_held=False, is_input_error=False)
        self._reset_attempts()
        self._pin_origin()
        return Restart("queued", self.describe())

    def store_backup(self, step: int, state: InitialState) -> None:
        """Let the workers load the backup `state` of `step`, or a later stored step."""
        self._update(backup_id=self._writer.add_blob(compress_value((step, state))))

    def record_backup_search(self, source_step: int, error: str | None) -> None:
        """Note that the workers start from `source_step`, and the `error` of a later backup."""
        self.backup_schedule.record_search(source_step, error)
        self._update(backup_error=error)
        if self.current.step < self.current.first_step:  # No step has been recomputed.
            self._update(first_step=source_step + 1, step=source_step, matched_step=source_step)

    def get_backup(self) -> tuple[int, InitialState] | None:
        """Return the arguments of `store_backup`, until the recomputation ends."""
        if not self._writer.desired.is_recomputing or self.current.backup_id is None:
            return None
        blob = self._writer.blobs[self.current.backup_id]  # A lost blob is empty.
        return decompress_value(blob, tuple[int, InitialState]) if blob else None

    def advance(self, has_grant: bool) -> Restart | None:
        """End a rebuild whose step has intact copies again, and time the wait for other nodes.

        `has_grant` says whether the queue has granted the job any node.
        """
        self._pin_origin()
        if self.current.purpose == "verify":
            self._update_wait_timeout(has_grant)
            return None
        target = self._find_target()
        if target is not None and not self._replicas.survey.is_available(target.checkpoint):
            return None
        pins = tuple(
            replace(pin, lifetime_seconds=ABANDONED_PROGRESS_SECONDS)
            for pin in self._writer.desired.pins
            if pin.name == PROGRESS_PIN
        )
        if not self._execution.is_active:  # It has stopped since the rebuild began, and stays so.
            self._update(previous=None)
        restart = self.finish()
        self._writer.update(pins=self._writer.desired.pins + pins)
        self._pin_timers.renew_pin(PROGRESS_PIN, self._context.environment.get_time())
        return restart if self._execution.is_active else None

    def handle_step(self, job: Job, job_hash: str, run: Run, step: StoredStep) -> Restart | None:
        """Compare `step` with the history, and keep it if it is equal."""
        number = step.metrics.step
        if run.stores_loaded_step:  # Nothing was recomputed, so this confirms no suspect step.
            self._restore_lost_checkpoints(
                run, build_checkpoint(self._context, job, job_hash, run, step)
            )
            return self.finish()
        expected = self.digests.get_digest(number)
        if expected is not None and (restart := self._compare_digest(run, step, expected)):
            return restart
        stored = build_checkpoint(self._context, job, job_hash, run, step)
        is_shared = any(number in self._participation.get_steps(n) for n in run.outline.nodes)
        later_pins = [
            pin
            for pin in self._writer.desired.pins
            if pin.name == PROGRESS_PIN
            and pin.lifetime_seconds is None
            and number < pin.stored.step < self.current.last_step
        ][-1:]
        # Every step from `first_step` to `step` has been recomputed, also after skipping ahead.
        first_step = self.current.first_step
        if number > self.current.step + 1:
            first_step = max(first_step, number)
        if not later_pins:  # Otherwise the steps from `number` to `first_step` may be skipped.
            first_step = min(first_step, number)
        self._update(
            first_step=first_step,
            step=number,
            matched_step=number if expected else min(self.current.matched_step, number - 1),
            has_shared_nodes=self.current.has_shared_nodes or is_shared,
        )
        self._replace_progress_pin(Pin(PROGRESS_PIN, stored), *later_pins)
        self._restore_lost_checkpoints(run, stored)
        if later_pins and self._replicas.survey.is_available(later_pins[0].stored.checkpoint):
            self._update(step=later_pins[0].stored.step)
            self._replace_progress_pin(*later_pins)
            return Restart("starting", f"the holders of step {self.current.step} have returned")
        if number < self.current.last_step:
            return None
        return self.finish() if expected else self._extend_to_next_step()

    def handle_fault(self, run: Run | None, fault: Fault) -> Restart | None:
        """Try other nodes if the workers could not load the backup, and then an earlier state."""
        if run is None or run.is_running or fault.kind not in LOAD_FAULT_KINDS:
            return None
        if (backup := self.get_backup()) is None or backup[0] != run.start_step:
            return None
        if self.backup_schedule.blame_nodes(backup[1], fault):
            names = abbreviate_list(sorted(fault.suspects))
            return Restart("queued", f"{names} did not load step {run.start_step}: {fault.reason}")
        self.backup_schedule.record_load_failure(backup[1], fault)
        error = f"the backup of step {run.start_step} did not load: {fault.reason}"
        self._update(backup_id=None, backup_error=error)
        return Restart("starting", error)

    def finish(self, error: str | None = None, is_cancelled: bool = False) -> Restart:
        """End the recomputation, and return the restart into the state that the job had before."""
        record = self._writer.desired
        previous = self.current.previous
        backup_error = self.current.backup_error
        if error and backup_error and self.current.step < self.current.first_step:
            error += f"; {backup_error}"
        if (plan_id := self.current.previous_plan_id) is not None:
            self._plans.restore_plan(plan_id)
        self._update(is_active=False, error=error, previous=None, previous_plan_id=None)
        self._update(backup_id=None)
        self._replace_progress_pin()
        self._clear_matched_steps()
        if previous is not None:
            self._writer.update(is_held=previous.is_held, is_input_error=previous.is_input_error)
            return Restart(previous.state, previous.reason)
        if record.step == record.last_step:
            return Restart("finished", None)
        if (
            self.current.is_automatic
            and not is_cancelled
            and (stop := self.stop_at_suspect_steps())
        ):
            return stop
        return Restart("queued", f"continuing after `{self.current.purpose}`")

    def stop_at_suspect_steps(self) -> Restart | None:
        """Fail a job that would train on after suspect steps that nothing will verify."""
        record = self._writer.desired
        if record.suspect_steps is None or record.is_verification_due:
            return None
        error = record.recomputation.error if record.recomputation else None
        reason = (
            "steps {} to {} may be wrong, because a node miscomputed".format(*record.suspect_steps)
            + f", and cannot be recomputed: {error or 'no earlier step is stored'}. `resume` "
            "trains on from them, and they stay suspect"
        )
        return Restart("failed", reason)

    def interrupt(self, state: JobState, reason: str | None) -> Restart:
        """End the recomputation because the job stops. One that had ended keeps its state."""
        previous = self.current.previous
        is_held = self._writer.desired.is_held
        restart = self.finish(reason or f"the job is {state}")
        if previous is not None and previous.state in FINAL_STATES:
            return restart
        self._writer.update(is_held=is_held)
        if self.current.is_automatic:
            self._writer.update(is_verification_due=True)
        return Restart(state, reason)

    def resume_afterwards(self) -> None:
        """Let the job train once the recomputation has ended, as `requeue_job` does."""
        previous = self.current.previous
        if previous is not None and previous.state != "finished":
            self._update(previous=None)
            if previous.state in FINAL_STATES:
                self._writer.update(used_seconds=0.0)

    def select_distrusted_nodes(self, usable: Collection[str], max_count: int) -> list[str]:
        """Return up to `max_count` of the `usable` nodes whose results are being checked.

        Nodes that could not load the backup count too. If the job cannot do without all nodes of
        one kind, it gives up half, which divides the work anew.
        """
        original = [] if self._has_waited else self._list_original_nodes()
        backup = self.get_backup()
        is_loading = backup is not None and self.current.step <= backup[0]
        failed = self.backup_schedule.list_failed_nodes(backup[1]) if backup and is_loading else ()
        selected: list[str] = []
        for group in (sorted(self._last_voters), self._deviating_nodes, failed, original):
            names = [name for name in group if name in usable and name not in selected]
            selected += _select_all_or_half(names, max_count - len(selected))
        return selected

    def pin_verified_step(self, max_step: int) -> str:
        """Keep the newest stored step up to the correct `max_step`, and say how to continue."""
        record = self._writer.desired
        stored = next((s for s in record.list_checkpoints() if s.step <= max_step), None)
        earlier_pin = find_verified_pin(record)  # Its verdict may have begun at a wrong step.
        self._writer.update(pins=tuple(pin for pin in record.pins if pin != earlier_pin))
        if stored is None:
            return "No earlier step is stored, so submit the job again"
        self._replace_progress_pin(Pin(f"{VERIFIED_PREFIX}{stored.step}", stored))
        return (
            f"Resume a new job from step {stored.step}: "
            f"--resume-from {record.job_id} --step {stored.step}"
        )

    def _pin_origin(self) -> None:
        """Have the parent keep the job's initial step, while the recomputation starts from it."""
        if self.current.step == self._writer.desired.start_step:
            self._parent.pin_origin()

    def _extend_to_next_step(self) -> Restart | None:
        """Extend the recomputation by one step, or end it if that step is known to be wrong.

        The history lacks the digest of the last step, so only a later one can confirm it.
        """
        step = self.current.last_step
        if step + 1 == self._writer.desired.wrong_step:
            return self.finish(f"the history has no digest of step {step} to compare with")
        self._update(last_step=step + 1)
        return None

    def _reset_attempts(self) -> None:
        self.backup_schedule = BackupSearchSchedule(self._context)
        record = self._writer.desired
        if record.is_recomputing and self.current.is_automatic and self.current.backup_id is None:
            has_backup = has_written_backup(record, self.current.max_backup_step)
            self.backup_schedule.is_awaited = has_backup and self.current.step == record.start_step
        self._votes: DigestVotes | None = None
        self._last_voters: frozenset[str] = frozenset()  # The next vote should be without them.
        self._deviating_nodes: tuple[str, ...] = ()
        self._waiting_since = self._context.environment.get_time()
        self._has_waited = False

    def _update(self, **changes: object) -> None:
        self._writer.update(recomputation=replace(self.current, **changes))

    def _clear_matched_steps(self) -> None:
        """Remove the steps that this recomputation has confirmed from the suspect ones."""
        current = self.current
        suspect_steps = self._writer.desired.suspect_steps
        if suspect_steps is None or current.matched_step < current.first_step:
            return
        first_step, last_step = suspect_steps
        if current.first_step <= first_step:
            first_step = max(first_step, current.matched_step + 1)
        elif current.matched_step >= last_step:
            last_step = min(last_step, current.first_step - 1)
        self._set_suspect_steps(first_step, last_step)

    def _set_suspect_steps(self, first_step: int, last_step: int) -> None:
        steps = (first_step, last_step) if first_step <= last_step else None
        self._writer.update(suspect_steps=steps)

    def _list_original_nodes(self) -> list[str]:
        """Return the nodes that first computed the steps that a user's `verify` repeats.

        An automatic verification has none: it distrusts only the quarantined node, which gets no
        work.
        """
        current = self.current
        if current.purpose != "verify" or current.is_automatic:
            return []
        return self._participation.list_nodes(current.first_step, current.last_step)

    def _update_wait_timeout(self, has_grant: bool) -> None:
        """Allow the original nodes again once the job has waited `exclusion_seconds` for others.

        Other jobs may hold all other nodes for weeks, while the original ones are idle.
        """
        context = self._context
        now = context.environment.get_time()
        members = context.membership.list_writable()
        idle = {m.node.name for m in members if m.heartbeat.worker is None and not m.is_draining}
        if has_grant or idle.isdisjoint(self._list_original_nodes()):
            self._waiting_since = now
        self._has_waited |= now - self._waiting_since > context.timeouts.exclusion_seconds

    def _find_target(self) -> StoredCheckpoint | None:
        checkpoints = self._writer.desired.list_checkpoints()
        return next((item for item in checkpoints if item.step == self.current.last_step), None)

    def _replace_progress_pin(self, *pins: Pin) -> None:
        names = {PROGRESS_PIN, *(pin.name for pin in pins)}
        others = (pin for pin in self._writer.desired.pins if pin.name not in names)
        self._writer.update(pins=(*others, *pins))

    def _restore_lost_checkpoints(self, run: Run, recomputed: StoredCheckpoint) -> None:
        """Point each checkpoint of the step that lacks a chunk to `run`'s `recomputed` copies."""
        survey = self._replicas.survey
        record = self._writer.desired

        def restore(stored: StoredCheckpoint) -> StoredCheckpoint:
            is_equal = stored.checkpoint.row.digest == recomputed.checkpoint.row.digest
            if not is_equal or survey.is_available(stored.checkpoint):
                return stored
            checkpoint = replace(stored.checkpoint, key=recomputed.checkpoint.key)
            return replace(recomputed, checkpoint=checkpoint)

        pins = tuple(replace(pin, stored=restore(pin.stored)) for pin in record.pins)
        self._writer.update(latest=record.latest and restore(record.latest), pins=pins)
        survey.add_step(recomputed.checkpoint.key, run.holdings, run.placement)

    def _compare_digest(self, run: Run, step: StoredStep, expected: str) -> Restart | None:
        """Return None if the recomputed `step` confirms the committed digest `expected`."""
        number = step.metrics.step
        votes = self._votes if self._votes and self._votes.step == number else None
        is_match = step.digest == expected
        if is_match and (votes is None or not self._may_confirm_itself(run, number)):
            self._last_voters = frozenset()
            return None
        original_nodes = self._participation.list_nodes(number, number)
        is_known = original_nodes and number not in self._participation.get_adopted_steps()
        votes = votes or DigestVotes(number, expected, original_nodes if is_known else None)
        self._votes = votes
        decision = votes.add_vote(step.digest, run.outline.nodes)
        self._last_voters = votes.common_nodes[step.digest]
        if not is_match:
            self._deviating_nodes = tuple(sorted(self._last_voters))
        if decision is Decision.ACCEPT:
            self._last_voters = frozenset()
            return None if is_match else self._decide_wrong(votes, step.digest)
        if decision is Decision.TIE:
            return self._declare_tie(votes)
        if len(votes.counts) > MAX_MISMATCH_COUNT:
            error = (
                f"{MAX_MISMATCH_COUNT} recomputations of step {number} differ from each other and "
                "from the committed digest, so the nodes that computed them are unreliable"
            )
            return self.finish(error)
        return Restart("queued", f"step {number} has another digest; computing it once more")

    def _may_confirm_itself(self, run: Run, step: int) -> bool:
        """Return whether a node of `run` may have repeated its share of the committed `step`.

        Fewer nodes divide the work in another way. Only a user's `verify` doubts the original ones.
        """
        if self.current.purpose != "verify" or self.current.is_automatic:
            return False
        row = self.digests.get_row(step)
        return row is None or run.outline.node_count >= row.node_count

    def _decide_wrong(self, votes: DigestVotes, digest: str) -> Restart:
        """Fail the job, unless one node explains `digest` and an absent one could replace it.

        An automatic verification has a quarantine as further evidence. The cluster of a directory
        is complete without the nodes of earlier allocations.
        """
        membership = self._context.membership
        usable_names = {node.name for node in membership.list_usable()}
        absent_names = sorted(set(membership.list_compute_names()) - usable_names)
        common_names = sorted(votes.common_nodes[digest])
        may_return = absent_names and not membership.is_complete()
        if self.current.is_automatic or not (common_names and may_return):
            return self._declare_wrong(votes.step, digest)
        return self._declare_suspect(
            votes.step,
            f"step {votes.step} has another digest with {abbreviate_list(common_names)}, which may "
            f"be defective. Repeat the command when {abbreviate_list(absent_names)} can compute, "
            "or is drained",
        )

    def _declare_tie(self, votes: DigestVotes) -> Restart:
        results = (
            f"{digest} with {abbreviate_list(sorted(votes.common_nodes[digest]))}"
            for digest, count in votes.counts.items()
            if count > 1
        )
        return self._declare_suspect(
            votes.step,
            f"step {votes.step} has the digests {' and '.join(results)}. One of these nodes is "
            "defective, and only a further node can tell which",
        )

    def _declare_suspect(self, step: int, error: str) -> Restart:
        restart = self.finish(error)
        bounds = (step, *(self._writer.desired.suspect_steps or ()))
        self._set_suspect_steps(min(bounds), max(bounds))
        return restart

    def _declare_wrong(self, step: int, digest: str) -> Restart:
        record = self._writer.desired
        matched_step = min(self.current.matched_step, step - 1)
        if record.wrong_step is not None and record.wrong_step <= matched_step + 1:
            return self.finish(f"step {step} is wrong; the first wrong one is {record.wrong_step}")
        remedy = self.pin_verified_step(matched_step)
        gap = f" (or one from {matched_step + 1} on, which the history lacks)"
        reason = (
            f"the first wrong step is step {step}{gap if matched_step < step - 1 else ''}: it was "
            f"committed with digest {self.digests.get_digest(step)}, but two recomputations gave "
            f"{digest}. {remedy}"
        )
        self.finish(reason)
        if (suspect_steps := self._writer.desired.suspect_steps) is not None:
            self._set_suspect_steps(
                suspect_steps[0], min(suspect_steps[1], self.current.first_step - 1)
            )
        self._writer.update(wrong_step=matched_step + 1, is_held=False, is_input_error=False)
        return Restart("failed", reason)


def find_verified_pin(record: JobRecord) -> Pin | None:
    """Return the pin of the last correct step before the job's `wrong_step`, or None."""
    pins = (
        pin
        for pin in record.pins
        if pin.name == f"{VERIFIED_PREFIX}{pin.stored.step}"
        and pin.stored.step < (record.wrong_step or 0)
    )
    return max(pins, key=lambda pin: pin.stored.step, default=None)


def _select_all_or_half(names: list[str], max_count: int) -> list[str]:
    return names if len(names) <= max_count else names[: min(max_count, len(names) // 2)]
