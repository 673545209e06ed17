"""Open bugs of the redo log's retention."""

import pytest

from tests.simulation.events import ViolationError
from tests.simulation.restore_schedule import run_schedule


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="a pinned chain has four gradients")
def test_a_pinned_step_keeps_no_more_links_than_the_snapshot_interval(monkeypatch):
    run_schedule(4135, monkeypatch)
