"""The delay of a commit, on a simulated clock."""

import pytest

from soapstone.runtime import commit_pacer
from soapstone.runtime.commit_pacer import MAX_DELAY_FRACTION, CommitPacer

STEP_SECONDS = 50.0
CHUNK_COUNT = 100


class Clock:
    def __init__(self):
        self.now = 0.0

    def monotonic(self):
        return self.now

    def sleep(self, seconds):
        self.now += seconds


@pytest.mark.parametrize(
    ("busy_seconds", "write_seconds", "expected_delay"),
    [
        (0.0, 1.0, 0.0),
        (2.5, 1.0, 2.5),
        (STEP_SECONDS, 1.0, MAX_DELAY_FRACTION * STEP_SECONDS),
        (STEP_SECONDS, 0.6 * STEP_SECONDS, 0.0),
    ],
    ids=["idle", "briefly busy", "always busy", "slow disk"],
)
def test_a_commit_waits_for_a_bounded_time(
    monkeypatch, busy_seconds, write_seconds, expected_delay
):
    clock = Clock()
    monkeypatch.setattr(commit_pacer, "time", clock)
    pacer = CommitPacer(lambda: clock.now % STEP_SECONDS < busy_seconds, max_pause_seconds=1.0)
    delays = []
    for step in range(3):
        clock.now = step * STEP_SECONDS
        with pacer.pace_commit():
            for _ in range(CHUNK_COUNT):
                pause_start = clock.now
                pacer.wait_for_turn()
                assert clock.now - pause_start < 1.1
                clock.sleep(write_seconds / CHUNK_COUNT)
        delays.append(clock.now - step * STEP_SECONDS - write_seconds)
    assert delays == pytest.approx([0.0, expected_delay, expected_delay], abs=0.1)
