"""Restores that look exactly like states in which the cluster must continue. See promises.md."""

import pytest

from tests.support.simulation.events import ViolationError
from tests.support.simulation.history import History, list_cases

PAUSED_JOB = "submit; train 3; pause; wait 5; snapshot; save_disks"
LIMITS = {
    "every_disk_is_rolled_back": (
        f"nodes 2; {PAUSED_JOB}; resume; train 20; kill all; restore; revert_disks all"
    ),
    "only_old_witnesses_answer_an_unmarked_restore": (
        f"nodes 4; {PAUSED_JOB}; kill 0 1; pin a; kill 2 3; restore unmarked; start 0 1"
    ),
    "one_holder_is_old_and_the_other_absent": (
        f"nodes 3; {PAUSED_JOB}; kill 2; pin a; kill 0 1; restore; revert_disks 0; start 2"
    ),
    "retired_witnesses_return_without_their_successors": (
        f"nodes 2; {PAUSED_JOB}; kill 0 1; start 2 3; wait 1; retire 0 1; pin a; kill 2 3; "
        "restore; start 0 1"
    ),
}


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="no evidence is reachable")
@pytest.mark.parametrize("text", list_cases(LIMITS))
def test_a_restore_without_evidence_undoes_nothing(text, monkeypatch):
    History(1, monkeypatch).run(f"{text}; wait 20")
