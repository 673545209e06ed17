"""Every access of a node to a backup's path or URL. Only a backup's child process calls this."""

import posixpath
import stat
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec

from soapstone.atomic_files import create_directory
from soapstone.data.files import exists, read_file
from soapstone.data.roots import check_access
from soapstone.jobs.backup import MANIFEST_NAME, PART_DIRECTORIES, Manifest
from soapstone.models.export_layout import OPTIMIZER_NAME
from soapstone.models.publishing import remove_stagings
from soapstone.protocol.messages import WriteBackup
from soapstone.spec.errors import refuse_unwritable
from soapstone.storage.disk import BUFFER_BYTES
from soapstone.storage.errors import StoreError

PRIVATE_DIRECTORY_MODE = 0o700

ProgressCallback = Callable[[int], None]
"""Takes a byte count, and cancels the backup by raising."""


def publish_backup(
    request: WriteBackup,
    staging_directory: Path | None,
    write_directory: Callable[[Path, ProgressCallback], None],
    on_progress: ProgressCallback,
) -> None:
    """Return once `request.url` holds a complete backup. Only a URL has a `staging_directory`."""

    def record_progress(byte_count: int) -> None:
        _check_destination(request.url)
        on_progress(byte_count)

    record_progress(0)  # A cancelled writer must not remove its successor's files.
    if staging_directory is None:
        remove_stagings(Path(request.url).parent)
        remove_stagings(Path(request.url) / OPTIMIZER_NAME)  # The first release staged here.
    if _is_complete(request):
        return
    if staging_directory is None:
        _create_private_directory(Path(request.url).parent)
        write_directory(Path(request.url), record_progress)
        return
    write_directory(staging_directory, record_progress)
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
    """Upload the manifest last, because it marks the backup as complete.

    Nothing is removed, because another node may complete the same backup at any time.
    """
    from fsspec.core import url_to_fs

    # A transaction covers all writes of its instance, so the instance is not shared.
    filesystem, root = url_to_fs(url, use_listings_cache=False, skip_instance_cache=True)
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
