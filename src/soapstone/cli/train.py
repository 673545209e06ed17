"""`soapstone train`: one job on an embedded cluster, from start or resume to the export."""

import math
from functools import cache, partial
from typing import Annotated

import typer

from soapstone.cli import options
from soapstone.spec.errors import InputError


def run_train(
    context: typer.Context,
    job_path: options.JobPath,
    output: options.OutputPath,
    node_count: options.NodeCount = None,
    core_count: options.CoresPerNode = None,
    memory_bytes: options.MemoryPerNode = None,
    overrides: options.Overrides = None,
    strategy: options.Strategy = None,
    search_seed: options.SearchSeed = 0,
    search_seconds: options.SearchSeconds = None,
    plan_path: options.PlanPath = None,
    resume_from: options.ResumeFrom = None,
    step: options.Step = None,
    starts_new_epoch: options.NewEpoch = False,
    continues_epoch: options.ContinueEpoch = False,
    accepts_timestamps: options.AcceptTimestamps = False,
    pause_timeout_seconds: Annotated[
        float,
        typer.Option(
            "--pause-timeout",
            min=0,
            metavar="SECONDS",
            help="Give up when a node has exited and the job has been paused for this long.",
        ),
    ] = 120,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Train on an embedded cluster on this machine, and export. The same command resumes."""
    from soapstone.cli.origin import OriginOptions
    from soapstone.cli.training import Training
    from soapstone.local.machine import divide_machine
    from soapstone.outputs.directory import OutputDirectory

    if resume_from is None and (flags := options.list_given_options(context, "address", "ca_file")):
        raise InputError(
            f"{flags[0]} requires --resume-from: `train` runs on this machine, and `submit` on a "
            "cluster"
        )
    if math.isnan(pause_timeout_seconds):
        raise InputError("--pause-timeout nan: expected a number of seconds")
    directory = OutputDirectory(output)
    training = Training(
        job_path,
        directory,
        cache(partial(divide_machine, directory.state_path, node_count, core_count, memory_bytes)),
        options.build_planning(strategy, search_seed, plan_path, search_seconds),
        pause_timeout_seconds,
        accepts_timestamps,
        plan_path,
    )
    training.run(
        overrides or (),
        OriginOptions(resume_from, step, address, ca_file, starts_new_epoch, continues_epoch),
    )
