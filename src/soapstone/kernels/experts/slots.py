"""The rows that experts read and write, and how a kernel finds those of one expert.

A row of `routes` has a token's `top_k` experts in increasing order, then their weights. A matrix of
*slots* has a row for each token, with one slot for each of its experts that the shard holds. A slot
has float32 or bfloat16 values, padded with zeros to `SLOT_ALIGNMENT`. No size or address depends on
the routing of other tokens, and no content of `routes` causes an access outside the matrices.
"""

from typing import Annotated, Any, NamedTuple

import numpy as np
from numba import types
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT, SLOT_ALIGNMENT
from soapstone.kernels.jit.compiler import Float32Matrix, inline_function, unspecialized_function
from soapstone.kernels.rowwise.elements import load_elements
from soapstone.kernels.rowwise.rows import load_columns
from soapstone.kernels.simd.streaming import narrow_vectors, stream_vector

ENTRY_BYTES = 16
"""An entry of a row list: the token and the slot, as int64."""

RouteFields = Annotated[tuple[int, ...], types.UniTuple(types.int64, 6)]
RowFields = Annotated[tuple[int, ...], types.UniTuple(types.int64, 4)]
"""Kernel parameters for `Routes` and `Rows`. The arrays must outlive the launch."""


class ExpertShard(NamedTuple):
    """The `experts` of one shard, and the `routes` of its tokens."""

    routes: Float32Matrix
    experts: range

    @property
    def slot_count(self) -> int:
        """The most experts of the shard that one token can have."""
        return min(self.routes.shape[1] // 2, len(self.experts))

    def describe_routes(self) -> RouteFields:
        """Return the fields of its `Routes`."""
        routes = self.routes
        sizes = len(routes), routes.shape[1] // 2, self.experts.start, self.slot_count
        return routes.ctypes.data, routes.strides[0], *sizes

    def describe_slots(self, slots: Float32Matrix, *, is_narrow: bool) -> RowFields:
        """Return the fields of the `Rows` of `slots`."""
        slot_bytes = 4 * slots.shape[1] // self.slot_count
        return slots.ctypes.data, slots.strides[0], slot_bytes, int(is_narrow)


def describe_hidden(matrix: NDArray[Any]) -> RowFields:
    """Return the fields of the `Rows` of a float32 or bfloat16 matrix with a row for each token."""
    return matrix.ctypes.data, matrix.strides[0], 0, int(matrix.itemsize == 2)


class Routes(NamedTuple):
    """The routes of `token_count` tokens, as kernels see them."""

    address: int
    stride: int
    token_count: int
    top_k: int
    first_expert: int
    slot_count: int


class Rows(NamedTuple):
    """A matrix of slots, or with `slot_bytes` = 0 one row that all experts of a token share."""

    address: int
    stride: int
    slot_bytes: int
    is_narrow: int


@inline_function
def get_entry_address(rows: Rows, entries: int, index: int) -> int:
    """Return the address in `rows` of entry `index` of the row list `entries`."""
    token = simd.load_scalar(np.int64, entries + ENTRY_BYTES * index)
    slot = simd.load_scalar(np.int64, entries + ENTRY_BYTES * index + 8)
    return rows.address + token * rows.stride + slot * rows.slot_bytes


@inline_function
def count_experts_below(route: int, top_k: int, expert: int) -> int:
    """Return how many experts of the route at the address `route` precede `expert`."""
    count = 0
    for index in range(0, top_k, LANE_COUNT):
        is_below = load_columns(route, index, top_k) < expert
        is_below &= simd.get_lane_indices(np.int32) < top_k - index
        count += simd.sum_lanes(simd.select(is_below, simd.broadcast(np.int32, 1), 0))
    return count


@unspecialized_function
def list_rows(
    entries: int, routes: Routes, expert: int, first_token: int, max_count: int
) -> tuple[int, int]:
    """List up to `max_count` rows of `expert`; return their count, and the next token to scan."""
    count = 0
    for token in range(first_token, routes.token_count):
        if count == max_count:
            return count, token
        route = routes.address + token * routes.stride
        is_routed = False
        for index in range(0, routes.top_k, LANE_COUNT):
            is_equal = load_columns(route, index, routes.top_k) == expert
            is_valid = simd.get_lane_indices(np.int32) < routes.top_k - index
            is_routed |= simd.any_lane(is_equal & is_valid)
        if is_routed:
            slot = count_experts_below(route, routes.top_k, expert)
            slot -= count_experts_below(route, routes.top_k, routes.first_expert)
            simd.store(entries + ENTRY_BYTES * count, token)
            simd.store(entries + ENTRY_BYTES * count + 8, min(slot, routes.slot_count - 1))
            count += 1
    return count, routes.token_count


@inline_function
def load_values(address: int, column: int, column_stop: int, is_narrow: bool) -> Any:
    """Like `load_columns`, for a row that is bfloat16 if `is_narrow`."""
    if column >= column_stop:
        return simd.broadcast(np.float32, 0.0)
    return load_elements((address, 2 if is_narrow else 4), column, column_stop)


@inline_function
def _stream_values(target: int, column: int, low: Any, high: Any, is_narrow: bool) -> None:
    if is_narrow:
        stream_vector(target + 2 * column, narrow_vectors(low, high))
    else:
        stream_vector(target + 4 * column, low)
        stream_vector(target + 4 * column + 64, high)


@inline_function
def write_slot(target: int, source: int, width: int, is_narrow: bool) -> None:
    """Copy `width` values from scratch memory to a slot. `fence_stores` must follow."""
    column = 0
    while column < width:
        low = simd.load(np.float32, source + 4 * column)
        high = simd.load(np.float32, source + 4 * column + 64)
        if column + SLOT_ALIGNMENT > width:
            lanes = simd.get_lane_indices(np.int32) + column
            low = simd.select(lanes < width, low, 0.0)
            high = simd.select(lanes + LANE_COUNT < width, high, 0.0)
        _stream_values(target, column, low, high, is_narrow)
        column += SLOT_ALIGNMENT


@inline_function
def clear_slots(start: int, stop: int) -> None:
    """Write zeros to the slots from the address `start` to `stop`. `fence_stores` must follow."""
    for address in range(start, stop, 64):
        stream_vector(address, simd.broadcast(np.float32, 0.0))
