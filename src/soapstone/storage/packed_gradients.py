"""The bytes of a gradient in the redo log: its float32 values, or fewer bytes that restore them.

A link that is shorter than its chunk's float32 values is packed. It is then one record for each
`_RECORD_ELEMENTS` values: `_HEADER`, the exponents of `kernels/factoring.py`, and its integers in
the format of `kernels/integers.py`. If those would be wide, `_HEADER` has `_FLOAT_UNIT`, and the
values follow in the format of `kernels/floats.py`. Only the functions import Numba, which most
readers never need.
"""

import struct
import threading
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import Any

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels.constants import count_blocks, get_max_packed_bytes

_RECORD_ELEMENTS = 1 << 17
_HEADER = struct.Struct("<dI")
"""The unit of the values, and the size of the packed integers or floats."""

_FLOAT_UNIT = 0.0
_SAMPLE_ELEMENTS = 4096
_FLOAT_FRACTION = 0.86
"""Floats pack into this part of their size. They are chosen if a record's sample takes more."""

_MAX_INTEGER_BYTES = get_max_packed_bytes(1, _RECORD_ELEMENTS, 4)
_MAX_PACKED_FRACTION = 0.9
"""Packing saves too little for its time above this part of the float32 size."""

Gradient = NDArray[np.float32]


def measure_link_bytes(values: Gradient, unit: float) -> int:
    """Return the size of the link for `values`. Its first record shows whether packing pays."""
    records = iterate_records(values, unit)
    byte_count = len(next(records))
    if byte_count > _MAX_PACKED_FRACTION * values[:_RECORD_ELEMENTS].nbytes:
        return values.nbytes
    return min(byte_count + sum(map(len, records)), values.nbytes)


def iterate_records(values: Gradient, unit: float) -> Iterator[memoryview]:
    """Yield the records of the packed link for `values`, each in memory of its own."""
    for start in range(0, len(values), _RECORD_ELEMENTS):
        part = values[start : start + _RECORD_ELEMENTS]
        sample = part[:_SAMPLE_ELEMENTS]
        record = _pack_integers(sample, unit)
        if len(record) - _HEADER.size > _FLOAT_FRACTION * sample.nbytes:
            yield _pack_floats(part)
        else:
            yield record if len(sample) == len(part) else _pack_integers(part, unit)


def _pack_integers(values: Gradient, unit: float) -> memoryview:
    from soapstone.kernels.factoring import pack_values

    integer_offset = _HEADER.size + count_blocks(len(values))
    record = np.empty(integer_offset + get_max_packed_bytes(1, len(values), 4), np.uint8)
    byte_count = pack_values(record[_HEADER.size :], values, unit)
    _HEADER.pack_into(record.data, 0, unit, byte_count)
    return record[: integer_offset + byte_count].data


def _pack_floats(values: Gradient) -> memoryview:
    from soapstone.kernels.floats import pack_floats

    record = np.empty(_HEADER.size + values.nbytes, np.uint8).data
    byte_count = pack_floats(record[_HEADER.size :], values.data.cast("B"), values.itemsize)
    _HEADER.pack_into(record, 0, _FLOAT_UNIT, byte_count)
    return record[: _HEADER.size + byte_count]


class _ReadBuffers(threading.local):
    """Each thread's memory for one record. Faults on new pages took a third of a replay's time."""

    def __init__(self) -> None:
        self.values = np.empty(_RECORD_ELEMENTS, np.float32)
        self.packed = np.empty(count_blocks(_RECORD_ELEMENTS) + _MAX_INTEGER_BYTES, np.uint8)


_read_buffers = _ReadBuffers()


def read_gradient(
    element_count: int, byte_count: int, fill: Callable[[Any], None]
) -> Iterator[Gradient]:
    """Yield consecutive parts of the gradient whose `byte_count` bytes `fill` puts into a buffer.

    Each part is valid until the thread reads another. A malformed link is read whole, and yields
    fewer parts. The state then has a wrong digest, as after any other change to a link.
    """
    remaining_bytes = byte_count

    def read_suffix(buffer: NDArray[np.uint8], size: int) -> NDArray[np.uint8]:
        """Return the last `size` bytes of `buffer`, filled with the link's next bytes."""
        nonlocal remaining_bytes
        if size > min(remaining_bytes, len(buffer)):
            raise ValueError(f"a part of {size} bytes exceeds its limit")
        remaining_bytes -= size
        fill(data := buffer[len(buffer) - size :])
        return data

    with suppress(ValueError):
        for start in range(0, element_count, _RECORD_ELEMENTS):
            part = _read_buffers.values[: element_count - start]
            if byte_count == part.itemsize * element_count:
                read_suffix(part.view(np.uint8), part.nbytes)
            else:
                _unpack_record(part, read_suffix)
            yield part
    while remaining_bytes:
        read_suffix(_read_buffers.packed, min(remaining_bytes, _MAX_INTEGER_BYTES))


def _unpack_record(
    values: Gradient, read_suffix: Callable[[NDArray[np.uint8], int], NDArray[np.uint8]]
) -> None:
    from soapstone.kernels.factoring import restore_values
    from soapstone.kernels.floats import unpack_floats
    from soapstone.kernels.integers import add_packed_integers

    unit, byte_count = _HEADER.unpack(read_suffix(_read_buffers.packed, _HEADER.size).data)
    if unit == _FLOAT_UNIT:
        read_suffix(memory := values.view(np.uint8), byte_count)
        unpack_floats(memory.data, byte_count, values.itemsize)
        return
    block_count = count_blocks(len(values))
    data = read_suffix(_read_buffers.packed, block_count + byte_count)
    integers = values.view(np.int32)  # Each is restored in its own place.
    integers.fill(0)
    add_packed_integers(integers.reshape(1, -1), data[block_count:])
    restore_values(values, integers, data[:block_count], unit)
