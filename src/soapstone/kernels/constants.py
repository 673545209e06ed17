"""Constants of the kernels that other parts need without loading Numba."""

ARITHMETIC_VERSION = 1
"""Incremented by every change that alters a bit of any kernel's result."""

FIXED_POINT_BITS = 30
"""Sums over tokens are int64 sums of values scaled by 2 ** FIXED_POINT_BITS."""

MAX_HEADROOM_BITS = 61
"""The highest bit of a headroom mask (`headroom.py`), which also marks any larger headroom."""

OVERFLOW_MASK = 1
"""The bit of a headroom mask for a value that is not finite or reaches its limit."""

LANE_COUNT = 16
"""Logical lanes of a vector, whatever the register width of the CPU."""

SCRATCH_BYTES_PER_THREAD = 4 * 2**20
"""Scratch memory of each thread that runs kernels. Kernels allocate nothing else."""

EXPERT_BLOCK_ROWS = 512
"""The most tokens of one expert whose weight gradient is summed in float32."""

EXPERT_ENTRY_BYTES = 12
"""The workspace that sorting takes for each slot of a grouped product."""

MAX_EXPERT_COUNT = 4096
"""The most experts of one layer. A router's row must fit a thread's scratch memory."""

PACKED_BLOCK_SIZE = 64
"""Consecutive integers that `integers.pack_integers` stores with one bit width."""

MIN_FACTORED_ELEMENTS = 1 << 15
"""The smallest part of an expert's gradient whose `low_rank` factors repay their calls."""


def count_blocks(element_count: int) -> int:
    """Return the number of blocks of `PACKED_BLOCK_SIZE` that cover `element_count` elements."""
    return -(-element_count // PACKED_BLOCK_SIZE)


def get_max_packed_bytes(row_count: int, column_count: int, item_bytes: int = 8) -> int:
    """Return the buffer size that `integers.pack_integers` needs for a matrix of this shape."""
    return count_blocks(row_count * column_count) * (1 + item_bytes * PACKED_BLOCK_SIZE)


def get_max_gradient_bytes(element_count: int, item_bytes: int) -> int:
    """Return the buffer size for a gradient message, with a header and padding for each expert."""
    extra_count = 2 * PACKED_BLOCK_SIZE * (element_count // MIN_FACTORED_ELEMENTS)
    return get_max_packed_bytes(1, element_count + extra_count, item_bytes)


def get_packed_left_bytes(shape: tuple[int, int], token_count: int) -> int:
    """Return the workspace in which a bfloat16 weight gradient of `shape` packs its left operand.

    With fewer than 2,048 columns it has none, because each thread's own packing is faster there.
    """
    row_count, column_count = shape
    return (row_count + 48) * (3 * token_count + 3072) if column_count >= 2048 else 0
