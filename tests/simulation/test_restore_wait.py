"""After a rollback, nothing is served while two hosts are absent, empty or without an inventory."""

import asyncio
from unittest.mock import Mock

import pytest

from soapstone.controller import commands
from soapstone.controller.archive import archiver
from soapstone.controller.http.metadata_routes import wait_for_restoration
from soapstone.controller.metadata.store import MetadataUnavailableError
from soapstone.controller.queue.reservations import set_drained
from soapstone.controller.restore.evidence import RollbackCause
from soapstone.protocol import messages
from soapstone.spec.job import Resources
from tests.simulation.test_late_nodes import kill_nodes, restart_nodes
from tests.simulation.test_restore import restore_metadata
from tests.simulation.test_scenarios import hold_job, start_job
from tests.simulation.training import build_job
from tests.simulation.world import World, build_node

HOLDERS = ["node0", "node1"]


class PausedJob:
    """A job on `HOLDERS` alone, which is paused at `step`. The `backup` has an earlier one."""

    def __init__(self, has_ended=False):
        world = self.world = World(seed=1, node_count=3, stores_registry=True)
        world.queue.run_for(2)
        set_drained(world.coordinator, ["node2"], True)
        self.job_id = start_job(world, last_step=1000)
        if has_ended:
            world.run_command(commands.cancel_job, self.job_id)
            world.queue.run_for(20)
        self.backup = dict(world.store.entries)
        world.run_until(lambda: world.coordinator.archive.load_job(self.job_id))
        world.run_command(commands.resume_job, self.job_id)
        world.wait_for_status(self.job_id, min_step=20)
        hold_job(world, self.job_id)
        self.step = world.get_status(self.job_id).step
        kill_nodes(world, list(world.agents))

    def check_refusal(self):
        self.world.queue.run_for(300)
        assert self.world.get_status(self.job_id) is None

    def check_return(self, name):
        self.world.restart_node(name)
        assert self.world.wait_for_status(self.job_id).step == self.step


def fail_over(world):
    world.controllers[-1].kill()
    world.take_over()


def drop_messages(agent, message_types):
    """Make `agent` ignore `message_types`, as with a hung disk, and keep up its heartbeats."""
    receive = agent.receive
    agent.receive = lambda session, item: isinstance(item, message_types) or receive(session, item)


@pytest.mark.parametrize("has_failover", [False, True])
def test_an_empty_holder_counts_as_absent(has_failover):
    job = PausedJob()
    world = job.world
    restore_metadata(world, job.backup, is_detected=True)
    world.restart_node("node2")
    world.restart_node("node0", is_wiped=True)
    world.queue.run_for(10)
    if has_failover:
        fail_over(world)
    job.check_refusal()
    assert world.coordinator.restoration.list_awaited_nodes() == ["node1"]
    job.check_return("node1")


@pytest.mark.parametrize("is_archived", [False, True])
def test_a_holder_without_an_inventory_counts_as_absent(monkeypatch, is_archived):
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", 0)
    job = PausedJob(has_ended=is_archived)
    world = job.world
    restore_metadata(world, job.backup, is_detected=True)
    restart_nodes(world, ["node0", "node2"])
    drop_messages(world.agents["node0"], messages.Fence | messages.ReadInventories)
    job.check_refusal()
    assert world.coordinator.restoration.list_awaited_nodes() == HOLDERS
    job.check_return("node0")


@pytest.mark.parametrize("is_detected", [False, True])
def test_an_empty_node_does_not_end_the_wait_for_lost_metadata(is_detected):
    job = PausedJob()
    world = job.world
    restore_metadata(world, {}, is_detected)
    world.add_node(build_node("new"))
    world.queue.run_for(30)
    assert world.coordinator.restoration.is_complete != is_detected
    world.restart_node("node2")
    world.queue.run_for(300)
    assert world.coordinator.restoration.list_awaited_nodes() == HOLDERS
    job.check_return("node0")


@pytest.mark.parametrize("is_archived", [False, True])
def test_a_drain_of_all_holders_shows_no_older_step(monkeypatch, is_archived):
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", 0)
    job = PausedJob(has_ended=is_archived)
    world = job.world
    restore_metadata(world, job.backup, is_detected=True)
    set_drained(world.coordinator, list(world.agents), True)
    job.check_refusal()
    fail_over(world)
    job.check_refusal()
    restoration = world.coordinator.restoration
    assert restoration.is_complete
    assert restoration.list_unconfirmed_jobs() == [job.job_id]
    job.check_return("node1")
    world.run_until(lambda: "restored" not in world.store.entries)


def test_an_operator_can_accept_the_recorded_step():
    job = PausedJob()
    world = job.world
    restore_metadata(world, job.backup, is_detected=True)
    set_drained(world.coordinator, list(world.agents), True)
    job.check_refusal()
    world.checker.check_status = lambda status: None
    world.coordinator.restoration.accept_step(job.job_id)
    assert world.wait_for_status(job.job_id).step < job.step


def test_an_undrained_node_is_awaited_again():
    job = PausedJob()
    restore_metadata(job.world, job.backup, is_detected=True)
    coordinator = job.world.coordinator
    set_drained(coordinator, ["node0"], True)
    set_drained(coordinator, ["node0"], False)
    job.world.restart_node("node2")
    job.check_refusal()
    assert coordinator.restoration.list_awaited_nodes() == HOLDERS


@pytest.mark.parametrize("cause", [RollbackCause.RESTART, RollbackCause.REBOOT])
def test_a_cold_start_shows_no_step_that_no_store_has_reported(cause):
    job = PausedJob()
    restore_metadata(job.world, job.backup)
    job.world.coordinator.restoration.await_nodes(cause)
    job.world.restart_node("node2")
    job.check_refusal()
    assert job.world.coordinator.restoration.is_complete
    job.world.restart_node("node1")
    drop_messages(job.world.agents["node1"], messages.Fence)
    job.check_refusal()
    job.check_return("node0")


