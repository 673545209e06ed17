"""Histories of restores, which `history.py` runs and checks against every promise."""

import pytest

from soapstone.protocol import registry
from tests.support.simulation.history import TWO_TIMELINES, History, list_cases

PAUSED_JOB = (
    "nodes 3; drain 2; submit; train 3; (cancel; archive|wait 0); snapshot; resume; train 20; "
    "pause; kill all"
)
CANCELLED_JOB = "nodes 3; submit keep_every=10; train 12; pin best 10; cancel; snapshot; kill 1 2"
LOSE_COMMAND = "kill 0; restore; start 1 2; served"
WRONG_JOB = "nodes 3; submit keep_every=10; miscompute 14; finish; export 20"
OVERRIDE = "kill all; restore; start 3 4; refused; override"

RESTORES = {
    "a_frozen_controller_wakes_in_its_restored_term": (
        "nodes 3; submit; train 3; pause; wait 5; snapshot; freeze_controller 10; take_over; "
        "wait 4; pin a; wait 4; kill all; kill_controller; restore live; wait 10"
    ),
    "kept_steps_and_pins": (
        "nodes 4; submit keep_every=5 keep_latest=2; train 7; snapshot; train 11; pin best 10; "
        "finish; restore unmarked; served; failover"
    ),
    "update_and_stop": (
        "nodes 4; submit keep_every=5; train 3; snapshot; update; train 12; "
        "(pause|cancel|finish); (restore unmarked|lose_metadata unmarked|lose_metadata)"
    ),
    "resume_of_a_cancelled_job": (
        "nodes 4; submit; train 3; cancel; (archive|wait 1); snapshot; resume; (train 12|finish; "
        "archive); restore"
    ),
    "quorum_after_two_losses": (
        "nodes 4; submit keep_every=10; train 3; snapshot; kill 0; train 8; kill 1; finish; "
        "kill 2 3; restore; start 0 1; wait 560; refused 2 3; start 2; served"
    ),
    "node_that_missed_many_terms": (
        "nodes 4; submit last_step=100 keep_every=2 keep_latest=1; train 5; kill 0; "
        "failover count=20 steps=3; finish; start 0"
    ),
    "corrupt_values": (
        "nodes 4; submit keep_every=5; train 7; pause; corrupt (jobs/|blobs/|history/|registry); "
        "served; failover"
    ),
    "snapshot_from_before_all_replicas": (
        "nodes 3; submit keep_every=10; train 11; snapshot; (cancel|finish; archive|cancel; "
        "delete); erase_replicas all; failover; served; wait 10; (restore unmarked|lose_metadata)"
    ),
    "commit_at_a_power_loss": (
        "nodes 2; submit last_step=12 keep_every=5; skip_samples 12; "
        "kill_at_commit (1|7|10|12) copies=(0|1|2); lose_metadata; start 0; refused 1; start 1"
    ),
    "holders_that_were_drained": (
        "nodes 4; submit; train 3; (drain 2 3|wait 1); snapshot; undrain 2 3; kill 0; train 9; "
        "kill 1; finish; kill 2 3; (start 0 1; drain 2 3|wait 0); restore; start 0 1; wait 30; "
        "start 2 3"
    ),
    "holders_that_joined_after_the_snapshot": (
        "nodes 2; submit last_step=60; train 3; snapshot; start 2 3; wait 5; kill 0; train 20; "
        "kill 1; finish; kill 2 3; restore (marked|unmarked); start 0 1; refused 2 3; wipe 2; "
        "refused 3; start 3; served"
    ),
    "reboot_with_dead_nodes": (
        "nodes 4; submit; train 3; kill 0; train 8; kill 1; train 12; kill 2 3; failover; "
        "start 2 3; finish"
    ),
    "lost_metadata_of_an_ended_job": (
        "nodes 4; submit; finish; (delete|wait 1); kill all; lose_metadata; refused; start all"
    ),
    "snapshot_during_a_verify": (
        "nodes 4; submit; train 8; (pause|wait 1); verify; wait 1; snapshot; "
        "wait_for_recomputation; resume; kill_at_commit 20; restore; start all"
    ),
    "quarantine_before_a_commit": (
        "nodes 4; submit; kill_at_commit 5; start all; kill_at_commit 7 copies=(0|1); "
        "(unacknowledged quarantine 0|wait 0); failover; start all"
    ),
    "quarantines_drains_and_reservations": (
        "nodes 4; submit; train 3; quarantine 0; drain 1; reserve removed; snapshot; save_disks; "
        "unquarantine 0; undrain 1; unreserve removed; quarantine 2; drain 3; reserve added; "
        "wait 2; restore; revert_replicas 0"
    ),
    "commands_during_a_rebuild": (
        "nodes 2; submit last_step=120 keep_latest=0; train 110; erase_chunks; rebuild; wait 3; "
        "(snapshot; pause|pause; snapshot; resume); kill all; restore; start all gap=1"
    ),
    "repeated_drain": (
        "nodes 2; drain 0; snapshot; undrain 0; kill all; restore; refused; start all; drain 0; "
        "restore"
    ),
    "usage_and_time_limit": (
        "nodes 3; submit last_step=80 time_limit_seconds=10; wait_for_time_limit; snapshot; "
        "resume; wait 5; kill all; (restore|lose_metadata); start 2 1 gap=10; wait_for_time_limit"
    ),
    "drain_during_a_deletion": (
        "nodes 3; submit; finish; snapshot; drain 0; delete; wait_for_drain 0; kill 0; restore; "
        "served"
    ),
    "jobs_that_never_ran": (
        "nodes 3; submit first min_nodes=100; snapshot; cancel; submit second min_nodes=100; "
        "kill all; restore; start 2 0 gap=10"
    ),
    "hung_witnesses": (
        "nodes 3; snapshot; hang 0; submit; add_account ada; hang 1; unacknowledged pause; "
        "unacknowledged add_account bob; restore; refused; start 0"
    ),
    "witness_that_was_repaired_after_its_drain": (
        "nodes 2; fail_disks 1; unacknowledged add_account ada; retire 1; drain 1; "
        "repair_disks 1; undrain 1; wait 10; kill 1; unacknowledged add_account bob"
    ),
    "node_loss_after_a_host_loss": (
        "nodes 6 per_host=2; snapshot; submit; train 3; kill 4 5; wait 20; kill (0|1); "
        "add_account ada; restore; start 0 1; served"
    ),
    "first_job_only_in_a_snapshot": (
        "nodes 3; attempt submit seconds=0; kill_at_commit 0 copies=0; snapshot; lose_metadata; "
        "start all; add_account ada; restore; served"
    ),
    "controller_before_all_nodes": (
        "nodes 7; add_account ada; (submit; train 3|wait 0); kill all; lose_metadata unmarked; "
        "wait 5; start (0 1|5 6|all) gap=(0|2); wait 5; start all; served"
    ),
    "failing_witness": (
        "nodes 3; submit; finish; snapshot; fail_disks 0; pin best; repair_disks 0; wait 10; "
        "erase_replicas 1; restore"
    ),
    "failover_during_the_copy": (
        "nodes 3; submit last_step=100; train 3; snapshot; kill 0; train 50; start 0; finish; "
        "(restore|lose_metadata); interrupt_copy"
    ),
    "deletions": (
        "nodes 3; submit first min_nodes=100; cancel; submit second min_nodes=100; cancel; "
        "snapshot; delete; select first; delete; kill all; (restore|lose_metadata); "
        "start 1 2 gap=10"
    ),
    "plan_of_an_updated_job": (
        "nodes 3; submit last_step=60; train 5; (pause; update keep_latest=2|wait 0); kill all; "
        "lose_metadata; start all gap=10"
    ),
    "pins_with_lifetimes": (
        "nodes 3; submit last_step=60; train 10; pin first lifetime=9000; train 20; "
        "pin second lifetime=9000; snapshot; unpin first; (unpin second|wait 0); pin second; "
        "cancel; kill all; restore; start all gap=10"
    ),
    "replaced_disks": (
        "nodes 3; submit first min_nodes=100; submit second; snapshot; finish; select first; "
        "cancel; (delete|archive|wait 0); replace_disks all is_drained=(True|False); kill all; "
        "restore; start all gap=10"
    ),
    "submission_without_two_hosts": (
        "nodes 3; snapshot; kill (0 1|all); unacknowledged submit; unacknowledged drain 0; "
        "(restore|wait 0); start 0 1"
    ),
    "second_restore_during_the_wait": (
        "nodes 5; snapshot; drain 0; kill 3 4; restore; wipe 2; start 5; refused 3 4; restore; "
        "refused 3 4; start 3; refused 4; start 4"
    ),
    "drained_hosts_are_switched_off": (
        "nodes 5; snapshot; submit; finish; drain 0 1 2; wait_for_drain 0 1 2; kill all; "
        "restore; start 3 4 gap=10; served"
    ),
    "released_origin": (
        "nodes 3; submit parent keep_every=5; train 3; cancel; fork child; cancel; "
        "(archive|wait 0); snapshot; delete; select parent; update; resume; train 22; pause; "
        "kill all; restore; start all"
    ),
    "deleted_parent": (
        "nodes 3; submit parent; train 3; cancel; fork child; snapshot; train 15; update; "
        "select parent; delete; kill all; restore; start all"
    ),
    "corrupt_replica_of_the_first_node": (
        "nodes 3; submit; train 3; snapshot; update; train 12; cancel; erase_replicas 0; "
        "kill all; restore; start (0|0 1); refused 2; start all"
    ),
    "resume_during_a_verify": (
        "nodes 3; submit last_step=60; train 20; cancel; (snapshot; verify; resume; "
        "train 25|verify; snapshot; cancel_verify); kill all; restore; start all gap=2"
    ),
    "rebuilt_step": (
        "nodes 3; submit keep_every=10; finish; snapshot; erase_chunks; rebuild; "
        "wait_for_recomputation; kill all; restore (marked|unmarked); start all gap=10; pin other"
    ),
    "moved_pin": (
        "nodes 2; submit keep_every=10; finish; pin best 10; snapshot; unpin best; pin best 20; "
        "kill all; restore unmarked; refused; start all; pin other 30"
    ),
    "empty_holder": (
        f"{PAUSED_JOB}; restore; start 2; wipe 0; (failover|wait 0); refused 1; start 1; served"
    ),
    "hung_holder": (f"{PAUSED_JOB}; restore; start all; hang 0; refused 0; start 0; served"),
    "new_node_and_lost_metadata": (
        f"{PAUSED_JOB}; lose_metadata; start 3; refused; start 2; refused; start 0 1; served"
    ),
    "new_node_and_unmarked_loss_of_metadata": (
        f"{PAUSED_JOB}; lose_metadata unmarked; start 3; wait 30; start 2; wait 260; refused 0 1; "
        "start 0 1; served"
    ),
    "no_timeout_ends_the_wait": (
        f"{PAUSED_JOB}; restore (marked|unmarked); refused; failover; start 2; wait 300; "
        "refused 0 1; start 1; refused 0; start 0; served"
    ),
    "failover_without_two_witnesses": (
        f"{PAUSED_JOB}; failover; start 2; refused 0 1; start 0; refused 1; retire 1; served"
    ),
    "step_on_one_witness": (
        "nodes (2|4); submit; train 3; snapshot; kill_at_commit 9 copies=1; restore; "
        "start_others; wait (0|2); start all; served; kill all; restore; start_others; wait 5"
    ),
    "step_on_one_witness_and_a_new_host": (
        "nodes 2; submit; train 3; snapshot; kill_at_commit 9 copies=1; restore; start 2; "
        "refused; start 0 1; served; wait 5; kill all; restore; start_others; served"
    ),
    "failing_backups": (
        "nodes 3; fail_backups; submit backup_every=2 keep_latest=0; train 3; snapshot; "
        "train (22|23); restore (marked|unmarked); repair_backups"
    ),
    "unacknowledged_command": (
        f"{CANCELLED_JOB}; "
        "unacknowledged (unpin best|pin other 10|resume|update|update skip_steps=25|delete); "
        f"{LOSE_COMMAND}; (pin best 10|unpin other|cancel|update|resume; finish); start 0"
    ),
    "unacknowledged_deletion": (
        f"{CANCELLED_JOB}; unacknowledged delete; {LOSE_COMMAND}; resume; start 0; finish; "
        "(archive|wait 0); (restore|lose_metadata); served; snapshot; delete; restore unmarked"
    ),
    "unacknowledged_deletion_of_a_parent": (
        f"{CANCELLED_JOB}; unacknowledged delete; {LOSE_COMMAND}; fork child 10; pause; start 0"
    ),
    "unacknowledged_stop": (
        "nodes 3; submit last_step=60; train 12; snapshot; kill 1 2; "
        f"unacknowledged (pause|cancel); {LOSE_COMMAND}; (update|quarantine 1); start 0"
    ),
    "unacknowledged_command_and_a_failure": (
        f"{CANCELLED_JOB}; unacknowledged (resume; unacknowledged cancel|update skip_steps=20); "
        f"{LOSE_COMMAND}; resume; fail_job; start 0; wait 20; served"
    ),
    "unacknowledged_registry_change": (
        "nodes 3; snapshot; kill 1 2; unacknowledged add_account ada; "
        f"unacknowledged reserve night; {LOSE_COMMAND}; unreserve night; start 0"
    ),
    "unacknowledged_checkpoint_settings": (
        f"{CANCELLED_JOB}; unacknowledged update (backup_every=5|keep_latest=0); {LOSE_COMMAND}; "
        "resume; finish; start 0"
    ),
    "backup_url_after_a_restore": (
        "nodes 3; submit keep_every=10; train 3; pause; snapshot; resume; finish; kill all; "
        "restore; refused; start all; update backup_every=10"
    ),
    "replaced_holders": (
        "nodes 3; submit keep_every=10; train 5; snapshot; train 18; pause; pin old; start 3 4; "
        "drain 0 1 2; wait_for_drain 0 1 2; kill 0 1 2; restore; resume; train 24; pause; "
        "pin new; (failover|cancel; archive|start 5; wait 10; kill 5|start 0; hang 0; wait 20); "
        "start 0 1 2; wait 10; wipe 3"
    ),
}

