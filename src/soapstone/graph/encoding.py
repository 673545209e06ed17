"""How the values of a matrix are stored in a buffer or a message."""

from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from soapstone.spec.precision import Precision


@dataclass(frozen=True, eq=False)
class Encoding:
    """A matrix as consecutive rows of `dtype` items. Sizes come from the methods, not `dtype`."""

    name: str
    dtype: np.dtype[Any]

    def get_row_bytes(self, column_count: int) -> int:
        """Return the size of one row of `column_count` values."""
        return self.dtype.itemsize * column_count

    def get_size_bytes(self, row_count: int, column_count: int) -> int:
        """Return the size of a matrix of `row_count` rows of `column_count` values."""
        return row_count * self.get_row_bytes(column_count)


FLOAT32 = Encoding("float32", np.dtype(np.float32))

BFLOAT16 = Encoding("bfloat16", np.dtype(np.uint16))
"""The upper 16 bits of a float32, rounded to nearest even."""

FIXED_POINT = Encoding("fixed point", np.dtype(np.int64))
"""A sum over token blocks, scaled by 2 ** `FIXED_POINT_BITS`."""

GRID = Encoding("grid", np.dtype(np.int32))
"""A sum over token blocks, scaled by a power of two for each row (`graph/grid.py`)."""

OPERAND_ENCODINGS = {
    Precision.FLOAT32: FLOAT32,
    Precision.BFLOAT16: BFLOAT16,
    Precision.INT8: BFLOAT16,
}
"""The encoding to which the products of each precision first round their operands."""


def decode_values(items: NDArray[Any]) -> NDArray[Any]:
    """Return `items` as float32 if they are in `BFLOAT16`, and otherwise unchanged."""
    if items.dtype != BFLOAT16.dtype:
        return items
    return (items.astype(np.uint32) << 16).view(np.float32)
