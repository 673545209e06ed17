"""A weight matrix as the right operand of int8 products. This module does not load Numba."""

import functools
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.kernels.int8.layout import (
    MAX_PANEL_COLUMNS,
    RIGHT_HEADER_BYTES,
    START,
    SumTree,
    build_blocks,
    count_packed_bytes,
)


class Packing(NamedTuple):
    """The trees of a matrix's two dimensions, and the one over which the forward product sums.

    Without `has_forward`, the matrix is packed only for the sum over its other dimension.
    """

    rows: SumTree
    columns: SumTree
    forward_sums_rows: bool
    has_forward: bool = True
    term_bytes: int = 1

    @property
    def is_optional(self) -> bool:
        """Whether the terms are bfloat16, so that a pass can take the plain matrix instead."""
        return self.term_bytes == 2


class PackedOperand(NamedTuple):
    """The indices `free` and `summed` of a matrix that is packed for sums over one dimension.

    `words` has all `blocks` of the first panel, then those of the second, and so on. `remainders`
    has the same order, or is empty.
    """

    words: NDArray[np.uint8]
    remainders: NDArray[np.uint8]
    blocks: NDArray[np.int64]
    free: range
    summed: range
    term_bytes: int

    def get_panels(self, panel_columns: int) -> tuple[NDArray[np.uint8], NDArray[np.uint8]]:
        """Return the words and the remainders with a row for each panel, from `summed` on."""
        skipped = self.blocks[: np.searchsorted(self.blocks[:, START], self.summed.start)]

        def select_bytes(memory: NDArray[np.uint8], width: int, header: int) -> NDArray[np.uint8]:
            panels = memory.reshape(-1, width * count_packed_bytes(self.blocks, header))
            return panels[:, width * count_packed_bytes(skipped, header) :]

        return (
            select_bytes(self.words, panel_columns, RIGHT_HEADER_BYTES),
            select_bytes(self.remainders, panel_columns // 2, 0),
        )

    def select_indices(self, free: slice, summed: slice) -> "PackedOperand":
        """Return a part. `summed` must be a run of whole leaves."""
        return self._replace(free=self.free[free], summed=self.summed[summed])


@dataclass(frozen=True)
class PackedWeights:
    """A matrix in `memory`, packed for sums over its rows and for sums over its columns."""

    memory: NDArray[np.uint8]
    summed_rows: PackedOperand
    summed_columns: PackedOperand

    def __getitem__(self, index: tuple[slice, slice]) -> "PackedWeights":
        """Return a rectangle of whole leaves, as an array's index does."""
        rows, columns = index
        return PackedWeights(
            self.memory,
            self.summed_rows.select_indices(columns, rows),
            self.summed_columns.select_indices(rows, columns),
        )


def _get_indices(tree: SumTree) -> range:
    return range(np.frombuffer(tree.boundaries, np.int64)[-1])


@functools.lru_cache(maxsize=4096)
def _list_part_bytes(packing: Packing) -> tuple[int, ...]:
    """Return the sizes of the words and remainders for summed rows, then for summed columns."""
    sizes: list[int] = []
    for summed, free, is_forward in (
        (packing.rows, packing.columns, packing.forward_sums_rows),
        (packing.columns, packing.rows, not packing.forward_sums_rows),
    ):
        blocks = build_blocks(summed, packing.term_bytes)
        column_count = -(-len(_get_indices(free)) // MAX_PANEL_COLUMNS) * MAX_PANEL_COLUMNS
        if is_forward and not packing.has_forward:
            column_count = 0
        sizes.append(column_count * count_packed_bytes(blocks, RIGHT_HEADER_BYTES))
        has_remainders = is_forward and packing.term_bytes == 1
        sizes.append(column_count * count_packed_bytes(blocks, 0) // 2 * has_remainders)
    return tuple(sizes)


def count_weight_bytes(packing: Packing) -> int:
    """Return the size of a matrix's `PackedWeights`, which is a multiple of 64."""
    return sum(_list_part_bytes(packing))


def view_packed_weights(memory: NDArray[np.uint8], packing: Packing) -> PackedWeights:
    """Return the matrix that `packing.pack_weights` writes to `count_weight_bytes` of `memory`."""
    parts = np.split(memory, np.cumsum(_list_part_bytes(packing)))
    rows = _get_indices(packing.rows)
    columns = _get_indices(packing.columns)
    row_blocks, column_blocks = (build_blocks(tree, packing.term_bytes) for tree in packing[:2])
    return PackedWeights(
        memory,
        PackedOperand(parts[0], parts[1], row_blocks, columns, rows, packing.term_bytes),
        PackedOperand(parts[2], parts[3], column_blocks, rows, columns, packing.term_bytes),
    )
