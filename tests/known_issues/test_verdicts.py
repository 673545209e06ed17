"""Where the verdict of `verify` does not reach."""

import pytest

from soapstone.controller import commands, quarantine
from soapstone.controller.job import ancestry
from soapstone.controller.queue.reservations import set_drained
from soapstone.spec.errors import InputError
from tests.simulation import test_descendants as descendants
from tests.simulation import test_repeated_restores as repeated
from tests.simulation.test_late_nodes import kill_nodes, restart_nodes
from tests.simulation.test_restore import restore_metadata
from tests.simulation.world import World, build_node


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="clusters share no state")
def test_another_cluster_refuses_the_backup_of_a_wrong_step():
    first, second = (World(seed=1, node_count=3, stores_registry=True) for _ in range(2))
    parent_id = descendants.train_parent(first)
    job = descendants.build_backup_child(descendants.list_step_ancestors(first, parent_id, 20))
    descendants.start_verification(first, parent_id)
    first.wait_for_status(parent_id, "failed")
    with pytest.raises(InputError, match="first wrong step is step 14"):
        second.submit_job(job, "child")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an ancestor names no cluster")
def test_a_quarantine_reaches_the_backup_of_a_job_that_a_restore_has_lost():
    world = World(seed=1, node_count=3, stores_registry=True)
    world.queue.run_for(3)
    snapshot = dict(world.store.entries)
    ancestors = descendants.list_step_ancestors(world, descendants.train_parent(world), 20)
    descendants.restore_without_holders(world, snapshot)
    descendants.quarantine_node(world)
    assert ancestry.find_inherited_suspicion(ancestors, world.coordinator.verdicts.by_job_id, None)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a commit adds a branch point")
def test_a_quarantine_covers_the_steps_after_a_stale_holder_before_the_job_trains():
    world = World(seed=1, node_count=2, stores_registry=True)
    job_id, ancestors = repeated.restore_with_stale_holder(world)
    world.restart_node("node0", is_wiped=True)
    world.queue.run_for(20)
    descendants.quarantine_node(world)
    descendants.clear_suspect_steps(world, job_id)
    assert ancestry.find_inherited_suspicion(ancestors, world.coordinator.verdicts.by_job_id, None)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the newer verdict replaces the loss")
def test_a_quarantine_covers_a_loss_that_a_second_acceptance_has_missed():
    world = repeated.build_world()
    job_id = descendants.start_job(world, min_step=5, wrong_steps=[14])
    world.checker.branched_job_ids.add(job_id)
    snapshot = descendants.pause_and_snapshot(world, job_id)
    repeated.pause_at_step(world, job_id, 18, "old")
    ancestors = descendants.list_step_ancestors(world, job_id, 18)
    world.miscompute = lambda name, step: 0
    repeated.rebuild_on_new_holders(world, job_id, snapshot)
    repeated.pause_at_step(world, job_id, 22, "new")
    kill_nodes(world, repeated.NEW_HOLDERS)
    restore_metadata(world, snapshot, is_detected=True)
    world.add_node(build_node("third"))
    set_drained(world.coordinator, repeated.HOLDERS, True)
    world.run_until(lambda: world.coordinator.restoration.is_complete)
    descendants.accept_restored_step(world, job_id)
    restart_nodes(world, [*repeated.NEW_HOLDERS, "node0"])
    world.wait_for_status(job_id, min_step=22)
    world.queue.run_for(20)
    descendants.quarantine_node(world)
    descendants.clear_suspect_steps(world, job_id)
    assert ancestry.find_inherited_suspicion(ancestors, world.coordinator.verdicts.by_job_id, None)


def mark_trigger(reason):
    """Run a test without its trigger, which must pass, and with it."""
    mark = pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)
    return pytest.mark.parametrize("has_trigger", [False, pytest.param(True, marks=mark)])


@mark_trigger("only the steps up to the branch point are retained")
def test_a_verified_step_with_the_lost_digest_clears_its_earlier_exports(has_trigger):
    world = World(seed=1, node_count=2, stores_registry=True)
    job_id, ancestors = repeated.restore_with_stale_holder(world, wrong_step=None)
    repeated.resume_job(world, job_id)
    repeated.finish_job(world, job_id)
    restart_nodes(world, ["node0", "node1"])
    world.queue.run_for(60)
    if not has_trigger:
        ancestors = descendants.list_step_ancestors(world, job_id, 18)
    descendants.quarantine_node(world)
    world.queue.run_for(120)
    by_job_id = world.coordinator.verdicts.by_job_id
    assert ancestry.find_inherited_suspicion(ancestors, by_job_id, None) is None


@mark_trigger("the time of a branch point is known only while its step is stored")
def test_an_earlier_quarantine_makes_no_lost_step_suspect(has_trigger):
    world = World(seed=1, node_count=2, stores_registry=True)

    def quarantine_unused_node(job_id):
        repeated.request_state(world, job_id, commands.pause_job)
        world.add_node(build_node("unused"))
        world.queue.run_for(3)
        quarantine.quarantine_node(world.coordinator, "unused", "core 3 is wrong")
        set_drained(world.coordinator, ["unused"], True)
        kill_nodes(world, ["unused"])
        world.queue.run_for(60)
        repeated.resume_job(world, job_id)

    job_id, ancestors = repeated.restore_with_stale_holder(world, None, quarantine_unused_node)
    if has_trigger:
        world.run_command(commands.unpin_step, job_id, "common")
    repeated.resume_job(world, job_id)
    repeated.finish_job(world, job_id)
    by_job_id = world.coordinator.verdicts.by_job_id
    assert ancestry.find_inherited_suspicion(ancestors, by_job_id, None) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the record is not verified yet")
def test_a_quarantine_covers_the_lost_steps_of_a_job_that_was_deleted_without_its_holders():
    repeated.check_quarantine_of_lost_branch(is_deleted=True, is_restarted=True)
