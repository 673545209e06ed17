"""Periodic backups: a node writes the format of `export --full-state` to a path or URL."""

import posixpath
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec

from soapstone.data.files import exists, is_url, read_file
from soapstone.jobs.backup import MANIFEST_NAME, Manifest
from soapstone.node.backup_process import BackupTask, run_backup_process
from soapstone.protocol.messages import WriteBackup
from soapstone.storage.disk import BUFFER_BYTES
from soapstone.storage.errors import StoreError
from soapstone.storage.store import ChunkStore


def back_up_state(
    store: ChunkStore, request: WriteBackup, secret: str, is_cancelled: threading.Event
) -> None:
    """Return once `request.url` holds a complete backup. A URL's is staged on the node's disk."""

    def record_progress(byte_count: int) -> None:
        if is_cancelled.is_set():
            raise StoreError(f"the backup to {request.url} was cancelled")
        store.disk.transferred_bytes += byte_count

    def write_directory(directory: str) -> None:
        task = BackupTask(request, directory, secret, store.disk.timeout_seconds)
        run_backup_process(task, record_progress)

    if _is_complete(request):
        return
    if not is_url(request.url):
        write_directory(request.url)
        return
    with store.disk.create_temporary_directory() as staging_directory:
        write_directory(str(staging_directory))
        _upload_directory(staging_directory, request.url, record_progress)


def _is_complete(request: WriteBackup) -> bool:
    manifest_url = f"{request.url}/{MANIFEST_NAME}"
    with suppress(msgspec.DecodeError):
        if exists(manifest_url):
            return (
                msgspec.json.decode(read_file(manifest_url), type=Manifest).digest == request.digest
            )
    return False


def _upload_directory(directory: Path, url: str, record_progress: Callable[[int], None]) -> None:
    """Upload the manifest last, because it marks the backup as complete."""
    from fsspec.core import url_to_fs

    filesystem, root = url_to_fs(url, use_listings_cache=False)
    if filesystem.exists(f"{root}/{MANIFEST_NAME}"):
        filesystem.rm_file(f"{root}/{MANIFEST_NAME}")
    paths = [path for path in directory.rglob("*") if path.is_file()]
    for path in sorted(paths, key=lambda path: path.name == MANIFEST_NAME):
        target = f"{root}/{path.relative_to(directory)}"
        filesystem.makedirs(posixpath.dirname(target), exist_ok=True)
        with path.open("rb") as source, filesystem.open(target, "wb") as destination:
            while data := source.read(BUFFER_BYTES):
                destination.write(data)
                record_progress(len(data))
