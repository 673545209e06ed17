"""A node that gets SIGTERM hands over its work and its copies before it exits."""

from collections import Counter
from functools import partial
from itertools import product

import pytest
from msgspec.structs import replace

from soapstone.controller.commands import job_commands
from soapstone.controller.commands.reservations import set_drained
from soapstone.protocol import messages
from soapstone.protocol.checkpoint import StateKey
from soapstone.spec.job import Checkpoint, Resources
from tests.support.simulation.actions import drop_messages, fail_over
from tests.support.simulation.holders import list_host_sets
from tests.support.simulation.jobs import finish_job, hold_job, start_job
from tests.support.simulation.small_disks import SmallDiskWorld
from tests.support.simulation.stored_steps import get_latest_key
from tests.support.simulation.training import CHUNK_COUNT, build_job
from tests.support.simulation.world import World, build_node


def terminate_nodes(world, names, seconds=30):
    for name in names:
        world.agents[name].terminate()
    world.run_until(lambda: not any(world.agents[name].is_alive for name in names), seconds)


@pytest.mark.parametrize("snapshot_interval", [1, 4])
@pytest.mark.parametrize("node_count", [3, 6])
@pytest.mark.parametrize("seed", range(3))
def test_a_rolling_reboot_with_empty_disks_loses_no_step_and_no_copy(
    seed, node_count, snapshot_interval
):
    world = World(seed, node_count, snapshot_interval=snapshot_interval)
    ended_id = world.submit_job(build_job(2, seed=2), "ended")
    finish_job(world, ended_id)
    job_id = start_job(world, last_step=900, checkpoint=Checkpoint(keep_every=3, keep_latest=2))
    for name in list(world.agents):
        terminate_nodes(world, [name])
        world.restart_node(name, is_wiped=True)
        for record in world.checker.records.values():
            for stored in record.list_checkpoints():
                assert world.checker.count_copies(record.job_id, stored.checkpoint.key) >= 2
        world.queue.run_for(2)
    world.run_until(lambda: world.get_status(job_id).latest.node_count == node_count, 20)
    assert world.get_status(job_id).recovery_count == 0
    world.checker.check_history(job_id)


@pytest.mark.parametrize(("node_count", "leaving_count"), [(2, 1), (4, 3), (4, 4)])
def test_without_two_other_hosts_nodes_only_complete_their_step(node_count, leaving_count):
    world = World(seed=1, node_count=node_count)
    job_id = start_job(world)
    step = world.coordinator.jobs[job_id].record.step
    names = list(world.agents)[:leaving_count]
    terminate_nodes(world, names)
    assert world.checker.records[job_id].step == step + 1
    for name in names:
        world.restart_node(name)
    assert finish_job(world, job_id).recovery_count == 0


def test_a_step_that_outlasts_the_grace_period_costs_one_recovery():
    world = World(seed=1)
    job_id = start_job(world, last_step=8)
    world.slow_seconds = 10
    world.queue.run_for(2)
    world.agents["node0"].terminate(grace_seconds=1)
    assert finish_job(world, job_id).recovery_count == 1


def store_job(world, is_running=False):
    """Return a job with kept steps, whose chunks are on two nodes, and the names of those."""
    resources = Resources(min_nodes=2, max_nodes=2)
    checkpoint = Checkpoint(keep_steps=(1, 2))
    job_id = start_job(
        world, 3, 900 if is_running else 6, checkpoint=checkpoint, resources=resources
    )
    names = world.get_status(job_id).nodes
    if not is_running:
        finish_job(world, job_id)
    world.checker.has_intact_disks = True
    return job_id, names


def count_progress(world, store):
    store.progress_count += 1
    world.queue.schedule(1.0, count_progress, world, store)


def count_staying_copies(world, job_id):
    """Return the least number of running hosts that hold a chunk of a stored step."""
    hosts = {agent.node.host for agent in world.agents.values() if agent.is_alive}
    return min(
        len(holders & hosts)
        for stored in world.checker.records[job_id].list_checkpoints()
        for holders in list_host_sets(world, job_id, stored)
    )


@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize("condition", ["healthy", "drained", "avoided", "reconnecting"])
def test_the_last_host_gets_every_chunk(condition, is_running):
    world = World(seed=1, node_count=3)
    job_id, names = store_job(world, is_running)
    (last_name,) = world.agents.keys() - names
    if condition == "drained":
        set_drained(world.coordinator, [last_name], True)
    elif condition == "avoided":
        world.coordinator.membership._timeouts = replace(world.timeouts, exclusion_seconds=900)
        world.coordinator.membership.exclude(last_name, "it is suspected")
    elif condition == "reconnecting":
        world.agents[last_name].kill()
        world.queue.schedule(2 * world.timeouts.silence_seconds, world.restart_node, last_name)
    terminate_nodes(world, names)
    assert count_staying_copies(world, job_id) == 1


