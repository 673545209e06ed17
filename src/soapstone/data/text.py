"""Stream the documents of text and JSON Lines files, in blocks of bounded size."""

import codecs
import io
import json
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from typing import NamedTuple

import msgspec
import xxhash

from soapstone.data.files import read_range
from soapstone.data.text_formats import (
    TextFile,
    TextFormat,
    check_unchanged,
    choose_format,
    detect_encoding,
)
from soapstone.data.text_pieces import BoundaryCheck, Piece, split_piece
from soapstone.spec.errors import DataUnavailableError, InputError, warn_user

DEFAULT_TEXT_KEY = "text"

_READ_BYTES = 1 << 20


class ParsedBlock(NamedTuple):
    """The valid documents in a block, whole or in pieces, and why each other one was skipped."""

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


def read_text_blocks(
    file: TextFile, options: TextOptions, is_token_boundary: BoundaryCheck
) -> Iterator[TextBlock]:
    """Yield the non-empty documents of `file`."""
    if choose_format(file, options.text_format, options.text_key is not None) == "jsonl":
        return _read_json_lines(file, options.text_key or DEFAULT_TEXT_KEY, options.skips_invalid)
    if options.text_key is not None:
        warn_user(f"--text-key {options.text_key} has no effect on plain text; see --format")
    allows_nul = options.text_format == "text"
    if options.skips_invalid:
        try:  # The file is one document, so it is checked before any of it is written.
            deque(_decode_blocks(file, "strict", allows_nul), maxlen=0)
        except InputError as error:
            return iter([TextBlock(file.status.size_bytes, partial(_skip_file, str(error)))])
    return _read_plain_text(file, allows_nul, is_token_boundary)


def _decode_blocks(
    file: TextFile, errors: str, allows_nul: bool
) -> Iterator[tuple[str, int, bool]]:
    """Yield (text, its input bytes, whether it is the last), with newlines as LF and no BOM."""
    url, size = file.url, file.status.size_bytes
    encoding = detect_encoding(file.head)
    bytes_decoder = codecs.getincrementaldecoder(encoding)(errors)
    decoder = io.IncrementalNewlineDecoder(bytes_decoder, translate=True)
    digest = xxhash.xxh3_64()
    for start in range(0, size, _READ_BYTES):
        stop = min(start + _READ_BYTES, size)
        content = read_range(url, start, stop)
        if not content.startswith(file.head[start:stop]):
            raise DataUnavailableError(f"cannot read {url}: its content changed between two reads")
        digest.update(content)
        content_hash = digest.hexdigest() if start else None
        try:
            text = decoder.decode(content, stop == size)
        except UnicodeDecodeError as error:
            check_unchanged(file, stop, content_hash)  # Two versions may divide a character.
            offset = stop - len(error.object) + error.start
            raise InputError(
                f"{url} is not {error.encoding.upper()} text: {error.reason} at byte {offset}"
            ) from error
        if not allows_nul and "\0" in text:
            raise InputError(
                f"{url} has a NUL character, so it is binary, or UTF-16 without a byte-order mark; "
                "convert it to UTF-8, or pass --format text if it is text"
            )
        if stop == size:
            check_unchanged(file, stop, content_hash)
        yield text, stop - start, stop == size


def _read_plain_text(
    file: TextFile, allows_nul: bool, is_token_boundary: BoundaryCheck
) -> Iterator[TextBlock]:
    remainder = Piece("", "", ends_document=False)
    for text, input_bytes, is_last in _decode_blocks(file, "strict", allows_nul):
        extended = Piece(remainder.context, remainder.text + text, is_last)
        *pieces, remainder = split_piece(extended, is_token_boundary, len(remainder.text))
        if is_last and remainder.text:
            pieces.append(remainder)
        yield TextBlock(input_bytes, partial(ParsedBlock, pieces, []))


def _read_json_lines(file: TextFile, text_key: str, skips_invalid: bool) -> Iterator[TextBlock]:
    line_parts: list[str] = []
    line_number = 1
    errors = "surrogateescape" if skips_invalid else "strict"  # The JSON parser refuses the line.
    for text, input_bytes, is_last in _decode_blocks(file, errors, allows_nul=True):
        lines, newline, remainder = (text + "\n" if is_last else text).rpartition("\n")
        if newline:
            lines = "".join([*line_parts, lines, newline])
            line_parts = []
        line_parts.append(remainder)
        parse = partial(_parse_lines, lines, text_key, file.url, line_number, skips_invalid)
        yield TextBlock(input_bytes, parse)
        line_number += lines.count("\n")


def _skip_file(reason: str) -> ParsedBlock:
    return ParsedBlock([], [reason])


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
            parsed.pieces.append(Piece("", document, ends_document=True))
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
