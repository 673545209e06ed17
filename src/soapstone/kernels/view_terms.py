"""The table of `view_checksums.add_view_checksums`, which lowering builds without Numba."""

from typing import NamedTuple


class ViewTerm(NamedTuple):
    """A row of the kernel's `terms`: add `sign` times a view's checksum to `checksum_index`.

    The fields that end in `row_index` are indices of the kernel's `rows`.
    """

    pool: int
    offset_bytes: int
    stride_bytes: int
    width_bytes: int
    buffer_row_index: int
    start_row_index: int
    stop_row_index: int
    checksum_index: int
    sign: int
