"""A job's history, reduced to a bounded number of points."""

import threading
import time
from collections.abc import Callable, Iterable

import msgspec

from soapstone.protocol.api import MAX_HISTORY_ROWS
from soapstone.protocol.checkpoint import HistoryRow

MAX_POINT_COUNT = 600
READ_BUDGET_SECONDS = 0.5


class Point(msgspec.Struct, frozen=True, kw_only=True):
    """One point of a curve: the `step_count` consecutive steps that end at `step`.

    `loss` and `step_seconds` are means, and `validation_loss` is the last one among the steps. The
    losses leave out the `skipped_count` skipped steps, and are None if all steps were skipped.
    """

    step: int
    step_count: int
    skipped_count: int
    loss: float | None
    min_loss: float | None
    max_loss: float | None
    validation_loss: float | None
    target_tokens: int
    step_seconds: float


class Curves(msgspec.Struct, frozen=True):
    """The points of the history so far. Unless `is_complete`, another request reads more of it."""

    points: list[Point]
    is_complete: bool


def summarize_row(row: HistoryRow) -> Point:
    """Return the point of one step."""
    metrics = row.metrics
    return Point(
        step=metrics.step,
        step_count=1,
        skipped_count=int(metrics.is_skipped),
        loss=metrics.loss,
        min_loss=metrics.loss,
        max_loss=metrics.loss,
        validation_loss=metrics.validation_loss,
        target_tokens=metrics.target_tokens,
        step_seconds=row.step_seconds,
    )


def merge_points(first: Point, second: Point) -> Point:
    """Return the point of the steps of `first` followed by those of `second`."""
    step_count = first.step_count + second.step_count
    weight = second.step_count / step_count
    skipped_count = first.skipped_count + second.skipped_count
    points = (first, second)
    loss_sum = sum((p.loss or 0.0) * (p.step_count - p.skipped_count) for p in points)
    validated = first if second.validation_loss is None else second
    return Point(
        step=second.step,
        step_count=step_count,
        skipped_count=skipped_count,
        loss=loss_sum / (step_count - skipped_count) if skipped_count < step_count else None,
        min_loss=min((p.min_loss for p in points if p.min_loss is not None), default=None),
        max_loss=max((p.max_loss for p in points if p.max_loss is not None), default=None),
        validation_loss=validated.validation_loss,
        target_tokens=first.target_tokens + second.target_tokens,
        step_seconds=first.step_seconds + weight * (second.step_seconds - first.step_seconds),
    )


class CurveBuilder:
    """Reads each row once, and doubles the steps per point whenever there are too many points."""

    def __init__(self) -> None:
        self._points: list[Point] = []
        self._steps_per_point = 1
        self._lock = threading.Lock()

    def update_curves(self, read_history: Callable[[int, int], list[HistoryRow]]) -> Curves:
        """Add new rows, from `read_history(after_step, limit)`, for a limited time."""
        deadline = time.monotonic() + READ_BUDGET_SECONDS
        with self._lock:
            while time.monotonic() < deadline:
                rows = read_history(self._points[-1].step if self._points else 0, MAX_HISTORY_ROWS)
                self._add_points(map(summarize_row, rows))
                while len(self._points) > MAX_POINT_COUNT:
                    points = self._points
                    self._points = []
                    self._steps_per_point *= 2
                    self._add_points(points)
                if len(rows) < MAX_HISTORY_ROWS:
                    return Curves(list(self._points), is_complete=True)
            return Curves(list(self._points), is_complete=False)

    def _add_points(self, points: Iterable[Point]) -> None:
        for point in points:
            if self._points and self._points[-1].step_count < self._steps_per_point:
                self._points[-1] = merge_points(self._points[-1], point)
            else:
                self._points.append(point)
