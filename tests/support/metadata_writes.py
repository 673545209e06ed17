"""Build job records and writes for tests of the metadata layer."""

from msgspec.structs import replace

from soapstone.controller.environment import RecordWrite
from soapstone.protocol.api import Specification
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.protocol.identity import hash_bytes
from soapstone.protocol.record import JobRecord
from soapstone.protocol.specification_blobs import compress_specification
from soapstone.spec.job import InputFile, TokenFile
from soapstone.spec.metrics import StepMetrics
from tests.support.simulation.training import build_job


def begin_term(metadata, controller="first"):
    return metadata.begin_term(metadata.read_leadership(), controller)


def build_creation(blob=b"specification"):
    record = JobRecord(
        job_id="job",
        name="name",
        submitted_at=0.0,
        start_step=0,
        last_step=9,
        specification_id=hash_bytes(blob),
    )
    return RecordWrite(expected=None, record=record, blobs={record.specification_id: blob})


def build_change(previous, rows=(), blobs=None, **changes):
    record = replace(previous.record, sequence=previous.record.sequence + 1, **changes)
    return RecordWrite(expected=previous.record, record=record, rows=rows, blobs=blobs or {})


def build_row(step):
    return HistoryRow(
        metrics=StepMetrics(step, 1.0, 1.0, 0.1, 8),
        digest="0",
        generation=1,
        node_count=2,
        committed_at=0.0,
        step_seconds=1.0,
    )


def build_sweep_job(seed, corpus="corpus"):
    files = (
        TokenFile(InputFile(f"/{corpus}/{i}", 200, "0"), "uint16", 0, 100) for i in range(1000)
    )
    return build_job(seed=seed, data=replace(build_job().data, files=tuple(files)))


def build_blob(seed, corpus="corpus"):
    return compress_specification(Specification(build_sweep_job(seed, corpus)))


def build_write(job_id, previous, blob):
    """Create or update a job, or delete it if `blob` is None."""
    record = previous or replace(build_creation().record, job_id=job_id)
    record = replace(record, sequence=record.sequence + 1, is_deleted=blob is None)
    if blob is None:
        return RecordWrite(expected=previous, record=record)
    record = replace(record, specification_id=hash_bytes(blob))
    return RecordWrite(expected=previous, record=record, blobs={hash_bytes(blob): blob})
