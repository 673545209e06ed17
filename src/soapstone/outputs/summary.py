"""`summary.json`: the measured speed and memory of a run."""

import statistics
from array import array
from collections.abc import Iterable

import msgspec

from soapstone.protocol.checkpoint import HistoryRow


class Summary(msgspec.Struct, frozen=True):
    """The content of `summary.json`.

    `tokens_per_second` is goodput, recoveries included. `step_seconds` is the median.
    """

    tokens_per_second: float
    step_seconds: float
    peak_memory_bytes: int
    recovery_count: int


class RunTotals:
    """The totals of consecutive history rows that a summary needs. It uses 8 bytes a step."""

    def __init__(self, rows: Iterable[HistoryRow] = ()) -> None:
        self.step_seconds = array("d")
        self._input_tokens = 0
        self._start_time = self._stop_time = 0.0
        for row in rows:
            self.add_row(row)

    def add_row(self, row: HistoryRow) -> None:
        """Add the row that follows the last one."""
        if not self.step_seconds:
            self._start_time = row.committed_at - row.step_seconds
        self._stop_time = row.committed_at
        self._input_tokens += row.metrics.input_tokens
        self.step_seconds.append(row.step_seconds)

    def compute_goodput(self) -> float:
        """Return input tokens per second from the start of the first row to the last commit."""
        # The wall clock may have been set back between two commits.
        return self._input_tokens / max(self._stop_time - self._start_time, sum(self.step_seconds))


def build_summary(totals: RunTotals, peak_memory_bytes: int, recovery_count: int) -> Summary:
    """Return the summary of `totals`, which has at least one row."""
    step_seconds = statistics.median(totals.step_seconds)
    return Summary(totals.compute_goodput(), step_seconds, peak_memory_bytes, recovery_count)
