"""The reasons for which a worker's executor waits."""

from enum import StrEnum


class WaitReason(StrEnum):
    """What a wait was for. The values appear in timelines and in a job's status."""

    FILL = "fill"  # The node's first input of the step, which its sender had not yet computed.
    UPSTREAM = "upstream"  # A later input of a forward task, likewise.
    DOWNSTREAM = "downstream"  # An input gradient, likewise.
    DRAIN = "drain"  # Other nodes' tasks, after the node's last one.
    TRANSFER = "transfer"  # An input whose bytes were arriving.
    SLOT = "slot"  # An outbox that was still sending, or an inbox that was opened late.
    RANK = "rank"  # Another rank of the same replica.
    WEIGHTS = "weights"
    GRADIENTS = "gradients"  # The exchange of gradients, and the step's barrier.
    COMMIT = "commit"  # The commit of the previous step.
    SAMPLES = "samples"  # The read of the step's tokens.
    VALIDATION = "validation"  # All of a validation, with its compute.
    INPUT = "input"  # Any task's input. `attribute_waits` replaces it by one of the first four.
    OTHER = "other"
