"""The results of one step, which are the same for every plan."""

import msgspec


class StepMetrics(msgspec.Struct, frozen=True):
    """The scalars of one step. `gradient_norm` is the norm before clipping."""

    step: int
    loss: float
    gradient_norm: float
    learning_rate: float
    target_tokens: int
    validation_loss: float | None = None
