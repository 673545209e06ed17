"""Elementary functions built from IEEE operations only, so every CPU returns the same bits.

`exp`, `exp2`, `log` and `erf` take float32 vectors, inside kernels, and propagate NaN.
Their polynomials are minimax fits, listed from the highest power down. The `compute_*` functions
take float64 scalars, inside kernels or from Python, and use truncated Taylor series.
"""

import math
from typing import Any

import numpy as np

from soapstone.kernels.jit.compiler import inline_function, native_function, shared_function
from soapstone.kernels.simd import (
    bitcast,
    broadcast,
    convert,
    fma,
    maximum,
    minimum,
    round_even,
    select,
)

LN_2 = 0.6931471805599453
LOG2_E = 1.4426950408889634

# Adding this rounds a small float32 to an integer n, and leaves n + 127 in the lowest bits.
_EXPONENT_SHIFTER = 1.5 * 2**23 + 127
# Each constant is the sum of its parts. A float32 integer times the first part of ln 2 is exact.
_LN_2_FLOAT32 = (0.693359375, LN_2 - 0.693359375)
_LN_2_FLOAT64 = (LN_2, 2.3190468138462996e-17)
_HALF_PI = (1.5707963267948966, 6.123233995736766e-17, -1.4973849048591698e-33)

_EXP2 = (0.0001532931, 0.001339097, 0.009618499, 0.055503596, 0.24022648, 0.6931472, 1.0)
_EXP = (0.0013820743, 0.008368676, 0.041668266, 0.16666521, 0.49999994, 1.0, 1.0)
_ERF = (7.920368e-05, -0.00080307614, 0.005190734, -0.026855126, 0.11283618, -0.3761263, 0.12837917)
_LOG2_ERFC = (
    *(0.00020959914, -0.0024130412, 0.0139767295, -0.059708573),
    *(-1.2164007, -3.8072214, -2.6684167),
)
_EXP_SERIES = tuple(1 / math.factorial(power) for power in range(14, -1, -1))
_SIN_SERIES = tuple((-1) ** term / math.factorial(2 * term + 1) for term in range(9, -1, -1))
_COS_SERIES = tuple((-1) ** term / math.factorial(2 * term) for term in range(9, -1, -1))
# (2 * atanh(s) - 2 * s) / s ** 3 as a polynomial in s ** 2.
_ATANH_SERIES = tuple(2 / (2 * term + 1) for term in range(11, 0, -1))
_SHORT_ATANH_SERIES = _ATANH_SERIES[-4:]


@inline_function
def evaluate_polynomial(coefficients: tuple[float, ...], x: Any) -> Any:
    """Return the polynomial of the float32 vector x, with the highest coefficient first."""
    result = broadcast(np.float32, coefficients[0])
    for index in range(1, len(coefficients)):
        result = fma(result, x, coefficients[index])
    return result


@inline_function
def exp2(x: Any) -> Any:
    """Return 2 ** x for x up to 127; the result is exactly 1 at 0, and +0 below -126.5."""
    clamped = maximum(-127.0, x)
    shifted = clamped + _EXPONENT_SHIFTER
    power = bitcast(np.float32, bitcast(np.int32, shifted) << 23)
    return evaluate_polynomial(_EXP2, clamped - (shifted - _EXPONENT_SHIFTER)) * power


@inline_function
def exp(x: Any) -> Any:
    """Return e ** x; the result is exactly 1 at 0, +0 below -87.7 and infinite above 88.38."""
    clamped = minimum(88.5, maximum(-88.0, x))
    shifted = fma(clamped, LOG2_E, _EXPONENT_SHIFTER)
    exponent = shifted - _EXPONENT_SHIFTER
    remainder = fma(exponent, -_LN_2_FLOAT32[1], fma(exponent, -_LN_2_FLOAT32[0], clamped))
    power = bitcast(np.float32, bitcast(np.int32, shifted) << 23)
    return evaluate_polynomial(_EXP, remainder) * power