@pytest.mark.parametrize("is_running", [False, True])
def test_a_drained_host_takes_the_second_copy_that_no_other_can(is_running):
    world = World(seed=1, node_count=3)
    world.run_until(lambda: "node2" in world.coordinator.membership.members)
    set_drained(world.coordinator, ["node2"], True)
    job_id, _ = store_job(world, is_running)
    terminate_nodes(world, ["node0"])
    assert count_staying_copies(world, job_id) == 2


@pytest.mark.parametrize("failover_delay", [-0.1, 0.0, 0.1, 0.3])
@pytest.mark.parametrize("is_running", [False, True])
def test_a_handover_continues_under_the_next_controller(failover_delay, is_running):
    world = World(seed=1, node_count=4)
    job_id, names = store_job(world, is_running)
    if failover_delay < 0:
        world.controllers[-1].kill()
        world.queue.run_for(-failover_delay)
    else:
        world.queue.schedule(failover_delay, world.controllers[-1].kill)
    terminate_nodes(world, names)
    assert count_staying_copies(world, job_id) == 2


def test_a_leaving_node_waits_for_its_own_slow_store():
    world = World(seed=1, node_count=4)
    job_id, names = store_job(world)
    for name in names:
        world.agents[name].fence_seconds = 3 * world.timeouts.silence_seconds
    fail_over(world)
    terminate_nodes(world, names, seconds=120)
    assert count_staying_copies(world, job_id) == 2


@pytest.mark.parametrize("is_leaving", [False, True])
def test_chunks_are_copied_during_a_long_load(is_leaving):
    world = World(seed=1, node_count=5)
    job_id, _ = store_job(world, is_running=True)
    hold_job(world, job_id)
    world.queue.run_for(30)
    world.slow_seconds = 1.0  # The workers report progress.
    for agent in world.agents.values():
        drop_messages(agent, messages.ConnectMesh)
    world.run_command(job_commands.resume_job, job_id)
    machine = world.coordinator.jobs[job_id]
    world.run_until(lambda: machine.run)
    run = machine.run
    stored = machine.record.list_checkpoints()
    holders = {
        host for item in stored for hosts in list_host_sets(world, job_id, item) for host in hosts
    }
    name = next(n for n, a in world.agents.items() if a.node.host in holders and n not in run.nodes)
    if is_leaving:
        terminate_nodes(world, [name], seconds=world.timeouts.stall_seconds - 1)
    else:
        world.agents[name].kill()
        world.queue.run_for(3 * world.timeouts.stall_seconds)
    assert count_staying_copies(world, job_id) == 2
    assert machine.run is run and not run.is_running


def test_a_handover_over_one_slow_link_starts_two_copies_from_opposite_ends():
    world = World(seed=1, node_count=2)
    finish_job(world, start_job(world, last_step=6))
    names = list(world.agents)
    targets = [f"target{index}" for index in range(4)]
    for name in targets:
        world.add_node(build_node(name, rack="rack0"))
    world.queue.run_for(60)
    requests = {}

    def receive_message(agent, receive, session, message):
        if isinstance(message, messages.CopyChunks):
            requests.setdefault(agent, message)
        else:
            receive(session, message)

    def share_link():
        for agent in requests:
            agent.store.progress_count += 600 // len(requests)
        world.queue.schedule(0.1, share_link)

    share_link()
    for agent in map(world.agents.get, targets):
        agent.receive = partial(receive_message, agent, agent.receive)
    for name in names:
        world.agents[name].terminate()
    world.queue.run_for(40)
    copies = [(item.is_reversed, item.source.shards[0].holders[0]) for item in requests.values()]
    assert copies == [(False, min(names)), (True, max(names))]


@pytest.mark.parametrize("target_count", [1, 2])
@pytest.mark.parametrize("slow_name", ["node0", "node1"])
def test_a_handover_does_not_wait_for_a_slow_holder(slow_name, target_count):
    world = World(seed=1, node_count=2)
    job_id = start_job(world, last_step=6)
    finish_job(world, job_id)
    for index in range(target_count):
        world.add_node(build_node(f"target{index}", rack="rack0"))
    world.queue.run_for(60)

    def receive_message(agent, receive, session, message):
        shards = message.source.shards if isinstance(message, messages.CopyChunks) else ()
        if any(shard.holders[0] == slow_name for shard in shards):
            count_progress(world, agent.store)
        else:
            receive(session, message)

    for agent in world.agents.values():
        agent.receive = partial(receive_message, agent, agent.receive)
    for name in ("node0", "node1"):
        world.agents[name].terminate(grace_seconds=10)
    world.queue.run_for(11)
    assert count_staying_copies(world, job_id) == target_count


