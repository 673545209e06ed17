"""Stored digests of attention, rotary embedding and the loss, on each instruction set."""

import json
import os
import platform
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.attention import compute_digests

# A change of these values needs a new ARITHMETIC_VERSION.
EXPECTED_DIGESTS = {
    "grouped": "259945c23097b4af",
    "one_group": "067fb2bd58148d11",
    "window": "f84cf467697c23d1",
    "window_of_one": "1320e89474068dce",
    "window_of_one_tile": "31f27c25935db13d",
    "smallest_heads": "4c6c14f459948e1d",
    "uneven_heads": "19122835f717b5c1",
    "large_heads": "3d2033cebffcd655",
    "dropout": "d92cdabf90e45797",
    "bfloat16": "7b9e6375da1bd04e",
    "int8": "ce57816f040ce3c4",
    "compensated": "045c43ff381cf9f6",
    "rotary": "3cc090767655f1e1",
    "loss": 1221560316928,
    "loss_gradients": "d03c38a96ddab218",
}


def test_native_results_have_the_stored_bits():
    assert compute_digests() == EXPECTED_DIGESTS


@pytest.mark.skipif(platform.machine() != "x86_64", reason="AVX2 code runs only on x86-64")
def test_avx2_results_have_the_stored_bits():
    script = "import json, tests.support.attention as a; print(json.dumps(a.compute_digests()))"
    output = subprocess.check_output(
        [sys.executable, "-c", script],
        cwd=Path(__file__).parents[3],
        env=os.environ | {"NUMBA_CPU_NAME": "haswell", "NUMBA_CPU_FEATURES": "+avx2,+fma"},
    )
    assert json.loads(output) == EXPECTED_DIGESTS
