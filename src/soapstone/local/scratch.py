"""Lets an embedded cluster serve the stores of a directory whose disk is full or read-only."""

import os
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from soapstone.outputs.directory import OutputDirectory
from soapstone.spec.errors import SoapstoneError
from soapstone.spec.units import format_bytes
from soapstone.storage.replica_files import REPLICA_DIRECTORY_NAME

# For the metadata, the logs and each node's measurement of its disk.
MIN_FREE_BYTES = 32 << 20

_REPLICAS_NAME = "replicas"


def find_write_problem(path: Path, min_free_bytes: int) -> str | None:
    """Return why `min_free_bytes` cannot be written in the directory `path`, or None."""
    if not os.access(path, os.W_OK):
        return f"{path} is read-only"
    if (free_bytes := shutil.disk_usage(path).free) < min_free_bytes:
        return f"the disk of {path} is full ({format_bytes(free_bytes)} free)"
    return None


def find_copied_replica(state_path: Path, node_name: str) -> str | None:
    """Return the directory with the node's replica, if `open_for_reading` has copied that."""
    path = state_path / _REPLICAS_NAME / node_name
    return str(path) if path.is_dir() else None


@contextmanager
def open_for_reading(directory: OutputDirectory) -> Iterator[OutputDirectory]:
    """Lock `directory`, and yield a directory in which a cluster without workers can run on it.

    If `directory` cannot be written, that is a temporary one, with links to the nodes' stores and
    copies of the metadata and its replicas. Changes to those copies are lost.
    """
    with directory:
        problem = find_write_problem(directory.state_path, MIN_FREE_BYTES)
        if problem is None:
            yield directory
            return
        parents = map(Path, (os.environ.get("TMPDIR", "/tmp"), "/var/tmp", "/dev/shm"))
        parent = next((p for p in parents if not find_write_problem(p, MIN_FREE_BYTES)), None)
        if parent is None:
            raise SoapstoneError(f"{problem}, and no temporary directory has space; set TMPDIR")
        with (
            tempfile.TemporaryDirectory(prefix="soapstone-", dir=parent) as name,
            OutputDirectory(Path(name)) as scratch,
        ):
            skipped = shutil.ignore_patterns("node*", "initial-*")
            shutil.copytree(directory.state_path, scratch.state_path, ignore=skipped)
            for path in directory.state_path.glob("node*"):
                copy_path = scratch.state_path / _REPLICAS_NAME / path.name / REPLICA_DIRECTORY_NAME
                copy_path.parent.mkdir(parents=True)
                with suppress(FileNotFoundError):
                    shutil.copytree(path / REPLICA_DIRECTORY_NAME, copy_path)
            for path in (scratch.state_path, *scratch.state_path.rglob("*")):
                path.chmod(0o700)  # The original may be read-only by its modes.
            for path in directory.state_path.glob("node*"):
                (scratch.state_path / path.name).symlink_to(path)
            yield scratch
