"""The known-answer test, and the independence of the bits from the CPU target."""

import platform

import pytest

from soapstone.kernels import self_test
from soapstone.kernels.matmul import products as matmul
from soapstone.kernels.threadpool import pool
from tests.support.kernel_processes import AVX2_ENVIRONMENT, run_python


@pytest.mark.parametrize("thread_count", [1, 3])
def test_kernels_give_the_known_answers(thread_count):
    pool.start_threads(thread_count)
    try:
        self_test.verify_kernels()
    finally:
        pool.start_threads(1)


def test_wrong_result_names_the_kernel(monkeypatch):
    monkeypatch.setattr(matmul, "accumulate_product", lambda *arguments, **options: False)
    with pytest.raises(self_test.KernelMismatchError, match="kernel 'matmul' gave"):
        self_test.verify_kernels()


@pytest.mark.skipif(platform.machine() != "x86_64", reason="AVX2 needs an x86-64 CPU")
def test_avx2_kernels_give_the_known_answers():
    output = run_python(
        "from soapstone.kernels import self_test\n"
        "from soapstone.kernels.jit import loading\n"
        "from soapstone.kernels.simd import tile\n"
        "loading.load_kernels()\n"
        "self_test.verify_kernels()\n"
        "print(tile.TILE_COLUMNS, tile.HAS_BFLOAT16_PAIRS)",
        AVX2_ENVIRONMENT,
    )
    assert output == "16 False\n"
