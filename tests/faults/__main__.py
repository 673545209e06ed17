"""`python -m tests.faults record|check`: the history checker, for any cluster."""

import json
import os
import signal
import threading
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from soapstone.cli import options
from soapstone.cli.connection import TOKEN_VARIABLE, create_client
from soapstone.jobs.resolve import resolve_job
from soapstone.spec.plan import Plan
from tests.support.faults import checker
from tests.support.faults.history import read_events
from tests.support.faults.recorder import Recorder

MAX_PRINTED_VIOLATIONS = 20

application = typer.Typer(add_completion=False, pretty_exceptions_enable=False)
RecoveryLimit = Annotated[float, typer.Option(help="A longer time without a new step is a hang.")]


@application.command("record")
def record_history(
    job_path: options.JobPath,
    output: Annotated[Path, typer.Option(help="The JSON Lines file to write.")],
    seconds: Annotated[float | None, typer.Option(help="Default: until SIGTERM or SIGINT.")] = None,
    strategy: str = "search",
    plan_path: Annotated[Path | None, typer.Option("--plan", help="A plan to submit with.")] = None,
    export_seconds: Annotated[float, typer.Option(help="The pause between exports.")] = 5.0,
    recovery_limit_seconds: RecoveryLimit = checker.RECOVERY_LIMIT_SECONDS,
    address: options.Address = None,
    ca_file: options.CaFile = None,
):
    """Submit the job, again whenever it finishes, and record what several clients see.

    At the end, which must follow the last fault, wait for new steps, cancel the job, and read
    every job's history and stored steps.
    """
    create_client(address, ca_file)
    stopping = threading.Event()
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: stopping.set())
    arguments = (output, address, os.environ[TOKEN_VARIABLE].strip(), resolve_job(job_path))
    plan = plan_path and msgspec.json.decode(plan_path.read_bytes(), type=Plan)
    with Recorder(
        *arguments, ca_file=ca_file, strategy=strategy, plan=plan, export_seconds=export_seconds
    ) as recorder:
        stopping.wait(seconds)
        recorder.finish(recovery_limit_seconds)


@application.command("check")
def check_history(
    record_path: Path,
    reference_directory: Annotated[
        Path | None,
        typer.Option(
            "--reference",
            help="The output of `soapstone reference`. Default: train from the job's data files.",
        ),
    ] = None,
    recovery_limit_seconds: RecoveryLimit = checker.RECOVERY_LIMIT_SECONDS,
):
    """Check P1 to P5 on a record. The exit status is 1 if there is a violation."""
    record = checker.Record(read_events(record_path))
    if reference_directory is None:
        thread_count = len(os.sched_getaffinity(0))
        reference = checker.Reference(record.job, thread_count).get_steps(record.highest_step)
    else:
        reference = checker.read_reference(reference_directory)
    violations = checker.check_record(record, reference, recovery_limit_seconds)
    for violation in violations[:MAX_PRINTED_VIOLATIONS]:
        print(f"{violation.promise}: {violation.message}")
    print(json.dumps(checker.summarize_record(record) | {"violation_count": len(violations)}))
    raise typer.Exit(bool(violations))


if __name__ == "__main__":
    application()
