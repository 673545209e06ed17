"""The file `position` stops no caller, and tells a restart from a possible rollback."""

import os
import time

import pytest

from soapstone.controller.log import state_file
from soapstone.controller.log.state_file import MAX_CURRENT_SECONDS, StateFile
from soapstone.controller.timeouts import Timeouts
from soapstone.protocol.witness import LogState, Position

TIMEOUTS = Timeouts()


def build_state(sequence):
    return LogState(log_id="a", position=Position(0, 1, sequence))


def test_a_hung_write_blocks_no_caller(tmp_path):
    file = StateFile(tmp_path / "position")
    os.mkfifo(tmp_path / "position")  # Opening it blocks until it has a reader.
    for sequence in range(1000):
        file.record_state(build_state(sequence))
    assert file.state == build_state(999)
    (tmp_path / "position").read_bytes()


@pytest.mark.parametrize(
    ("event", "expected_seconds"),
    [("restart", 0), ("long_stop", 15), ("copy", 15), ("standby_only", 15), ("reboot", 120)],
)
def test_only_a_recent_original_spares_the_wait(tmp_path, monkeypatch, event, expected_seconds):
    monkeypatch.setattr(state_file, "MAX_WRITE_SECONDS", 60)
    monkeypatch.setattr(state_file, "MAX_CHANGE_DELAY_SECONDS", 20)
    path = tmp_path / "position"
    now = time.time()
    assert StateFile(path).get_wait_seconds(TIMEOUTS) == 15
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: now - 30 * (event == "copy"))
        StateFile(path).record_state(build_state(1), is_latest=event != "standby_only")
    if event == "reboot":
        monkeypatch.setattr(state_file, "read_boot_id", lambda: "another")
    monkeypatch.setattr(
        time, "time", lambda: now + 2 * MAX_CURRENT_SECONDS * (event == "long_stop")
    )
    file = StateFile(path)
    assert (file.state, file.get_wait_seconds(TIMEOUTS)) == (build_state(1), expected_seconds)
    file.record_state(build_state(1), is_latest=True)
    assert file.get_wait_seconds(TIMEOUTS) == 0
