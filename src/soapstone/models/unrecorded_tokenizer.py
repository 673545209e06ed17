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
    directories = (Path(directory), *Path(directory).parents) if paths else ()
    if any(_was_renamed(path, unix_time) for path in directories):
        return True
    inputs = [*job.model.weights[:1], *(item.file for item in job.data.files[:1])]
    return any(change_time > unix_time for change_time in change_times) or any(
        _shows_renamed_parent(file, Path(directory), unix_time) for file in inputs
    )


def _was_renamed(directory: Path, unix_time: float) -> bool:
    """A new entry sets both times of a directory, and a rename only its change time."""
    status = directory.lstat()
    return status.st_ctime > unix_time and (
        directory.is_symlink() or status.st_ctime_ns != status.st_mtime_ns
    )


def _shows_renamed_parent(file: InputFile, directory: Path, unix_time: float) -> bool:
    """Return whether `file` was replaced, possibly together with `directory`, after `unix_time`.

    A file with other content and an earlier change time has arrived in a renamed directory.
    """
    path = Path(file.url)
    shared_parents = (parent for parent in path.parents[:-1] if directory.is_relative_to(parent))
    with suppress(OSError, SoapstoneError):
        if any(_was_renamed(parent, unix_time) for parent in path.parents):
            return False  # That explains `file`, and the caller examines the shared parents.
        # A rename sets the change times of the directory and of its new parent.
        times = (min(p.lstat().st_ctime, p.parent.stat().st_ctime) for p in shared_parents)
        if any(time > unix_time for time in times):
            status = path.stat()
            return max(status.st_ctime, path.lstat().st_ctime) <= unix_time and (
                status.st_size != file.size_bytes
                or file.fingerprint
                != compute_fingerprint(file.url, file.size_bytes, has_full_fingerprint(file))
            )
    return False
