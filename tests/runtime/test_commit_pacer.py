"""The delay of a commit, with a clock that only sleeping advances."""

from types import SimpleNamespace

import pytest

from soapstone.runtime import commit_pacer
from soapstone.runtime.commit_pacer import CommitPacer


@pytest.mark.parametrize(
    ("step_seconds", "busy_seconds", "expected_seconds"),
    [(10, 0, 0), (10, 1, 1), (10, 100, 2), (100, 100, 5)],
)
def test_a_commit_waits_while_the_node_is_busy_up_to_a_deadline(
    monkeypatch, step_seconds, busy_seconds, expected_seconds
):
    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    clock.sleep = lambda seconds: setattr(clock, "now", clock.now + seconds)
    monkeypatch.setattr(commit_pacer, "time", clock)
    pacer = CommitPacer(lambda: clock.now < step_seconds + busy_seconds, max_seconds=5)
    pacer.start_commit()
    pacer.wait_for_turn()
    assert clock.now == 0
    clock.now = step_seconds
    pacer.start_commit()
    pacer.wait_for_turn()
    assert clock.now - step_seconds == pytest.approx(expected_seconds, abs=0.01)
