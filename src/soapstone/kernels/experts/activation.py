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
from soapstone.kernels.jit.compiler import Float32Matrix, Int64Array, Int64Matrix
from soapstone.kernels.rowwise.activation import FUNCTION_CODES, evaluate_function
from soapstone.kernels.rowwise.rows import (
    count_row_items,
    get_item_rows,
    load_elements,
    store_elements,
)
from soapstone.kernels.threadpool.pool import kernel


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
    sizes = slot_count, output.shape[1] // slot_count
    _activate_rows.run(item_count, FUNCTION_CODES[function], *operands, gates, *sizes)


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
    code = FUNCTION_CODES[function]
    layouts = describe_operands(*results, *operands)
    checksums = claim_checksums(*results, *operands, gate_gradient)
    slot_count = results[0].shape[1] // tree[0][-1]
    arguments = code, layouts, checksums, gate_gradient, gates, slot_count, *tree
    _differentiate_rows.run(item_count, *arguments)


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
        source = get_row(operands, 1, row)
        up = get_row(operands, 2, row)
        for slot in range(used_count):
            gate = gates[row, get_selected_expert(scratch, slot)]
            stop = (slot + 1) * width
            for column in range(slot * width, stop, LANE_COUNT):
                values = evaluate_function(code, load_elements(source, column, stop))[0]
                store_elements(
                    output, column, stop, values * load_elements(up, column, stop) * gate
                )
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
        output = get_row(operands, 0, row)
        source_gradient = get_row(operands, 1, row)
        up_gradient = get_row(operands, 2, row)
        gradient = get_row(operands, 3, row)
        source = get_row(operands, 4, row)
        up = get_row(operands, 5, row)
        fill_columns(simd.get_row_address(gate_gradient, row), 0, gates.shape[1], 0.0)
        for slot in range(used_count):
            expert = get_selected_expert(scratch, slot)
            gate = gates[row, expert]
            top = stack
            for leaf in range(len(merge_counts)):
                stop = slot * width + boundaries[leaf + 1]
                lane_sums = simd.broadcast(np.float32, 0.0)
                for column in range(slot * width + boundaries[leaf], stop, LANE_COUNT):
                    factors = load_elements(up, column, stop)
                    terms = load_elements(gradient, column, stop)
                    values, derivatives = evaluate_function(
                        code, load_elements(source, column, stop)
                    )
                    lane_sums = simd.fma(terms, values * factors, lane_sums)
                    terms *= gate
                    store_elements(output, column, stop, values * factors * gate)
                    store_elements(source_gradient, column, stop, terms * factors * derivatives)
                    store_elements(up_gradient, column, stop, terms * values)
                total = simd.sum_lanes(lane_sums)
                for _ in range(merge_counts[leaf]):
                    top -= 4
                    total = simd.load_scalar(np.float32, top) + total
                simd.store(top, total)
                top += 4
            gate_gradient[row, expert] = simd.load_scalar(np.float32, stack)
        for target in (output, source_gradient, up_gradient):
            fill_elements(target, used_count * width, slot_count * width, 0.0)
        add_checksums_after(checksums, scratch, range(row, row + 1))
