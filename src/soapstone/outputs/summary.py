"""`summary.json`: the measured speed and memory of a run."""

import statistics
from collections.abc import Sequence

import msgspec

from soapstone.protocol.checkpoint import HistoryRow


class Summary(msgspec.Struct, frozen=True):
    """`tokens_per_second` is goodput, recoveries included. `step_seconds` is the median."""

    tokens_per_second: float
    step_seconds: float
    peak_memory_bytes: int
    recovery_count: int


def compute_goodput(rows: Sequence[HistoryRow]) -> float:
    """Return target tokens per second from the start of the first row to the last commit."""
    elapsed_seconds = rows[-1].committed_at - rows[0].committed_at + rows[0].step_seconds
    # The wall clock may have been set back between two commits.
    seconds = max(elapsed_seconds, sum(row.step_seconds for row in rows))
    return sum(row.metrics.target_tokens for row in rows) / seconds


def build_summary(
    rows: Sequence[HistoryRow], peak_memory_bytes: int, recovery_count: int
) -> Summary:
    """Return the summary of the consecutive, non-empty `rows`."""
    step_seconds = statistics.median(row.step_seconds for row in rows)
    return Summary(compute_goodput(rows), step_seconds, peak_memory_bytes, recovery_count)
