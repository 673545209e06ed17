"""The gated activation of each used slot, times the slot's gate, and its gradients."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.experts.operands import (
    describe_operands,
    fill_elements,
    get_row,
)
from soapstone.kernels.experts.slots import (
    fill_columns,
    get_selected_expert,
    list_selected_experts,
)
from soapstone.kernels.fused_checksums import add_checksums_after, claim_checksums
from soapstone.kernels.jit.compiler import Float32Matrix, Int64Array, Int64Matrix, inline_function
from soapstone.kernels.rowwise.activation import FUNCTION_CODES, SILU, evaluate_function
from soapstone.kernels.rowwise.rows import (
    count_row_items,
    get_item_rows,
    load_bfloat16_columns,
    load_elements,
    store_bfloat16_columns,
    store_elements,
)
from soapstone.kernels.threadpool.pool import kernel

_BFLOAT16_SILU = max(FUNCTION_CODES.values()) + 1
"""The code of SiLU on whole vectors of bfloat16, whose loops have no branches."""


def _choose_code(function: str, matrices: Sequence[NDArray[Any]], boundaries: list[int]) -> int:
    """Return the kernels' `code` for slots of `matrices` that are cut at `boundaries`."""
    is_bfloat16 = all(matrix.dtype == np.uint16 for matrix in matrices)
    has_whole_vectors = not any(boundary % LANE_COUNT for boundary in boundaries)
    code = FUNCTION_CODES[function]
    return _BFLOAT16_SILU if code == SILU and is_bfloat16 and has_whole_vectors else code


def activate_slots(
    function: str,
    output: NDArray[Any],
    gates: Float32Matrix,
    slot_count: int,
    source: NDArray[Any],
    up: NDArray[Any],
) -> None:
    """Write `(function(source) * up) * gate` to the slot matrix `output`."""
    item_count = count_row_items(output, source, up)
    operands = describe_operands(output, source, up), claim_checksums(output, source, up)
    width = output.shape[1] // slot_count
    code = _choose_code(function, (output, source, up), [width])
    _activate_rows.run(item_count, code, *operands, gates, slot_count, width)


def compute_slot_gradients(
    function: str,
    results: Sequence[NDArray[Any]],
    gate_gradient: Float32Matrix,
    gates: Float32Matrix,
    operands: Sequence[NDArray[Any]],
    tree: tuple[Int64Array, Int64Array],
) -> None:
    """Write the gradients of `activate_slots`, and its output once more.

    `operands` are the output's gradient, `source` and `up`. `results` are the output and the
    gradients of `source` and `up`. A gate's gradient sums each leaf of a slot in 16 lanes, and
    then the leaves up `tree`, which has the boundaries and merge counts.
    """
    item_count = count_row_items(*results, *operands)
    code = _choose_code(function, (*results, *operands), tree[0].tolist())
    layouts = describe_operands(*results, *operands)
    checksums = claim_checksums(*results, *operands, gate_gradient)
    slot_count = results[0].shape[1] // tree[0][-1]
    arguments = code, layouts, checksums, gate_gradient, gates, slot_count, *tree
    _differentiate_rows.run(item_count, *arguments)


@inline_function
def _load_vector(code: int, row: tuple[int, int], column: int, stop: int) -> Any:
    if code == _BFLOAT16_SILU:
        return load_bfloat16_columns(row[0], column, column + LANE_COUNT)
    return load_elements(row, column, stop)


@inline_function
def _store_vector(code: int, row: tuple[int, int], column: int, stop: int, values: Any) -> None:
    if code == _BFLOAT16_SILU:
        store_bfloat16_columns(row[0], column, column + LANE_COUNT, values)
    else:
        store_elements(row, column, stop, values)


@inline_function
def _evaluate_vector(code: int, source: tuple[int, int], column: int, stop: int) -> tuple[Any, Any]:
    function = SILU if code == _BFLOAT16_SILU else code
    return evaluate_function(function, _load_vector(code, source, column, stop))


