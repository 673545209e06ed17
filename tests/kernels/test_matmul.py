"""Matrix products against float64 and against a slow, exact model of their order."""

import itertools
from functools import partial

import numpy as np
import pytest

from soapstone.kernels.constants import FIXED_POINT_BITS, OVERFLOW_MASK, get_packed_left_bytes
from soapstone.kernels.matmul.products import accumulate_product, multiply
from soapstone.kernels.threadpool import pool
from soapstone.kernels.workspace import reserve_workspace, use_workspace
from soapstone.spec.precision import Precision
from tests.support.products import (
    FLOAT_PRECISIONS,
    assert_equal_bits,
    build_tree,
    create_matrix,
    emulate_chain,
    emulate_multiply,
    encode_bfloat16,
)

LIMIT = 2.0**60
SCALE = 2**FIXED_POINT_BITS


@pytest.fixture(autouse=True)
def stop_threads():
    yield
    pool.start_threads(1)


def compute_product(left, right, tree, transpose_right=False, precision=Precision.FLOAT32):
    output = create_matrix(0, len(left), right.shape[1])
    operand = right.T.copy() if transpose_right else right
    multiply(output, left, operand, *tree, transpose_right=transpose_right, precision=precision)
    assert np.isnan(output.base).sum() == output.base.size - output.size
    return output


@pytest.mark.parametrize("precision", FLOAT_PRECISIONS)
@pytest.mark.parametrize(
    ("row_count", "column_count", "length", "leaf_length"),
    [
        (1, 1, 1, 1),
        (0, 5, 3, 2),
        (3, 5, 0, 2),
        (7, 65, 37, 5),
        (55, 17, 203, 1),
        (12, 128, 1536, 64),
        (50, 290, 1409, 512),
        (13, 70, 2601, 1400),
    ],
)
def test_multiply_equals_the_model(row_count, column_count, length, leaf_length, precision):
    left = create_matrix(1, row_count, length)
    right = create_matrix(2, length, column_count)
    tree = build_tree(length, leaf_length)
    expected = emulate_multiply(left, right, *tree, precision)
    for transpose_right in (False, True):
        assert_equal_bits(compute_product(left, right, tree, transpose_right, precision), expected)


@pytest.mark.parametrize("precision", FLOAT_PRECISIONS)
@pytest.mark.parametrize(("left_scale", "right_scale"), [(2.0**-63, 2.0**-63), (2.0**-126, 2**20)])
def test_denormals_and_signed_zeros_equal_the_model(left_scale, right_scale, precision):
    left = create_matrix(1, 300, 9) * left_scale
    right = create_matrix(2, 9, 300) * right_scale
    tree = build_tree(9, 5)
    expected = emulate_multiply(left, right, *tree, precision)
    assert_equal_bits(compute_product(left, right, tree, precision=precision), expected)


@pytest.mark.parametrize(("column_count", "length"), [(1, 1), (65, 37), (291, 1409)])
@pytest.mark.parametrize("transpose_right", [False, True])
def test_a_right_operand_in_bfloat16_gives_equal_bits(column_count, length, transpose_right):
    left = create_matrix(1, 7, length)
    right = create_matrix(2, length, column_count)
    tree = build_tree(length, 300)
    expected = compute_product(left, right, tree, precision=Precision.BFLOAT16)
    narrow = encode_bfloat16(right.base)[1:-1, 1:-2]
    actual = compute_product(left, narrow, tree, transpose_right, Precision.BFLOAT16)
    assert_equal_bits(actual, expected)


@pytest.mark.parametrize(
    ("precision", "tolerance"), [(Precision.FLOAT32, 1e-6), (Precision.BFLOAT16, 4e-3)]
)
def test_multiply_is_close_to_float64(precision, tolerance):
    left = create_matrix(1, 1200, 3000)
    right = create_matrix(2, 3000, 700)
    expected = left.astype(np.float64) @ right
    actual = compute_product(left, right, build_tree(3000, 512), True, precision)
    assert np.linalg.norm(actual - expected) < tolerance * np.linalg.norm(expected)


@pytest.mark.parametrize("precision", FLOAT_PRECISIONS)
def test_slices_tree_cuts_and_thread_counts_give_equal_bits(precision):
    left = create_matrix(1, 333, 2002)
    right = create_matrix(2, 2002, 611)
    tree = build_tree(2002, 300)
    half_tree = build_tree(1001, 300)
    expected = compute_product(left, right, tree, precision=precision)
    part = compute_product(left[101:150], right[:, 7:99], tree, precision=precision)
    assert_equal_bits(part, expected[101:150, 7:99])
    low = compute_product(left[:, :1001], right[:1001], half_tree, precision=precision)
    high = compute_product(left[:, 1001:], right[1001:], half_tree, precision=precision)
    assert_equal_bits(low + high, expected)
    for thread_count in (2, 3, 16):
        pool.start_threads(thread_count)
        assert_equal_bits(compute_product(left, right, tree, True, precision), expected)


