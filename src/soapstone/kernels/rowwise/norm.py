"""RMSNorm and LayerNorm. LayerNorm is RMSNorm of the centered row, plus a bias.

An RMSNorm may cover a subtree of the features. It then takes the `RowSums` of whole rows, which
the results of `sum_row_products` for all subtrees add up to.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT, SCRATCH_BYTES_PER_THREAD
from soapstone.kernels.jit.compiler import (
    Float32Array,
    Float32Matrix,
    Int64Array,
    inline_function,
)
from soapstone.kernels.rowwise.elements import (
    EncodedMatrix,
    describe_matrix,
    get_row,
    get_shape,
    load_elements,
    prefetch_elements,
    store_elements,
)
from soapstone.kernels.rowwise.rows import (
    count_row_items,
    get_item_rows,
    get_vector,
    load_columns,
)
from soapstone.kernels.threadpool.pool import kernel

SumTree = tuple[Int64Array, Int64Array]
"""The leaf boundaries and merge counts of the feature dimension."""

# Scratch memory holds the stack of the sum tree, the source's row, the weighted gradient's row, and
# the sums of the weight's gradient.
_STACK_BYTES = 1024
_MAX_COLUMNS = (SCRATCH_BYTES_PER_THREAD - _STACK_BYTES) // 20 - LANE_COUNT


class RowSums(NamedTuple):
    """The sums of `sum_row_products` over whole rows, which have `column_count` columns."""

    values: Float32Matrix
    column_count: int


NO_ROW_SUMS = RowSums(np.empty((0, 0), np.float32), 0)


@inline_function
def load_weights(weight: Float32Array, column: int, has_unit_offset: bool) -> Any:
    """Load 16 factors of a norm: its weights, plus 1 with `has_unit_offset`."""
    factors = load_columns(simd.get_address(weight), column, len(weight))
    if has_unit_offset:
        factors += 1.0
    return factors


@inline_function
def sum_row(left: int, right: int, is_product: bool, tree: SumTree, scratch: int) -> Any:
    """Return the sum of the row `left`, or of its products with the row `right`."""
    boundaries, merge_counts = tree
    stack_top, total = scratch, np.float32(0.0)
    for leaf in range(len(merge_counts)):
        lanes, stop = simd.broadcast(np.float32, 0.0), boundaries[leaf + 1]
        for column in range(boundaries[leaf], stop, LANE_COUNT):
            terms = load_columns(left, column, stop)
            if is_product:
                lanes = simd.fma(terms, load_columns(right, column, stop), lanes)
            else:
                lanes += terms
        total = simd.sum_lanes(lanes)
        for _ in range(merge_counts[leaf]):
            stack_top -= 4
            total = simd.load_scalar(np.float32, stack_top) + total
        simd.store(stack_top, total)
        stack_top += 4
    return total


@inline_function
def get_buffer(scratch: int, index: int, width: int) -> int:
    """Return the address of the float32 row `index` in scratch memory."""
    return scratch + _STACK_BYTES + index * 4 * LANE_COUNT * -(-width // LANE_COUNT)


@inline_function
def widen_row(source: EncodedMatrix, row: int, scratch: int) -> int:
    """Return the address of a row's float32 values: a copy if `source` is bfloat16."""
    elements = get_row(source, row, 0)
    if elements[1] == 4:
        return elements[0]
    width = get_shape(source)[1]
    for column in range(0, width, LANE_COUNT):
        simd.store(scratch + _STACK_BYTES + 4 * column, load_elements(elements, column, width))
    return scratch + _STACK_BYTES


@inline_function
def multiply_gradient(
    row: tuple[int, int], weight: Float32Array, has_unit_offset: bool, scratch: int
) -> int:
    """Multiply a `row` of the gradient by the factors; return the result's address."""
    width = len(weight)
    weighted = get_buffer(scratch, 1, width)
    for column in range(0, width, LANE_COUNT):
        values = load_elements(row, column, width) * load_weights(weight, column, has_unit_offset)
        simd.store(weighted + 4 * column, values)
    return weighted


@inline_function
def compute_scale(square_sum: Any, width: int, epsilon: np.float32) -> Any:
    """Return 1 / sqrt(`square_sum` / `width` + `epsilon`)."""
    return np.float32(1.0) / simd.sqrt(square_sum / np.float32(width) + epsilon)


