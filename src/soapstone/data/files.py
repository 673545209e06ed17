"""Range reads of local files and fsspec URLs."""

import json
import os
import sys
import time
from collections.abc import Iterator, Sequence
from typing import Any

from soapstone.data.filesystems import (
    open_filesystem,
    refuse_unreadable_files,
)
from soapstone.data.html_pages import classify_response, refuse_html_page
from soapstone.data.retries import retry_transient_errors
from soapstone.data.roots import check_descriptor, is_url
from soapstone.data.urls import is_http_url
from soapstone.spec.errors import DataUnavailableError, InputError
from soapstone.spec.units import format_bytes

BLOCK_BYTES = 1 << 23
"""The size of one read when a whole file is scanned."""

_read_count = 0

MAX_SMALL_FILE_BYTES = 1 << 28
"""The limit for a file that is read whole: a config, an index of weights or a tokenizer."""


def get_read_count() -> int:
    """Return a counter that rises with every range that this process reads, and within a URL's.

    fsspec reports no partial reads. Its one I/O thread sleeps unless bytes arrive, so the CPU
    nanoseconds of that thread count too.
    """
    (thread,) = getattr(sys.modules.get("fsspec.asyn"), "iothread", [None])
    if thread is None or not thread.is_alive():
        return _read_count
    return _read_count + time.clock_gettime_ns(time.pthread_getcpuclockid(thread.ident))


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
    with open_filesystem(url) as (filesystem, path):
        if is_url(url):
            return _count_reads(
                filesystem.cat_file(path, start=start, end=stop) for start, stop in ranges
            )
        with open(path, "rb", buffering=0) as file:  # noqa: PTH123
            check_descriptor(file.fileno(), url)
            return _count_reads(
                os.pread(file.fileno(), stop - start, start) for start, stop in ranges
            )


@retry_transient_errors
def read_file(url: str) -> bytes:
    """Return the content of a file of at most `MAX_SMALL_FILE_BYTES`."""
    with refuse_unreadable_files(), open_filesystem(url) as (filesystem, path):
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
