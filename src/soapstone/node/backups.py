"""The agent's side of a backup, which never touches the destination.

A thread in a frozen file system would keep even a killed agent alive, with its directory's lock.
"""

import os
import secrets
import subprocess
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from multiprocessing.connection import wait
from pathlib import Path

from soapstone.atomic_files import create_directory, write_atomically
from soapstone.data.roots import get_process_roots, is_url
from soapstone.node import backup_cleanup, backup_process
from soapstone.node.backup_destination import BackupReport
from soapstone.protocol.messages import WriteBackup
from soapstone.storage.disk import Disk
from soapstone.storage.errors import StoreError
from soapstone.storage.store import ChunkStore
from soapstone.transport.child_process import connect_to_child

POLL_SECONDS = 1.0
_DESTINATIONS_DIRECTORY_NAME = "backup_destinations"


def back_up_state(
    store: ChunkStore,
    request: WriteBackup,
    secret: str,
    is_cancelled: threading.Event,
    on_progress: Callable[[], None] = lambda: None,
) -> BackupReport:
    """Complete the backup at `request.url`, and return what the destination then has.

    A backup to a URL is staged on the node's disk.
    """
    disk = store.disk
    with ExitStack() as stack:
        staging_directory = None
        if is_url(request.url):
            staging_directory = str(stack.enter_context(disk.create_temporary_directory()) / "step")
        elif not request.is_check_only:
            stack.enter_context(_record_destination(disk, Path(request.url)))
        child = stack.enter_context(connect_to_child(backup_process.__name__))
        child.send(
            backup_process.BackupTask(
                request, staging_directory, secret, disk.timeout_seconds, get_process_roots()
            )
        )
        # The child reports byte counts, each of which needs a reply, then an error or a result.
        while True:
            has_report = wait([child.socket], POLL_SECONDS)
            if is_cancelled.is_set():
                raise StoreError(f"the backup to {request.url} was cancelled")
            if not has_report:
                continue
            if isinstance(report := child.receive(int | str | BackupReport), BackupReport):
                return report
            if isinstance(report, str):
                raise StoreError(report)
            disk.transferred_bytes += max(report, 1)  # The controller must see a check's progress.
            on_progress()
            child.send(True)


def list_destination_records(disk: Disk) -> list[Path]:
    """Return the files that name the places at which backups of this node have not succeeded."""
    with suppress(OSError):
        return list((disk.directory / _DESTINATIONS_DIRECTORY_NAME).iterdir())
    return []


def clean_destination(record_path: Path, timeout_seconds: float) -> None:
    """Remove what was abandoned at the destination in `record_path`, and then that file."""
    with suppress(OSError, subprocess.SubprocessError):
        command = [sys.executable, "-P", "-m", backup_cleanup.__name__]
        subprocess.run(command, input=record_path.read_bytes(), timeout=timeout_seconds, check=True)
        record_path.unlink()


@contextmanager
def _record_destination(disk: Disk, destination: Path) -> Iterator[None]:
    """Clean `destination` after a failure, or after a crash at the next start-up."""
    record_path = disk.directory / _DESTINATIONS_DIRECTORY_NAME / secrets.token_hex(8)
    content = os.fsencode("\0".join((str(destination), *get_process_roots())))
    with suppress(OSError):  # A node with a full disk still writes backups.
        create_directory(record_path.parent)
        write_atomically(record_path, content, mode=0o600)
    try:
        yield
    except Exception:
        clean_destination(record_path, disk.timeout_seconds)
        raise
    with suppress(OSError):
        record_path.unlink()
