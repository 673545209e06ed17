"""The bytes of a link with the packed gradient of an int8 job. This module imports Numba.

Each piece of `_PIECE_ELEMENTS` values is its packed length as a uint32, then its packed bytes
(`kernels/gradient_packing.py`). So neither side holds more than a piece.
"""

from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from soapstone.failpoints import reach_failpoint
from soapstone.kernels import gradient_packing as packing
from soapstone.spec.errors import CorruptionError

_PIECE_ELEMENTS = 1 << 17
_LENGTH_BYTES = 4


def _cut_pieces(gradient: NDArray[np.float32]) -> list[NDArray[np.float32]]:
    starts = range(0, len(gradient), _PIECE_ELEMENTS)
    return [gradient[start : start + _PIECE_ELEMENTS] for start in starts]


def count_link_bytes(gradient: NDArray[np.float32]) -> int:
    """Return the size of the link of `gradient`."""
    return sum(_LENGTH_BYTES + packing.count_gradient_bytes(p) for p in _cut_pieces(gradient))


def encode_link(gradient: NDArray[np.float32], byte_count: int) -> Iterator[memoryview]:
    """Yield the `byte_count` bytes of the link of `gradient`, each piece in new memory.

    When the caller has hashed a piece and asks for the next, it is compared with `gradient`.
    """
    remaining_bytes = byte_count
    for values in _cut_pieces(gradient):
        buffer = np.empty(_LENGTH_BYTES + packing.get_max_gradient_bytes(len(values)), np.uint8)
        packed = buffer[_LENGTH_BYTES:][: packing.pack_gradient(buffer[_LENGTH_BYTES:], values)]
        piece = buffer.data[: _LENGTH_BYTES + len(packed)]
        piece[:_LENGTH_BYTES] = len(packed).to_bytes(_LENGTH_BYTES, "little")
        reach_failpoint("gradient.logging", arrays=[packed])
        remaining_bytes -= len(piece)
        if remaining_bytes < 0:
            break
        yield piece
        has_length = int.from_bytes(piece[:_LENGTH_BYTES], "little") == len(packed)
        if not (has_length and packing.is_packed_gradient(values, packed)):
            raise CorruptionError("a packed mean gradient changed in memory")
    if remaining_bytes:
        raise CorruptionError("a mean gradient changed in memory while it was stored")


def decode_link(
    element_count: int, byte_count: int, fill: Callable[[Any], None]
) -> Iterator[NDArray[np.float32]]:
    """Yield consecutive pieces of a gradient, from exactly `byte_count` bytes of `fill`.

    Malformed bytes end the pieces early. The replayed state then fails its hash, as it does for
    any other corrupt link.
    """
    buffer_bytes = packing.get_max_gradient_bytes(min(element_count, _PIECE_ELEMENTS))
    buffer = np.empty(buffer_bytes, np.uint8)
    values = np.empty(min(element_count, _PIECE_ELEMENTS), np.float32)
    remaining_bytes = byte_count

    def read_bytes(count: int) -> NDArray[np.uint8]:
        nonlocal remaining_bytes
        data = buffer[: min(count, remaining_bytes)]
        remaining_bytes -= len(data)
        fill(data)
        return data

    for start in range(0, element_count, _PIECE_ELEMENTS):
        packed = read_bytes(int.from_bytes(read_bytes(_LENGTH_BYTES).data, "little"))
        try:
            packing.unpack_gradient(values[: element_count - start], packed)
        except ValueError:
            break
        yield values[: element_count - start]
    while remaining_bytes:
        read_bytes(buffer_bytes)
