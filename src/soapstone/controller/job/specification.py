"""A job's specification, decoded on first use."""

import zlib

from msgspec.structs import replace

from soapstone.controller.job.writer import RecordWriter
from soapstone.protocol.api import Specification
from soapstone.protocol.file_lists import decode_specification
from soapstone.protocol.record import StoredCheckpoint
from soapstone.protocol.skip_steps import restore_skip_steps
from soapstone.spec.fingerprint import compute_job_fingerprint


class SpecificationCache:
    """Follows the `specification_id` of the desired record."""

    def __init__(self, writer: RecordWriter) -> None:
        self._writer = writer
        self._decoded: tuple[str, Specification] | None = None
        self._skips_checked_for: tuple[str, StoredCheckpoint] | None = None
        self._fingerprint: str | None = None

    def get_specification(self) -> Specification:
        """Return the specification that the record refers to."""
        blob_id = self._writer.desired.specification_id
        if self._decoded is None or self._decoded[0] != blob_id:
            encoded = zlib.decompress(self._writer.blobs[blob_id])
            self._decoded = (blob_id, decode_specification(encoded, "msgpack"))
        specification = self._decoded[1]
        latest = self._writer.desired.latest
        if self._skips_checked_for != (blob_id, latest) and latest is not None:
            self._skips_checked_for = (blob_id, latest)
            job = restore_skip_steps(specification.job, latest.checkpoint)
            self._decoded = (blob_id, replace(specification, job=job))
        return self._decoded[1]

    def get_fingerprint(self) -> str:
        """Return the job's fingerprint. No update changes it, and 10,000 files take 0.1 s."""
        if self._fingerprint is None:
            latest = self._writer.desired.latest
            self._fingerprint = (
                latest.checkpoint.job_hash
                if latest
                else compute_job_fingerprint(self.get_specification().job)
            )
        return self._fingerprint
