"""`soapstone train`: one job on an embedded cluster, from start or resume to the export."""

import math
import os
import tempfile
from dataclasses import replace
from functools import cache, partial
from pathlib import Path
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
            help="Exit if a failure has kept the job paused for this long.",
        ),
    ] = 120,
    local_directory: Annotated[
        Path | None,
        typer.Option(
            metavar="DIR",
            help="Under srun: each machine's disk for the stores. Default: $TMPDIR or /tmp.",
        ),
    ] = None,
    save_interval_seconds: Annotated[
        float,
        typer.Option(
            "--save-interval",
            min=0,
            callback=options.check_finite,
            metavar="SECONDS",
            help="Under srun: the time between two saves to --output.",
        ),
    ] = 1800,
    interface: Annotated[
        str | None,
        typer.Option(
            metavar="NAME", help="Under srun: an IPv4 interface, such as ib0. Default: Slurm's."
        ),
    ] = None,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Train on this machine, or on all machines of `srun`, and export. The same command resumes."""
    from soapstone.cli.origin import OriginOptions
    from soapstone.cli.training import Training
    from soapstone.local.allocation import Allocation
    from soapstone.local.machine import divide_machine
    from soapstone.local.machine_nodes import MachineNodes
    from soapstone.local.slurm import read_task
    from soapstone.outputs.directory import OutputDirectory

    if resume_from is None and (flags := options.list_given_options(context, "address", "ca_file")):
        raise InputError(
            f"{flags[0]} requires --resume-from: `train` runs on this machine, and `submit` on a "
            "cluster"
        )
    if math.isnan(pause_timeout_seconds):
        raise InputError("--pause-timeout nan: expected a number of seconds")
    task = read_task(os.environ)
    directory = OutputDirectory(output, is_distributed=task is not None)
    training = Training(
        job_path,
        directory,
        cache(partial(divide_machine, directory.state_path, node_count, core_count, memory_bytes)),
        options.build_planning(strategy, search_seed, plan_path, search_seconds),
        pause_timeout_seconds,
        accepts_timestamps,
        plan_path,
        save_interval_seconds=save_interval_seconds,
    )
    origin = OriginOptions(resume_from, step, address, ca_file, starts_new_epoch, continues_epoch)
    if task is None:
        training.run(overrides or (), origin)
    elif task.local_index == 0:  # It takes the CPUs of the machine's other tasks.
        local_root = (local_directory or Path(tempfile.gettempdir())).absolute()
        machine = MachineNodes(task, directory, local_root, node_count, core_count, memory_bytes)
        allocation = Allocation(machine, interface)
        if task.index != 0:
            allocation.serve_machine()
            return
        training = replace(training, divide_machine=lambda _: machine.shares, allocation=allocation)
        with allocation.lead_tasks():
            training.run(overrides or (), origin)
