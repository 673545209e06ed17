"""Stores a block of 64 codes, in four uint32 vectors, in 8 bytes for each bit of their width.

A plane of 64 bytes holds each whole byte of the width, and then a plane of 8 bytes each remaining
bit, least significant first. Entry 4 * lane + vector of a plane belongs to that lane of that
vector, so no code changes its lane.
"""

from typing import Any

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.constants import PACKED_BLOCK_SIZE
from soapstone.kernels.jit.compiler import inline_function
from soapstone.kernels.simd.byte_masks import pack_byte_signs, unpack_byte_mask

PREFETCH_BYTES = 4096
"""Mispredicted widths keep the hardware from running ahead, so packers prefetch this far."""


@inline_function
def encode_zigzag(integers: Any) -> Any:
    """Return the uint32 codes 0, 1, 2, 3, ... of the int32 lanes 0, -1, 1, -2, ..."""
    return simd.bitcast(np.uint32, (integers << 1) ^ (integers >> 31))


@inline_function
def decode_zigzag(codes: Any) -> Any:
    """Return the two's complement bits of the integers with the uint32 or uint64 `codes`."""
    return (codes >> 1) ^ -(codes & 1)


@inline_function
def _gather_bytes(codes: Any, shift: int) -> Any:
    low_half = (codes[0] >> shift) & 0xFF | ((codes[1] >> shift) & 0xFF) << 8
    return low_half | ((codes[2] >> shift) & 0xFF) << 16 | (codes[3] >> shift) << 24


@inline_function
def write_planes(address: int, codes: Any, bit_width: int) -> None:
    """Store `codes`, which have at most `bit_width` bits."""
    whole_bits = bit_width & -8
    for bit in range(0, whole_bits, 8):
        simd.store(address + 8 * bit, _gather_bytes(codes, bit))
    top_bytes = _gather_bytes(codes, whole_bits & 31)
    for bit in range(bit_width & 7):
        simd.store(address + 8 * (whole_bits + bit), pack_byte_signs(top_bytes << (7 - bit)))


@inline_function
def _append_bytes(codes: Any, plane: Any) -> Any:
    return (
        codes[0] << 8 | plane & 0xFF,
        codes[1] << 8 | (plane >> 8) & 0xFF,
        codes[2] << 8 | (plane >> 16) & 0xFF,
        codes[3] << 8 | plane >> 24,
    )


@inline_function
def read_planes(address: int, bit_width: int) -> Any:
    """Return the codes that `write_planes` stored."""
    whole_bits = bit_width & -8
    zeros = simd.broadcast(np.uint32, 0)
    top_bytes = zeros
    for bit in range(bit_width & 7):
        bits = simd.load_scalar(np.uint64, address + 8 * (whole_bits + bit))
        top_bytes |= unpack_byte_mask(bits) << bit
    codes = _append_bytes((zeros, zeros, zeros, zeros), top_bytes)
    for plane in range((bit_width >> 3) - 1, -1, -1):
        codes = _append_bytes(codes, simd.load(np.uint32, address + PACKED_BLOCK_SIZE * plane))
    return codes