@inline_function
def compute_statistics(
    row: int, width: int, is_centered: bool, tree: SumTree, epsilon: np.float32, scratch: int
) -> tuple[int, Any, Any]:
    """Return the address of the centered row, the mean and 1 / sqrt(variance + epsilon)."""
    centered, mean = row, np.float32(0.0)
    if is_centered:
        centered = scratch + _STACK_BYTES
        mean = sum_row(row, row, False, tree, scratch) / np.float32(width)
        for column in range(0, width, LANE_COUNT):
            simd.store(centered + 4 * column, load_columns(row, column, width) - mean)
    square_sum = sum_row(centered, centered, True, tree, scratch)
    return centered, mean, compute_scale(square_sum, width, epsilon)


@kernel
def _sum_products(
    item: int,
    scratch: int,
    row_sums: Float32Matrix,
    source: EncodedMatrix,
    gradient: EncodedMatrix,
    weight: Float32Array,
    has_unit_offset: bool,
    boundaries: Int64Array,
    merge_counts: Int64Array,
) -> None:
    tree = (boundaries, merge_counts)
    for row in get_item_rows(item, get_shape(source)):
        address = widen_row(source, row, scratch)
        row_sums[row, 0] = sum_row(address, address, True, tree, scratch)
        if row_sums.shape[1] == 2:
            gradient_row = get_row(gradient, row, 0)
            weighted = multiply_gradient(gradient_row, weight, has_unit_offset, scratch)
            row_sums[row, 1] = sum_row(weighted, address, True, tree, scratch)


@kernel
def _normalize_rows(
    item: int,
    scratch: int,
    output: EncodedMatrix,
    source: EncodedMatrix,
    weight: Float32Array,
    bias: Float32Array,
    is_centered: bool,
    has_unit_offset: bool,
    boundaries: Int64Array,
    merge_counts: Int64Array,
    epsilon: np.float32,
    row_sums: Float32Matrix,
    summed_width: int,
) -> None:
    width, tree = get_shape(source)[1], (boundaries, merge_counts)
    for row in get_item_rows(item, get_shape(source)):
        address = widen_row(source, row, scratch)
        if summed_width:
            centered = address
            scale = compute_scale(row_sums[row, 0], summed_width, epsilon)
        else:
            centered, _, scale = compute_statistics(
                address, width, is_centered, tree, epsilon, scratch
            )
        for column in range(0, width, LANE_COUNT):
            # The sums only read and this loop only writes memory: prefetching overlaps the two.
            prefetch_elements(source, row + 1, column)
            values = load_columns(centered, column, width) * scale
            values *= load_weights(weight, column, has_unit_offset)
            if is_centered:
                values += load_columns(simd.get_address(bias), column, width)
            store_elements(get_row(output, row, 0), column, width, values)


def check_tree(tree: SumTree, width: int) -> None:
    """Raise ValueError unless `tree` covers `width` columns, which fit in scratch memory."""
    if not tree[0][-1] == width <= _MAX_COLUMNS:
        raise ValueError(
            f"rows of {width} columns differ from the sum tree's {tree[0][-1]}, "
            f"or exceed {_MAX_COLUMNS}"
        )


def sum_row_products(
    row_sums: Float32Matrix,
    source: Float32Matrix,
    tree: SumTree,
    gradient_operands: tuple[Float32Matrix, Float32Matrix] | None = None,
    *,
    has_unit_offset: bool = False,
) -> None:
    """Write each row's sum of squares to column 0 of `row_sums`.

    With `gradient_operands` = (gradient, weight), column 1 gets the sum of their products with it.
    """
    row_count, width = source.shape
    check_tree(tree, width)
    if row_sums.shape != (expected := (row_count, 2 if gradient_operands else 1)):
        raise ValueError(f"expected row_sums of shape {expected}, got {row_sums.shape}")
    gradient, weight = gradient_operands or (source, np.zeros((width, 1), np.float32))
    _sum_products.run(
        count_row_items(source, gradient),
        row_sums,
        describe_matrix(source),
        describe_matrix(gradient),
        get_vector(weight, width),
        has_unit_offset,
        *tree,
    )


def normalize_rows(
    output: Float32Matrix,
    source: Float32Matrix,
    parameters: Sequence[Float32Matrix],
    tree: SumTree,
    epsilon: float,
    row_sums: RowSums | None = None,
    *,
    has_unit_offset: bool = False,
) -> None:
    """Write RMSNorm for `parameters` = (weight,), or LayerNorm for (weight, bias)."""
    width = source.shape[1]
    check_tree(tree, width)
    weight, bias = get_vector(parameters[0], width), get_vector(parameters[-1], width)
    _normalize_rows.run(
        count_row_items(output, source),
        describe_matrix(output),
        describe_matrix(source),
        weight,
        bias,
        len(parameters) == 2,
        has_unit_offset,
        *tree,
        epsilon,
        *(row_sums or NO_ROW_SUMS),
    )
