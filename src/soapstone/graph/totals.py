"""Named integer sums over the tokens of a step, such as its loss."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass


@dataclass(frozen=True, eq=False)
class Total:
    """`size` integers of any magnitude, each summed over all passes of a step on all nodes.

    Terms must be functions of units that the job defines, such as token blocks or samples, so that
    no plan changes a sum. With `summarize`, a training step logs `summarize(sums, target_tokens)`
    in `StepMetrics.statistics`. Totals of one `name` give one list there, in the graph's order.
    """

    name: str
    size: int = 1
    summarize: Callable[[Sequence[int], int], float] | None = None


LOSS = Total("loss")
"""The cross-entropy of the unmasked targets, in fixed point."""

TOKENS = Total("tokens", 2)
"""The number of input tokens, and the number of unmasked targets."""
