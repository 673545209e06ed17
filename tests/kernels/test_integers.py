"""Sums and lossless packing of accumulators."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from soapstone.kernels.constants import get_max_packed_bytes
from soapstone.kernels.integers import add_integers, add_packed_integers, pack_integers

SHAPES = [(1, 1), (130, 1), (3, 63), (4, 64), (5, 200), (0, 8)]
SENTINEL = 77


def generate_integers(shape, bit_width, seed=0):
    bound = 1 << (bit_width - 1)
    return np.random.default_rng(seed).integers(-bound, bound, shape, dtype=np.int64)


def embed_matrix(matrix, padding):
    """Return a copy of `matrix` that is a view, and a view of the columns beside it."""
    storage = np.pad(matrix, ((0, 0), (0, padding)), constant_values=SENTINEL)
    return storage[:, : matrix.shape[1]], storage[:, matrix.shape[1] :]


def pack_matrix(matrix):
    capacity = get_max_packed_bytes(*matrix.shape, matrix.itemsize)
    packed = np.full(capacity + 64, SENTINEL, np.uint8)
    expected_checksum = matrix.sum(dtype=np.int64)
    byte_count, checksum = pack_integers(packed[:capacity], matrix)
    assert checksum == expected_checksum
    assert (packed[byte_count:] == SENTINEL).all()
    return packed[:byte_count]


@pytest.mark.parametrize("padding", [0, 3])
@pytest.mark.parametrize("shape", SHAPES)
def test_add_integers(shape, padding):
    first = generate_integers(shape, 62)
    second = generate_integers(shape, 62, seed=1)
    accumulator, margin = embed_matrix(first, padding)
    add_integers(accumulator, second)
    assert np.array_equal(accumulator, first + second)
    assert (margin == SENTINEL).all()


@pytest.mark.parametrize(("source_padding", "target_padding"), [(0, 0), (0, 3), (5, 0), (1, 2)])
@pytest.mark.parametrize("shape", SHAPES)
@pytest.mark.parametrize("dtype", [np.int32, np.int64])
def test_round_trip_for_every_bit_width(dtype, shape, source_padding, target_padding):
    for bit_width in range(1, np.iinfo(dtype).bits + 1):
        values = generate_integers(shape, bit_width).astype(dtype)
        initial = generate_integers(shape, 40, seed=1).astype(dtype)
        source, source_margin = embed_matrix(values, source_padding)
        target, target_margin = embed_matrix(initial, target_padding)
        add_packed_integers(target, pack_matrix(source))
        assert np.array_equal(target, initial + values)
        assert not source.any()
        assert (source_margin == SENTINEL).all() and (target_margin == SENTINEL).all()


@pytest.mark.parametrize(
    ("value", "bit_width"), [(-1, 1), (1, 2), (-128, 8), (128, 9), (2**63 - 1, 64), (-(2**63), 64)]
)
def test_block_takes_the_width_of_its_largest_value(value, bit_width):
    for index in range(64):
        source, target = np.zeros((2, 1, 64), np.int64)
        source[0, index] = value
        packed = pack_matrix(source)
        assert len(packed) == 1 + 8 * bit_width
        add_packed_integers(target, packed)
        assert target[0].tolist() == [value * (column == index) for column in range(64)]


def test_zero_blocks_are_nearly_free():
    values = np.zeros((1000, 128), np.int64)
    assert len(pack_matrix(values)) == -(-2000 // 192)
    values[[0, 96, 97, 500, 999]] = generate_integers((5, 128), 24)
    packed = pack_matrix(values.copy())
    target = np.zeros_like(values)
    assert len(packed) <= 10 * (1 + 8 * 24) + 13
    add_packed_integers(target, packed)
    assert np.array_equal(target, values)


def test_truncated_or_extended_input_is_refused():
    values = generate_integers((3, 100), 20)
    values[1:2] = 0
    packed = pack_matrix(values)
    for data in [*(packed[:size] for size in range(len(packed))), np.append(packed, np.uint8(64))]:
        with pytest.raises(ValueError, match=f"{len(data)} packed bytes"):
            add_packed_integers(values, data)
    with pytest.raises(ValueError, match="packed bytes"):
        add_packed_integers(values, np.uint8([64 + 5]))


def test_an_int32_accumulator_refuses_wider_values():
    with pytest.raises(ValueError, match="packed bytes"):
        add_packed_integers(np.zeros((1, 64), np.int32), pack_matrix(np.full((1, 64), 1 << 31)))


def test_corrupt_input_never_writes_outside_the_accumulator():
    generator = np.random.default_rng(0)
    storage = np.zeros((7, 110), np.int64)
    refusal_count = 0
    for _ in range(500):
        data = generator.integers(0, 67, generator.integers(1, 3000), dtype=np.uint8)
        try:
            add_packed_integers(storage[1:-1, 5:-5], data)
        except ValueError:
            refusal_count += 1
    storage[1:-1, 5:-5] = 0
    assert refusal_count > 490
    assert not storage.any()


def test_small_buffer_is_refused_before_the_accumulator_changes():
    values = np.ones((2, 64), np.int64)
    with pytest.raises(ValueError, match="packed has 1025 bytes"):
        pack_integers(np.empty(1025, np.uint8), values)
    assert values.all()


def test_threads_pack_concurrently():
    def is_round_trip_exact(seed):
        values = generate_integers((500, 70), 30, seed)
        target, _ = embed_matrix(np.zeros_like(values), 1)
        add_packed_integers(target, pack_matrix(embed_matrix(values, 1)[0]))
        return np.array_equal(target, values)

    assert is_round_trip_exact(0)
    with ThreadPoolExecutor(4) as executor:
        assert all(executor.map(is_round_trip_exact, range(64)))
