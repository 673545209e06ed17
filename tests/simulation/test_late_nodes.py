"""No rollback of the metadata lowers a visible step or undoes a command, whichever node is late.

The world's checker fails a test as soon as any status has a lower step than an earlier one.
"""

import math
import random

import pytest

from soapstone.controller import commands
from soapstone.controller.quarantine import lift_quarantine, quarantine_node
from soapstone.controller.queue.reservations import remove_reservation, set_drained, set_reservation
from soapstone.controller.recomputation_commands import verify_job
from soapstone.controller.restore.evidence import RollbackCause
from soapstone.controller.status import is_served
from soapstone.protocol.api import VerifyRequest
from soapstone.protocol.identity import OPERATOR
from soapstone.protocol.registry import Reservation
from soapstone.spec.job import Checkpoint
from tests.simulation.test_restore import finish_job, list_pins, restore_metadata
from tests.simulation.test_scenarios import list_stored_steps, start_job
from tests.simulation.training import build_job
from tests.simulation.world import World, build_node

OLD_NODES = ("node0", "node1")
NEW_NODES = ("node2", "node3")


@pytest.fixture
def world():
    return World(seed=1, stores_registry=True)


def kill_nodes(world, names):
    for name in names:
        world.agents[name].kill()


def restart_nodes(world, names):
    for name in names:
        world.restart_node(name)


def kill_nodes_at_commit(world, job_id, step):
    """Return the status with `step`, of whose commit no store has heard."""

    def handle_change(puts):
        world.checker.check_transaction(puts)
        if job_id in world.checker.records and world.checker.records[job_id].step == step:
            kill_nodes(world, list(world.agents))
            world.store.on_change = world.checker.check_transaction

    world.store.on_change = handle_change
    return world.wait_for_status(job_id, min_step=step)


def move_job_to_new_nodes(world, job_id):
    for name in OLD_NODES:
        world.agents[name].kill()
        world.wait_for_status(job_id, min_step=world.get_status(job_id).step + 3)


@pytest.mark.parametrize("step", [1, 7, 10, 12])
@pytest.mark.parametrize("snapshot_interval", [1, 4])
def test_a_commit_that_no_store_has_heard_of_survives(step, snapshot_interval):
    world = World(seed=1, node_count=2, snapshot_interval=snapshot_interval, stores_registry=True)
    job_id = world.submit_job(build_job(12, checkpoint=Checkpoint(keep_every=5)))
    expected = kill_nodes_at_commit(world, job_id, step)
    expected_pins = list_pins(world, job_id)
    restore_metadata(world, {}, is_detected=True)
    world.restart_node("node0")
    assert world.wait_for_status(job_id).latest == expected.latest
    assert list_pins(world, job_id) == expected_pins
    world.restart_node("node1")
    finish_job(world, job_id)
    assert list_stored_steps(world, job_id) == [5, 10, 12]


@pytest.mark.parametrize("is_drained_first", [False, True])
def test_holders_that_were_drained_before_the_rollback_are_awaited(world, is_drained_first):
    job_id = start_job(world)
    set_drained(world.coordinator, NEW_NODES, is_drained_first)
    world.queue.run_for(1)
    backup = dict(world.store.entries)
    set_drained(world.coordinator, NEW_NODES, False)
    move_job_to_new_nodes(world, job_id)
    finish_job(world, job_id)
    kill_nodes(world, NEW_NODES)
    restart_nodes(world, OLD_NODES)
    set_drained(world.coordinator, NEW_NODES, True)
    world.queue.run_for(5)
    restore_metadata(world, backup, is_detected=True)
    world.queue.run_for(300)
    assert world.coordinator.restoration.list_awaited_nodes() == list(NEW_NODES)
    restart_nodes(world, NEW_NODES)
    assert world.wait_for_status(job_id).step == 30


@pytest.mark.parametrize("cause", [None, *RollbackCause])
def test_holders_that_joined_after_the_backup_are_awaited(cause):
    world = World(seed=1, node_count=2, stores_registry=True)
    job_id = start_job(world, last_step=60)
    backup = dict(world.store.entries)
    for name in NEW_NODES:
        world.add_node(build_node(name))
    world.queue.run_for(3)
    move_job_to_new_nodes(world, job_id)
    finish_job(world, job_id)
    kill_nodes(world, NEW_NODES)
    restore_metadata(world, backup)
    if cause is not None:
        world.coordinator.restoration.await_nodes(cause)
        world.queue.run_for(300)
    restart_nodes(world, OLD_NODES)
    world.queue.run_for(300)
    assert world.coordinator.restoration.list_awaited_nodes() == list(NEW_NODES)
    world.restart_node("node2", is_wiped=True)
    world.queue.run_for(30)
    assert world.coordinator.restoration.list_awaited_nodes() == ["node3"]
    world.restart_node("node3")
    assert world.wait_for_status(job_id).step == 60


def test_a_reboot_without_a_rollback_does_not_wait_for_dead_nodes_forever(world):
    job_id = start_job(world)
    move_job_to_new_nodes(world, job_id)
    restore_metadata(world, world.store.entries)
    world.coordinator.restoration.await_nodes(RollbackCause.REBOOT)
    finish_job(world, job_id)
    world.checker.check_history(job_id)


def test_a_forgotten_job_is_listed_as_soon_as_requests_are_served(world):
    job_id = start_job(world)
    finish_job(world, job_id)
    expected = world.checker.records[job_id]
    kill_nodes(world, list(world.agents))
    restore_metadata(world, {}, is_detected=True)
    world.queue.schedule(30, restart_nodes, world, list(world.agents))
    while not world.coordinator.restoration.is_complete:
        world.queue.run_for(0.001)
    record = world.controllers[-1].listing.find_job(job_id).record
    assert record.submission_hash == expected.submission_hash


