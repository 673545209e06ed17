"""Detect a replaced tokenizer of a job of metadata version 1, which stored only its directory."""

from contextlib import suppress
from pathlib import Path

from soapstone.data.files import (
    is_http_url,
    join_url,
    read_modification_time,
    refuse_unreadable_files,
)
from soapstone.data.fingerprints import compute_fingerprint, has_full_fingerprint
from soapstone.data.hub import find_cached_hub_id
from soapstone.data.roots import is_url
from soapstone.data.tokenizer_files import list_tokenizer_files
from soapstone.spec.errors import SoapstoneError
from soapstone.spec.job import InputFile, Job


@refuse_unreadable_files()
def may_have_changed(directory: str, unix_time: float, job: Job) -> bool:
    """Return whether a tokenizer may have been written, moved or linked there after `unix_time`.

    No copy or rename keeps a change time. A snapshot in a hub cache is named by its content. Every
    upload to a bucket renews the modification time, but a web server reports whichever a copy kept.
    """
    if is_http_url(directory):
        return True
    if is_url(directory):
        urls = [join_url(directory, name) for name in list_tokenizer_files(directory)]
        times = map(read_modification_time, urls)
        return any(time is None or time > unix_time for time in times)
    if find_cached_hub_id(directory):
        return False
    paths = [Path(directory, name) for name in list_tokenizer_files(directory)]
    change_times = [status.st_ctime for path in paths for status in (path.stat(), path.lstat())]
    roots = (Path(directory), Path(directory).resolve()) if paths else ()
    directories = {path for root in roots for path in (root, *root.parents)}
    return (
        any(change_time > unix_time for change_time in change_times)
        or any(_was_renamed(path, unix_time) for path in directories)
        or not _hold_job_inputs(
            [path for path in directories if _may_hide_rename(path, unix_time)], job, unix_time
        )
    )


def _was_renamed(directory: Path, unix_time: float) -> bool:
    """A new entry sets both times of a directory, and a rename only its change time."""
    status = directory.lstat()
    return status.st_ctime > unix_time and (
        directory.is_symlink() or status.st_ctime_ns != status.st_mtime_ns
    )


def _may_hide_rename(directory: Path, unix_time: float) -> bool:
    """A rename sets the change times of `directory` and its parent, as do new entries in both."""
    change_time = min(directory.lstat().st_ctime, directory.parent.stat().st_ctime)
    return change_time > unix_time and not directory.is_mount()


def _hold_job_inputs(directories: list[Path], job: Job, unix_time: float) -> bool:
    """Return whether each of `directories` has an input of `job`, and no other file in its stead.

    Only the first token and weights files are compared with their stored fingerprints.
    """
    files = [*job.model.weights[:1], *(item.file for item in job.data.files[:1])]
    confirmed: set[Path] = set()
    for file in files:
        parents = {path for path in directories if _is_inside(Path(file.url), path)}
        if is_url(file.url) or not parents:
            continue
        location = _find_input(file, unix_time)
        holders = {path for path in parents if location and _is_inside(location, path)}
        if holders != parents and Path(file.url).exists():
            return False
        confirmed |= holders
    return confirmed == set(directories)


def _is_inside(path: Path, directory: Path) -> bool:
    return any(parent.resolve().is_relative_to(directory.resolve()) for parent in path.parents)


def _find_input(file: InputFile, unix_time: float) -> Path | None:
    """Return the path of `file`, whose directory may have been exchanged with a sibling."""
    path = Path(file.url)
    if _has_content(path, file):
        return path
    for parent in path.parents[:-1]:
        with suppress(OSError):
            for sibling in parent.parent.iterdir() if _was_renamed(parent, unix_time) else ():
                if _has_content(candidate := sibling / path.relative_to(parent), file):
                    return candidate
    return None


def _has_content(path: Path, file: InputFile) -> bool:
    with suppress(OSError, SoapstoneError):
        return path.stat().st_size == file.size_bytes and file.fingerprint == compute_fingerprint(
            str(path), file.size_bytes, has_full_fingerprint(file)
        )
    return False