@pytest.mark.parametrize("is_copy_in_time", [False, True])
@pytest.mark.parametrize("snapshot_interval", [1, 4])
def test_a_step_that_only_leaving_nodes_have_is_not_committed(snapshot_interval, is_copy_in_time):
    world = World(seed=1, node_count=4, snapshot_interval=snapshot_interval)
    job_id = start_job(world, last_step=900, resources=Resources(min_nodes=4))
    world.slow_seconds = 10
    world.queue.run_for(2)
    machine = world.coordinator.jobs[job_id]
    step, generation = machine.record.step, machine.record.generation

    def receive_message(receive, session, message):
        is_new = isinstance(message, messages.CopyChunks) and message.source.key.step > step
        if is_copy_in_time or not is_new:
            receive(session, message)

    for agent in world.agents.values():
        agent.receive = partial(receive_message, agent.receive)
    for name in machine.run.placement[0].holders:
        world.agents[name].terminate(grace_seconds=15)
    world.queue.run_for(16)
    assert count_staying_copies(world, job_id) > 0
    assert get_latest_key(world, job_id) == StateKey(step + is_copy_in_time, generation)


@pytest.mark.parametrize("is_orderly", [False, True])
def test_the_last_holders_wait_for_a_host_that_is_rebooting(is_orderly):
    world = World(seed=1, node_count=3)
    world.queue.run_for(10)
    if is_orderly:
        terminate_nodes(world, ["node2"])
    world.agents["node2"].kill()
    world.queue.run_for(20)
    job_id, names = store_job(world)
    for name in names:
        world.agents[name].terminate()
    world.queue.run_for(60)
    world.restart_node("node2")
    world.run_until(lambda: not any(world.agents[name].is_alive for name in names))
    assert count_staying_copies(world, job_id) == 1


def test_the_last_holders_wait_for_a_host_whose_disk_fails_for_a_while():
    world = World(seed=1, node_count=3)
    disk = world.agents["node2"].store.disk
    disk.is_failing = disk.is_only_full = True
    job_id, names = store_job(world)
    for name in names:
        world.agents[name].terminate()
    world.queue.run_for(60)
    disk.is_failing = False
    world.run_until(lambda: not any(world.agents[name].is_alive for name in names))
    assert count_staying_copies(world, job_id) == 1


def test_the_copies_of_many_jobs_use_all_targets_and_both_holders():
    world = World(seed=1, node_count=2)
    for index in range(8):
        finish_job(world, world.submit_job(build_job(2), str(index)))
    for index in range(4):
        world.add_node(build_node(f"target{index}", rack="rack0"))
    world.queue.run_for(10)
    pairs = []

    def receive_message(name, receive, session, message):
        if isinstance(message, messages.CopyChunks):
            pairs.append((message.source.shards[0].holders[0], name))
        else:
            receive(session, message)

    for name, agent in world.agents.items():
        agent.receive = partial(receive_message, name, agent.receive)
    for name in ("node0", "node1"):
        world.agents[name].terminate()
    world.queue.run_for(2)
    sources, targets = zip(*pairs, strict=True)
    assert sorted(Counter(sources).values()) == [4, 4]
    assert sorted(Counter(targets).values()) == [2, 2, 2, 2]


@pytest.mark.parametrize(("job_count", "step_count"), [(1, 6), (6, 1), (80, 1)])
def test_no_second_copy_takes_the_space_of_a_first_one(job_count, step_count):
    world = SmallDiskWorld(1, [10**6] * 2)
    job = build_job(step_count, checkpoint=Checkpoint(keep_steps=tuple(range(1, step_count))))
    job_ids = [world.submit_job(job, str(index)) for index in range(job_count)]
    for job_id in job_ids:
        world.wait_for_status(job_id, "finished", seconds=600)
    for index in range(3):
        node = build_node(f"target{index}", rack="rack0")
        world.add_node(replace(node, disk_bytes=450 * job_count * step_count))
    world.queue.run_for(20)
    for name in ("node0", "node1"):
        world.agents[name].terminate(grace_seconds=60)
    world.queue.run_for(61)
    staying = [agent.store.disk for agent in world.agents.values() if agent.is_alive]
    for job_id, step in product(job_ids, range(1, step_count + 1)):
        segments = [item for disk in staying for item in disk.segments[job_id].items()]
        chunks = {n for segment, values in segments if segment.key.step == step for n in values}
        assert len(chunks) == CHUNK_COUNT


@pytest.mark.parametrize("slow_count", [1, 2])
def test_a_handover_does_not_wait_for_slow_targets(slow_count):
    world = World(seed=1, node_count=2)
    job_id, names = store_job(world)
    for index in range(slow_count + 2):
        world.add_node(build_node(f"target{index}"))
    world.queue.run_for(60)

    for index in range(slow_count):
        drop_messages(world.agents[f"target{index}"], messages.CopyChunks)
        count_progress(world, world.agents[f"target{index}"].store)
    terminate_nodes(world, names)
    assert count_staying_copies(world, job_id) == 2
