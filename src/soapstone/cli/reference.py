"""`soapstone reference`: training in one process, which every cluster run must equal."""

import contextlib
import os
import shutil
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from msgspec.structs import replace

from soapstone.cli import options
from soapstone.outputs.directory import OutputDirectory
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.spec.errors import InputError, prefix_errors, warn_user
from soapstone.spec.job import Job

if TYPE_CHECKING:
    from soapstone.cli.origin import OriginOptions


def run_reference(
    context: typer.Context,
    job_path: options.JobPath,
    output: options.OutputPath,
    overrides: options.Overrides = None,
    thread_count: Annotated[
        int | None, typer.Option("--threads", min=1, max=1024, help="Default: one per core.")
    ] = None,
    memory_bytes: Annotated[
        int | None, options.build_size_option("--memory", "Such as 32GiB. Default: what is free.")
    ] = None,
    resume_from: options.ResumeFrom = None,
    step: options.Step = None,
    starts_new_epoch: options.NewEpoch = False,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Train in one process, without checkpoints, and write the same model/ and steps.jsonl."""
    from soapstone.cli.origin import OriginOptions

    if resume_from is None and (flags := options.list_given_options(context, "address", "ca_file")):
        raise InputError(f"{flags[0]} requires --resume-from: `reference` runs in this process")
    with contextlib.ExitStack() as stack:
        origin_options = OriginOptions(resume_from, step, address, ca_file, starts_new_epoch)
        job = _prepare_job(stack, job_path, overrides or (), origin_options)
        _train_and_export(job, job_path, output, thread_count, memory_bytes)


def _prepare_job(
    stack: contextlib.ExitStack,
    job_path: Path,
    overrides: Sequence[str],
    origin_options: "OriginOptions",
) -> Job:
    """Resolve the job. The state of another job is copied to a temporary directory on `stack`."""
    from soapstone.jobs.backup import Backup, read_backup
    from soapstone.jobs.resolve import resolve_job
    from soapstone.jobs.resume_report import describe_resume

    with origin_options.open_origin() as origin:
        if origin is None:
            return resolve_job(job_path, overrides)
        job = resolve_job(
            job_path,
            overrides,
            origin=(origin.job, origin.step),
            starts_new_epoch=origin_options.starts_new_epoch,
        )
        print(describe_resume(job, origin.job), flush=True)
        if isinstance(origin, Backup):
            return replace(job, initial_state=origin.state)
        path = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="soapstone-")), "state")
        origin.write_backup(path)
        return replace(job, initial_state=read_backup(path).state)


@contextlib.contextmanager
def _stage_logs(directory: OutputDirectory) -> Iterator[OutputDirectory]:
    """Yield the directory for the job and its steps. An earlier model keeps its own on failure."""
    from soapstone.models.export_layout import has_weights

    if not has_weights(directory.model_path):
        yield directory
        return
    with tempfile.TemporaryDirectory(prefix=".reference-", dir=directory.path) as name:
        staging = OutputDirectory(Path(name))
        yield staging
        staging.job_path.replace(directory.job_path)
        staging.steps_path.replace(directory.steps_path)
        directory.events_path.mkdir(exist_ok=True)
        shutil.move(staging.event_file_path, directory.event_file_path)


def _train_and_export(
    job: Job, job_path: Path, output: Path, thread_count: int | None, memory_bytes: int | None
) -> None:
    from soapstone.atomic_files import write_json
    from soapstone.node.memory import read_available_bytes
    from soapstone.outputs.progress import ProgressDisplay
    from soapstone.outputs.protection import check_output_directory
    from soapstone.outputs.step_log import StepLog

    if job.checkpoint.backup_url:
        warn_user("checkpoint.backup_url: `reference` writes no backups")
    if job.resources.time_limit_seconds:
        warn_user("resources.time_limit: `reference` runs to the last step")
    memory_bytes = memory_bytes or read_available_bytes()
    directory = OutputDirectory(output)
    if directory.state_path.exists():
        raise InputError(f"--output {output} holds the state of a cluster; choose another one")
    if directory.has_steps() and directory.read_job() is None:
        raise InputError(f"--output {output} holds a steps.jsonl of unknown origin; choose another")
    check_output_directory(directory, job, {"JOB": job_path})

    from soapstone.models.export import write_model
    from soapstone.reference import ReferenceTrainer

    thread_count = thread_count or len(os.sched_getaffinity(0))
    with prefix_errors(str(job_path)):
        trainer = ReferenceTrainer(job, thread_count, memory_bytes=memory_bytes)
    with directory, _stage_logs(directory) as log_directory:
        log_directory.steps_path.unlink(missing_ok=True)
        write_json(log_directory.job_path, job)
        with StepLog(log_directory, job) as log, ProgressDisplay(job, sys.stdout) as display:
            for step in range(job.start_step + 1, job.last_step + 1):
                display.show_position(step - 1, 0.0)
                started_at = time.perf_counter()
                metrics, digest = trainer.run_step(step)
                row = HistoryRow(
                    metrics=metrics,
                    digest=digest,
                    generation=0,
                    node_count=1,
                    committed_at=time.time(),
                    step_seconds=time.perf_counter() - started_at,
                )
                log.append_rows([row])
                display.show_rows([row])
        states = trainer.states
        write_model(job, trainer.graph, lambda c: states[c.number].weights, directory.model_path)
    print(f"exported step {job.last_step} to {directory.model_path}")
