"""Holders return with miscomputed steps that a restore has lost, and that were trained again."""

import pytest

from soapstone.controller import commands
from soapstone.controller.job.ancestry import find_inherited_suspicion
from soapstone.controller.metadata.history import pack_block
from soapstone.controller.queue.reservations import set_drained
from soapstone.controller.recomputation_commands import rebuild_job, verify_job
from soapstone.controller.restore.restoration import Restoration
from soapstone.protocol.api import PinRequest, VerifyRequest
from soapstone.protocol.messages import Inventory
from tests.simulation import test_descendants as descendants
from tests.simulation.test_late_nodes import restart_nodes
from tests.simulation.test_restore import finish_job, list_digests, list_pins, restore_metadata
from tests.simulation.test_scenarios import list_stored_steps
from tests.simulation.test_suspect_steps import quarantine_node, start_job
from tests.simulation.test_unacknowledged_commands import update_job
from tests.simulation.training import CHUNK_COUNT, compute_digest, compute_reference_digest
from tests.simulation.world import World, build_node

HOLDERS = ("node0", "node1", "node2")


@pytest.fixture
def world():
    return World(seed=1, node_count=3, stores_registry=True)


@pytest.fixture(params=[True, False], ids=["skipped-generations", "reused-generations"])
def generation_mode(request, monkeypatch):
    """A controller that notices no restore reuses generations, so the lost ones are higher."""
    if not request.param:
        monkeypatch.setattr(Restoration, "_skip_lost_generations", lambda self: None)


def train_to_step(world, job_id, step):
    world.wait_for_status(job_id, min_step=step)
    world.run_command(commands.pause_job, job_id)
    world.queue.run_for(3)


def train_twice(world, lost_step, new_step, wrong_step=14, restart_count=40):
    """The lost history has a pin of step 16, and is wrong from `wrong_step`."""
    job_id = start_job(world, min_step=5, wrong_steps=[wrong_step])
    snapshot = descendants.pause_and_snapshot(world, job_id)
    for _ in range(restart_count):
        world.coordinator.jobs[job_id].restart("queued", None)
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
@pytest.mark.usefixtures("generation_mode")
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


@pytest.mark.usefixtures("generation_mode")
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


def check_stored_steps(world, job_id):
    """The history, the checkpoints, their copies and the stores' rows equal the reference's."""
    world.checker.check_history(job_id)
    for stored in world.checker.records[job_id].list_checkpoints():
        key = stored.checkpoint.key
        values = {
            (chunk, agent.store.read(job_id, key, chunk))
            for agent in world.agents.values()
            for chunk in agent.store.disk.list_valid_chunks(job_id, key)
        }
        assert len(values) == CHUNK_COUNT and world.checker.count_copies(job_id, key) >= 2
        expected = compute_reference_digest(1, key.step)
        assert compute_digest(dict(values), key.step) == stored.checkpoint.row.digest == expected
    for agent in world.agents.values():
        for step, row in agent.store.disk.rows[job_id].items():
            assert row.digest == compute_reference_digest(1, step)


@pytest.mark.parametrize("lost_step", [26, 30])
@pytest.mark.parametrize("event", [None, "failover", "no rows", "archive"])
def test_a_longer_diverged_history_is_not_adopted(world, monkeypatch, lost_step, event):
    job_id = train_twice(world, lost_step, 20, wrong_step=18)
    if event == "archive":
        world.run_command(commands.cancel_job, job_id)
        descendants.archive_jobs(world, monkeypatch)
    expected = world.get_status(job_id)
    for name in HOLDERS:
        if event == "no rows":
            world.agents[name].store.disk.rows.clear()
        restart_nodes(world, [name])
        if event == "failover":
            world.queue.run_for(0.3)
            world.controllers[-1].kill()
        world.queue.run_for(20)
    status = world.get_status(job_id)
    assert (status.state, status.step) == (expected.state, expected.step)
    assert "best" in [pin.name for pin in descendants.load_job(world, job_id).record.pins]
    world.run_command(commands.resume_job, job_id)
    finish_job(world, job_id)
    check_stored_steps(world, job_id)
    assert list_stored_steps(world, job_id) == [10, 16, 20, 30]


@pytest.mark.parametrize("has_rows", [True, False])
@pytest.mark.parametrize("generation_mode", [False], indirect=True)
@pytest.mark.usefixtures("generation_mode")
def test_a_longer_diverged_history_of_higher_generations_is_rejected_or_fails_verify(
    world, has_rows
):
    job_id = train_twice(world, 30, 20)
    step = world.get_status(job_id).step
    for name in () if has_rows else HOLDERS:
        world.agents[name].store.disk.rows[job_id].pop(step, None)
    restart_nodes(world, HOLDERS)
    world.queue.run_for(20)
    assert world.get_status(job_id).step == (step if has_rows else 30)
    if not has_rows:  # `verify` must not start from a kept step of the lost history.
        world.miscompute = lambda name, step: 0
        world.run_command(verify_job, job_id, VerifyRequest(from_step=21))
        assert world.wait_for_status(job_id, "failed").wrong_step == step + 1 == 21


