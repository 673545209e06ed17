"""The work of `soapstone eval`, on a cluster or in this process. Both give the same bits."""

import math
import sys
import tempfile
import time
from pathlib import Path

import msgspec
from msgspec.structs import asdict, replace

from soapstone.cli.connection import create_client, is_train_directory, open_job
from soapstone.client import Client
from soapstone.jobs.evaluation import EvaluationData, build_evaluation_job
from soapstone.models.config import freeze_model, locate_sources
from soapstone.outputs.export import PinnedStep
from soapstone.outputs.follow import POLL_SECONDS, check_finished
from soapstone.protocol.identity import JOB_ID_PREFIX
from soapstone.protocol.record import Origin
from soapstone.spec.errors import InputError, SoapstoneError
from soapstone.spec.job import Job, Model, Packing
from soapstone.spec.metrics import StepMetrics

_MAX_EXPONENT = math.log(sys.float_info.max)


class Score(msgspec.Struct, frozen=True):
    """The mean loss over the targets of `sample_count` samples, or None if all are masked."""

    loss: float | None
    perplexity: float | None
    sample_count: int


class Evaluation(Score, frozen=True):
    """The score of all data, and that of each of its `paths`. A model has no `step`."""

    step: int | None
    sequence_length: int
    packing: Packing
    paths: dict[str, Score]


def compute_evaluation(
    reference: str,
    step: int | None,
    data: EvaluationData,
    address: str | None,
    ca_file: Path | None,
) -> Evaluation:
    """Evaluate a job id on its cluster, a model on any cluster given, and the rest locally."""
    if is_train_directory(reference):
        with tempfile.TemporaryDirectory(prefix="soapstone-") as name:
            job, step = _export_step(reference, step, data, Path(name, "model"))
            metrics = _validate_in_process(job)
    elif reference.startswith(JOB_ID_PREFIX) and not Path(reference).exists():
        client = create_client(address, ca_file)
        with PinnedStep(client, reference, step) as pinned:
            step = pinned.step
            job = replace(
                build_evaluation_job(Model(pinned.job.model.config), data, pinned.job),
                start_step=step,
                last_step=step + 1,
                skip_steps=(step + 1,),
            )
            job_id = client.submit_job(job, origin=Origin(reference, step))
        metrics = _collect_metrics(client, job_id)
    elif step is not None:
        raise InputError(f"--step {step}: {reference} is not a job id or a directory of `train`")
    elif address:
        client = create_client(address, ca_file)
        job = build_evaluation_job(_read_weights(reference), data)
        metrics = _collect_metrics(client, client.submit_job(job))
    else:
        job = build_evaluation_job(_read_weights(reference), data)
        metrics = _validate_in_process(job)
    return _build_evaluation(job, step, data, metrics)


def _read_weights(source: str) -> Model:
    return freeze_model(locate_sources(None, source, None), full_hash=False, overrides={})


def _export_step(
    reference: str, step: int | None, data: EvaluationData, directory: Path
) -> tuple[Job, int]:
    """Write a step's weights to `directory`. Return the job that evaluates them, and the step."""
    with (
        open_job(reference, None, None) as (client, job_id),
        PinnedStep(client, job_id, step, Path(reference)) as pinned,
    ):
        job = build_evaluation_job(Model(pinned.job.model.config), data, pinned.job)
        pinned.write_model(directory)
    model = replace(job.model, weights=_read_weights(str(directory)).weights)
    return replace(job, model=model), pinned.step


def _validate_in_process(job: Job) -> StepMetrics:
    from soapstone.models.build import build_graph
    from soapstone.node.memory import read_available_bytes
    from soapstone.node.topology import count_usable_cores
    from soapstone.reference import ReferenceTrainer, estimate_memory_bytes
    from soapstone.spec.units import format_bytes

    thread_count = count_usable_cores()
    memory_bytes = read_available_bytes()
    needed_bytes = estimate_memory_bytes(job, build_graph(job), job.max_sample_tokens, thread_count)
    if needed_bytes > memory_bytes:
        raise InputError(
            f"`eval` needs {format_bytes(needed_bytes)} of memory in one process, but "
            f"{format_bytes(memory_bytes)} is available; pass a model and a cluster's --address"
        )
    return ReferenceTrainer(job, thread_count, memory_bytes=memory_bytes).run_step(job.last_step)[0]


def _collect_metrics(client: Client, job_id: str) -> StepMetrics:
    """Wait for the job's step. The job is deleted afterwards, also if the wait is interrupted."""
    shown_reason = None
    try:
        while not (status := client.get_status(job_id)).is_final or status.is_awaiting_verification:
            if status.reason not in (None, shown_reason):
                print(f"{job_id}: {status.state}: {status.reason}", file=sys.stderr)
                shown_reason = status.reason
            time.sleep(POLL_SECONDS)
    finally:
        client.cancel_job(job_id)
        client.delete_job(job_id)
    check_finished(status)
    assert status.latest is not None
    return status.latest.metrics


def _build_evaluation(
    job: Job, step: int | None, data: EvaluationData, metrics: StepMetrics
) -> Evaluation:
    assert job.validation is not None
    if not metrics.validation_losses:
        raise SoapstoneError("the model's loss on --data is not finite")
    if metrics.validation_loss is None:
        raise InputError("--data: the loss masks exclude every target")
    counts = list(map(job.count_validation_samples, job.validation.parts))
    names = (group[0] + (" ..." if group[1:] else "") for group in data.group_patterns())
    return Evaluation(
        **asdict(_build_score(metrics.validation_loss, sum(counts))),
        step=step,
        sequence_length=job.validation.sequence_length,
        packing=job.validation.packing,
        paths=dict(zip(names, map(_build_score, metrics.validation_losses, counts), strict=True)),
    )


def _build_score(loss: float | None, sample_count: int) -> Score:
    if loss is None:
        return Score(None, None, sample_count)
    return Score(loss, math.exp(loss) if loss < _MAX_EXPONENT else math.inf, sample_count)