VERDICTS = {
    "verdict_and_released_origin": (
        "nodes 3; submit parent; miscompute 5; train 7; pause; export; fork child; cancel; "
        "snapshot; select parent; verify; wait_for_verdict 5; select child; delete; kill all; "
        "restore; start all gap=(0|10); export_is wrong"
    ),
    "verdict_on_a_deleted_job": (
        f"{WRONG_JOB}; snapshot; verify; wait_for_verdict 14; delete; (archive|wait 0); "
        "(restore|lose_metadata); export_is wrong"
    ),
    "ancestors_of_a_grandchild": (
        f"{WRONG_JOB}; fork child 20; train 23; cancel; fork grandchild 23; finish; select child; "
        "delete; lose_metadata; select job; verify; wait_for_verdict 14; select grandchild; "
        "wait_for_verdict 23"
    ),
    "quarantine_after_a_restore": (
        "nodes 3; snapshot; submit keep_every=10; miscompute 14; (train 5; snapshot|wait 0); "
        "finish; export 20; kill all; (restore|lose_metadata); (wipe 0; start 1 2|start 2 1; "
        "wipe 0); quarantine 0; wait_for_verdict 14; export_is wrong"
    ),
    "quarantine_of_a_deleted_job": (
        "nodes 3; submit keep_every=10; train 5; snapshot; train 22; cancel; export 20; "
        "(quarantine 0; delete; restore|delete; restore; quarantine 0); export_is suspect"
    ),
    "verified_and_deleted_job": (
        "nodes 3; submit keep_every=10; finish; export 20; (snapshot; quarantine 0|quarantine 0; "
        "snapshot); wait_for_verification; delete; (archive|wait 0); restore (marked|unmarked); "
        "export_is clean"
    ),
    "suspect_steps": (
        "nodes 3; submit keep_every=10; train 5; snapshot; train 22; cancel; export 20; "
        "quarantine 0; restore; export_is suspect; verify; wait_for_verification; export_is clean"
    ),
    "quarantine_waits_with_the_restore": (
        "nodes 3; submit keep_every=10; miscompute 14; train 5; snapshot; train 16; kill 0; "
        "finish; export 30; delete; kill 1 2; restore; wipe 0; refused; start 1 2; quarantine 0; "
        "export_is suspect"
    ),
    "verification_waits_with_the_restore": (
        "nodes 3; submit keep_every=10; miscompute 14; train 5; snapshot; train 16; kill 0; "
        "finish; export 30; kill 1 2; restore; wipe 0; refused; start 1 2; quarantine 0; "
        "wait_for_verdict 14; export_is wrong"
    ),
}

