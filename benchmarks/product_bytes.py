"""Count the bytes that a layer's matrix products move beyond the L2 caches, for each token.

    python -m benchmarks.product_bytes --model 30b --rows 2048 --threads 64

The count follows the tables that divide each product among threads. It assumes that the L3 cache
saves no read, and that int8 quantizes the weights in every pass. Partial sums are listed apart,
because they take 2 MB a thread and may stay in the L3 cache.
"""

import argparse
from collections import Counter

import numpy as np

from benchmarks.matmul import BLOCK_LENGTH, MODELS, build_tree
from soapstone.kernels.int8.layout import HEADER_BYTES
from soapstone.kernels.matmul import partition, products, schedule
from soapstone.spec.precision import Precision


def count_product_bytes(
    order: schedule.SumSchedule,
    shape: tuple[int, int, int],
    accumulate: bool,
    options: argparse.Namespace,
) -> Counter:
    """Return the bytes of each kind that a product of `shape` (rows, columns, terms) moves."""
    row_count, column_count, length = shape
    layout = len(order.groups), order.group_words, order.block_stack_depth
    segments, _, part_count = partition.build_partition(shape, layout, options.threads, accumulate)
    heights = segments[:, partition.STOP_ROW] - segments[:, partition.FIRST_ROW]
    widths = segments[:, partition.STOP_COLUMN] - segments[:, partition.FIRST_COLUMN]
    is_int8 = options.precision == Precision.INT8
    index_bytes = length + HEADER_BYTES * len(order.steps) if is_int8 else 4 * length
    value_bytes = 2 if is_int8 else 4
    output_bytes = 4 * value_bytes * len(order.groups) if accumulate else value_bytes
    stack_levels = np.count_nonzero(order.steps[:, schedule.DESTINATION] == schedule.TO_BLOCK_STACK)
    return Counter(
        {
            "left operand": heights.sum() * index_bytes / part_count,
            "right operand": widths.sum() * index_bytes / part_count,
            "output": row_count * column_count * output_bytes,
            "quantizers": is_int8 * (row_count + column_count) * (2 * length + index_bytes),
            "partial sums": 8 * row_count * column_count * stack_levels,
        }
    )


def main() -> None:
    """Parse the command line and print the megabytes of each kind."""
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--model", choices=MODELS, default="30b")
    parser.add_argument("--rows", type=int, default=2048, help="tokens of a micro-batch")
    parser.add_argument("--threads", type=int, default=64)
    parser.add_argument("--precision", type=Precision, choices=list(Precision), default="int8")
    options = parser.parse_args()
    rows = options.rows
    layers = MODELS[options.model][:-1]
    blocks = np.array([*range(0, rows, BLOCK_LENGTH), rows])
    totals: Counter = Counter()
    for layer in layers:
        inputs = layer.input_features
        outputs = layer.output_features
        trees = build_tree(inputs, layer.input_leaf), build_tree(outputs, layer.output_leaf)
        orders = [products.schedule_tree(*tree, options.precision) for tree in trees]
        orders.append(products.schedule_blocks(blocks, options.precision))
        shapes = (rows, outputs, inputs), (rows, inputs, outputs), (outputs, inputs, rows)
        for order, shape, accumulate in zip(orders, shapes, (False, False, True), strict=True):
            for _ in range(layer.count // layers[0].count):
                totals += count_product_bytes(order, shape, accumulate, options)
    if options.precision == Precision.INT8:
        weight_count = sum(x.input_features * x.output_features * x.count for x in layers)
        totals["first tokens"] = 2 * weight_count // layers[0].count
    for kind, byte_count in totals.items():
        print(f"{byte_count / rows / 1e6:6.2f} MB {kind}")
    total, partial_sums = (count / rows / 1e6 for count in (totals.total(), totals["partial sums"]))
    print(f"{total - partial_sums:.1f} MB a token, {total:.1f} with partial sums")


if __name__ == "__main__":
    main()
