"""The choice of each token's experts from its router logits, and the loss that balances them.

A token selects the `top_k` experts with the largest logits, and the lower index of two equal ones.
A softmax subtracts the largest logit, sums the exponentials in 16 lanes, and divides by that sum.
"""

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.constants import FIXED_POINT_BITS, LANE_COUNT, MAX_EXPERT_COUNT
from soapstone.kernels.elementary import exp
from soapstone.kernels.experts.slots import copy_columns, fill_columns
from soapstone.kernels.jit.compiler import (
    Float32Matrix,
    Int64Array,
    Int64Matrix,
    inline_function,
    native_function,
)
from soapstone.kernels.rowwise.rows import (
    count_row_items,
    get_item_rows,
    load_columns,
    store_columns,
)
from soapstone.kernels.simd import system
from soapstone.kernels.threadpool.pool import kernel

# Byte offsets of one row's arrays in scratch memory. A selection is 1 or 0 for each expert.
_SELECTION, _PROBABILITIES, _KEYS, _TOP_EXPERTS = (
    8 * MAX_EXPERT_COUNT * index for index in range(4)
)

_MAX_LOAD_ROWS = 32
"""Work items share this many rows of counts, which no plan's memory includes."""

_NO_KEY = -(2**31)
"""Keys are int32s in the order of the logits. This one marks an expert that is no candidate."""


def compute_gates(
    gates: Float32Matrix, logits: Float32Matrix, top_k: int, renormalize: bool
) -> None:
    """Write the softmax of `logits` for the selected experts, and +0 for the others.

    With `renormalize`, the softmax covers only the selected experts.
    """
    _compute_gate_rows.run(count_row_items(gates, logits), gates, logits, top_k, renormalize)


def compute_logit_gradient(
    logit_gradient: Float32Matrix,
    gate_gradient: Float32Matrix,
    logits: Float32Matrix,
    top_k: int,
    renormalize: bool,
) -> Int64Matrix:
    """Write the gradient of `compute_gates`, given one that is 0 for unselected experts.

    Return an array whose column sums the kernel sets to each expert's number of tokens.
    """
    item_count = count_row_items(logit_gradient, gate_gradient, logits)
    loads = np.zeros((min(item_count, _MAX_LOAD_ROWS), logits.shape[1]), np.int64)
    arrays = logit_gradient, loads, gate_gradient, logits
    _differentiate_gate_rows.run(item_count, *arrays, top_k, renormalize)
    return loads


def count_selections(
    counts: Float32Matrix, logits: Float32Matrix, earlier_counts: Float32Matrix | None, top_k: int
) -> None:
    """Write `earlier_counts`, or zeros, plus 1 for each selected expert."""
    addend = logits if earlier_counts is None else earlier_counts
    item_count = count_row_items(counts, logits, addend)
    _count_rows.run(item_count, counts, logits, addend, earlier_counts is not None, top_k)


def compute_penalties(
    penalties: Float32Matrix,
    first_row: int,
    counts: Float32Matrix,
    sample_boundaries: Int64Array,
    loss_mask: Int64Array,
    layer_count: int,
) -> None:
    """Write the gradient of the balancing loss with respect to a router's probabilities.

    `penalties` has the rows from `first_row` on, and the other arrays have all rows. For a sample
    of n tokens and w targets, that is `count * (expert_count * w / (layer_count * n) ** 2)` in
    float64, where `count` sums the expert's `counts` over the sample.
    """
    arguments = penalties, first_row, counts, sample_boundaries, loss_mask, layer_count
    _compute_sample_penalties.run(len(sample_boundaries) - 1, *arguments)


def compute_balancing_gradient(
    logit_gradient: Float32Matrix, penalties: Float32Matrix, logits: Float32Matrix, factor: float
) -> Int64Array:
    """Write `factor` times the gradient of each token's `softmax(logits) @ penalties`.

    Return an array whose sum the kernel sets to that of these values, each in fixed point.
    """
    item_count = count_row_items(logit_gradient, penalties, logits)
    losses = np.zeros(item_count, np.int64)
    _differentiate_penalty_rows.run(item_count, logit_gradient, losses, penalties, logits, factor)
    return losses


