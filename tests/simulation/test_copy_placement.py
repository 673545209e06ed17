"""Copies return to two hosts and two racks, and a drain releases no last copy."""

import errno
import functools
import os

import pytest
from msgspec.structs import replace

from soapstone.controller.archive import archiver
from soapstone.controller.commands import job_commands, reservations
from soapstone.controller.job.partners import PartnerSelector
from soapstone.controller.reports import queue_reports
from soapstone.protocol import messages
from soapstone.protocol.ranges import count_chunks
from soapstone.spec.job import Checkpoint, Resources
from tests.support.simulation import training
from tests.support.simulation.actions import retire_absent_nodes
from tests.support.simulation.archive import wait_for_archive
from tests.support.simulation.jobs import finish_job, hold_job, start_job
from tests.support.simulation.stored_steps import (
    STATE_BYTES,
    count_racks,
    get_latest_key,
    list_holders,
)
from tests.support.simulation.training import CHUNK_COUNT
from tests.support.simulation.world import World, build_node


@pytest.fixture
def archives_jobs(monkeypatch):
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", 0)


def add_rack(world, **fields):
    for name in ("b0", "b1"):
        world.add_node(replace(build_node(name, rack="b"), **fields))


@pytest.mark.parametrize("snapshot_interval", [1, 4])
def test_new_and_kept_steps_return_to_two_racks(snapshot_interval):
    world = World(seed=1, node_count=2, snapshot_interval=snapshot_interval)
    checkpoint = Checkpoint(keep_every=1000, keep_steps=(2,))
    job_id = start_job(world, 5, 1000, resources=Resources(max_nodes=2), checkpoint=checkpoint)
    generation = world.get_status(job_id).generation
    add_rack(world)
    world.queue.run_for(30)
    assert count_racks(world, job_id) == 2
    world.queue.run_for(100)
    assert world.get_status(job_id).generation == generation + 1
    world.agents["node0"].kill()
    world.agents["node1"].kill()
    world.wait_for_status(job_id, "running", world.get_status(job_id).step + 5)


def test_an_archived_job_gets_a_copy_in_a_new_rack(archives_jobs):
    world = World(seed=1, node_count=2)
    job_id = start_job(world, last_step=8)
    wait_for_archive(world)
    add_rack(world)
    world.run_until(lambda: count_racks(world, job_id) == 2)
    wait_for_archive(world)
    assert world.checker.count_copies(job_id, get_latest_key(world, job_id)) == 2


