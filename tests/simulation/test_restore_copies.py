"""Commands are acknowledged from the stores, and survive a restore, as do rows and deletions."""

from unittest.mock import Mock

import pytest

from soapstone.controller import commands
from soapstone.controller.archive import archiver
from soapstone.controller.queue import accounts
from soapstone.controller.queue.reservations import set_drained
from soapstone.controller.replication.draining import find_drain_blocker
from soapstone.controller.restore import deletion_publisher, deletions, missing_rows, row_publisher
from soapstone.controller.restore.acknowledgement import PendingCommand
from soapstone.protocol import api, messages
from soapstone.protocol.identity import hash_token
from soapstone.protocol.registry import Account
from soapstone.spec.errors import InputError
from soapstone.spec.job import Resources
from tests.simulation import training
from tests.simulation.test_late_nodes import kill_nodes, restart_nodes
from tests.simulation.test_restore import finish_job, restore_metadata
from tests.simulation.test_restore_order import cancel_job, restore_with_join_order
from tests.simulation.test_restore_wait import drop_messages, fail_over
from tests.simulation.test_scenarios import start_job
from tests.simulation.training import build_job
from tests.simulation.world import World, build_node


@pytest.fixture
def world():
    world = World(seed=1, node_count=3, stores_registry=True)
    world.queue.run_for(5)
    return world


def submit_waiting_job(world, key):
    return world.submit_job(build_job(resources=Resources(min_nodes=100)), key)


def track_command(world, writer):
    writer.flush()
    return PendingCommand(world.coordinator, world.controllers[-1].mirror, writer)


def replace_disks(world, is_drained):
    """Replace each disk as soon as its drain has ended, or else 30 s after the previous one."""
    for name in list(world.agents):
        if is_drained:
            set_drained(world.coordinator, [name], True)
            world.run_until(lambda name=name: find_drain_blocker(world.coordinator, name) is None)
        disk = world.agents[name].store.disk
        world.restart_node(name, is_wiped=True)
        while world.coordinator.membership.find_disk_user(disk.disk_id) or not (
            world.coordinator.membership.is_complete()
        ):
            world.queue.run_for(0.001)
        set_drained(world.coordinator, [name], False)
        world.queue.run_for(0 if is_drained else 30)


def test_jobs_that_never_had_a_node_survive_from_their_acknowledgement_on(world):
    cancelled_id = submit_waiting_job(world, "cancelled")
    world.queue.run_for(1)
    backup = dict(world.store.entries)
    world.run_command(commands.cancel_job, cancelled_id)
    queued_id = submit_waiting_job(world, "queued")
    pending = [track_command(world, job.writer) for job in world.coordinator.jobs.values()]
    while not all(command.is_durable() for command in pending):
        world.queue.run_for(0.001)
    restore_with_join_order(world, backup, ["node2", "node0"])
    assert world.wait_for_status(cancelled_id).state == "cancelled"
    assert world.wait_for_status(queued_id).step == 0


@pytest.mark.parametrize("hung_count", [1, 2])
def test_a_command_waits_for_two_hosts(world, hung_count):
    for agent in list(world.agents.values())[:hung_count]:
        drop_messages(agent, messages.StoreManifest | messages.StoreRegistry)
    machine = world.coordinator.jobs[submit_waiting_job(world, "job")]
    command = track_command(world, machine.writer)
    accounts.add_account(world.coordinator, "ada", Account(hash_token("ada")))
    sequence = world.coordinator.queue.registry.sequence
    world.queue.run_for(30)
    assert command.is_durable() == (hung_count == 1)
    assert world.controllers[-1].mirror.is_stored(sequence) == (hung_count == 1)


def test_a_manifest_that_could_not_be_written_is_sent_again(world):
    job_id = start_job(world)
    finish_job(world, job_id)
    disk = world.agents["node0"].store.disk
    disk.is_failing = True
    world.run_command(commands.pin_step, job_id, "best", api.PinRequest())
    world.queue.run_for(1)
    disk.is_failing = False
    world.queue.run_for(10)
    assert [pin.name for pin in disk.manifests[job_id].record.pins] == ["best"]


