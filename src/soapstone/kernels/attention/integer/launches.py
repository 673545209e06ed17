"""The launches of integer attention. Any matrix of features may be bfloat16."""

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.attention.blocks import AttentionProblem
from soapstone.kernels.attention.integer import backward, forward, heads, panels, tile_gradients
from soapstone.kernels.attention.tiles import SCORE_BYTES
from soapstone.kernels.jit.compiler import Float32Matrix, Int64Array
from soapstone.kernels.rowwise.elements import (
    EncodedMatrix,
    describe_matrix,
    get_row,
    get_shape,
    load_elements,
)
from soapstone.kernels.rowwise.rows import count_row_items, get_item_rows
from soapstone.kernels.threadpool.pool import kernel


def launch_forward(problem: AttentionProblem, *arrays: Float32Matrix) -> None:
    """Launch the forward pass on the arrays of `causal.compute_attention`."""
    query, key, value, output, log_sums = arrays
    head_count = log_sums.shape[1]
    group_heads = query.shape[1] // key.shape[1]
    tile_bytes = forward.get_query_bytes.py_func(heads.count_panels.py_func(problem.head_size))
    blocks, item_heads = problem.divide_queries(head_count, group_heads, tile_bytes, 3 * tile_bytes)
    forward.attend_query_block.run_in_order(
        len(blocks) * head_count // item_heads,
        *(blocks, item_heads, group_heads, problem.rows.start, problem.window, problem.scale),
        *(*problem.dropout, *map(describe_matrix, (query, key, value, output)), log_sums),
    )


def launch_backward(
    problem: AttentionProblem, merge_counts: Int64Array, *arrays: Float32Matrix
) -> Int64Array:
    """Launch the backward pass on the arrays of `causal.compute_attention_gradients`.

    Return the tree over the terms that remain to be combined.
    """
    head_count = arrays[4].shape[1]
    panel_count = heads.count_panels.py_func(problem.head_size)
    operand_bytes = tile_gradients.get_operand_bytes.py_func(panel_count)
    term_bytes = 2 * panel_count * SCORE_BYTES
    shared_bytes = SCORE_BYTES + term_bytes + 3 * operand_bytes
    items = problem.divide_keys(head_count, merge_counts, operand_bytes, term_bytes, shared_bytes)
    results = arrays[6], *(arrays[9:11] if len(items.term_tree) > 1 else arrays[7:9]), arrays[-1]
    backward.differentiate_key_block.run_in_order(
        items.item_count,
        *(items.blocks, items.progress, items.item_tree, len(merge_counts)),
        *(problem.rows.start, problem.window, problem.scale, *problem.dropout),
        *(*map(describe_matrix, arrays[:4]), *arrays[4:6], *map(describe_matrix, results)),
    )
    return items.term_tree


def launch_deltas(output: Float32Matrix, gradient: Float32Matrix, deltas: Float32Matrix) -> None:
    """Launch the dot products of `output` and `gradient`, quantized as in the backward pass."""
    item_count = count_row_items(output, gradient)
    _compute_delta_rows.run(item_count, describe_matrix(output), describe_matrix(gradient), deltas)


@kernel
def _compute_delta_rows(
    item: int, scratch: int, output: EncodedMatrix, gradient: EncodedMatrix, deltas: Float32Matrix
) -> None:
    head_size = get_shape(output)[1] // deltas.shape[1]
    for row in get_item_rows(item, get_shape(output)):
        for head in range(deltas.shape[1]):
            gradients = get_row(gradient, row, head * head_size)
            bits = simd.broadcast(np.uint32, 0)
            for feature in range(0, head_size, simd.LANE_COUNT):
                values = heads.load_features(gradients, feature, head_size)
                simd.store(scratch + 4 * feature, values)
                bits = simd.maximum(bits, panels.get_magnitude_bits(values))
            peak = panels.bound_peaks(simd.max_lanes(bits), np.float32(heads.MIN_PEAK))
            factor = np.float32(panels.BYTE_LIMIT) / peak
            outputs = get_row(output, row, head * head_size)
            sums = simd.broadcast(np.float32, 0.0)
            for feature in range(0, head_size, simd.LANE_COUNT):
                values = panels.round_term(scratch + 4 * feature, factor, 0)
                values -= panels.ROUNDING_SHIFTER
                sums = simd.fma(load_elements(outputs, feature, head_size), values, sums)
            deltas[row, head] = simd.sum_lanes(sums) / factor
