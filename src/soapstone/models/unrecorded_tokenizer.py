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

# The change times that one rename sets differ by less than this.
_MAX_RENAME_SECONDS = 0.1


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
    inputs = [*job.model.weights[:1], *(item.file for item in job.data.files[:1])]
    return (
        any(change_time > unix_time for change_time in change_times)
        or any(_was_renamed(path, unix_time) for path in directories)
        or any(_shows_renamed_parent(file, directories, unix_time) for file in inputs)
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


def _shows_renamed_parent(file: InputFile, directories: set[Path], unix_time: float) -> bool:
    """Return whether `file` was replaced together with one of `directories` after `unix_time`.

    A file with other content and an earlier change time has arrived in a renamed directory. That
    may be a parent of `file` alone, unless the original has left with one of `directories`.
    """
    path = Path(file.url)
    with suppress(OSError, SoapstoneError):
        shared = [p for p in path.parents if p in directories and _may_hide_rename(p, unix_time)]
        if not shared or not _is_older(path, unix_time) or _has_content(path, file):
            return False
        if not any(_changed_with_parent(p, unix_time) for p in set(path.parents) - directories):
            return True
        return any(_is_in_sibling(file, parent, unix_time) for parent in shared)
    return False


def _changed_with_parent(directory: Path, unix_time: float) -> bool:
    """A rename also sets the change time of the new parent, and a `chmod` does not."""
    delay_seconds = directory.lstat().st_ctime - directory.parent.stat().st_ctime
    return _was_renamed(directory, unix_time) and delay_seconds < _MAX_RENAME_SECONDS


def _is_in_sibling(file: InputFile, directory: Path, unix_time: float) -> bool:
    """Return whether a renamed sibling of `directory` has the original `file`, not a later copy."""
    for sibling in directory.parent.iterdir():
        path = sibling / Path(file.url).relative_to(directory)
        with suppress(OSError, SoapstoneError):
            has_moved = _was_renamed(sibling, unix_time) and _is_older(path, unix_time)
            if has_moved and _has_content(path, file):
                return True
    return False


def _is_older(path: Path, unix_time: float) -> bool:
    return max(path.stat().st_ctime, path.lstat().st_ctime) <= unix_time


def _has_content(path: Path, file: InputFile) -> bool:
    return path.stat().st_size == file.size_bytes and file.fingerprint == compute_fingerprint(
        str(path), file.size_bytes, has_full_fingerprint(file)
    )
