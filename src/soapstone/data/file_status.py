"""Whether a local file or a URL exists, and its size and version."""

import errno
import mimetypes
import os
import stat
from collections.abc import Sequence
from enum import Enum, auto
from http import HTTPStatus
from typing import Any, NamedTuple

from soapstone.data.filesystems import normalize_url, open_filesystem, refuse_unreadable_files
from soapstone.data.html_pages import ResponseFlags, classify_response
from soapstone.data.retries import retry_transient_errors
from soapstone.data.roots import is_url
from soapstone.data.urls import is_http_url, remove_query
from soapstone.spec.errors import DataUnavailableError
from soapstone.spec.job import FileStamp

_REMOTE_VERSION_KEYS = ("ETag", "etag", "Last-Modified", "last_modified", "mtime")
_MAX_ERROR_MESSAGE_BYTES = 4096
_ABSENT_STATUSES = (400, 404, 410)
_WRONG_SIGNATURE_STATUSES = (400, 401)
ABSENT_NAME_PREFIX = "soapstone-absent-"


class Presence(Enum):
    """Whether a file exists. A server that answers DENIED does so for absent files too."""

    PRESENT = auto()
    ABSENT = auto()
    DENIED = auto()


def exists(url: str) -> bool:
    """Return whether `url` is a file. Unlike fsspec's `isfile`, raise on other failures."""
    return _read_presence(url) is Presence.PRESENT


@retry_transient_errors
def _read_presence(url: str) -> Presence:
    with refuse_unreadable_files(), open_filesystem(url) as (filesystem, path):
        try:
            return Presence.PRESENT if _is_file(filesystem, path) else Presence.ABSENT
        except PermissionError:
            # A bucket that may not be listed answers 403 for every absent file.
            if is_url(url) and _denies_absent_sibling(filesystem, path):
                return Presence.DENIED
            raise


def list_existing_files(urls: Sequence[str], known_url: str | None = None) -> list[str]:
    """Return those of the optional files `urls` that `read_presences` finds."""
    presences = read_presences(urls, known_url)
    return [url for url in urls if presences[url] is Presence.PRESENT]


def read_presences(urls: Sequence[str], known_url: str | None = None) -> dict[str, Presence]:
    """Return whether each of the optional files `urls` exists next to the file `known_url`.

    While a server denies every request, or a directory is missing, every file seems absent. So an
    absent file is requested again after a successful request for `known_url`, which by default is
    the first file found.
    """
    presences = {url: _read_presence(url) for url in urls}
    found_urls = [url for url, presence in presences.items() if presence is Presence.PRESENT]
    known_url = known_url or next(iter(found_urls), None)
    if known_url is None or len(found_urls) == len(presences):
        return presences
    check_readable(known_url)
    return presences | {url: _read_presence(url) for url in presences if url not in found_urls}


def check_readable(url: str) -> None:
    """Raise InputError unless the file system or server of the file `url` reports its status."""
    with refuse_unreadable_files():
        read_status(url)


def _is_file(filesystem: Any, path: str) -> bool:
    try:
        return bool(filesystem.info(path)["type"] == "file")
    except (FileNotFoundError, NotADirectoryError) as error:
        # The HTTP backend raises FileNotFoundError for every failure.
        status = getattr(error.__cause__, "status", None)
        has_query = remove_query(path) != path
        if status == HTTPStatus.FORBIDDEN or (has_query and status in _WRONG_SIGNATURE_STATUSES):
            raise PermissionError(path) from error.__cause__
        if is_http_url(path) and status not in _ABSENT_STATUSES:
            raise
        return False


def get_absent_sibling(url: str) -> str:
    """Return the URL of a file that does not exist, in the directory of `url`."""
    index = remove_query(url).rfind("/") + 1
    return url[:index] + ABSENT_NAME_PREFIX + url[index:]


def _denies_absent_sibling(filesystem: Any, path: str) -> bool:
    try:
        _is_file(filesystem, get_absent_sibling(path))
    except PermissionError:
        return True
    return False


class FileStatus(NamedTuple):
    """What the file system or the server reports about a file.

    `version` changes with every write, but a copy or an editor can keep it: the modification time
    of a local file, or the ETag or modification time of a remote one. With `may_be_error_page`, a
    server answered with HTML, a short message or a redirect to text, as it does during maintenance.
    Only an HTTP URL has `response_flags`.
    """

    size_bytes: int
    version: str | None
    stamp: FileStamp | None = None
    may_be_error_page: bool = False
    response_flags: ResponseFlags | None = None


@retry_transient_errors
def read_status(url: str) -> FileStatus:
    """Return the status of a file, after following symbolic links."""
    with open_filesystem(url) as (filesystem, path):
        status = _read_remote_status(filesystem, path) if is_url(url) else _read_local_status(path)
    if status is None:
        raise DataUnavailableError(f"{url} is a directory; name its files, as in {url}/*")
    return status


def _read_local_status(path: str) -> FileStatus | None:
    entry = os.stat(path)  # noqa: PTH116
    if stat.S_ISDIR(entry.st_mode):
        return None
    if not stat.S_ISREG(entry.st_mode):
        raise OSError(errno.ESPIPE, "it is a pipe, a socket or a device, not a regular file")
    stamp = FileStamp(entry.st_ino, entry.st_ctime_ns)
    return FileStatus(entry.st_size, format_file_time(entry.st_mtime_ns), stamp)


def format_file_time(time_ns: int) -> str:
    """Return `time_ns` in seconds, as in the version of a local file."""
    seconds, nanoseconds = divmod(time_ns, 10**9)
    return f"{seconds}.{nanoseconds:09}" if nanoseconds else str(seconds)


def _read_remote_status(filesystem: Any, path: str) -> FileStatus | None:
    entry = filesystem.info(path)
    if entry["type"] == "directory":
        return None
    if entry["size"] is None:
        raise OSError("the server reports no size")
    versions = (str(entry[key]) for key in _REMOTE_VERSION_KEYS if entry.get(key))
    media_type = entry.get("mimetype")
    final_url = entry.get("url", path)
    may_be_error_page = media_type == "text/html" or (
        media_type in ("text/plain", "application/json")
        and (
            normalize_url(final_url) != normalize_url(path)
            or _may_be_error_message(path, media_type, entry["size"])
        )
    )
    flags = classify_response(path, final_url, media_type or "") if is_http_url(path) else None
    return FileStatus(entry["size"], next(versions, None), None, may_be_error_page, flags)


def _may_be_error_message(url: str, media_type: str, size_bytes: int) -> bool:
    expected_type, _ = mimetypes.guess_type(remove_query(url))
    return size_bytes <= _MAX_ERROR_MESSAGE_BYTES and media_type != expected_type
