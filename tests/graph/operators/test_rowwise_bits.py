"""Stored digests of the rowwise and optimizer kernels, on this CPU and compiled for AVX2."""

import json
import os
import platform
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import xxhash

from soapstone.kernels.constants import get_max_packed_bytes
from soapstone.kernels.integers import add_packed_integers, pack_integers
from soapstone.kernels.rowwise.adamw import Coefficients, Conversion, apply_adamw, convert_sums
from soapstone.kernels.rowwise.normal import fill_normal
from tests.support.rowwise import CASE_NAMES, build_case, generate_matrix, run_case

# A change of these digests requires a new ARITHMETIC_VERSION.
EXPECTED_DIGESTS = {
    "add": "f995d7feb993bcb0",
    "bias": "6873d57cfc65388f",
    "rms_norm": "ba56ef2a64b7b545",
    "layer_norm": "69d91c03c11e9f56",
    "dropout": "005eda29fa2b9192",
    "inputs": "b75231a867f35977",
    "positions": "36e0bf48c84992f3",
    "silu": "4d2160d3895b6cfb",
    "gelu": "e6f446fc675eb532",
    "gelu_tanh": "ae10d7bc6c598152",
    "relu": "74242d60f1ecdeae",
    "gated_silu": "12c392566c2393bc",
    "gated_gelu": "036c97ee61ab3065",
    "gated_gelu_tanh": "15519ecd2c83d641",
    "gated_relu": "83a71b259e686521",
    "optimizer": "e90892f405055c1d",
}


def run_optimizer():
    shape = (70, 131)
    weights, first_moment, second_moment, gradient = np.zeros((4, *shape), np.float32)
    fill_normal(weights, -5, 3, 0.5, 0.02)
    integers = (generate_matrix(0, shape) * 2.0 ** np.arange(-9, 61)[:, None]).astype(np.int64) + 1
    packed = np.zeros(get_max_packed_bytes(*shape), np.uint8)
    add_packed_integers(integers, packed[: pack_integers(packed, integers).byte_count])
    (square_sums,) = convert_sums([Conversion(gradient.ravel(), integers.ravel(), 1e-20)])
    arrays = [array.ravel() for array in (weights, first_moment, second_moment, gradient)]
    for _ in range(2):
        apply_adamw(*arrays, Coefficients(0.7, 0.9, 0.1, 0.95, 0.05, 0.999, 0.01, 3.0, 1e-8))
    return [array.tobytes() for array in (*arrays, packed, np.array(square_sums))]


def run_operator(name):
    case = build_case(name)
    for array in case.values.values():
        array[::4] *= np.float32(30.0)
        array[1::9, ::2] *= np.float32(2.0**-64)
    result = run_case(case, 1, (3,) * len(case.operator.dimensions))
    assert not result.overflow
    return result.get_bytes()


def compute_digests():
    results = {name: run_operator(name) for name in CASE_NAMES} | {"optimizer": run_optimizer()}
    return {name: xxhash.xxh3_64_hexdigest(b"".join(parts)) for name, parts in results.items()}


def test_bits_equal_the_stored_digests():
    assert compute_digests() == EXPECTED_DIGESTS


@pytest.mark.skipif(platform.machine() != "x86_64", reason="AVX2 is an x86 extension")
def test_avx2_gives_the_same_bits():
    target = {"NUMBA_CPU_NAME": "haswell", "NUMBA_CPU_FEATURES": "+avx2,+fma"}
    program = f"import json, {__name__} as module; print(json.dumps(module.compute_digests()))"
    output = subprocess.check_output(
        [sys.executable, "-c", program], env=os.environ | target, cwd=Path(__file__).parents[3]
    )
    assert json.loads(output) == EXPECTED_DIGESTS
