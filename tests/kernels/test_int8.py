"""int8 products against a NumPy model of their bits, and against float64."""

import numpy as np
import pytest

from soapstone.kernels import workspace
from soapstone.kernels.checksums import track_accumulators
from soapstone.kernels.constants import FIXED_POINT_BITS, OVERFLOW_MASK
from soapstone.kernels.int8 import layout
from soapstone.kernels.int8.layout import GradientRounding, Quantized, Side, get_quantized_bytes
from soapstone.kernels.int8.products import accumulate_int8, multiply_int8
from soapstone.kernels.int8.quantize import quantize
from soapstone.kernels.int8.token_rows import accumulate_token_rows
from soapstone.kernels.threadpool import pool
from tests.support.int8 import emulate_int8_gradient, emulate_int8_product, emulate_token_rows
from tests.support.products import assert_equal_bits, build_tree, create_matrix, encode_bfloat16


@pytest.fixture(autouse=True)
def stop_threads():
    yield
    pool.start_threads(1)


def narrow_matrix(matrix):
    """Return the bfloat16 values of `create_matrix`'s result, with the same padding."""
    return encode_bfloat16(matrix.base)[1:-1, 1:-2]


def compute_product(left, right, tree, transpose_right=False, **options):
    output = create_matrix(0, len(left), right.shape[1])
    operand = right.T.copy() if transpose_right else right
    multiply_int8(output, left, operand, *tree, transpose_right=transpose_right, **options)
    assert np.isnan(output.base).sum() == output.base.size - output.size
    return output


def create_rounding(row_count, block_count, **fields):
    generator = np.random.default_rng(3)
    multipliers = (2.0 ** generator.integers(-2, 9, row_count)).astype(np.float32)
    keys = generator.integers(-(2**63), 2**63, block_count)
    return GradientRounding(multipliers, 0.5, keys, 11, 70001, 3000, 2.0**60)._replace(**fields)


def compute_gradient(left, right, boundaries, rounding, **options):
    """Return what `accumulate_int8` adds and its mask, after checking the checksum."""
    padded = np.full((left.shape[1] + 1, right.shape[1] + 1), 77, np.int32)
    accumulator = padded[:-1, :-1]
    checksum = np.zeros(1, np.int64)
    with track_accumulators([(accumulator, checksum)]):
        mask = accumulate_int8(accumulator, left, right, boundaries, rounding, **options)
    padded -= 77
    assert not padded[-1].any() and not padded[:, -1].any()
    assert checksum[0] == accumulator.sum()
    return accumulator, mask


@pytest.mark.parametrize(
    ("row_count", "column_count", "length", "leaf_length", "block_length"),
    [
        (1, 1, 1, 1, 512),
        (3, 5, 0, 2, 512),
        (7, 65, 37, 5, 512),
        (55, 17, 203, 1, 512),
        (12, 128, 3072, 64, 512),
        (50, 290, 1409, 512, 128),
        (13, 70, 5201, 2700, 512),
    ],
)
def test_products_equal_the_model(row_count, column_count, length, leaf_length, block_length):
    left = create_matrix(1, row_count, length)
    right = create_matrix(2, length, column_count)
    tree = build_tree(length, leaf_length)
    expected = emulate_int8_product(left, right, tree, block_length)
    for operands in ((left, right), (narrow_matrix(left), narrow_matrix(right))):
        for transpose_right in (False, True):
            actual = compute_product(*operands, tree, transpose_right, block_length=block_length)
            assert_equal_bits(actual, expected)
    narrow_output = np.zeros(expected.shape, np.uint16)
    multiply_int8(
        narrow_output, left, right, *tree, transpose_right=False, block_length=block_length
    )
    np.testing.assert_array_equal(narrow_output, encode_bfloat16(expected))


@pytest.mark.parametrize("is_narrow", [False, True])
def test_wide_rows_and_targets_equal_the_model(is_narrow):
    left = create_matrix(1, 53, 701)
    right = create_matrix(2, 701, 131)
    operands = (narrow_matrix(left), narrow_matrix(right)) if is_narrow else (left, right)
    tree = build_tree(701, 400)
    targets = np.random.default_rng(4).integers(-50, 750, 53)
    for options in ({"wide_rows": np.array([0, 1, 7, 52])}, {"targets": targets}):
        expected = emulate_int8_product(left, right, tree, 128, **options)
        assert_equal_bits(compute_product(*operands, tree, block_length=128, **options), expected)


