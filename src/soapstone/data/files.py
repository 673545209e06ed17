"""Range reads of local files and fsspec URLs."""

import errno
import functools
import glob
import json
import mimetypes
import os
import posixpath
import re
import stat
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from http import HTTPStatus
from pathlib import Path
from typing import Any, NamedTuple
from urllib.parse import quote, unquote, urlsplit

from soapstone.data.globbing import DirectoryEntry, match_segments, split_pattern
from soapstone.data.html_pages import ResponseFlags, classify_response, refuse_html_page
from soapstone.data.http_listing import parse_listing
from soapstone.data.parallel import map_in_threads
from soapstone.data.retries import retry_transient_errors
from soapstone.data.roots import check_access, check_descriptor, check_redirect, is_url
from soapstone.spec.errors import DataChangedError, DataUnavailableError, InputError, SoapstoneError
from soapstone.spec.job import FileStamp
from soapstone.spec.units import format_bytes

BLOCK_BYTES = 1 << 23
"""The size of one read when a whole file is scanned."""

_read_count = 0

MAX_SMALL_FILE_BYTES = 1 << 28
"""The limit for a file that is read whole: a config, an index of weights or a tokenizer."""

_PERCENT_ESCAPE = re.compile(r"(?:%[0-9A-Fa-f]{2})+")
_INVALID_URL_CHARACTER = re.compile(r'%(?![0-9A-Fa-f]{2})|[^!-~]|["<>]')
_REMOTE_VERSION_KEYS = ("ETag", "etag", "Last-Modified", "last_modified", "mtime")
_MAX_ERROR_MESSAGE_BYTES = 4096
_ABSENT_STATUSES = (400, 404, 410)
_DENIAL_STATUSES = (400, 403, 405, 410, 501)
_ABSENT_NAME_PREFIX = "soapstone-absent-"
_DEFAULT_PORTS = {"http": ":80", "https": ":443"}


def get_absolute_url(name: str) -> str:
    """Return a URL as it is, and a path as an absolute path without `..`.

    Symbolic links are kept, except before `..`, which leads to the parent of the link's target.
    """
    name = name.removeprefix("file://")
    if is_url(name):
        return name
    if ".." not in name:
        return os.path.abspath(name)  # noqa: PTH100
    path = Path("/")
    for part in Path(name).absolute().parts[1:]:
        if part != "..":
            path /= part
        else:
            path = Path(os.path.realpath(path) if os.path.islink(path) else path).parent  # noqa: PTH114
    return str(path)


def is_http_url(url: str) -> bool:
    """Return whether `url` starts with `http://` or `https://`."""
    return url.startswith(("http://", "https://"))


def remove_query(url: str) -> str:
    """Return `url` without its query. Only in an HTTP URL does `?` start one."""
    return url.partition("?")[0] if is_http_url(url) else url


def normalize_url(url: str) -> str:
    """Return the canonical form of `url`, for comparisons."""
    if not is_http_url(url):
        filesystem, path = find_filesystem(url)
        return str(filesystem.unstrip_protocol(path))
    parts = urlsplit(url)
    host = parts.netloc.rpartition("@")[2].lower().removesuffix(_DEFAULT_PORTS[parts.scheme])
    path = posixpath.normpath("/" + unquote(parts.path).lstrip("/"))
    return f"http://{host}{path}?{parts.query}".removesuffix("?")


def join_url(directory: str, name: str) -> str:
    """Return the path or URL of `name` in `directory`. A query, such as a signature, stays last."""
    location = remove_query(directory)
    return f"{location.rstrip('/')}/{name}{directory[len(location) :]}"


@functools.cache
def _get_local_filesystem() -> Any:
    from fsspec.implementations.local import LocalFileSystem

    return LocalFileSystem()


def find_filesystem(url: str) -> tuple[Any, str]:
    """Return the fsspec filesystem of `url`, and the path in it."""
    if not is_url(url):
        return _get_local_filesystem(), url
    from fsspec.core import url_to_fs

    try:
        if is_http_url(url):
            return _find_http_filesystem(url)
        return url_to_fs(url, use_listings_cache=False)
    except (ImportError, ValueError) as error:
        raise InputError(f"{url}: {error}") from error


