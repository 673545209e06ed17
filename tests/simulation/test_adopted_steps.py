"""Steps that a job adopts after a restore are kept and backed up as its settings say."""

import pytest

from soapstone.controller import commands
from soapstone.controller.job.ancestry import find_inherited_suspicion
from soapstone.controller.replication import retention
from soapstone.controller.replication.backups import Backups
from soapstone.protocol.api import PinRequest
from soapstone.spec.job import Checkpoint
from tests.simulation import test_descendants as descendants
from tests.simulation.test_copies import list_backup_steps
from tests.simulation.test_late_nodes import restart_nodes
from tests.simulation.test_lost_history import HOLDERS
from tests.simulation.test_repeated_restores import (
    NEW_HOLDERS,
    build_world,
    restore_with_known_nodes,
    train_two_histories,
)
from tests.simulation.test_restore import finish_job, list_pins
from tests.simulation.test_restore_order import restore_with_join_order
from tests.simulation.test_scenarios import list_stored_steps, start_job
from tests.simulation.test_unacknowledged_commands import request_state, unpin_step, update_job


def restore_without_manifests(world, snapshot):
    for agent in world.agents.values():
        agent.store.disk.manifests.clear()
    restore_with_join_order(world, snapshot, HOLDERS)


@pytest.mark.parametrize("keep_steps", [(23,), (10,), (13, 14), (19,)], ids=str)
def test_listed_steps_without_a_manifest_are_kept(keep_steps):
    world = build_world()
    settings = Checkpoint(keep_every=10, keep_latest=1, keep_steps=keep_steps)
    job_id = start_job(world, checkpoint=settings)
    snapshot = dict(world.store.entries)
    disks = [agent.store.disk for agent in world.agents.values()]
    world.run_until(lambda: any(23 in disk.rows[job_id] for disk in disks))
    restore_without_manifests(world, snapshot)
    finish_job(world, job_id)
    assert list_stored_steps(world, job_id) == sorted([*keep_steps, 20, 30])
    assert set(list_pins(world, job_id)) == {"kept-20", *(f"keep-step-{s}" for s in keep_steps)}


@pytest.mark.parametrize("max_pin_count", [1, 2])
def test_only_restored_pins_without_a_manifest_count_against_the_limit(monkeypatch, max_pin_count):
    world = build_world()
    job_id = start_job(world, checkpoint=Checkpoint(keep_every=10))
    snapshot, steps = dict(world.store.entries), []
    for min_step in (22, 26):
        steps.append(world.wait_for_status(job_id, min_step=min_step).step)
        world.run_command(commands.pin_step, job_id, f"pin{min_step}", PinRequest(steps[-1]))
    finish_job(world, job_id)
    monkeypatch.setattr(retention, "MAX_PIN_COUNT", max_pin_count)
    restore_without_manifests(world, snapshot)
    finish_job(world, job_id)
    expected_names = [f"restored-{step}" for step in steps[:max_pin_count]]
    assert sorted(list_pins(world, job_id)) == ["kept-10", "kept-20", *expected_names]
    assert list_stored_steps(world, job_id) == [10, 20, *steps, 30]


def defer_pins(world, job_id):
    """Restart one holder of the lost history, without its rows."""
    world.agents[HOLDERS[0]].store.disk.rows.clear()
    restart_nodes(world, HOLDERS[:1])
    world.queue.run_for(20)
    assert world.checker.records[job_id].deferred_pins


def restart_remaining_holders(world):
    restart_nodes(world, HOLDERS[1:])
    world.queue.run_for(60)


def update_settings(world, job_id, **settings):
    update_job(world, job_id, checkpoint=Checkpoint(keep_every=10, **settings))
    world.queue.run_for(10)


