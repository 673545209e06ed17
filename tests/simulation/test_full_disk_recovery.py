"""A job whose copies have filled the disks gets the space of its next step back."""

import errno
import os

import pytest
from msgspec.structs import replace

from soapstone.protocol import messages
from soapstone.protocol.checkpoint import Shard
from soapstone.protocol.ranges import build_ranges, iterate_chunks, subtract_ranges
from soapstone.spec.job import Checkpoint, Resources
from tests.simulation import training
from tests.simulation.test_copy_placement import STATE_BYTES
from tests.simulation.test_scenarios import get_latest_key, start_job
from tests.simulation.training import CHUNK_COUNT
from tests.simulation.world import World, build_node

CHUNK_BYTES = STATE_BYTES / CHUNK_COUNT


class LimitedDisk:
    """Makes `agent` report its free space, and end each copy at the first chunk that does not fit.

    While it `is_full`, its heartbeats report a failed write.
    """

    def __init__(self, agent, job_id, capacity_bytes):
        self.is_full = False
        self.capacity_bytes = capacity_bytes
        self._disk, self._job_id = agent.store.disk, job_id
        self._send, self._receive = agent.send, agent.receive
        self._partial_results, self._incoming_counts = {}, {}
        agent.send, agent.receive = self._send_message, self._receive_message

    def count_free_bytes(self):
        """Count each chunk once, because only a simulated store copies those that it has."""
        segments = self._disk.segments[self._job_id]
        chunk_count = len({(item.key, number) for item in segments for number in segments[item]})
        return int(self.capacity_bytes - chunk_count * CHUNK_BYTES)

    def _send_message(self, message):
        if isinstance(message, messages.Heartbeat):
            error = os.strerror(errno.ENOSPC) if self.is_full else None
            message = replace(message, free_disk_bytes=self.count_free_bytes(), store_error=error)
        elif isinstance(message, messages.CopyFinished):
            self._incoming_counts.pop(message.copy_id, None)
            if (chunks := self._partial_results.pop(message.copy_id, None)) is not None:
                message = replace(message, error="no space", stored_chunks=chunks)
        self._send(message)

    def _receive_message(self, session, message):
        if isinstance(message, messages.CopyChunks):
            source = message.source
            numbers = {n for shard in source.shards for n in iterate_chunks(shard.chunks)}
            new = sorted(numbers.difference(self._disk.list_valid_chunks(self._job_id, source.key)))
            spare_count = int((self.count_free_bytes() - message.reserved_bytes) // CHUNK_BYTES)
            count = min(len(new), max(0, spare_count - sum(self._incoming_counts.values())))
            self._incoming_counts[message.copy_id] = count
            if skipped := build_ranges(new[count:]):
                self._partial_results[message.copy_id] = build_ranges(numbers - set(new[count:]))
                shards = [
                    Shard(subtract_ranges(s.chunks, skipped), s.holders) for s in source.shards
                ]
                message = replace(message, source=replace(source, shards=tuple(shards)))
        self._receive(session, message)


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
def test_moves_that_fit_only_in_part_free_the_space_of_the_next_step(monkeypatch, seed, node_count):
    """Each plan has other owners of equal shares, and needs 8 of the 8.8 steps of each disk."""
    plan_job = training.plan_job

    def plan_equal_shares(request, generator):
        outline = plan_job(request, generator)
        numbers, count = generator.sample(range(CHUNK_COUNT), CHUNK_COUNT), len(outline.nodes)
        owned_chunks = tuple(build_ranges(numbers[index::count]) for index in range(count))
        return replace(outline, owned_chunks=owned_chunks)

    monkeypatch.setattr(training, "plan_job", plan_equal_shares)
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
    shard = Shard(((0, 1),), ("node0", "node1", "node2"))
    assert not repair._lacks_copy(shard)
    members["node1"].is_drained = True
    assert repair._lacks_copy(shard)