def test_an_archived_job_without_manifests_gets_them(world, monkeypatch):
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", 0)
    job_id = start_job(world)
    finish_job(world, job_id)
    world.run_until(lambda: job_id not in world.coordinator.jobs)
    for agent in world.agents.values():
        agent.store.disk.manifests.clear()
    fail_over(world)
    world.queue.run_for(20)
    restore_with_join_order(world, {}, list(world.agents))
    assert world.wait_for_status(job_id).state == "finished"


@pytest.mark.parametrize("is_lost", [False, True], ids=["snapshot", "lost"])
def test_the_history_returns_whole_through_a_failover(world, monkeypatch, is_lost):
    for module in (messages, missing_rows):
        monkeypatch.setattr(module, "ROW_PAGE_STEPS", 40)
    job_id = start_job(world, last_step=100)
    backup = {} if is_lost else dict(world.store.entries)
    world.agents["node0"].kill()
    world.wait_for_status(job_id, min_step=50)
    world.restart_node("node0")
    finish_job(world, job_id)
    restore_metadata(world, backup, is_detected=True)

    def is_halfway():
        record = world.checker.records.get(job_id)
        return record and record.missing_rows and record.missing_rows[0] > 20

    while not is_halfway():
        world.queue.run_for(0.001)
    fail_over(world)
    world.wait_for_status(job_id)
    world.checker.check_history(job_id)


@pytest.mark.parametrize("is_lost", [False, True], ids=["snapshot", "lost"])
def test_all_deletions_are_repeated_and_their_keys_stay_used(world, monkeypatch, is_lost):
    monkeypatch.setattr(deletions, "MAX_DELETION_COUNT", 2)
    keys = [f"key{index}" for index in range(5)]
    job_ids = [submit_waiting_job(world, key) for key in keys]
    for job_id in job_ids:
        cancel_job(world, job_id)
    backup = {} if is_lost else dict(world.store.entries)
    for job_id in job_ids:
        command = track_command(world, commands.delete_job(world.coordinator, job_id))
        world.run_until(command.is_durable)
    restore_with_join_order(world, backup, ["node1", "node2"])
    assert world.coordinator.restoration.is_complete
    assert not world.coordinator.jobs
    for key in keys:
        with pytest.raises(InputError, match="was deleted"):
            submit_waiting_job(world, key)


@pytest.mark.parametrize("max_deletion_count", [2, 256])
@pytest.mark.parametrize("is_lost", [False, True], ids=["snapshot", "lost"])
def test_deletions_of_the_first_release_survive_a_restore(
    world, monkeypatch, is_lost, max_deletion_count
):
    monkeypatch.setattr(deletions, "MAX_DELETION_COUNT", max_deletion_count)
    job_ids = {key: submit_waiting_job(world, key) for key in ("key0", "key1", "key2")}
    for job_id in job_ids.values():
        cancel_job(world, job_id)
    backup = {} if is_lost else dict(world.store.entries)
    with monkeypatch.context() as patch:  # That release wrote only the tombstone.
        patch.setattr(deletions.Deletions, "record_tombstone", lambda *_: None)
        for job_id in job_ids.values():
            commands.delete_job(world.coordinator, job_id).flush()
        world.queue.run_for(10)
    assert not world.coordinator.queue.registry.deleted_jobs
    fail_over(world)
    world.queue.run_for(20)
    restore_with_join_order(world, backup, ["node1", "node2"])
    assert not world.coordinator.jobs
    for key in job_ids:
        with pytest.raises(InputError, match="was deleted"):
            submit_waiting_job(world, key)


def check_restored_plan_requests(world, monkeypatch, change_job=lambda job_id: None):
    plan_job = Mock(wraps=training.plan_job)
    monkeypatch.setattr(training, "plan_job", plan_job)
    job_id = start_job(world, last_step=10_000)
    step = world.wait_for_status(job_id, min_step=5).step
    assert not plan_job.call_args_list[0].args[0].has_trained
    change_job(job_id)
    is_held = world.coordinator.jobs[job_id].record.is_held
    plan_job.reset_mock()
    restore_with_join_order(world, {}, list(world.agents))
    if is_held:
        world.run_command(commands.resume_job, job_id)
    world.wait_for_status(job_id, min_step=step + 20)
    requests = [call.args[0] for call in plan_job.call_args_list]
    assert {item.has_trained for item in requests if item.previous is None} == {True}


