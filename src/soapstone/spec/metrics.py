"""The results of one step, which are the same for every plan."""

import msgspec


class StepMetrics(msgspec.Struct, frozen=True, omit_defaults=True):
    """The scalars of one step. `gradient_norm` is the norm before clipping.

    A skipped step has no `loss`, no `gradient_norm` and no `target_tokens`. The step's gradient was
    computed at scale 2 ** -`gradient_exponent`. `next_gradient_exponent` is part of the training
    state: the next step starts with it. `validation_losses` are those of `Job.validation.parts`,
    with None for a part without targets. `masked_tokens` counts the targets that a loss mask
    excluded. `statistics` has the (name, values) of each total that the step logs.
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

    @property
    def input_tokens(self) -> int:
        """The number of tokens that the step has computed on."""
        return self.target_tokens + self.masked_tokens

    @property
    def is_skipped(self) -> bool:
        """Whether the step left the weights and moments unchanged."""
        return self.loss is None
