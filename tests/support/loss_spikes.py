"""The record of a job after a sequence of losses."""

from msgspec.structs import replace

from soapstone.controller.job.loss_spikes import keep_recent_step, observe_loss
from soapstone.protocol.checkpoint import CheckpointMetadata, HistoryRow, StateKey
from soapstone.protocol.record import JobRecord, StoredCheckpoint
from soapstone.spec import job as job_spec
from soapstone.spec.metrics import StepMetrics
from tests.support.simulation.training import build_job


def commit_losses(losses, step_seconds=1.0, has_disk=True, last_step=10**6, **checkpoint):
    job = build_job(last_step, checkpoint=job_spec.Checkpoint(**checkpoint))
    names = {"job_id": "job", "name": "", "specification_id": ""}
    record = JobRecord(submitted_at=0, start_step=0, last_step=last_step, **names)
    for step, loss in enumerate(losses, 1):
        metrics = StepMetrics(step, loss, 1.0, 0.1, 1)
        times = {"committed_at": 0.0, "step_seconds": step_seconds}
        row = HistoryRow(metrics=metrics, digest="", generation=1, node_count=1, **times)
        state = CheckpointMetadata(key=StateKey(step, 1), chunk_count=1, job_hash="", row=row)
        latest = StoredCheckpoint(state, "")
        record = observe_loss(job, record, latest)
        pins = keep_recent_step(job, record, latest, has_disk)
        record = replace(record, pins=pins, latest=latest, trained_seconds=step * step_seconds)
    return record
