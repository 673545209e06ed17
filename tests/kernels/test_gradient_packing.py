"""Packed mean gradients keep every bit, and their size follows the multiples' width."""

import io

import numpy as np
import pytest

from soapstone.failpoints import set_failpoint
from soapstone.kernels import gradient_packing as packing
from soapstone.spec.errors import CorruptionError
from soapstone.storage.packed_gradient import count_link_bytes, decode_link, encode_link


def pack_values(values):
    buffer = np.empty(packing.get_max_gradient_bytes(len(values)), np.uint8)
    packed = buffer[: packing.pack_gradient(buffer, values)]
    assert len(packed) == packing.count_gradient_bytes(values)
    assert packing.is_packed_gradient(values, packed)
    result = np.full(len(values) + 1, 7.0, np.float32)
    packing.unpack_gradient(result[:-1], packed)
    assert result.tobytes() == values.tobytes() + np.float32(7).tobytes()
    return packed


def generate_multiples(size, bit_width, unit=2.0**-30):
    bound = 1 << (bit_width - 1)
    return (np.random.default_rng(0).integers(1 - bound, bound, size) * unit).astype(np.float32)


@pytest.mark.parametrize("unit", [2.0**-126, 2.0**-30, 2.0**90])
@pytest.mark.parametrize("size", [1, 63, 64, 1000])
def test_size_follows_the_width_of_the_multiples(size, unit):
    for bit_width in range(1, 38):
        packed = pack_values(generate_multiples(size, bit_width, unit))
        assert len(packed) <= -(-size // 64) * (2 + 8 * min(bit_width, 32))


@pytest.mark.parametrize(
    "value", [-0.0, np.nan, -np.inf, 1e-45, 1.1754945e-38, 3e38, 2.0**127, 0.1]
)
def test_any_value_keeps_its_bits(value):
    for values in (np.zeros(130, np.float32), generate_multiples(130, 9)):
        values[70] = value
        pack_values(values)


def test_zeros_are_nearly_free():
    values = np.zeros(64 * 600, np.float32)
    assert len(pack_values(values)) == 2 * 3
    values[64 * 255] = 1.0
    assert len(pack_values(values)) == 2 + (2 + 8 * 2) + 2 * 2


def test_truncated_or_extended_bytes_are_rejected():
    values = generate_multiples(300, 9)
    values[64:256] = 0
    packed = pack_values(values)
    extended = np.append(packed, np.uint8([0, 1]))
    for data in [*(packed[:size] for size in range(len(packed))), extended]:
        with pytest.raises(ValueError, match=f"{len(data)} packed bytes"):
            packing.unpack_gradient(values, data)


def decode_bytes(size, data):
    stream = io.BytesIO(data + b"next link")
    result = b"".join(map(bytes, decode_link(size, len(data), stream.readinto)))
    assert stream.read() == b"next link"
    return result


def test_a_corrupt_link_is_consumed_exactly_and_gives_other_values():
    values = generate_multiples(300_001, 10)
    data = b"".join(encode_link(values, count_link_bytes(values)))
    assert decode_bytes(len(values), data) == values.tobytes()
    for offset in (0, 3, 4, 5, 6, len(data) // 2):
        corrupt = bytearray(data)
        corrupt[offset] ^= 0x10
        assert decode_bytes(len(values), bytes(corrupt)) != values.tobytes()


@pytest.mark.parametrize("size_change", [-8, 8])
def test_a_gradient_that_changed_since_it_was_measured_is_not_stored(size_change):
    values = generate_multiples(1000, 10)
    with pytest.raises(CorruptionError, match="while it was stored"):
        list(encode_link(values, count_link_bytes(values) + size_change))


def test_a_flip_before_a_packed_piece_is_hashed_is_detected():
    values = generate_multiples(1000, 10)
    set_failpoint("gradient.logging", lambda arrays: np.bitwise_xor.at(arrays[0], 9, 1))
    with pytest.raises(CorruptionError, match="packed mean gradient"):
        list(encode_link(values, count_link_bytes(values)))
