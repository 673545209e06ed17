"""Matrix products in int8, with the operands and boundaries of `matmul.products`.

Operands and outputs are float32, or bfloat16 as uint16. Operands are quantized into the calling
thread's workspace, whose size `layout` bounds. docs/int8.md defines the bits.
"""

import itertools
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels.checksums import get_accumulator_checksum
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.fused_checksums import NO_CHECKSUMS, claim_checksums
from soapstone.kernels.int8 import layout
from soapstone.kernels.int8.kernel import ADDEND_ROW, ADDEND_STEP, multiply_quantized
from soapstone.kernels.int8.layout import MAX_BLOCK_LENGTH, GradientRounding, Quantized, Side
from soapstone.kernels.int8.outer_products import accumulate_outer_products
from soapstone.kernels.int8.quantize import NO_EXCLUSIONS, WHOLE_ROW, quantize
from soapstone.kernels.int8.token_rows import (
    accumulate_token_rows,
    gather_token_rows,
    get_rounding_arguments,
)
from soapstone.kernels.jit.compiler import Float32Matrix, FloatMatrix, Int32Matrix, Int64Array
from soapstone.kernels.matmul import products, schedule
from soapstone.kernels.matmul.queues import launch_queues
from soapstone.kernels.workspace import reserve_workspace
from soapstone.spec.precision import Precision

_NO_INDICES = np.empty(0, np.int64)
_NO_ROUNDING = GradientRounding(np.empty(0, np.float32), 0.0, _NO_INDICES, 0, 0, 0, 0.0)


class _ExactTerms(NamedTuple):
    """The entries of a left operand that are not quantized, and the kernel's `addends` for them."""

    exclusions: Int64Array = NO_EXCLUSIONS
    addends: Float32Matrix = np.empty((0, 0), np.float32)
    addend_table: Int32Matrix = np.empty((0, 0), np.int32)


def _allocate_operands(
    shape: tuple[int, int], boundaries: Int64Array, block_length: int, extra_bytes: int
) -> tuple[Quantized, Quantized, NDArray[np.uint8]]:
    """Return the operands of an output of `shape`, and `extra_bytes`, in the workspace."""
    sizes = [layout.get_quantized_bytes(count, boundaries, block_length) for count in shape]
    memory = reserve_workspace(sum(sizes) + extra_bytes)
    left = Quantized(memory[: sizes[0]], Side.LEFT, shape[0], boundaries, block_length)
    right = Quantized(memory[sizes[0] : sum(sizes)], Side.RIGHT, shape[1], boundaries, block_length)
    return left, right, memory[sum(sizes) :]


def _get_operand_arguments(left: Quantized, right: Quantized) -> tuple[Any, ...]:
    return (
        left.memory,
        layout.get_padded_free_count(left.free_count),
        right.memory,
        layout.get_padded_free_count(right.free_count),
        layout.get_block_table(left.boundaries, left.block_length),
    )


def _check_layout(operand: Quantized, expected: Quantized) -> None:
    fields: Any = zip(operand[1:], expected[1:], strict=True)
    if not all(itertools.starmap(np.array_equal, fields)):
        raise ValueError(f"expected an operand with the layout {expected[1:]}, got {operand[1:]}")


def _get_rows(matrix: NDArray[Any], start: int, stop: int) -> NDArray[Any]:
    """Return rows of `matrix`: the same object if they are all, so that it keeps its checksums."""
    return matrix if stop - start == len(matrix) else matrix[start:stop]


def _restrict_targets(targets: NDArray[Any], count: int) -> Int64Array:
    """Return `targets` with -1 in place of those outside 0..`count`."""
    return np.where((targets >= 0) & (targets < count), targets, -1).astype(np.int64)


def _build_addend_table(row_count: int, rows: Int64Array, steps: Any) -> Int32Matrix:
    """Return the table by which row `rows[i]` of the output adds addend i after `steps[i]`."""
    table = np.full((2, row_count + LANE_COUNT), -1, np.int32)
    table[ADDEND_STEP, rows] = steps
    table[ADDEND_ROW, rows] = np.arange(len(rows))
    return table


