"""Each rule of the log has a history that keeps the promises with it, and breaks one without it."""

import pytest

from tests.support.simulation import mutants
from tests.support.simulation.events import ViolationError
from tests.support.simulation.history import History

PAUSED_JOB = "submit; train 3; pause; wait 5; snapshot"
STALE_PAIR = f"nodes 4; {PAUSED_JOB}; pin a; wait 1; kill 0 1; pin b; kill 2 3"
CASES = {
    mutants.remove_store_condition: (
        f"nodes 3; {PAUSED_JOB}; pin a; restore live; attempt add_account ada",
        "one history",
    ),
    mutants.remove_gap_check: (
        f"nodes 3; {PAUSED_JOB}; lose_append 0; add_account ada; pin a; kill 1; restore; served",
        "no loss: a takeover",
    ),
    mutants.remove_second_copy: (
        f"nodes 3; {PAUSED_JOB}; kill 1 2; attempt pin a; kill 0; restore; start 1 2; served",
        "no loss",
    ),
    mutants.remove_fence: (
        f"nodes 3; {PAUSED_JOB}; hold_requests; attempt pin a seconds=0.2; restore live; "
        "take_over; release_requests",
        "no loss|one history",
    ),
    mutants.remove_witness_epochs: (
        f"nodes 3; {PAUSED_JOB}; stop_clock; failover count=5; restore; served",
        "hang: no service",
    ),
    mutants.remove_epoch_order: (
        f"nodes 3; {PAUSED_JOB}; kill 1 2; attempt pin a; start 3 4 gap=1; retire 1; wait 1; "
        "kill all; restore; start 1 2; served; kill all; restore; start 0 3 4; wait 1; start 1 2; "
        "served",
        "hang: no service",
    ),
    mutants.remove_store_candidate: (f"{STALE_PAIR}; failover; start 0 1; served", "no loss"),
    mutants.remove_write_back: (
        f"nodes 3; {PAUSED_JOB}; hold_requests; attempt pin a seconds=0.2; failover; kill all; "
        "restore; start all; served",
        "no loss",
    ),
    mutants.remove_witness_evidence: (
        f"{STALE_PAIR}; restore unmarked; start 0 1; wait 10",
        "no loss",
    ),
    mutants.remove_restore_quorum: (f"{STALE_PAIR}; restore; start 0 1; wait 10", "no loss"),
    mutants.remove_replica_id: (f"{STALE_PAIR}; restore; wipe 2; start 0 1; wait 10", "no loss"),
    mutants.remove_old_set_write: (
        f"nodes 3; {PAUSED_JOB}; kill all; start 3 4; attempt pin a; kill all; restore; "
        "start 0 1 2; served",
        "no loss",
    ),
    mutants.remove_old_set_read: (
        f"nodes 3; {PAUSED_JOB}; drain 0 1 2; wait 3; start 3 4 5 6 7; wait_for_proposal; "
        "hang 0 1 2; wait 0.5; kill all; restore; start 0 1 2; pin a; kill all; restore; "
        "start 3 4 5 6 7; wait 10",
        "no loss",
    ),
    mutants.remove_new_timeline: (
        f"{STALE_PAIR}; restore; start 0 1; refused; override",
        "no loss",
    ),
    mutants.remove_lost_step_suspicion: (
        f"nodes 3; {PAUSED_JOB}; resume; train 9; export; kill all; restore; start 3 4; refused; "
        "override; export_is suspect",
        "verdict",
    ),
}


@pytest.mark.parametrize("name", mutants.MUTANTS)
def test_a_history_breaks_a_promise_only_without_its_rule(name, monkeypatch):
    remove_rule = mutants.MUTANTS[name]
    text, expected_violation = CASES[remove_rule]
    History(1, monkeypatch).run(text)
    remove_rule(monkeypatch)
    with pytest.raises(ViolationError, match=f"^({expected_violation})"):
        History(1, monkeypatch).run(text)
