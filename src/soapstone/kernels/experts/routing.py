"""The choice of each token's experts, the balancing loss, and their gradients, all in float32."""

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.constants import FIXED_POINT_BITS, LANE_COUNT, SCRATCH_BYTES_PER_THREAD
from soapstone.kernels.elementary import exp
from soapstone.kernels.jit.compiler import Float32Matrix, Int64Array, native_function
from soapstone.kernels.rowwise.rows import (
    count_row_items,
    get_item_rows,
    load_columns,
    store_columns,
)
from soapstone.kernels.simd import system
from soapstone.kernels.simd.bfloat16 import round_to_bfloat16
from soapstone.kernels.threadpool.pool import kernel

_TAKEN_KEY = -(2**31)
"""Below the sort key of any logit."""

# Byte offsets in a thread's scratch memory. The probabilities come first.
_KEYS = SCRATCH_BYTES_PER_THREAD // 4
_CHOICES = 2 * _KEYS


@native_function
def _compute_probabilities(scratch: int, logits: int, expert_count: int) -> None:
    """Write the softmax of the row at `logits` to `scratch`, padded with zeros."""
    lanes = simd.get_lane_indices(np.int32)
    maxima = simd.broadcast(np.float32, -np.inf)
    for column in range(0, expert_count, LANE_COUNT):
        values = simd.maximum(load_columns(logits, column, expert_count), maxima)
        maxima = simd.select(lanes < expert_count - column, values, maxima)
    maximum = simd.max_lanes(maxima)
    sums = simd.broadcast(np.float32, 0.0)
    for column in range(0, expert_count, LANE_COUNT):
        values = exp(load_columns(logits, column, expert_count) - maximum)
        values = simd.select(lanes < expert_count - column, values, 0.0)
        simd.store(scratch + 4 * column, values)
        sums += values
    total = simd.sum_lanes(sums)
    for column in range(0, expert_count, LANE_COUNT):
        simd.store(scratch + 4 * column, simd.load(np.float32, scratch + 4 * column) / total)


@native_function
def _choose_experts(scratch: int, logits: int, expert_count: int, top_k: int) -> None:
    """Write the indices of the `top_k` largest logits, in increasing order, as int64 choices."""
    lanes = simd.get_lane_indices(np.int32)
    keys = scratch + _KEYS
    for column in range(0, expert_count, LANE_COUNT):
        bits = simd.bitcast(np.int32, load_columns(logits, column, expert_count))
        magnitudes = bits & 0x7FFFFFFF
        values = simd.select(bits < 0, -magnitudes, magnitudes)
        is_valid = lanes < expert_count - column
        simd.store(keys + 4 * column, simd.select(is_valid, values, _TAKEN_KEY))
    expert = expert_count
    for count in range(top_k):
        maxima = simd.broadcast(np.int32, _TAKEN_KEY)
        indices = lanes
        for column in range(0, expert_count, LANE_COUNT):
            values = simd.load(np.int32, keys + 4 * column)
            values = simd.select(lanes + column == expert, _TAKEN_KEY, values)
            simd.store(keys + 4 * column, values)
            indices = simd.select(values > maxima, lanes + column, indices)
            maxima = simd.maximum(values, maxima)
        is_largest = maxima == simd.max_lanes(maxima)
        expert = -simd.max_lanes(simd.select(is_largest, -indices, -expert_count))
        address = scratch + _CHOICES + 8 * count
        while address > scratch + _CHOICES and simd.load_scalar(np.int64, address - 8) > expert:
            simd.store(address, simd.load_scalar(np.int64, address - 8))
            address -= 8
        simd.store(address, np.int64(expert))


