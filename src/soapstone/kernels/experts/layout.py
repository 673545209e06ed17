"""The quantized copy of a matrix of experts. This module does not load Numba.

The copy has the right operands of both products: first those that sum the hidden features, then
those that sum an expert's features. Each has the experts in order, each expert its panels, and each
panel its blocks (`int8/layout.py`).
"""

from typing import NamedTuple

from soapstone.kernels.int8.layout import HEADER_BYTES, MAX_BLOCK_LENGTH, ROTATION_SIZE

_COLUMN_ALIGNMENT = 64
"""A multiple of the columns of every CPU's tile."""


class ProductLayout(NamedTuple):
    """The right operands of one product. Those of expert e start at `start + e * expert_bytes`."""

    sum_length: int
    column_count: int
    column_bytes: int
    expert_bytes: int
    start: int


def get_product_layout(
    shape: tuple[int, ...], expert_count: int, *, sums_hidden: bool
) -> ProductLayout:
    """Return the layout of one product's operands, for weights of `shape`."""
    width = shape[0] // expert_count
    hidden_size = shape[1]
    sum_length, column_count = (hidden_size, width) if sums_hidden else (width, hidden_size)
    column_bytes = -(-sum_length // ROTATION_SIZE) * ROTATION_SIZE
    column_bytes += -(-sum_length // MAX_BLOCK_LENGTH) * HEADER_BYTES
    expert_bytes = -(-column_count // _COLUMN_ALIGNMENT) * _COLUMN_ALIGNMENT * column_bytes
    start = 0
    if not sums_hidden:
        start = (
            expert_count * get_product_layout(shape, expert_count, sums_hidden=True).expert_bytes
        )
    return ProductLayout(sum_length, column_count, column_bytes, expert_bytes, start)


def get_prepared_bytes(shape: tuple[int, ...], expert_count: int) -> int:
    """Return the size of the quantized copy of weights of `shape`."""
    last = get_product_layout(shape, expert_count, sums_hidden=False)
    return last.start + expert_count * last.expert_bytes
