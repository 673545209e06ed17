"""`soapstone plan`: search for a plan and explain it, without training."""

import sys
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import asdict

from soapstone.cli import options
from soapstone.cli.connection import create_client
from soapstone.spec.cluster_file import read_cluster
from soapstone.spec.errors import InputError, prefix_errors, warn_user

REDIRECTED_WIDTH = 160
_NODE_LIMIT_HINT = "--set resources.max_nodes=N plans for part of a cluster"


def run_plan(
    context: typer.Context,
    job_path: options.JobPath,
    cluster_path: Annotated[
        Path | None,
        typer.Option(
            "--cluster",
            metavar="FILE",
            help="A cluster file. Default: the cluster at --address, or else this machine.",
        ),
    ] = None,
    output: Annotated[
        Path | None, typer.Option(metavar="PLAN.json", help="Write the plan, for --plan.")
    ] = None,
    timeline: Annotated[
        Path | None, typer.Option(metavar="FILE", help="Write one simulated step, for Perfetto.")
    ] = None,
    picture: Annotated[
        Path | None, typer.Option(metavar="PLAN.svg", help="Draw the plan, as the web page does.")
    ] = None,
    without_data: Annotated[
        bool,
        typer.Option("--without-data", help="Read no token files; assume full-length samples."),
    ] = False,
    node_count: options.NodeCount = None,
    core_count: options.CoresPerNode = None,
    memory_bytes: options.MemoryPerNode = None,
    overrides: options.Overrides = None,
    strategy: options.Strategy = None,
    search_seed: options.SearchSeed = 0,
    search_seconds: options.SearchSeconds = None,
    plan_path: options.PlanPath = None,
    as_json: options.AsJson = False,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Search for a plan, and explain its stages, time, memory and traffic beside the baselines."""
    from rich.console import Console

    from soapstone.controller.dashboard.picture import draw_job_plan
    from soapstone.jobs.resolve import resolve_job
    from soapstone.jobs.source_usage import describe_source_usage, list_source_usage
    from soapstone.local.machine import divide_machine
    from soapstone.outputs.protection import check_text_outputs
    from soapstone.planner.node_sets import try_node_sets
    from soapstone.planner.planning import (
        SimulatedPlan,
        find_plan,
        search_nodes,
        simulate_plan,
    )
    from soapstone.planner.report.explain import explain_plan
    from soapstone.planner.report.rendering import render_explanation
    from soapstone.planner.report.time_limit import start_other_searches
    from soapstone.planner.report.timeline import build_predicted_trace
    from soapstone.spec.cluster import Cluster
    from soapstone.spec.job import Job

    machine_flags = options.list_given_options(context, "node_count", "core_count", "memory_bytes")
    flags = [*options.list_given_options(context, "cluster_path", "address"), *machine_flags[:1]]
    if len(flags) > 1:
        raise InputError(
            f"{flags[0]} excludes {flags[1]}, which describes other hardware; {_NODE_LIMIT_HINT}"
        )
    planning = options.build_planning(strategy, search_seed, plan_path, search_seconds)
    settings = [*(overrides or ()), "data.full_hash=false"]  # A plan needs only the sizes.
    job = resolve_job(job_path, settings, reads_data=not without_data, reads_tokenizer=False)
    check_text_outputs(
        {"--output": output, "--timeline": timeline, "--picture": picture},
        job,
        {"JOB": job_path, "--cluster": cluster_path, "--plan": plan_path, "--ca-file": ca_file},
    )
    if machine_flags or not (cluster_path or address):
        required_count = planning.count_required_nodes(job.resources.min_nodes)
        shares = divide_machine(None, node_count, core_count, memory_bytes, required_count)
        cluster = shares.estimate_cluster()
        if address:
            warn_user(
                f"{machine_flags[0]} plans for this machine, not for SOAPSTONE_ADDRESS={address}; "
                + _NODE_LIMIT_HINT
            )
    elif cluster_path is not None:
        cluster = read_cluster(cluster_path)
    else:
        cluster = create_client(address, ca_file).get_cluster()

    def plan_on_nodes(job: Job, nodes: Cluster) -> SimulatedPlan:
        if planning.plan is None:
            return find_plan(job, nodes, planning.strategy, planning.search_seed)
        return simulate_plan(job, nodes, planning.plan)

    def plan_job(job: Job) -> SimulatedPlan:
        with prefix_errors(job_path):
            if planning.is_searching:
                return search_nodes(job, cluster, search_seed, search_seconds)
            return try_node_sets(job, cluster, partial(plan_on_nodes, job))

    list_allowances = start_other_searches(context.with_resource(ExitStack()), job, plan_job)
    simulated = plan_job(job)
    if output is not None:
        options.write_output("--output", output, options.format_json(simulated.plan))
    if timeline is not None:
        trace = options.format_json(build_predicted_trace(simulated))
        options.write_output("--timeline", timeline, trace)
    if picture is not None:
        options.write_output("--picture", picture, draw_job_plan(job, simulated.plan))
    explanation = explain_plan(simulated)
    allowances = list_allowances(simulated)
    if as_json:
        extras = {
            "predicted": simulated.plan.predicted,
            "sources": list_source_usage(job),
            "time_limit": allowances,
        }
        options.print_json(asdict(explanation) | extras)
    else:
        width = None if sys.stdout.isatty() else REDIRECTED_WIDTH
        Console(width=width).print(render_explanation(explanation, allowances))
        print(describe_source_usage(job), end="")
