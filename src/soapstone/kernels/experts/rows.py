"""What happens to each token's slots between the products: gating, its gradient, and their sum."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.experts.slots import (
    ExpertShard,
    clear_slots,
    count_experts_below,
    load_values,
    write_slot,
)
from soapstone.kernels.jit.compiler import Float32Matrix, Int64Array, inline_function
from soapstone.kernels.rowwise.activation import FUNCTION_CODES, evaluate_function
from soapstone.kernels.rowwise.elements import (
    EncodedMatrix,
    describe_matrix,
    get_row,
    get_shape,
    store_elements,
)
from soapstone.kernels.rowwise.rows import count_row_items, get_item_rows, store_columns
from soapstone.kernels.simd.streaming import fence_stores
from soapstone.kernels.threadpool.pool import kernel

_PREFETCH_BYTES = 2048
_SEGMENT_COLUMNS = 4096
_STACK_OFFSET = 4096


@inline_function
def _locate_slots(routes: Any, token: int, first_expert: int, stop_expert: int) -> tuple[int, int]:
    """Return the column of `routes` with the token's first expert in the shard, and their count."""
    route = simd.get_row_address(routes, token)
    top_k = routes.shape[1] // 2
    first = count_experts_below(route, top_k, first_expert)
    stop = count_experts_below(route, top_k, stop_expert)
    return first, min(stop - first, stop_expert - first_expert)


