"""Finds the cluster of a job: by address, or from the directory of `train`."""

import contextlib
import json
import os
from collections.abc import Iterator
from pathlib import Path

from soapstone.client import Client
from soapstone.outputs.directory import OutputDirectory
from soapstone.protocol.identity import JOB_ID_PREFIX
from soapstone.spec.errors import InputError, warn_user

TOKEN_VARIABLE = "SOAPSTONE_TOKEN"


def create_client(address: str | None, ca_file: Path | None) -> Client:
    """Return a client of `address`. The token is in the environment, never in an argument."""
    if not address:
        raise InputError("no cluster given: pass --address or set SOAPSTONE_ADDRESS")
    token = os.environ.get(TOKEN_VARIABLE, "").strip()
    if not token:
        raise InputError(f"{TOKEN_VARIABLE} is not set; it holds your token for {address}")
    if not (token.isascii() and token.isprintable()):
        raise InputError(f"{TOKEN_VARIABLE}: expected one line of printable ASCII characters")
    return Client(address, token, ca_file=ca_file)


def is_train_directory(reference: str) -> bool:
    """Return whether `reference` is a directory in which `train` has stored a job."""
    directory = OutputDirectory(Path(reference))
    with contextlib.suppress(PermissionError):
        return directory.job_path.is_file() and directory.state_path.is_dir()
    return False


@contextlib.contextmanager
def open_job(
    reference: str, address: str | None, ca_file: Path | None, is_writing: bool = False
) -> Iterator[tuple[Client, str]]:
    """Yield a client and the job id of `reference`, a job id or the directory of `train`.

    Unless the caller `is_writing`, the directory's disk may be full or read-only.
    """
    if not is_train_directory(reference):
        if os.sep in reference or not reference.startswith(JOB_ID_PREFIX):
            raise InputError(f"{reference!r} is not a job id or a directory of `soapstone train`")
        yield create_client(address, ca_file), reference
        return
    if address and address != os.environ.get("SOAPSTONE_ADDRESS"):
        warn_user(f"--address {address} is not used: {reference} is a directory of `train`")
    with _open_directory(OutputDirectory(Path(reference)), is_writing) as client:
        statuses = client.list_jobs()
        if not statuses:
            raise InputError(f"{reference}: the directory holds no job")
        yield client, statuses[0].job_id


@contextlib.contextmanager
def _open_directory(directory: OutputDirectory, is_writing: bool) -> Iterator[Client]:
    """Use the directory's cluster if it runs, and otherwise start its stores without workers."""
    from soapstone.local.launcher import EmbeddedCluster
    from soapstone.local.scratch import open_for_reading

    if directory.is_locked() and directory.cluster_path.exists():
        description = json.loads(directory.cluster_path.read_bytes())
        yield Client(description["address"], description["token"])
        return
    with (
        directory if is_writing else open_for_reading(directory) as opened,
        EmbeddedCluster(opened, None) as cluster,
    ):
        cluster.wait_for_nodes()
        yield cluster.create_client()
