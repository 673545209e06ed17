"""Dropout of the elements of an activation."""

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.constants import LANE_COUNT
from soapstone.kernels.fused_checksums import (
    add_checksums_after,
    add_checksums_before,
    claim_checksums,
)
from soapstone.kernels.jit.compiler import Float32Matrix, Int64Array, Int64Matrix
from soapstone.kernels.random import derive_key, generate_bits, get_drop_threshold
from soapstone.kernels.rowwise.rows import (
    count_row_items,
    get_item_rows,
    load_columns,
    store_columns,
)
from soapstone.kernels.threadpool.pool import kernel


@kernel
def _drop_elements(
    item: int,
    scratch: int,
    checksums: Int64Matrix,
    output: Float32Matrix,
    source: Float32Matrix,
    threshold: int,
    scale: np.float32,
    key: int,
    epochs: Int64Array,
    sample_indices: Int64Array,
    positions: Int64Array,
    first_feature: int,
) -> None:
    width = output.shape[1]
    rows = get_item_rows(item, output.shape)
    add_checksums_before(checksums, scratch, rows)
    for row in rows:
        sample_key = derive_key(derive_key(key, epochs[row]), sample_indices[row])
        token_key = derive_key(sample_key, positions[row])
        for column in range(0, width, LANE_COUNT):
            features = simd.get_lane_indices(np.uint32) + (first_feature + column)
            values = load_columns(simd.get_row_address(source, row), column, width) * scale
            values = simd.select(generate_bits(token_key, features) < threshold, 0.0, values)
            store_columns(simd.get_row_address(output, row), column, width, values)
    add_checksums_after(checksums, scratch, rows)


def apply_dropout(
    output: Float32Matrix,
    source: Float32Matrix,
    probability: float,
    key: int,
    identities: tuple[Int64Array, Int64Array, Int64Array],
    first_feature: int,
) -> None:
    """Write +0 with `probability`, and `source / (1 - probability)` otherwise.

    The choice depends on `key`, on the row's (epoch, sample index, position) in `identities`, and
    on the feature, which is `first_feature` plus the column.
    """
    lengths = [len(array) for array in identities]
    if lengths != [len(source)] * 3:
        raise ValueError(f"expected identities of {len(source)} rows, got lengths {lengths}")
    threshold = get_drop_threshold(probability)
    scale = 1.0 / (1.0 - probability)
    item_count = count_row_items(output, source)
    checksums = claim_checksums(output, source)
    _drop_elements.run(
        item_count, checksums, output, source, threshold, scale, key, *identities, first_feature
    )
