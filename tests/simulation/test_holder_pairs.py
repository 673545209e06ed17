"""Two lost hosts leave a recent kept step, and a paused step gets a second rack."""

from itertools import combinations
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from soapstone.controller.commands import job_commands, recomputation_commands
from soapstone.controller.replication.pairs import list_kept_steps, plan_pair_copies
from soapstone.controller.replication.placement import choose_partners
from soapstone.controller.replication.trimming import plan_trim
from soapstone.protocol import messages
from soapstone.protocol.checkpoint import ChunkShard
from soapstone.spec.job import Checkpoint, Resources
from tests.support.simulation.holders import list_host_sets
from tests.support.simulation.jobs import finish_job, hold_job, start_job
from tests.support.simulation.limited_disk import LimitedDisk
from tests.support.simulation.stored_steps import (
    STATE_BYTES,
    count_racks,
    get_latest_key,
    list_holders,
)
from tests.support.simulation.training import CHUNK_COUNT
from tests.support.simulation.world import World, build_node

KEPT_INTERVAL = 40


def check_pairs(world, job_id):
    """Check that the two newest kept steps, or one and the committed step, share no pair."""
    record = world.checker.records[job_id]
    newest, other, *_ = (
        set(list_host_sets(world, job_id, stored))
        for stored in (*list_kept_steps(record), record.latest)
    )
    assert {len(hosts) for hosts in newest | other} == {2}
    assert newest.isdisjoint(other)


def record_messages(world, message_type):
    recorded = []
    send = world.controllers[-1].send

    def record_and_send(names, message):
        recorded.extend([message] if isinstance(message, message_type) else [])
        send(names, message)

    world.controllers[-1].send = record_and_send
    return recorded


@pytest.mark.parametrize("keep_latest", [1, 3])
@pytest.mark.parametrize("snapshot_interval", [1, 4])
@pytest.mark.parametrize(
    ("node_count", "nodes_per_host", "rack_count", "max_nodes"),
    [(4, 1, 1, 4), (4, 1, 2, 4), (5, 1, 1, 5), (6, 1, 3, 6), (8, 2, 1, 8), (3, 1, 1, 2)],
)
def test_successive_kept_steps_share_no_pair_of_hosts(
    node_count, nodes_per_host, rack_count, max_nodes, snapshot_interval, keep_latest
):
    world = World(1, node_count, nodes_per_host, rack_count, snapshot_interval)
    world.slow_seconds = 1.0
    job_id = start_job(
        world,
        last_step=5 * KEPT_INTERVAL,
        checkpoint=Checkpoint(keep_every=KEPT_INTERVAL, keep_latest=keep_latest),
        resources=Resources(min_nodes=max_nodes, max_nodes=max_nodes),
    )
    for count in range(2, 6):
        world.wait_for_status(job_id, "running", count * KEPT_INTERVAL - 5, seconds=200)
        check_pairs(world, job_id)
        assert count_racks(world, job_id) == min(2, rack_count)
    assert finish_job(world, job_id).recovery_count == 0


@pytest.mark.parametrize(
    ("node_count", "rack_count"), [(4, 2), (6, 1), (6, 2), (1000, 2), (1000, 25)]
)
def test_a_moved_step_takes_the_same_space_on_every_node(node_count, rack_count):
    nodes = [build_node(f"n{index}", rack=f"r{index % rack_count}") for index in range(node_count)]
    heartbeat = messages.Heartbeat(free_disk_bytes=nodes[0].disk_bytes)
    members = {
        node.name: SimpleNamespace(
            node=node,
            heartbeat=heartbeat,
            joined_at=0,
            is_draining=False,
            is_reliable_holder=True,
            reaches_any=lambda names: True,
        )
        for node in nodes
    }
    partners = choose_partners(nodes, list(members.values()))
    pairs = {frozenset(pair) for pair in partners.items()}
    placement = [
        ChunkShard(((i, i + 1),), pair) for i, pair in enumerate(sorted(map(sorted, pairs)))
    ]
    for name, (shard,) in plan_pair_copies(placement, members, members.values(), pairs).items():
        shard.holders.append(name)
    kept = plan_trim(placement, members, pairs).kept
    assert {name: len(shards) for name, shards in kept.items()} == dict.fromkeys(members, 1)
    assert not any(kept[first] == kept[second] for first, second in pairs)


@pytest.mark.parametrize("names", list(combinations(["node0", "node1", "node2", "node3"], 2)))
def test_a_rebuild_after_two_lost_disks_starts_from_a_recent_kept_step(names):
    world = World(seed=1, node_count=4)
    job_id = start_job(world, 17, 1000, checkpoint=Checkpoint(keep_steps=(5, 10, 15)))
    hold_job(world, job_id)
    world.queue.run_for(60)
    for name in names:
        world.restart_node(name, is_wiped=True)
    world.queue.run_for(60)
    if world.get_status(job_id).copy_count == 0:
        recomputation_commands.rebuild_job(machine := world.coordinator.jobs[job_id], False)
        assert machine.record.recomputation.first_step > 10
        machine.writer.flush()
        world.queue.run_for(60)
    assert world.checker.count_copies(job_id, get_latest_key(world, job_id)) == 2


