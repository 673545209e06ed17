"""The lossless packing of float32 and bfloat16 values."""

import numpy as np
import pytest

from soapstone.kernels.floats import pack_floats, unpack_floats

GUARD_BYTES = 512


def narrow_values(values, item_bytes):
    bits = values.astype(np.float32).view(np.uint32)
    return bits if item_bytes == 4 else (bits >> 16).astype(np.uint16)


def allocate_guarded(byte_count):
    """Return a buffer, and a function that asserts that the memory around it is unchanged."""
    memory = np.full(byte_count + 2 * GUARD_BYTES, 0xA5, np.uint8)

    def assert_guards():
        assert {*memory[:GUARD_BYTES], *memory[-GUARD_BYTES:]} == {0xA5}

    return memory[GUARD_BYTES:-GUARD_BYTES].data, assert_guards


def measure_round_trip(items):
    """Return the packed size of `items`, after unpacking them in place."""
    buffer, assert_guards = allocate_guarded(items.nbytes)
    byte_count = pack_floats(buffer, items.view(np.uint8).data, items.itemsize)
    buffer[len(buffer) - byte_count :] = bytes(buffer[:byte_count])
    unpack_floats(buffer, byte_count, items.itemsize)
    assert bytes(buffer) == items.tobytes()
    assert_guards()
    return byte_count


def create_mixed_items(generator, item_bytes):
    """Return runs of values that pack well, badly or not at all, with any exponents."""
    runs = []
    for _ in range(generator.integers(12)):
        count = generator.choice([1, 63, 64, 128, 200])
        normal = narrow_values(generator.standard_normal(count), 4)
        random = generator.integers(2**32, size=count, dtype=np.uint32)
        choices = [
            normal + (random[0] & 0x7F800000),
            normal & 0xFFFF0000,
            normal * (random & 1),
            random,
            random & 0x80000000,
            random | 0x7F800000,
            np.full(count, random[0]),
        ]
        runs.append(choices[generator.integers(len(choices))])
    bits = np.concatenate([np.zeros(0, np.uint32), *runs])
    return narrow_values(bits.view(np.float32), 2) if item_bytes == 2 else bits


@pytest.mark.parametrize("item_bytes", [2, 4])
def test_any_bits_unpack_in_place(item_bytes):
    generator = np.random.default_rng(0)
    for _ in range(1500):
        measure_round_trip(create_mixed_items(generator, item_bytes))


@pytest.mark.parametrize("item_bytes", [2, 4])
@pytest.mark.parametrize("scale", [1e-9, 0.3, 1.0, 700.0])
def test_normal_values_with_outliers_save_over_four_bits(item_bytes, scale):
    values = scale * np.random.default_rng(0).standard_normal(1 << 16)
    values[::1024] *= 1000
    saved_bytes = item_bytes * len(values) - measure_round_trip(narrow_values(values, item_bytes))
    assert 8 * saved_bytes / len(values) > 4.4


def test_float32_values_that_are_bfloat16_take_under_twelve_bits():
    items = narrow_values(np.random.default_rng(0).standard_normal(1 << 16), 4) & 0xFFFF0000
    assert 8 * measure_round_trip(items) / len(items) < 12


@pytest.mark.parametrize("item_bytes", [2, 4])
def test_constant_blocks_take_one_value(item_bytes):
    items = narrow_values(np.full(64 * 100, -0.0), item_bytes)
    assert measure_round_trip(items) == 100 * (1 + item_bytes)


@pytest.mark.parametrize("item_bytes", [2, 4])
def test_malformed_bytes_write_nothing_outside_the_values(item_bytes):
    generator = np.random.default_rng(0)
    error_count = 0
    for _ in range(500):
        buffer, assert_guards = allocate_guarded(generator.integers(1, 3000))
        buffer[:] = generator.choice(np.uint8([0, 1, 120, 254, 255]), len(buffer)).data
        try:
            unpack_floats(buffer, int(generator.integers(len(buffer) + 2)), item_bytes)
        except ValueError:
            error_count += 1
        assert_guards()
    assert error_count > 450
