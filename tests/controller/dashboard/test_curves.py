"""The reduction of a history to points."""

from statistics import fmean

import pytest
from msgspec.structs import replace

from soapstone.controller.dashboard.curves import (
    MAX_POINT_COUNT,
    CurveBuilder,
    merge_points,
    summarize_row,
)
from tests.support.history import generate_row

ROWS = [generate_row(step) for step in range(1, 10_001)]


def build_points(builder, row_count, requests=None):
    def read_history(after_step, limit):
        if requests is not None:
            requests.append(after_step)
        return ROWS[after_step : min(after_step + limit, row_count)]

    while not (curves := builder.update_curves(read_history)).is_complete:
        pass
    return curves.points


def test_a_short_history_has_one_point_per_step():
    assert build_points(CurveBuilder(), 0) == []
    points = build_points(CurveBuilder(), MAX_POINT_COUNT)
    assert [point.loss for point in points] == [row.metrics.loss for row in ROWS[:MAX_POINT_COUNT]]


def test_the_losses_of_a_point_leave_out_skipped_steps():
    skipped = summarize_row(replace(ROWS[0], metrics=replace(ROWS[0].metrics, loss=None)))
    skipped = merge_points(skipped, skipped)
    assert {skipped.loss, skipped.min_loss, skipped.max_loss} == {None}
    point = merge_points(skipped, summarize_row(ROWS[2]))
    assert {point.loss, point.min_loss, point.max_loss} == {ROWS[2].metrics.loss}


def test_points_keep_the_mean_the_extremes_and_the_validation_loss():
    points = build_points(CurveBuilder(), 10_000)
    assert [point.step for point in points] == [*range(32, 10_000, 32), 10_000]
    for point in points:
        rows = ROWS[point.step - point.step_count : point.step]
        losses = [row.metrics.loss for row in rows]
        assert (point.min_loss, point.max_loss) == (min(losses), max(losses))
        assert point.loss == pytest.approx(fmean(losses))
        assert point.step_seconds == pytest.approx(fmean(row.step_seconds for row in rows))
        assert point.target_tokens == 2**20 * len(rows)
    expected = [row.metrics.validation_loss for row in ROWS[1999::2000]]
    assert [point.validation_loss for point in points if point.validation_loss] == expected


def test_an_update_reads_only_new_rows():
    builder = CurveBuilder()
    requests = []
    build_points(builder, 9_990)
    points = build_points(builder, 10_000, requests)
    assert requests == [9_990]
    assert (points[-1].step, points[-1].step_count) == (10_000, 16)
