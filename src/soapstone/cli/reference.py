"""`soapstone reference`: training in one process, which every cluster run must equal."""

import os
import sys
import time
from typing import Annotated

import typer

from soapstone.cli import options
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.spec.errors import InputError, prefix_errors, warn_user


def run_reference(
    job_path: options.JobPath,
    output: options.OutputPath,
    overrides: options.Overrides = None,
    thread_count: Annotated[
        int | None, typer.Option("--threads", min=1, max=1024, help="Default: one per core.")
    ] = None,
    memory_bytes: Annotated[
        int | None, options.build_size_option("--memory", "Such as 32GiB. Default: what is free.")
    ] = None,
) -> None:
    """Train in one process, without checkpoints, and write the same model/ and steps.jsonl."""
    from soapstone.atomic_files import write_json
    from soapstone.jobs.resolve import resolve_job
    from soapstone.node.memory import read_available_bytes
    from soapstone.outputs.directory import OutputDirectory
    from soapstone.outputs.progress import ProgressDisplay
    from soapstone.outputs.protection import check_output_directory
    from soapstone.outputs.step_log import StepLog

    job = resolve_job(job_path, overrides or ())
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
    with directory:
        directory.steps_path.unlink(missing_ok=True)
        write_json(directory.job_path, job)
        with StepLog(directory, job) as log, ProgressDisplay(job, sys.stdout) as display:
            for step in range(1, job.last_step + 1):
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
