"""The orthogonal transform that spreads a block's outliers over all of its terms.

For L terms, let h be the largest power of two that divides L. Term i is multiplied by `SIGNS[i]`.
Each run of h terms gets a Hadamard transform: butterflies at distances 1, 2, ..., h / 2. If there
are m > 1 runs, each term then becomes `fma(sum, -2 / m, term)`, where the sum takes that term of
all runs in order. This multiplies dot products by h, which the right operand's scale undoes.

The functions here work in place on consecutive float32 vectors.
"""

import hashlib
from typing import Any

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.jit.compiler import inline_function, unspecialized_function

_SIGN_BITS = np.unpackbits(np.frombuffer(hashlib.sha512(b"rotation").digest(), np.uint8))
SIGNS = np.where(_SIGN_BITS, np.float32(-1), np.float32(1))


@inline_function
def get_hadamard_size(length: int) -> int:
    """Return h for a padded `length`."""
    return length & -length


@inline_function
def _transform_four(first: Any, second: Any, third: Any, fourth: Any) -> Any:
    low_sum = first + second
    low_difference = first - second
    high_sum = third + fourth
    high_difference = third - fourth
    return (
        low_sum + high_sum,
        low_difference + high_difference,
        low_sum - high_sum,
        low_difference - high_difference,
    )


@inline_function
def _store_four(address: int, stride: int, vectors: Any) -> None:
    simd.store(address, vectors[0])
    simd.store(address + stride, vectors[1])
    simd.store(address + 2 * stride, vectors[2])
    simd.store(address + 3 * stride, vectors[3])


@inline_function
def _transform_signed_four(buffer: int, term: int) -> Any:
    address = buffer + 64 * term
    return _transform_four(
        simd.load(np.float32, address) * SIGNS[np.uint64(term)],
        simd.load(np.float32, address + 64) * SIGNS[np.uint64(term + 1)],
        simd.load(np.float32, address + 128) * SIGNS[np.uint64(term + 2)],
        simd.load(np.float32, address + 192) * SIGNS[np.uint64(term + 3)],
    )


@unspecialized_function
def start_column_rotation(buffer: int, length: int) -> None:
    """Apply the signs and the distances up to 8 to `length` vectors, which have one term each.

    Sums over tokens get only this part of the rotation, so their h is 16.
    """
    for term in range(0, length, 16):
        a = _transform_signed_four(buffer, term)
        b = _transform_signed_four(buffer, term + 4)
        c = _transform_signed_four(buffer, term + 8)
        d = _transform_signed_four(buffer, term + 12)
        address = buffer + 64 * term
        _store_four(address, 256, _transform_four(a[0], b[0], c[0], d[0]))
        _store_four(address + 64, 256, _transform_four(a[1], b[1], c[1], d[1]))
        _store_four(address + 128, 256, _transform_four(a[2], b[2], c[2], d[2]))
        _store_four(address + 192, 256, _transform_four(a[3], b[3], c[3], d[3]))


@unspecialized_function
def finish_rotation(buffer: int, vector_count: int, vector_distance: int) -> None:
    """Apply the butterflies from the distance `vector_distance` on, and mix the runs."""
    run_bytes = 64 * get_hadamard_size(vector_count)
    stop = buffer + 64 * vector_count
    stride = 64 * vector_distance
    while 4 * stride <= run_bytes:
        for offset in range(0, 16 * vector_count, 64):
            address = buffer + offset + 3 * (offset & -stride)
            vectors = _transform_four(
                simd.load(np.float32, address),
                simd.load(np.float32, address + stride),
                simd.load(np.float32, address + 2 * stride),
                simd.load(np.float32, address + 3 * stride),
            )
            _store_four(address, stride, vectors)
        stride *= 4
    if stride < run_bytes:
        for offset in range(0, 32 * vector_count, 64):
            address = buffer + offset + (offset & -stride)
            low = simd.load(np.float32, address)
            high = simd.load(np.float32, address + stride)
            simd.store(address, low + high)
            simd.store(address + stride, low - high)
    if buffer + run_bytes < stop:
        factor = np.float32(-2 * run_bytes) / np.float32(stop - buffer)
        for first in range(buffer, buffer + run_bytes, 64):
            _reflect_terms(first, stop, run_bytes, factor)


@inline_function
def _reflect_terms(first: int, stop: int, stride: int, factor: np.float32) -> None:
    total = simd.load(np.float32, first)
    address = first + stride
    while address < stop:
        total += simd.load(np.float32, address)
        address += stride
    address = first
    while address < stop:
        simd.store(address, simd.fma(total, factor, simd.load(np.float32, address)))
        address += stride
