"""Tell plain text, JSON Lines and binary files apart, by name and by their first bytes."""

import codecs
import re
from pathlib import PurePosixPath
from typing import Literal, NamedTuple

from soapstone.data.block_checksums import hash_file
from soapstone.data.files import FileStatus, is_http_url, read_range, read_status
from soapstone.data.html_pages import refuse_html_page
from soapstone.data.roots import is_url
from soapstone.spec.errors import DataUnavailableError, InputError, warn_user

TextFormat = Literal["text", "jsonl"]

_HEAD_BYTES = 4096
_JSON_NAME = re.compile(r"\.json(?:$|[-_.](?:part|shard)?[-_.]?\d)|\.(?:jsonl|ndjson)")
_JSON_START = re.compile(r'\s*(?:\[\s*)?\{\s*"')
_TEXT_SUFFIXES = (".txt", ".text", ".md")
_BINARY_SUFFIXES = (".gz", ".zst", ".bz2", ".xz", ".zip", ".parquet", ".arrow")
_SIGNATURES = {
    "gzip": rb"\x1f\x8b",
    "Zstandard": rb"\x28\xb5\x2f\xfd",
    "bzip2": rb"BZh\d1AY&SY",
    "xz": rb"\xfd7zXZ",
    "LZ4": rb"\x04\x22\x4d\x18",
    "ZIP": rb"PK\x03\x04",
    "tar": rb"(?s:.{257})ustar(?:\x00|  \x00)",
    "Parquet": rb"PAR1[\x00-\x08\x0e-\x1f]",
    "Arrow": rb"ARROW1\x00|\xff\xff\xff\xff",
    "PDF": rb"%PDF-\d",
    "Git LFS pointer": rb"version https://git-lfs",
}


class TextFile(NamedTuple):
    """An input of `tokenize`, which starts with the bytes `head`."""

    url: str
    status: FileStatus
    head: bytes


def read_head(url: str, initial_status: FileStatus) -> TextFile:
    """Read the start of `url`. A web server must still report the size of `initial_status`."""
    status = initial_status if is_http_url(url) else read_status(url)
    try:
        return TextFile(url, status, read_range(url, 0, min(status.size_bytes, _HEAD_BYTES)))
    finally:  # Another size also explains a short read.
        if is_http_url(url):
            _check_size(url, status, read_status(url))


def _check_size(url: str, old: FileStatus, new: FileStatus) -> None:
    if new.size_bytes != old.size_bytes:
        other_cause = ", or one answer was a maintenance page" if is_http_url(url) else ""
        raise DataUnavailableError(
            f"cannot read {url}: it had {old.size_bytes} bytes and then {new.size_bytes}; "
            f"the file has changed{other_cause}"
        )


def check_unchanged(file: TextFile, stop: int, content_hash: str | None) -> None:
    """Raise DataUnavailableError if `file` has changed while its first `stop` bytes were read.

    Those bytes have `content_hash`, or None if one read returned them all. The version proves
    nothing: each mirror has its own ETag, and a link or a server may switch files and switch back.
    """
    _check_size(file.url, file.status, read_status(file.url))
    if content_hash is not None and hash_file(file.url, stop)[0] != content_hash:
        raise DataUnavailableError(f"cannot read {file.url}: its content changed between two reads")


def detect_encoding(head: bytes) -> str:
    """Return the codec that the byte-order mark in `head` names, or else UTF-8."""
    if head.startswith((codecs.BOM_UTF32_LE, codecs.BOM_UTF32_BE)):
        return "utf-32"
    return "utf-16" if head.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)) else "utf-8-sig"


def choose_format(
    file: TextFile, given_format: TextFormat | None, has_text_key: bool
) -> TextFormat:
    """Return the format of `file`. Refuse a compressed or binary one, even with `given_format`."""
    url, status, head = file
    path = PurePosixPath((url.partition("?")[0] if is_url(url) else url).lower())
    text = head.decode(detect_encoding(head), "replace")
    if status.response_flags is not None:
        refuse_html_page(url, status.response_flags, text)
    kinds = [kind for kind, signature in _SIGNATURES.items() if re.match(signature, head)]
    if kinds or (given_format is None and path.suffix in _BINARY_SUFFIXES):
        kind = kinds[0] if kinds else path.suffix
        raise InputError(f"{url}: {kind} files are not supported; convert to text or JSON Lines")
    if given_format is not None:
        return given_format
    if _JSON_NAME.search(path.name):
        return "jsonl"
    if not _JSON_START.match(text):
        return "text"
    if has_text_key or path.suffix not in _TEXT_SUFFIXES or ".json" in path.name:
        return "jsonl"
    warn_user(f"{url} starts like JSON Lines, but is read as one text; pass --format to choose")
    return "text"
