"""The gated activation of each used slot, times the slot's gate, and its gradients."""

from collections.abc import Sequence

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.experts.slots import (
    fill_columns,
    get_selected_expert,
    list_selected_experts,
)
from soapstone.kernels.jit.compiler import Float32Matrix, Int64Array
from soapstone.kernels.rowwise.activation import FUNCTION_CODES, evaluate_function
from soapstone.kernels.rowwise.rows import (
    count_row_items,
    get_item_rows,
    load_columns,
    store_columns,
)
from soapstone.kernels.threadpool.pool import kernel


def activate_slots(
    function: str,
    output: Float32Matrix,
    gates: Float32Matrix,
    slot_count: int,
    source: Float32Matrix,
    up: Float32Matrix,
) -> None:
    """Write `(function(source) * up) * gate` to the slot matrix `output`."""
    item_count = count_row_items(output, source, up)
    _activate_rows.run(item_count, FUNCTION_CODES[function], output, gates, slot_count, source, up)


def compute_slot_gradients(
    function: str,
    results: Sequence[Float32Matrix],
    gate_gradient: Float32Matrix,
    gates: Float32Matrix,
    operands: Sequence[Float32Matrix],
    tree: tuple[Int64Array, Int64Array],
) -> None:
    """Write the gradients of `activate_slots`, and its output once more.

    `operands` are the output's gradient, `source` and `up`. `results` are the output and the
    gradients of `source` and `up`. A gate's gradient sums each leaf of a slot in 16 lanes, and
    then the leaves up `tree`, which has the boundaries and merge counts.
    """
    item_count = count_row_items(*results, *operands)
    code = FUNCTION_CODES[function]
    _differentiate_rows.run(item_count, code, *results, gate_gradient, gates, *operands, *tree)


@kernel
def _activate_rows(
    item: int,
    scratch: int,
    code: int,
    output: Float32Matrix,
    gates: Float32Matrix,
    slot_count: int,
    source: Float32Matrix,
    up: Float32Matrix,
) -> None:
    width = output.shape[1] // slot_count
    for row in get_item_rows(item, output.shape):
        used_count = list_selected_experts(scratch, gates, row, slot_count)
        target = simd.get_row_address(output, row)
        for slot in range(used_count):
            gate = gates[row, get_selected_expert(scratch, slot)]
            stop = (slot + 1) * width
            for column in range(slot * width, stop, LANE_COUNT):
                x = load_columns(simd.get_row_address(source, row), column, stop)
                factors = load_columns(simd.get_row_address(up, row), column, stop)
                store_columns(target, column, stop, evaluate_function(code, x)[0] * factors * gate)
        fill_columns(target, used_count * width, output.shape[1], 0.0)


@kernel
def _differentiate_rows(
    item: int,
    scratch: int,
    code: int,
    output: Float32Matrix,
    source_gradient: Float32Matrix,
    up_gradient: Float32Matrix,
    gate_gradient: Float32Matrix,
    gates: Float32Matrix,
    gradient: Float32Matrix,
    source: Float32Matrix,
    up: Float32Matrix,
    boundaries: Int64Array,
    merge_counts: Int64Array,
) -> None:
    width = boundaries[-1]
    slot_count = output.shape[1] // width
    stack = scratch + 8 * slot_count
    for row in get_item_rows(item, output.shape):
        used_count = list_selected_experts(scratch, gates, row, slot_count)
        output_row = simd.get_row_address(output, row)
        source_gradient_row = simd.get_row_address(source_gradient, row)
        up_gradient_row = simd.get_row_address(up_gradient, row)
        fill_columns(simd.get_row_address(gate_gradient, row), 0, gates.shape[1], 0.0)
        for slot in range(used_count):
            expert = get_selected_expert(scratch, slot)
            gate = gates[row, expert]
            top = stack
            for leaf in range(len(merge_counts)):
                stop = slot * width + boundaries[leaf + 1]
                lane_sums = simd.broadcast(np.float32, 0.0)
                for column in range(slot * width + boundaries[leaf], stop, LANE_COUNT):
                    x = load_columns(simd.get_row_address(source, row), column, stop)
                    factors = load_columns(simd.get_row_address(up, row), column, stop)
                    terms = load_columns(simd.get_row_address(gradient, row), column, stop)
                    values, derivatives = evaluate_function(code, x)
                    lane_sums = simd.fma(terms, values * factors, lane_sums)
                    terms *= gate
                    store_columns(output_row, column, stop, values * factors * gate)
                    store_columns(source_gradient_row, column, stop, terms * factors * derivatives)
                    store_columns(up_gradient_row, column, stop, terms * values)
                total = simd.sum_lanes(lane_sums)
                for _ in range(merge_counts[leaf]):
                    top -= 4
                    total = simd.load_scalar(np.float32, top) + total
                simd.store(top, total)
                top += 4
            gate_gradient[row, expert] = simd.load_scalar(np.float32, stack)
        for target in (output_row, source_gradient_row, up_gradient_row):
            fill_columns(target, used_count * width, output.shape[1], 0.0)
