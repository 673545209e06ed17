"""The buffers of quantized operands. This module does not load Numba.

The summed dimension is cut into *blocks*, each with one scale for each index of the other, *free*
dimension. A buffer holds the blocks in order. A left block has a row of bytes for each free index,
and then the scales. A right block has a panel of `simd.int8.multiply_block` for each
`TILE_COLUMNS` free indices. The contents depend on the CPU, so they never leave a node.
"""

import functools
import itertools
from enum import Enum
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

MAX_BLOCK_LENGTH = 512
ROTATION_SIZE = 64
"""The terms of one Hadamard rotation. A block's bytes are padded to a multiple of this."""

HEADER_BYTES = 8
"""The bytes that a block has for each free index, besides its terms."""

EXPONENT_COUNT = 256
"""The values of a float32's exponent field."""

# Columns of the block table. A block starts at OFFSET times the padded free count.
START, LENGTH, OFFSET = range(3)

# A multiple of the columns of every CPU's tile, and the rows that a tile may read beyond the end.
_FREE_ALIGNMENT = 64
_SPARE_ROWS = 5


class Side(Enum):
    """The operand whose free index is the output's row (`LEFT`) or column (`RIGHT`)."""

    LEFT = "left"
    RIGHT = "right"


class Quantized(NamedTuple):
    """An operand in `memory`, which has `get_quantized_bytes` and is best aligned to 64 bytes.

    Each leaf or token block of `boundaries` is cut from its start into blocks of `block_length`.
    """

    memory: NDArray[np.uint8]
    side: Side
    free_count: int
    boundaries: NDArray[np.int64]
    block_length: int = MAX_BLOCK_LENGTH


class GradientRounding(NamedTuple):
    """How a token block's gradient becomes the integers that an accumulator adds.

    A value is multiplied by its row's entry of `multipliers` times `factor`, dithered, clamped to
    `limit` and rounded. The dither depends on the block's entry of `block_keys` and on the
    element's indices in its parameter, in which the accumulator starts at `first_row` and
    `first_column`. Headroom masks are those of the unscaled values, for `block_limit`.

    No value's multiplier exceeds `max_multiplier`. A value that is clamped adds 1 to the entry of
    `clamped_counts` at the exponent field of its unscaled float32.
    """

    multipliers: NDArray[np.float32]
    factor: float
    block_keys: NDArray[np.int64]
    first_row: int
    first_column: int
    limit: int
    block_limit: float
    max_multiplier: float = float("inf")
    clamped_counts: NDArray[np.int64] = np.zeros(EXPONENT_COUNT, np.int64)


def get_padded_free_count(free_count: int) -> int:
    """Return the number of free indices for which each block has space."""
    return -(-(free_count + _SPARE_ROWS) // _FREE_ALIGNMENT) * _FREE_ALIGNMENT


@functools.lru_cache(maxsize=1024)
def _build_block_table(boundaries: bytes, block_length: int) -> NDArray[np.int64]:
    if not 0 < block_length <= MAX_BLOCK_LENGTH or block_length % ROTATION_SIZE:
        raise ValueError(
            f"block_length must be a multiple of {ROTATION_SIZE} up to {MAX_BLOCK_LENGTH}, "
            f"got {block_length}"
        )
    rows = []
    offset = 0
    cuts = np.frombuffer(boundaries, np.int64).tolist()
    for start, stop in itertools.pairwise(cuts):
        for first in range(start, max(stop, start + 1), block_length):
            length = min(stop - first, block_length)
            rows.append((first, length, offset))
            offset += -(-length // ROTATION_SIZE) * ROTATION_SIZE + HEADER_BYTES
    return np.array([*rows, (cuts[-1], 0, offset)], np.int64)


def get_block_table(boundaries: NDArray[np.int64], block_length: int) -> NDArray[np.int64]:
    """Return a row for each block, and a last row for the end. An empty leaf has one block."""
    return _build_block_table(np.asarray(boundaries, np.int64).tobytes(), block_length)


def get_quantized_bytes(
    free_count: int, boundaries: NDArray[np.int64], block_length: int = MAX_BLOCK_LENGTH
) -> int:
    """Return the size of a left or right operand's memory, which is a multiple of 64."""
    free_index_bytes = int(get_block_table(boundaries, block_length)[-1, OFFSET])
    return free_index_bytes * get_padded_free_count(free_count)


def get_max_wide_rows(row_count: int) -> int:
    """Return the wide rows that a product of `row_count` rows computes at once."""
    return max(64, row_count // 16)


def get_max_token_bytes(token_count: int) -> int:
    """Return the bytes for each free index that a weight gradient quantizes at once.

    They hold any one token block, and all blocks unless many are short, which padding inflates.
    """
    return token_count + token_count // 4 + 576


def get_product_workspace_bytes(
    shape: tuple[int, int], boundaries: NDArray[np.int64], *, has_targets: bool = False
) -> int:
    """Return the most workspace that `products.multiply_int8` needs for an output of `shape`."""
    row_count, column_count = shape
    operand_bytes = sum(get_quantized_bytes(count, boundaries) for count in shape)
    if has_targets:
        return operand_bytes + 4 * row_count * column_count
    wide_count = min(row_count, get_max_wide_rows(row_count))
    return operand_bytes + 4 * wide_count * (column_count + int(boundaries[-1]))


def get_gradient_workspace_bytes(shape: tuple[int, int], token_count: int) -> int:
    """Return the most workspace that `products.accumulate_int8` needs for sums of `shape`."""
    return sum(map(get_padded_free_count, shape)) * get_max_token_bytes(token_count)