@pytest.mark.parametrize("precision", FLOAT_PRECISIONS)
@pytest.mark.parametrize("thread_count", [1, 5])
@pytest.mark.parametrize(
    ("shape", "block_lengths"),
    [
        ((1, 1), [1]),
        ((5, 3), []),
        ((53, 70), [3, 0, 1, 17, 512, 511, 2]),
        ((96, 320), [512, 100]),
        ((7, 33), [5, 1301, 600]),
        ((51, 2049), [3, 0, 130]),
    ],
)
def test_accumulate_product_equals_the_model(shape, block_lengths, thread_count, precision):
    pool.start_threads(thread_count)
    boundaries = np.cumsum([0, *block_lengths])
    left = create_matrix(1, boundaries[-1], shape[0]) / 64
    right = create_matrix(2, boundaries[-1], shape[1])
    padded = np.full((shape[0] + 1, shape[1] + 1), 2**40 + 1)
    expected = padded.copy()
    for start, stop in itertools.pairwise(boundaries):
        product = emulate_chain(left[start:stop].T, right[start:stop], precision)
        expected[:-1, :-1] += np.rint(product * SCALE).astype(np.int64)
    accumulator = padded[:-1, :-1]
    mask = accumulate_product(accumulator, left, right, boundaries, LIMIT, precision=precision)
    assert not mask & OVERFLOW_MASK
    np.testing.assert_array_equal(padded, expected)


@pytest.mark.parametrize("block_lengths", [[512, 511, 2, 1400, 300], [1] * 300])
def test_a_wide_gradient_has_the_bits_of_its_parts_and_fits_its_workspace(block_lengths):
    pool.start_threads(3)
    boundaries = np.cumsum([0, *block_lengths])
    left = create_matrix(1, boundaries[-1], 101)
    right = create_matrix(2, boundaries[-1], 2050)
    whole, parts = np.zeros((2, 101, 2050), np.int64)
    accumulate = partial(accumulate_product, precision=Precision.BFLOAT16)
    memory = np.empty(get_packed_left_bytes(whole.shape, len(left)), np.uint8)
    with use_workspace(memory):
        accumulate(whole, left, right, boundaries, LIMIT)
        assert reserve_workspace(0) is memory
    for columns in (slice(1000), slice(1000, None)):
        accumulate(parts[:, columns], left, right[:, columns], boundaries, LIMIT)
    np.testing.assert_array_equal(whole, parts)


def test_accumulate_product_is_close_to_float64():
    left = create_matrix(1, 1100, 1300)
    right = create_matrix(2, 1100, 600)
    accumulator = np.zeros((1300, 600), np.int64)
    accumulate_product(accumulator, left, right, np.array([0, 512, 1024, 1100]), LIMIT)
    expected = left.T.astype(np.float64) @ right
    assert np.linalg.norm(accumulator / SCALE - expected) < 1e-6 * np.linalg.norm(expected)


@pytest.mark.parametrize("precision", FLOAT_PRECISIONS)
@pytest.mark.parametrize("position", [(0, 0), (11, 127), (12, 129)])
@pytest.mark.parametrize(
    ("value", "headroom"),
    [(0.25, 4), (1.5, 2), (-2.0, 1), (3.0, 1), (4.0, 0), (-4.0, 0), (np.inf, 0), (np.nan, 0)],
)
def test_the_mask_gives_the_headroom_of_the_largest_value(value, headroom, position, precision):
    left = np.zeros((3, 13), np.float32)
    right = np.zeros((3, 130), np.float32)
    left[1, position[0]] = value
    right[1, position[1]] = 1
    accumulator = np.zeros((13, 130), np.int64)
    boundaries = np.array([0, 2, 3])
    result = accumulate_product(
        accumulator, left, right, boundaries, 4 * SCALE, precision=precision
    )
    assert result & -result == 1 << headroom
    assert accumulator.sum() == (value * SCALE if headroom else 0)


@pytest.mark.parametrize(
    ("boundaries", "merge_counts", "message"),
    [
        ([0, 5], [0], "boundaries run from 0 to 5"),
        ([0, 2, 4], [0], "1 merge_counts for 3 boundaries"),
        ([0, 2, 4], [0, 0], "leaves 2 sums"),
        ([0, 2, 4], [1, 0], "is no tree"),
        ([0, 9, 4], [0, 1], "must not decrease"),
    ],
)
def test_invalid_trees_are_rejected(boundaries, merge_counts, message):
    tree = np.array(boundaries), np.array(merge_counts)
    with pytest.raises(ValueError, match=message):
        compute_product(create_matrix(1, 2, 4), create_matrix(2, 4, 3), tree)


def test_wrong_output_shape_is_rejected():
    operand = create_matrix(1, 4, 3)
    with pytest.raises(ValueError, match=r"shape \(3, 3\)"):
        accumulate_product(np.zeros((3, 2), np.int64), operand, operand, np.array([0, 4]), LIMIT)
