"""Whether a pass over samples trains or validates."""

from enum import Enum


class Mode(Enum):
    """Training computes gradients and applies dropout. Validation computes only the loss."""

    TRAINING = "training"
    VALIDATION = "validation"