def _multiply_targets(
    memory: NDArray[np.uint8], left: FloatMatrix, right: FloatMatrix, targets: Any, starts: Any
) -> _ExactTerms:
    """Compute the term `targets[i]` of each row i, for a sum whose blocks have `starts`."""
    exclusions = _restrict_targets(targets, len(right))
    addends = np.ndarray((len(left), right.shape[1]), np.float32, memory)
    gather_token_rows(addends, right, exclusions, left)
    steps = np.searchsorted(starts, exclusions, "right") - 1
    table = _build_addend_table(len(left), np.arange(len(left)), steps)
    return _ExactTerms(exclusions, addends, table)


def _multiply_wide_rows(
    memory: NDArray[np.uint8],
    left: FloatMatrix,
    right: FloatMatrix,
    tree: tuple[Int64Array, Int64Array],
    transpose_right: bool,
    rows: Int64Array,
) -> _ExactTerms:
    """Compute the `rows` of a product in bfloat16."""
    addends = np.ndarray((len(rows), right.shape[not transpose_right]), np.float32, memory)
    gathered = np.ndarray((len(rows), left.shape[1]), np.float32, memory, addends.nbytes)
    gather_token_rows(gathered, left, rows)
    products.multiply(
        addends,
        gathered,
        right,
        *tree,
        transpose_right=transpose_right,
        precision=Precision.BFLOAT16,
    )
    exclusions = np.full(len(left), -1, np.int64)
    exclusions[rows] = WHOLE_ROW
    return _ExactTerms(exclusions, addends, _build_addend_table(len(left), rows, 0))


def multiply_int8(
    output: FloatMatrix,
    left: FloatMatrix,
    right: FloatMatrix,
    boundaries: Int64Array,
    merge_counts: Int64Array,
    *,
    transpose_right: bool,
    block_length: int = MAX_BLOCK_LENGTH,
    wide_rows: Int64Array | None = None,
    targets: NDArray[Any] | None = None,
    quantized_right: Quantized | None = None,
) -> None:
    """Set `output[M, N]` to `left[M, K] @ (right[N, K].T if transpose_right else right[K, N])`.

    The increasing rows `wide_rows` are bfloat16 products. Or, without `transpose_right`, the term
    `targets[i]` of row i is one, if it exists. `quantized_right` saves quantizing `right`.
    """
    sum_length, column_count = right.shape[::-1] if transpose_right else right.shape
    products.check_output(output, output.dtype, (len(left), column_count))
    products.check_boundaries(boundaries, left.shape[1], sum_length)
    order = products.schedule_tree(boundaries, merge_counts, Precision.INT8, block_length)
    wide_rows = _NO_INDICES if wide_rows is None else wide_rows
    if targets is not None and (transpose_right or len(wide_rows)):
        raise ValueError("targets exclude transpose_right and wide_rows")
    max_wide_rows = layout.get_max_wide_rows(len(left))
    cuts = [0, *wide_rows[max_wide_rows::max_wide_rows].tolist(), len(left)]
    for index, (start, stop) in enumerate(itertools.pairwise(cuts)):
        rows = wide_rows[index * max_wide_rows :][:max_wide_rows] - start
        part = _get_rows(left, start, stop)
        shape = (stop - start, column_count)
        exact_count = len(rows) if targets is None else len(part)
        extra_bytes = 4 * (exact_count * column_count + len(rows) * sum_length)
        *operands, extra = _allocate_operands(shape, boundaries, block_length, extra_bytes)
        exact = _ExactTerms()
        if targets is not None:
            starts = order.steps[:, schedule.START]
            exact = _multiply_targets(extra, left, right, targets, starts)
        elif len(rows):
            tree = boundaries, merge_counts
            exact = _multiply_wide_rows(extra, part, right, tree, transpose_right, rows)
        if quantized_right:
            _check_layout(quantized_right, operands[1])
        else:
            quantize(operands[1], right, int(transpose_right))
        quantize(operands[0], part, 1, exact.exclusions)
        result = _get_rows(output, start, stop)
        arguments = (
            result,
            *_get_operand_arguments(operands[0], quantized_right or operands[1]),
            *exact[1:],
            claim_checksums(result),
            _NO_INDICES,
            _NO_INDICES,
            *_NO_ROUNDING,
        )
        launch_queues(multiply_quantized, arguments, order, (*shape, sum_length), accumulate=False)


