"""How an int8 job rounds the gradients of its quantized parameters to 32-bit integers."""

from collections import defaultdict
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from soapstone.graph.tensor import Parameter
from soapstone.kernels.int8.layout import EXPONENT_COUNT

_MAX_TERM_LIMIT = 1 << 24
"""float32 holds every integer up to this one."""


MIN_SPACING_BITS = -38
MIN_GRID_BITS = -39
"""With these bounds, a multiplier and its factor are finite at every gradient exponent."""


class GridShift(NamedTuple):
    """A matrix's spacings are 2 ** `bits` over its multipliers, or 2 ** `min_spacing_bits`."""

    bits: int = 0
    min_spacing_bits: int = MIN_SPACING_BITS

    def get_spacing_bits(self, multipliers: NDArray[np.float32]) -> NDArray[np.int32]:
        """Return the base-2 logarithm of the spacing of each row."""
        exponents = (multipliers.view(np.int32) >> 23) - 127
        return np.maximum(self.bits - exponents, self.min_spacing_bits)

    def cap_multipliers(self, multipliers: NDArray[np.float32]) -> NDArray[np.float32]:
        """Return `multipliers` without values whose spacing is below the minimum."""
        exponent = self.bits - self.min_spacing_bits
        if exponent >= -MIN_SPACING_BITS:
            return multipliers
        return np.minimum(multipliers, np.float32(2.0**exponent))


def create_clamped_counts() -> dict[Parameter, NDArray[np.int64]]:
    """Return a `GradientRounding.clamped_counts` of zeros for any parameter."""
    return defaultdict(lambda: np.zeros(EXPONENT_COUNT, np.int64))


class GradientGrid(NamedTuple):
    """The rounding of one step of `block_count` token blocks.

    `multipliers` has one power of two for each row of each quantized parameter
    (`optimizer/grid.py`). Like weights, they are valid only once a pass's kernels run, and only in
    the rows of its shard. `use_counts` are the graph's. Each multiplier is divided by
    2 ** `grid_bits`, unless its parameter has an entry in `shifts`. Kernels add their saturated
    terms to `clamped_counts`, if that is given.
    """

    multipliers: Mapping[Parameter, NDArray[np.float32]]
    use_counts: Mapping[Parameter, int]
    block_count: int
    grid_bits: int = 0
    shifts: Mapping[Parameter, GridShift] = {}
    clamped_counts: Mapping[Parameter, NDArray[np.int64]] | None = None

    def get_term_limit(self, parameter: Parameter, block_term_count: int = 1) -> int:
        """Return the limit of an operator that adds `block_term_count` terms for each block."""
        return get_term_limit(self.block_count * self.use_counts[parameter] * block_term_count)


def get_term_limit(term_count: int) -> int:
    """Return the magnitude at which terms saturate, so that a sum of `term_count` fits int32."""
    return min(_MAX_TERM_LIMIT, (2**31 - 1) // term_count)