@pytest.mark.parametrize(
    "events", ["update", "update defer", "defer update", "update defer failover", "update rewind"]
)
def test_a_later_update_keeps_and_backs_up_deferred_steps(events):
    world = build_world()
    job_id, snapshots = train_two_histories(world, 25, 12)
    for event in events.split():
        if event == "update":
            update_settings(world, job_id, keep_steps=(17, 20, 25), backup_url="/backups")
        elif event == "defer":
            defer_pins(world, job_id)
        elif event == "failover":
            world.controllers[-1].kill()
            world.queue.run_for(20)
        else:
            restore_with_known_nodes(world, snapshots[0], HOLDERS + NEW_HOLDERS)
    restart_remaining_holders(world)
    listed_names = {name for name in list_pins(world, job_id) if name.startswith("keep-step-")}
    assert listed_names == {"keep-step-20", "keep-step-25"}
    assert list_backup_steps(world, "/backups") == [10, 20]


def test_a_later_backup_url_gets_the_deferred_last_step_of_a_cancelled_job():
    world = build_world()
    job_id, _ = train_two_histories(world, 25, 12)
    request_state(world, job_id, commands.cancel_job)
    update_settings(world, job_id, backup_url="/backups")
    defer_pins(world, job_id)
    restart_remaining_holders(world)
    assert list_backup_steps(world, "/backups") == [10, 12, 20, 25]


def test_a_reverted_update_pins_no_deferred_step():
    world = build_world()
    job_id, _ = train_two_histories(world, 25, 12)
    defer_pins(world, job_id)
    update_settings(world, job_id, keep_steps=(20,), backup_url="/backups")
    update_settings(world, job_id, keep_steps=(20,))
    unpin_step(world, job_id, "keep-step-20")
    restart_remaining_holders(world)
    assert sorted(list_pins(world, job_id)) == ["common", "kept-10", "kept-20", "new", "old"]
    assert list_backup_steps(world, "/backups") == [10]
    assert world.get_status(job_id).missing_backup_count == 0


@pytest.mark.parametrize("new_step", [12, 24])
def test_a_later_backup_url_gets_a_returning_pin(new_step):
    world = build_world()
    job_id, _ = train_two_histories(world, 18, new_step)
    update_settings(world, job_id, backup_url="/backups", backup_every=18)
    restart_remaining_holders(world)
    assert list_backup_steps(world, "/backups") == [18]


@pytest.mark.parametrize("new_step", [12, 24])
def test_a_verification_ends_the_suspicion_of_an_adopted_pin(new_step):
    world = build_world()
    job_id, _ = train_two_histories(world, 18, new_step)
    restart_remaining_holders(world)
    ancestors = descendants.list_step_ancestors(world, job_id, 18)
    descendants.quarantine_node(world)
    descendants.clear_suspect_steps(world, job_id)
    assert find_inherited_suspicion(ancestors, world.coordinator.verdicts.by_job_id, None) is None


@pytest.mark.parametrize("is_pending", [False, True])
def test_due_steps_without_a_manifest_are_backed_up_or_reported(monkeypatch, is_pending):
    world = build_world()
    job_id = start_job(world, checkpoint=Checkpoint(keep_every=10, backup_url="/backups"))
    snapshot = dict(world.store.entries)
    with monkeypatch.context() as patch:
        if is_pending:
            patch.setattr(Backups, "advance", lambda *arguments: None)
        world.wait_for_status(job_id, min_step=26)
    restore_without_manifests(world, snapshot)
    finish_job(world, job_id)
    missing_steps = world.get_status(job_id).missing_backup_steps
    assert sorted([*list_backup_steps(world, "/backups"), *missing_steps]) == [10, 20, 30]


def test_a_diverged_pin_gets_no_backup_and_stays_missing():
    world = build_world()
    job_id, _ = train_two_histories(world, 18, 24, "fault")
    update_settings(world, job_id, backup_url="/backups", backup_every=18)
    restart_remaining_holders(world)
    assert list_backup_steps(world, "/backups") == []
    assert world.get_status(job_id).missing_backup_steps == (18,)