@pytest.mark.parametrize("is_paused", [False, True])
def test_a_backup_from_during_a_verify_undoes_no_later_resume_or_commit(world, is_paused):
    job_id = start_job(world, min_step=8)
    if is_paused:
        world.run_command(commands.pause_job, job_id)
    world.queue.run_for(1)
    world.run_command(verify_job, job_id, VerifyRequest())
    world.queue.run_for(1.5)
    backup = dict(world.store.entries)
    world.run_until(lambda: not world.checker.records[job_id].is_recomputing)
    world.run_command(commands.resume_job, job_id)
    kill_nodes_at_commit(world, job_id, 20)
    restore_metadata(world, backup, is_detected=True)
    restart_nodes(world, list(world.agents))
    finish_job(world, job_id)
    assert list_stored_steps(world, job_id) == [30]


@pytest.mark.parametrize("is_embedded", [False, True], ids=["quarantined", "embedded"])
def test_a_reboot_adopts_no_step_that_is_known_to_be_uncommitted(world, is_embedded):
    job_id = start_job(world)
    step = kill_nodes_at_commit(world, job_id, 5).step
    restart_nodes(world, list(world.agents))

    def is_next_step_prepared():
        records = [agent.store.disk.records[job_id] for agent in world.agents.values()]
        return any(record.prepared and record.prepared.key.step > step for record in records)

    while not is_next_step_prepared():
        world.queue.run_for(0.001)
    if is_embedded:
        backup = dict(world.store.entries)
    else:
        quarantine_node(world.coordinator, "node0", "wrong sum")
    kill_nodes(world, list(world.agents))
    world.queue.run_for(0 if is_embedded else 1)
    restore_metadata(world, backup if is_embedded else world.store.entries)
    world.coordinator.restoration.reports.max_node_count = 4 if is_embedded else math.inf
    world.coordinator.restoration.await_nodes(RollbackCause.REBOOT)
    restart_nodes(world, list(world.agents))
    assert world.wait_for_status(job_id).step == step


def test_a_deleted_job_keeps_the_owner_of_its_backups(world):
    job_id = start_job(world)
    finish_job(world, job_id)
    commands.delete_job(world.coordinator, job_id).flush()
    world.queue.run_for(2)
    restore_metadata(world, {}, is_detected=True)
    world.run_until(lambda: world.coordinator.restoration.is_complete)
    assert commands.find_owner(world.coordinator, job_id) == OPERATOR


def test_steps_without_a_manifest_are_listed_as_soon_as_their_job_is_served(world):
    job_id = start_job(world, checkpoint=Checkpoint(keep_every=10))
    backup = dict(world.store.entries)
    finish_job(world, job_id)
    for agent in world.agents.values():
        agent.store.disk.manifests.clear()
    world.add_node(build_node("empty"))
    restore_metadata(world, backup, is_detected=True)
    while world.get_status(job_id) is None or not is_served(world.coordinator.jobs[job_id]):
        world.queue.run_for(0.001)
    assert list_pins(world, job_id) == ["kept-10", "kept-20"]
    assert world.checker.records[job_id].protected_steps is None


def test_quarantines_drains_and_reservations_survive_a_rollback(world):
    job_id = start_job(world)
    coordinator = world.coordinator
    reservation = Reservation(users=(OPERATOR,), node_count=1)
    quarantine_node(coordinator, "node0", "wrong sum")
    set_drained(coordinator, ["node1"], True)
    set_reservation(coordinator, "removed", reservation)
    world.queue.run_for(1)
    backup = dict(world.store.entries)
    stale_copy = world.agents["node0"].store.disk.registry
    lift_quarantine(coordinator, "node0")
    set_drained(coordinator, ["node1"], False)
    remove_reservation(coordinator, "removed")
    quarantine_node(coordinator, "node2", "wrong product")
    set_drained(coordinator, ["node3"], True)
    set_reservation(coordinator, "added", reservation)
    world.queue.run_for(1)
    restore_metadata(world, backup, is_detected=True)
    world.agents["node0"].store.disk.registry = stale_copy
    world.miscompute = lambda name, step: name == "node2"
    finish_job(world, job_id)
    registry = world.coordinator.queue.registry
    assert registry.quarantines == coordinator.queue.registry.quarantines
    assert (registry.drained_nodes, list(registry.reservations)) == (("node3",), ["added"])


@pytest.mark.parametrize("seed", range(40))
def test_a_crash_of_all_nodes_and_a_rollback_lose_no_visible_or_kept_step(seed):
    generator = random.Random(seed)
    world = World(seed, 2 + seed % 4, snapshot_interval=1 + seed % 3, stores_registry=True)
    job_id = start_job(world, last_step=60, checkpoint=Checkpoint(keep_every=4))
    backups = [{}]
    for _ in range(5):
        backups.append(dict(world.store.entries))
        world.queue.run_for(generator.uniform(0, 5))
        kill_nodes(world, list(world.agents))
        world.queue.run_for(2)
        restore_metadata(world, generator.choice(backups), is_detected=True)
        for name in generator.sample(sorted(world.agents), len(world.agents)):
            world.queue.run_for(generator.choice([0, 1, 8]))
            world.restart_node(name)
    finish_job(world, job_id)
    assert list_pins(world, job_id) == [f"kept-{step}" for step in range(4, 60, 4)]
    assert list_stored_steps(world, job_id) == list(range(4, 61, 4))