@functools.cache
def _build_redirect_check() -> Any:
    """Return an aiohttp hook that refuses a redirect out of the data roots, before the request."""
    import aiohttp

    async def check_target(session: Any, context: Any, redirect: Any) -> None:
        headers = redirect.response.headers
        if location := headers.get("Location") or headers.get("URI"):
            source = redirect.response.url
            check_redirect(str(source), str(source.join(type(source)(location, encoded=True))))

    hooks = aiohttp.TraceConfig()
    hooks.on_request_redirect.append(check_target)
    return hooks


def _find_http_filesystem(url: str) -> tuple[Any, str]:
    """Return an HTTP filesystem that uses the proxy variables, and the encoded `url`.

    Percent escapes are sent unchanged, because a signature covers them.
    """
    import fsspec

    configured = fsspec.config.conf.get("http", {}) | fsspec.config.conf.get("https", {})
    client_options: dict[str, Any] = {"trust_env": True, "requote_redirect_url": False}
    client_options["trace_configs"] = [_build_redirect_check()]
    client_options |= configured.get("client_kwargs", {})
    # A server that compresses its response ignores the range.
    headers = {
        "Accept-Encoding": "identity",
        **configured.get("client_kwargs", {}).get("headers", {}),
    }
    is_encoded = _PERCENT_ESCAPE.search(url) is not None
    if is_encoded:
        url = _INVALID_URL_CHARACTER.sub(lambda match: quote(match[0]), url)
    filesystem = fsspec.filesystem(
        "http",
        use_listings_cache=False,
        encoded=is_encoded,
        client_kwargs=client_options | {"headers": headers},
    )
    filesystem.retries = 0  # `retry_transient_errors` is the only retry layer.
    return filesystem, url


@contextmanager
def _open_filesystem(url: str) -> Iterator[tuple[Any, str]]:
    """Yield the filesystem of `url` and the path in it. Failures become DataUnavailableError."""
    check_access(url)
    filesystem, path = find_filesystem(url)
    try:
        yield filesystem, path
    except InputError:
        raise
    except Exception as error:  # Each fsspec backend raises the exceptions of its own client.
        cause = error.__cause__ or error
        if isinstance(cause, SoapstoneError):  # The HTTP backend wraps a refused redirect.
            raise type(cause)(str(cause)) from error
        reason = getattr(cause, "strerror", None) or f"{type(cause).__name__}: {cause}"
        raise DataUnavailableError(f"cannot read {url}: {reason}") from error


def get_read_count() -> int:
    """Return a counter that rises with every range that this process reads."""
    return _read_count


def _count_reads(reads: Iterator[bytes]) -> list[bytes]:
    global _read_count
    contents = []
    for content in reads:
        contents.append(content)
        _read_count += 1
    return contents


@retry_transient_errors
def _read_bytes(url: str, ranges: Sequence[tuple[int, int]]) -> list[bytes]:
    """Return the bytes that the file has in each of `ranges`."""
    with _open_filesystem(url) as (filesystem, path):
        if is_url(url):
            return _count_reads(
                filesystem.cat_file(path, start=start, end=stop) for start, stop in ranges
            )
        with open(path, "rb", buffering=0) as file:  # noqa: PTH123
            check_descriptor(file.fileno(), url)
            return _count_reads(
                os.pread(file.fileno(), stop - start, start) for start, stop in ranges
            )


@contextmanager
def refuse_unreadable_files() -> Iterator[None]:
    """Report a file that cannot be read at submission as bad input."""
    try:
        yield
    except (DataUnavailableError, DataChangedError) as error:
        raise InputError(str(error)) from error


