"""What a restore of the metadata can still lose."""

import pytest

from soapstone.controller import commands
from soapstone.controller.queue.reservations import set_drained
from soapstone.controller.restore.restoration import Restoration
from soapstone.protocol.api import PinRequest
from tests.simulation import test_repeated_restores as repeated
from tests.simulation.test_copies import update_checkpoint
from tests.simulation.test_late_nodes import kill_nodes, restart_nodes
from tests.simulation.test_lost_history import HOLDERS, train_twice
from tests.simulation.test_prepared_steps import kill_nodes_at_preparation
from tests.simulation.test_restore import list_pins, restore_metadata
from tests.simulation.test_restore_copies import check_restored_plan_requests
from tests.simulation.test_restore_order import restore_with_join_order
from tests.simulation.test_scenarios import hold_job, start_job
from tests.simulation.world import World


@pytest.fixture
def world():
    world = World(seed=1, node_count=2, stores_registry=True)
    world.queue.run_for(5)
    return world


def mark_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@mark_open("`drain` is acknowledged without a copy while no node is connected")
def test_a_drain_that_was_acknowledged_without_nodes_survives_a_restore(world):
    backup = dict(world.store.entries)
    kill_nodes(world, list(world.agents))
    world.queue.run_for(5)
    set_drained(world.coordinator, ["node0"], True)
    sequence = world.coordinator.queue.registry.sequence
    world.run_until(lambda: world.controllers[-1].mirror.is_stored(sequence))
    restore_with_join_order(world, backup, list(world.agents))
    assert world.coordinator.queue.registry.drained_nodes == ("node0",)


@mark_open("the cluster is exactly as it was before the newer step")
def test_no_older_step_is_shown_after_every_disk_was_rolled_back(world):
    job_id = start_job(world, last_step=1000)
    hold_job(world, job_id)
    world.queue.run_for(5)
    backup = dict(world.store.entries)
    disks = {name: agent.store.disk.copy() for name, agent in world.agents.items()}
    world.run_command(commands.resume_job, job_id)
    step = world.wait_for_status(job_id, min_step=20).step
    kill_nodes(world, list(world.agents))
    for name, disk in disks.items():
        world.agents[name].store.disk = disk
    world.checker.check_status = lambda status: None
    restore_with_join_order(world, backup, list(world.agents))
    status = world.get_status(job_id)
    assert status is None or status.step >= step


@mark_open("a controller that notices no restore reuses the lost generations")
def test_a_correct_pin_returns_if_two_last_states_have_the_same_key(monkeypatch):
    monkeypatch.setattr(Restoration, "_skip_lost_generations", lambda self: None)
    world = World(seed=1, node_count=3, stores_registry=True)
    job_id = train_twice(world, 30, 30, wrong_step=18, restart_count=2)
    restart_nodes(world, HOLDERS)
    world.queue.run_for(20)
    assert "best" in list_pins(world, job_id)


@mark_open("without a row, only skipped generations show that a later step is of a lost history")
def test_a_diverged_step_of_stores_without_rows_is_not_adopted(monkeypatch):
    monkeypatch.setattr(Restoration, "_skip_lost_generations", lambda self: None)
    world = World(seed=1, node_count=3, stores_registry=True)
    job_id = train_twice(world, lost_step=30, new_step=20)
    expected_step = world.get_status(job_id).step
    for name in HOLDERS:
        world.agents[name].store.disk.rows.clear()
    restart_nodes(world, HOLDERS)
    world.queue.run_for(20)
    assert world.get_status(job_id).step == expected_step


@mark_open("no second host is connected to record the adopted step")
def test_a_step_that_the_only_host_prepared_survives_a_restore_without_that_host(world):
    job_id = start_job(world)
    backup = dict(world.store.entries)
    name = kill_nodes_at_preparation(world, job_id)
    steps = []
    for present_name in (name, *(world.agents.keys() - {name})):
        restore_metadata(world, backup, is_detected=True)
        world.restart_node(present_name)
        steps.append(world.wait_for_status(job_id).step)
        kill_nodes(world, [present_name])
    assert steps == sorted(steps)


@mark_open("clients may have seen the longer history's step, and a job's step never decreases")
def test_a_shorter_later_history_keeps_its_pin_if_it_returns_after_the_wait():
    world = repeated.build_world()
    job_id, snapshots = repeated.train_two_histories(world, 27, 22, "fault")
    restore_with_join_order(world, snapshots[0], repeated.HOLDERS + repeated.NEW_HOLDERS)
    assert "new" in list_pins(world, job_id)


@mark_open("without the job's own row, no digest shows that the other history differs")
@pytest.mark.parametrize("subject", ["row", "pin"])
def test_a_diverged_snapshot_is_corrected_although_no_store_has_the_rows(subject):
    world = repeated.build_world()
    job_id, wrong_steps = repeated.restore_without_own_rows(world, "fault", snapshot_index=1)
    assert not (wrong_steps if subject == "row" else "old" in list_pins(world, job_id))


@mark_open("any update may have replaced the given plan")
def test_an_updated_job_is_planned_as_one_that_has_trained_after_a_restore(world, monkeypatch):
    def pause_and_update(job_id):
        hold_job(world, job_id)
        update_checkpoint(world, job_id, keep_latest=2)
        world.run_command(lambda machine: machine.writer.record_update(), job_id)
        world.queue.run_for(5)

    check_restored_plan_requests(world, monkeypatch, pause_and_update)


@pytest.mark.parametrize(
    "has_digest", [True, pytest.param(False, marks=mark_open("the digest adds a later version"))]
)
def test_a_snapshot_from_before_the_upgrade_revives_no_pin_of_a_resumed_job(world, has_digest):
    descendants = repeated.descendants
    job_id = descendants.train_child(world, descendants.train_parent(world, wrong_steps=()), 20)
    machine = world.coordinator.jobs[job_id]
    if not has_digest:  # As in the second release.
        machine.startup.record_origin_digest = lambda: None
        machine.writer.update(origin_digest=None)
    world.run_command(commands.pin_step, job_id, "released", PinRequest())
    world.queue.run_for(3)
    snapshot = dict(world.store.entries)
    world.run_command(commands.unpin_step, job_id, "released")
    machine.writer.record_unpin("released")
    descendants.restore_without_holders(world, snapshot)
    world.queue.run_for(20)
    restart_nodes(world, ["node0", "node1"])
    world.queue.run_for(60)
    assert "released" not in list_pins(world, job_id)
