"""Finds the cluster of a job: by address, or from the directory of `train`."""

import contextlib
import os
import re
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from soapstone.cli.stored_job import find_stored_job
from soapstone.client import Client
from soapstone.client.arguments import check_token
from soapstone.outputs.directory import DirectoryLockedError, OutputDirectory
from soapstone.protocol.identity import JOB_ID_PREFIX
from soapstone.spec.errors import InputError, warn_user
from soapstone.spec.job import JOB_ID_PATTERN

TOKEN_VARIABLE = "SOAPSTONE_TOKEN"
# How long to wait for a locked directory whose cluster does not answer, as during its start.
BUSY_TIMEOUT_SECONDS = 60.0
BUSY_POLL_SECONDS = 0.1


class JobConnection(NamedTuple):
    """A job and a client of its cluster.

    `is_temporary` means that a directory's cluster was not started by `train` or `local`.
    `is_shared` means that another command has started it.
    """

    client: Client
    job_id: str
    is_temporary: bool = False
    is_shared: bool = False


def create_client(address: str | None, ca_file: Path | None) -> Client:
    """Return a client of `address`. The token is in the environment, never in an argument."""
    if not address:
        raise InputError("no cluster given: pass --address or set SOAPSTONE_ADDRESS")
    token = os.environ.get(TOKEN_VARIABLE, "").strip()
    if not token:
        raise InputError(f"{TOKEN_VARIABLE} is not set; it holds your token for {address}")
    check_token(token, TOKEN_VARIABLE)
    return Client(address, token, ca_file=ca_file)


def is_train_directory(reference: str) -> bool:
    """Return whether `reference` is a directory in which `train` has stored a job."""
    directory = OutputDirectory(Path(reference))
    with contextlib.suppress(PermissionError):
        return directory.job_path.is_file() and directory.state_path.is_dir()
    return False


def is_job_id(reference: str, address: str | None, ca_file: Path | None) -> bool:
    """Return whether `reference` is a job id, which shadows a directory of the same name."""
    if not reference.startswith(JOB_ID_PREFIX) or os.sep in reference:
        return False
    if not Path(reference).exists():
        return True
    if not address or not re.fullmatch(JOB_ID_PATTERN, reference) or is_train_directory(reference):
        return False
    statuses = create_client(address, ca_file).list_jobs(limit=None)
    if all(status.job_id != reference for status in statuses):
        return False
    warn_user(f"{reference} is the job; ./{reference} would be the directory")
    return True


@contextlib.contextmanager
def open_job(
    reference: str, address: str | None, ca_file: Path | None, is_writing: bool = False
) -> Iterator[tuple[Client, str]]:
    """Yield the client and the job id of `connect_job`."""
    with connect_job(reference, address, ca_file, is_writing) as connection:
        yield connection.client, connection.job_id


@contextlib.contextmanager
def connect_job(
    reference: str,
    address: str | None,
    ca_file: Path | None,
    is_writing: bool = False,
    needs_workers: bool = False,
) -> Iterator[JobConnection]:
    """Yield the job `reference`, which is a job id or the directory of `train`.

    Unless the caller `is_writing`, the directory's disk may be full or read-only. If it
    `needs_workers`, it waits for the end of another command's cluster that has none.
    """
    if not is_train_directory(reference):
        if os.sep in reference or not reference.startswith(JOB_ID_PREFIX):
            raise InputError(f"{reference!r} is not a job id or a directory of `soapstone train`")
        yield JobConnection(create_client(address, ca_file), reference)
        return
    if address and address != os.environ.get("SOAPSTONE_ADDRESS"):
        warn_user(f"--address {address} is not used to open {reference}, a directory of `train`")
    with contextlib.ExitStack() as stack:
        directory = OutputDirectory(Path(reference))
        deadline = time.monotonic() + BUSY_TIMEOUT_SECONDS
        while True:
            try:
                connection = stack.enter_context(
                    _open_directory(directory, is_writing, needs_workers)
                )
                break
            except DirectoryLockedError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(BUSY_POLL_SECONDS)
        yield connection


@contextlib.contextmanager
def _open_directory(
    directory: OutputDirectory, is_writing: bool, needs_workers: bool
) -> Iterator[JobConnection]:
    """Use the directory's cluster if it runs, and otherwise start its stores without workers."""
    from soapstone.local.launcher import EmbeddedCluster
    from soapstone.local.scratch import open_for_reading
    from soapstone.local.sharing import share_cluster

    with share_cluster(directory) as shared:
        # Under Slurm, the cluster of `train` has workers but lists none of their nodes.
        if shared is not None and (shared.nodes or not (needs_workers and shared.is_temporary)):
            client = Client(shared.address, shared.token, ca_file=shared.ca_file)
            job_id = _get_job_id(client, directory)
            yield JobConnection(client, job_id, shared.is_temporary, is_shared=True)
            return
    with (
        directory if is_writing else open_for_reading(directory) as opened,
        EmbeddedCluster(opened, None, is_temporary=True) as cluster,
    ):
        cluster.wait_for_nodes()
        client = cluster.create_client()
        with cluster.serve_readers():
            yield JobConnection(client, _get_job_id(client, directory), is_temporary=True)


def _get_job_id(client: Client, directory: OutputDirectory) -> str:
    if (status := find_stored_job(client, directory)) is None:
        raise InputError(f"{directory.path}: the directory holds no job")
    return status.job_id
