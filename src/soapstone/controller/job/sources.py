"""Chooses the stored state that a job's next run loads."""

from soapstone.controller.job.backup_source import BackupQuery
from soapstone.controller.job.parent import ParentJob
from soapstone.controller.job.recomputation import Recomputer
from soapstone.controller.job.recovery import BlockedReason, Source
from soapstone.controller.records.writer import RecordWriter
from soapstone.controller.replication.replicas import Replicas


class SourceSelector:
    """Chooses among the job's own checkpoints, its parent's, and a backup."""

    def __init__(
        self, writer: RecordWriter, replicas: Replicas, recomputer: Recomputer, parent: ParentJob
    ) -> None:
        self._writer = writer
        self._replicas = replicas
        self._recomputer = recomputer
        self._parent = parent

    def find_source(self) -> Source | BlockedReason | None:
        """Return the checkpoint to load, or None for the initial weights or a backup."""
        record = self._writer.desired
        if record.is_recomputing:
            max_step = self._get_max_source_step()
            if (backup := self._recomputer.get_backup()) is None:
                return self.find_expected_state(max_step)
            source = self.find_earlier_state(max_step)
            return source if self.get_step(source) >= backup[0] else None
        if record.latest is not None:
            return Source(self._replicas.survey, record.latest)
        return self.find_earlier_state(record.start_step)

    def find_source_step(self) -> int:
        """Return the step of the newest complete state or backup that a recomputation may load."""
        backup = self._recomputer.get_backup()
        step = self.get_step(self.find_earlier_state(self._get_max_source_step()))
        return max(step, backup[0]) if backup else step

    def get_step(self, source: Source | BlockedReason | None) -> int:
        """Return the step of `source`, or the job's `start_step` if it is no checkpoint."""
        return source.stored.step if isinstance(source, Source) else self._writer.desired.start_step

    def find_backup_query(self) -> BackupQuery | None:
        """Return the search for a later source that is due for the active recomputation, if any."""
        is_surveyed = self._replicas.is_surveyed and self._replicas.survey.is_complete
        if not (self._writer.desired.is_recomputing and is_surveyed):
            return None
        max_step = self._recomputer.current.max_backup_step
        return self._recomputer.backup_schedule.find_due_query(self.find_source_step(), max_step)

    def find_earlier_state(self, max_step: int) -> Source | BlockedReason | None:
        """Return the newest state up to `max_step` that may be complete, as `find_source` does."""
        record = self._writer.desired
        survey = self._replicas.survey
        for stored in record.list_checkpoints():
            is_possible = not survey.is_complete or survey.is_available(stored.checkpoint)
            if stored.step <= max_step and is_possible:
                return Source(survey, stored)
        return self._parent.find_origin()

    def find_expected_state(self, max_step: int) -> Source | BlockedReason | None:
        """Return the newest state up to `max_step` that is complete, or may be once nodes return.

        Without such a state, the result is that of `find_earlier_state`.
        """
        source = self.find_earlier_state(max_step)
        if source is None or _is_expected(source):
            return source
        survey = self._replicas.survey
        checkpoints = self._writer.desired.list_checkpoints()
        sources = (Source(survey, stored) for stored in checkpoints if stored.step <= max_step)
        return next(filter(_is_expected, sources), source)

    def find_verification_step(self, first_step: int, last_step: int) -> int | None:
        """Return the step of the expected state before `first_step`, or else of the oldest one.

        Return None if no state before `last_step` is expected.
        """
        record = self._writer.desired
        steps = sorted(item.step for item in record.list_checkpoints() if item.step < last_step)
        for max_step in (first_step - 1, *steps):
            if not isinstance(source := self.find_expected_state(max_step), BlockedReason):
                return self.get_step(source)
        return None

    def must_end_recomputation(self) -> bool:
        """Return whether missing chunks end the recomputation, instead of pausing the job.

        Nobody would repeat an automatic one, or notice the end of a stopped job's rebuild. So those
        wait for holders that may return.
        """
        recomputer = self._recomputer
        if not recomputer.may_fail_alone:
            return False
        current = recomputer.current
        is_stopped_rebuild = current.purpose == "rebuild" and current.previous is not None
        may_wait = current.is_automatic or is_stopped_rebuild
        return not (may_wait and _is_expected(self.find_source()))

    def _get_max_source_step(self) -> int:
        current = self._recomputer.current
        return current.step if current.purpose == "verify" else current.last_step - 1


def _is_expected(source: Source | BlockedReason | None) -> bool:
    """Return whether `source` is a checkpoint that is complete, or may be once nodes return."""
    return isinstance(source, Source) and (
        not source.survey.is_complete or source.survey.may_become_available(source.stored)
    )
