"""A command that only one node has stored undoes no later one when that returns after a restore.

tests/controller/test_command_versions.py shows that the routes call `record_command` as here.
"""

import pytest
from msgspec.structs import replace

from soapstone.controller import commands, quarantine
from soapstone.controller.queue import accounts, reservations
from soapstone.controller.restore import deletions
from soapstone.protocol.api import PinRequest
from soapstone.protocol.identity import OPERATOR
from soapstone.protocol.record import Origin
from soapstone.protocol.registry import Account, Limits, Reservation
from tests.simulation.test_descendants import archive_jobs, build_child, delete_job, load_job
from tests.simulation.test_late_nodes import kill_nodes, restart_nodes
from tests.simulation.test_restore import finish_job, list_pins, restore_metadata
from tests.simulation.test_suspect_steps import start_job
from tests.simulation.world import World

HOLDERS = ("node1", "node2")


@pytest.fixture
def world():
    return World(seed=1, node_count=3, stores_registry=True)


@pytest.fixture
def job_id(world):
    """A cancelled job with the pin `best`, of which node0 has only the manifest."""
    world.queue.run_for(3)
    reservations.set_drained(world.coordinator, ["node0"], True)
    job_id = start_job(world, min_step=12)
    world.run_command(commands.pin_step, job_id, "best", PinRequest(10))
    world.run_command(commands.cancel_job, job_id)
    reservations.set_drained(world.coordinator, ["node0"], False)
    world.queue.run_for(3)
    return job_id


def lose_command(world, command):
    """Store `command` on node0 alone, restore without that node, and return the snapshot."""
    snapshot = dict(world.store.entries)
    kill_nodes(world, HOLDERS)
    command()
    world.queue.run_for(3)
    kill_nodes(world, ["node0"])
    restore_metadata(world, snapshot, is_detected=True)
    restart_nodes(world, HOLDERS)
    world.queue.run_for(10)
    return snapshot


def request_state(world, job_id, command):
    world.run_command(command, job_id)
    load_job(world, job_id).writer.record_command("settings", command is not commands.cancel_job)


def resume_job(world, job_id):
    request_state(world, job_id, commands.resume_job)


def pin_step(world, job_id, name):
    world.run_command(commands.pin_step, job_id, name, PinRequest(10))
    load_job(world, job_id).writer.record_command("pins")


def unpin_step(world, job_id, name):
    world.run_command(commands.unpin_step, job_id, name)
    load_job(world, job_id).writer.record_unpin(name)


def update_job(world, job_id, **changes):
    machine = load_job(world, job_id)
    specification = replace(machine.specification, job=replace(machine.job, **changes))
    world.run_command(commands.update_job, job_id, specification)
    machine.writer.record_update()


def restart_absent_node(world):
    world.queue.run_for(3)
    restart_nodes(world, ["node0"])
    world.queue.run_for(10)


@pytest.mark.parametrize("is_archived", [False, True])
@pytest.mark.parametrize("is_metadata_lost", [False, True])
def test_only_a_deletion_after_the_resume_applies(
    world, job_id, monkeypatch, is_archived, is_metadata_lost
):
    snapshot = lose_command(world, lambda: delete_job(world, job_id))
    snapshot = {} if is_metadata_lost else snapshot
    resume_job(world, job_id)
    if is_archived:
        archive_jobs(world, monkeypatch)
    restart_absent_node(world)
    finish_job(world, job_id)

    restore_metadata(world, snapshot, is_detected=True)  # Every node has the deletion now.
    world.queue.run_for(20)
    assert load_job(world, job_id).record.step == 30

    delete_job(world, job_id)
    restore_metadata(world, snapshot, is_detected=True)
    world.queue.run_for(20)
    world.run_until(lambda: world.coordinator.archive.load_job(job_id))
    assert job_id in world.coordinator.deleted


def test_a_resume_outranks_the_copy_of_an_earlier_tombstone(world, job_id, monkeypatch):
    monkeypatch.setattr(deletions, "MAX_DELETION_COUNT", 1)

    def delete_and_reconnect():
        with monkeypatch.context() as patch:  # The write of the registry is slow.
            patch.setattr(world.controllers[-1], "_store_registry", lambda: None)
            delete_job(world, job_id)
            restart_absent_node(world)

    lose_command(world, delete_and_reconnect)
    resume_job(world, job_id)
    restart_absent_node(world)
    finish_job(world, job_id)
    restore_metadata(world, dict(world.store.entries), is_detected=True)
    world.queue.run_for(20)
    assert job_id not in world.coordinator.deleted


def test_a_child_outranks_the_earlier_deletion_of_its_parent(world, job_id):
    lose_command(world, lambda: delete_job(world, job_id))
    child_id = world.submit_job(build_child(10), "child", Origin(job_id, 10))
    world.run_command(commands.pause_job, child_id)
    restart_absent_node(world)
    resume_job(world, child_id)
    finish_job(world, child_id)
    assert job_id not in world.coordinator.deleted


def test_a_second_deletion_outranks_the_resume_in_the_snapshot(world, job_id):
    lose_command(world, lambda: delete_job(world, job_id))
    resume_job(world, job_id)
    restart_absent_node(world)
    finish_job(world, job_id)
    snapshot = dict(world.store.entries)
    delete_job(world, job_id)
    restore_metadata(world, snapshot)
    world.run_until(lambda: job_id in world.coordinator.deleted)


