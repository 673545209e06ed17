"""Periodic backups: a node writes the format of `export --full-state` to a path or URL."""

import posixpath
import stat
import threading
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec

from soapstone.atomic_files import create_directory
from soapstone.data.files import exists, read_file
from soapstone.data.roots import check_access, get_process_roots, is_url
from soapstone.jobs.backup import MANIFEST_NAME, PART_DIRECTORIES, Manifest
from soapstone.models.publishing import remove_stagings
from soapstone.node.backup_process import BackupTask, run_backup_process
from soapstone.protocol.messages import WriteBackup
from soapstone.spec.errors import refuse_unwritable
from soapstone.storage.disk import BUFFER_BYTES
from soapstone.storage.errors import StoreError
from soapstone.storage.store import ChunkStore

PRIVATE_DIRECTORY_MODE = 0o700


def back_up_state(
    store: ChunkStore,
    request: WriteBackup,
    secret: str,
    is_cancelled: threading.Event,
    on_progress: Callable[[], None] = lambda: None,
) -> None:
    """Return once `request.url` holds a complete backup. A URL's is staged on the node's disk."""

    def record_progress(byte_count: int) -> None:
        if is_cancelled.is_set():
            raise StoreError(f"the backup to {request.url} was cancelled")
        _check_destination(request.url)
        store.disk.transferred_bytes += byte_count
        on_progress()

    def write_directory(directory: str) -> None:
        task = BackupTask(
            request, directory, secret, store.disk.timeout_seconds, get_process_roots()
        )
        run_backup_process(task, record_progress)

    _check_destination(request.url)
    if not is_url(request.url):
        record_progress(0)  # A cancelled writer must not remove its successor's files.
        remove_stagings(Path(request.url).parent)
    if _is_complete(request):
        return
    if not is_url(request.url):
        _create_private_directory(Path(request.url).parent)
        write_directory(request.url)
        return
    with store.disk.create_temporary_directory() as staging_directory:
        write_directory(str(staging_directory))
        if not _is_complete(request):  # Another node may have taken over in the meantime.
            _upload_directory(staging_directory, request.url, record_progress)


def _check_destination(url: str) -> None:
    """Files are renamed into place, so only a directory's link could redirect a write."""
    for relative_path in PART_DIRECTORIES.values():
        check_access(f"{url}/{relative_path}")


def _create_private_directory(path: Path) -> None:
    """Create the directory of one job's backups, or close an existing one to other accounts."""
    with refuse_unwritable("directory", path):
        create_directory(path, PRIVATE_DIRECTORY_MODE)
    if not path.is_symlink() and path.stat().st_mode & stat.S_IRWXO:
        with suppress(OSError):  # Some network file systems have no modes.
            path.chmod(PRIVATE_DIRECTORY_MODE)


def _is_complete(request: WriteBackup) -> bool:
    """Return whether the backup exists. Raise StoreError if another job's has its URL."""
    manifest_url = f"{request.url}/{MANIFEST_NAME}"
    with suppress(msgspec.DecodeError):
        if exists(manifest_url):
            digest = msgspec.json.decode(read_file(manifest_url), type=Manifest).digest
            if digest != request.digest:
                raise StoreError(
                    f"it holds another job's backup, with digest {digest}, expected "
                    f"{request.digest}; move that, or set another checkpoint.backup_url"
                )
            return True
    return False


def _upload_directory(directory: Path, url: str, record_progress: Callable[[int], None]) -> None:
    """Upload the manifest last, because it marks the backup as complete."""
    from fsspec.core import url_to_fs

    # A transaction covers all writes of its instance, so the instance is not shared.
    filesystem, root = url_to_fs(url, use_listings_cache=False, skip_instance_cache=True)
    if filesystem.exists(f"{root}/{MANIFEST_NAME}"):
        filesystem.rm_file(f"{root}/{MANIFEST_NAME}")
    paths = [path for path in directory.rglob("*") if path.is_file()]
    for path in sorted(paths, key=lambda path: path.name == MANIFEST_NAME):
        target = f"{root}/{path.relative_to(directory)}"
        filesystem.makedirs(posixpath.dirname(target), exist_ok=True)
        _upload_file(path, filesystem, target, record_progress)


def _upload_file(
    path: Path, filesystem: Any, target: str, record_progress: Callable[[int], None]
) -> None:
    """Without a transaction, fsspec also commits a file that an exception has cut short."""
    with filesystem.transaction, path.open("rb") as source, filesystem.open(target, "wb") as file:
        while data := source.read(BUFFER_BYTES):
            file.write(data)
            record_progress(len(data))