@kernel
def _route_rows(
    item: int, scratch: int, routes: Float32Matrix, logits: Float32Matrix, is_normalized: bool
) -> None:
    top_k = routes.shape[1] // 2
    for row in get_item_rows(item, logits.shape):
        _compute_probabilities(scratch, simd.get_row_address(logits, row), logits.shape[1])
        _choose_experts(scratch, simd.get_row_address(logits, row), logits.shape[1], top_k)
        total = np.float32(0.0)
        for index in range(top_k):
            expert = simd.load_scalar(np.int64, scratch + _CHOICES + 8 * index)
            routes[row, index] = expert
            routes[row, top_k + index] = simd.load_scalar(np.float32, scratch + 4 * expert)
            total += routes[row, top_k + index]
        for index in range(top_k * is_normalized):
            routes[row, top_k + index] /= total


@kernel
def _differentiate_routes(
    item: int,
    scratch: int,
    logit_gradient: Float32Matrix,
    loads: Int64Array,
    route_gradient: Float32Matrix,
    routes: Float32Matrix,
    logits: Float32Matrix,
    is_normalized: bool,
) -> None:
    top_k = routes.shape[1] // 2
    expert_count = logits.shape[1]
    counts = scratch + _CHOICES
    for expert in range(expert_count):
        simd.store(counts + 8 * expert, 0)
    for row in get_item_rows(item, logits.shape):
        mean = np.float32(0.0)
        for index in range(top_k, 2 * top_k):
            mean = simd.fma(route_gradient[row, index], routes[row, index], mean)
        _compute_probabilities(scratch, simd.get_row_address(logits, row), expert_count)
        factor = np.float32(0.0) if is_normalized else -mean
        for column in range(0, expert_count, LANE_COUNT):
            values = simd.load(np.float32, scratch + 4 * column) * factor
            store_columns(simd.get_row_address(logit_gradient, row), column, expert_count, values)
        for index in range(top_k):
            if 0 <= routes[row, index] < expert_count:
                expert = int(routes[row, index])
                difference = route_gradient[row, top_k + index] - mean
                logit_gradient[row, expert] = routes[row, top_k + index] * difference
                simd.store(counts + 8 * expert, simd.load_scalar(np.int64, counts + 8 * expert) + 1)
    for expert in range(expert_count):
        count = simd.load_scalar(np.int64, counts + 8 * expert)
        system.atomic_add(simd.get_address(loads) + 8 * expert, count)


@kernel
def _count_choices(
    item: int,
    scratch: int,
    counts: Float32Matrix,
    logits: Float32Matrix,
    earlier_counts: Float32Matrix,
    top_k: int,
) -> None:
    expert_count = logits.shape[1]
    for row in get_item_rows(item, logits.shape):
        for column in range(0, expert_count, LANE_COUNT):
            values = simd.broadcast(np.float32, 0.0)
            if len(earlier_counts):
                source = simd.get_row_address(earlier_counts, row)
                values = load_columns(source, column, expert_count)
            store_columns(simd.get_row_address(counts, row), column, expert_count, values)
        _choose_experts(scratch, simd.get_row_address(logits, row), expert_count, top_k)
        for index in range(top_k):
            counts[row, simd.load_scalar(np.int64, scratch + _CHOICES + 8 * index)] += 1


