"""Every access of a node to a backup's path or URL. Only a backup's child process calls this."""

import posixpath
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec

from soapstone.atomic_files import write_json
from soapstone.data.file_status import exists
from soapstone.data.files import read_file
from soapstone.data.roots import check_access, is_url
from soapstone.jobs.backup import MANIFEST_NAME, PART_DIRECTORIES, Manifest
from soapstone.models.export_layout import OPTIMIZER_NAME
from soapstone.models.publishing import remove_stagings
from soapstone.node.backup_directory import open_job_directory
from soapstone.node.backup_uploads import ProgressCallback, upload_directory
from soapstone.protocol.messages import WriteBackup
from soapstone.spec.errors import InputError
from soapstone.storage.errors import StoreError


class BackupReport(msgspec.Struct, frozen=True):
    """What a node has found at the destination. See `CopyFinished`."""

    absent_steps: tuple[int, ...] = ()
    writer_nodes: tuple[str, ...] = ()
    step_digests: tuple[tuple[int, str], ...] = ()
    writerless_steps: tuple[int, ...] = ()


class _ManifestSummary(msgspec.Struct):
    digest: str
    writer_nodes: tuple[str, ...] = ()


def publish_backup(
    request: WriteBackup,
    staging_directory: Path | None,
    write_directory: Callable[[Path, ProgressCallback], None],
    on_progress: ProgressCallback,
    wait_for_controller: Callable[[], object] = lambda: None,
) -> None:
    """Return once `request.url` holds a complete backup. Only a URL has a `staging_directory`.

    No upload is atomic, and all attempts write the same parts. Their small files can differ, so
    those follow `wait_for_controller`, which returns while this attempt is the requested one.
    """

    def record_progress(byte_count: int) -> None:
        _check_destination(request.url)
        on_progress(byte_count)

    record_progress(0)  # A cancelled writer must not remove its successor's files.
    if staging_directory is None:
        path = Path(request.url)
        with open_job_directory(path.parent, may_create=True) as directory:
            remove_stagings(directory)
            remove_stagings(directory / path.name / OPTIMIZER_NAME)  # The first release's.
            if not _is_complete(request):
                write_directory(directory / path.name, record_progress)
            else:
                _add_writer(directory / path.name / MANIFEST_NAME, request.writer_nodes)
        return
    if not _is_complete(request):
        write_directory(staging_directory, record_progress)
        wait_for_controller()
        upload_unless_complete(staging_directory, request, record_progress)


def upload_unless_complete(
    directory: Path, request: WriteBackup, on_progress: ProgressCallback
) -> None:
    """Upload the files of `directory`, unless another node has completed the backup meanwhile."""
    if not _is_complete(request):
        upload_directory(directory, request.url, on_progress)


def inspect_destination(request: WriteBackup, on_progress: ProgressCallback) -> BackupReport:
    """Look for `request.checked_steps`. At the path `request.url`, only its `digest` counts."""
    has_digest = bool(request.digest) and not is_url(request.url)
    manifest = _find_manifest(request.url) if has_digest else None
    if manifest is not None and manifest.digest != request.digest:
        manifest = None
    absent_steps, step_digests, writerless_steps = [], [], []
    for step in request.checked_steps:
        on_progress(0)
        url = f"{posixpath.dirname(request.url)}/step-{step}"
        is_compared = has_digest and url == request.url
        if not (manifest if is_compared else exists(f"{url}/{MANIFEST_NAME}")):
            absent_steps.append(step)
        elif not is_compared:
            if (summary := _read_summary(url)) and summary.digest:
                step_digests.append((step, summary.digest))
                if not summary.writer_nodes:
                    writerless_steps.append(step)
            else:
                absent_steps.append(step)
    writer_nodes = manifest.writer_nodes if manifest else ()
    return BackupReport(
        tuple(absent_steps), writer_nodes, tuple(step_digests), tuple(writerless_steps)
    )


def _check_destination(url: str) -> None:
    """Stop once a link leads out of the roots, because the backup would not be at `url`."""
    for relative_path in PART_DIRECTORIES.values():
        check_access(f"{url}/{relative_path}")


def _add_writer(manifest_path: Path, writer_nodes: tuple[str, ...]) -> None:
    """Name `writer_nodes` in a manifest without a writer, so that another host can confirm it."""
    with suppress(OSError):  # The backup then counts once every host has found one.
        fields = msgspec.json.decode(manifest_path.read_bytes())
        if writer_nodes and not fields.get("writer_nodes"):
            write_json(
                manifest_path, fields | {"writer_nodes": writer_nodes}, manifest_path.stat().st_mode
            )


def _find_manifest(url: str) -> Manifest | None:
    manifest_url = f"{url}/{MANIFEST_NAME}"
    with suppress(msgspec.DecodeError):
        if exists(manifest_url):
            return msgspec.json.decode(read_file(manifest_url), type=Manifest)
    return None


def _read_summary(url: str) -> _ManifestSummary | None:
    """Return the digest and writer of the backup at `url`, or None if they cannot be read."""
    with suppress(InputError, msgspec.DecodeError, UnicodeDecodeError):
        return msgspec.json.decode(read_file(f"{url}/{MANIFEST_NAME}"), type=_ManifestSummary)
    return None


def _is_complete(request: WriteBackup) -> bool:
    """Return whether the backup exists. Raise StoreError if another job's has its URL."""
    manifest = _find_manifest(request.url)
    if manifest is not None and manifest.digest != request.digest:
        raise StoreError(
            f"it holds another job's backup, with digest {manifest.digest}, expected "
            f"{request.digest}; move that, or set another checkpoint.backup_url"
        )
    return manifest is not None