@inline_function
def log(x: Any) -> Any:
    """Return the natural logarithm: -inf for zero and subnormal x, and NaN for negative x."""
    bits = bitcast(np.int32, x)
    integer = (bits - 0x3F3504F3) >> 23  # The mantissa is in [sqrt(1 / 2), sqrt(2)).
    fraction = bitcast(np.float32, bits - (integer << 23)) - 1.0
    ratio = fraction / (fraction + 2.0)
    square = ratio * ratio
    series = evaluate_polynomial(_SHORT_ATANH_SERIES, square)
    exponent = convert(np.float32, integer)
    low = fma(ratio, fma(square, series, -fraction), exponent * _LN_2_FLOAT32[1])
    result = fma(exponent, _LN_2_FLOAT32[0], fraction + low)
    result = select(x < 0.0, math.nan, select(x < math.inf, result, x))
    return select(abs(x) < 2.0**-126, -math.inf, result)


@inline_function
def erf(x: Any) -> Any:
    """Return the error function."""
    small = fma(evaluate_polynomial(_ERF, x * x), x, x)
    large = 1.0 - exp2(evaluate_polynomial(_LOG2_ERFC, minimum(4.0, abs(x)) - 1.0))
    return select(abs(x) < 1.0, small, select(x < 0.0, -large, large))


@native_function
def _sum_series(coefficients: tuple[float, ...], x: float) -> float:
    result = 0.0
    for coefficient in coefficients:
        result = fma(result, x, coefficient)
    return result


@shared_function
def compute_exp(x: float) -> float:
    """Return e ** x: 0 below -708 and infinite above 709, so the result is never subnormal."""
    if not -708.0 <= x <= 709.0:
        return 0.0 if x < 0 else x + math.inf
    exponent = round_even(x * LOG2_E)
    remainder = fma(exponent, -_LN_2_FLOAT64[1], fma(exponent, -_LN_2_FLOAT64[0], x))
    return _sum_series(_EXP_SERIES, remainder) * bitcast(np.float64, (int(exponent) + 1023) << 52)


@shared_function
def compute_log(x: float) -> float:
    """Return the natural logarithm: -inf for zero and subnormal x, and NaN for negative x."""
    if abs(x) < 2.0**-1022:
        return -math.inf
    if not 0 < x < math.inf:
        return x if x > 0 else math.nan
    bits = bitcast(np.int64, float(x))
    exponent = (bits - 0x3FE6A09E667F3BCD) >> 52  # The mantissa is in [sqrt(1 / 2), sqrt(2)).
    fraction = bitcast(np.float64, bits - (exponent << 52)) - 1.0
    ratio = fraction / (fraction + 2.0)
    square = ratio * ratio
    correction = fma(square, _sum_series(_ATANH_SERIES, square), -fraction)
    low = fma(ratio, correction, exponent * _LN_2_FLOAT64[1])
    return fma(_LN_2_FLOAT64[0], exponent, fraction + low)


@shared_function
def compute_power(base: float, exponent: float) -> float:
    """Return `base` ** `exponent` for `base` >= 0, within about |log(result)| ulp."""
    return 1.0 if exponent == 0 else compute_exp(exponent * compute_log(base))


@native_function
def _compute_shifted_sin(x: float, quarter_turns: int) -> float:
    """Return sin(x + `quarter_turns` * pi / 2)."""
    quadrant = round_even(x / _HALF_PI[0])
    remainder = float(x)
    for part in _HALF_PI:
        remainder = fma(quadrant, -part, remainder)
    index = int(quadrant) + quarter_turns
    if index & 1:
        magnitude = _sum_series(_COS_SERIES, remainder * remainder)
    else:
        magnitude = _sum_series(_SIN_SERIES, remainder * remainder) * remainder
    return -magnitude if index & 2 else magnitude


@shared_function
def compute_sin(x: float) -> float:
    """Return the sine of x, for |x| below 2 ** 40."""
    return _compute_shifted_sin(x, np.int64(0))


@shared_function
def compute_cos(x: float) -> float:
    """Return the cosine of x, for |x| below 2 ** 40."""
    return _compute_shifted_sin(x, np.int64(1))