@kernel
def _average_counts(
    item: int,
    scratch: int,
    fractions: Float32Matrix,
    first_row: int,
    counts: Float32Matrix,
    boundaries: Int64Array,
    layer_count: int,
    is_rounded: bool,
) -> None:
    expert_count = counts.shape[1]
    sample, strip = divmod(item, -(-expert_count // LANE_COUNT))
    column = strip * LANE_COUNT
    start = boundaries[sample]
    stop = boundaries[sample + 1]
    rows = range(max(start - first_row, 0), min(stop - first_row, len(fractions)))
    totals = simd.broadcast(np.float64, 0.0)
    for row in range(start, stop if len(rows) else start):
        terms = load_columns(simd.get_row_address(counts, row), column, expert_count)
        totals += simd.convert(np.float64, terms)
    values = simd.convert(np.float32, totals / (layer_count * (stop - start)))
    if is_rounded:
        values = round_to_bfloat16(values)
    for row in rows:
        store_columns(simd.get_row_address(fractions, row), column, expert_count, values)


@kernel
def _differentiate_balance(
    item: int,
    scratch: int,
    logit_gradient: Float32Matrix,
    loss_sum: Int64Array,
    fractions: Float32Matrix,
    logits: Float32Matrix,
    loss_factor: float,
    gradient_factor: np.float32,
) -> None:
    expert_count = logits.shape[1]
    total = 0
    for row in get_item_rows(item, logits.shape):
        _compute_probabilities(scratch, simd.get_row_address(logits, row), expert_count)
        source = simd.get_row_address(fractions, row)
        sums = simd.broadcast(np.float32, 0.0)
        for column in range(0, expert_count, LANE_COUNT):
            probabilities = simd.load(np.float32, scratch + 4 * column)
            sums = simd.fma(load_columns(source, column, expert_count), probabilities, sums)
        mean = simd.sum_lanes(sums)
        for column in range(0, expert_count, LANE_COUNT):
            differences = load_columns(source, column, expert_count) - mean
            values = simd.load(np.float32, scratch + 4 * column) * differences * gradient_factor
            store_columns(simd.get_row_address(logit_gradient, row), column, expert_count, values)
        if (
            0 <= mean <= 2
        ):  # Otherwise the logits are not finite, which the router's gradient shows.
            total += int(mean * loss_factor * 2.0**FIXED_POINT_BITS + 0.5)
    system.atomic_add(simd.get_address(loss_sum), total)


def route_tokens(routes: Float32Matrix, logits: Float32Matrix, is_normalized: bool) -> None:
    """Write each token's experts and their probabilities. Ties go to the lower index.

    With `is_normalized`, the chosen probabilities are divided by their sum.
    """
    _route_rows.run(count_row_items(logits), routes, logits, is_normalized)


def differentiate_routes(
    logit_gradient: Float32Matrix,
    loads: Int64Array,
    route_gradient: Float32Matrix,
    routes: Float32Matrix,
    logits: Float32Matrix,
    is_normalized: bool,
) -> None:
    """Write the gradient of `route_tokens`, and add each expert's number of tokens to `loads`."""
    item_count = count_row_items(logits, logit_gradient)
    _differentiate_routes.run(
        item_count, logit_gradient, loads, route_gradient, routes, logits, is_normalized
    )


def count_choices(
    counts: Float32Matrix, logits: Float32Matrix, earlier_counts: Float32Matrix | None, top_k: int
) -> None:
    """Write `earlier_counts` plus 1 for each expert that `route_tokens` chooses."""
    earlier_counts = counts[:0] if earlier_counts is None else earlier_counts
    _count_choices.run(count_row_items(counts, logits), counts, logits, earlier_counts, top_k)


def average_counts(
    fractions: Float32Matrix,
    first_row: int,
    counts: Float32Matrix,
    sample_boundaries: Int64Array,
    layer_count: int,
    is_rounded: bool,
) -> None:
    """Give each token from `first_row` on its sample's mean of `counts`, over `layer_count`."""
    item_count = (len(sample_boundaries) - 1) * -(-counts.shape[1] // LANE_COUNT)
    _average_counts.run(
        item_count, fractions, first_row, counts, sample_boundaries, layer_count, is_rounded
    )


def differentiate_balance(
    logit_gradient: Float32Matrix,
    loss_sum: Int64Array,
    fractions: Float32Matrix,
    logits: Float32Matrix,
    loss_factor: float,
    gradient_scale: float,
) -> None:
    """Add each token's `loss_factor * fractions @ softmax(logits)` to `loss_sum[0]` in fixed point.

    Write its gradient, times `gradient_scale`.
    """
    _differentiate_balance.run(
        count_row_items(logit_gradient, fractions, logits),
        logit_gradient,
        loss_sum,
        fractions,
        logits,
        loss_factor,
        np.float32(loss_factor * gradient_scale),
    )
