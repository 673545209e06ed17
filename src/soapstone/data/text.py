"""Stream the documents of text and JSON Lines files, in pieces of bounded size."""

import codecs
import io
import json
import re
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import msgspec

from soapstone.data.files import read_range, read_status
from soapstone.data.text_formats import TextFormat, choose_format, detect_encoding
from soapstone.spec.errors import InputError, warn_user

DEFAULT_TEXT_KEY = "text"
PIECE_CHARACTERS = 1 << 15
"""A longer document is tokenized in pieces of about this size, in parallel."""

CLAUSE_ENDS = "\uff0c\u3002\u3001\uff01\uff1f\n"
"""The full-width comma, full stop and other marks before which text without spaces is cut."""

_READ_BYTES = 1 << 20
# Pre-tokenizers start a new word at a single space between two letters.
_WORD_BOUNDARY = re.compile(r"(?<=[^\W\d_]) (?=[^\W\d_])")
_CLAUSE_BOUNDARY = re.compile(rf"(?<=[^\W\d_])[{CLAUSE_ENDS}]")


class Piece(msgspec.Struct, frozen=True):
    """Consecutive characters of one document."""

    text: str
    starts_document: bool
    ends_document: bool


class ParsedBlock(NamedTuple):
    """The pieces of the valid documents in a block, and why each other document was skipped."""

    pieces: list[Piece]
    skip_reasons: list[str]


class TextBlock(NamedTuple):
    """The text of `input_bytes` of a file. Any process can call `parse`."""

    input_bytes: int
    parse: Callable[[], ParsedBlock]


class TextOptions(NamedTuple):
    """The values of `--format`, `--text-key` and `--skip-invalid`. None: not given."""

    text_format: TextFormat | None
    text_key: str | None
    skips_invalid: bool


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


def read_text_blocks(url: str, options: TextOptions) -> Iterator[TextBlock]:
    """Yield the non-empty documents of `url`."""
    if choose_format(url, options.text_format, options.text_key is not None) == "jsonl":
        return _read_json_lines(url, options.text_key or DEFAULT_TEXT_KEY, options.skips_invalid)
    if options.text_key is not None:
        warn_user(f"--text-key {options.text_key} has no effect on plain text; see --format")
    allows_nul = options.text_format == "text"
    if options.skips_invalid:
        try:  # The file is one document, so it is checked before any of it is written.
            deque(_decode_blocks(url, "strict", allows_nul), maxlen=0)
        except InputError as error:
            return iter([TextBlock(read_status(url).size_bytes, partial(_skip_file, str(error)))])
    return _read_plain_text(url, allows_nul)


def _decode_blocks(url: str, errors: str, allows_nul: bool) -> Iterator[tuple[str, int, bool]]:
    """Yield (text, its input bytes, whether it is the last), with newlines as LF and no BOM."""
    size = read_status(url).size_bytes
    encoding = detect_encoding(read_range(url, 0, min(size, 4)))
    bytes_decoder = codecs.getincrementaldecoder(encoding)(errors)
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
        if not allows_nul and "\0" in text:
            raise InputError(
                f"{url} has a NUL character, so it is binary, or UTF-16 without a byte-order mark; "
                "convert it to UTF-8, or pass --format text if it is text"
            )
        yield text, stop - start, stop == size


def _read_plain_text(url: str, allows_nul: bool) -> Iterator[TextBlock]:
    remainder = ""
    is_first = True
    for text, input_bytes, is_last in _decode_blocks(url, "strict", allows_nul):
        *texts, remainder = split_text(remainder + text)
        if is_last and remainder:
            texts.append(remainder)
        pieces = _build_pieces(texts, is_first, is_last)
        yield TextBlock(input_bytes, partial(ParsedBlock, pieces, []))
        is_first = is_first and not texts


def _read_json_lines(url: str, text_key: str, skips_invalid: bool) -> Iterator[TextBlock]:
    line_parts: list[str] = []
    line_number = 1
    errors = "surrogateescape" if skips_invalid else "strict"  # The JSON parser refuses the line.
    for text, input_bytes, is_last in _decode_blocks(url, errors, allows_nul=True):
        lines, newline, remainder = (text + "\n" if is_last else text).rpartition("\n")
        if newline:
            lines = "".join([*line_parts, lines, newline])
            line_parts = []
        line_parts.append(remainder)
        parse = partial(_parse_lines, lines, text_key, url, line_number, skips_invalid)
        yield TextBlock(input_bytes, parse)
        line_number += lines.count("\n")


def _skip_file(reason: str) -> ParsedBlock:
    return ParsedBlock([], [reason])


def _build_pieces(texts: list[str], starts_document: bool, ends_document: bool) -> list[Piece]:
    return [
        Piece(text, starts_document and index == 0, ends_document and index == len(texts) - 1)
        for index, text in enumerate(texts)
    ]


def _parse_lines(
    lines: str, text_key: str, url: str, first_line_number: int, skips_invalid: bool
) -> ParsedBlock:
    parsed = ParsedBlock([], [])
    for number, line in enumerate(lines.split("\n"), first_line_number):
        line = line.removeprefix("\ufeff")  # Concatenated files keep their byte-order marks.
        try:
            document = line.strip() and _parse_line(line, text_key, f"{url}, line {number}")
        except InputError as error:
            if not skips_invalid:
                raise InputError(f"{error}; see --text-key, --format and --skip-invalid") from None
            parsed.skip_reasons.append(str(error))
            continue
        if document:
            texts = split_text(document)
            parsed.pieces.extend(_build_pieces(texts, starts_document=True, ends_document=True))
    return parsed


def _parse_line(line: str, text_key: str, location: str) -> str:
    try:
        record = msgspec.json.decode(line, type=dict[str, msgspec.Raw])
        if text_key not in record:
            raise InputError(f"{location} has no key {text_key!r}; its keys are {list(record)}")
        return msgspec.json.decode(record[text_key], type=str)
    except (msgspec.DecodeError, RecursionError, UnicodeError) as error:
        with suppress(ValueError, RecursionError, LookupError, TypeError, AttributeError):
            return json.loads(line)[text_key].encode().decode()  # Python writes NaN, unlike JSON.
        raise InputError(
            f"{location} is not a JSON object with a string at {text_key!r}: {error}"
        ) from error
