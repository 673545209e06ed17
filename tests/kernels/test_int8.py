"""The int8 products, against a NumPy model of their arithmetic and against float64."""

import itertools

import ml_dtypes
import numpy as np
import pytest

from soapstone.graph.dimension import build_dimension, build_head_dimension
from soapstone.kernels.checksums import compute_checksum
from soapstone.kernels.constants import OVERFLOW_MASK
from soapstone.kernels.gradient_rounding import ROW_CODE_COUNT, GradientRounding
from soapstone.kernels.int8.accumulation import (
    accumulate_paired_product,
    accumulate_quantized_product,
)
from soapstone.kernels.int8.layout import build_sum_tree
from soapstone.kernels.int8.multiplication import multiply_packed
from soapstone.kernels.int8.packed_weights import Packing, count_weight_bytes, view_packed_weights
from soapstone.kernels.int8.packing import WeightRows, pack_weights
from soapstone.kernels.matmul.products import accumulate_product, multiply
from soapstone.kernels.simd.bfloat16 import HAS_BFLOAT16_PAIRS
from soapstone.kernels.threadpool import pool
from tests.support.int8 import model_block, model_product, round_to_bfloat16

SCALE = 2.0**40


@pytest.fixture(autouse=True)
def stop_threads():
    yield
    pool.start_threads(1)


def generate_matrix(row_count, column_count, seed=0):
    generator = np.random.default_rng([seed, row_count, column_count])
    return round_to_bfloat16(generator.standard_normal((row_count, column_count), np.float32))


def get_bfloat16_bits(values):
    return values.astype(ml_dtypes.bfloat16).view(np.uint16)


def get_tree(subtree):
    return build_sum_tree(subtree.boundaries, subtree.merge_counts)


def pack_matrix(weights, rows, columns, forward_sums_rows=False, term_bytes=1):
    packing = Packing(get_tree(rows), get_tree(columns), forward_sums_rows, term_bytes=term_bytes)
    packed = view_packed_weights(np.empty(count_weight_bytes(packing), np.uint8), packing)
    source = WeightRows(weights)
    band = get_bfloat16_bits(weights[3:])
    source.set_band(3, band)
    source.start_checksum(slice(3, None))
    assert pack_weights(packed, source) == compute_checksum(packed.memory.view(np.float32))
    assert source.get_checksum(slice(3, None)) == compute_checksum(weights[3:], is_rounded=True)
    return packed


def compute_product(left, operand, subtree, wide_rows=(), dtype=np.float32):
    output = np.empty((len(left), len(operand.free)), dtype)
    multiply_packed(output, left, operand, get_tree(subtree), np.array(wide_rows, np.int64))
    return output


@pytest.mark.parametrize(
    ("row_count", "column_count", "summed", "wide_rows", "thread_count"),
    [
        (1, 5, build_dimension("summed", 7, 512), [0], 1),
        (37, 70, build_dimension("summed", 90, 8), [0, 1, 2, 36], 1),
        (300, 200, build_dimension("summed", 1408, 512), [0, 150, 299], 3),
        (9, 64, build_dimension("summed", 1100, 2048), [], 1),
        (50, 129, build_head_dimension("summed", 3, 2, 80), [7], 2),
        (20, 70, build_dimension("summed", 30001, 512), range(20), 2),
    ],
)
def test_products_equal_the_model(row_count, column_count, summed, wide_rows, thread_count):
    pool.start_threads(thread_count)
    root = summed.root
    free = build_dimension("free", column_count, 32).root
    left = generate_matrix(row_count, root.size)
    weights = generate_matrix(column_count, root.size, 1) * np.float32(1.001)
    expected = model_product(left, weights, root, wide_rows)
    operand = pack_matrix(weights, free, root).summed_columns
    assert np.array_equal(compute_product(left, operand, root, wide_rows), expected)
    operand = pack_matrix(weights.T.copy(), root, free, forward_sums_rows=True).summed_rows
    actual = compute_product(get_bfloat16_bits(left), operand, root, wide_rows, np.uint16)
    assert np.array_equal(actual, get_bfloat16_bits(expected))


def test_a_rectangle_of_packed_weights_gives_its_part_of_the_sum():
    rows = build_head_dimension("rows", 5, 1, 40).root
    columns = build_dimension("columns", 700, 128).root
    left = generate_matrix(21, columns.size)
    weights = generate_matrix(rows.size, columns.size, 1)
    part = columns.children[1]
    terms = slice(part.start, part.stop)
    operand = pack_matrix(weights, rows, columns)[40:160, terms].summed_columns
    actual = compute_product(left[:, terms], operand, part, [4])
    assert np.array_equal(actual, model_product(left, weights[40:160], part, [4]))


