"""What storing every step costs, and the choice between full state and the redo log."""

from math import ceil

from soapstone.planner import rates
from soapstone.spec.job import Job


def get_written_bytes_per_element(snapshot_interval: int) -> float:
    """Return the mean bytes that a step adds to one copy."""
    gradient_bytes = (snapshot_interval - 1) * rates.GRADIENT_BYTES_PER_ELEMENT
    return (rates.STATE_BYTES_PER_ELEMENT + gradient_bytes) / snapshot_interval


def get_disk_bytes_per_element(job: Job, snapshot_interval: int) -> int:
    """Return the peak disk space per owned element, for its own copy and a partner's equal share.

    At the peak, a full snapshot is being written while the previous one and its log are needed.
    """
    snapshot_bytes = rates.STATE_BYTES_PER_ELEMENT * (2 + (job.checkpoint.keep_latest or 0))
    log_bytes = (snapshot_interval - 1) * get_written_bytes_per_element(snapshot_interval)
    return 2 * (snapshot_bytes + ceil(log_bytes))
