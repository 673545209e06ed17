"""Turn JSON lines and table rows into documents, and say why one is invalid."""

import json
import reprlib
from collections.abc import Callable, Iterable
from typing import Any, NamedTuple

import msgspec

from soapstone.data.text_pieces import Piece
from soapstone.spec.errors import InputError

Record = dict[str, Any]
RecordConverter = Callable[[Record], Piece]


class RecordError(Exception):
    """A record is invalid. The message continues a sentence that starts with its location."""


class ParsedBlock(NamedTuple):
    """The valid documents in a block, whole or in pieces, and why each other one was skipped."""

    pieces: list[Piece]
    skip_reasons: list[str]


class RecordBlock(NamedTuple):
    """JSON lines or table rows of `url`. The first one is line or row `first_number`, from 1."""

    content: str | list[Record]
    url: str
    first_number: int
    skips_invalid: bool

    def parse_records(self, convert_record: RecordConverter) -> ParsedBlock:
        """Return the non-empty documents."""
        parsed = ParsedBlock([], [])
        entries: Iterable[str | Record] = self.content
        if isinstance(self.content, str):  # Concatenated files keep their byte-order marks.
            entries = (line.removeprefix("\ufeff") for line in self.content.split("\n"))
        for number, entry in enumerate(entries, self.first_number):
            if isinstance(entry, str) and not entry.strip():
                continue
            try:
                piece = convert_record(_parse_line(entry) if isinstance(entry, str) else entry)
            except RecordError as error:
                unit = "line" if isinstance(entry, str) else "row"
                reason = f"{self.url}, {unit} {number} {error}"
                if not self.skips_invalid:
                    raise InputError(
                        f"{reason}; see --text-key, --chat, --format and --skip-invalid"
                    ) from None
                parsed.skip_reasons.append(reason)
                continue
            if piece.text:
                parsed.pieces.append(piece)
        return parsed


def _parse_line(line: str) -> Record:
    try:
        record = msgspec.json.decode(line)
    except (ValueError, msgspec.DecodeError, RecursionError):
        try:  # Python also accepts NaN and half a surrogate pair, as published corpora have them.
            record = json.loads(line)
        except json.JSONDecodeError as error:
            raise RecordError(f"is not a JSON object: {error.msg} (column {error.colno})") from None
        except (ValueError, RecursionError) as error:
            raise RecordError(f"cannot be parsed: {error}") from None
    if not isinstance(record, dict):
        raise RecordError(f"is not a JSON object, but {reprlib.repr(record)}")
    return record


def convert_text_record(record: Record, key: str) -> Piece:
    """Return the document at `key`."""
    text = get_field(record, key)
    if not isinstance(text, str):
        raise RecordError(f"is not a record with a string at {key!r}: it has {reprlib.repr(text)}")
    check_unicode(text, repr(key))
    return Piece("", text, ends_document=True)


def get_field(record: Record, key: str) -> Any:
    """Return the value of `key`, with bytes decoded. Invalid ones are left to `check_unicode`."""
    if key not in record:
        raise RecordError(f"has no key {key!r}; its keys are {list(record)}")
    value = record[key]
    return value.decode(errors="surrogateescape") if isinstance(value, bytes) else value


def check_unicode(text: str, description: str) -> None:
    """Refuse surrogates, which stand for undecodable bytes or come from JSON escapes."""
    try:
        text.encode()
    except UnicodeEncodeError as error:
        code = ord(text[error.start])
        cause = f"half a surrogate pair (\\u{code:x})"
        if 0xDC80 <= code <= 0xDCFF:
            cause = f"a byte that is not UTF-8 (0x{code & 0xFF:x}), or {cause},"
        raise RecordError(f"has {cause} at character {error.start} of {description}") from None
