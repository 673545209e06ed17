"""The choice between instructions with equal bits, and those bits on each instruction set."""

import platform

import pytest

from soapstone.kernels import self_test
from soapstone.kernels.jit.cache import get_cache_directory
from soapstone.kernels.jit.target import has_cpu_feature
from soapstone.kernels.simd import paths
from tests.support.kernel_processes import run_python

pytestmark = pytest.mark.skipif(platform.machine() != "x86_64", reason="these are x86-64 targets")

PRINT_DIGEST = """
from soapstone.kernels import self_test
print(self_test.compute_digest("matmul in int8"))
"""


@pytest.mark.parametrize(("plain_rate", "is_kept"), [(0.5, True), (1.1, True), (1.5, False)])
def test_a_dot_product_is_used_unless_plain_instructions_are_clearly_faster(
    plain_rate, is_kept, monkeypatch
):
    monkeypatch.setattr(paths, "has_cpu_feature", lambda name: True)
    monkeypatch.setattr(paths, "measure_rates", lambda *_: [1.0, plain_rate])
    assert paths.select_paths.__wrapped__() == (is_kept, is_kept)


@pytest.mark.skipif(not any(paths.select_paths()), reason="this CPU has only plain instructions")
def test_slow_dot_products_give_way_to_equal_bits_in_another_cache_directory():
    output = run_python(
        "from soapstone.kernels.jit.cache import get_cache_directory\n"
        "from soapstone.kernels.simd import paths\n"
        "paths.measure_rates = lambda *_: [1.0, 2.0]\n"
        "from soapstone.kernels.simd import bfloat16, int8\n"
        "assert not bfloat16.HAS_BFLOAT16_PAIRS and not int8.HAS_DOT_PRODUCT\n"
        "print(get_cache_directory())" + PRINT_DIGEST,
        {},
    )
    directory, digest = output.splitlines()
    assert directory != str(get_cache_directory())
    assert digest == self_test.compute_digest("matmul in int8")


@pytest.mark.parametrize("features", ["+avx,+fma", "+avx2,+fma,+avxvnni"])
def test_other_instruction_sets_give_equal_int8_bits(features):
    if not all(has_cpu_feature(feature[1:]) for feature in features.split(",")):
        pytest.skip(f"this CPU lacks one of {features}")
    output = run_python(PRINT_DIGEST, {"NUMBA_CPU_NAME": "x86-64", "NUMBA_CPU_FEATURES": features})
    assert output.strip() == self_test.compute_digest("matmul in int8")