def test_a_restored_job_without_a_plan_is_planned_as_one_that_has_trained(world, monkeypatch):
    check_restored_plan_requests(world, monkeypatch)


def get_usage_totals(world):
    return {user: usage.total for user, usage in world.coordinator.queue.scheduler.usages.items()}


@pytest.mark.parametrize("is_lost", [False, True], ids=["snapshot", "lost"])
def test_usage_survives_a_restore(world, is_lost):
    job_id = start_job(world)
    backup = {} if is_lost else dict(world.store.entries)
    finish_job(world, job_id)
    world.queue.run_for(5)
    expected_totals = get_usage_totals(world)
    assert sum(expected_totals.values()) > 10
    restore_with_join_order(world, backup, ["node2", "node1"])
    assert get_usage_totals(world) == expected_totals


def test_a_pin_with_a_lifetime_does_not_return_without_its_step(world):
    job_id = start_job(world, last_step=100)
    for name, min_step in (("released", 10), ("in-use", 20)):
        world.wait_for_status(job_id, min_step=min_step)
        world.run_command(commands.pin_step, job_id, name, api.PinRequest(None, 600))
    world.queue.run_for(1)
    backup = dict(world.store.entries)
    world.run_command(commands.unpin_step, job_id, "released")
    finish_job(world, job_id)
    restore_with_join_order(world, backup, list(world.agents))
    assert world.wait_for_status(job_id).copy_count == 2
    assert [pin.name for pin in world.coordinator.jobs[job_id].record.pins] == ["in-use"]


def test_third_manifests_are_spread_over_new_hosts():
    world = World(seed=1, node_count=4, stores_registry=True)
    names = ["node2", "node3"]
    for name in names:
        world.agents[name].kill()
    world.queue.run_for(5)
    for index in range(4):
        submit_waiting_job(world, f"job{index}")
    world.queue.run_for(10)
    for name in names:
        world.restart_node(name)
        world.queue.run_for(0.5)
    world.queue.run_for(10)
    assert [len(world.agents[name].store.disk.manifests) for name in names] == [2, 2]


@pytest.mark.parametrize("resident_count", [0, 1])
def test_the_history_survives_a_restore_after_each_disk_was_replaced(
    world, monkeypatch, resident_count
):
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", resident_count)
    for module in (messages, missing_rows, row_publisher):
        monkeypatch.setattr(module, "ROW_PAGE_STEPS", 40)
    job_id = start_job(world, last_step=100)
    backup = dict(world.store.entries)
    finish_job(world, job_id)
    for name in list(world.agents):
        world.restart_node(name, is_wiped=True)
        world.queue.run_for(30)
    restore_with_join_order(world, backup, list(world.agents))
    world.wait_for_status(job_id)
    world.checker.check_history(job_id)


@pytest.mark.parametrize("names", [["node1"], ["node0", "node1"]])
def test_a_pause_reason_names_no_node_that_has_returned(names):
    world = World(seed=1, node_count=2, stores_registry=True)
    job_id = start_job(world)
    for name in names:
        world.agents[name].kill()
    world.wait_for_status(job_id, "paused")
    for name in names:
        world.restart_node(name)
        drop_messages(world.agents[name], messages.Fence)
    world.queue.run_for(2.5)
    assert world.get_status(job_id).reason.startswith("waiting for the stores of node")


@pytest.mark.parametrize("resident_count", [0, 1])
@pytest.mark.parametrize("is_drained", [False, True])
def test_an_unstarted_job_stays_cancelled_after_each_disk_was_replaced(
    world, monkeypatch, resident_count, is_drained
):
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", resident_count)
    job_id = submit_waiting_job(world, "job")
    world.queue.run_for(5)
    backup = dict(world.store.entries)
    cancel_job(world, job_id)
    world.queue.run_for(10)
    assert len(world.coordinator.jobs) == resident_count
    replace_disks(world, is_drained)
    restore_with_join_order(world, backup, list(world.agents))
    assert world.wait_for_status(job_id).state == "cancelled"


