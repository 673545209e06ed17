"""The causes for which a worker's executor waits."""

from enum import StrEnum


class WaitCause(StrEnum):
    """What an idle executor waits for. docs/scheduling.md describes each."""

    FILL = "fill"
    UPSTREAM = "upstream"
    DOWNSTREAM = "downstream"
    TRANSFER = "transfer"
    SLOT = "slot"
    SAMPLES = "samples"
    WEIGHTS = "weights"
    PARTNER_RANK = "partner_rank"
    DRAIN = "drain"
    GRADIENT_EXCHANGE = "gradient_exchange"
    BARRIER = "barrier"
    COMMIT = "commit"