@inline_function
def _remove_largest_key(keys: int, count: int) -> np.int64:
    """Return the first index of the largest of the `count` keys at `keys`, and remove that key."""
    lanes = simd.get_lane_indices(np.int32)
    largest = simd.load(np.int32, keys)
    indices = lanes
    for column in range(LANE_COUNT, count, LANE_COUNT):
        candidates = simd.load(np.int32, keys + 4 * column)
        indices = simd.select(candidates > largest, lanes + column, indices)
        largest = simd.maximum(largest, candidates)
    is_largest = largest == simd.max_lanes(largest)
    index = -np.int64(simd.max_lanes(simd.select(is_largest, -indices, _NO_KEY)))
    # A scalar store would stall the next round's vector load.
    address = keys + 4 * (index & -LANE_COUNT)
    is_removed = lanes == index % LANE_COUNT
    simd.store(address, simd.select(is_removed, _NO_KEY, simd.load(np.int32, address)))
    return index


@native_function
def _select_experts(scratch: int, logits: Float32Matrix, row: int, top_k: int) -> np.float32:
    """Write the selection of `row`, and return its largest logit. NaN selects `top_k` too."""
    width = logits.shape[1]
    lanes = simd.get_lane_indices(np.int32)
    keys = scratch + _KEYS
    for column in range(0, width, LANE_COUNT):
        values = load_columns(simd.get_row_address(logits, row), column, width)
        bits = simd.bitcast(np.int32, simd.select(values == 0.0, 0.0, values))
        ordered = simd.maximum(bits ^ ((bits >> 31) & 0x7FFFFFFF), _NO_KEY + 1)
        simd.store(keys + 4 * column, simd.select(lanes < width - column, ordered, _NO_KEY))
    fill_columns(scratch + _SELECTION, 0, width, 0.0)
    for rank in range(top_k):
        expert = _remove_largest_key(keys, width)
        simd.store(scratch + _TOP_EXPERTS + 8 * rank, expert)
        simd.store(scratch + _SELECTION + 4 * expert, np.float32(1))
    return logits[row, simd.load_scalar(np.int64, scratch + _TOP_EXPERTS)]


@native_function
def _compute_softmax(
    scratch: int, logits: Float32Matrix, row: int, top_k: int, renormalize: bool
) -> None:
    """Write the selection and the probabilities of `row`."""
    maximum = _select_experts(scratch, logits, row, top_k)
    width = logits.shape[1]
    lane_sums = simd.broadcast(np.float32, 0.0)
    for column in range(0, width, LANE_COUNT):
        values = exp(load_columns(simd.get_row_address(logits, row), column, width) - maximum)
        is_included = simd.get_lane_indices(np.int32) < width - column
        if renormalize:
            is_included = load_columns(scratch + _SELECTION, column, width) != 0.0
        values = simd.select(is_included, values, 0.0)
        simd.store(scratch + _PROBABILITIES + 4 * column, values)
        lane_sums += values
    total = simd.sum_lanes(lane_sums)
    for address in range(scratch + _PROBABILITIES, scratch + _PROBABILITIES + 4 * width, 64):
        simd.store(address, simd.load(np.float32, address) / total)


@inline_function
def _differentiate_softmax(
    scratch: int, target: int, gradient: int, width: int, factor: np.float32
) -> np.float32:
    """Write `(gradient - mean) * probabilities * factor`, and return `mean`.

    `mean` is the product of the probabilities and the row at `gradient`, summed in 16 lanes.
    """
    lane_sums = simd.broadcast(np.float32, 0.0)
    for column in range(0, width, LANE_COUNT):
        probabilities = load_columns(scratch + _PROBABILITIES, column, width)
        lane_sums = simd.fma(probabilities, load_columns(gradient, column, width), lane_sums)
    mean = simd.sum_lanes(lane_sums)
    for column in range(0, width, LANE_COUNT):
        probabilities = load_columns(scratch + _PROBABILITIES, column, width)
        differences = load_columns(gradient, column, width) - mean
        store_columns(target, column, width, differences * probabilities * factor)
    return mean