@pytest.mark.parametrize("resident_count", [0, 32])
@pytest.mark.parametrize("is_drained", [False, True])
def test_old_deletions_survive_a_restore_after_each_disk_was_replaced(
    world, monkeypatch, resident_count, is_drained
):
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", resident_count)
    monkeypatch.setattr(deletions, "MAX_DELETION_COUNT", 1)
    monkeypatch.setattr(deletion_publisher, "DELETIONS_PER_MESSAGE", 1)
    job_ids = [submit_waiting_job(world, f"job{index}") for index in range(3)]
    world.queue.run_for(1)
    backup = dict(world.store.entries)
    for job_id in job_ids:
        cancel_job(world, job_id)
        command = track_command(world, commands.delete_job(world.coordinator, job_id))
        world.run_until(command.is_durable)
    world.queue.run_for(10)
    replace_disks(world, is_drained)
    restore_with_join_order(world, backup, list(world.agents))
    assert not world.coordinator.jobs


@pytest.mark.parametrize("absent_count", [2, 3])
def test_a_submission_waits_for_absent_hosts(world, absent_count):
    kill_nodes(world, list(world.agents)[:absent_count])
    world.queue.run_for(5)
    command = track_command(world, world.coordinator.jobs[submit_waiting_job(world, "job")].writer)
    world.queue.run_for(30)
    assert not command.is_durable(needs_two_hosts=True)
    restart_nodes(world, ["node0", "node1"])
    world.run_until(lambda: command.is_durable(needs_two_hosts=True))


def test_a_drain_during_the_wait_for_nodes_survives_another_restore():
    world = World(seed=1, node_count=5, stores_registry=True)
    world.queue.run_for(5)
    backup = dict(world.store.entries)
    kill_nodes(world, ["node3", "node4"])
    restore_metadata(world, backup, is_detected=True)
    world.restart_node("node2", is_wiped=True)
    world.add_node(build_node("new"))
    world.queue.run_for(10)
    set_drained(world.coordinator, ["node0"], True)
    sequence = world.coordinator.queue.registry.sequence
    world.run_until(lambda: world.controllers[-1].mirror.is_stored(sequence))
    assert world.coordinator.restoration.is_awaiting_nodes
    restore_metadata(world, backup, is_detected=True)
    world.queue.run_for(10)
    assert world.coordinator.queue.registry.drained_nodes == ("node0",)
    assert world.coordinator.restoration.reports.find_empty_nodes() == {"node2"}


def drain_usage_holders(silent_names=()):
    """Return the usage totals before and after a restore without their three drained holders."""
    world = World(seed=1, node_count=5, stores_registry=True)
    world.queue.run_for(5)
    snapshot, holders = dict(world.store.entries), ["node0", "node1", "node2"]
    for name in silent_names:
        drop_messages(world.agents[name], messages.StoreRegistry)
    finish_job(world, start_job(world))
    expected_totals = get_usage_totals(world)
    set_drained(world.coordinator, holders, True)
    sequence = world.coordinator.queue.registry.sequence
    world.run_until(lambda: world.controllers[-1].mirror.is_stored(sequence))
    world.queue.run_for(30)
    remaining_names = [
        name
        for name in world.agents
        if name not in holders or find_drain_blocker(world.coordinator, name)
    ]
    assert silent_names or remaining_names == ["node3", "node4"]
    restore_with_join_order(world, snapshot, remaining_names)
    return expected_totals, get_usage_totals(world)


def test_a_drain_waits_for_copies_of_the_usage():
    expected_totals, totals = drain_usage_holders(silent_names=["node3", "node4"])
    assert totals == expected_totals


def test_a_drain_copies_the_usage_to_the_remaining_hosts():
    expected_totals, totals = drain_usage_holders()
    assert totals == expected_totals
    assert sum(totals.values()) > 10