@inline_function
def _get_slot(slots: Any, token: int, slot: int, slot_count: int) -> int:
    return simd.get_row_address(slots, token) + 4 * slot * (slots.shape[1] // slot_count)


@inline_function
def _clear_unused(slots: Any, token: int, used_count: int, slot_count: int) -> None:
    stop = simd.get_row_address(slots, token) + 4 * slots.shape[1]
    clear_slots(_get_slot(slots, token, used_count, slot_count), stop)


@kernel
def _gate_slots(
    item: int,
    scratch: int,
    activations: Float32Matrix,
    gate_up: Float32Matrix,
    routes: Float32Matrix,
    first_expert: int,
    stop_expert: int,
    width: int,
    code: int,
    is_narrow: bool,
) -> None:
    top_k = routes.shape[1] // 2
    slot_count = min(top_k, stop_expert - first_expert)
    element_bytes = 2 if is_narrow else 4
    for token in get_item_rows(item, activations.shape):
        first, used_count = _locate_slots(routes, token, first_expert, stop_expert)
        for slot in range(used_count):
            source = _get_slot(gate_up, token, slot, slot_count)
            weight = routes[token, top_k + first + slot]
            for column in range(0, width, LANE_COUNT):
                simd.prefetch(source + 2 * element_bytes * (width + column))
                values, _ = evaluate_function(code, load_values(source, column, width, is_narrow))
                up = load_values(source, width + column, 2 * width, is_narrow)
                simd.store(scratch + 4 * column, values * up * weight)
            write_slot(_get_slot(activations, token, slot, slot_count), scratch, width, is_narrow)
        _clear_unused(gate_up, token, used_count, slot_count)
    fence_stores()


@kernel
def _differentiate_slots(
    item: int,
    scratch: int,
    gate_up_gradient: Float32Matrix,
    route_gradient: Float32Matrix,
    activations: Float32Matrix,
    gate_up: Float32Matrix,
    routes: Float32Matrix,
    first_expert: int,
    stop_expert: int,
    width: int,
    code: int,
    is_narrow: bool,
) -> None:
    top_k = routes.shape[1] // 2
    slot_count = min(top_k, stop_expert - first_expert)
    element_bytes = 2 if is_narrow else 4
    for token in get_item_rows(item, activations.shape):
        first, used_count = _locate_slots(routes, token, first_expert, stop_expert)
        for column in range(2 * top_k):
            route_gradient[token, column] = 0.0
        for slot in range(used_count):
            source = _get_slot(gate_up, token, slot, slot_count)
            gradient = _get_slot(activations, token, slot, slot_count)
            weight = routes[token, top_k + first + slot]
            sums = simd.broadcast(np.float32, 0.0)
            for column in range(0, width, LANE_COUNT):
                simd.prefetch(source + 2 * element_bytes * (width + column))
                simd.prefetch(gradient + element_bytes * (width + column))
                gate = load_values(source, column, width, is_narrow)
                values, derivatives = evaluate_function(code, gate)
                up = load_values(source, width + column, 2 * width, is_narrow)
                terms = load_values(gradient, column, width, is_narrow)
                sums = simd.fma(terms, values * up, sums)
                terms *= weight
                store_columns(scratch, column, width, terms * up * derivatives)
                store_columns(scratch + 4 * width, column, width, terms * values)
                store_columns(scratch + 8 * width, column, width, values * up * weight)
            route_gradient[token, top_k + first + slot] = simd.sum_lanes(sums)
            target = _get_slot(gate_up_gradient, token, slot, slot_count)
            write_slot(target, scratch, 2 * width, is_narrow)
            write_slot(gradient, scratch + 8 * width, width, is_narrow)
        _clear_unused(gate_up_gradient, token, used_count, slot_count)
        _clear_unused(activations, token, used_count, slot_count)
    fence_stores()


@kernel
def _sum_slots(
    item: int,
    scratch: int,
    output: EncodedMatrix,
    slots: Float32Matrix,
    routes: Float32Matrix,
    first_expert: int,
    path_codes: Int64Array,
    is_narrow: bool,
) -> None:
    slot_count = min(routes.shape[1] // 2, len(path_codes))
    element_bytes = 2 if is_narrow else 4
    stack = scratch + _STACK_OFFSET
    for token in get_item_rows(item, get_shape(output)):
        first, used_count = _locate_slots(
            routes, token, first_expert, first_expert + len(path_codes)
        )
        for start in range(0, get_shape(output)[1], _SEGMENT_COLUMNS):
            width = min(_SEGMENT_COLUMNS, get_shape(output)[1] - start)
            result = get_row(output, token, start)
            for column in range(0, width * (used_count == 0), LANE_COUNT):
                store_elements(result, column, width, simd.broadcast(np.float32, 0.0))
            depth = 0
            for slot in range(used_count):
                # Two neighbors are added the later, the higher the first bit in which paths differ.
                distance = 0
                for index in range(first + slot, first + min(slot + 2, used_count)):
                    offset = int(routes[token, index]) - first_expert
                    distance ^= path_codes[min(max(offset, 0), len(path_codes) - 1)]
                level = depth * (slot < used_count - 1)
                while level and simd.load_scalar(np.int64, scratch + 8 * (level - 1)) < distance:
                    level -= 1
                simd.store(scratch + 8 * level, distance)
                source = _get_slot(slots, token, slot, slot_count) + element_bytes * start
                target = (
                    result if slot == used_count - 1 else (stack + 4 * _SEGMENT_COLUMNS * level, 4)
                )
                for column in range(0, width, LANE_COUNT):
                    simd.prefetch(source + element_bytes * column + _PREFETCH_BYTES)
                    total = load_values(source, column, width, is_narrow)
                    index = depth
                    while index > level:
                        index -= 1
                        total += simd.load(
                            np.float32, stack + 4 * (_SEGMENT_COLUMNS * index + column)
                        )
                    store_elements(target, column, width, total)
                depth = level + 1


def gate_slots(
    activations: Float32Matrix,
    gate_up: Float32Matrix,
    shard: ExpertShard,
    width: int,
    function: str,
    is_narrow: bool,
) -> None:
    """Write `function(gate) * up * weight`, `width` a slot. Clear unused slots of `gate_up`."""
    _gate_slots.run(
        count_row_items(activations),
        activations,
        gate_up,
        shard.routes,
        shard.experts.start,
        shard.experts.stop,
        width,
        FUNCTION_CODES[function],
        is_narrow,
    )


def differentiate_slots(
    gate_up_gradient: Float32Matrix,
    route_gradient: Float32Matrix,
    activations: Float32Matrix,
    gate_up: Float32Matrix,
    shard: ExpertShard,
    width: int,
    function: str,
    is_narrow: bool,
) -> None:
    """Write the gradients of `gate_slots`, and replace the gradient in `activations` by the values.

    Unused slots, and the gradients of other shards' routes, are zero.
    """
    _differentiate_slots.run(
        count_row_items(activations),
        gate_up_gradient,
        route_gradient,
        activations,
        gate_up,
        shard.routes,
        shard.experts.start,
        shard.experts.stop,
        width,
        FUNCTION_CODES[function],
        is_narrow,
    )


def sum_slots(
    output: NDArray[Any],
    slots: Float32Matrix,
    shard: ExpertShard,
    path_codes: Int64Array,
    is_narrow: bool,
) -> None:
    """Add each token's slots up the experts' tree. A token without any gets +0.

    `path_codes` has the branches that lead to each expert of `shard`, from the highest bit down.
    """
    item_count = count_row_items(output)
    _sum_slots.run(
        item_count,
        describe_matrix(output),
        slots,
        shard.routes,
        shard.experts.start,
        path_codes,
        is_narrow,
    )
