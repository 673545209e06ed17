"""Tell the formats of the inputs of `tokenize` apart, by name and by their first bytes."""

import codecs
import re
from pathlib import PurePosixPath
from typing import Literal

from soapstone.data.files import remove_query
from soapstone.data.text_streams import TextInput
from soapstone.spec.errors import InputError, warn_user

TextFormat = Literal["text", "jsonl", "parquet", "arrow"]

_JSON_NAME = re.compile(r"\.json(?:$|[-_.](?:part|shard)?[-_.]?\d)|\.(?:jsonl|ndjson)")
_JSON_START = re.compile(r'\s*(?:\[\s*)?\{\s*"')
_TEXT_SUFFIXES = (".txt", ".text", ".md")
_COMPRESSION_SUFFIXES = (".gz", ".zst", ".zstd", ".bz2", ".xz", ".lz4")
_BINARY_SUFFIXES = (*_COMPRESSION_SUFFIXES, ".zip", ".parquet", ".arrow")
_TABLE_SIGNATURES: dict[TextFormat, bytes] = {
    "parquet": rb"PAR1[\x00-\x08\x0e-\x1f]",
    "arrow": rb"ARROW1\x00|\xff\xff\xff\xff",
}
_UNSUPPORTED_SIGNATURES = {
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
    source: TextInput, given_format: TextFormat | None, has_text_key: bool
) -> TextFormat:
    """Return the format of `source`. The signature of a binary format overrides `given_format`."""
    url = source.url
    head = source.content.head
    path = PurePosixPath(remove_query(url).lower())
    if source.content is not source.stored and path.suffix in _COMPRESSION_SUFFIXES:
        path = path.with_suffix("")
    for kind, signature in _UNSUPPORTED_SIGNATURES.items():
        if re.match(signature, head):
            raise InputError(
                f"{url}: {kind} files are not supported; convert to text or JSON Lines"
            )
    for table_format, signature in _TABLE_SIGNATURES.items():
        if re.match(signature, head):
            return table_format
    if given_format is None and path.suffix in _BINARY_SUFFIXES:
        raise InputError(
            f"{url} does not start as a {path.suffix} file does, but with {head[:8]!r}; if only "
            "its name is wrong, pass --format"
        )
    if given_format is not None:
        return given_format
    if _JSON_NAME.search(path.name):
        return "jsonl"
    if not _JSON_START.match(head.decode(detect_encoding(head), "replace")):
        return "text"
    if has_text_key or path.suffix not in _TEXT_SUFFIXES or ".json" in path.name:
        return "jsonl"
    warn_user(f"{url} starts like JSON Lines, but is read as one text; pass --format to choose")
    return "text"