@pytest.mark.parametrize("wrong_step", range(20, 26))
@pytest.mark.usefixtures("generation_mode")
def test_a_history_that_diverges_while_a_store_answers_is_not_adopted(
    world, monkeypatch, wrong_step
):
    job_id = train_twice(world, 30, 20, wrong_step)
    world.miscompute = lambda name, step: 0
    world.run_command(commands.resume_job, job_id)
    world.wait_for_status(job_id, min_step=21)
    restart_nodes(world, ["node1"])
    agent, delayed = world.agents["node1"], []
    send_message = agent.send
    with monkeypatch.context() as patch:
        patch.setattr(
            agent,
            "send",
            lambda item: (
                delayed.append(item) if isinstance(item, Inventory) else send_message(item)
            ),
        )
        world.run_until(lambda: delayed)
        world.wait_for_status(job_id, min_step=max(world.get_status(job_id).step + 1, wrong_step))
    send_message(delayed[0])
    finish_job(world, job_id)
    restart_nodes(world, HOLDERS)
    world.queue.run_for(20)
    check_stored_steps(world, job_id)


@pytest.mark.parametrize("has_rows", [False, True])
def test_a_longer_history_that_has_not_diverged_is_adopted(world, has_rows):
    job_id = train_twice(world, 30, 12, wrong_step=None)
    if not has_rows:
        for name in HOLDERS[:2]:
            world.agents[name].store.disk.rows.clear()
    for name in HOLDERS:
        restart_nodes(world, [name])
        world.queue.run_for(20)
    assert world.get_status(job_id).state == "finished"
    assert list_stored_steps(world, job_id) == [10, 16, 20, 30]
    check_stored_steps(world, job_id)


@pytest.mark.parametrize("lost_step", [22, 30])
@pytest.mark.parametrize("is_packed", [False, True])
def test_a_later_history_replaces_that_of_a_second_snapshot(
    world, monkeypatch, lost_step, is_packed
):
    snapshot, restore_without_holders = {}, descendants.restore_without_holders

    def snapshot_and_restore(*arguments):
        (record,) = world.checker.records.values()
        if is_packed:
            pack_block(world.store, record.job_id, record.step, has_ended=True)
        snapshot.update(world.store.entries)
        restore_without_holders(*arguments)

    monkeypatch.setattr(descendants, "restore_without_holders", snapshot_and_restore)
    job_id = train_twice(world, lost_step, 30)
    restore_metadata(world, snapshot, is_detected=True)
    restart_nodes(world, HOLDERS)
    finish_job(world, job_id)
    world.queue.run_for(20)
    check_stored_steps(world, job_id)
    pack_block(world.store, job_id, 30, has_ended=True)
    world.checker.check_history(job_id)
    assert 14 in world.coordinator.jobs[job_id].participation.get_possible_steps("second")


def test_no_store_keeps_the_rows_of_a_shorter_diverged_history(world):
    job_id = train_twice(world, 25, 30)
    restart_nodes(world, HOLDERS)
    world.queue.run_for(20)
    check_stored_steps(world, job_id)


@pytest.mark.parametrize("lost_step", [25, 30])
@pytest.mark.parametrize("restart_count", range(5))
def test_the_states_of_two_histories_have_different_keys(world, restart_count, lost_step):
    job_id = train_twice(world, lost_step, 30, wrong_step=18, restart_count=restart_count)
    restart_nodes(world, HOLDERS)
    set_drained(world.coordinator, HOLDERS, False)
    world.queue.run_for(20)
    assert "best" in list_pins(world, job_id)
    check_stored_steps(world, job_id)


@pytest.mark.parametrize(("lost_step", "new_step"), [(25, 30), (30, 30), (30, 25)])
def test_a_pin_before_a_step_that_only_one_history_skips_is_adopted(world, lost_step, new_step):
    job_id = train_twice(world, lost_step, 12, wrong_step=22)
    update_job(world, job_id, skip_steps=(22,))
    world.run_command(commands.resume_job, job_id)
    train_to_step(world, job_id, new_step)
    expected = world.checker.records[job_id].latest.checkpoint
    restart_nodes(world, HOLDERS)
    world.queue.run_for(20)
    record = world.checker.records[job_id]
    assert record.latest.checkpoint == expected and "best" in list_pins(world, job_id)
    for stored in record.list_checkpoints():
        assert world.checker.count_copies(job_id, stored.checkpoint.key) >= 2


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


def test_a_second_loss_does_not_cover_the_steps_in_its_snapshot(world):
    job_id = train_twice(world, 25, 22)
    snapshot = descendants.pause_and_snapshot(world, job_id)
    stored_ancestors = descendants.list_step_ancestors(world, job_id, 20)
    finish_job(world, job_id)
    lost_ancestors = descendants.list_step_ancestors(world, job_id, 30)
    descendants.restore_without_holders(world, snapshot)
    descendants.accept_restored_step(world, job_id)
    quarantine_node(world)
    descendants.clear_suspect_steps(world, job_id)
    verdicts = world.coordinator.verdicts.by_job_id
    assert find_inherited_suspicion(lost_ancestors, verdicts, None) is not None
    assert find_inherited_suspicion(stored_ancestors, verdicts, None) is None