@inline_function
def _activate_slot(code: int, rows: Any, start: int, stop: int, gate: np.float32) -> None:
    output, source, up = rows
    for column in range(start, stop, LANE_COUNT):
        values = _evaluate_vector(code, source, column, stop)[0]
        values *= _load_vector(code, up, column, stop)
        _store_vector(code, output, column, stop, values * gate)


@inline_function
def _differentiate_leaf(code: int, rows: Any, start: int, stop: int, gate: np.float32) -> Any:
    """Write the results of the columns `start`..`stop`, and return their gradient of `gate`."""
    output, source_gradient, up_gradient, gradient, source, up = rows
    lane_sums = simd.broadcast(np.float32, 0.0)
    for column in range(start, stop, LANE_COUNT):
        factors = _load_vector(code, up, column, stop)
        terms = _load_vector(code, gradient, column, stop)
        values, derivatives = _evaluate_vector(code, source, column, stop)
        lane_sums = simd.fma(terms, values * factors, lane_sums)
        terms *= gate
        _store_vector(code, output, column, stop, values * factors * gate)
        _store_vector(code, source_gradient, column, stop, terms * factors * derivatives)
        _store_vector(code, up_gradient, column, stop, terms * values)
    return simd.sum_lanes(lane_sums)


@kernel
def _activate_rows(
    item: int,
    scratch: int,
    code: int,
    operands: Int64Matrix,
    checksums: Int64Matrix,
    gates: Float32Matrix,
    slot_count: int,
    width: int,
) -> None:
    rows = get_item_rows(item, (len(gates), slot_count * width))
    for row in rows:
        used_count = list_selected_experts(scratch, gates, row, slot_count)
        output = get_row(operands, 0, row)
        slots = output, get_row(operands, 1, row), get_row(operands, 2, row)
        for slot in range(used_count):
            gate = gates[row, get_selected_expert(scratch, slot)]
            arguments = slots, slot * width, (slot + 1) * width, gate
            if code == _BFLOAT16_SILU:
                _activate_slot(np.int64(_BFLOAT16_SILU), *arguments)
            else:
                _activate_slot(code, *arguments)
        fill_elements(output, used_count * width, slot_count * width, 0.0)
    add_checksums_after(checksums, scratch, rows)


@kernel
def _differentiate_rows(
    item: int,
    scratch: int,
    code: int,
    operands: Int64Matrix,
    checksums: Int64Matrix,
    gate_gradient: Float32Matrix,
    gates: Float32Matrix,
    slot_count: int,
    boundaries: Int64Array,
    merge_counts: Int64Array,
) -> None:
    width = boundaries[-1]
    stack = scratch + 8 * slot_count
    for row in get_item_rows(item, (len(gates), slot_count * width)):
        used_count = list_selected_experts(scratch, gates, row, slot_count)
        results = get_row(operands, 0, row), get_row(operands, 1, row), get_row(operands, 2, row)
        inputs = get_row(operands, 3, row), get_row(operands, 4, row), get_row(operands, 5, row)
        fill_columns(simd.get_row_address(gate_gradient, row), 0, gates.shape[1], 0.0)
        for slot in range(used_count):
            expert = get_selected_expert(scratch, slot)
            gate = gates[row, expert]
            top = stack
            for leaf in range(len(merge_counts)):
                columns = slot * width + boundaries[leaf], slot * width + boundaries[leaf + 1]
                arguments = results + inputs, columns[0], columns[1], gate
                if code == _BFLOAT16_SILU:
                    total = _differentiate_leaf(np.int64(_BFLOAT16_SILU), *arguments)
                else:
                    total = _differentiate_leaf(code, *arguments)
                for _ in range(merge_counts[leaf]):
                    top -= 4
                    total = simd.load_scalar(np.float32, top) + total
                simd.store(top, total)
                top += 4
            gate_gradient[row, expert] = simd.load_scalar(np.float32, stack)
        for target in results:
            fill_elements(target, used_count * width, slot_count * width, 0.0)
        add_checksums_after(checksums, scratch, range(row, row + 1))
