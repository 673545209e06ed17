"""Detect a replaced tokenizer of a job of metadata version 1, which stored only its directory."""

from pathlib import Path

from soapstone.data.files import (
    is_http_url,
    join_url,
    read_modification_time,
    refuse_unreadable_files,
)
from soapstone.data.hub import find_cached_hub_id
from soapstone.data.roots import is_url
from soapstone.data.tokenizer_files import list_tokenizer_files


@refuse_unreadable_files()
def may_have_changed(directory: str, unix_time: float) -> bool:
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
    for path in (Path(directory), *Path(directory).parents) if paths else ():
        status = path.lstat()
        # A new entry sets both times of a directory, and a rename only its change time.
        if path.is_symlink() or status.st_ctime_ns != status.st_mtime_ns:
            change_times.append(status.st_ctime)
    return any(change_time > unix_time for change_time in change_times)
