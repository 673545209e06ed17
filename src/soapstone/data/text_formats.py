"""Distinguish plain text, JSON Lines, tables and binary files, by name and by first bytes."""

import codecs
import re
from pathlib import PurePosixPath
from typing import Literal

from soapstone.data.html_pages import refuse_html_page
from soapstone.data.input_stream import OpenInput
from soapstone.data.roots import is_url
from soapstone.spec.errors import InputError, warn_user

TextFormat = Literal["text", "jsonl", "parquet", "arrow"]

_JSON_NAME = re.compile(r"\.json(?:$|[-_.](?:part|shard)?[-_.]?\d)|\.(?:jsonl|ndjson)")
_JSON_START = re.compile(r'\s*(?:\[\s*)?\{\s*"')
_TEXT_SUFFIXES = (".txt", ".text", ".md")
_COMPRESSION_SUFFIXES = (".gz", ".zst", ".zstd", ".bz2", ".xz")
_TABLE_SIGNATURES: dict[TextFormat, bytes] = {
    "parquet": rb"PAR1[\x00-\x08\x0e-\x1f]",
    "arrow": rb"ARROW1\x00|\xff\xff\xff\xff",
}
_REFUSED_SIGNATURES = {
    "Twice compressed": rb"\x1f\x8b|\x28\xb5\x2f\xfd|\xfd7zXZ|BZh\d1AY&SY",
    "LZ4": rb"\x04\x22\x4d\x18",
    "ZIP": rb"PK\x03\x04",
    "tar": rb"(?s:.{257})ustar(?:\x00|  \x00)",
    "PDF": rb"%PDF-\d",
    "Git LFS pointer": rb"version https://git-lfs",
}


def detect_encoding(head: bytes) -> str:
    """Return the codec that the byte-order mark in `head` names, or else UTF-8."""
    if head.startswith((codecs.BOM_UTF32_LE, codecs.BOM_UTF32_BE)):
        return "utf-32"
    return "utf-16" if head.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)) else "utf-8-sig"


def choose_format(
    source: OpenInput, given_format: TextFormat | None, expects_records: bool
) -> TextFormat:
    """Return the format of `source`. A signature in its first bytes overrides `given_format`."""
    url = source.url
    path = PurePosixPath((url.partition("?")[0] if is_url(url) else url).lower())
    text = source.head.decode(detect_encoding(source.head), "replace")
    if source.status and source.status.response_flags is not None and not source.is_compressed:
        refuse_html_page(url, source.status.response_flags, text)
    for kind, signature in _REFUSED_SIGNATURES.items():
        if re.match(signature, source.head):
            raise InputError(f"{url}: {kind} files are not supported; unpack or convert them")
    for table_format, signature in _TABLE_SIGNATURES.items():
        if re.match(signature, source.head):
            return table_format
    if given_format is not None:
        return given_format
    if source.is_compressed and path.suffix in _COMPRESSION_SUFFIXES:
        path = path.with_suffix("")
    if path.suffix in (*_COMPRESSION_SUFFIXES, ".zip", ".parquet", ".arrow"):
        raise InputError(
            f"{url} does not start like a {path.suffix} file; if it is intact, pass --format"
        )
    if _JSON_NAME.search(path.name):
        return "jsonl"
    if not _JSON_START.match(text):
        return "text"
    if expects_records or path.suffix not in _TEXT_SUFFIXES or ".json" in path.name:
        return "jsonl"
    warn_user(f"{url} starts like JSON Lines, but is read as one text; pass --format to choose")
    return "text"
