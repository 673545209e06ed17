"""Matrix products in int8, with the operands and boundaries of `matmul.products`.

Operands and outputs are float32, or bfloat16 as uint16. An operand is quantized into the calling
thread's workspace, unless the caller passes the result of `quantize.quantize` for it.
docs/arithmetic.md defines the bits.
"""

import threading
from typing import Any

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels.checksums import get_accumulator_checksum
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.fused_checksums import NO_CHECKSUMS, claim_checksums
from soapstone.kernels.int8 import layout
from soapstone.kernels.int8.kernel import ADDEND_ROW, ADDEND_STEP, multiply_quantized
from soapstone.kernels.int8.layout import MAX_BLOCK_LENGTH, GradientRounding, Quantized, Side
from soapstone.kernels.int8.quantize import NO_EXCLUSIONS, WHOLE_ROW, quantize
from soapstone.kernels.int8.token_rows import (
    accumulate_token_rows,
    gather_token_rows,
    get_rounding_arguments,
)
from soapstone.kernels.jit.compiler import Float32Matrix, FloatMatrix, Int32Matrix, Int64Array
from soapstone.kernels.matmul import products
from soapstone.kernels.matmul.queues import launch_queues
from soapstone.kernels.threadpool.pool import allocate_huge_pages
from soapstone.spec.precision import Precision

_NO_ADDENDS = np.empty((0, 0), np.float32), np.empty((0, 0), np.int32)
_NO_INDICES = np.empty(0, np.int64)
_NO_ROUNDING = GradientRounding(np.empty(0, np.float32), 0.0, _NO_INDICES, 0, 0, 0, 0.0)


class _Workspace(threading.local):
    """Memory that each product of a thread reuses, which is safe because launches run in order."""

    memory: NDArray[np.uint8] = np.empty(0, np.uint8)

    def allocate(self, *sizes_bytes: int) -> list[NDArray[np.uint8]]:
        """Return arrays that are valid until the next call's launches run."""
        if len(self.memory) < sum(sizes_bytes):
            self.memory = allocate_huge_pages(sum(sizes_bytes))
        arrays, start = [], 0
        for size in sizes_bytes:
            arrays.append(self.memory[start : start + size])
            start += size
        return arrays


_workspace = _Workspace()


def _prepare_operands(
    shape: tuple[int, int],
    boundaries: Int64Array,
    block_length: int,
    given: tuple[Quantized | None, Quantized | None],
    extra_bytes: int = 0,
) -> tuple[Quantized, Quantized, NDArray[np.uint8]]:
    """Return the `given` operands, or buffers in their place, and `extra_bytes` of workspace."""
    sizes = [
        0 if operand else layout.get_quantized_bytes(count, boundaries, block_length)
        for count, operand in zip(shape, given, strict=True)
    ]
    *buffers, extra = _workspace.allocate(*sizes, extra_bytes)
    operands = []
    for side, count, operand, memory in zip(Side, shape, given, buffers, strict=True):
        if operand and (
            (operand.side, operand.free_count, operand.block_length) != (side, count, block_length)
            or not np.array_equal(operand.boundaries, boundaries)
        ):
            raise ValueError(
                f"expected quantized_{side.value} to have the layout "
                f"{(side, count, boundaries, block_length)}, got {operand[1:]}"
            )
        operands.append(operand or Quantized(memory, side, count, boundaries, block_length))
    return operands[0], operands[1], extra


def _get_operand_arguments(left: Quantized, right: Quantized) -> tuple[Any, ...]:
    return (
        left.memory,
        layout.get_padded_free_count(left.free_count),
        right.memory,
        layout.get_padded_free_count(right.free_count),
        layout.get_block_table(left.boundaries, left.block_length),
    )


def _restrict_targets(targets: NDArray[Any], count: int) -> Int64Array:
    """Return `targets` with -1 in place of those outside 0..`count`."""
    return np.where((targets >= 0) & (targets < count), targets, -1).astype(np.int64)


