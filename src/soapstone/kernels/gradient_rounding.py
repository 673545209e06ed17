"""How a pass rounds its gradient in an int8 job. Importing this does not load Numba."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

ROW_CODE_COUNT = 256
"""A row code is the biased float32 exponent of the mean second moment of a parameter's row."""

ROW_CODE_FACTOR = 0x0101
"""Each code is stored in both bytes of a uint16, so that any node can detect a flipped bit."""

INT32_LIMIT = 2**29
"""A token block's value, or a step's complete sum, overflows an int32 accumulator from here on."""


class GradientRounding(NamedTuple):
    """An accumulator's row counts in units of `1 / scales[code]`, for its code in `row_codes`.

    The accumulator starts at `first_row` and `first_column` of its parameter. `key` selects the
    dither's stream, and `limit` bounds one token block's integers in an int64 accumulator.
    """

    row_codes: NDArray[np.uint16]
    scales: NDArray[np.float32]
    first_row: int
    first_column: int
    key: int
    limit: float
