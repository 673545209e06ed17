"""Single faults and commands in the simulator, with the exact reaction that each must get."""

import re

import pytest
from msgspec.structs import replace

from soapstone.controller.commands import job_commands
from soapstone.controller.commands.recomputation_commands import rebuild_job
from soapstone.controller.metadata.layout import Metadata
from soapstone.protocol import api, messages
from soapstone.protocol.record import Origin
from soapstone.protocol.versions import VERSIONS
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint, Model, Resources
from tests.support.simulation.disk import CORRUPT
from tests.support.simulation.jobs import finish_job, hold_job, start_job
from tests.support.simulation.stored_steps import (
    corrupt_chunk,
    get_latest_key,
    list_holders,
    list_stored_steps,
)
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World, build_node


@pytest.fixture(params=[1, 4], ids=["full-state", "redo-log"])
def world(request):
    return World(seed=1, node_count=4, snapshot_interval=request.param)


def test_a_job_without_faults_keeps_only_its_last_step(world):
    job_id = start_job(world)
    status = finish_job(world, job_id)
    assert (status.step, status.recovery_count, status.latest.node_count) == (30, 0, 4)
    assert world.get_status(job_id).copy_count == 2
    assert list_stored_steps(world, job_id) == [30]
    assert all(agent.worker is None for agent in world.agents.values())
    blob_ids = {key.split("/")[2] for key in world.store.entries if key.startswith("blobs/")}
    assert blob_ids == world.checker.records[job_id].get_blob_ids()


@pytest.mark.parametrize("is_silent", [False, True])
def test_a_lost_node_costs_one_recovery(world, is_silent):
    job_id = start_job(world)
    world.agents["node1"].kill(is_silent)
    status = finish_job(world, job_id)
    assert (status.recovery_count, status.latest.node_count) == (1, 3)


def test_a_second_loss_does_not_wait_for_the_repair_of_the_first():
    world = World(seed=1, node_count=6)
    job_id = start_job(world)
    world.plan_seconds = 30
    world.agents["node0"].kill()
    world.queue.run_for(2)
    world.agents["node1"].kill()
    assert len(world.wait_for_status(job_id, "running", seconds=35).nodes) == 4


def test_a_job_grows_onto_a_node_that_returns(world):
    job_id = start_job(world, last_step=60)
    world.agents["node1"].kill()
    world.wait_for_status(job_id, min_step=8)
    world.restart_node("node1", is_wiped=True)
    status = finish_job(world, job_id)
    assert (status.recovery_count, status.latest.node_count) == (1, 4)


def test_losing_both_holders_pauses_until_one_returns(world):
    job_id = start_job(world)
    holders = list_holders(world, job_id)
    for name in holders:
        world.agents[name].kill()
    status = world.wait_for_status(job_id, "paused")
    assert status.reason.startswith("chunks 0")
    assert all(f"{name} (disconnected)" in status.reason for name in holders)
    world.queue.run_for(30)
    assert world.get_status(job_id).step == status.step
    assert all(agent.worker is None for agent in world.agents.values())
    world.restart_node(holders[0])
    world.wait_for_status(job_id, "running", status.step + 1, seconds=5)
    finish_job(world, job_id)


def test_two_corrupt_copies_pause_until_a_rebuild_from_a_kept_step(world):
    job_id = start_job(world, min_step=8, checkpoint=Checkpoint(keep_every=5))
    with pytest.raises(InputError, match="has lost no chunk"):
        world.run_command(rebuild_job, job_id)
    hold_job(world, job_id)
    key = get_latest_key(world, job_id)
    for agent in world.agents.values():
        for segment_id, values in agent.store.disk.segments[job_id].items():
            if segment_id.key == key and 0 in values:
                values[0] = CORRUPT
    world.run_command(job_commands.resume_job, job_id)
    world.run_until(lambda: "copy lost or corrupt" in (world.get_status(job_id).reason or ""))
    world.run_command(rebuild_job, job_id)
    world.run_until(lambda: world.get_status(job_id).reason == "loading step 5")
    assert world.get_status(job_id).step == key.step
    finish_job(world, job_id)