@kernel
def _compute_gate_rows(
    item: int,
    scratch: int,
    gates: Float32Matrix,
    logits: Float32Matrix,
    top_k: int,
    renormalize: bool,
) -> None:
    width = logits.shape[1]
    for row in get_item_rows(item, logits.shape):
        _compute_softmax(scratch, logits, row, top_k, renormalize)
        for column in range(0, width, LANE_COUNT):
            is_selected = load_columns(scratch + _SELECTION, column, width) != 0.0
            probabilities = load_columns(scratch + _PROBABILITIES, column, width)
            values = simd.select(is_selected, probabilities, 0.0)
            store_columns(simd.get_row_address(gates, row), column, width, values)


@kernel
def _differentiate_gate_rows(
    item: int,
    scratch: int,
    logit_gradient: Float32Matrix,
    loads: Int64Matrix,
    gate_gradient: Float32Matrix,
    logits: Float32Matrix,
    top_k: int,
    renormalize: bool,
) -> None:
    for row in get_item_rows(item, logits.shape):
        _compute_softmax(scratch, logits, row, top_k, renormalize)
        target = simd.get_row_address(logit_gradient, row)
        gradient = simd.get_row_address(gate_gradient, row)
        _differentiate_softmax(scratch, target, gradient, logits.shape[1], np.float32(1))
        for rank in range(top_k):
            expert = simd.load_scalar(np.int64, scratch + _TOP_EXPERTS + 8 * rank)
            system.atomic_add(simd.get_row_address(loads, item % len(loads)) + 8 * expert, 1)


@kernel
def _count_rows(
    item: int,
    scratch: int,
    counts: Float32Matrix,
    logits: Float32Matrix,
    earlier_counts: Float32Matrix,
    has_earlier_counts: bool,
    top_k: int,
) -> None:
    width = logits.shape[1]
    for row in get_item_rows(item, logits.shape):
        _select_experts(scratch, logits, row, top_k)
        for column in range(0, width, LANE_COUNT):
            values = load_columns(scratch + _SELECTION, column, width)
            if has_earlier_counts:
                values += load_columns(simd.get_row_address(earlier_counts, row), column, width)
            store_columns(simd.get_row_address(counts, row), column, width, values)


@kernel
def _compute_sample_penalties(
    sample: int,
    scratch: int,
    penalties: Float32Matrix,
    first_row: int,
    counts: Float32Matrix,
    sample_boundaries: Int64Array,
    loss_mask: Int64Array,
    layer_count: int,
) -> None:
    start = sample_boundaries[sample]
    stop = sample_boundaries[sample + 1]
    written_rows = range(max(start - first_row, 0), min(stop - first_row, len(penalties)))
    if not len(written_rows):
        return
    width = counts.shape[1]
    target_count = 0
    for row in range(start, stop):
        target_count += loss_mask[row]
    decision_count = np.float64(layer_count * (stop - start))
    factor = np.float64(width * target_count) / (decision_count * decision_count)
    for column in range(0, width, LANE_COUNT):
        sums = simd.broadcast(np.float64, 0.0)
        for row in range(start, stop):
            values = load_columns(simd.get_row_address(counts, row), column, width)
            sums += simd.convert(np.float64, values)
        simd.store(scratch + 4 * column, simd.convert(np.float32, sums * factor))
    for row in written_rows:
        copy_columns(simd.get_row_address(penalties, row), scratch, width)


@kernel
def _differentiate_penalty_rows(
    item: int,
    scratch: int,
    logit_gradient: Float32Matrix,
    losses: Int64Array,
    penalties: Float32Matrix,
    logits: Float32Matrix,
    factor: np.float32,
) -> None:
    width = logits.shape[1]
    for row in get_item_rows(item, logits.shape):
        _compute_softmax(scratch, logits, row, np.int64(1), np.bool_(False))
        target = simd.get_row_address(logit_gradient, row)
        gradient = simd.get_row_address(penalties, row)
        loss = _differentiate_softmax(scratch, target, gradient, width, factor)
        if abs(loss) <= 2 * width:  # Only NaN is larger, and its gradient ends the step.
            losses[item] += simd.convert(np.int64, np.float64(loss) * 2.0**FIXED_POINT_BITS)
