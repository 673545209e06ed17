"""The results of one step, which are the same for every plan."""

from typing import Annotated

import msgspec

MAX_GRID_BITS = 96


class OptimizerScalars(msgspec.Struct, frozen=True, omit_defaults=True):
    """The part of the training state that a step leaves beside the chunks and the exponent.

    `skipped_step_count` steps so far have applied no update. The next int8 grid is
    2 ** `grid_bits` times coarser than the second moment suggests (`optimizer/grid.py`).
    Both stay 0 in a job whose `gradient_version` is below 3.
    """

    skipped_step_count: Annotated[int, msgspec.Meta(ge=0)] = 0
    grid_bits: Annotated[int, msgspec.Meta(ge=-MAX_GRID_BITS, le=MAX_GRID_BITS)] = 0


class StepMetrics(msgspec.Struct, frozen=True, omit_defaults=True):
    """The scalars of one step. `gradient_norm` is the norm before clipping.

    A skipped step has no `loss`, no `gradient_norm` and no `target_tokens`. The step's gradient was
    computed at scale 2 ** -`gradient_exponent`. `next_gradient_exponent` and `optimizer_scalars`
    are part of the training state: the next step starts with them. `validation_losses` are those of
    `Job.validation.parts`, with None for a part without targets. `masked_tokens` counts the targets
    that a loss mask excluded. `statistics` has the (name, values) of each total that the step logs.
    """

    step: int
    loss: float | None
    gradient_norm: float | None
    learning_rate: float
    target_tokens: int
    validation_loss: float | None = None
    gradient_exponent: int = 0
    next_gradient_exponent: int = 0
    validation_losses: tuple[float | None, ...] = ()
    masked_tokens: int = 0
    statistics: tuple[tuple[str, tuple[float, ...]], ...] = ()
    optimizer_scalars: OptimizerScalars = OptimizerScalars()

    @property
    def input_tokens(self) -> int:
        """The number of tokens that the step has computed on."""
        return self.target_tokens + self.masked_tokens

    @property
    def is_skipped(self) -> bool:
        """Whether the step left the weights and moments unchanged."""
        return self.loss is None
