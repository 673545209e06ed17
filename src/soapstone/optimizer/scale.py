"""The power of two by which a step scales its gradients to fit the fixed-point range."""

from typing import NamedTuple


class StepScale(NamedTuple):
    """The logit gradient is multiplied by 2 ** -`exponent`, and the sums by its inverse."""

    exponent: int = 0
