"""A job whose copies have filled the disks gets the space of its next step back."""

from functools import partial

import pytest
from msgspec.structs import replace

from soapstone.controller.commands import job_commands, reservations
from soapstone.controller.reports import queue_reports
from soapstone.protocol import messages
from soapstone.protocol.checkpoint import ChunkShard
from soapstone.protocol.ranges import subtract_ranges
from soapstone.spec.job import Checkpoint, Resources
from tests.support.simulation import training
from tests.support.simulation.jobs import finish_job, hold_job, start_job
from tests.support.simulation.limited_disk import CHUNK_BYTES, LimitedDisk
from tests.support.simulation.stored_steps import STATE_BYTES, get_latest_key
from tests.support.simulation.training import CHUNK_COUNT
from tests.support.simulation.world import World, build_node


def start_limited_job(seed, node_count, kept_count, capacity_bytes):
    world = World(seed=seed, node_count=0)
    for index in range(node_count):
        world.add_node(replace(build_node(f"node{index}"), disk_bytes=capacity_bytes))
    job_id = start_job(
        world,
        2 * kept_count + 1,
        1000,
        resources=Resources(min_nodes=node_count),
        checkpoint=Checkpoint(keep_every=2, keep_latest=kept_count),
    )
    disks = [LimitedDisk(agent, job_id, capacity_bytes) for agent in world.agents.values()]
    return world, job_id, disks


@pytest.mark.parametrize("node_count", [4, 6])
@pytest.mark.parametrize("seed", range(10))
def test_moves_that_fit_only_in_part_free_the_space_of_the_next_step(
    equal_shares, seed, node_count
):
    """Each plan has other owners of equal shares, and needs 8 of the 8.8 steps of each disk."""
    step_bytes = 2 * STATE_BYTES // node_count
    capacity_bytes = int(8.8 * step_bytes)
    world, job_id, disks = start_limited_job(seed, node_count, 6, capacity_bytes)
    world.agents["node0"].kill()
    world.queue.run_for(18)
    world.add_node(replace(build_node("new"), disk_bytes=capacity_bytes))
    disks[0] = LimitedDisk(world.agents["new"], job_id, capacity_bytes)
    world.run_until(lambda: world.coordinator.jobs[job_id].run is not None, 120)
    assert min(disk.count_free_bytes() for disk in disks) >= step_bytes


def test_the_chunks_of_a_full_disk_do_not_take_the_space_of_the_next_step():
    world, job_id, disks = start_limited_job(1, 3, 3, 5 * STATE_BYTES)
    for disk in disks:
        disk.capacity_bytes += STATE_BYTES - disk.count_free_bytes()
    disks[0].is_full = True
    world.wait_for_status(job_id, "paused")
    world.queue.run_for(30)
    assert min(disk.count_free_bytes() for disk in disks[1:]) >= STATE_BYTES - CHUNK_BYTES


def test_a_third_copy_is_deleted_although_two_disks_are_full():
    world, job_id, disks = start_limited_job(1, 3, 1, 50 * STATE_BYTES)
    disks[0].is_full = disks[1].is_full = True
    world.wait_for_status(job_id, "paused")
    world.queue.run_for(60)
    key = get_latest_key(world, job_id)
    stored = [agent.store.disk.list_valid_chunks(job_id, key) for agent in world.agents.values()]
    assert (sum(map(len, stored)), world.checker.count_copies(job_id, key)) == (2 * CHUNK_COUNT, 2)


def test_a_full_disk_counts_as_no_copy_of_a_draining_nodes_chunks():
    world, job_id, disks = start_limited_job(1, 4, 1, 5 * STATE_BYTES)
    for disk in disks:
        disk.capacity_bytes += STATE_BYTES - disk.count_free_bytes()
    repair = world.coordinator.jobs[job_id].replicas.repair
    members = world.coordinator.membership.members
    disks[0].is_full = True
    world.run_until(lambda: members["node0"].is_disk_full, 60)
    shard = ChunkShard(((0, 1),), ("node0", "node1", "node2"))
    assert not repair._lacks_copy(shard)
    members["node1"].is_drained = True
    assert repair._lacks_copy(shard)


@pytest.mark.parametrize("seed", range(3))
def test_the_drain_of_a_full_disks_partner_takes_the_space_of_the_next_step(seed):
    world, job_id, disks = start_limited_job(seed, 4, 0, 5 * STATE_BYTES)
    partner = world.coordinator.jobs[job_id].run.partners["node0"]
    hold_job(world, job_id)
    for disk in disks:  # The next step reserves 75% of a state.
        disk.capacity_bytes += int(0.8 * STATE_BYTES) - disk.count_free_bytes()
    disks[0].is_full = True
    world.queue.run_for(10)
    reservations.set_drained(world.coordinator, [partner], True)
    world.run_until(lambda: queue_reports.is_drained(world.coordinator, partner), 60)
    for name in ("node0", partner):
        world.agents.pop(name).kill()
    assert world.checker.count_copies(job_id, get_latest_key(world, job_id)) == 2


