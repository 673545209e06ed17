"""Stream the documents of text and JSON Lines files, in pieces of bounded size."""

import codecs
import io
import re
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import PurePosixPath
from typing import NamedTuple

import msgspec

from soapstone.data.files import read_range, read_status
from soapstone.spec.errors import InputError

PIECE_CHARACTERS = 1 << 15
"""A longer document is tokenized in pieces of about this size, in parallel."""

CLAUSE_ENDS = "\uff0c\u3002\u3001\uff01\uff1f\n"
"""The full-width comma, full stop and other marks before which text without spaces is cut."""

_READ_BYTES = 1 << 20
_JSON_SUFFIXES = (".jsonl", ".ndjson", ".json")
_BINARY_SUFFIXES = (".gz", ".zst", ".bz2", ".xz", ".zip", ".parquet", ".arrow")
# Pre-tokenizers start a new word at a single space between two letters.
_WORD_BOUNDARY = re.compile(r"(?<=[^\W\d_]) (?=[^\W\d_])")
_CLAUSE_BOUNDARY = re.compile(rf"(?<=[^\W\d_])[{CLAUSE_ENDS}]")


class Piece(msgspec.Struct, frozen=True):
    """Consecutive characters of one document."""

    text: str
    starts_document: bool
    ends_document: bool


class TextBlock(NamedTuple):
    """The text of `input_bytes` of a file. Any process can parse it, by calling `list_pieces`."""

    input_bytes: int
    list_pieces: Callable[[], list[Piece]]


def split_text(text: str) -> list[str]:
    """Cut `text` before single spaces between words, else at a clause's end, else anywhere."""
    pieces, start = [], 0
    while len(text) - start > 8 * PIECE_CHARACTERS or _find_cut(text, start):
        stop = _find_cut(text, start) or _find_cut(text, start, _CLAUSE_BOUNDARY)
        stop = stop or start + 8 * PIECE_CHARACTERS
        pieces.append(text[start:stop])
        start = stop
    return [*pieces, text[start:]]


def _find_cut(text: str, start: int, boundary: re.Pattern[str] = _WORD_BOUNDARY) -> int | None:
    match = boundary.search(text, start + PIECE_CHARACTERS, start + 8 * PIECE_CHARACTERS)
    return match.start() if match else None


def read_text_blocks(url: str, text_key: str) -> Iterator[TextBlock]:
    """Yield the non-empty documents of `url`, whose extension tells JSON Lines from text."""
    suffix = PurePosixPath(url.partition("?")[0]).suffix.lower()
    if suffix in _BINARY_SUFFIXES:
        raise InputError(f"{url}: {suffix} files are not supported; convert to text or JSON Lines")
    return _read_json_lines(url, text_key) if suffix in _JSON_SUFFIXES else _read_plain_text(url)


def _decode_blocks(url: str) -> Iterator[tuple[str, int, bool]]:
    """Yield (text, its input bytes, whether it is the last), with newlines as LF and no BOM."""
    size = read_status(url).size_bytes
    is_utf16 = read_range(url, 0, min(size, 2)) in (codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE)
    bytes_decoder = codecs.getincrementaldecoder("utf-16" if is_utf16 else "utf-8-sig")()
    decoder = io.IncrementalNewlineDecoder(bytes_decoder, translate=True)
    for start in range(0, size, _READ_BYTES):
        stop = min(start + _READ_BYTES, size)
        try:
            text = decoder.decode(read_range(url, start, stop), stop == size)
        except UnicodeDecodeError as error:
            offset = stop - len(error.object) + error.start
            raise InputError(
                f"{url} is not {error.encoding.upper()} text: {error.reason} at byte {offset}"
            ) from error
        yield text, stop - start, stop == size


def _read_plain_text(url: str) -> Iterator[TextBlock]:
    remainder, is_first = "", True
    for text, input_bytes, is_last in _decode_blocks(url):
        *texts, remainder = split_text(remainder + text)
        if is_last and remainder:
            texts.append(remainder)
        yield TextBlock(input_bytes, partial(_build_pieces, texts, is_first, is_last))
        is_first = is_first and not texts


def _read_json_lines(url: str, text_key: str) -> Iterator[TextBlock]:
    line_parts: list[str] = []
    line_number = 1
    for text, input_bytes, is_last in _decode_blocks(url):
        lines, newline, remainder = (text + "\n" if is_last else text).rpartition("\n")
        if newline:
            lines, line_parts = "".join([*line_parts, lines, newline]), []
        line_parts.append(remainder)
        yield TextBlock(input_bytes, partial(_parse_lines, lines, text_key, url, line_number))
        line_number += lines.count("\n")


def _build_pieces(texts: list[str], starts_document: bool, ends_document: bool) -> list[Piece]:
    return [
        Piece(text, starts_document and index == 0, ends_document and index == len(texts) - 1)
        for index, text in enumerate(texts)
    ]


def _parse_lines(lines: str, text_key: str, url: str, first_line_number: int) -> list[Piece]:
    pieces = []
    for number, line in enumerate(lines.split("\n"), first_line_number):
        if document := line.strip() and _parse_line(line, text_key, f"{url}, line {number}"):
            pieces += _build_pieces(split_text(document), starts_document=True, ends_document=True)
    return pieces


def _parse_line(line: str, text_key: str, location: str) -> str:
    try:
        record = msgspec.json.decode(line, type=dict[str, msgspec.Raw])
        if text_key not in record:
            raise InputError(f"{location} has no key {text_key!r}; its keys are {list(record)}")
        return msgspec.json.decode(record[text_key], type=str)
    except (msgspec.DecodeError, RecursionError) as error:
        raise InputError(
            f"{location} is not a JSON object with a string at {text_key!r}: {error}"
        ) from error
