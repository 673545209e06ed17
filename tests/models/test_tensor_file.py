"""The conversion of exported weights to bfloat16, against ml_dtypes."""

import ml_dtypes
import numpy as np

from soapstone.models.tensor_file import encode_values


def test_bfloat16_rounds_ties_to_even_and_keeps_infinities_and_nans():
    high_bits = np.arange(1 << 16, dtype=np.uint32)[:, None] << 16
    low_bits = np.array([0, 1, 0x7FFF, 0x8000, 0x8001, 0xFFFF], np.uint32)
    values = (high_bits | low_bits).ravel().view(np.float32)
    actual = encode_values(values, "BF16")
    is_nan = np.isnan(values)
    expected = values[~is_nan].astype(ml_dtypes.bfloat16).view(np.uint16)
    assert np.array_equal(actual[~is_nan], expected)
    assert np.isnan(actual[is_nan].view(ml_dtypes.bfloat16)).all()