@pytest.mark.parametrize("keep_latest", [2, None])
@pytest.mark.parametrize("racks", ["aaab", "aaaab", "aabc"])
def test_racks_of_unequal_size_leave_a_kept_step_after_any_two_losses(racks, keep_latest):
    world = World(seed=1, node_count=0)
    for index, rack in enumerate(racks):
        world.add_node(build_node(f"node{index}", rack=rack))
    world.slow_seconds = 1.0
    checkpoint = Checkpoint(keep_every=KEPT_INTERVAL, keep_latest=keep_latest)
    resources = Resources(min_nodes=len(racks))
    job_id = start_job(world, 3, 6 * KEPT_INTERVAL, checkpoint=checkpoint, resources=resources)
    for count in range(3, 7):
        world.wait_for_status(job_id, "running", count * KEPT_INTERVAL - 5, seconds=300)
        kept = list_kept_steps(world.checker.records[job_id])
        newest, previous, *older = (set(list_host_sets(world, job_id, item)) for item in kept)
        assert all(len(hosts) == 3 for hosts in newest & previous)
        assert all(len(hosts) == 2 for host_sets in older for hosts in host_sets)
        assert count_racks(world, job_id) == 2


@pytest.mark.parametrize(("racks", "expected_count"), [("aaaa", 2), ("aaba", 3)])
def test_a_third_copy_stays_only_if_no_other_pair_can_take_the_shard(racks, expected_count):
    world = World(seed=1, node_count=0)
    for index, rack in enumerate(racks):
        world.add_node(build_node(f"n{index}", rack=rack))
    world.queue.run_for(5)
    holders = ("n0", "n1", "n2")
    pairs = {frozenset(pair) for pair in (*combinations(holders, 2), ("n2", "n3"))}
    placement = (ChunkShard(((0, 1),), holders),)
    trim = plan_trim(placement, world.coordinator.membership.members, pairs, may_keep_three=True)
    assert len(holders) - len(trim.surplus) == expected_count


@pytest.mark.parametrize("node_count", [2, 3])
def test_nothing_is_copied_without_another_pair(node_count):
    world = World(seed=1, node_count=node_count)
    copies = record_messages(world, messages.CopyChunks)
    finish_job(world, start_job(world, checkpoint=Checkpoint(keep_every=5)))
    world.queue.run_for(60)
    assert not copies


@pytest.mark.parametrize(("state_count", "is_moved"), [(2, False), (5, True)])
def test_a_kept_step_moves_only_to_disks_with_room_for_three_more_steps(
    equal_shares, state_count, is_moved
):
    world = World(seed=1, node_count=0)
    capacity_bytes = int(state_count * STATE_BYTES)
    for index in range(4):
        world.add_node(replace(build_node(f"node{index}"), disk_bytes=capacity_bytes))
    checkpoint = Checkpoint(keep_latest=0, keep_steps=(10,))
    job_id = start_job(world, 3, 100_000, resources=Resources(min_nodes=4), checkpoint=checkpoint)
    for agent in world.agents.values():
        LimitedDisk(agent, job_id, capacity_bytes)
    world.wait_for_status(job_id, "running", 9)
    written = list_host_sets(world, job_id, world.checker.records[job_id].latest)
    world.wait_for_status(job_id, "running", 11)
    hold_job(world, job_id)
    world.queue.run_for(60)
    checkpoints = world.checker.records[job_id].list_checkpoints()
    latest, kept = (list_host_sets(world, job_id, stored) for stored in checkpoints)
    assert (kept != written) == is_moved
    assert kept != latest or not is_moved


def start_paused_job_in_one_rack(state_count):
    """Pause a job, kill one node of rack b, and limit the other to `state_count` states."""
    world = World(seed=1, node_count=0)
    capacity_bytes = int(state_count * STATE_BYTES)
    for index, rack in enumerate("aabb"):
        world.add_node(replace(build_node(f"node{index}", rack=rack), disk_bytes=capacity_bytes))
    job_id = start_job(
        world, 3, 1000, resources=Resources(min_nodes=4), checkpoint=Checkpoint(keep_latest=0)
    )
    hold_job(world, job_id)
    disk = LimitedDisk(world.agents["node2"], job_id, capacity_bytes)
    world.agents.pop("node3").kill()
    world.queue.run_for(300)
    return world, job_id, disk


@pytest.mark.parametrize("state_count", [2, 1.2])
def test_a_paused_job_gets_a_second_rack_on_a_disk_that_fits_its_state(equal_shares, state_count):
    world, job_id, _ = start_paused_job_in_one_rack(state_count)
    for name in ("node0", "node1"):
        world.agents.pop(name).kill()
    assert world.checker.count_copies(job_id, get_latest_key(world, job_id)) == 1


def test_a_resume_evicts_the_rack_copies_that_took_the_space_of_its_next_step(equal_shares):
    world, job_id, disk = start_paused_job_in_one_rack(1.2)
    assert all("node2" in list_holders(world, job_id, chunk) for chunk in range(CHUNK_COUNT))
    world.add_node(replace(build_node("node4", rack="b"), disk_bytes=disk.capacity_bytes))
    world.run_command(job_commands.resume_job, job_id)
    world.run_until(lambda: world.coordinator.jobs[job_id].run is not None)
    assert disk.count_free_bytes() >= world.coordinator.jobs[job_id].run.step_bytes["node2"]
    world.wait_for_status(job_id, "running", world.get_status(job_id).step + 3)


def test_an_adopted_generation_trims_only_steps_that_no_earlier_controller_knows():
    world = World(seed=1)
    job_id = start_job(world, last_step=1000, checkpoint=Checkpoint(keep_every=KEPT_INTERVAL))
    world.wait_for_status(job_id, min_step=2 * KEPT_INTERVAL)
    world.controllers[-1].kill()
    inherited = world.checker.records[job_id]
    world.take_over()
    discards = record_messages(world, messages.DiscardChunks)
    status = world.wait_for_status(job_id, min_step=5 * KEPT_INTERVAL - 1, seconds=300)
    assert status.generation == inherited.generation
    assert min(message.holding.key.step for message in discards) > inherited.step + 1
    check_pairs(world, job_id)
