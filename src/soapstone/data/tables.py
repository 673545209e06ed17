"""Stream the rows of Parquet and Arrow inputs, in blocks of bounded size."""

import json
from collections.abc import Callable, Iterator, Sequence
from functools import lru_cache, partial
from typing import Any

from soapstone.data.input_stream import OpenInput
from soapstone.data.records import (
    InvalidRecordError,
    Record,
    TextBlock,
    convert_records,
)
from soapstone.spec.errors import InputError

_BLOCK_ROW_COUNT = 128
_READ_BYTES = 1 << 20
_ARROW_FILE_MAGIC = b"ARROW1\0\0"


def read_table(source: OpenInput, is_parquet: bool, keys: Sequence[str]) -> Iterator[TextBlock]:
    """Yield the rows of `source`, with those of the columns `keys` that it has."""
    import pyarrow

    row_number = 1
    try:
        for batch in (_read_parquet if is_parquet else _read_arrow)(source, keys):
            decode_row = partial(_decode_row, batch.schema)
            for start in range(0, batch.num_rows, _BLOCK_ROW_COUNT):
                rows = batch.slice(start, _BLOCK_ROW_COUNT)
                records = list(enumerate(_list_records(rows), row_number))
                parse = partial(convert_records, records, decode_row, f"{source.url}, row")
                yield TextBlock(rows.nbytes, parse)
                row_number += rows.num_rows
    except (pyarrow.ArrowException, OSError) as error:
        name = "Parquet" if is_parquet else "Arrow"
        raise InputError(f"{source.url} is truncated or corrupt {name}: {error}") from None


def _read_parquet(source: OpenInput, keys: Sequence[str]) -> Iterator[Any]:
    from pyarrow.parquet import ParquetFile

    table = ParquetFile(
        _get_seekable_file(source, "Parquet"),
        buffer_size=_READ_BYTES,
        pre_buffer=False,
        page_checksum_verification=True,
    )
    columns = _select_columns(source, table.schema_arrow.names, keys)
    return iter(table.iter_batches(_BLOCK_ROW_COUNT, columns=columns, use_threads=False))


def _read_arrow(source: OpenInput, keys: Sequence[str]) -> Iterator[Any]:
    from pyarrow import ipc

    if source.head.startswith(_ARROW_FILE_MAGIC):
        table = ipc.open_file(_get_seekable_file(source, "An Arrow file"))
        batches = map(table.get_batch, range(table.num_record_batches))
    else:
        table = batches = ipc.open_stream(source.stream)
    columns = _select_columns(source, table.schema.names, keys)
    return (batch.select(columns) for batch in batches)


def _get_seekable_file(source: OpenInput, subject: str) -> Any:
    if source.file is None or source.is_compressed:
        raise InputError(
            f"{source.url}: {subject} has its index at the end, so it cannot be read from a pipe "
            "or a compressed file; name the file itself"
        )
    return source.file


def _select_columns(source: OpenInput, names: list[str], keys: Sequence[str]) -> list[str]:
    if not (columns := [key for key in keys if key in names]):
        raise InputError(
            f"{source.url} has no column {keys[0]!r}; its columns are {names}; see --text-key"
        )
    return columns


def _list_records(rows: Any) -> list[Record | None]:
    """Return `rows` as objects, with None for one whose text is not UTF-8."""
    try:
        return list(rows.to_pylist())
    except UnicodeDecodeError:
        if rows.num_rows == 1:
            return [None]
        return [record for n in range(rows.num_rows) for record in _list_records(rows.slice(n, 1))]


def _decode_row(schema: Any, row: Record | None) -> Record:
    """Return the record that `row` would be in JSON Lines."""
    if row is None:
        raise InvalidRecordError("is not UTF-8 text")
    try:
        return {key: decode(row[key]) for key, decode in _build_decoders(schema).items()}
    except (ValueError, RecursionError) as error:
        raise InvalidRecordError(f"has a value of the type JSON that is invalid: {error}") from None


_Decoder = Callable[[Any], Any]


@lru_cache(maxsize=1)
def _build_decoders(schema: Any) -> dict[str, _Decoder]:
    return {field.name: _build_decoder(field) for field in schema}


def _build_decoder(field: Any) -> _Decoder:
    """Return the function that converts a value of the Arrow `field` to plain JSON values.

    A struct has the fields of all rows, so a null field is an absent key.
    """
    from pyarrow import types

    kind = field.type
    extension_name = (field.metadata or {}).get(b"ARROW:extension:name", b"").decode()
    if getattr(kind, "extension_name", extension_name) == "arrow.json":
        return lambda value: None if value is None else json.loads(value)
    if types.is_struct(kind):
        decoders = {item.name: _build_decoder(item) for item in kind}
        return lambda value: (
            value and {key: decoders[key](item) for key, item in value.items() if item is not None}
        )
    if types.is_map(kind):
        decode = _build_decoder(kind.item_field)
        return lambda value: None if value is None else {key: decode(item) for key, item in value}
    if hasattr(kind, "value_field"):
        decode = _build_decoder(kind.value_field)
        return lambda value: value and list(map(decode, value))
    return lambda value: value