def test_the_largest_integers_do_not_saturate():
    signs = np.sign(create_matrix(1, 12, 63))
    actual = compute_product(signs, signs.T.copy(), build_tree(63, 63))
    np.testing.assert_allclose(actual, signs @ signs.T, rtol=1e-6)


def test_products_are_close_to_float64_despite_an_outlier():
    left = create_matrix(1, 200, 3000)
    right = create_matrix(2, 3000, 300)
    left[:, 5] *= 50
    expected = left.astype(np.float64) @ right
    actual = compute_product(left, right, build_tree(3000, 512), True)
    assert np.linalg.norm(actual - expected) < 0.013 * np.linalg.norm(expected)


def test_slices_tree_cuts_and_thread_counts_give_equal_bits():
    left = create_matrix(1, 333, 6002)
    right = create_matrix(2, 6002, 611)
    tree = build_tree(6002, 400)
    half_tree = build_tree(3001, 400)
    expected = compute_product(left, right, tree)
    part = compute_product(left[101:150], right[:, 7:99], tree)
    assert_equal_bits(part, expected[101:150, 7:99])
    low = compute_product(left[:, :3001], right[:3001], half_tree)
    high = compute_product(left[:, 3001:], right[3001:], half_tree)
    assert_equal_bits(low + high, expected)
    for thread_count in (2, 3, 16):
        pool.start_threads(thread_count)
        assert_equal_bits(compute_product(left, right, tree, True), expected)


@pytest.mark.parametrize("value", [np.nan, np.inf])
def test_a_value_that_is_not_finite_reaches_only_its_row_or_column(value):
    left = create_matrix(1, 9, 200)
    right = create_matrix(2, 200, 20)
    left[3, 10] = right[199, 17] = value
    expected = (np.arange(9)[:, None] == 3) | (np.arange(20) == 17)
    for transpose_right in (False, True):
        output = create_matrix(0, 9, 20)
        operand = right.T.copy() if transpose_right else right
        multiply_int8(output, left, operand, *build_tree(200, 200), transpose_right=transpose_right)
        np.testing.assert_array_equal(np.isnan(output), expected)


def test_the_right_operand_can_be_quantized_beforehand():
    left = create_matrix(1, 20, 700)
    right = create_matrix(2, 700, 90)
    tree = build_tree(700, 400)
    operand = Quantized(
        np.empty(get_quantized_bytes(90, tree[0]), np.uint8), Side.RIGHT, 90, tree[0]
    )
    quantize(operand, right, 0)
    actual = compute_product(left, 0 * right, tree, quantized_right=operand)
    assert_equal_bits(actual, compute_product(left, right, tree))
    with pytest.raises(ValueError, match="expected an operand with the layout"):
        compute_product(left, right, build_tree(700, 200), quantized_right=operand)


def test_one_token_documents_stay_within_the_workspace_bounds(monkeypatch):
    monkeypatch.setattr(workspace._state, "memory", np.empty(0, np.uint8))
    left = create_matrix(1, 300, 70)
    right = create_matrix(2, 70, 90)
    tree = build_tree(70, 70)
    rows = np.arange(1, 300)
    actual = compute_product(left, right, tree, wide_rows=rows)
    assert_equal_bits(actual, emulate_int8_product(left, right, tree, wide_rows=rows))
    assert len(workspace.reserve_workspace(0)) <= layout.get_product_workspace_bytes(
        (300, 90), tree[0]
    )
    boundaries = np.arange(301)
    rounding = create_rounding(70, 300)
    targets = np.arange(300) % 80
    expected = emulate_int8_gradient(left, actual, boundaries, rounding, targets=targets)
    sums, _ = compute_gradient(left, actual, boundaries, rounding, targets=targets)
    np.testing.assert_array_equal(sums, expected)
    assert len(workspace.reserve_workspace(0)) <= layout.get_gradient_workspace_bytes((70, 90), 300)


@pytest.mark.parametrize("thread_count", [1, 6])
@pytest.mark.parametrize(
    ("shape", "block_lengths", "block_length"),
    [
        ((1, 1), [1], 512),
        ((5, 3), [], 512),
        ((53, 70), [3, 0, 1, 17, 512, 511, 2], 512),
        ((96, 320), [512] * 11 + [100], 512),
        ((147, 33), [5, 3301, 600], 128),
    ],
)
def test_gradients_equal_the_model(shape, block_lengths, block_length, thread_count):
    pool.start_threads(thread_count)
    boundaries = np.cumsum([0, *block_lengths])
    left, right = (create_matrix(size, boundaries[-1], size) for size in shape)
    rounding = create_rounding(shape[0], len(block_lengths))
    targets = np.random.default_rng(4).integers(-5, shape[0] + 5, len(left))
    for options in ({}, {"targets": targets}):
        expected = emulate_int8_gradient(left, right, boundaries, rounding, block_length, **options)
        for operands in ((left, right), (narrow_matrix(left), narrow_matrix(right))):
            actual, mask = compute_gradient(
                *operands, boundaries, rounding, block_length=block_length, **options
            )
            np.testing.assert_array_equal(actual, expected)
            assert not mask & OVERFLOW_MASK