@pytest.mark.parametrize("is_failover", [False, True])
@pytest.mark.parametrize("node_count", [3, 4])
def test_copies_take_the_space_of_a_paused_job_only_if_no_disk_has_more(
    monkeypatch, node_count, is_failover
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
    paused_id = world.submit_job(training.build_job(100_000), "paused")
    world.wait_for_status(paused_id, "running", 3)
    step_bytes = world.coordinator.jobs[paused_id].run.step_bytes["node2"]
    hold_job(world, paused_id)
    disk = LimitedDisk(world.agents["node2"], finished_id, STATE_BYTES + 10)
    if is_failover:
        world.controllers[-1].kill()
        world.take_over()
    world.agents.pop("node1").kill()
    world.queue.run_for(30)
    assert world.get_status(finished_id).copy_count == 2
    assert (disk.count_free_bytes() >= step_bytes) == (node_count == 4)


@pytest.mark.parametrize("seed", range(10))
def test_a_resumed_job_waits_for_the_report_of_space_that_a_copy_took(equal_shares, seed):
    world, job_id, disks = start_limited_job(seed, 3, 0, int(1.5 * STATE_BYTES))
    hold_job(world, job_id)
    world.agents["node2"].kill()
    is_delaying = True

    def send_message(disk, send, message):
        has_copied = disk.count_free_bytes() <= STATE_BYTES // 2
        if not (is_delaying and has_copied and isinstance(message, messages.Heartbeat)):
            send(message)

    holders = dict(zip(("node0", "node1"), disks, strict=False))
    for name, disk in holders.items():
        world.agents[name].send = partial(send_message, disk, world.agents[name].send)
    world.run_until(lambda: all(d.count_free_bytes() <= STATE_BYTES // 2 for d in disks[:2]))
    world.restart_node("node2", is_wiped=True)
    world.run_command(job_commands.resume_job, job_id)
    machine = world.coordinator.jobs[job_id]
    deadline = world.queue.now + world.timeouts.silence_seconds / 2
    world.run_until(lambda: machine.run is not None or world.queue.now > deadline)
    is_delaying = False
    world.run_until(lambda: machine.run is not None)
    key = get_latest_key(world, job_id)
    for name, disk in holders.items():
        chunk_count = len(world.agents[name].store.disk.list_valid_chunks(job_id, key))
        assert disk.capacity_bytes - chunk_count * CHUNK_BYTES >= machine.run.step_bytes[name]


def test_a_move_waits_for_the_pending_discard_of_the_same_node_and_state():
    world, job_id, _ = start_limited_job(1, 3, 1, 50 * STATE_BYTES)
    hold_job(world, job_id)
    machine = world.coordinator.jobs[job_id]
    (pin,) = machine.record.pins
    machine.writer.update(pins=(replace(pin, name="user"),))  # A kept step would stay on node2.
    world.agents["node2"].kill()
    world.queue.run_for(20)
    world.restart_node("node2")
    agent = world.agents["node2"]
    discards = set()
    receive = agent.receive
    latest_key = get_latest_key(world, job_id)

    def delay_discards(session, message):
        if isinstance(message, messages.DiscardChunks) and message.holding.key != latest_key:
            discards.add(message.holding)
        else:
            receive(session, message)

    agent.receive = delay_discards
    world.run_until(lambda: discards)
    world.queue.run_for(1)
    (pending,) = discards
    survey = machine.replicas.survey
    trimming = machine.replicas.trimming
    other_chunks = subtract_ranges(((0, CHUNK_COUNT),), pending.chunks)
    survey.add_holding("node2", messages.Holding(pending.key, other_chunks))
    target = (ChunkShard(((0, CHUNK_COUNT),), ("node0", "node1")),)
    assert not trimming.free_disk_space(target, {"node0": 1, "node1": 1, "node2": 1 << 60})
    world.queue.run_for(2)
    assert discards == {pending}


@pytest.mark.parametrize("is_failover", [False, True])
def test_a_copy_takes_the_space_of_a_paused_job_to_keep_a_second_rack(monkeypatch, is_failover):
    monkeypatch.setattr("soapstone.controller.replication.placement.MAX_MARGIN_BYTES", 1)
    world = World(seed=1, node_count=0)
    for name, rack in (("node0", "a"), ("node1", "b")):
        world.add_node(build_node(name, rack=rack))
    finished_id = start_job(world, last_step=8, checkpoint=Checkpoint(keep_latest=0))
    finish_job(world, finished_id)
    key = get_latest_key(world, finished_id)
    for name, rack in (("node2", "b"), ("node3", "a")):
        world.add_node(build_node(name, rack=rack))
    world.queue.run_for(5)
    paused_id = world.submit_job(training.build_job(100_000), "paused")
    world.wait_for_status(paused_id, "running", 3)
    hold_job(world, paused_id)
    LimitedDisk(world.agents["node2"], finished_id, STATE_BYTES + 10)
    if is_failover:
        world.controllers[-1].kill()
        world.take_over()
    world.agents.pop("node1").kill()
    world.queue.run_for(30)
    for name in ("node0", "node3"):
        world.agents.pop(name).kill()
    assert world.checker.count_copies(finished_id, key) == 1
