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

from soapstone.cgroups import count_usable_cpus
from soapstone.cli import options
from soapstone.outputs.directory import OutputDirectory
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.spec.errors import InputError, prefix_errors, warn_user
from soapstone.spec.job import Job

if TYPE_CHECKING:
    from soapstone.cli.origin import OriginOptions
    from soapstone.data.tokenizer_files import Files
    from soapstone.reference import ReferenceTrainer


def run_reference(
    context: typer.Context,
    job_path: options.JobPath,
    output: options.OutputPath,
    overrides: options.Overrides = None,
    thread_count: Annotated[
        int | None,
        typer.Option(
            "--threads", min=1, max=1024, help="The number of threads. Default: one per core."
        ),
    ] = None,
    memory_bytes: Annotated[
        int | None,
        options.build_size_option(
            "--memory", "A limit such as 32GiB. Default: the available memory."
        ),
    ] = None,
    arithmetic_directory: Annotated[
        Path | None,
        typer.Option(
            "--arithmetic-from",
            metavar="DIR",
            help="Use the arithmetic of the job in this output directory, to reproduce a job that "
            "an earlier release has started.",
        ),
    ] = None,
    resume_from: options.ResumeFrom = None,
    step: options.Step = None,
    starts_new_epoch: options.NewEpoch = False,
    continues_epoch: options.ContinueEpoch = False,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Train in one process, without checkpoints, and write the same model/ and steps.jsonl."""
    from soapstone.cli.origin import OriginOptions

    if resume_from is None and (flags := options.list_given_options(context, "address", "ca_file")):
        raise InputError(f"{flags[0]} requires --resume-from: `reference` runs in this process")
    with contextlib.ExitStack() as stack:
        origin_options = OriginOptions(
            resume_from, step, address, ca_file, starts_new_epoch, continues_epoch
        )
        job = _prepare_job(stack, job_path, overrides or (), origin_options)
        if arithmetic_directory is not None:
            stored = OutputDirectory(arithmetic_directory).read_job()
            if stored is None:
                raise InputError(f"--arithmetic-from {arithmetic_directory} has no job.json")
            job = job.keep_arithmetic(stored)
        _train_and_export(job, job_path, output, thread_count, memory_bytes, origin_options)


def _prepare_job(
    stack: contextlib.ExitStack,
    job_path: Path,
    overrides: Sequence[str],
    origin_options: "OriginOptions",
) -> Job:
    """Resolve the job. The state of another job is copied to a temporary directory on `stack`."""
    from soapstone.jobs.backup import Backup, read_backup
    from soapstone.jobs.resume_report import describe_resume

    with origin_options.open_origin() as origin:
        job = origin_options.resolve_new_job(job_path, overrides, origin)
        if origin is None:
            origin_options.check_verdict(job)
            return job
        origin_options.check_new_job(job, origin)
        print(describe_resume(job, origin.job), flush=True)
        if isinstance(origin, Backup):
            return replace(job, initial_state=origin.state)
        path = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="soapstone-")), "state")
        origin.write_backup(path)
        return replace(job, initial_state=read_backup(path).state)


@contextlib.contextmanager
def _stage_logs(directory: OutputDirectory) -> Iterator[OutputDirectory]:
    """Yield the directory for `job.json` and the logs. A failure keeps the previous ones."""
    from soapstone.models.export_layout import has_weights

    if not has_weights(directory.model_path):
        for path in _list_earlier_results(directory):
            if path != directory.job_path and path.parent != directory.events_path:
                path.unlink()
        yield directory
        return
    with tempfile.TemporaryDirectory(prefix=".reference-", dir=directory.path) as name:
        yield OutputDirectory(Path(name))


def _list_earlier_results(directory: OutputDirectory) -> list[Path]:
    """Return the files that describe the earlier run, with `job.json` last.

    `plan.json` is the user's, unless a cluster has written a summary and no `running_plan.json`.
    """
    plan_path = directory.path / "running_plan.json"
    if not plan_path.exists() and directory.summary_path.exists():
        plan_path = directory.plan_path
    paths = (
        plan_path,
        directory.timeline_path,
        directory.predicted_timeline_path,
        directory.summary_path,
        *directory.list_event_files(),
        directory.steps_path,
        directory.job_path,
    )
    return [path for path in paths if path.exists()] if directory.has_results() else []


def _publish_results(
    job: Job,
    trainer: "ReferenceTrainer",
    directory: OutputDirectory,
    logs: OutputDirectory,
    tokenizer_files: "Files",
) -> None:
    """Write the model, and move the files of `logs` to `directory`.

    The previous files are moved away before the model is replaced, and the new ones are moved in
    afterwards, so a kill never leaves a mixture of two runs. The previous files are restored if the
    model has not been replaced.
    """
    from soapstone.atomic_files import create_directory, sync_path
    from soapstone.models.ancestor_file import write_ancestors
    from soapstone.models.export import write_small_files, write_tensors
    from soapstone.models.export_layout import check_model_target
    from soapstone.models.publishing import stage_directory

    states = trainer.states
    replaced_path = directory.replaced_results_path
    earlier_paths = [] if logs is directory else _list_earlier_results(directory)
    config_path = directory.model_path / "config.json"
    earlier_config = config_path.stat() if config_path.exists() else None
    moved_paths = []
    directory.check_location()
    try:
        with stage_directory(directory.model_path, check_model_target) as staging:
            write_ancestors((job.initial_state or job.model).ancestors, staging)
            write_small_files(job, staging, tokenizer_files)
            write_tensors(job, trainer.graph, lambda chunk: states[chunk.number].weights, staging)
            for path in earlier_paths:
                create_directory(replaced_path)
                shutil.move(path, replaced_path / path.name)
                moved_paths.append(path)
                if path.parent == directory.events_path:
                    path.touch()  # See `StepLog`.
            sync_path(directory.path)
    except BaseException:
        if (
            earlier_config
            and config_path.exists()
            and os.path.samestat(earlier_config, config_path.stat())
        ):
            for path in reversed(moved_paths):
                shutil.move(replaced_path / path.name, path)
            with contextlib.suppress(OSError):
                replaced_path.rmdir()
        raise
    if logs is not directory:
        directory.events_path.mkdir(exist_ok=True)
        for path in (logs.job_path, logs.steps_path, *logs.list_event_files()):
            shutil.move(path, directory.path / path.relative_to(logs.path))
        sync_path(directory.path)
    shutil.rmtree(replaced_path, ignore_errors=True)


def _check_cluster_results(directory: OutputDirectory, job: Job) -> None:
    """Refuse a `directory` with the results that a cluster computed for another job."""
    from soapstone.jobs.compare import Change, format_changes, list_changes

    previous = directory.read_job()
    if previous is None or not (directory.has_steps() and directory.summary_path.exists()):
        return
    changes = list_changes(previous, job)
    if previous.skip_steps != job.skip_steps:
        changes.append(Change("training.skip_steps", previous.skip_steps, job.skip_steps))
    if changes:
        raise InputError(
            f"--output {directory.path} holds a cluster's results of another job: "
            f"{format_changes(changes)}; choose another one"
        )


def _train_and_export(
    job: Job,
    job_path: Path,
    output: Path,
    thread_count: int | None,
    memory_bytes: int | None,
    origin_options: "OriginOptions",
) -> None:
    from soapstone.models.attachments import collect_tokenizer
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
    _check_cluster_results(directory, job)
    check_output_directory(directory, job, {"JOB": job_path})
    # The source may change during training. A resumed job may have lost it long ago.
    is_required = bool(job.model.attachments) and job.initial_state is None
    tokenizer_files = collect_tokenizer(job, is_required=is_required)

    from soapstone.reference import ReferenceTrainer

    thread_count = thread_count or count_usable_cpus()
    with prefix_errors(str(job_path)):
        trainer = ReferenceTrainer(job, thread_count, memory_bytes=memory_bytes)
    with directory, _stage_logs(directory) as log_directory:
        log_directory.steps_path.unlink(missing_ok=True)
        log_directory.write_job(job)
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
        origin_options.check_verdict(job)
        _publish_results(job, trainer, directory, log_directory, tokenizer_files)
    print(f"exported step {job.last_step} to {directory.model_path}")
