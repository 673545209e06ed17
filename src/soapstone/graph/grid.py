"""How an int8 job rounds the gradients of its quantized parameters to 32-bit integers."""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.graph.tensor import Parameter

_MAX_TERM_LIMIT = 1 << 24
"""float32 holds every integer up to this one."""


class GradientGrid(NamedTuple):
    """The rounding of one step of `block_count` token blocks.

    `multipliers` has one power of two for each row of each quantized parameter
    (`optimizer/grid.py`). Like weights, they are valid only once a pass's kernels run, and only in
    the rows of its shard. `use_counts` are the graph's. Each multiplier is divided by
    2 ** `grid_bits`.
    """

    multipliers: Mapping[Parameter, NDArray[np.float32]]
    use_counts: Mapping[Parameter, int]
    block_count: int
    grid_bits: int = 0

    def get_term_limit(self, parameter: Parameter, block_term_count: int = 1) -> int:
        """Return the limit of an operator that adds `block_term_count` terms for each block."""
        return get_term_limit(self.block_count * self.use_counts[parameter] * block_term_count)


def get_term_limit(term_count: int) -> int:
    """Return the magnitude at which terms saturate, so that a sum of `term_count` fits int32."""
    return min(_MAX_TERM_LIMIT, (2**31 - 1) // term_count)
