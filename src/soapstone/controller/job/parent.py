"""The job from whose stored step another job has started."""

from collections.abc import Callable
from contextlib import suppress
from typing import Protocol

from soapstone.controller.job.recovery import BlockedReason, Source
from soapstone.controller.records.writer import RecordWriter
from soapstone.controller.replication.origin_pins import add_origin, get_origins
from soapstone.controller.replication.replicas import Replicas
from soapstone.controller.replication.retention import describe_other_digest
from soapstone.spec.errors import InputError


class StoredJob(Protocol):
    """What a job reads from its parent: the record, and the copies of the stored steps."""

    writer: RecordWriter
    replicas: Replicas


class ParentJob:
    """The parent of the job of `writer`. `get_job` returns a job that has a state machine."""

    def __init__(self, writer: RecordWriter, get_job: Callable[[str], StoredJob | None]) -> None:
        self._writer = writer
        self._get_job = get_job

    def find_origin(self) -> Source | BlockedReason | None:
        """Return the parent's checkpoint that the job starts from, or None if it has no parent."""
        record = self._writer.desired
        if record.origin is None:
            return None
        parent = self._get_job(record.origin.job_id)
        if parent is not None and parent.writer.desired.find_checkpoint(record.start_step):
            digest = record.origin_digest
            if origin := parent.writer.desired.find_checkpoint(record.start_step, digest):
                # A job of an earlier release may have no digest. Its own steps would verify one.
                is_unverified = digest is None and record.step == record.start_step
                if is_unverified and origin.checkpoint.row.committed_at > record.submitted_at:
                    reason = (
                        f"step {record.start_step} of job {record.origin.job_id} was trained again "
                        "after this job's submission, and may have other weights; "
                        "`submit --resume-from` starts a job from them"
                    )
                    return BlockedReason("failed", reason)
                return Source(parent.replicas.survey, origin)
            reason = describe_other_digest(record.origin.job_id, record.start_step, digest)
            return BlockedReason("failed", reason)
        reason = f"step {record.start_step} of job {record.origin.job_id} is no longer stored"
        return BlockedReason("failed", reason)

    def pin_origin(self) -> None:
        """Have the parent keep the step that the job started from, if it still stores that."""
        record = self._writer.desired
        parent = self._get_job(record.origin.job_id) if record.origin else None
        if parent is not None and record.job_id not in get_origins(parent.writer.desired.pins):
            with suppress(InputError):  # The step is gone, or the parent has no room for a pin.
                pins = add_origin(
                    parent.writer.desired, record.job_id, record.start_step, record.origin_digest
                )
                parent.writer.update(pins=pins)
                parent.writer.flush()
