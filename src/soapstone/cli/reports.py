"""Commands that report on a cluster: `status`, `checkpoints`, `nodes` and `profile`."""

import contextlib
import sys
import time
from collections.abc import Iterable, Sequence
from itertools import compress
from pathlib import Path
from typing import Annotated

import typer

from soapstone.cli import options
from soapstone.cli.connection import create_client, open_job
from soapstone.client import Client
from soapstone.protocol.api import MAX_ENDED_JOBS, JobStatus, NodeStatus
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.protocol.speed import Speed
from soapstone.protocol.storage_notes import (
    describe_lost_steps,
    describe_missing_backups,
    describe_quarantines,
)
from soapstone.spec.cluster_file import format_cluster
from soapstone.spec.errors import InputError, SoapstoneError, warn_user
from soapstone.spec.terminal_text import escape_cell
from soapstone.spec.units import format_bytes, format_seconds


def run_status(
    reference: Annotated[
        str | None,
        typer.Argument(
            metavar="[JOB_ID|DIR]", help="A job's id or `train` directory. Default: list the jobs."
        ),
    ] = None,
    limit: Annotated[
        int, typer.Option(min=0, help="The number of ended jobs to list.")
    ] = MAX_ENDED_JOBS,
    lists_all: Annotated[bool, typer.Option("--all", help="List every ended job.")] = False,
    as_json: options.AsJson = False,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Show the state and the committed step of one job, or of unfinished and recent jobs."""
    if reference is None:
        client = create_client(address, ca_file)
        if not as_json and _awaits_first_node(client):
            print("no node has joined yet, so the jobs are not known; start the nodes")
            return
        statuses = _list_jobs(client, None if lists_all else limit)
    else:
        with open_job(reference, address, ca_file) as (client, job_id):
            statuses = [client.get_status(job_id)]
    if as_json:
        options.print_json(statuses if reference is None else statuses[0])
    else:
        _print_jobs(statuses)
        _print_profiles(statuses, includes_normal=reference is not None)


def _format_loss(row: HistoryRow) -> str:
    if row.metrics.loss is None:
        return "skipped" if row.node_count else "unknown"
    return f"{row.metrics.loss:.4f}"


def run_checkpoints(
    reference: options.JobReference,
    as_json: options.AsJson = False,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """List the steps of a job that can be exported or resumed from."""
    with open_job(reference, address, ca_file) as (client, job_id):
        checkpoints = client.list_checkpoints(job_id)
        if message := describe_lost_steps(client.get_status(job_id)):
            warn_user(message)
    records = [
        {
            "step": checkpoint.row.metrics.step,
            "loss": checkpoint.row.metrics.loss,
            "committed_at": checkpoint.row.committed_at,
            "digest": checkpoint.row.digest,
            "pins": checkpoint.pins,
        }
        for checkpoint in checkpoints
    ]
    if as_json:
        options.print_json(records)
        return
    rows = [
        (
            str(checkpoint.row.metrics.step),
            _format_loss(checkpoint.row),
            format_time(checkpoint.row.committed_at),
            checkpoint.row.digest,
            ", ".join(checkpoint.pins),
        )
        for checkpoint in checkpoints
    ]
    print_table(("STEP", "LOSS", "COMMITTED", "DIGEST", "PINS"), rows)


def run_nodes(
    as_json: options.AsJson = False, address: options.Address = None, ca_file: options.CaFile = None
) -> None:
    """Show every node that has joined the cluster."""
    statuses = create_client(address, ca_file).list_nodes()
    if as_json:
        options.print_json(statuses)
        return
    header = (
        "NAME",
        "HOST",
        "RACK",
        "CORES",
        "GFLOP/S",
        "SPEED",
        "MEMORY",
        "FREE DISK",
        "JOB",
        "STATE",
    )
    print_table(header, map(_format_node, statuses))


def run_profile(
    output: Annotated[
        Path | None,
        typer.Option(
            "--output", metavar="FILE", help="The cluster file. Default: standard output."
        ),
    ] = None,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Write a cluster file with the figures that the nodes measured when they joined."""
    from soapstone.outputs.protection import check_text_outputs

    check_text_outputs({"--output": output}, None, {"--ca-file": ca_file})
    cluster = create_client(address, ca_file).get_cluster()
    if not cluster.nodes:
        raise SoapstoneError(f"the cluster at {address} has no node that can run a job")
    if output is None:
        print(format_cluster(cluster), end="")
    else:
        options.write_output("--output", output, format_cluster(cluster))


def _awaits_first_node(client: Client) -> bool:
    """Return whether the metadata is empty, and only a node can tell if the cluster is new."""
    with contextlib.suppress(InputError):  # Such metadata has no accounts yet.
        return not client.list_nodes() and client.get_metadata_health().log.lacks_witness
    return False


def _list_jobs(client: Client, limit: int | None) -> list[JobStatus]:
    statuses = client.list_jobs(limit, order="end")
    if sum(status.is_final for status in statuses) == limit:
        omitted_count = sum(client.get_summary().job_counts.values()) - len(statuses)
        if omitted_count > 0:
            print(f"{omitted_count} older ended jobs are not listed; see --all", file=sys.stderr)
    return statuses


def _print_jobs(statuses: Iterable[JobStatus]) -> None:
    """Print the table of jobs, without the optional columns in which no job has a value."""
    header = ["JOB", "NAME", "STATE", "STEP", "LOSS", "VALIDATION", "TOKENS/S", "ETA", "NODES"]
    header += ["ENDED", "OVERRIDES", "REASON"]
    rows = list(map(_format_job, statuses))
    is_shown = [
        name not in ("VALIDATION", "ENDED", "OVERRIDES") or any(row[index] for row in rows)
        for index, name in enumerate(header)
    ]
    print_table(list(compress(header, is_shown)), [list(compress(row, is_shown)) for row in rows])


def _print_profiles(statuses: Iterable[JobStatus], includes_normal: bool) -> None:
    """Print a line for each running job that is slower than predicted, or for each running job."""
    for status in statuses:
        if status.profile and (includes_normal or status.profile.slowdown):
            print(f"{status.job_id}: {status.profile.describe()}")


def _format_job(status: JobStatus) -> Sequence[str]:
    eta = ""
    if status.remaining_seconds is not None:
        eta = format_seconds(round(status.remaining_seconds))
    return (
        status.job_id,
        status.name,
        status.state,
        f"{status.step}/{status.last_step}",
        "" if status.loss is None else f"{status.loss:.4f}",
        "" if status.validation_loss is None else f"{status.validation_loss:.4f}",
        "" if status.tokens_per_second is None else f"{status.tokens_per_second:,.0f}",
        eta,
        str(len(status.nodes)),
        "" if status.ended_at is None else format_time(status.ended_at),
        " ".join(status.overrides),
        "; ".join(
            filter(
                None,
                [
                    status.reason,
                    status.loss_spike.describe() if status.loss_spike else None,
                    _describe_backup(status),
                    describe_missing_backups(status),
                    describe_lost_steps(status),
                    f"only one copy of step {status.step}" if status.copy_count == 1 else None,
                    describe_quarantines(status),
                ],
            )
        ),
    )


def _describe_backup(status: JobStatus) -> str | None:
    if status.pending_backup_step is None:
        return None
    return f"backup of step {status.pending_backup_step}: {status.backup_error or 'pending'}"


def _format_node(status: NodeStatus) -> Sequence[str]:
    node = status.node
    states = [
        "" if status.is_connected else "disconnected",
        "draining" if status.is_connected and status.is_draining else "",
        status.problem if status.quarantine or not status.is_draining else "",
    ]
    return (
        node.name,
        node.host,
        node.rack or "",
        str(node.cores),
        f"{node.cores * node.gflops_per_core:,.0f}",
        _format_speed(status.speed) if status.speed else "",
        f"{format_bytes(status.memory_bytes)} / {format_bytes(node.memory_bytes)}",
        format_bytes(status.free_disk_bytes),
        status.job_id or "",
        ", ".join(filter(None, states)) or "ready",
    )


def _format_speed(speed: Speed) -> str:
    slow = [("link", speed.link), ("disk", speed.disk)]
    return ", ".join([f"{speed.cpu:.0%}", *(f"{key} {rate:.0%}" for key, rate in slow if rate < 1)])


def format_time(unix_time: float) -> str:
    """Return `unix_time` in the local time zone, to a second."""
    return time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(unix_time))


def print_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> None:
    """Print one unwrapped line per row."""
    lines = [header, *(list(map(escape_cell, row)) for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    for line in lines:
        print("  ".join(map(str.ljust, line, widths)).rstrip())
