"""Chooses the stored state that a job's next run loads."""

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
            current = self._recomputer.current
            is_verifying = current.purpose == "verify"
            if current.is_automatic:
                return self.find_expected_state(current.step)
            max_step = current.step if is_verifying else current.last_step - 1
            source = self.find_earlier_state(max_step)
            backup = self._recomputer.get_backup()
            is_later = backup and isinstance(source, Source) and source.stored.step >= backup[0]
            return source if backup is None or is_later else None
        if record.latest is not None:
            return Source(self._replicas.survey, record.latest)
        return self.find_earlier_state(record.start_step)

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

    def must_end_recomputation(self) -> bool:
        """Return whether missing chunks end the recomputation, instead of pausing the job.

        Nobody would repeat an automatic one, so it waits for holders that may return.
        """
        recomputer = self._recomputer
        return recomputer.may_fail_alone and not (
            recomputer.current.is_automatic and _is_expected(self.find_source())
        )


def _is_expected(source: Source | BlockedReason | None) -> bool:
    """Return whether `source` is a checkpoint that is complete, or may be once nodes return."""
    return isinstance(source, Source) and (
        not source.survey.is_complete or source.survey.may_become_available(source.stored)
    )
