"""Stale witnesses that answer first do not move the visible step back."""

import pytest

from tests.support.simulation.history import History, list_cases

PAUSED_JOB = "submit; train 3; pause; wait 5; snapshot; save_disks"
STALE_PAIR = f"nodes 4; {PAUSED_JOB}; kill 2 3; resume; train 20; kill 0 1"

HISTORIES = {
    "after_a_restart": f"{STALE_PAIR}; restore unmarked; wait 20; start 2 3; wait (0.5|2|8)",
    "after_a_reboot": f"{STALE_PAIR}; restore unmarked reboot; start 2 3; wait (60|115)",
    "one_holder_has_an_old_disk": (
        f"nodes 3; {PAUSED_JOB}; kill 2; resume; train 20; kill 0 1; "
        "restore (marked|unmarked) reboot; revert_disks 0; start 2; wait 60"
    ),
    "retired_witnesses_have_returned": (
        f"nodes 2; {PAUSED_JOB}; kill 0 1; start 2 3; wait 1; retire 0 1; drain 0 1; start 0 1; "
        "resume; train 20; kill all; (restore|lose_metadata); start 0 1; wait 200"
    ),
    "replaced_witnesses_have_returned": (
        f"nodes 5; {PAUSED_JOB}; kill 0 1; start 5 6; wait 10; start 0 1; resume; train 20; "
        "kill all; restore unmarked; start 0 1; wait 200"
    ),
}


@pytest.mark.parametrize("text", list_cases(HISTORIES))
def test_a_late_witness_is_awaited(text, monkeypatch):
    History(1, monkeypatch).run(f"{text}; start all; served; step_is 20")


@pytest.mark.parametrize("event", ["wait 121", "retire 3; wait 2"])
def test_a_dead_witness_delays_a_cold_start_only_until_a_timeout_or_a_drain(event, monkeypatch):
    history = History(1, monkeypatch)
    history.run_events(f"nodes 4; {PAUSED_JOB}; kill 3; restore reboot; refused 3; {event}")
    assert history.world.find_current_controller()
    history.world.close()