def test_a_scrub_repairs_one_corrupt_copy_of_a_finished_job(world):
    job_id = start_job(world)
    finish_job(world, job_id)
    name = list_holders(world, job_id)[0]
    corrupt_chunk(world, job_id, name)
    assert len(list_holders(world, job_id)) == 1
    world.agents[name].store.scrub()
    world.run_until(lambda: len(list_holders(world, job_id)) == 2)


def test_pinned_steps_of_a_held_job_survive_the_loss_of_one_node_after_another():
    world = World(seed=1, node_count=5)
    job_id = start_job(world)
    world.run_command(job_commands.pin_step, job_id, "pin", api.PinRequest())
    world.wait_for_status(job_id, min_step=8)
    hold_job(world, job_id)
    for name in ("node0", "node1", "node2"):
        world.agents.pop(name).kill()
        world.queue.run_for(6)
        checkpoints = world.checker.records[job_id].list_checkpoints()
        assert [world.checker.count_copies(job_id, s.checkpoint.key) for s in checkpoints] == [2, 2]


def test_a_pin_outlives_a_jump_of_the_wall_clock_and_is_renewed(world):
    job_id = start_job(world)
    for _ in range(2):
        world.run_command(job_commands.pin_step, job_id, "export", api.PinRequest(None, 60.0))
        world.coordinator.environment.get_unix_time = lambda: world.queue.now + 7200
        world.queue.run_for(40)
        assert [pin.name for pin in world.coordinator.jobs[job_id].record.pins] == ["export"]


def test_an_expired_pin_releases_its_step(world):
    job_id = start_job(world)
    world.run_command(job_commands.pin_step, job_id, "export", api.PinRequest(None, 60.0))
    (pin,) = world.coordinator.jobs[job_id].record.pins
    finish_job(world, job_id)
    chain = range(max(1, pin.stored.step - world.snapshot_interval + 1), pin.stored.step + 1)
    assert list_stored_steps(world, job_id) == [*chain, 30]
    world.queue.run_for(60)
    assert list_stored_steps(world, job_id) == [30]


def test_only_the_newest_kept_checkpoints_stay(world):
    job_id = start_job(world, checkpoint=Checkpoint(keep_every=7, keep_latest=2))
    finish_job(world, job_id)
    assert list_stored_steps(world, job_id) == [21, 28, 30]


def test_a_job_pauses_on_one_host_and_resumes_on_two():
    world = World(seed=1, node_count=2, nodes_per_host=2)
    job_id = world.submit_job(build_job())
    assert "stored on 2 hosts, but 1 can store" in world.wait_for_status(job_id, "paused").reason
    world.add_node(build_node("storage"), draining=True)
    assert finish_job(world, job_id).latest.node_count == 2


def test_a_draining_node_serves_its_chunks_and_gets_no_new_ones(world):
    job_id = start_job(world)
    world.controllers[-1].kill()
    for name in list_holders(world, job_id):
        world.restart_node(name, draining=True)
    draining = {name for name, agent in world.agents.items() if agent.draining}
    assert finish_job(world, job_id).latest.node_count == 2
    assert not any(draining & set(list_holders(world, job_id, chunk)) for chunk in range(12))


def test_a_failing_disk_excludes_its_node(world):
    job_id = start_job(world)
    world.agents["node2"].store.disk.is_failing = True
    assert finish_job(world, job_id).latest.node_count == 3


def test_a_frozen_worker_is_replaced(world):
    job_id = start_job(world)
    world.agents["node2"].worker.freeze(1000)
    status = finish_job(world, job_id)
    assert (status.recovery_count, status.latest.node_count) == (1, 4)


def test_a_slow_step_is_not_a_fault(world):
    world.slow_seconds = 10 * world.timeouts.stall_seconds
    job_id = world.submit_job(build_job(3))
    assert finish_job(world, job_id).recovery_count == 0