OVERRIDES = {
    "returning_holders": (
        f"{TWO_TIMELINES}; (start 0 1 2|cancel; archive; start 0 1 2|start 0; wait 0.3; failover; "
        "start 1 2|erase_replicas 0 1 2; start 0 1 2|resume; train 21; start 1); wait 20"
    ),
    "first_holder_without_a_replica": (
        f"{TWO_TIMELINES}; erase_replicas 0; start 0; wait 20; (failover|unpin old|resume; "
        "finish); start 1 2"
    ),
    "update_of_a_successor": (
        f"{TWO_TIMELINES}; (cancel|wait 0); update (skip_steps=22|backup_every=5); "
        "erase_replicas 0; start 0; wait 20; failover; start 1 2"
    ),
    "restore_after_an_override": (
        f"{TWO_TIMELINES}; (start 0 1 2; wait 20|wait 0); kill all; restore (first|old|new); "
        "start (3 4 0 1 2|0 1 2 3 4) gap=(0|10); wait 20"
    ),
    "missing_backups": (
        "nodes 3; submit backup_every=2 keep_latest=0; train 5; pause; snapshot; fail_backups; "
        f"resume; train 25; pause; (repair_backups|wait 0); {OVERRIDE}; continue; resume; "
        "(train 8; pause|finish); repair_backups; start 0 1 2"
    ),
    "end_of_a_successor": (
        f"nodes 3; submit; train 5; snapshot; (pause|cancel); {OVERRIDE}; continue; train 12; "
        "(cancel|fail_job|finish; verify); start 0 1 2; wait 20; served"
    ),
    "lost_replicas": (
        "nodes 3; submit keep_every=10; train 3; snapshot; train 13; pin best; update; train 23; "
        "pause; kill all; erase_replicas (all|0 1); restore; start 0 1; refused; override; "
        "continue; step_is 23; start 2"
    ),
    "unknown_job": (
        "nodes 3; snapshot; submit keep_every=10; miscompute 14; finish; export 20; (verify; "
        f"wait_for_verdict 14|quarantine 0|wait 0); {OVERRIDE}; submit; start 1; finish; "
        "export_is doubtful"
    ),
    "lost_verdict": (
        f"{WRONG_JOB}; (archive|wait 0); snapshot; verify; wait_for_verdict 14; start 3; wait 5; "
        "kill 0 1 2; restore; start 4; refused; override; (start 0 1 2|wait 0); export_is wrong"
    ),
    "lost_steps_are_suspect": (
        "nodes 3; submit keep_every=10; miscompute 14; train 5; pause; snapshot; resume; "
        "train 22; pause; (export 20|fork child 20; train 23; pause; export); "
        f"(quarantine 0|wait 0); {OVERRIDE}; export_is suspect; select job; continue; resume; "
        "finish; start 0 1 2; wait 20; quarantine 0; export_is doubtful"
    ),
    "steps_in_the_snapshot_are_not_suspect": (
        "nodes 3; submit keep_every=10; train 12; pause; export 10; snapshot; resume; finish; "
        f"{OVERRIDE}; export_is clean"
    ),
    "lost_step_with_the_digest_of_its_successor": (
        "nodes 3; submit keep_every=10; train 5; pause; snapshot; resume; train 22; pause; "
        f"export 20; {OVERRIDE}; export_is suspect; continue; resume; finish; "
        "(start 0 1 2|failover); export_is clean"
    ),
    "stale_witness": (
        "nodes 3; submit keep_every=10; miscompute 14; train 5; pause; snapshot; kill 2; resume; "
        "train 18; pause; export; kill 0 1; restore; start 2 3; refused 0 1; override; continue; "
        "(wait 0|resume; finish; archive|failover; cancel; delete); wipe 0; quarantine 0; "
        "export_is suspect"
    ),
    "unfinished_copy": (
        "nodes 3; submit; train 3; snapshot; train 20; pause; restore; interrupt_copy; "
        "erase_replicas all; wait 3; attempt_override; refused; restore; refused; override; "
        "continue; step_is 20"
    ),
    "second_override": (
        f"{TWO_TIMELINES}; kill 3 4; restore; start 5 6; refused; override; start 3 4 0; wait 20; "
        "export_is doubtful"
    ),
    "origin_of_a_lost_child": (
        "nodes 3; submit keep_every=10; (miscompute 14|wait 0); train 5; pause; snapshot; "
        f"resume; train 22; pause; fork child 20; (pause|finish); {OVERRIDE}; select job; "
        "continue; resume; finish; fork child 20; start 0 1 2"
    ),
}


