"""Kernels compute the checksums that they claim, unless a later launch may access the operand."""

from functools import partial

import numpy as np
import pytest

from soapstone.kernels.attention import causal
from soapstone.kernels.fused_checksums import STRIPE_COUNT, Offer, record_with_offers
from soapstone.kernels.int8.layout import GradientRounding
from soapstone.kernels.int8.products import accumulate_int8, multiply_int8
from soapstone.kernels.matmul.products import accumulate_product, multiply
from soapstone.kernels.rowwise.elementwise import add_matrices, copy_matrix
from soapstone.kernels.rowwise.narrowing import convert_matrix
from soapstone.kernels.simd.bfloat16 import HAS_BFLOAT16_PAIRS
from soapstone.kernels.threadpool.pool import submit_launch
from soapstone.spec.precision import Precision
from tests.support.checksums import compute_view_checksum, run_with_checksums
from tests.support.products import encode_bfloat16
from tests.support.sharding import use_threads


def draw_matrix(row_count, column_count):
    values = np.random.default_rng(column_count).random((row_count, column_count + 5), np.float32)
    return values[:, 2:-3]


@pytest.mark.parametrize("shape", [(1, 1), (101, 67), (200, 1100)])
def test_product_sums_its_output(shape):
    output = draw_matrix(*shape)
    left = draw_matrix(shape[0], 700)
    right = draw_matrix(700, shape[1])
    tree = np.array([0, 350, 700]), np.array([0, 1])
    call = partial(multiply, output, left, right, *tree, transpose_right=False)
    assert run_with_checksums(call, [output, left]) == [compute_view_checksum(output), None]


@pytest.mark.parametrize("is_narrow", [False, True])
def test_int8_products_sum_their_activations(is_narrow):
    matrices = [draw_matrix(*shape) for shape in ((701, 333), (701, 131), (131, 333))]
    source, output, weights = map(encode_bfloat16, matrices) if is_narrow else matrices
    tree = np.array([0, 200, 333]), np.array([0, 1])
    options = {"transpose_right": True, "wide_rows": np.array([0, 600])}
    rounding = GradientRounding(np.ones(131, np.float32), 1, np.arange(2), 0, 0, 2**20, 2.0**60)
    sums = np.zeros((131, 333), np.int32)
    blocks = np.array([0, 600, 701])
    for call in (
        partial(multiply_int8, output, source, weights, *tree, **options),
        partial(accumulate_int8, sums, output, source, blocks, rounding, targets=np.arange(701)),
    ):
        checksums = run_with_checksums(call, [output, source])
        assert checksums == [compute_view_checksum(output), compute_view_checksum(source)]


@pytest.mark.skipif(not HAS_BFLOAT16_PAIRS, reason="only then is the left operand packed once")
def test_a_wide_bfloat16_gradient_sums_its_left_operand():
    left = draw_matrix(1100, 101)
    right = draw_matrix(1100, 2048)
    sums = np.zeros((101, 2048), np.int64)
    blocks = np.array([0, 512, 1024, 1100])
    call = partial(
        accumulate_product, sums, left, right, blocks, 2.0**60, precision=Precision.BFLOAT16
    )
    assert run_with_checksums(call, [left, right]) == [compute_view_checksum(left), None]


@pytest.mark.parametrize("column_count", [1, 31, 33, 48])
def test_rows_may_end_inside_a_word(column_count):
    source = draw_matrix(300, column_count)
    target = np.empty(source.shape, np.uint16)
    checksums = run_with_checksums(partial(convert_matrix, target, source), [target, source])
    assert checksums == [compute_view_checksum(target), compute_view_checksum(source)]


@pytest.mark.parametrize("rows", [range(400), range(100, 400), range(300)])
def test_attention_sums_the_operands_that_have_only_its_own_rows(rows):
    """Blocks share the other rows' queries without an order, and a window skips earlier keys."""
    problem = causal.AttentionProblem(np.array([0, 30, 400]), rows, 10, 1.0, 90)
    query, gradient = (draw_matrix(400 - rows.start, 40) for _ in range(2))
    key, value = (draw_matrix(rows.stop, 20) for _ in range(2))
    statistics = [draw_matrix(len(query), 4) for _ in range(2)]
    results = [draw_matrix(len(rows), width) for width in (40, 20, 20, 40, 40)]
    arrays = query, key, value, gradient, *statistics, *results
    call = partial(causal.compute_attention_gradients, problem, np.array([0, 1]), *arrays)
    operands = [query, key, value, gradient, *results[:3]]
    with use_threads(3):
        checksums = run_with_checksums(call, operands)
    assert checksums == [
        compute_view_checksum(operand) if len(operand) == len(rows) else None
        for operand in operands
    ]


def test_overwritten_input_is_summed_before_the_write():
    left = draw_matrix(300, 50)
    right = draw_matrix(300, 50)
    expected = compute_view_checksum(left)
    sums = np.zeros(STRIPE_COUNT, np.int64)
    offers = {id(left): [Offer(sums.ctypes.data, 8, -1, True)]}
    (launch,), accepted = record_with_offers(partial(add_matrices, left[:], left, right), offers)
    launch()
    assert accepted == {(id(left), True)}
    assert -sums.sum() == expected


def test_only_the_last_kernel_that_accesses_an_operand_sums_it():
    source, first, second = (draw_matrix(300, 50) for _ in range(3))

    def call_kernels():
        copy_matrix(source, first)
        add_matrices(second[:100], source[:100], source[:100])
        copy_matrix(first, second)

    checksums = run_with_checksums(call_kernels, [source, first, second])
    assert checksums == [None, compute_view_checksum(first), compute_view_checksum(second)]


def test_claim_lapses_before_a_python_launch():
    source = draw_matrix(3, 5)
    target = draw_matrix(3, 5)

    def call_kernels():
        copy_matrix(source, target)
        submit_launch(lambda: 0)

    assert run_with_checksums(call_kernels, [source, target]) == [None, None]