def test_a_lasting_partition_between_workers_is_avoided():
    world = World(seed=1, node_count=6)
    job_id = start_job(world)
    world.network.blocked |= {("node4", name) for name in world.agents if name != "node4"}
    assert finish_job(world, job_id).latest.node_count < 6


@pytest.mark.parametrize(
    ("kind", "reason", "is_input_error"),
    [
        ("input", "simulated input", True),
        ("data_changed", r"step 6 failed 2 times: node\d: simulated data_changed", False),
        ("overflow", "step 6 failed 2 times: simulated overflow", False),
    ],
)
def test_a_reproducible_error_stops_the_job_at_the_step_before(kind, reason, is_input_error):
    for seed in range(20):
        world = World(seed)
        world.step_errors[6] = kind
        job_id = world.submit_job(build_job())
        status = world.wait_for_status(job_id, "failed")
        assert (status.step, status.is_input_error) == (5, is_input_error)
        assert re.fullmatch(reason, status.reason)
    world.step_errors.clear()
    world.run_command(job_commands.resume_job, job_id)
    assert not finish_job(world, job_id).is_input_error


def test_the_cause_of_a_broken_connection_counts_even_if_it_is_reported_later(world):
    world.slow_seconds = 100
    job_id = world.submit_job(build_job(resources=Resources(min_nodes=4)))
    for _ in range(3):
        nodes = world.wait_for_status(job_id, "running").nodes
        world.agents[nodes[0]].worker.fail("peer", peer=nodes[1])
        world.queue.run_for(0.2)
        world.agents[nodes[1]].worker.fail("memory", "over the limit")
        world.run_until(lambda: world.get_status(job_id).state != "running")
    reason = world.wait_for_status(job_id, "failed").reason
    assert reason == f"step 1 failed 3 times: {nodes[1]}: over the limit"


def test_an_overflow_is_retried_on_other_nodes(world):
    job_id = start_job(world)
    world.agents["node3"].worker.fail("overflow")
    world.run_until(lambda: world.get_status(job_id).state == "starting")
    assert world.wait_for_status(job_id, "running").nodes == ("node0", "node1", "node2")


def test_unavailable_data_pauses_the_job_until_it_returns(world):
    world.step_errors[6] = "data_unavailable"
    job_id = world.submit_job(build_job())
    world.wait_for_status(job_id, "paused")
    for _ in range(100):
        world.queue.run_for(0.5)
        status = world.get_status(job_id)
        assert (status.state, status.step) == ("paused", 5)
    world.step_errors.clear()
    assert finish_job(world, job_id).recovery_count == 0


def test_a_job_that_never_fits_fails_and_one_that_lost_nodes_pauses(world):
    job_id = world.submit_job(build_job(model=Model({"min_plan_nodes": 5})), "large")
    assert world.wait_for_status(job_id, "failed").is_input_error
    job_id = start_job(world, model=Model({"min_plan_nodes": 4}))
    world.agents["node0"].kill()
    reason = world.wait_for_status(job_id, "paused").reason
    assert reason == "the model does not fit on 3 nodes; unavailable: node0 (disconnected)"
    world.restart_node("node0")
    finish_job(world, job_id)


def test_a_job_that_does_not_fit_during_a_drain_pauses(world):
    job_id = start_job(world, model=Model({"min_plan_nodes": 4}))
    world.coordinator.queue.update_registry(drained_nodes=("node0",))
    reason = world.wait_for_status(job_id, "paused").reason
    assert reason == "the model does not fit on 3 nodes; unavailable: node0 (drained)"
    world.coordinator.queue.update_registry(drained_nodes=())
    finish_job(world, job_id)


def test_a_job_at_max_nodes_waits_if_only_a_smaller_node_can_replace_a_lost_one(world):
    world.add_node(replace(build_node("a-small-node"), memory_bytes=2**29))
    job_id = start_job(world, model=Model({"min_plan_nodes": 4}), resources=Resources(max_nodes=4))
    world.agents["node0"].kill()
    reason = world.wait_for_status(job_id, "paused").reason
    assert reason == "the model does not fit on 4 nodes; unavailable: node0 (disconnected)"
    world.restart_node("node0")
    finish_job(world, job_id)


