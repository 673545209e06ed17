"""`soapstone recover`: continues from the latest reachable metadata if witnesses are gone."""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

from soapstone.cli import options
from soapstone.cli.connection import create_client, is_train_directory
from soapstone.client import Client
from soapstone.outputs.directory import OutputDirectory
from soapstone.protocol.api import Recovery
from soapstone.spec.errors import InputError

LOSS_WARNING = (
    "Later steps and commands may be lost, also revocations of tokens: check `soapstone user list`."
)


def run_recover(
    accepts_loss: Annotated[
        bool,
        typer.Option(
            "--accept-loss", help="Seal all jobs, and continue unfinished ones under new ids."
        ),
    ] = False,
    directory: Annotated[
        str | None, typer.Option(metavar="DIR", help="The directory of `train` to recover.")
    ] = None,
    as_json: options.AsJson = False,
    address: options.Address = None,
    ca_file: options.CaFile = None,
) -> None:
    """Show what is missing after a loss of metadata, or continue without it."""
    with _open_cluster(directory, address, ca_file) as client:
        recovery = client.get_recovery()
        if accepts_loss and recovery.problem is not None:
            recovery = replace(recovery, successors=client.accept_loss().successors)
            lines = _describe_result(recovery)
        else:
            lines = _describe_proposal(recovery)
    if as_json:
        options.print_json(recovery)
    else:
        print("\n".join(lines))


@contextlib.contextmanager
def _open_cluster(
    directory: str | None, address: str | None, ca_file: Path | None
) -> Iterator[Client]:
    if directory is None:
        yield create_client(address, ca_file)
        return
    if not is_train_directory(directory):
        raise InputError(f"--directory {directory}: not a directory of `soapstone train`")
    from soapstone.local.launcher import EmbeddedCluster

    with (
        OutputDirectory(Path(directory)) as opened,
        EmbeddedCluster(opened, None, is_temporary=True) as cluster,
    ):
        if cluster.find_persistent_problem() is None:
            cluster.wait_for_nodes()  # Their stores may be ahead of the metadata.
        yield cluster.create_client()


def _describe_proposal(recovery: Recovery) -> list[str]:
    if recovery.problem is None:
        return ["nothing to recover: the cluster has all of its metadata"]
    job_ids = recovery.job_ids
    source = recovery.source_node and f"the replica on node {recovery.source_node}"
    return [
        recovery.problem,
        f"`recover --accept-loss` would continue from {source or 'the metadata store'}.",
        f"It would seal all jobs. Unfinished ones would continue as new jobs: {len(job_ids)}",
        *(f"  {job_id}" for job_id in job_ids),
        LOSS_WARNING,
    ]


def _describe_result(recovery: Recovery) -> list[str]:
    waiting_ids = [job_id for job_id in recovery.job_ids if job_id not in recovery.successors]
    return [
        "began a new timeline; all earlier jobs are sealed",
        *(f"{job_id} continues as {new_id}" for job_id, new_id in recovery.successors.items()),
        *(f"{job_id} has no successor; `status` says why" for job_id in waiting_ids),
        LOSS_WARNING,
    ]
