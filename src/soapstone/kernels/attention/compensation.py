"""Keeps the rounding errors of int8 attention proportional to the differences between its values.

A score's gradient is `weight * gradient . (value - output)`, so any error in what all values share
must be equal in both terms (journal/bugs/cancelling-query-gradients.md). The forward pass therefore
saves a *residual* of each output: the 8 bits that follow those of bfloat16. The delta uses it, and
the same quantized gradient as the backward pass.
"""

from typing import Any

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.attention.tiles import ArrayRows, Rows, skip_array_rows, skip_rows
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.headroom import update_peaks
from soapstone.kernels.int8.blocks import get_initial_peaks, get_scale, load_rounded, round_product
from soapstone.kernels.jit.compiler import inline_function, native_function
from soapstone.kernels.simd.bfloat16 import round_to_bfloat16

NO_RESIDUALS = np.empty((0, 1), np.float32)
"""The residuals of a problem without compensation. Otherwise a head's bytes fill whole words."""


@native_function
def write_residuals(target: ArrayRows, outputs: Rows, shape: tuple[int, int]) -> None:
    """Write the residuals of the float32 `outputs`, whose rows are padded with zeros."""
    byte_count = (shape[1] + 3) & -4
    for row in range(shape[0]):
        address = skip_array_rows(target, row).address
        simd.prefetch_for_write(skip_array_rows(target, row + LANE_COUNT).address)
        for column in range(0, shape[1], LANE_COUNT):
            values = simd.load(np.float32, skip_rows(outputs, row)[0] + 4 * column) + 0.0
            rounded = simd.bitcast(np.int32, round_to_bfloat16(values))
            steps = simd.minimum((simd.bitcast(np.int32, values) - rounded) >> 8, 127)
            residuals = simd.convert(np.int8, steps)
            if column + LANE_COUNT <= byte_count:  # AVX2 has no masked access to bytes.
                simd.store(address + column, residuals)
            else:
                simd.store_masked(address + column, residuals, byte_count - column)


@inline_function
def load_head_values(head: ArrayRows, column: int, head_size: int) -> Any:
    """Return 16 values of the first row of `head`, rounded to bfloat16."""
    return load_rounded(head.address, column, head_size - column, head.value_bytes == 2)


@inline_function
def quantize_values(values: Any, multiplier: Any) -> Any:
    """Return the int8 values of `round_product` as float32."""
    return simd.convert(np.float32, round_product(values, multiplier, 0) << 24 >> 24)


@inline_function
def compute_compensated_delta(
    output: ArrayRows, residuals: int, gradient: ArrayRows, head_size: int
) -> Any:
    """Return the dot product of one head's `output` with its `residuals` and int8 `gradient`."""
    peaks = get_initial_peaks()
    for column in range(0, head_size, LANE_COUNT):
        peaks = update_peaks(peaks, load_head_values(gradient, column, head_size))
    magnitude = simd.bitcast(np.float32, simd.max_lanes(peaks))
    multiplier = np.float32(127.0) / magnitude
    sums = simd.broadcast(np.float32, 0.0)
    for column in range(0, head_size, LANE_COUNT):
        if column + LANE_COUNT <= head_size:
            steps = simd.load(np.int8, residuals + column)
        else:
            steps = simd.load_masked(np.int8, residuals + column, head_size - column)
        rounded = simd.bitcast(np.int32, load_head_values(output, column, head_size))
        outputs = simd.bitcast(np.float32, rounded + (simd.convert(np.int32, steps) << 8))
        integers = quantize_values(load_head_values(gradient, column, head_size), multiplier)
        sums = simd.fma(outputs, integers, sums)
    return simd.sum_lanes(sums) * get_scale(magnitude)
