"""The progress display: a live bar on a terminal, and otherwise one plain line per step."""

import sys
import time
from collections import deque
from collections.abc import Sequence
from typing import Self, TextIO

import msgspec
from rich.console import Console
from rich.progress import BarColumn, Progress, TextColumn

from soapstone.data.schedule import SampleSchedule
from soapstone.outputs.step_log import build_step_lines, get_named_validation_losses
from soapstone.outputs.summary import RunTotals
from soapstone.protocol.checkpoint import HistoryRow
from soapstone.spec.job import Job
from soapstone.spec.step_sizes import estimate_tokens
from soapstone.spec.terminal_text import escape_controls
from soapstone.spec.units import format_seconds

RECENT_STEP_COUNT = 20
PLAIN_REPORT_SECONDS = 30.0
MAX_SHOWN_SOURCES = 8


class ProgressDisplay:
    """A context manager that shows the progress of `job` on `stream`.

    With `list_steps`, every step gets a line on a terminal too.
    """

    def __init__(self, job: Job, stream: TextIO, list_steps: bool = False) -> None:
        self._job = job
        self._is_terminal = stream.isatty()
        self._list_steps = list_steps or not self._is_terminal
        self._recent_rows: deque[HistoryRow] = deque(maxlen=RECENT_STEP_COUNT)
        self._printed_at = time.monotonic()
        self._console = Console(file=stream, markup=False, highlight=False, emoji=False)
        self._bar = Progress(
            BarColumn(bar_width=16),
            TextColumn("{task.description}", markup=False),
            console=self._console,
            refresh_per_second=4,
            transient=True,
        )
        self._task = self._bar.add_task("starting", total=job.last_step - job.start_step)

    def __enter__(self) -> Self:
        if self._is_terminal:
            self._bar.start()
        return self

    def __exit__(self, *_: object) -> None:
        if self._is_terminal:
            self._bar.stop()

    def show_message(self, message: str) -> None:
        """Print `message` above the bar."""
        self._console.out(escape_controls(message))
        self._printed_at = time.monotonic()

    def show_rows(self, rows: Sequence[HistoryRow]) -> None:
        """Show newly committed steps."""
        lines = []
        for row in rows:
            if self._recent_rows and self._recent_rows[-1].generation != row.generation:
                self._recent_rows.clear()
            self._recent_rows.append(row)
            metrics = row.metrics
            is_notable = metrics.validation_loss is not None or metrics.step == self._job.last_step
            if self._list_steps or is_notable:
                step = f"step {metrics.step}/{self._job.last_step}"
                lines.append(step + self._format_metrics(metrics.step))
        if lines:
            self.show_message("\n".join(lines))

    def show_position(self, committed_step: int, step_fraction: float) -> None:
        """Show that `step_fraction` of the step after `committed_step` is computed."""
        position = min(committed_step + step_fraction, self._job.last_step)
        step = min(committed_step + 1, self._job.last_step)
        text = f"step {step}/{self._job.last_step} at {position - step + 1:4.0%}"
        if self._is_terminal:
            completed = position - self._job.start_step
            description = text + self._format_metrics(position)
            self._bar.update(self._task, completed=completed, description=description)
        elif step_fraction and time.monotonic() - self._printed_at > PLAIN_REPORT_SECONDS:
            self.show_message(text)

    def _format_metrics(self, position: float) -> str:
        if not self._recent_rows:
            return ""
        metrics = self._recent_rows[-1].metrics
        text = "  skipped" if metrics.is_skipped else f"  loss {metrics.loss:.4f}"
        if metrics.gradient_exponent:
            text += f"  gradient scale 2^{-metrics.gradient_exponent}"
        if metrics.validation_loss is not None:
            text += f"  validation loss {metrics.validation_loss:.4f}"
        if 0 < len(losses := get_named_validation_losses(self._job, metrics)) <= MAX_SHOWN_SOURCES:
            text += f" ({', '.join(f'{name} {loss:.4f}' for name, loss in losses.items())})"
        totals = RunTotals(self._recent_rows)
        text += f"  {totals.compute_goodput():,.0f} tokens/s"
        job = self._job
        recent_tokens = estimate_tokens(job, metrics.step - len(self._recent_rows), metrics.step)
        remaining_tokens = estimate_tokens(job, int(position), job.last_step)
        remaining_tokens -= position % 1 * estimate_tokens(job, int(position), int(position) + 1)
        seconds = sum(totals.step_seconds) * remaining_tokens / recent_tokens
        return f"{text}  ETA {format_seconds(round(seconds))}"


class JsonDisplay(ProgressDisplay):
    """Prints the lines of `steps.jsonl` on standard output, and messages on standard error."""

    def __init__(self, job: Job) -> None:
        super().__init__(job, sys.stderr)
        self._is_terminal = False
        self._schedule = SampleSchedule(job)

    def show_rows(self, rows: Sequence[HistoryRow]) -> None:
        """Print one JSON object per row."""
        for line in build_step_lines(self._job, rows, self._schedule):
            print(msgspec.json.encode(line).decode())
        sys.stdout.flush()