def test_a_deletion_applies_after_a_later_cancel(world, job_id):
    lose_command(world, lambda: delete_job(world, job_id))
    load_job(world, job_id).writer.record_command("settings", needs_job=False)
    restart_absent_node(world)
    assert job_id in world.coordinator.deleted


def test_a_repeated_pin_outranks_an_earlier_unpin(world, job_id):
    lose_command(world, lambda: world.run_command(commands.unpin_step, job_id, "best"))
    pin_step(world, job_id, "best")
    restart_absent_node(world)
    assert "best" in list_pins(world, job_id)


def test_a_repeated_cancel_outranks_an_earlier_resume(world, job_id):
    lose_command(world, lambda: world.run_command(commands.resume_job, job_id))
    load_job(world, job_id).writer.record_command("settings", needs_job=False)
    restart_absent_node(world)
    assert world.get_status(job_id).state == "cancelled"


def test_an_update_applies_after_a_later_cancel(world, job_id):
    lose_command(world, lambda: update_job(world, job_id, name="updated"))
    world.run_command(commands.cancel_job, job_id)
    load_job(world, job_id).writer.record_command("settings", needs_job=False)
    restart_absent_node(world)
    machine = load_job(world, job_id)
    assert (machine.job.name, machine.record.state) == ("updated", "cancelled")


@pytest.mark.parametrize("later_event", ["update", "quarantine"])
@pytest.mark.parametrize(
    ("command", "expected_state"),
    [(commands.pause_job, "paused"), (commands.cancel_job, "cancelled")],
)
def test_a_stop_applies_after_a_later_change_of_other_settings(
    world, job_id, command, expected_state, later_event
):
    world.slow_seconds = 20
    resume_job(world, job_id)
    world.queue.run_for(3)
    lose_command(world, lambda: request_state(world, job_id, command))
    if later_event == "update":
        update_job(world, job_id, name="updated")
    else:
        quarantine.quarantine_node(world.coordinator, "node1", "core 3 is wrong")
    restart_absent_node(world)
    record = load_job(world, job_id).record
    assert record.visible_state == expected_state
    assert record.name == "updated" if later_event == "update" else record.suspect_steps


def test_a_resume_applies_after_a_later_update(world, job_id):
    lose_command(world, lambda: resume_job(world, job_id))
    update_job(world, job_id, name="updated")
    restart_absent_node(world)
    assert world.wait_for_status(job_id, "finished").name == "updated"


def test_an_update_that_resumes_a_failed_job_outranks_an_earlier_cancel(world, job_id):
    world.step_errors[20] = "overflow"
    resume_job(world, job_id)
    world.wait_for_status(job_id, "failed")
    world.queue.run_for(20)
    lose_command(world, lambda: request_state(world, job_id, commands.cancel_job))
    world.step_errors.clear()
    world.slow_seconds = 60
    update_job(world, job_id, skip_steps=(20,))
    restart_absent_node(world)
    assert load_job(world, job_id).is_active


def test_a_repeated_update_outranks_an_earlier_update(world, job_id):
    expected_name = load_job(world, job_id).job.name
    lose_command(world, lambda: update_job(world, job_id, name="updated"))
    update_job(world, job_id)
    restart_absent_node(world)
    assert load_job(world, job_id).job.name == expected_name


def test_an_adopted_update_skips_no_committed_step(world, job_id):
    lose_command(world, lambda: update_job(world, job_id, name="updated", skip_steps=(25,)))
    resume_job(world, job_id)
    world.wait_for_status(job_id, "finished")
    restart_absent_node(world)
    job = load_job(world, job_id).job
    assert (job.name, job.skip_steps) == ("updated", ())


def test_an_unpin_of_an_absent_name_outranks_an_earlier_pin(world, job_id):
    lose_command(world, lambda: [pin_step(world, job_id, name) for name in ("first", "second")])
    unpin_step(world, job_id, "first")
    restart_absent_node(world)
    assert {"first", "second"}.intersection(list_pins(world, job_id)) == {"second"}


def test_a_pin_outranks_the_unpin_in_the_snapshot(world, job_id):
    unpin_step(world, job_id, "first")
    world.queue.run_for(3)
    lose_command(world, lambda: pin_step(world, job_id, "first"))
    unpin_step(world, job_id, "second")
    restart_absent_node(world)
    assert "first" in list_pins(world, job_id)


def test_a_removal_outranks_an_earlier_account_and_reservation(world):
    def add_entries():
        accounts.add_account(world.coordinator, "user", Account("0" * 64, Limits()))
        reservation = Reservation(users=(OPERATOR,), node_count=1, starts_at=0.0)
        reservations.set_reservation(world.coordinator, "night", reservation)

    world.queue.run_for(3)
    lose_command(world, add_entries)
    accounts.remove_account(world.coordinator, "user")
    reservations.remove_reservation(world.coordinator, "night")
    restart_absent_node(world)
    registry = world.coordinator.queue.registry
    assert (registry.accounts, registry.reservations) == ({}, {})
