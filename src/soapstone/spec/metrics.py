"""The results of one step, which are the same for every plan."""

from typing import NamedTuple

import msgspec


class TargetCounts(NamedTuple):
    """The targets of a batch that count in the loss, and those that loss masks exclude."""

    unmasked: int = 0
    masked: int = 0

    @property
    def unmasked_fraction(self) -> float:
        """The fraction of the targets that count."""
        return self.unmasked / (self.unmasked + self.masked)


class LayerNorms(msgspec.Struct, frozen=True, array_like=True):
    """The norms of a layer's gradient before clipping, and of its weights before the update."""

    layer: str
    gradient_norm: float
    weight_norm: float


class StepMetrics(msgspec.Struct, frozen=True, omit_defaults=True):
    """The scalars of one step. `gradient_norm` is the norm before clipping.

    A skipped step has no `loss`, no `gradient_norm` and no `target_tokens`. The step's gradient was
    computed at scale 2 ** -`gradient_exponent`. `next_gradient_exponent` is part of the training
    state: the next step starts with it. `validation_losses` are those of `Job.validation.parts`.

    `target_tokens` count in the loss, and `masked_tokens` are the targets that loss masks exclude.
    A step with only those is skipped, and such a part has no validation loss.

    For each layer with experts, `max_expert_loads` and `min_expert_loads` have the tokens of its
    busiest and its least busy expert, over the mean. `balancing_loss` is before its coefficient.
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
    balancing_loss: float | None = None
    max_expert_loads: tuple[float, ...] = ()
    min_expert_loads: tuple[float, ...] = ()
    masked_tokens: int = 0
    layer_norms: tuple[LayerNorms, ...] = ()

    @property
    def input_tokens(self) -> int:
        """The tokens that the model has processed, which token rates count."""
        return self.target_tokens + (0 if self.is_skipped else self.masked_tokens)

    @property
    def is_skipped(self) -> bool:
        """Whether the step left the weights and moments unchanged."""
        return self.loss is None
