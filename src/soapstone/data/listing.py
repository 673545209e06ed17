"""List directories and expand globs, on local disks, HTTP servers and object stores."""

import errno
import glob
import os
import stat
from collections.abc import Iterable
from http import HTTPStatus
from pathlib import Path
from typing import Any
from urllib.parse import unquote

from soapstone.data.file_status import ABSENT_NAME_PREFIX, check_readable, exists, read_status
from soapstone.data.filesystems import PERCENT_ESCAPE, open_filesystem, refuse_unreadable_files
from soapstone.data.globbing import DirectoryEntry, match_segments, split_pattern
from soapstone.data.http_listing import parse_listing
from soapstone.data.parallel import map_in_threads
from soapstone.data.retries import retry_transient_errors
from soapstone.data.roots import is_url
from soapstone.data.urls import get_absolute_url, is_http_url, join_url, remove_query
from soapstone.spec.errors import DataUnavailableError, InputError

_DENIAL_STATUSES = (400, 403, 405, 410, 501)


def is_glob(pattern: str) -> bool:
    """Return whether `pattern` has wildcards, and is not itself the name of a file."""
    if is_http_url(pattern):
        location, _, query = pattern.partition("?")
        if not glob.has_magic("".join((location if "=" in query else pattern).split("/")[3:])):
            return False
        if location.endswith("/") and exists(pattern):  # The server may ignore the query.
            return read_status(pattern).may_be_error_page
        if "?" in pattern and "=" not in query and _has_listed_matches(pattern):
            return True
    return glob.has_magic(pattern) and not exists(pattern.removeprefix("file://"))


def _has_listed_matches(pattern: str) -> bool:
    """Return whether a directory listing matches `pattern`, or False if the server has none.

    A transient failure raises InputError, because it must not change which files are selected.
    """
    try:
        return bool(list_matches(pattern))
    except InputError as error:
        cause = error.__cause__ and error.__cause__.__cause__
        is_denied = getattr(cause, "status", None) in (*_DENIAL_STATUSES, HTTPStatus.UNAUTHORIZED)
        if is_denied or type(cause) is OSError:  # `parse_listing` has refused the page.
            return False
        raise


def expand_pattern(pattern: str) -> list[str]:
    """Return the files that a path, URL or glob names, in sorted order."""
    if not is_glob(pattern):
        return [get_absolute_url(pattern)]
    if not (urls := list_matches(pattern)):
        raise InputError(f"no file matches {pattern!r}")
    return urls


def list_matches(pattern: str) -> list[str]:
    """Return the files that the glob `pattern` matches, in sorted order.

    It raises InputError if a directory that may hold a match cannot be listed.
    """
    pattern = pattern.removeprefix("file://")
    absolute = pattern if is_url(pattern) else str(Path(pattern).absolute())
    root, segments = split_pattern(absolute, is_url(pattern) and not is_http_url(pattern))
    if is_http_url(root):
        segments = [
            PERCENT_ESCAPE.sub(lambda match: glob.escape(unquote(match[0])), segment)
            for segment in segments
        ]

    def list_directories(urls: list[str]) -> Iterable[list[DirectoryEntry]]:
        map_urls = map_in_threads if is_url(root) else map
        return map_urls(lambda url: list_directory(url, may_be_absent=url == root), urls)

    with refuse_unreadable_files():
        matches = match_segments(root, segments, list_directories, _resolve_links)
        return sorted(map(get_absolute_url, matches))


def list_file_names(directory: str, known_url: str) -> list[str] | None:
    """Return the names of the files in `directory`, which may be absent, or raise InputError.

    It returns None for a server that denies every listing, also that of an absent directory, but
    not the file `known_url`.
    """
    with refuse_unreadable_files():
        try:
            entries = list_directory(directory, may_be_absent=True)
            if not entries:  # See `list_existing_files`.
                check_readable(known_url)
                entries = list_directory(directory, may_be_absent=True)
        except DataUnavailableError as error:
            if is_url(directory) and _is_denial(error):
                check_readable(known_url)
                if _denies_absent_directory(directory):
                    return None
            raise
    return sorted(entry.name for entry in entries if entry.kind != "directory")


