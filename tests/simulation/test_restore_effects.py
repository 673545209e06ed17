"""A restore keeps what commands and steps have done besides changing a job's settings."""

import pytest

from soapstone.controller import commands
from soapstone.controller.archive import archiver
from soapstone.controller.queue.reservations import set_drained
from soapstone.controller.recomputation_commands import rebuild_job
from soapstone.controller.replication.draining import find_drain_blocker
from soapstone.spec.job import Checkpoint
from tests.simulation.test_late_nodes import kill_nodes, restart_nodes
from tests.simulation.test_recomputation import replace_nodes, wait_for_recomputed_step
from tests.simulation.test_restore import finish_job, restore_metadata
from tests.simulation.test_restore_order import restore_with_join_order
from tests.simulation.test_restore_wait import HOLDERS
from tests.simulation.test_scenarios import start_job
from tests.simulation.world import World, build_node


@pytest.fixture
def world():
    return World(seed=1, node_count=2, stores_registry=True)


@pytest.mark.parametrize("resident_count", [0, 1])
def test_no_absent_node_is_drained_while_an_adopted_step_has_no_copy(
    world, monkeypatch, resident_count
):
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", resident_count)
    job_id = start_job(world)
    backup = dict(world.store.entries)
    finish_job(world, job_id)
    world.add_node(build_node("node2"))
    world.queue.run_for(4)
    assert world.agents["node2"].store.disk.manifests
    world.agents["node2"].store.disk.segments.clear()
    restore_with_join_order(world, backup, ["node2"])
    set_drained(world.coordinator, HOLDERS, True)
    world.queue.run_for(30)
    assert len(world.coordinator.jobs) == resident_count
    reason = find_drain_blocker(world.coordinator, "node0").reason
    assert f"step 30 of job {job_id} has no other copy" in reason


@pytest.mark.parametrize("last_command", [commands.pause_job, commands.resume_job])
def test_a_rebuild_keeps_its_last_pause_or_resume(world, last_command):
    job_id = start_job(world, min_step=110, last_step=120, checkpoint=Checkpoint(keep_latest=0))
    replace_nodes(world, job_id)
    world.run_command(rebuild_job, job_id)
    wait_for_recomputed_step(world, job_id, 5)
    if last_command is commands.resume_job:
        world.run_command(commands.pause_job, job_id)
    world.queue.run_for(1)
    backup = dict(world.store.entries)
    world.run_command(last_command, job_id)
    world.queue.run_for(1)
    restore_with_join_order(world, backup, ["node2", "node3"], gap_seconds=1)
    set_drained(world.coordinator, HOLDERS, True)
    world.queue.run_for(5)
    record = world.coordinator.jobs[job_id].record
    assert (record.is_recomputing, record.is_held) == (True, last_command is commands.pause_job)


def test_a_repeated_drain_outranks_the_undrain_that_the_snapshot_lacks(world):
    world.queue.run_for(5)
    set_drained(world.coordinator, ["node0"], True)
    world.queue.run_for(5)
    backup = dict(world.store.entries)
    set_drained(world.coordinator, ["node0"], False)
    world.queue.run_for(5)
    kill_nodes(world, HOLDERS)
    restore_metadata(world, backup, is_detected=True)
    set_drained(world.coordinator, ["node0"], True)
    restart_nodes(world, HOLDERS)
    world.queue.run_for(10)
    assert world.coordinator.queue.registry.drained_nodes == ("node0",)


def test_adopted_steps_count_towards_the_time_limit(world):
    job_id = start_job(world, last_step=1000)
    backup = dict(world.store.entries)
    world.wait_for_status(job_id, min_step=40)
    restore_with_join_order(world, backup, HOLDERS)
    world.wait_for_status(job_id, min_step=45)
    record = world.checker.records[job_id]
    rows = world.controllers[-1].metadata.read_history(job_id, 0, record.step)
    assert record.used_seconds == pytest.approx(sum(row.step_seconds for row in rows))


def test_no_drain_relies_on_a_deletion_that_a_failover_could_undo(world):
    job_id = start_job(world)
    finish_job(world, job_id)
    set_drained(world.coordinator, ["node0"], True)
    commands.delete_job(world.coordinator, job_id).flush()
    assert find_drain_blocker(world.coordinator, "node0") is not None
    world.run_until(lambda: find_drain_blocker(world.coordinator, "node0") is None)
