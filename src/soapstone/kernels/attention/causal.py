"""Tiled causal attention over the documents of a micro-batch: its entry points.

Key and value arrays start at row 0 of the micro-batch; all others start at `problem.rows.start`.
"""

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.attention.backward import differentiate_key_block
from soapstone.kernels.attention.blocks import AttentionProblem
from soapstone.kernels.attention.forward import attend_query_block
from soapstone.kernels.attention.integer import launches as integer
from soapstone.kernels.attention.tiles import SCORE_BYTES, TILE_SIZE, get_head_stride, get_rows
from soapstone.kernels.jit.compiler import Float32Matrix, Int64Array
from soapstone.kernels.rowwise.combine import combine_tree
from soapstone.kernels.rowwise.rows import count_row_items, get_item_rows, load_columns
from soapstone.kernels.simd.bfloat16 import round_to_bfloat16
from soapstone.kernels.threadpool.pool import kernel
from soapstone.spec.precision import Precision


def compute_attention(
    problem: AttentionProblem,
    query: Float32Matrix,
    key: Float32Matrix,
    value: Float32Matrix,
    output: Float32Matrix,
    log_sums: Float32Matrix,
) -> None:
    """Write `output`, and for each head the base-2 logarithm of the softmax's denominator."""
    launch = integer.launch_forward if problem.precision == Precision.INT8 else _launch_forward
    launch(problem, query, key, value, output, log_sums)


def compute_deltas(
    output: Float32Matrix, gradient: Float32Matrix, deltas: Float32Matrix, precision: Precision
) -> None:
    """Write the dot product of `output` and its `gradient` for each row and head."""
    if precision == Precision.INT8:
        integer.launch_deltas(output, gradient, deltas)
    else:
        item_count = count_row_items(output, gradient)
        _compute_delta_rows.run(
            item_count, output, gradient, deltas, precision == Precision.BFLOAT16
        )


def compute_attention_gradients(
    problem: AttentionProblem, merge_counts: Int64Array, *arrays: Float32Matrix
) -> None:
    """Write the gradients of the query, key and value rows `problem.rows`.

    `arrays` are query, key, value, output gradient, log sums and deltas, then the three gradients.
    The query-side inputs extend to the end of the last document. `merge_counts` is the tree over
    the heads of one key-value group. If it has several leaves, `arrays` ends with two work arrays
    of the query gradient's shape, for each head's term in the key and value gradients.
    In int8, one more such array comes last in any case, for incomplete query gradients.
    """
    launch = integer.launch_backward if problem.precision == Precision.INT8 else _launch_backward
    term_tree = launch(problem, merge_counts, *arrays)
    if len(term_tree) > 1:
        for gradient, terms in zip(arrays[7:9], arrays[9:11], strict=True):
            width = gradient.shape[1]
            sources = [terms[:, i * width : (i + 1) * width] for i in range(len(term_tree))]
            combine_tree(gradient, sources, term_tree, "sum")


def _launch_forward(problem: AttentionProblem, *arrays: Float32Matrix) -> None:
    head_count = arrays[4].shape[1]
    group_heads = arrays[0].shape[1] // arrays[1].shape[1]
    tile_bytes, shared_bytes = _get_scratch_bytes(problem.head_size)
    blocks, item_heads = problem.divide_queries(
        head_count, group_heads, 2 * tile_bytes, shared_bytes
    )
    item_count = len(blocks) * head_count // item_heads
    attend_query_block.run_in_order(
        item_count, blocks, item_heads, *_list_settings(problem), *arrays
    )


def _launch_backward(
    problem: AttentionProblem, merge_counts: Int64Array, *arrays: Float32Matrix
) -> Int64Array:
    tile_bytes, shared_bytes = _get_scratch_bytes(problem.head_size)
    sizes = 3 * tile_bytes, 2 * tile_bytes, shared_bytes
    items = problem.divide_keys(arrays[4].shape[1], merge_counts, *sizes)
    terms = arrays[9:11] if len(items.term_tree) > 1 else arrays[7:9]
    settings = items.blocks, items.progress, items.item_tree, *_list_settings(problem)
    differentiate_key_block.run_in_order(items.item_count, *settings, *arrays[:7], *terms)
    return items.term_tree


def _list_settings(problem: AttentionProblem) -> tuple[object, ...]:
    bfloat16 = problem.precision == Precision.BFLOAT16
    return problem.rows.start, problem.window, problem.scale, bfloat16, *problem.dropout


def _get_scratch_bytes(head_size: int) -> tuple[int, int]:
    """Return the size of a head tile, and the scratch memory that all tiles of an item share."""
    tile_bytes = TILE_SIZE * get_head_stride.py_func(head_size)
    # They share up to 5 head tiles, 3 score tiles and a few rows.
    return tile_bytes, 5 * tile_bytes + SCORE_BYTES * 13 // 4


@kernel
def _compute_delta_rows(
    item: int,
    scratch: int,
    output: Float32Matrix,
    gradient: Float32Matrix,
    deltas: Float32Matrix,
    bfloat16: bool,
) -> None:
    head_size = output.shape[1] // deltas.shape[1]
    for row in get_item_rows(item, output.shape):
        for head in range(deltas.shape[1]):
            left = get_rows(output, row, head * head_size)[0]
            right = get_rows(gradient, row, head * head_size)[0]
            sums = simd.broadcast(np.float32, 0.0)
            for feature in range(0, head_size, simd.LANE_COUNT):
                outputs = load_columns(left, feature, head_size)
                gradients = load_columns(right, feature, head_size)
                gradients = round_to_bfloat16(gradients) if bfloat16 else gradients
                sums = simd.fma(outputs, gradients, sums)
            deltas[row, head] = simd.sum_lanes(sums)
