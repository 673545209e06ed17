"""Lets other commands use the running cluster of a directory, through its `cluster.json`.

Each of them holds a shared lock on that file. The command that runs the cluster takes the
exclusive lock before it stops, and removes the file under it.
"""

import fcntl
import os
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import msgspec

from soapstone.atomic_files import try_lock
from soapstone.client.http import find_channel_address
from soapstone.local.tls_files import CA_FILE_NAME
from soapstone.outputs.directory import OutputDirectory

POLL_SECONDS = 0.05
READER_TIMEOUT_SECONDS = 3600.0


class ClusterDescription(msgspec.Struct, frozen=True):
    """The keys of `cluster.json` that another command needs.

    `directory_id` is the device and inode of the directory, in which a copy of it differs.
    A cluster that `is_temporary` serves a command other than `train` or `local`. One that spans
    machines uses TLS, and has a `shared_path`, since each machine has its own device numbers.
    """

    address: str
    token: str
    nodes: list[object]
    directory_id: tuple[int, int] | None = None
    is_temporary: bool = False
    shared_path: str | None = None

    @property
    def ca_file(self) -> Path | None:
        """The authority of the controller's certificate."""
        if self.shared_path is None:
            return None
        return OutputDirectory(Path(self.shared_path)).state_path / CA_FILE_NAME


@contextmanager
def share_cluster(directory: OutputDirectory) -> Iterator[ClusterDescription | None]:
    """Yield the cluster that runs in `directory`, if any, and delay its stop until the exit."""
    with ExitStack() as stack:
        description = None
        with suppress(FileNotFoundError, BlockingIOError, ValueError):
            file = stack.enter_context(directory.cluster_path.open("rb"))
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
            if os.path.samestat(os.fstat(file.fileno()), directory.cluster_path.stat()):
                description = msgspec.json.decode(file.read(), type=ClusterDescription)
        if description is None or not _is_running(directory, description):
            description = None
            stack.close()
        yield description


def has_temporary_cluster(directory: OutputDirectory) -> bool:
    """Return whether `cluster.json` is that of a command such as `verify`, on any machine."""
    with suppress(OSError, ValueError):
        content = directory.cluster_path.read_bytes()
        return msgspec.json.decode(content, type=ClusterDescription).is_temporary
    return False


def wait_for_readers(directory: OutputDirectory) -> None:
    """Return once no command is in `share_cluster`, and remove `cluster.json`."""
    deadline = time.monotonic() + READER_TIMEOUT_SECONDS
    with suppress(OSError), directory.cluster_path.open("r+b") as file:
        if not try_lock(file.fileno(), directory.path):
            print(f"waiting for other commands that read {directory.path}", file=sys.stderr)
        while not try_lock(file.fileno(), directory.path) and time.monotonic() < deadline:
            time.sleep(POLL_SECONDS)
        remove_cluster_file(directory)


def remove_cluster_file(directory: OutputDirectory) -> None:
    """Remove `cluster.json`, unless the path of the locked `directory` now names another one."""
    if not directory.is_moved():
        directory.cluster_path.unlink(missing_ok=True)


def _is_running(directory: OutputDirectory, description: ClusterDescription) -> bool:
    """Return whether the cluster of `description` is alive and belongs to `directory`.

    A killed cluster leaves its `cluster.json` behind, and a copied directory has the original's.
    """
    is_same_path = description.shared_path == str(directory.path.resolve())
    return (
        (is_same_path or description.directory_id == directory.get_id())
        and directory.is_locked()
        and find_channel_address(description.address.split(","), description.ca_file) is not None
    )
