"""Slow, exact models of the float32 and bfloat16 matrix products, and operands for their tests."""

import itertools

import ml_dtypes
import numpy as np

from soapstone.spec.precision import Precision

FLOAT_PRECISIONS = (Precision.FLOAT32, Precision.BFLOAT16)


def build_tree(length, leaf_length):
    if length <= leaf_length:
        return np.array([0, length]), np.array([0])
    (low, low_merges), (high, high_merges) = (
        build_tree(part, leaf_length) for part in (length // 2, length - length // 2)
    )
    high_merges[-1] += 1
    return np.concatenate([low, high[1:] + length // 2]), np.concatenate([low_merges, high_merges])


def create_matrix(seed, *shape):
    """Return a view with padding of NaN around it."""
    padded = np.full((shape[0] + 2, shape[1] + 3), np.nan, np.float32)
    padded[1:-1, 1:-2] = np.random.default_rng(seed).normal(size=shape)
    return padded[1:-1, 1:-2]


def flush_denormals(values):
    return np.where(abs(values) < 2.0**-126, np.copysign(np.float32(0), values), values)


def emulate_fma(left, right, addend):
    """Return the float32 FMA, computed as a float64 sum that is rounded to odd."""
    product = left.astype(np.float64) * right
    addend = addend.astype(np.float64)
    total = product + addend
    addend_part = total - product
    error = (product - (total - addend_part)) + (addend - addend_part)
    is_adjusted = (error != 0) & (total.view(np.int64) & 1 == 0)
    total = np.where(is_adjusted, np.nextafter(total, np.copysign(np.inf, error)), total)
    rounded = (total * 2.0**40).astype(np.float32)
    return np.where(abs(rounded) < 2.0**-86, np.copysign(0, total), total).astype(np.float32)


def emulate_chain(left, right, precision):
    left = flush_denormals(left)
    right = flush_denormals(right)
    order = np.arange(len(right))
    if precision == Precision.BFLOAT16:
        padding = len(right) % 2
        left = np.pad(left, ((0, 0), (0, padding))).astype(ml_dtypes.bfloat16).astype(np.float32)
        right = np.pad(right, ((0, padding), (0, 0))).astype(ml_dtypes.bfloat16).astype(np.float32)
        order = np.arange(len(right)) ^ 1
    total = np.zeros((len(left), right.shape[1]), np.float32)
    for index in order:
        total = emulate_fma(left[:, index, None], right[index], total)
    return total


def emulate_multiply(left, right, boundaries, merge_counts, precision):
    stack = []
    for (start, stop), count in zip(itertools.pairwise(boundaries), merge_counts, strict=True):
        stack.append(emulate_chain(left[:, start:stop], right[start:stop], precision))
        for _ in range(count):
            stack.append(flush_denormals(stack.pop() + stack.pop()))
    return stack.pop()


def assert_equal_bits(actual, expected):
    np.testing.assert_array_equal(actual.view(np.int32), expected.view(np.int32))


def encode_bfloat16(values):
    return values.astype(ml_dtypes.bfloat16).view(np.uint16)


def round_to_bfloat16(values):
    return flush_denormals(values).astype(ml_dtypes.bfloat16).astype(np.float32)