def test_a_controller_that_missed_writes_serves_nothing_until_the_nodes_had_time_to_join():
    job = PausedJob(has_ended=True)
    world = job.world
    restore_metadata(world, job.backup)
    world.coordinator.restoration.await_nodes(RollbackCause.ABSENCE)
    world.queue.run_for(300)
    world.restart_node("node2")
    world.queue.run_for(2 * world.timeouts.silence_seconds)
    assert not world.coordinator.restoration.is_complete
    job.check_return("node0")


def test_dead_nodes_delay_a_controller_that_missed_writes_for_a_limited_time():
    world = World(seed=1, node_count=3, stores_registry=True)
    world.queue.run_for(5)
    kill_nodes(world, HOLDERS)
    fail_over(world)
    world.coordinator.restoration.await_nodes(RollbackCause.ABSENCE)
    world.queue.run_for(4 * world.timeouts.silence_seconds)
    assert world.coordinator.restoration.is_complete


@pytest.mark.parametrize("cause", [RollbackCause.OUTAGE, RollbackCause.REBOOT])
def test_late_holders_are_awaited_while_the_majority_may_be_stale(cause):
    job = PausedJob(has_ended=True)
    world = job.world
    restore_metadata(world, job.backup)
    world.coordinator.restoration.await_nodes(cause)
    world.coordinator.restoration.evidence.may_be_stale_majority = True
    world.restart_node("node2")
    job.check_refusal()
    assert world.coordinator.restoration.list_awaited_nodes() == HOLDERS
    job.check_return("node0")


def test_only_a_new_drain_ends_the_wait_for_a_majority_that_may_be_stale():
    world = World(seed=1, node_count=3, stores_registry=True)
    world.queue.run_for(2)
    set_drained(world.coordinator, HOLDERS, True)  # The lost writes may have undone this.
    world.queue.run_for(3)
    kill_nodes(world, HOLDERS)
    fail_over(world)
    world.coordinator.restoration.await_nodes(RollbackCause.ABSENCE)
    world.coordinator.restoration.evidence.may_be_stale_majority = True
    world.queue.run_for(300)
    assert not world.coordinator.restoration.is_complete
    set_drained(world.coordinator, HOLDERS, True)
    world.run_until(lambda: world.coordinator.restoration.is_complete)


@pytest.mark.parametrize("is_from_version_1", [False, True])
def test_an_upgrade_waits_for_no_idle_node_and_for_no_single_host(is_from_version_1):
    world = World(seed=1, node_count=2, stores_registry=True)
    job_id = start_job(world)
    hold_job(world, job_id)
    for name in ("idle0", "idle1"):
        world.add_node(build_node(name))
    world.queue.run_for(5)
    kill_nodes(world, list(world.agents))
    for name, agent in world.agents.items():
        disk = agent.store.disk
        disk.registry, disk.manifests, disk.is_from_version_1 = None, {}, is_from_version_1
        disk.records = disk.records if name in HOLDERS else {}
    restore_metadata(world, dict(world.store.entries))
    world.coordinator.restoration.await_nodes(RollbackCause.NEW_DIRECTORY)
    restart_nodes(world, ["node0", "idle0", "idle1"])
    world.queue.run_for(30)
    assert (world.get_status(job_id) is not None) == is_from_version_1


@pytest.mark.parametrize("is_drained_before", [False, True])
def test_an_upgrade_with_retired_hosts_serves_a_job_that_never_ran(is_drained_before):
    world = World(seed=1, node_count=4, stores_registry=True)
    world.queue.run_for(2)
    job_id = world.submit_job(build_job(resources=Resources(min_nodes=100)))
    set_drained(world.coordinator, HOLDERS, is_drained_before)
    world.queue.run_for(5)
    kill_nodes(world, list(world.agents))
    for agent in world.agents.values():
        disk = agent.store.disk
        disk.registry, disk.manifests, disk.records, disk.is_from_version_1 = None, {}, {}, True
    restore_metadata(world, dict(world.store.entries))
    world.coordinator.restoration.await_nodes(RollbackCause.NEW_DIRECTORY)
    restart_nodes(world, ["node2", "node3"])
    world.queue.run_for(30)
    assert (world.get_status(job_id) is not None) == is_drained_before
    set_drained(world.coordinator, HOLDERS, True)
    assert world.wait_for_status(job_id).step == 0


@pytest.mark.parametrize("cause", [RollbackCause.OUTAGE, RollbackCause.ABSENCE])
def test_an_outage_of_etcd_makes_no_job_unconfirmed(cause):
    job = PausedJob()
    world = job.world
    fail_over(world)
    world.coordinator.restoration.await_nodes(cause)
    world.restart_node("node2")
    world.queue.run_for(30)
    assert (world.get_status(job.job_id) is not None) == (cause is RollbackCause.OUTAGE)


def test_the_refusal_tells_absent_nodes_from_those_with_an_empty_disk():
    job = PausedJob()
    world = job.world
    restore_metadata(world, job.backup, is_detected=True)
    world.restart_node("node2")
    for name, suffix in (("node0", "absent: node1"), ("node1", "an empty disk: node0, node1")):
        world.add_node(build_node(name))
        job.check_refusal()
        with pytest.raises(MetadataUnavailableError, match=f"{suffix}$"):
            asyncio.run(wait_for_restoration(Mock(coordinator=world.coordinator), Mock(), "/jobs"))