def test_a_rack_whose_disks_are_too_small_gets_no_partner():
    world = World(seed=1, node_count=2)
    job_id = start_job(world, 5, 1000, resources=Resources(max_nodes=2))
    generation = world.get_status(job_id).generation
    add_rack(world, disk_bytes=STATE_BYTES // 2)
    world.queue.run_for(30)
    assert world.get_status(job_id).generation == generation


def test_the_delay_between_restarts_for_partners_doubles():
    world = World(seed=1, node_count=2, rack_count=2)
    machine = world.coordinator.jobs[start_job(world, resources=Resources(max_nodes=1))]
    outline = machine.run.outline
    world.add_node(build_node("neighbor", rack=world.agents[outline.nodes[0]].node.rack))
    world.queue.run_for(3)
    selector = PartnerSelector(machine.context)
    selector.current = {outline.nodes[0]: "neighbor"}
    restart_count = 0
    for _ in range(100):
        restart_count += selector.decide_restart(machine.job, outline, ())
        world.queue.run_for(1)
    assert restart_count == 5


def test_a_job_leaves_a_drained_partner_once_another_host_joins():
    world = World(seed=1, node_count=2)
    job_id = start_job(world, last_step=1000, resources=Resources(max_nodes=1))
    (partner,) = world.coordinator.jobs[job_id].run.partners.values()
    reservations.set_drained(world.coordinator, [partner], True)
    world.queue.run_for(10)
    world.add_node(build_node("replacement", rack="rack0"))
    world.run_until(lambda: queue_reports.is_drained(world.coordinator, partner), 30)


def ignore_fences(agent):
    """Make the store of `agent` hang, and return its previous `receive`."""
    receive = agent.receive
    agent.receive = lambda session, message: (
        None if isinstance(message, messages.Fence) else receive(session, message)
    )
    return receive


def move_witnesses(world):
    """Add two empty nodes, so that no absent node is needed for its replica of the metadata."""
    for name in ("spare0", "spare1"):
        world.add_node(build_node(name))
    retire_absent_nodes(world)
    world.queue.run_for(10)


def test_a_holder_whose_store_hung_when_its_job_ended_is_not_drained(archives_jobs):
    world = World(seed=1, node_count=2)
    job_id = start_job(world, last_step=1000)
    ignore_fences(world.agents["node1"])
    world.run_command(job_commands.cancel_job, job_id)
    world.queue.run_for(30)
    for agent in world.agents.values():
        agent.kill()
    move_witnesses(world)
    assert world.coordinator.find_drain_blocker("node1").is_permanent


def test_a_node_whose_store_hangs_is_not_drained_with_the_only_copy():
    world = World(seed=1, node_count=2)
    job_id = start_job(world, last_step=1000)
    agent = world.agents["node0"]
    receive = ignore_fences(agent)
    world.agents.pop("node1").kill()
    for name in ("node2", "node3"):
        world.add_node(build_node(name))
    retire_absent_nodes(world)
    reservations.set_drained(world.coordinator, ["node0"], True)
    world.queue.run_for(20)
    blocker = world.coordinator.find_drain_blocker("node0")
    assert f"of job {job_id} has no other copy" in blocker.reason
    agent.receive = receive
    world.run_until(lambda: queue_reports.is_drained(world.coordinator, "node0"))


def test_a_holder_that_was_down_when_its_job_was_archived_is_not_drained(monkeypatch):
    world = World(seed=1, node_count=2)
    job_id = start_job(world, last_step=8)
    finish_job(world, job_id)
    world.agents["node1"].kill()
    retire_absent_nodes(world)
    world.queue.run_for(10)
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", 0)
    wait_for_archive(world)
    world.agents["node0"].kill()
    move_witnesses(world)
    assert world.coordinator.find_drain_blocker("node1").is_permanent


def test_archived_holders_that_return_on_one_host_get_another_copy(archives_jobs):
    world = World(seed=1, node_count=2)
    job_id = start_job(world, last_step=8)
    wait_for_archive(world)
    world.controllers[-1].kill()
    agent = world.agents["node1"]
    agent.kill()
    world.add_node(replace(agent.node, host="host0"), agent.store.disk)
    world.queue.run_for(2)
    world.take_over()
    world.queue.run_for(20)
    world.add_node(build_node("node2", rack="rack0"))
    world.run_until(lambda: "node2" in list_holders(world, job_id))


def limit_disk(world, name, job_id, capacity_bytes):
    """Make node `name` report its free space, and respect the space that a copy reserves."""
    agent = world.agents[name]
    send = agent.send
    receive = agent.receive

    def count_free_bytes():
        chunk_count = sum(map(len, agent.store.disk.segments[job_id].values()))
        return capacity_bytes - chunk_count * STATE_BYTES // CHUNK_COUNT

    def send_message(message):
        if isinstance(message, messages.Heartbeat):
            message = replace(message, free_disk_bytes=count_free_bytes())
        send(message)

    def receive_message(session, message):
        if isinstance(message, messages.CopyChunks):
            chunk_count = sum(count_chunks(shard.chunks) for shard in message.source.shards)
            byte_count = chunk_count * STATE_BYTES // CHUNK_COUNT
            is_new = all(name not in shard.holders for shard in message.source.shards)
            if is_new and byte_count + message.reserved_bytes > count_free_bytes():
                fields = {key: getattr(message, key) for key in ("job_id", "generation", "copy_id")}
                send(messages.CopyFinished(**fields, error="no space", stored_chunks=()))
                return
        receive(session, message)

    agent.send = send_message
    agent.receive = receive_message
    return count_free_bytes


def test_a_paused_job_reserves_no_space_for_its_next_step(equal_shares):
    world = World(seed=1, node_count=0)
    for index in range(3):
        world.add_node(replace(build_node(f"node{index}"), disk_bytes=int(1.6 * STATE_BYTES)))
    job_id = start_job(world, last_step=1000, resources=Resources(min_nodes=3))
    for name in world.agents:
        limit_disk(world, name, job_id, int(1.6 * STATE_BYTES))
    world.agents.pop("node2").kill()
    world.wait_for_status(job_id, "paused")
    world.run_until(lambda: world.get_status(job_id).copy_count == 2)


def test_the_only_node_of_a_rack_gets_no_more_partners_than_its_free_space_holds():
    world = World(seed=1, node_count=4)
    job_id = start_job(world, 5, 1000, resources=Resources(max_nodes=4))
    world.add_node(build_node("b0", rack="b"))
    limit_disk(world, "b0", job_id, STATE_BYTES // 4)
    world.queue.run_for(30)
    assert "b0" not in world.coordinator.jobs[job_id].run.partners.values()


def record_reserved_bytes(world):
    """Return a list that gets the `reserved_bytes` of every copy to a new holder."""
    values = []

    def receive_message(name, receive, session, message):
        shards = message.source.shards if isinstance(message, messages.CopyChunks) else ()
        if any(name not in shard.holders for shard in shards):
            values.append(message.reserved_bytes)
        receive(session, message)

    for name, agent in world.agents.items():
        agent.receive = functools.partial(receive_message, name, agent.receive)
    return values


def test_copies_of_a_finished_job_do_not_fill_a_disk():
    world = World(seed=1, node_count=3)
    job_id = start_job(world, last_step=8)
    finish_job(world, job_id)
    reserved_bytes = record_reserved_bytes(world)
    world.agents.pop("node2").kill()
    world.queue.run_for(60)
    assert min(reserved_bytes) > 0


def test_a_paused_job_keeps_the_space_of_its_next_step_while_any_disk_has_more():
    world = World(seed=1, node_count=4)
    job_id = start_job(world, last_step=1000, resources=Resources(min_nodes=4))
    limit_disk(world, "node0", job_id, STATE_BYTES)
    reserved_bytes = record_reserved_bytes(world)
    world.agents.pop("node3").kill()
    world.wait_for_status(job_id, "paused")
    world.queue.run_for(60)
    assert world.get_status(job_id).copy_count == 2
    assert min(reserved_bytes) >= 2 * STATE_BYTES // 4


@pytest.mark.parametrize("is_wiped", [False, True])
def test_copies_that_took_the_space_of_the_next_step_move_before_it(is_wiped):
    world = World(seed=1, node_count=3)
    job_id = start_job(world, last_step=1000, resources=Resources(min_nodes=3))
    world.agents["node2"].kill()
    world.wait_for_status(job_id, "paused")
    hold_job(world, job_id)
    key = get_latest_key(world, job_id)
    disks = [world.agents[name].store.disk for name in ("node0", "node1")]
    world.run_until(lambda: all(len(d.list_valid_chunks(job_id, key)) == 12 for d in disks))
    for name in ("node0", "node1"):
        limit_disk(world, name, job_id, int(1.2 * STATE_BYTES))
    world.restart_node("node2", is_wiped=is_wiped)
    world.queue.run_for(1)
    world.run_command(job_commands.resume_job, job_id)
    machine = world.coordinator.jobs[job_id]
    while machine.run is None:
        assert world.checker.count_copies(job_id, key) >= 2 and world.queue.now < 100
        world.queue.run_for(0.01)
    for name, disk in zip(("node0", "node1"), disks, strict=True):
        assert len(disk.list_valid_chunks(job_id, key)) == count_chunks(machine.run.holdings[name])
    world.wait_for_status(job_id, "running", key.step + 3)


def test_a_paused_job_deletes_its_surplus_copies_from_a_full_disk():
    world = World(seed=1, node_count=3)
    job_id = start_job(world, last_step=1000, resources=Resources(min_nodes=3))
    agent = world.agents["node0"]
    send = agent.send

    def send_message(message):
        has_chunks = agent.store.disk.list_valid_chunks(job_id, get_latest_key(world, job_id))
        if isinstance(message, messages.Heartbeat) and has_chunks:
            message = replace(message, store_error=os.strerror(errno.ENOSPC))
        agent.send = send_message if has_chunks else send
        send(message)

    agent.send = send_message
    step = world.wait_for_status(job_id, "paused").step
    world.wait_for_status(job_id, "running", step + 3)


@pytest.mark.parametrize(
    "delayed_types", [(messages.Heartbeat,), (messages.Heartbeat, messages.CopyFinished)]
)
def test_a_run_waits_for_the_report_of_space_that_a_copy_took(equal_shares, delayed_types):
    world = World(seed=1, node_count=0)
    disk_bytes = int(1.5 * STATE_BYTES)
    for index in range(3):
        world.add_node(replace(build_node(f"node{index}"), disk_bytes=disk_bytes))
    job_id = start_job(world, last_step=1000, resources=Resources(min_nodes=3))
    world.agents["node2"].kill()
    world.wait_for_status(job_id, "paused")
    key = get_latest_key(world, job_id)
    holders = ("node0", "node1")
    delayed_sends = []
    is_delaying = True

    def count_stored_chunks(name):
        return len(world.agents[name].store.disk.list_valid_chunks(job_id, key))

    def send_message(name, send, message):
        has_copied = count_stored_chunks(name) == CHUNK_COUNT
        if is_delaying and has_copied and isinstance(message, delayed_types):
            delayed_sends.append(functools.partial(send, message))
        else:
            send(message)

    for name in holders:
        world.agents[name].send = functools.partial(send_message, name, world.agents[name].send)
        limit_disk(world, name, job_id, disk_bytes)
    world.run_until(lambda: min(map(count_stored_chunks, holders)) == CHUNK_COUNT)
    world.restart_node("node2", is_wiped=True)
    machine = world.coordinator.jobs[job_id]
    deadline = world.queue.now + world.timeouts.silence_seconds / 2
    world.run_until(lambda: machine.run is not None or world.queue.now > deadline)
    assert machine.run is None
    is_delaying = False
    for send_delayed in delayed_sends:
        send_delayed()
    world.run_until(lambda: machine.run is not None)
    assert max(map(count_stored_chunks, holders)) < CHUNK_COUNT  # Space was freed first.
    for name in holders:
        free_fraction = 1.5 - count_stored_chunks(name) / CHUNK_COUNT
        assert free_fraction >= count_chunks(machine.run.holdings[name]) / CHUNK_COUNT


def test_a_holder_of_few_large_chunks_gets_the_space_of_its_next_step(monkeypatch):
    """By its number of chunks, node0 would have room for the step."""
    plan_job = training.plan_job

    def plan_large_chunks(request, generator):
        outline = plan_job(request, generator)
        owned_bytes = tuple(STATE_BYTES - 2 if name == "node0" else 1 for name in outline.nodes)
        return replace(outline, owned_bytes=owned_bytes)

    monkeypatch.setattr(training, "plan_job", plan_large_chunks)
    world = World(seed=1, node_count=3)
    job_id = start_job(world, last_step=1000, resources=Resources(min_nodes=3))
    world.agents["node2"].kill()
    world.wait_for_status(job_id, "paused")
    key = get_latest_key(world, job_id)
    disk = world.agents["node0"].store.disk
    world.run_until(lambda: len(disk.list_valid_chunks(job_id, key)) == CHUNK_COUNT)
    limit_disk(world, "node0", job_id, int(1.95 * STATE_BYTES))
    world.queue.run_for(1)
    world.restart_node("node2", is_wiped=True)
    machine = world.coordinator.jobs[job_id]
    world.run_until(lambda: machine.run is not None)
    held_count = count_chunks(machine.run.holdings["node0"])
    assert len(disk.list_valid_chunks(job_id, key)) == held_count < CHUNK_COUNT


@pytest.mark.parametrize("node_count", [3, 4])
def test_a_finished_job_takes_the_space_of_a_running_job_only_if_no_disk_has_more(
    monkeypatch, node_count
):
    monkeypatch.setattr("soapstone.controller.replication.placement.MAX_MARGIN_BYTES", 1)
    world = World(seed=1, node_count=0)
    for name in ("node0", "node1"):
        world.add_node(build_node(name))
    finished_id = start_job(world, last_step=8, checkpoint=Checkpoint(keep_latest=0))
    finish_job(world, finished_id)
    for index in range(2, node_count):
        world.add_node(build_node(f"node{index}"))
    world.queue.run_for(5)
    running_id = world.submit_job(training.build_job(100_000), "running")
    world.wait_for_status(running_id, "running", 3)
    count_free_bytes = limit_disk(world, "node2", finished_id, STATE_BYTES + 10)
    world.agents.pop("node1").kill()
    world.queue.run_for(30)
    assert world.get_status(finished_id).copy_count == 2
    assert (count_free_bytes() > STATE_BYTES) == (node_count == 4)
