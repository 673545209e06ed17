"""Stream the documents of text and JSON Lines inputs, in blocks of bounded size."""

import codecs
import io
import re
from collections.abc import Iterator
from functools import partial

from soapstone.data.input_stream import OpenInput
from soapstone.data.records import (
    ParsedBlock,
    RecordConverter,
    TextBlock,
    convert_records,
    decode_json_line,
)
from soapstone.data.text_formats import detect_encoding
from soapstone.data.text_pieces import BoundaryCheck, TextPiece, split_piece
from soapstone.spec.errors import InputError

_READ_BYTES = 1 << 20
_JSON_ARRAY_START = re.compile(r"\s*\[\s*\{")


class InvalidTextError(InputError):
    """An input does not decode, or is binary."""


def decode_blocks(
    source: OpenInput, allows_nul: bool, errors: str = "strict"
) -> Iterator[tuple[str, bool]]:
    """Yield (text, whether it is the last), with newlines as LF and no byte-order mark."""
    bytes_decoder = codecs.getincrementaldecoder(detect_encoding(source.head))(errors)
    decoder = io.IncrementalNewlineDecoder(bytes_decoder, translate=True)
    stop = 0
    is_last = False
    while not is_last:
        content = source.stream.read(_READ_BYTES)
        stop += len(content)
        is_last = not source.stream.peek(1)
        try:
            text = decoder.decode(content, is_last)
        except UnicodeDecodeError as error:
            offset = stop - len(error.object) + error.start
            cause = f"{error.encoding.upper()} text: {error.reason} at byte {offset}"
            raise InvalidTextError(f"{source.url} is not {cause}") from error
        if not allows_nul and "\0" in text:
            raise InvalidTextError(
                f"{source.url} has a NUL character, so it is binary, or UTF-16 without a "
                "byte-order mark; convert it to UTF-8, or pass --format text if it is text"
            )
        yield text, is_last


def read_plain_text(
    source: OpenInput, allows_nul: bool, is_token_boundary: BoundaryCheck
) -> Iterator[TextBlock]:
    """Yield `source` as the pieces of one document."""
    remainder = TextPiece("", "", ends_document=False)
    for text, is_last in decode_blocks(source, allows_nul):
        extended = TextPiece(remainder.context, remainder.text + text, is_last)
        *pieces, remainder = split_piece(extended, is_token_boundary, len(remainder.text))
        if is_last and remainder.text:
            pieces.append(remainder)
        yield build_parsed_block(len(text), ParsedBlock(pieces, []))


def read_json_lines(source: OpenInput) -> Iterator[TextBlock]:
    """Yield the lines of `source`. A byte that is not UTF-8 invalidates only its line."""
    line_parts: list[str] = []
    line_number = 1
    if _JSON_ARRAY_START.match(source.head.decode(detect_encoding(source.head), "replace")):
        raise InputError(
            f"{source.url} is one JSON array, not JSON Lines; `jq -c '.[]'` converts it"
        )
    for text, is_last in decode_blocks(source, allows_nul=True, errors="surrogateescape"):
        lines, newline, remainder = (text + "\n" if is_last else text).rpartition("\n")
        if newline:
            lines = "".join([*line_parts, lines, newline])
            line_parts = []
        line_parts.append(remainder)
        yield TextBlock(len(text), partial(_parse_lines, lines, source.url, line_number))
        line_number += lines.count("\n")


def build_parsed_block(text_bytes: int, parsed: ParsedBlock) -> TextBlock:
    """Return the block whose `parse` gives `parsed`."""
    return TextBlock(text_bytes, partial(_get_parsed_block, parsed))


def _get_parsed_block(parsed: ParsedBlock, converter: RecordConverter) -> ParsedBlock:
    return parsed


def _parse_lines(
    text: str, url: str, first_line_number: int, converter: RecordConverter
) -> ParsedBlock:
    # Concatenated files keep their byte-order marks.
    lines = (line.removeprefix("\ufeff") for line in text.split("\n"))
    records = (item for item in enumerate(lines, first_line_number) if item[1].strip())
    return convert_records(records, decode_json_line, f"{url}, line", converter)