def test_jobs_run_on_disjoint_nodes_and_the_third_waits(world):
    job = build_job(20, resources=Resources(min_nodes=2, max_nodes=2))
    job_ids = [world.submit_job(job, key) for key in "abc"]
    nodes = [world.wait_for_status(job_id, "running").nodes for job_id in job_ids[:2]]
    assert nodes == [("node0", "node1"), ("node2", "node3")]
    waiting = world.get_status(job_ids[2])
    assert (waiting.state, waiting.reason) == ("queued", "earlier jobs are using the nodes")
    assert [finish_job(world, job_id).recovery_count for job_id in job_ids] == [0, 0, 0]


def test_a_time_limit_cancels_the_job_at_a_commit(world):
    job_id = world.submit_job(build_job(100, resources=Resources(time_limit_seconds=5.0)))
    status = world.wait_for_status(job_id, "cancelled")
    rows = Metadata(world.store).read_history(job_id, 0, 100)
    seconds = [row.step_seconds for row in rows]
    assert sum(seconds[:-1]) < 5.0 <= sum(seconds)
    assert status.reason == "the time limit of 5 s was reached"


def test_a_new_job_resumes_from_a_kept_step_of_another(world):
    parent_id = start_job(world, checkpoint=Checkpoint(keep_every=10))
    finish_job(world, parent_id)
    job = build_job(40, start_step=10, start_position=40)
    with pytest.raises(InputError, match=r"step 11 .* is not stored; stored steps: \[10, 20, 30\]"):
        world.submit_job(replace(job, start_step=11), "child", Origin(parent_id, 11))
    job_id = world.submit_job(job, "child", Origin(parent_id, 10))
    with pytest.raises(InputError, match=f"job {job_id} still needs step 10"):
        job_commands.delete_job(world.coordinator, parent_id)
    world.wait_for_status(job_id, min_step=12)
    job_commands.delete_job(world.coordinator, parent_id).flush()
    assert finish_job(world, job_id).step == 40


def test_deletion_reaches_a_node_that_returns_later(world):
    job_id = start_job(world)
    with pytest.raises(InputError, match="is running; cancel it"):
        job_commands.delete_job(world.coordinator, job_id)
    finish_job(world, job_id)
    absent = list_holders(world, job_id)[0]
    world.agents[absent].kill()
    job_commands.delete_job(world.coordinator, job_id).flush()
    world.queue.run_for(1)
    assert [key for key in world.store.entries if job_id in key] == [f"jobs/{job_id}"]
    assert list_stored_steps(world, job_id) == [30]
    world.take_over()
    world.restart_node(absent)
    world.run_until(lambda: not list_stored_steps(world, job_id))


def test_another_job_with_the_key_of_a_restored_job_is_refused(world):
    job_id = start_job(world)
    finish_job(world, job_id)
    world.controllers[-1].kill()
    world.store.entries = {}
    world.checker.records.clear()
    world.take_over()
    world.queue.run_for(10)
    with pytest.raises(InputError, match=f"already belongs to job {job_id}"):
        world.submit_job(build_job(30, seed=2))
    world.queue.run_for(10)
    assert world.wait_for_status(job_id, "finished").step == 30
    assert list_stored_steps(world, job_id) == [30]


def test_incompatible_and_duplicate_nodes_are_refused_by_name(world):
    world.queue.run_for(1)
    join = messages.Join(
        versions=VERSIONS, node=build_node("new"), disk_id="new", store_address=("new", 1)
    )
    check_join = world.coordinator.check_join
    assert check_join(join) is None
    refusal = check_join(replace(join, versions=replace(VERSIONS, storage=99)))
    assert refusal.is_permanent
    assert refusal.reason == (
        f"node new is incompatible: storage version 99, expected {VERSIONS.storage}"
    )
    assert "same name" in check_join(replace(join, node=build_node("node0"))).reason
    assert "same disk id" in check_join(replace(join, disk_id="disk0")).reason
