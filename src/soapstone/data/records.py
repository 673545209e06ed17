"""Convert the records of JSON Lines files and tables to documents, and report invalid ones."""

import json
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple, Protocol

import msgspec

from soapstone.data.text_pieces import TextPiece
from soapstone.spec.errors import InputError

Record = dict[str, Any]


class InvalidRecordError(ValueError):
    """A record is invalid. The message continues a sentence that starts with its location."""


class RecordConverter(Protocol):
    """Reads one document from each record. A table need only supply the columns `keys`."""

    @property
    def keys(self) -> tuple[str, ...]: ...

    def convert_record(self, record: Record) -> TextPiece:
        """Return the whole document, or raise InvalidRecordError."""


class ParsedBlock(NamedTuple):
    """The valid documents in a block, whole or in pieces, and why each other one is invalid."""

    pieces: list[TextPiece]
    invalid_reasons: list[str]


class TextBlock(NamedTuple):
    """About `text_bytes` of an input. Any process can call `parse`."""

    text_bytes: int
    parse: Callable[[RecordConverter], ParsedBlock]


class TextConverter(NamedTuple):
    """The converter whose documents are the strings at `text_key`."""

    text_key: str

    @property
    def keys(self) -> tuple[str, ...]:
        return (self.text_key,)

    def convert_record(self, record: Record) -> TextPiece:
        if self.text_key not in record:
            raise InvalidRecordError(
                f"has no key {self.text_key!r}; its keys are {list(record)}; see --text-key"
            )
        text = record[self.text_key]
        if isinstance(text, bytes):  # Some writers store text in a binary column.
            text = text.decode(errors="surrogateescape")
        if not isinstance(text, str):
            raise InvalidRecordError(
                f"has {describe_value(text)} at {self.text_key!r}, expected a string"
            )
        return TextPiece("", text, ends_document=True)


def describe_value(value: object) -> str:
    """Return the JSON type of `value`, with its article."""
    names = {type(None): "null", bool: "a boolean", str: "a string", list: "a list"}
    return names.get(type(value), "an object" if isinstance(value, dict) else "a number")


def convert_records(
    records: Iterable[tuple[int, Any]],
    decode_record: Callable[[Any], Record],
    location_prefix: str,
    converter: RecordConverter,
) -> ParsedBlock:
    """Return the documents of the encoded `records`. A location ends with a record's number."""
    parsed = ParsedBlock([], [])
    for number, encoded in records:
        try:
            piece = converter.convert_record(decode_record(encoded))
            _check_unicode(piece.text)
        except InvalidRecordError as error:
            parsed.invalid_reasons.append(f"{location_prefix} {number} {error}")
        else:
            if piece.warning:
                warning = f"{location_prefix} {number} {piece.warning}"
                piece = msgspec.structs.replace(piece, warning=warning)
            parsed.pieces.extend([piece] if piece.text else [])
    return parsed


def decode_json_line(line: str) -> Record:
    """Return the object in `line`."""
    try:
        record = msgspec.json.decode(line)
    except (msgspec.DecodeError, RecursionError, UnicodeError):
        try:
            record = json.loads(line)  # Python writes NaN, unlike JSON.
        except (ValueError, RecursionError) as error:
            cause = str(error)
            if isinstance(error, json.JSONDecodeError):
                cause = f"{error.msg.removesuffix(' at')} at column {error.colno}"
            raise InvalidRecordError(f"is not a JSON object: {cause}") from None
    if not isinstance(record, dict):
        raise InvalidRecordError(f"is not a JSON object, but {describe_value(record)}")
    return record


def refuse_invalid_records(parsed: ParsedBlock) -> None:
    """Raise InputError for the first invalid document of `parsed`."""
    if parsed.invalid_reasons:
        raise InputError(f"{parsed.invalid_reasons[0]}; --skip-invalid skips such documents")


def _check_unicode(text: str) -> None:
    """Raise InvalidRecordError if `text` has a surrogate. U+DC80 to U+DCFF are invalid bytes."""
    try:
        text.isascii() or text.encode()
    except UnicodeEncodeError as error:
        code = ord(text[error.start])
        is_byte = 0xDC80 <= code <= 0xDCFF
        cause = f"the byte {code & 0xFF:#x}" if is_byte else f"the unpaired surrogate \\u{code:x}"
        raise InvalidRecordError(f"is not UTF-8 text: it has {cause}") from None