@pytest.mark.parametrize("thread_count", [1, 3])
def test_wide_rows_are_a_second_term_that_sets_no_scale(thread_count):
    pool.start_threads(thread_count)
    boundaries = np.array([0, 100, 130, 300])
    left, right = create_matrix(1, 300, 70), create_matrix(2, 300, 1100)
    rounding = create_rounding(70, 3, limit=2**20)
    rows = np.array([0, 1, 64, 299])
    left[rows[:2]] *= 2.0**60
    right[rows[:2]] = 0
    actual, mask = compute_gradient(left, right, boundaries, rounding, wide_rows=rows)
    assert not mask & OVERFLOW_MASK
    exact = left[rows].astype(np.float64).T @ right[rows] * rounding.multipliers[:, None] / 2
    left[rows] = right[rows] = 0
    others, _ = compute_gradient(left, right, boundaries, rounding)
    assert np.all(np.abs(actual - others - exact) < 2 + 0.01 * np.abs(exact).max(1, keepdims=True))


def test_clamped_terms_are_counted_by_exponent_and_a_capped_multiplier_avoids_them():
    left = np.ones((1, 30), np.float32)
    right = np.repeat(np.float32([[1, 48, -300]]), 50, axis=1)
    for max_multiplier, expected in ((np.inf, {132: 1500, 135: 1500}), (2.0**-4, {})):
        counts = np.zeros(layout.EXPONENT_COUNT, np.int64)
        fields = {"multipliers": np.full(30, 2, np.float32), "max_multiplier": max_multiplier}
        rounding = create_rounding(30, 1, limit=20, clamped_counts=counts, **fields)
        compute_gradient(left, right, np.array([0, 1]), rounding)
        assert {index: counts[index] for index in counts.nonzero()[0]} == expected


def test_token_rows_equal_the_model():
    pool.start_threads(3)
    rows = create_matrix(1, 90, 8300)
    boundaries = np.array([0, 50, 90])
    indices = np.random.default_rng(2).integers(-2, 23, 90)
    rounding = create_rounding(21, 2, limit=20)
    accumulator = np.zeros((21, 8300), np.int32)
    accumulate_token_rows(accumulator, rows, indices, boundaries, rounding)
    expected = emulate_token_rows(21, rows, indices, boundaries, rounding)
    np.testing.assert_array_equal(accumulator, expected)
    assert abs(accumulator).max() == 2 * 20


def test_the_dither_keeps_the_mean_of_values_far_below_one_step():
    block_count = 400
    left = np.full((block_count, 48), 1 / 16, np.float32)
    right = np.ones((block_count, 64), np.float32)
    rounding = create_rounding(48, block_count, multipliers=np.full(48, 2, np.float32))
    sums, _ = compute_gradient(left, right, np.arange(block_count + 1), rounding)
    deviation = np.sqrt(block_count * (1 / 16) * (15 / 16))
    assert abs(sums.mean() - block_count / 16) < 5 * deviation / np.sqrt(sums.size)
    assert abs(sums.std() / deviation - 1) < 0.1


@pytest.mark.parametrize("position", [(0, 0), (12, 129)])
@pytest.mark.parametrize(
    ("value", "headroom", "term"), [(0.375, 4, 3), (-3.0, 1, -20), (5.0, 0, 20), (np.nan, 0, 0)]
)
def test_terms_saturate_and_the_mask_gives_the_headroom(value, headroom, term, position):
    left = np.zeros((3, 13), np.float32)
    right = np.zeros((3, 130), np.float32)
    left[1, position[0]] = value
    right[1, position[1]] = 1
    fields = {"limit": 20, "block_limit": 4.0 * 2**FIXED_POINT_BITS}
    rounding = create_rounding(13, 2, multipliers=np.full(13, 16, np.float32), **fields)
    sums, mask = compute_gradient(left, right, np.array([0, 2, 3]), rounding)
    assert mask & -mask == 1 << headroom
    assert sums[position] == sums.sum() == term
