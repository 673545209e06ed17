"""The agent's side of a backup, which never touches the destination.

A thread in a frozen file system would keep even a killed agent alive, with its directory's lock.
"""

import os
import secrets
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext, suppress
from multiprocessing.connection import wait
from pathlib import Path

from soapstone.atomic_files import create_directory, write_atomically
from soapstone.data.roots import get_process_roots, is_url
from soapstone.node import backup_cleanup, backup_process
from soapstone.node.background_process import BackgroundProcess
from soapstone.node.backup_destination import BackupReport
from soapstone.node.backup_memory import BackupWriters
from soapstone.node.backup_messages import FollowerTask, PartLayout, PartRequest
from soapstone.node.backup_parts import BackupTask
from soapstone.protocol.messages import WriteBackup
from soapstone.storage.disk import Disk
from soapstone.storage.errors import StoreError
from soapstone.storage.store import ChunkStore
from soapstone.transport.child_process import connect_to_child
from soapstone.transport.connection import Connection

POLL_SECONDS = 1.0
_DESTINATIONS_DIRECTORY_NAME = "backup_destinations"


def back_up_state(
    store: ChunkStore,
    request: WriteBackup,
    secret: str,
    is_cancelled: threading.Event,
    on_progress: Callable[[], None] = lambda: None,
    on_start: Callable[[int], None] = lambda process_id: None,
    is_requested: threading.Event | None = None,
) -> BackupReport:
    """Complete the backup at `request.url`, and return what the destination then has.

    A backup to a URL is staged on the node's disk, and completed only while it `is_requested`.
    """

    def check_cancelled() -> None:
        if is_cancelled.is_set():
            raise StoreError(f"the backup to {request.url} was cancelled")

    def handle_report(report: int | PartRequest) -> bool:
        while report is True and is_requested and not is_requested.wait(POLL_SECONDS):
            check_cancelled()
        on_progress()
        return True

    is_recorded = not (is_url(request.url) or request.is_check_only)
    with _record_destination(store.disk, Path(request.url)) if is_recorded else nullcontext():
        return _run_child(store, request, None, secret, check_cancelled, handle_report, on_start)


def follow_leader(
    store: ChunkStore, task: FollowerTask, secret: str, leader: Connection, writers: BackupWriters
) -> None:
    """Write the parts that `leader` assigns, until it has no more or closes the connection."""
    timeout_seconds = task.request.timeout_seconds
    progressed_at = time.monotonic()

    def check_progress() -> None:
        writers.check_follower(task.request.job_id)
        if time.monotonic() - progressed_at > timeout_seconds:
            raise StoreError(f"no progress for {timeout_seconds:g} s; the destination may hang")

    def relay_report(report: int | PartRequest) -> int | None:
        nonlocal progressed_at
        leader.send(report)
        reply: int | None = True if isinstance(report, int) else leader.receive(int | None)
        progressed_at = time.monotonic()
        return reply

    leader.socket.settimeout(timeout_seconds)
    with writers.track_writer(task.request.job_id, task.memory_bytes) as on_start:
        _run_child(store, task.request, task.layout, secret, check_progress, relay_report, on_start)


def _run_child(
    store: ChunkStore,
    request: WriteBackup,
    layout: PartLayout | None,
    secret: str,
    check_cancelled: Callable[[], None],
    handle_report: Callable[[int | PartRequest], int | None],
    on_start: Callable[[int], None],
) -> BackupReport:
    """Return the child's result. `handle_report` returns the reply to each of its other reports."""
    disk = store.disk
    with ExitStack() as stack:
        staging_directory = None
        if is_url(request.url):
            staging_directory = str(stack.enter_context(disk.create_temporary_directory()) / "step")
        background = BackgroundProcess()

        def prepare_child(process_id: int) -> None:
            if request.has_low_priority:
                background.lower_priority(process_id)
            on_start(process_id)

        child = stack.enter_context(connect_to_child(backup_process.__name__, prepare_child))
        settings = (secret, disk.timeout_seconds, get_process_roots(), store.identity.name)
        while True:
            has_report = wait([child.socket], POLL_SECONDS)
            check_cancelled()
            if not has_report:
                if background.has_computed():
                    disk.transferred_bytes += 1
                    handle_report(0)
                continue
            report = child.receive(bool | int | str | PartRequest | BackupReport | None)
            if report is None:  # The child has finished its imports, so this send cannot block.
                child.send(BackupTask(request, staging_directory, *settings, layout))
                continue
            if isinstance(report, BackupReport):
                return report
            if isinstance(report, str):
                raise StoreError(report)
            if isinstance(report, int):  # The controller must also see a check's progress.
                disk.transferred_bytes += max(report, 1)
            child.send(handle_report(report))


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
