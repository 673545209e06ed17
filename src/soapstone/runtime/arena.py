"""The single allocation that holds all of a worker's tensors."""

import mmap
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray

from soapstone.graph.tensor import Region
from soapstone.kernels.pool import allocate_huge_pages


class Arena:
    """Zeroed memory that is resident from the start, so that no later step can run out of it."""

    def __init__(self, size_bytes: int) -> None:
        self._memory = allocate_huge_pages(size_bytes)
        self._memory[:: mmap.PAGESIZE] = 0

    def get_array(self, offset: int, shape: tuple[int, ...], dtype: DTypeLike) -> NDArray[Any]:
        """Return the contiguous array that starts at `offset` bytes."""
        return np.ndarray(shape, dtype, self._memory, offset)

    def get_matrix(self, offset: int, region: Region, dtype: DTypeLike) -> NDArray[Any]:
        """Return the matrix for `region` that starts at `offset` bytes."""
        return self.get_array(offset, (region.row_count, region.column_count), dtype)
