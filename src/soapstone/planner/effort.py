"""Planning time that is counted instead of measured, so that equal inputs give equal plans."""

from enum import Enum


class Operation(Enum):
    """The planner's frequent operations, with their seconds on one core of a Zen 5."""

    PROFILE_SHARD = 60e-6
    MEASURE_EDGE = 45e-6
    SUM_OPERATOR = 3e-6
    ELIMINATE_OPERATOR = 8e-6
    BOUND_SHAPE = 15e-6
    PREPARE_STAGE = 300e-6
    PREPARE_NODE = 1e-6
    SIMULATE_EVENT = 4e-6
    LOWER_BYTE = 25e-9


class Effort:
    """About the `seconds` that the operations so far took."""

    seconds = 0.0

    def add(self, operation: Operation, count: int = 1) -> None:
        """Record `count` operations."""
        self.seconds += operation.value * count
