"""An attention problem, and its division into work items.

The size of a work item depends on the thread count, but no result does.
"""

from collections.abc import Iterator
from functools import lru_cache
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from soapstone.kernels.attention.dropout import NO_DROPOUT, WeightDropout
from soapstone.kernels.attention.tiles import TILE_SIZE
from soapstone.kernels.constants import SCRATCH_BYTES_PER_THREAD
from soapstone.kernels.jit.compiler import Int64Array, Int64Matrix
from soapstone.kernels.threadpool.pool import get_thread_count
from soapstone.spec.precision import Precision

_MAX_BLOCK_BYTES = 850 * 2**10
_MIN_ITEMS_PER_THREAD = 4


class KeyItems(NamedTuple):
    """The work items of `differentiate_key_block`.

    An item combines its heads by `item_tree`, and `term_tree` combines the items of a group.
    """

    blocks: Int64Matrix
    progress: Int64Matrix
    item_tree: Int64Array
    term_tree: Int64Array

    @property
    def item_count(self) -> int:
        """The number of work items."""
        return len(self.progress) // len(self.item_tree)


class AttentionProblem(NamedTuple):
    """The `rows` of a micro-batch whose outputs and gradients are computed, and the settings."""

    document_boundaries: Int64Array
    rows: range
    head_size: int
    scale: float
    sliding_window: int | None
    dropout: WeightDropout = NO_DROPOUT
    precision: Precision = Precision.FLOAT32

    @property
    def window(self) -> int:
        """The largest number of keys of a query."""
        row_count = int(self.document_boundaries[-1])
        return min(self.sliding_window or row_count, row_count)

    def _choose_tile_count(self, head_count: int, tile_bytes: int, shared_bytes: int) -> int:
        """Return the most tiles per item that leave enough items and stay in the cache.

        An item needs `shared_bytes` of scratch memory, and `tile_bytes` for each tile.
        """
        if shared_bytes + tile_bytes > SCRATCH_BYTES_PER_THREAD:
            raise ValueError(f"head_size={self.head_size} exceeds the scratch memory of a thread")
        min_item_count = _MIN_ITEMS_PER_THREAD * get_thread_count()
        tile_count = len(self.rows) * head_count // (TILE_SIZE * min_item_count)
        return max(1, min(tile_count, _MAX_BLOCK_BYTES // tile_bytes))

    def divide_queries(
        self, head_count: int, group_heads: int, tile_bytes: int, shared_bytes: int
    ) -> tuple[Int64Matrix, int]:
        """Return the blocks of `attend_query_block`, most expensive first, and the heads per item.

        Those heads share the packing of each key tile.
        """
        tile_count = self._choose_tile_count(head_count, tile_bytes, shared_bytes)
        item_heads = max(count for count in range(1, tile_count + 1) if group_heads % count == 0)
        boundaries = tuple(self.document_boundaries.tolist())
        block_size = tile_count // item_heads * TILE_SIZE
        return _list_query_blocks(boundaries, self.rows, block_size), item_heads

    def divide_keys(
        self,
        head_count: int,
        merge_counts: Int64Array,
        operand_bytes: int,
        term_bytes: int,
        shared_bytes: int,
    ) -> KeyItems:
        """Return the backward pass's items, farthest from their document's end first.

        A key tile needs `operand_bytes`, and `term_bytes` for each entry of the stack of heads.
        """
        tile_count = self._choose_tile_count(head_count, operand_bytes + term_bytes, shared_bytes)
        boundaries = tuple(self.document_boundaries.tolist())
        alignment = TILE_SIZE if self.precision == Precision.INT8 else 1
        blocks = _list_key_blocks(
            boundaries, self.rows, self.window, TILE_SIZE * tile_count, alignment
        )
        stack_bytes = (SCRATCH_BYTES_PER_THREAD - shared_bytes) // tile_count - operand_bytes
        max_heads = min(
            2 ** (stack_bytes // term_bytes - 1), _count_max_item_heads(blocks, head_count)
        )
        progress = np.zeros((len(blocks) * head_count, 16), np.int64)  # Two cache lines each.
        return KeyItems(blocks, progress, *_split_tree(merge_counts, max_heads))


def _count_max_item_heads(key_blocks: Int64Matrix, head_count: int) -> int:
    """Return how many heads may share a backward item, if the items are to keep all threads busy.

    The items of one document and head wait for each other, so each thread needs such a chain too.
    """
    starts, stops, query_stops, _, positions, _ = key_blocks.T
    pair_counts = (stops - starts) * (2 * query_stops - starts - stops)
    item_count = pair_counts.sum() / (_MIN_ITEMS_PER_THREAD * pair_counts.max())
    chain_count = (stops - starts).sum() / (positions + stops - starts).max()
    return max(1, int(head_count * min(item_count, max(1, chain_count)) / get_thread_count()))


def _split_tree(merge_counts: Int64Array, max_leaf_count: int) -> tuple[Int64Array, Int64Array]:
    """Return the largest subtree that tiles a tree of halved ranges, and the tree above it."""
    leaf_count = len(merge_counts)
    while leaf_count > max_leaf_count:
        leaf_count = 1 if leaf_count % 2 else leaf_count // 2
    subtree = merge_counts[:leaf_count].copy()
    subtree[-1] = leaf_count - 1 - subtree[:-1].sum()
    return subtree, merge_counts[leaf_count - 1 :: leaf_count] - subtree[-1]


def _list_documents(boundaries: tuple[int, ...], rows: range) -> Iterator[tuple[range, range]]:
    """Yield the rows of each document that intersects `rows`, and that intersection."""
    for start, stop in pairwise(boundaries):
        if own_rows := range(max(start, rows.start), min(stop, rows.stop)):
            yield range(start, stop), own_rows


def _cut_rows(start: int, stop: int, block_size: int) -> list[tuple[int, int]]:
    return list(pairwise([*range(start, stop, block_size), stop]))


@lru_cache(maxsize=64)
def _list_query_blocks(boundaries: tuple[int, ...], rows: range, block_size: int) -> Int64Matrix:
    blocks = [
        (document.start, start, stop)
        for document, own_rows in _list_documents(boundaries, rows)
        for start, stop in _cut_rows(own_rows.start, own_rows.stop, block_size)
    ]
    blocks.sort(key=lambda block: (block[2] - block[1]) * (block[0] - block[2]))
    return np.array(blocks, np.int64).reshape(-1, 3)


@lru_cache(maxsize=64)
def _list_key_blocks(
    boundaries: tuple[int, ...], rows: range, window: int, block_size: int, alignment: int
) -> Int64Matrix:
    blocks = []
    for document, own_rows in _list_documents(boundaries, rows):
        first_key, first_own_key = (
            row - (row - document.start) % alignment
            for row in (max(document.start, own_rows.start - window + 1), own_rows.start)
        )
        stored_stop = own_rows.start
        earlier_keys = _cut_rows(first_key, first_own_key, block_size)
        for start, stop in earlier_keys + _cut_rows(first_own_key, own_rows.stop, block_size):
            last_row = own_rows.stop if start < first_own_key else document.stop
            query_stop = min(last_row, stop + (start - stop) % alignment - 1 + window)
            position = start - document.start
            blocks.append((start - document.stop, start, stop, query_stop, stored_stop, position))
            stored_stop = query_stop
    blocks.sort()
    indices = {block[2]: index for index, block in enumerate(blocks)}
    # The first block of a document has no stored rows to wait for, so any index serves.
    table = [(*block[1:], indices.get(block[1], 0)) for block in blocks]
    return np.array(table, np.int64).reshape(-1, 6)
