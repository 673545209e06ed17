"""The blocks of an int8 sum, and the memory layout of packed operands. It does not load Numba.

A *block* is a run of terms that share a scale. It is padded with zeros to L terms, a multiple of
16.

- A left block has 4 rows in lines of 64 bytes, of which each row takes 16. In the first line, those
  start with the row's scale. Each further line has 16 terms.
- A right block has the columns of one *panel*, in rows of one 32-bit word for each column: the
  scales, the initial sums, and L / 4 rows of byte words.
- The remainders of a right block have L / 8 rows. The low and high 4 bits of their bytes belong to
  two consecutive rows of words.

bfloat16 operands have the same layouts with 2 `term_bytes`. L then counts bytes.
"""

import functools
import itertools
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

MAX_BLOCK_LENGTH = 512
LINE_TERMS = 16

LEFT_HEADER_BYTES = 16
RIGHT_HEADER_BYTES = 8
"""The bytes that a block takes for each row or column, besides its terms."""

MAX_PANEL_COLUMNS = 64
"""Every CPU's panel width divides this, so that sizes do not depend on the CPU."""

# Columns of the block table. POSITION is the sum of the earlier blocks' padded lengths. A block's
# product is added to the top MERGE_COUNT entries of a stack, and the sum is pushed at LEVEL.
START, LENGTH, PADDED_LENGTH, POSITION, MERGE_COUNT, LEVEL = range(6)


class SumTree(NamedTuple):
    """The leaves of a sum and the merges after each, as the bytes of int64 arrays."""

    boundaries: bytes
    merge_counts: bytes


def build_sum_tree(boundaries: NDArray[np.int64], merge_counts: NDArray[np.int64]) -> SumTree:
    """Return a sum tree in a form that can be a cache key."""
    return SumTree(boundaries.tobytes(), merge_counts.tobytes())


@functools.lru_cache(maxsize=1024)
def build_blocks(tree: SumTree, term_bytes: int = 1) -> NDArray[np.int64]:
    """Return the block table. A leaf's blocks have `MAX_BLOCK_LENGTH` terms, except the last one.

    They are added in order, before the leaf's own merges.
    """
    leaves = itertools.pairwise(np.frombuffer(tree.boundaries, np.int64).tolist())
    merge_counts = np.frombuffer(tree.merge_counts, np.int64).tolist()
    rows = []
    position = 0
    depth = 0
    for (leaf_start, leaf_stop), leaf_merge_count in zip(leaves, merge_counts, strict=True):
        for start in range(leaf_start, leaf_stop, MAX_BLOCK_LENGTH):
            length = min(MAX_BLOCK_LENGTH, leaf_stop - start)
            padded_length = -(-length // LINE_TERMS) * LINE_TERMS * term_bytes
            merge_count = (start > leaf_start) + leaf_merge_count * (start + length == leaf_stop)
            depth += 1 - merge_count
            rows.append((start, length, padded_length, position, merge_count, depth - 1))
            position += padded_length
    return np.array(rows, np.int64).reshape(-1, LEVEL + 1)


def count_packed_bytes(blocks: NDArray[np.int64], header_bytes: int) -> int:
    """Return the bytes that consecutive `blocks` take for one row or column."""
    if not len(blocks):
        return 0
    term_count = blocks[-1, POSITION] + blocks[-1, PADDED_LENGTH] - blocks[0, POSITION]
    return int(term_count) + header_bytes * len(blocks)
