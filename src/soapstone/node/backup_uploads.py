"""Uploads a staged backup to its URL. Only a backup's child process calls this."""

import gc
import posixpath
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import xxhash

from soapstone.data.retries import retry_transient_errors
from soapstone.data.roots import is_s3_url
from soapstone.models.export_layout import MANIFEST_NAME
from soapstone.planner.memory.backups import UPLOAD_PART_BYTES
from soapstone.storage.disk import BUFFER_BYTES

_CHECKSUM_KEY = "soapstone-xxh3"

ProgressCallback = Callable[[int], None]
"""Takes a byte count, and cancels the backup by raising."""


def upload_directory(directory: Path, url: str, on_progress: ProgressCallback) -> None:
    """Upload the files of `directory`, and last the manifest, which marks the backup as complete.

    Nothing is removed, because another node may complete the same backup at any time.
    """
    paths = [path for path in directory.rglob("*") if path.is_file()]
    for path in sorted(paths, key=lambda path: (path.name == MANIFEST_NAME, path)):
        _upload_file(path, f"{url}/{path.relative_to(directory)}", on_progress)
        gc.collect()  # Each file has a client of its own, whose reference cycles hold its buffers.


@retry_transient_errors
def _upload_file(path: Path, url: str, on_progress: ProgressCallback) -> None:
    """Upload `path`, unless an earlier attempt has left its content in the S3 object `url`."""
    from fsspec.core import url_to_fs

    # A new instance loads the current credentials, and its transaction covers no other write.
    filesystem, target = url_to_fs(url, use_listings_cache=False, skip_instance_cache=True)
    options: dict[str, Any] = {}
    if is_s3_url(url):
        hasher = xxhash.xxh3_128()
        for block in _read_blocks(path, on_progress):
            hasher.update(block)
        with suppress(FileNotFoundError, PermissionError):  # A bucket may be write-only.
            if filesystem.metadata(target).get(_CHECKSUM_KEY) == hasher.hexdigest():
                return
        options["block_size"] = UPLOAD_PART_BYTES
        options["Metadata"] = {_CHECKSUM_KEY: hasher.hexdigest()}
    else:  # On S3, this would create a missing bucket.
        filesystem.makedirs(posixpath.dirname(target), exist_ok=True)
    # Without a transaction, fsspec also commits a file that an exception has cut short.
    with filesystem.transaction, filesystem.open(target, "wb", **options) as file:
        for block in _read_blocks(path, on_progress):
            file.write(block)


def _read_blocks(path: Path, on_progress: ProgressCallback) -> Iterator[bytes]:
    with path.open("rb") as file:
        while block := file.read(BUFFER_BYTES):
            yield block
            on_progress(len(block))
