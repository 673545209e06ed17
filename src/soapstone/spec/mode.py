"""What a pass over samples is for."""

from enum import Enum


class Mode(Enum):
    """Training computes gradients and applies dropout. Validation computes only the loss."""

    TRAINING = "training"
    VALIDATION = "validation"
