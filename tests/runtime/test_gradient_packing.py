"""The gradients of experts as factors and residuals, and the cache of packed weights."""

import platform

import numpy as np
import pytest
import xxhash

from soapstone.kernels.constants import get_max_gradient_bytes
from soapstone.kernels.low_rank import add_prediction
from soapstone.runtime.delta_cache import DeltaCache
from soapstone.runtime.gradient_packing import Payload, pack_piece
from soapstone.spec.errors import CorruptionError
from tests.support.kernel_processes import AVX2_ENVIRONMENT, run_python

SENTINEL = 77


def build_gradient(token_count, shape, scale=5e4):
    """Return the sum of the rounded products of four token blocks."""
    generator = np.random.default_rng(token_count)
    left, right = (generator.standard_normal((token_count, size), np.float32) for size in shape)
    products = (scale * left[block::4].T @ right[block::4] for block in range(4))
    return sum(np.rint(product).astype(np.int64) for product in products)


def pack_gradient(piece, expert_rows, clears=False):
    capacity = get_max_gradient_bytes(piece.size, 8)
    packed = np.full(capacity + 64, SENTINEL, np.uint8)
    checksum = int(piece.sum())
    packing = pack_piece(packed[:capacity], piece, expert_rows, clears)
    assert (packing.checksum - checksum) % 2**64 == 0 and (packed[capacity:] == SENTINEL).all()
    return Payload(packed[: packing.byte_count], True, expert_rows)


@pytest.mark.parametrize("clears", [False, True])
@pytest.mark.parametrize("shape", [(128, 256), (131, 288), (150, 250), (1100, 32)])
def test_every_integer_is_restored(shape, clears):
    """The last experts have a low rank only in their first rows, or only before they overflow."""
    bands = [build_gradient(count, shape) for count in (0, 1, 9, 25, 300, 3, 4)]
    extremes = np.random.default_rng(0).integers(-(2**63), 2**63, shape)
    bands[-2][64:] = extremes[64:]
    bands[-1][-1, -1] = -(2**63)
    expected = np.concatenate([*bands, build_gradient(2, shape, 1e12), extremes, bands[1][:7]])
    source, target = (np.pad(values, 1, constant_values=SENTINEL) for values in (expected,) * 2)
    pack_gradient(source[1:-1, 1:-1], shape[0], clears).add_to(target[1:-1, 1:-1])
    assert (target == np.pad(2 * expected, 1, constant_values=SENTINEL)).all()
    assert (source == np.pad(expected * (not clears), 1, constant_values=SENTINEL)).all()


@pytest.mark.parametrize(("token_count", "max_bits"), [(1, 2.5), (16, 6), (64, 12), (500, 24)])
def test_size_follows_the_token_count(token_count, max_bits):
    piece = build_gradient(token_count, (256, 1024))
    assert 8 * len(pack_gradient(piece, 512).data) / piece.size < max_bits


def test_any_flip_in_the_header_or_the_factors_is_refused():
    piece = build_gradient(1, (128, 256))
    payload = pack_gradient(piece, 128)
    factor_bytes = int(payload.data[10:14].view(np.uint32)[0])
    assert factor_bytes > 384
    for index in range(18 + factor_bytes):
        payload.data[index] ^= 1
        with pytest.raises(CorruptionError, match="a packed gradient changed"):
            payload.add_to(piece)
        payload.data[index] ^= 1


def compute_prediction_digest():
    factors = (np.arange(20 * 387).reshape(20, -1) ** 3 % 2**29 - 2**28).astype(np.int32)
    matrix = np.zeros((131, 256), np.int64)
    add_prediction(matrix, factors)
    return xxhash.xxh3_64_hexdigest(matrix.tobytes())


@pytest.mark.skipif(platform.machine() != "x86_64", reason="AVX2 is an x86 extension")
def test_avx2_predicts_the_same_bits():
    program = f"import {__name__} as module; print(module.compute_prediction_digest())"
    assert run_python(program, AVX2_ENVIRONMENT).strip() == compute_prediction_digest()


def test_the_delta_cache_returns_only_intact_entries_of_the_step():
    cache = DeltaCache(np.empty(100, np.uint8))
    buffer = np.empty(200, np.uint8)
    sizes = np.random.default_rng(0).integers(1, 110, 100)
    for newest, size in enumerate(sizes):
        cache.store_entry(1, (newest, ()), np.full(size, newest, np.uint8))
        assert cache.copy_entry(1, (newest, ()), buffer) == size * (size <= 100)
        assert not cache.copy_entry(2, (newest, ()), buffer)
        for chunk in range(newest + 1):
            byte_count = cache.copy_entry(1, (chunk, ()), buffer)
            assert byte_count in (0, sizes[chunk]) and (buffer[:byte_count] == chunk).all()
