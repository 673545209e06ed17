"""A counter-based random generator: every value is a function of a key and a counter.

A 64-bit key identifies a stream of 2 ** 32 values. Keys form a hierarchy, such as seed and
operator name, then epoch, sample and position. Keys are signed, so that Numba types them as int64.
"""

import functools
import math
from typing import Any

import numpy as np
import xxhash

from soapstone.kernels.jit.compiler import inline_function

# The increment and multipliers of SplitMix64, and the multipliers of MurmurHash3's finalizer.
_KEY_INCREMENT = np.uint64(0x9E3779B97F4A7C15)
_KEY_MULTIPLIERS = np.uint64(0xBF58476D1CE4E5B9), np.uint64(0x94D049BB133111EB)
_LANE_MULTIPLIERS = 0x85EBCA6B, 0xC2B2AE35


@functools.lru_cache(maxsize=4096)
def derive_stream_key(seed: int, name: str) -> int:
    """Return the root key of the parameter or operator `name`. Called from Python."""
    return int.from_bytes(xxhash.xxh3_64_digest(f"{seed}/{name}".encode()), "big", signed=True)


def get_drop_threshold(probability: float) -> int:
    """Return the value that `generate_bits` is below with `probability`. Called from Python."""
    return math.floor(probability * 2**32)


@inline_function
def derive_key(key: int, index: int) -> Any:
    """Return the key of child `index` of `key`."""
    state = np.uint64(key) + (np.uint64(index) + np.uint64(1)) * _KEY_INCREMENT
    state = (state ^ (state >> np.uint64(30))) * _KEY_MULTIPLIERS[0]
    state = (state ^ (state >> np.uint64(27))) * _KEY_MULTIPLIERS[1]
    return np.int64(state ^ (state >> np.uint64(31)))


@inline_function
def _mix_lanes(state: Any) -> Any:
    state = (state ^ (state >> 16)) * _LANE_MULTIPLIERS[0]
    state = (state ^ (state >> 13)) * _LANE_MULTIPLIERS[1]
    return state ^ (state >> 16)


@inline_function
def generate_lane_bits(low_keys: Any, high_keys: Any, counters: Any) -> Any:
    """Return `generate_bits` for keys in 32-bit halves, each a uint32 vector or a scalar.

    `counters` may be a scalar if `low_keys` is a vector.
    """
    return _mix_lanes(_mix_lanes(counters + low_keys) ^ high_keys)


@inline_function
def generate_bits(key: int, counters: Any) -> Any:
    """Return a vector of uniform uint32 values for the uint32 vector `counters`."""
    return generate_lane_bits(key, key >> 32, counters)
