"""How the elements of a buffer are stored."""

from enum import Enum
from typing import Any

import numpy as np


class Encoding(Enum):
    """The element type of a buffer. A bfloat16 is stored as its 16 bits.

    `MIXED` is bfloat16, except that a micro-batch's wide rows are float32 and take two rows each.
    """

    FLOAT32 = "float32", 4
    BFLOAT16 = "uint16", 2
    MIXED = "uint16", 4
    INT32 = "int32", 4
    INT64 = "int64", 8

    def __init__(self, dtype_name: str, max_element_bytes: int) -> None:
        self.dtype: np.dtype[Any] = np.dtype(dtype_name)
        self.element_bytes: int = self.dtype.itemsize
        self.max_element_bytes = max_element_bytes
