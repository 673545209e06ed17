"""The checksums of several views of activation buffers, in one launch."""

import numpy as np

from soapstone.kernels import simd
from soapstone.kernels.checksums import add_checksum_terms, sum_row_terms
from soapstone.kernels.jit.compiler import Int64Array, Int64Matrix
from soapstone.kernels.threadpool.pool import kernel


@kernel
def add_view_checksums(
    item: int,
    scratch: int,
    item_count: int,
    checksums: Int64Array,
    terms: Int64Matrix,
    pool_addresses: Int64Array,
    rows: Int64Array,
) -> None:
    """Apply each `view_terms.ViewTerm` of `terms` to part `item` of `item_count` of its rows."""
    for index in range(len(terms)):
        base = pool_addresses[terms[index, 0]] + terms[index, 1]
        stride_bytes = terms[index, 2]
        width_bytes = terms[index, 3]
        buffer_row = rows[terms[index, 4]]
        start_row = rows[terms[index, 5]]
        row_count = rows[terms[index, 6]] - start_row
        word_count = (width_bytes + 3) >> 2
        total = simd.broadcast(np.int64, 0)
        for row in range(row_count * item // item_count, row_count * (item + 1) // item_count):
            address = base + (start_row - buffer_row + row) * stride_bytes
            total += sum_row_terms(address, width_bytes, row * word_count)
        add_checksum_terms(checksums, terms[index, 7], total * terms[index, 8])
