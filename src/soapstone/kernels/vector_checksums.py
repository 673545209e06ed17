"""The checksums of many float32 vectors in one launch, which costs as much as a small vector."""

from collections.abc import Iterable

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.bit_planes import PREFETCH_BYTES
from soapstone.kernels.checksums import get_checksum_terms
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.jit.compiler import Float32Array, Int64Array, Int64Matrix
from soapstone.kernels.rowwise.rows import load_columns
from soapstone.kernels.threadpool.pool import kernel


@kernel
def _sum_vector(item: int, scratch: int, checksums: Int64Array, extents: Int64Matrix) -> None:
    address = extents[item, 0]
    length = extents[item, 1]
    terms = simd.broadcast(np.int64, 0)
    for index in range(0, length, LANE_COUNT):
        simd.prefetch(address + 4 * index + PREFETCH_BYTES)
        terms += get_checksum_terms(load_columns(address, index, length), index, length - index)
    checksums[item] = simd.sum_lanes(terms)


def build_extents(vectors: Iterable[Float32Array]) -> Int64Matrix:
    """Return the address and length of each of the contiguous `vectors`, which must outlive it."""
    return np.array([(v.ctypes.data, len(v)) for v in vectors], np.int64).reshape(-1, 2)


def compute_vector_checksums(extents: Int64Matrix) -> Int64Array:
    """Return the checksum of each (address, length) along the last axis of `extents`."""
    checksums = np.empty(extents.shape[:-1], np.int64)
    _sum_vector.run(checksums.size, checksums.reshape(-1), extents.reshape(-1, 2))
    return checksums
