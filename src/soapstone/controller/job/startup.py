"""Chooses the state that a job's next run loads, and starts its workers."""

from collections.abc import Callable
from contextlib import suppress
from typing import TYPE_CHECKING

from msgspec.structs import replace

from soapstone.controller.job.partners import PartnerSelector
from soapstone.controller.job.recovery import BlockedReason, Recovery, Source
from soapstone.controller.job.run import Run
from soapstone.controller.replication.retention import (
    ORIGIN_PIN_PREFIX,
    add_pin,
    describe_other_digest,
)
from soapstone.protocol.encoding import compress_value
from soapstone.spec.errors import InputError

if TYPE_CHECKING:
    from soapstone.controller.job.machine import JobMachine


class Startup:
    """Remembers what one run passes on to the next. `get_job` finds the job's parent.

    After a fault that leaves workers, `kept_seconds` is the time that they have spent on the step.
    """

    def __init__(
        self, machine: "JobMachine", get_job: Callable[[str], "JobMachine | None"]
    ) -> None:
        self._machine = machine
        self._get_job = get_job
        self.partners = PartnerSelector(machine.context)
        self.kept_seconds: float | None = None
        self._is_urgent = False

    def find_source(self) -> Source | BlockedReason | None:
        """Return the checkpoint to load, or None for the initial weights or a backup."""
        record = self._machine.record
        if record.is_recomputing:
            current = self._machine.recomputer.current
            is_verifying = current.purpose == "verify"
            if current.is_automatic:
                return self.find_expected_state(current.step)
            max_step = current.step if is_verifying else current.last_step - 1
            source = self.find_earlier_state(max_step)
            backup = self._machine.recomputer.get_backup()
            is_later = backup and isinstance(source, Source) and source.stored.step >= backup[0]
            return source if backup is None or is_later else None
        if record.latest is not None:
            return Source(self._machine.replicas.survey, record.latest)
        return self.find_earlier_state(record.start_step)

    def find_earlier_state(self, max_step: int) -> Source | BlockedReason | None:
        """Return the newest state up to `max_step` that may be complete, as `find_source` does."""
        record = self._machine.record
        survey = self._machine.replicas.survey
        for stored in record.list_checkpoints():
            is_possible = not survey.is_complete or survey.is_available(stored.checkpoint)
            if stored.step <= max_step and is_possible:
                return Source(survey, stored)
        if record.origin is None:
            return None
        parent = self._get_job(record.origin.job_id)
        if parent is not None and parent.record.find_checkpoint(record.start_step):
            digest = record.origin_digest
            if origin := parent.record.find_checkpoint(record.start_step, digest):
                return Source(parent.replicas.survey, origin)
            reason = describe_other_digest(record.origin.job_id, record.start_step, digest)
            return BlockedReason("failed", reason)
        reason = f"step {record.start_step} of job {record.origin.job_id} is no longer stored"
        return BlockedReason("failed", reason)

    def find_expected_state(self, max_step: int) -> Source | BlockedReason | None:
        """Like `find_earlier_state`, but prefer a state with absent holders to a lost one."""
        source = self.find_earlier_state(max_step)
        if source is None or _is_expected(source):
            return source
        survey = self._machine.replicas.survey
        checkpoints = self._machine.record.list_checkpoints()
        sources = (Source(survey, stored) for stored in checkpoints if stored.step <= max_step)
        return next(filter(_is_expected, sources), source)

    def must_end_recomputation(self) -> bool:
        """Return whether missing chunks end the recomputation, instead of pausing the job.

        Nobody would repeat an automatic one, so it waits for holders that may return.
        """
        recomputer = self._machine.recomputer
        return recomputer.may_fail_alone and not (
            recomputer.current.is_automatic and _is_expected(self.find_source())
        )

    def pin_origin(self) -> None:
        """Have the parent keep the step that the job started from, if it still stores that."""
        record = self._machine.record
        parent = self._get_job(record.origin.job_id) if record.origin else None
        name = ORIGIN_PIN_PREFIX + record.job_id
        if parent is not None and all(pin.name != name for pin in parent.record.pins):
            with suppress(InputError):  # The step is gone, or the parent has no room for a pin.
                pins = add_pin(parent.record, name, record.start_step, None, record.origin_digest)
                parent.writer.update(pins=pins)
                parent.writer.flush()

    def start_run(self, source: Source | None) -> Run | BlockedReason | None:
        """Start workers from `source`. Return None while an answer is awaited."""
        machine = self._machine
        view = machine.queue_view
        given_plan = machine.specification.planning.plan
        job = machine.job
        start_step = job.start_step
        if source is None and (backup := machine.recomputer.get_backup()):
            start_step = backup[0]
            job = replace(job, initial_state=backup[1])
        outcome = Recovery(
            machine.context,
            replace(job, start_step=start_step),  # Workers keep it, since it sets the sample order.
            machine.replicas,
            source,
            self.partners,
            frozenset(machine.policy.avoidance.list_avoided()),
            view.cluster,
            BlockedReason("starting" if view.held_nodes else "queued", view.grant.reason),
            machine.plans,
            lambda: machine.plans.find_plan(view.cluster, self._is_urgent, given_plan),
        ).try_start()
        if isinstance(outcome, BlockedReason) and outcome.state == "queued":
            self._is_urgent = False
            if machine.policy.pause_reason and machine.policy.avoidance.has_idle_node():
                return BlockedReason("paused", machine.policy.pause_reason)
            machine.policy.pause_reason = None  # Only other jobs delay the next attempt.
        if not isinstance(outcome, tuple):
            return outcome
        run, start = outcome
        run.start(compress_value(job), start, self.kept_seconds)
        self.continue_run(run)
        return run

    def continue_run(self, run: Run) -> None:
        """Remember `run`, which has been started or adopted, for the next one."""
        self._is_urgent = True
        self.partners.current = run.partners


def _is_expected(source: Source | BlockedReason | None) -> bool:
    """Return whether `source` is a checkpoint that is complete, or may be once nodes return."""
    return isinstance(source, Source) and (
        not source.survey.is_complete or source.survey.may_become_available(source.stored)
    )