@pytest.mark.parametrize("text", list_cases(RESTORES))
@pytest.mark.parametrize("seed", [1, 2], ids=["full-state", "redo-log"])
def test_a_restore_undoes_nothing(seed, text, monkeypatch):
    History(seed, monkeypatch).run(text)


@pytest.mark.parametrize("text", list_cases(VERDICTS))
@pytest.mark.parametrize("seed", [1, 2], ids=["full-state", "redo-log"])
@pytest.mark.parametrize("has_verdict_cache", [True, False], ids=["registry", "records"])
def test_a_restore_keeps_every_verdict(has_verdict_cache, seed, text, monkeypatch):
    if not has_verdict_cache:
        monkeypatch.setattr(registry, "MAX_VERDICT_COUNT", 0)
    History(seed, monkeypatch).run(text)


@pytest.mark.parametrize("text", list_cases(OVERRIDES))
@pytest.mark.parametrize("seed", [1, 2], ids=["full-state", "redo-log"])
def test_an_override_mixes_no_timelines(seed, text, monkeypatch):
    History(seed, monkeypatch).run(text)


def test_a_new_log_gets_witnesses_after_the_clock_was_set_back(monkeypatch):
    """The first epoch of the new log is below what the replicas of the lost log have promised."""
    History(1, monkeypatch).run_events(
        "nodes 2; stop_clock; submit; train 5; kill all; lose_metadata; wait 5; attempt_override; "
        "wait 5; start 0 1; wait 20; submit"
    )
