"""The safetensors format, by range and as a stream.

The safetensors library needs a local file to read and all of a file's tensors in memory to write.
"""

import functools
import math
from collections.abc import Mapping
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from soapstone.data.fingerprints import FrozenFile
from soapstone.spec.errors import InputError

ELEMENT_BYTES: Mapping[str, int] = {"F32": 4, "BF16": 2, "F16": 2, "F64": 8}
"""The supported dtype codes, and their sizes."""

_BFLOAT16_NAN = 0x7FC0
_LENGTH_BYTES = 8
_MAX_HEADER_BYTES = 100_000_000
_MEAN_BLOCK_ROWS = 256
_METADATA_KEY = "__metadata__"


def get_dtype(dtype_code: str) -> np.dtype[Any]:
    """Return the NumPy type of a supported dtype code. A bfloat16 is stored as its 16 bits.

    ml_dtypes has that type, but its import takes 0.9 s (journal/command-timings.md).
    """
    return np.dtype("<u2" if dtype_code == "BF16" else f"<f{ELEMENT_BYTES[dtype_code]}")


def encode_values(values: NDArray[np.float32], dtype_code: str) -> NDArray[Any]:
    """Return `values` as `get_dtype(dtype_code)`, rounded to the nearest with ties to even."""
    if dtype_code != "BF16":
        return values.astype(get_dtype(dtype_code), copy=False)
    bits = values.view(np.uint32)
    rounded = bits >> 16
    rounded &= 1
    rounded += 0x7FFF
    rounded += bits
    rounded >>= 16
    rounded[np.isnan(values)] = _BFLOAT16_NAN
    return rounded.astype(np.uint16)


class _Entry(msgspec.Struct):
    dtype: str
    shape: tuple[int, ...]
    data_offsets: tuple[int, int]


class FileTensor(NamedTuple):
    """A tensor whose elements start at the byte offset `start` of `file`.

    `file` lacks the last `added_row_count` rows, each of which reads as the mean of the others.
    """

    file: FrozenFile
    name: str
    dtype_code: str
    shape: tuple[int, ...]
    start: int
    added_row_count: int = 0

    def extend_rows(self, row_count: int) -> "FileTensor":
        """Return this tensor with `row_count` rows."""
        added_row_count = row_count - self.shape[0]
        return self._replace(shape=(row_count, *self.shape[1:]), added_row_count=added_row_count)

    def check_layout(self, shape: tuple[int, ...]) -> None:
        """Refuse this tensor unless it has `shape`, which the model needs, and a known dtype."""
        if self.shape != shape:
            raise InputError(
                f"{self.file.url}: {self.name} has shape {list(self.shape)}, but the model "
                f"config needs {list(shape)}"
            )
        if self.dtype_code not in ELEMENT_BYTES:
            raise InputError(
                f"{self.file.url}: {self.name} has dtype {self.dtype_code}; "
                f"supported: {', '.join(ELEMENT_BYTES)}"
            )

    def read_rows(self, start: int, stop: int) -> NDArray[Any]:
        """Return a range of rows as floats. A vector has one column."""
        stored_count = self.shape[0] - self.added_row_count
        rows = self._read_stored_rows(min(start, stored_count), min(stop, stored_count))
        if stop <= stored_count:
            return rows
        added_shape = (stop - max(start, stored_count), rows.shape[1])
        return np.concatenate([rows, np.broadcast_to(_compute_mean_row(self), added_shape)])

    def _read_stored_rows(self, start: int, stop: int) -> NDArray[Any]:
        dtype = get_dtype(self.dtype_code)
        column_count = math.prod(self.shape[1:])
        row_bytes = column_count * dtype.itemsize
        content = self.file.read(self.start + start * row_bytes, self.start + stop * row_bytes)
        rows = np.frombuffer(content, dtype).reshape(stop - start, column_count)
        if self.dtype_code == "BF16":
            return np.left_shift(rows, 16, dtype=np.uint32).view(np.float32)
        return rows


@functools.lru_cache(maxsize=2)  # Each chunk with added rows needs it.
def _compute_mean_row(tensor: FileTensor) -> NDArray[np.float32]:
    """Return the mean of the stored rows, which every CPU adds in the same order."""
    stored_count = tensor.shape[0] - tensor.added_row_count
    total = np.zeros(math.prod(tensor.shape[1:]))
    for start in range(0, stored_count, _MEAN_BLOCK_ROWS):
        for row in tensor.read_rows(start, min(start + _MEAN_BLOCK_ROWS, stored_count)):
            total += row
    return (total / stored_count).astype(np.float32)


def list_file_tensors(file: FrozenFile) -> list[FileTensor]:
    """Parse the header of `file`, and check that its tensors fill the file exactly."""
    problem = f"{file.url} is truncated or not a safetensors file"
    header_bytes = int.from_bytes(file.read(0, min(_LENGTH_BYTES, file.size_bytes)), "little")
    data_start = _LENGTH_BYTES + header_bytes
    if header_bytes > _MAX_HEADER_BYTES or data_start > file.size_bytes:
        raise InputError(f"{problem}: a header of {header_bytes} bytes in {file.size_bytes} bytes")
    try:
        header = msgspec.json.decode(file.read(_LENGTH_BYTES, data_start), type=dict[str, Any])
        header.pop(_METADATA_KEY, None)
        entries = msgspec.convert(header, dict[str, _Entry])
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"{problem}: {error}") from error
    for name, entry in entries.items():
        start, stop = entry.data_offsets
        element_bytes = ELEMENT_BYTES.get(entry.dtype)
        has_wrong_size = element_bytes and stop - start != math.prod(entry.shape) * element_bytes
        if has_wrong_size or not 0 <= start <= stop <= file.size_bytes - data_start:
            raise InputError(
                f"{problem}: {name} of shape {list(entry.shape)} has data_offsets "
                f"[{start}, {stop}] in {file.size_bytes - data_start} bytes of data"
            )
    _check_coverage(entries, file.size_bytes - data_start, file.url)
    return [
        FileTensor(file, name, entry.dtype, entry.shape, data_start + entry.data_offsets[0])
        for name, entry in entries.items()
    ]


def _check_coverage(entries: Mapping[str, _Entry], data_bytes: int, url: str) -> None:
    problem = f"{url} is corrupt or not a safetensors file"
    offset = 0
    for (start, stop), name in sorted((item.data_offsets, name) for name, item in entries.items()):
        if start != offset:
            raise InputError(
                f"{problem}: {name} has data_offsets [{start}, {stop}], but the tensors before it "
                f"end at {offset}"
            )
        offset = stop
    if offset != data_bytes:
        raise InputError(f"{problem}: its tensors have {offset} of its {data_bytes} bytes of data")


def encode_header(shapes: Mapping[str, tuple[int, ...]], dtype_code: str) -> bytes:
    """Return the start of a file in which the tensors of `shapes` follow in order."""
    entries: dict[str, Any] = {_METADATA_KEY: {"format": "pt"}}
    offset = 0
    for name, shape in shapes.items():
        size_bytes = math.prod(shape) * ELEMENT_BYTES[dtype_code]
        entries[name] = _Entry(dtype_code, shape, (offset, offset + size_bytes))
        offset += size_bytes
    header = msgspec.json.encode(entries)
    header += b" " * (-len(header) % _LENGTH_BYTES)
    return len(header).to_bytes(_LENGTH_BYTES, "little") + header