def test_outliers_do_not_raise_the_error_and_wide_rows_have_less():
    root = build_dimension("summed", 2048, 512).root
    left = generate_matrix(64, root.size)
    left[:, [3, 700]] *= 30
    weights = generate_matrix(256, root.size, 1)
    operand = pack_matrix(weights, build_dimension("free", 256, 512).root, root).summed_columns
    exact = left.astype(np.float64) @ weights.T
    errors = compute_product(left, operand, root, [0]) - exact
    relative_errors = np.linalg.norm(errors, axis=1) / np.linalg.norm(exact, axis=1)
    assert relative_errors[0] < 0.0007
    assert relative_errors.max() < 0.013


def accumulate_blocks(left, right, boundaries):
    sums = np.zeros((left.shape[1], right.shape[1]), np.int64)
    rounding = GradientRounding(
        row_codes=np.zeros(len(sums), np.uint16),
        scales=np.full(ROW_CODE_COUNT, SCALE, np.float32),
        first_row=0,
        first_column=0,
        key=1,
        limit=2.0**60,
    )
    keys = np.arange(len(left))
    return sums, accumulate_quantized_product(sums, left, right, boundaries, keys, rounding)


@pytest.mark.parametrize(
    ("shape", "block_lengths", "thread_count"),
    [
        ((3, 5), [1], 1),
        ((70, 130), [512, 1, 37, 2, 300], 3),
        ((300, 64), [512] * 9, 2),
        ((8, 6000), [20, 500, 512], 1),
    ],
)
def test_weight_gradients_equal_the_model(shape, block_lengths, thread_count):
    """At this scale, the dither is below half a float32 step."""
    pool.start_threads(thread_count)
    boundaries = np.cumsum([0, *block_lengths])
    left, right = (generate_matrix(boundaries[-1], size, size) for size in shape)
    expected = np.zeros(shape, np.int64)
    for start, stop in itertools.pairwise(boundaries):
        product = model_block(left[start:stop].T, right[start:stop].T, is_token_sum=True)
        expected += (product * SCALE).astype(np.int64)
    sums, mask = accumulate_blocks(left, get_bfloat16_bits(right), boundaries)
    assert np.array_equal(sums, expected)
    assert not mask & OVERFLOW_MASK
    exact = left.T.astype(np.float64) @ right
    assert np.linalg.norm(sums / SCALE - exact) < 0.013 * np.linalg.norm(exact)


@pytest.mark.parametrize("value", [np.inf, -np.inf, np.nan])
def test_a_non_finite_term_makes_all_its_sums_nan(value):
    root = build_dimension("summed", 100, 64).root
    left = generate_matrix(9, 100)
    left[5, 70] = value
    operand = pack_matrix(generate_matrix(100, 100), root, root).summed_columns
    is_nan = np.isnan(compute_product(left, operand, root))
    assert is_nan[5].all()
    assert is_nan.sum() == 100
    assert accumulate_blocks(left, generate_matrix(9, 20), np.array([0, 9]))[1] & OVERFLOW_MASK


@pytest.mark.skipif(not HAS_BFLOAT16_PAIRS, reason="other CPUs do not pack bfloat16 operands")
@pytest.mark.parametrize("scale", [1.0, 2.0**-63], ids=["normal", "signed zeros"])
@pytest.mark.parametrize(
    ("row_count", "sizes"), [(1, (5, 7)), (67, (130, 201)), (1200, (200, 1409))]
)
def test_packed_bfloat16_products_equal_the_plain_ones(row_count, sizes, scale):
    pool.start_threads(3)
    rows, columns = (
        build_dimension("features", size, 512 if row_count > 99 else 32).root for size in sizes
    )
    weights, left, gradient = (
        generate_matrix(*shape) * np.float32(1.001 * scale)
        for shape in (sizes, (row_count, columns.size), (row_count, rows.size))
    )
    packed = pack_matrix(weights, rows, columns, term_bytes=2)
    for operand, right, tree in (
        (left, packed.summed_columns, columns),
        (gradient, packed.summed_rows, rows),
    ):
        actual = compute_product(operand, right, tree)
        expected = np.empty_like(actual)
        options = {"transpose_right": tree is columns, "bfloat16": True}
        multiply(expected, operand, weights, tree.boundaries, tree.merge_counts, **options)
        assert actual.tobytes() == expected.tobytes()
    boundaries = np.unique(np.minimum([0, 3, 40, 552, 1001, 1200], row_count))
    for limit in (2.0**50, 2.0**33):
        actual, expected = np.zeros((2, *sizes), np.int64)
        mask = accumulate_paired_product(actual, gradient, left, boundaries, limit)
        expected_mask = accumulate_product(
            expected, gradient, left, boundaries, limit, bfloat16=True
        )
        assert mask & -mask == expected_mask & -expected_mask
        assert np.array_equal(actual, expected)
