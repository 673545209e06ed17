"""A NumPy model of the int8 products, written from docs/arithmetic.md."""

import functools
import itertools

import ml_dtypes
import numpy as np

from soapstone.kernels.int8.rotation import SIGNS


def round_to_bfloat16(values):
    return values.astype(ml_dtypes.bfloat16).astype(np.float32)


def model_fma(left, right, addend):
    return (left.astype(np.longdouble) * np.float32(right) + addend).astype(np.float32)


def model_rotation(terms, is_token_sum):
    """Return the rotation of each row, and the factor by which it multiplies dot products."""
    row_count, length = len(terms), -(-terms.shape[1] // 16) * 16
    terms = np.pad(terms, ((0, 0), (0, length - terms.shape[1]))) * SIGNS[:length]
    size = 16 if is_token_sum else length & -length
    for exponent in range(size.bit_length() - 1):
        low, high = np.moveaxis(terms.reshape(row_count, -1, 2, 1 << exponent), 2, 0)
        terms = np.stack([low + high, low - high], 2)
    runs = terms.reshape(row_count, -1, size)
    if size < length and not is_token_sum:
        total = functools.reduce(np.add, np.moveaxis(runs, 1, 0))
        runs = model_fma(total[:, None], -2 * size / length, runs)
    return runs.reshape(row_count, length), size


def model_quantization(terms, remainder_factor):
    """Return the integers, the remainders and the scale of each row."""
    peaks = np.maximum(np.abs(terms).max(axis=1, keepdims=True), np.float32(2.0**-100))
    exact = terms.astype(np.float64) * (np.float32(127) / peaks)
    errors = (exact - np.rint(exact)).astype(np.float32).astype(np.float64)
    return np.rint(exact), np.rint(errors * remainder_factor), peaks * np.float32(1 / 127)


def model_block(left, right, wide_rows=(), is_token_sum=False):
    """Return `left @ right.T` for one block."""
    (left, _), (right, size) = (model_rotation(x, is_token_sum) for x in (left, right))
    left, left_remainders, left_scales = model_quantization(left, 254)
    right, right_remainders, right_scales = model_quantization(right, 14)
    sums = (left @ right.T + 0).astype(np.float32)
    rows = list(wide_rows)
    sums[rows] = model_fma(left_remainders[rows] @ right.T, 1 / 254, sums[rows])
    sums[rows] = model_fma(left[rows] @ right_remainders.T, 1 / 14, sums[rows])
    return sums * (right_scales.T / np.float32(size)) * left_scales


def model_product(left, weights, subtree, wide_rows=()):
    """Return `left @ weights.T`, summed up `subtree`."""
    if subtree.children:
        low, high = (model_product(left, weights, child, wide_rows) for child in subtree.children)
        return low + high
    cuts = [*range(subtree.start, subtree.stop, 512), subtree.stop]
    return functools.reduce(
        np.add,
        (
            model_block(left[:, start:stop], round_to_bfloat16(weights[:, start:stop]), wide_rows)
            for start, stop in itertools.pairwise(cuts)
        ),
    )
