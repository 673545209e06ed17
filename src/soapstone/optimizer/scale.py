"""The power of two by which a step scales its gradients to fit the fixed-point range.

`headroom` is that of the step's largest value (`kernels/headroom.py`). A power of two scales every
value exactly, so the headroom at one exponent gives that at all others. journal/gradient-scale.md
has the measurements behind the constants.
"""

from collections.abc import Mapping
from typing import NamedTuple

from soapstone.graph.grid import GridShift
from soapstone.graph.tensor import Parameter
from soapstone.spec.job import EXPONENT_INCREMENT

MARGIN_BITS = 6
"""The exponent falls only as far as leaves more headroom than this."""

REFINEMENT_BITS = 16
"""Each refinement of a step lowers the exponent of its small gradients by this much."""

MIN_REFINED_HEADROOM = REFINEMENT_BITS + 3
MIN_REFINED_EXPONENT = -64
"""It leaves half of float32's range to the gradients of activations."""


class StepScale(NamedTuple):
    """The logit gradient is multiplied by 2 ** -`exponent`, and the sums by its inverse.

    With `is_inspected`, each pass is checked when it ends, and a non-finite activation or loss
    raises GradientOverflowError. With `is_final` too, so does a gradient that overflows.
    `final_parameters` is set in a refinement. These may overflow, so they keep the gradient of an
    earlier computation, except in elements that change by at most `tolerance`.
    The grids of quantized parameters do not depend on `exponent`, but are 2 ** `grid_bits` times
    coarser than their multipliers say, except those that have `shifts`.
    `embedding_factor` multiplies the first half of each embedding in a probe (`noise_check.py`).
    """

    exponent: int = 0
    is_inspected: bool = False
    is_final: bool = False
    final_parameters: frozenset[Parameter] | None = None
    tolerance: float = 0.0
    grid_bits: int = 0
    shifts: Mapping[Parameter, GridShift] = {}
    embedding_factor: float = 1.0

    @property
    def is_probe(self) -> bool:
        """Whether every gradient is kept, and only compared with the new one."""
        return self.embedding_factor != 1

    @property
    def factor(self) -> float:
        """The factor of the logit gradient."""
        return 2.0**-self.exponent

    def get_shift(self, parameter: Parameter) -> GridShift:
        """Return the shift of the grid of `parameter`."""
        return self.shifts.get(parameter) or GridShift(self.grid_bits)

    def replace_grid(self, other: "StepScale") -> "StepScale":
        """Return this scale with the grids of `other`."""
        return self._replace(grid_bits=other.grid_bits, shifts=other.shifts)

    def keeps_gradient(self, parameter: Parameter) -> bool:
        """Return whether the gradient of `parameter` may change only within `tolerance`."""
        return self.is_probe or parameter in (self.final_parameters or ())


def find_lowest_exponent(exponent: int, headroom: int, minimum: int, margin_bits: int = 0) -> int:
    """Return the lowest exponent in [`minimum`, `exponent`] with headroom above `margin_bits`."""
    decrement_count = max(0, headroom - margin_bits - 1) // EXPONENT_INCREMENT
    return max(minimum, exponent - decrement_count * EXPONENT_INCREMENT)
