"""Open bugs of the int8 arithmetic."""

import pytest

from soapstone.spec.precision import Precision
from tests.support.engines import run_reference
from tests.support.jobs import build_tiny_job
from tests.support.large_gradients import LARGE_CONFIG


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the norm is 10^8 times as large")
def test_a_one_hot_softmax_has_the_gradient_norm_of_bfloat16(tmp_path):
    int8_norm, bfloat16_norm = (
        run_reference(job)[0][0].gradient_norm
        for precision in (Precision.INT8, Precision.BFLOAT16)
        for job in [build_tiny_job(tmp_path, config=LARGE_CONFIG, precision=precision, last_step=1)]
    )
    assert int8_norm < 10 * bfloat16_norm
