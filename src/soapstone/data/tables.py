"""Stream the rows of Parquet and Arrow files."""

import tempfile
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from typing import Any

import pyarrow
import pyarrow.ipc
import pyarrow.parquet

from soapstone.data.files import is_http_url
from soapstone.data.text_streams import TextInput
from soapstone.spec.errors import InputError

_MAX_BATCH_ROWS = 1024


def read_rows(
    source: TextInput, is_parquet: bool, keys: Sequence[str], block_bytes: int
) -> Iterator[tuple[list[dict[str, Any]], int]]:
    """Yield about `block_bytes` of rows at a time, with their size. They have only `keys`.

    The values of a string column are bytes, so that invalid UTF-8 affects only its own row.
    """
    batches = _read_parquet(source, keys, block_bytes) if is_parquet else _read_arrow(source, keys)
    for batch in batches:
        columns = [
            column.cast(pyarrow.large_binary())
            if column.type in (pyarrow.string(), pyarrow.large_string())
            else column
            for column in batch.columns
        ]
        batch = pyarrow.record_batch(columns, names=batch.schema.names)
        row_count = max(1, len(batch) * block_bytes // max(1, batch.nbytes))
        for start in range(0, len(batch), row_count):
            rows = batch.slice(start, row_count)
            yield rows.to_pylist(), rows.nbytes


def _read_arrow(source: TextInput, keys: Sequence[str]) -> Iterator[Any]:
    with ExitStack() as stack:
        if source.content.head.startswith(b"ARROW1"):
            reader = pyarrow.ipc.open_file(stack.enter_context(_open_seekable(source)))
            batches = map(reader.get_batch, range(reader.num_record_batches))
        else:
            reader = pyarrow.ipc.open_stream(pyarrow.PythonFile(source.content, "r"))
            batches = iter(reader)
        columns = _select_columns(source.url, reader.schema.names, keys)
        yield from (batch.select(columns) for batch in batches)


def _read_parquet(source: TextInput, keys: Sequence[str], block_bytes: int) -> Iterator[Any]:
    with _open_seekable(source) as file:
        reader = pyarrow.parquet.ParquetFile(file, buffer_size=block_bytes, pre_buffer=False)
        columns = _select_columns(source.url, reader.schema_arrow.names, keys)
        for index in range(reader.num_row_groups):
            group = reader.metadata.row_group(index)
            row_count = group.num_rows * block_bytes // max(1, group.total_byte_size)
            batch_rows = min(max(1, row_count), _MAX_BATCH_ROWS)
            yield from reader.iter_batches(batch_rows, [index], columns, use_threads=False)


@contextmanager
def _open_seekable(source: TextInput) -> Iterator[Any]:
    """Yield the content as a file. That of a pipe, a download or a compressed file is copied."""
    file = source.stored.file
    if source.content is source.stored and not is_http_url(source.url) and file.seekable():
        yield file
        return
    with tempfile.TemporaryFile() as copy:
        source.content.copy_to(copy)
        yield pyarrow.PythonFile(copy, "r")


def _select_columns(url: str, names: list[str], keys: Sequence[str]) -> list[str]:
    if columns := [name for name in names if name in keys]:
        return columns
    raise InputError(
        f"{url} has no column {keys[0]!r}; its columns are {names}; see --text-key and --chat"
    )