def _cut_token_blocks(block_bytes: Int64Array, max_bytes: int) -> list[int]:
    """Return the bounds of the longest runs of blocks that each take at most `max_bytes`."""
    ends = np.cumsum([0, *block_bytes])
    cuts = [0]
    while cuts[-1] < len(block_bytes):
        cuts.append(int(np.searchsorted(ends, ends[cuts[-1]] + max_bytes, "right")) - 1)
    return cuts


def accumulate_int8(
    accumulator: Int32Matrix,
    left: FloatMatrix,
    right: FloatMatrix,
    block_boundaries: Int64Array,
    rounding: GradientRounding,
    *,
    block_length: int = MAX_BLOCK_LENGTH,
    targets: NDArray[Any] | None = None,
    wide_rows: Int64Array | None = None,
) -> int:
    """Add `left[block].T @ right[block]` for each row block; return the headroom mask.

    The entries `left[i, targets[i]]` that exist are added by `accumulate_token_rows` instead, as a
    second term of each block. Or the increasing `wide_rows` are, by `accumulate_outer_products`.
    """
    shape = left.shape[1], right.shape[1]
    products.check_output(accumulator, np.int32, shape)
    products.check_boundaries(block_boundaries, len(left), len(right))
    rounding_arguments = get_rounding_arguments(rounding, accumulator, block_boundaries)
    mask = 0
    exclusions = right_exclusions = NO_EXCLUSIONS
    if wide_rows is not None and len(wide_rows):
        if targets is not None:
            raise ValueError("targets exclude wide_rows")
        exclusions = right_exclusions = np.full(len(left), -1, np.int64)
        exclusions[wide_rows] = WHOLE_ROW
        mask = accumulate_outer_products(
            accumulator, left, right, wide_rows, block_boundaries, rounding
        )
    elif targets is not None:
        exclusions = _restrict_targets(targets, shape[0])
        mask = accumulate_token_rows(
            accumulator, right, exclusions, block_boundaries, rounding, left
        )
    step_counts = np.maximum(-(-np.diff(block_boundaries) // block_length), 1)
    block_indices = np.repeat(np.arange(len(step_counts)), step_counts)
    first_steps = np.cumsum([0, *step_counts])
    offsets = layout.get_block_table(block_boundaries, block_length)[first_steps, layout.OFFSET]
    cuts = _cut_token_blocks(np.diff(offsets), layout.get_max_token_bytes(len(left)))
    for first, last in itertools.pairwise(cuts):
        start = block_boundaries[first]
        stop = block_boundaries[last]
        boundaries = block_boundaries[first : last + 1] - start
        order = products.schedule_blocks(boundaries, Precision.INT8, block_length)
        *operands, _ = _allocate_operands(shape, boundaries, block_length, 0)
        quantize(operands[1], _get_rows(right, start, stop), 0, right_exclusions[start:stop])
        quantize(operands[0], _get_rows(left, start, stop), 0, exclusions[start:stop])
        arguments = (
            accumulator.view(np.float32),
            *_get_operand_arguments(*operands),
            *_ExactTerms()[1:],
            NO_CHECKSUMS,
            get_accumulator_checksum(accumulator),
            block_indices[first_steps[first] :],
            *rounding_arguments,
        )
        sizes = *shape, int(stop - start)
        mask |= launch_queues(multiply_quantized, arguments, order, sizes, accumulate=True)
    return mask
