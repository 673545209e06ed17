"""What a restore of the metadata can still lose."""

import pytest

from soapstone.controller import commands
from soapstone.controller.queue.reservations import set_drained
from soapstone.controller.restore.restoration import Restoration
from tests.simulation import test_repeated_restores as repeated
from tests.simulation.test_late_nodes import kill_nodes, restart_nodes
from tests.simulation.test_lost_history import HOLDERS, train_twice
from tests.simulation.test_prepared_steps import kill_nodes_at_preparation
from tests.simulation.test_restore import list_pins, restore_metadata
from tests.simulation.test_restore_copies import drain_usage_holders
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


@mark_open("`drain --wait` does not await the remaining hosts' writes of the registry")
def test_a_drain_waits_for_copies_of_the_usage():
    expected_totals, totals = drain_usage_holders(silent_names=["node3", "node4"])
    assert totals == expected_totals


@mark_open("clients may have seen the longer history's step, and a job's step never decreases")
def test_a_shorter_later_history_keeps_its_pin_if_it_returns_after_the_wait():
    world = repeated.build_world()
    job_id, snapshots = repeated.train_two_histories(world, 27, 22, "fault")
    restore_with_join_order(world, snapshots[0], repeated.HOLDERS + repeated.NEW_HOLDERS)
    assert "new" in list_pins(world, job_id)


@mark_open("a log from before the restore is deleted once the record has no `missing_rows`")
def test_a_returning_drained_holder_keeps_the_only_copy_of_a_row():
    world = repeated.build_world()
    job_id = repeated.train_with_missing_rows(world)
    set_drained(world.coordinator, HOLDERS, True)
    world.queue.run_for(20)
    restart_nodes(world, HOLDERS)
    world.queue.run_for(60)
    logs = [agent.store.disk.rows[job_id] for agent in world.agents.values()]
    stored_steps = set(repeated.read_digests(world, job_id)).union(*logs)
    assert set(range(1, world.get_status(job_id).step + 1)) - stored_steps == set()


@mark_open("a row that only logs from before the restore have is adopted unchecked")
def test_no_row_of_a_diverged_history_replaces_a_missing_row():
    world = repeated.build_world()
    job_id, snapshots = repeated.train_two_histories(world, 18, 22, "fault")
    expected_digests = repeated.read_digests(world, job_id)
    for name in repeated.NEW_HOLDERS:
        world.agents[name].store.disk.rows.clear()
    repeated.restore_with_known_nodes(world, snapshots[0], repeated.NEW_HOLDERS + HOLDERS)
    digests = repeated.read_digests(world, job_id)
    assert [step for step in digests if digests[step] != expected_digests[step]] == []
