"""How far the values that a kernel adds in fixed point are below their limit.

A value's headroom is the smallest h >= 0 for which 2 ** h times its fixed-point magnitude reaches
the limit. It is 0 for an overflow and for NaN. Accumulating kernels return a headroom mask, whose
lowest set bit is the headroom of their largest value. Masks combine by bitwise OR, in any order.
"""

from typing import Any

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.constants import FIXED_POINT_BITS, MAX_HEADROOM_BITS
from soapstone.kernels.jit.compiler import inline_function


@inline_function
def update_peaks(peaks: Any, values: Any) -> Any:
    """Return the maximum of `peaks` and the magnitudes of the float32 vector `values`.

    `peaks` holds float32 bits as int32, in whose order NaN is above infinity.
    """
    return simd.maximum(simd.bitcast(np.int32, abs(values)), peaks)


@inline_function
def get_peak_bound(limit: float) -> Any:
    """Return a peak below which no value reaches the fixed-point `limit`: about half of it."""
    return simd.bitcast(np.int32, np.float32(min(limit, 2.0**63) * 0.5 ** (FIXED_POINT_BITS + 1)))


@inline_function
def compute_headroom_mask(peaks: Any, limit: float) -> int:
    """Return the headroom mask of the result of `update_peaks` for the fixed-point `limit`."""
    peak = np.float64(simd.bitcast(np.float32, simd.max_lanes(peaks)))
    bound = min(limit, 2.0**63) * 0.5**FIXED_POINT_BITS
    headroom = -((simd.bitcast(np.int64, peak) - simd.bitcast(np.int64, bound)) >> 52)
    return 1 << min(max(headroom, 0), MAX_HEADROOM_BITS)