def _is_denial(error: DataUnavailableError) -> bool:
    status = getattr(error.__cause__, "status", None)
    return isinstance(error.__cause__, PermissionError) or status in _DENIAL_STATUSES


def _denies_absent_directory(directory: str) -> bool:
    location = remove_query(directory)
    parent = location.rstrip("/").rpartition("/")[0] + directory[len(location) :]
    try:
        list_directory(join_url(parent, f"{ABSENT_NAME_PREFIX}directory"), may_be_absent=True)
    except DataUnavailableError as error:
        return _is_denial(error)
    return False


def _resolve_links(url: str) -> str:
    return url if is_url(url) else os.path.realpath(url)


@retry_transient_errors
def list_directory(url: str, may_be_absent: bool) -> list[DirectoryEntry]:
    """Return the members of the directory `url`, or raise DataUnavailableError."""
    if is_http_url(url):
        url = join_url(url, "")
    with open_filesystem(url) as (filesystem, path):
        try:
            if is_http_url(url):
                page = filesystem.cat_file(path).decode(errors="replace")
                return parse_listing(remove_query(url), page)
            if not is_url(url):
                return _list_local_directory(path)
            if url.endswith("//"):
                slashes = url.removeprefix(url.rstrip("/"))
                return _list_empty_segment(filesystem, path.rstrip("/") + slashes)
            return _list_prefix(filesystem, path.rstrip("/"))
        except (FileNotFoundError, NotADirectoryError):
            if may_be_absent:
                return []
            raise


def _list_local_directory(path: str) -> list[DirectoryEntry]:
    entries = []
    with os.scandir(path) as members:
        for member in members:
            # A file system's own directory, which only root may list.
            if member.name == "lost+found" and not os.access(member.path, os.R_OK):
                continue
            try:
                mode = member.stat().st_mode if member.is_symlink() else None
            except OSError as error:
                if error.errno != errno.ELOOP:  # A link to itself hides no directory.
                    entries.append(DirectoryEntry(member.name, member.path, "dangling link"))
                continue
            is_directory = member.is_dir() if mode is None else stat.S_ISDIR(mode)
            entries.append(
                DirectoryEntry(member.name, member.path, "directory" if is_directory else "file")
            )
    return entries


def _list_prefix(filesystem: Any, path: str) -> list[DirectoryEntry]:
    """Return the entries under an object store's prefix, without its directory marker."""
    try:
        members = filesystem.ls(path, detail=True)
    except FileNotFoundError:  # A prefix exists only while an object has it.
        return []
    entries = [
        DirectoryEntry(
            name.rpartition("/")[2],
            filesystem.unstrip_protocol(name),
            "directory" if member["type"] == "directory" or name != member["name"] else "file",
        )
        for member in members
        if (name := member["name"].rstrip("/")) != path
    ]
    if any(member["name"] == f"{path}/" and member["type"] == "directory" for member in members):
        entries.append(DirectoryEntry("", f"{filesystem.unstrip_protocol(path)}//", "directory"))
    return entries


def _list_empty_segment(filesystem: Any, prefix: str) -> list[DirectoryEntry]:
    """List a `prefix` that ends with several slashes, which `ls` would collapse into one."""
    entries = {}
    for key in filesystem.find(prefix.rstrip("/")):
        if key.startswith(prefix) and (relative_key := key.removeprefix(prefix)):
            name, separator, _ = relative_key.partition("/")
            url = filesystem.unstrip_protocol(prefix + (name or separator))
            entries[url, separator] = DirectoryEntry(
                name, url, "directory" if separator else "file"
            )
    return list(entries.values())
