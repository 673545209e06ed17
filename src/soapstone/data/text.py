"""Stream the documents of an input of `tokenize`, in blocks of bounded size."""

import codecs
import io
import tempfile
from collections import deque
from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

from soapstone.data.records import ParsedBlock, RecordBlock, RecordConverter
from soapstone.data.text_formats import TextFormat, choose_format, detect_encoding
from soapstone.data.text_pieces import BoundaryCheck, Piece, split_piece
from soapstone.data.text_streams import PeekedStream, TextInput
from soapstone.spec.errors import InputError, warn_user

_READ_BYTES = 1 << 18


class TextBlock(NamedTuple):
    """About `size_bytes` of uncompressed input. Any process can call `parse`."""

    size_bytes: int
    parse: Callable[[RecordConverter], ParsedBlock]


class TextOptions(NamedTuple):
    """The values of `--format`, `--text-key`, `--chat` and `--skip-invalid`. None: not given."""

    text_format: TextFormat | None
    text_key: str | None
    is_chat: bool
    skips_invalid: bool

    @property
    def keys(self) -> list[str]:
        """The keys of a record that are used, starting with that of the text or the messages."""
        if not self.is_chat:
            return [self.text_key or "text"]
        return [
            self.text_key or "messages",
            "prompt",
            "completion",
            "tools",
            "chat_template_kwargs",
        ]


def read_text_blocks(
    source: TextInput, options: TextOptions, is_token_boundary: BoundaryCheck
) -> Iterator[TextBlock]:
    """Yield the non-empty documents of `source`. Equal content gives equal blocks."""
    expects_records = options.text_key is not None or options.is_chat
    text_format = choose_format(source, options.text_format, expects_records)
    if text_format == "jsonl":
        return _read_json_lines(source, options.skips_invalid)
    if text_format != "text":
        return _read_table(source, text_format == "parquet", options)
    if options.is_chat:
        raise InputError(f"--chat needs records, but {source.url} is plain text; see --format")
    if options.text_key is not None:
        warn_user(f"--text-key {options.text_key} has no effect on plain text; see --format")
    read_text = _read_text_if_valid if options.skips_invalid else _read_plain_text
    return read_text(source, options.text_format == "text", is_token_boundary)


def _decode_blocks(
    source: TextInput, errors: str, allows_nul: bool
) -> Iterator[tuple[str, int, bool]]:
    """Yield (text, its input bytes, whether it is the last), with newlines as LF and no BOM."""
    bytes_decoder = codecs.getincrementaldecoder(detect_encoding(source.content.head))(errors)
    decoder = io.IncrementalNewlineDecoder(bytes_decoder, translate=True)
    stop = 0
    next_content = source.content.read(_READ_BYTES)
    while content := next_content:
        next_content = source.content.read(_READ_BYTES)
        stop += len(content)
        try:
            text = decoder.decode(content, not next_content)
        except UnicodeDecodeError as error:
            offset = stop - len(error.object) + error.start
            encoding = error.encoding.upper()
            raise InputError(
                f"{source.url} is not {encoding} text: {error.reason} at byte {offset}"
            ) from error
        if not allows_nul and "\0" in text:
            raise InputError(
                f"{source.url} has a NUL character, so it is binary, or UTF-16 without a "
                "byte-order mark; convert it to UTF-8, or pass --format text if it is text"
            )
        yield text, len(content), not next_content


def _read_plain_text(
    source: TextInput, allows_nul: bool, is_token_boundary: BoundaryCheck
) -> Iterator[TextBlock]:
    remainder = Piece("", "", ends_document=False)
    for text, size_bytes, is_last in _decode_blocks(source, "strict", allows_nul):
        extended = Piece(remainder.context, remainder.text + text, is_last)
        *pieces, remainder = split_piece(extended, is_token_boundary)
        if is_last and remainder.text:
            pieces.append(remainder)
        yield TextBlock(size_bytes, partial(_get_parsed_block, ParsedBlock(pieces, [])))


def _read_text_if_valid(
    source: TextInput, allows_nul: bool, is_token_boundary: BoundaryCheck
) -> Iterator[TextBlock]:
    """The file is one document, so a copy of it is checked before any of it is written."""
    with tempfile.SpooledTemporaryFile(_READ_BYTES) as copy:
        source.content.copy_to(copy)

        def reopen_copy() -> TextInput:
            copy.seek(0)
            return source._replace(content=PeekedStream(copy))

        try:
            deque(_decode_blocks(reopen_copy(), "strict", allows_nul), maxlen=0)
        except InputError as error:
            yield TextBlock(copy.tell(), partial(_get_parsed_block, ParsedBlock([], [str(error)])))
        else:
            yield from _read_plain_text(reopen_copy(), allows_nul, is_token_boundary)


def _get_parsed_block(parsed: ParsedBlock, _: RecordConverter) -> ParsedBlock:
    return parsed


def _read_json_lines(source: TextInput, skips_invalid: bool) -> Iterator[TextBlock]:
    line_parts: list[str] = []
    line_number = 1
    for text, size_bytes, is_last in _decode_blocks(source, "surrogateescape", allows_nul=True):
        lines, newline, remainder = (text + "\n" if is_last else text).rpartition("\n")
        if newline:
            lines = "".join([*line_parts, lines, newline])
            line_parts = []
        line_parts.append(remainder)
        records = RecordBlock(lines, source.url, line_number, skips_invalid)
        yield TextBlock(size_bytes, records.parse_records)
        line_number += lines.count("\n")


def _read_table(source: TextInput, is_parquet: bool, options: TextOptions) -> Iterator[TextBlock]:
    from soapstone.data.tables import read_rows  # Other formats need not wait for this import.

    row_number = 1
    for rows, size_bytes in read_rows(source, is_parquet, options.keys, _READ_BYTES):
        records = RecordBlock(rows, source.url, row_number, options.skips_invalid)
        yield TextBlock(size_bytes, records.parse_records)
        row_number += len(rows)