def _build_addend_table(row_count: int, rows: Any, steps: Any, addend_rows: Any) -> Int32Matrix:
    table = np.full((2, row_count + LANE_COUNT), -1, np.int32)
    table[ADDEND_STEP, rows] = steps
    table[ADDEND_ROW, rows] = addend_rows
    return table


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
    quantized_left: Quantized | None = None,
    quantized_right: Quantized | None = None,
) -> None:
    """Set `output[M, N]` to `left[M, K] @ (right[N, K].T if transpose_right else right[K, N])`.

    The distinct rows `wide_rows` are bfloat16 products. Or, without `transpose_right`, the term
    `targets[i]` of row i is one, if it exists. `quantized_left` must exclude the same entries.
    """
    sum_length, column_count = right.shape[::-1] if transpose_right else right.shape
    shape = len(left), column_count
    products.check_output(output, output.dtype, shape)
    products.check_boundaries(boundaries, left.shape[1], sum_length)
    order = products.schedule_tree(boundaries, merge_counts, Precision.INT8, block_length)
    wide_rows = _NO_INDICES if wide_rows is None else np.ascontiguousarray(wide_rows, np.int64)
    if targets is not None and (transpose_right or len(wide_rows)):
        raise ValueError("targets exclude transpose_right and wide_rows")
    addend_count = len(wide_rows) if targets is None else len(left)
    extra_bytes = 4 * (addend_count * column_count + len(wide_rows) * sum_length)
    given = quantized_left, quantized_right
    *operands, extra = _prepare_operands(shape, boundaries, block_length, given, extra_bytes)
    addends: Float32Matrix = np.ndarray((addend_count, column_count), np.float32, extra)
    addend_table, exclusions = _NO_ADDENDS[1], NO_EXCLUSIONS
    if targets is not None:
        exclusions = _restrict_targets(targets, sum_length)
        gather_token_rows(addends, right, exclusions, left)
        starts = layout.get_block_table(boundaries, block_length)[:, layout.START]
        rows = np.arange(len(left))
        steps = np.searchsorted(starts, exclusions, "right") - 1
        addend_table = _build_addend_table(len(left), rows, steps, rows)
    elif len(wide_rows):
        gathered = np.ndarray((len(wide_rows), sum_length), np.float32, extra, addends.nbytes)
        gather_token_rows(gathered, left, wide_rows)
        products.multiply(
            addends,
            gathered,
            right,
            boundaries,
            merge_counts,
            transpose_right=transpose_right,
            precision=Precision.BFLOAT16,
        )
        exclusions = np.full(len(left), -1, np.int64)
        exclusions[wide_rows] = WHOLE_ROW
        addend_table = _build_addend_table(len(left), wide_rows, 0, np.arange(len(wide_rows)))
    if not quantized_right:
        quantize(operands[1], right, int(transpose_right))
    if not quantized_left:
        quantize(operands[0], left, 1, exclusions)
    arguments = (
        output,
        *_get_operand_arguments(*operands),
        addends,
        addend_table,
        claim_checksums(output),
        _NO_INDICES,
        _NO_INDICES,
        *_NO_ROUNDING,
    )
    launch_queues(multiply_quantized, arguments, order, (*shape, sum_length), accumulate=False)


def accumulate_int8(
    accumulator: Int32Matrix,
    left: FloatMatrix,
    right: FloatMatrix,
    block_boundaries: Int64Array,
    rounding: GradientRounding,
    *,
    block_length: int = MAX_BLOCK_LENGTH,
    targets: NDArray[Any] | None = None,
    quantized_left: Quantized | None = None,
    quantized_right: Quantized | None = None,
) -> int:
    """Add `left[block].T @ right[block]` for each row block; return the headroom mask.

    The entries `left[i, targets[i]]` that exist are added by `accumulate_token_rows` instead, as a
    second term of each block. `quantized_left` must exclude the same entries.
    """
    shape = left.shape[1], right.shape[1]
    products.check_output(accumulator, np.int32, shape)
    products.check_boundaries(block_boundaries, len(left), len(right))
    rounding_arguments = get_rounding_arguments(rounding, accumulator, block_boundaries)
    if len(left) == 0:
        return 0
    order = products.schedule_blocks(block_boundaries, Precision.INT8, block_length)
    given = quantized_left, quantized_right
    *operands, _ = _prepare_operands(shape, block_boundaries, block_length, given)
    mask, exclusions = 0, NO_EXCLUSIONS
    if targets is not None:
        exclusions = _restrict_targets(targets, shape[0])
        mask = accumulate_token_rows(
            accumulator, right, exclusions, block_boundaries, rounding, left
        )
    if not quantized_right:
        quantize(operands[1], right, 0)
    if not quantized_left:
        quantize(operands[0], left, 0, exclusions)
    step_counts = np.maximum(-(-np.diff(block_boundaries) // block_length), 1)
    arguments = (
        accumulator.view(np.float32),
        *_get_operand_arguments(*operands),
        *_NO_ADDENDS,
        NO_CHECKSUMS,
        get_accumulator_checksum(accumulator),
        np.repeat(np.arange(len(step_counts)), step_counts),
        *rounding_arguments,
    )
    shape_and_length = *shape, len(left)
    return mask | launch_queues(
        multiply_quantized, arguments, order, shape_and_length, accumulate=True
    )