@retry_transient_errors
def exists(url: str) -> bool:
    """Return whether `url` is a file. Unlike fsspec's `isfile`, raise on other failures."""
    with refuse_unreadable_files(), _open_filesystem(url) as (filesystem, path):
        try:
            return _is_file(filesystem, path)
        except PermissionError:
            # A bucket that may not be listed answers 403 for every absent file.
            if is_url(url) and _denies_absent_sibling(filesystem, path):
                return False
            raise


def list_existing_files(urls: Sequence[str], known_url: str | None = None) -> list[str]:
    """Return those of the optional files `urls` that exist next to the file `known_url`.

    While a server denies every request, or a directory is missing, every file seems absent. So an
    absent file is requested again after a successful request for `known_url`, which by default is
    the first file found.
    """
    found_urls = [url for url in urls if exists(url)]
    known_url = known_url or next(iter(found_urls), None)
    if known_url is None or len(found_urls) == len(urls):
        return found_urls
    check_readable(known_url)
    return [url for url in urls if url in found_urls or exists(url)]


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
        if status == HTTPStatus.FORBIDDEN:
            raise PermissionError(path) from error.__cause__
        if is_http_url(path) and status not in _ABSENT_STATUSES:
            raise
        return False


def _denies_absent_sibling(filesystem: Any, path: str) -> bool:
    index = remove_query(path).rfind("/") + 1
    try:
        _is_file(filesystem, path[:index] + _ABSENT_NAME_PREFIX + path[index:])
    except PermissionError:
        return True
    return False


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
            _PERCENT_ESCAPE.sub(lambda match: glob.escape(unquote(match[0])), segment)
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
        list_directory(join_url(parent, f"{_ABSENT_NAME_PREFIX}directory"), may_be_absent=True)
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
    with _open_filesystem(url) as (filesystem, path):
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


@retry_transient_errors
def read_file(url: str) -> bytes:
    """Return the content of a file of at most `MAX_SMALL_FILE_BYTES`."""
    with refuse_unreadable_files(), _open_filesystem(url) as (filesystem, path):
        if (filesystem.size(path) or 0) <= MAX_SMALL_FILE_BYTES:
            # Without blocks, HTTP needs no range requests. A device or a server may report no size.
            with filesystem.open(path, "rb", block_size=0 if is_http_url(url) else None) as file:
                if not is_url(url):
                    check_descriptor(file.fileno(), url)
                content = bytearray()
                while len(content) <= MAX_SMALL_FILE_BYTES:
                    if not (block := file.read(BLOCK_BYTES)):
                        if is_http_url(url):  # `file.r` is the response that had `content`.
                            flags = classify_response(url, str(file.r.url), file.r.content_type)
                            refuse_html_page(
                                url, flags, content[:BLOCK_BYTES].decode("utf-8-sig", "replace")
                            )
                        return bytes(content)
                    content += block
    raise InputError(
        f"{url} is larger than {format_bytes(MAX_SMALL_FILE_BYTES)}, the limit for a config, an "
        "index of weights or a tokenizer file"
    )


def read_json_object(url: str) -> dict[str, Any]:
    """Return the object in a JSON file, which may start with a byte-order mark."""
    try:
        values = json.loads(read_file(url))
    except (ValueError, RecursionError) as error:
        raise InputError(f"{url} is not valid JSON: {error}") from error
    if not isinstance(values, dict):
        raise InputError(f"{url} must hold a JSON object, not {type(values).__name__}")
    return values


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
    with _open_filesystem(url) as (filesystem, path):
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


def read_ranges(url: str, ranges: Sequence[tuple[int, int]]) -> list[bytes]:
    """Return exactly the bytes of each (start, stop) range."""
    contents = _read_bytes(url, ranges)
    for (start, stop), content in zip(ranges, contents, strict=True):
        if len(content) != stop - start:
            raise DataUnavailableError(
                f"cannot read {url}: a request for bytes {start} to {stop} returned {len(content)} "
                "bytes; the file is truncated, or its server does not support range requests"
            )
    return contents


def read_range(url: str, start: int, stop: int) -> bytes:
    """Return exactly the bytes from `start` to `stop`."""
    return read_ranges(url, [(start, stop)])[0] if start != stop else b""
