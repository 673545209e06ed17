"""A plain NumPy model of the int8 products, with their exact bits."""

import itertools

import numpy as np

from soapstone.spec.precision import Precision
from tests.support.products import emulate_fma, emulate_multiply, round_to_bfloat16

SIGNS = np.array([(-1) ** (0x9E3779B97F4A7C15 >> index & 1) for index in range(64)], np.float32)


def emulate_quantization(terms):
    """Return the integers and the scale of each column of one block of `terms`."""
    terms = round_to_bfloat16(terms).copy(order="C")
    rotated = terms[: len(terms) // 64 * 64]
    rotated *= np.resize(SIGNS / 8, len(rotated))[:, None]
    for distance in (1, 2, 4, 8, 16, 32):
        low, high = rotated.reshape(-1, 2, distance * terms.shape[1]).swapaxes(0, 1)
        low[:], high[:] = low + high, low - high
    magnitudes = abs(terms).max(axis=0, initial=2.0**-100)
    integers = np.rint(terms.astype(np.float64) * (np.float32(127) / magnitudes))
    return integers, magnitudes * np.float32(1 / 127)


def emulate_leaf(left, right, block_length=512, add_terms=None):
    """Return `left @ right` over one leaf. `add_terms(total, terms)` runs after each block."""
    total = None
    for start in range(0, max(len(right), 1), block_length):
        terms = slice(start, min(start + block_length, len(right)))
        left_integers, left_scales = emulate_quantization(left.T[terms])
        right_integers, right_scales = emulate_quantization(right[terms])
        scaled = (left_integers.T @ right_integers + 0.0).astype(np.float32) * right_scales
        if total is None:
            total = scaled * left_scales[:, None]
        else:
            total = emulate_fma(scaled, left_scales[:, None], total)
        if add_terms:
            add_terms(total, terms)
    return total


def split_targets(left, targets):
    """Return `left` without its entries at `targets`, and those entries alone, as bfloat16."""
    is_target = np.arange(left.shape[1]) == (-1 if targets is None else targets[:, None])
    return np.where(is_target, 0, left), np.where(is_target, round_to_bfloat16(left), 0)


def emulate_int8_product(left, right, tree, block_length=512, wide_rows=(), targets=None):
    rest, exact = split_targets(left, targets)
    stack = []
    for (start, stop), merge_count in zip(itertools.pairwise(tree[0]), tree[1], strict=True):

        def add_targets(total, terms, start=start):
            for row, term in zip(*exact[:, start:][:, terms].nonzero(), strict=True):
                index = start + terms.start + term
                total[row] += exact[row, index] * round_to_bfloat16(right[index])

        stack.append(
            emulate_leaf(rest[:, start:stop], right[start:stop], block_length, add_targets)
        )
        for _ in range(merge_count):
            stack.append(stack.pop() + stack.pop())
    if len(wide_rows):
        stack[0][wide_rows] = emulate_multiply(left[wide_rows], right, *tree, Precision.BFLOAT16)
    return stack[0]


def emulate_bits(key, counters):
    """Return `kernels.random.generate_bits`."""
    state = counters.astype(np.uint32) + np.uint32(key % 2**32)
    for high_key in (key % 2**64 >> 32, 0):
        state = (state ^ (state >> 16)) * np.uint32(0x85EBCA6B)
        state = (state ^ (state >> 13)) * np.uint32(0xC2B2AE35)
        state = state ^ (state >> 16) ^ np.uint32(high_key)
    return state


def emulate_first_child_key(key):
    """Return `kernels.random.derive_key(key, 0)`."""
    state = (key + 0x9E3779B97F4A7C15) % 2**64
    state = (state ^ (state >> 30)) * 0xBF58476D1CE4E5B9 % 2**64
    state = (state ^ (state >> 27)) * 0x94D049BB133111EB % 2**64
    return state ^ (state >> 31)


def emulate_rounding(values, key, rounding):
    """Return the integers that one token block's `values` add to an accumulator."""
    rows = emulate_bits(key, 2 * (rounding.first_row + np.arange(values.shape[0])))
    columns = emulate_bits(key, 2 * (rounding.first_column + np.arange(values.shape[1])) + 1)
    dither = (((rows[:, None] ^ columns) >> 9) / 2**23 - 0.5).astype(np.float32)
    multipliers = rounding.multipliers[:, None] * np.float32(rounding.factor)
    scaled = emulate_fma(values, multipliers, dither)
    return np.rint(scaled.clip(-rounding.limit, rounding.limit)).astype(np.int64)


def emulate_token_rows(row_count, rows, indices, boundaries, rounding, factors=None):
    total = np.zeros((row_count, rows.shape[1]), np.int64)
    for block, (start, stop) in enumerate(itertools.pairwise(boundaries)):
        values = np.zeros(total.shape, np.float32)
        for token in range(start, stop):
            if 0 <= (index := indices[token]) < row_count:
                factor = np.float32(1) if factors is None else factors[token, index]
                values[index] = emulate_fma(round_to_bfloat16(rows[token]), factor, values[index])
        key = emulate_first_child_key(int(rounding.block_keys[block]))
        total += emulate_rounding(values, key, rounding)
    return total


def emulate_int8_gradient(left, right, boundaries, rounding, block_length=512, targets=None):
    rest, exact = split_targets(left, targets)
    total = np.zeros((left.shape[1], right.shape[1]), np.int64)
    for block, (start, stop) in enumerate(itertools.pairwise(boundaries)):
        values = emulate_leaf(rest[start:stop].T, right[start:stop], block_length)
        total += emulate_rounding(values, int(rounding.block_keys[block]), rounding)
    if targets is not None:
        total += emulate_token_rows(len(total), right, targets, boundaries, rounding, exact)
    return total
