"""Holders return with miscomputed steps that a restore has lost, and that were trained again."""

import pytest

from soapstone.controller import commands
from soapstone.controller.job.ancestry import find_inherited_suspicion
from soapstone.controller.recomputation_commands import rebuild_job, verify_job
from soapstone.protocol.api import PinRequest, VerifyRequest
from tests.simulation import test_descendants as descendants
from tests.simulation.test_late_nodes import restart_nodes
from tests.simulation.test_restore import finish_job, list_digests, list_pins
from tests.simulation.test_suspect_steps import quarantine_node, start_job
from tests.simulation.world import World, build_node

HOLDERS = ("node0", "node1", "node2")


@pytest.fixture
def world():
    return World(seed=1, node_count=3, stores_registry=True)


def train_to_step(world, job_id, step):
    world.wait_for_status(job_id, min_step=step)
    world.run_command(commands.pause_job, job_id)
    world.queue.run_for(3)


def train_twice(world, lost_step, new_step, wrong_step=14):
    """The lost history has higher generations, a pin of step 16, and is wrong from `wrong_step`."""
    job_id = start_job(world, min_step=5, wrong_steps=[wrong_step])
    snapshot = descendants.pause_and_snapshot(world, job_id)
    for command in (commands.pause_job, commands.resume_job) * 20:
        world.run_command(command, job_id)
    world.wait_for_status(job_id, min_step=16)
    world.run_command(commands.pin_step, job_id, "best", PinRequest())
    train_to_step(world, job_id, lost_step)
    descendants.restore_without_holders(world, snapshot)
    descendants.accept_restored_step(world, job_id)
    world.checker.records.clear()
    world.add_node(build_node("second"))
    world.queue.run_for(3)
    rebuild_job(world.coordinator.jobs[job_id])
    train_to_step(world, job_id, new_step)
    return job_id


@pytest.mark.parametrize("lost_step", [25, 30])
@pytest.mark.parametrize("event", [None, "archive", "failover"])
def test_no_state_of_the_lost_history_is_adopted(world, monkeypatch, lost_step, event):
    job_id = train_twice(world, lost_step, 30)
    expected = list_digests(world, job_id)
    if event == "archive":
        descendants.archive_jobs(world, monkeypatch)

    def kill_at_adoption(puts):
        world.checker.check_transaction(puts)
        if "best" in list_pins(world, job_id):
            world.store.on_change = world.checker.check_transaction
            world.controllers[-1].kill()

    if event == "failover":
        world.store.on_change = kill_at_adoption
    restart_nodes(world, HOLDERS)
    world.queue.run_for(20)
    finish_job(world, job_id)
    assert list_digests(world, job_id) == expected
    world.checker.check_history(job_id)
    for stored in world.checker.records[job_id].list_checkpoints():
        assert world.checker.count_copies(job_id, stored.checkpoint.key) >= 2


def test_a_pin_before_the_first_differing_step_is_adopted(world):
    job_id = train_twice(world, 30, 30, wrong_step=24)
    expected = list_digests(world, job_id)
    restart_nodes(world, HOLDERS)
    world.queue.run_for(20)
    assert "best" in list_pins(world, job_id)
    assert set(list_digests(world, job_id)) > set(expected)
    world.checker.check_history(job_id)
    record = world.checker.records[job_id]
    for stored in record.list_checkpoints():
        assert world.checker.count_copies(job_id, stored.checkpoint.key) >= 2
    for name in HOLDERS:
        assert world.agents[name].store.disk.records[job_id].confirmed == record.latest.checkpoint


def test_verify_does_not_start_from_a_kept_step_of_a_longer_lost_history(world):
    job_id = train_twice(world, 30, 20)
    step = world.get_status(job_id).step
    restart_nodes(world, HOLDERS)
    world.wait_for_status(job_id, min_step=30)
    world.miscompute = lambda name, step: 0
    world.queue.run_for(5)
    world.run_command(verify_job, job_id, VerifyRequest(from_step=21))
    assert world.wait_for_status(job_id, "failed").wrong_step == step + 1 == 21


@pytest.mark.parametrize("is_accepted_first", [False, True])
def test_a_later_quarantine_reaches_the_descendants_of_lost_steps(world, is_accepted_first):
    job_id = start_job(world, min_step=5)
    snapshot = descendants.pause_and_snapshot(world, job_id)
    stored_ancestors = descendants.list_step_ancestors(world, job_id, 5)
    finish_job(world, job_id)
    lost_ancestors = descendants.list_step_ancestors(world, job_id, 30)
    descendants.restore_without_holders(world, snapshot)

    def find_suspicion(ancestors):
        return find_inherited_suspicion(ancestors, world.coordinator.verdicts.by_job_id, None)

    if is_accepted_first:
        descendants.accept_restored_step(world, job_id)
        assert find_suspicion(lost_ancestors) is None
        world.controllers[-1].kill()
        world.queue.run_for(10)
    quarantine_node(world)
    if not is_accepted_first:
        descendants.accept_restored_step(world, job_id)
    world.run_command(commands.cancel_job, job_id)
    descendants.clear_suspect_steps(world, job_id)
    assert find_suspicion(lost_ancestors).steps == (6, 30)
    assert find_suspicion(stored_ancestors) is None
