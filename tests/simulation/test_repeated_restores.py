"""Two histories of one job, whose holders and snapshots return in any order."""

import random

import pytest
from msgspec.structs import replace

from soapstone.controller import commands, quarantine, verdicts
from soapstone.controller.archive import archiver
from soapstone.controller.job.ancestry import find_inherited_suspicion
from soapstone.controller.metadata.layout import Metadata
from soapstone.controller.queue.reservations import set_drained
from soapstone.controller.recomputation_commands import rebuild_job, verify_job
from soapstone.controller.restore.evidence import RollbackCause
from soapstone.protocol.api import PinRequest, VerifyRequest
from soapstone.protocol.messages import ReadRows
from soapstone.protocol.registry import RetainedSteps
from soapstone.spec.job import Resources
from tests.simulation import test_descendants as descendants
from tests.simulation.disk import Disk
from tests.simulation.test_late_nodes import kill_nodes, restart_nodes
from tests.simulation.test_lost_history import HOLDERS, check_stored_steps
from tests.simulation.test_restore import finish_job, list_pins, restore_metadata
from tests.simulation.test_restore_order import restore_with_join_order
from tests.simulation.test_restore_wait import drop_messages
from tests.simulation.test_suspect_steps import quarantine_node, start_job
from tests.simulation.test_unacknowledged_commands import request_state, resume_job, update_job
from tests.simulation.world import World, build_node

NEW_HOLDERS = ("other", "second")


def build_world(seed=1):
    return World(seed=seed, node_count=3, stores_registry=True)


def pause_at_step(world, job_id, step, pin_name):
    """Pin the step at which the job pauses, and return a snapshot."""
    world.wait_for_status(job_id, min_step=step)
    request_state(world, job_id, commands.pause_job)
    world.run_command(commands.pin_step, job_id, pin_name, PinRequest())
    world.coordinator.jobs[job_id].writer.record_command("pins")
    world.queue.run_for(3)
    return dict(world.store.entries)


def rebuild_on_new_holders(world, job_id, snapshot):
    descendants.restore_without_holders(world, snapshot)
    world.add_node(build_node("second"))
    descendants.accept_restored_step(world, job_id)
    world.run_command(rebuild_job, job_id)


def train_two_histories(world, lost_step, new_step, divergence=None):
    """Return the job, and snapshots from before both histories and of each. They differ from 14."""
    job_id = start_job(world, min_step=5, wrong_steps=[14 if divergence else None])
    world.checker.branched_job_ids.add(job_id)
    snapshots = [pause_at_step(world, job_id, 5, "common")]
    if divergence == "skip":  # A simulated skip changes no digest, so it needs the fault too.
        update_job(world, job_id, skip_steps=(14,))
    resume_job(world, job_id)
    snapshots.append(pause_at_step(world, job_id, lost_step, "old"))
    world.miscompute = lambda name, step: 0
    rebuild_on_new_holders(world, job_id, snapshots[0])
    snapshots.append(pause_at_step(world, job_id, new_step, "new"))
    return job_id, snapshots


def restore_with_known_nodes(world, snapshot, names, gap_seconds=10):
    """The controller knows all nodes, as from its directory."""
    nodes = {key: value for key, value in world.store.entries.items() if key.startswith("nodes/")}
    restore_with_join_order(world, snapshot | nodes, names, gap_seconds)


def read_digests(world, job_id):
    rows = Metadata(world.store).read_history(job_id, 0, world.checker.records[job_id].step)
    return {row.metrics.step: row.digest for row in rows}


def summarize_job(world, job_id, log_count=3):
    """Return the state, step, history and pins. Check the copies of checkpoints and rows."""
    status, record = world.get_status(job_id), world.checker.records[job_id]
    digests = read_digests(world, job_id)
    for stored in record.list_checkpoints():
        assert world.checker.count_copies(job_id, stored.checkpoint.key) >= 2
        assert stored.checkpoint.row.digest == digests[stored.step]
    logs = [agent.store.disk.rows[job_id] for agent in world.agents.values()]
    logged_digests = [{step: row.digest for step, row in log.items()} for log in logs]
    assert logged_digests.count(digests) >= log_count
    return status.state, status.step, digests, sorted((p.name, p.stored.step) for p in record.pins)


@pytest.mark.parametrize("has_rows", [True, False])
def test_adopted_steps_survive_a_snapshot_from_before_the_adoption(has_rows):
    world = build_world()
    job_id, snapshots = train_two_histories(world, 25, 12)
    restart_nodes(world, HOLDERS)
    world.queue.run_for(60)
    assert world.get_status(job_id).step >= 25
    expected = summarize_job(world, job_id)
    kill_nodes(world, HOLDERS)
    for name in () if has_rows else NEW_HOLDERS:
        world.agents[name].store.disk.rows[job_id].pop(dict(expected[-1])["new"], None)
    restore_metadata(world, snapshots[2], is_detected=True)
    set_drained(world.coordinator, HOLDERS, True)
    world.queue.run_for(60)
    assert summarize_job(world, job_id) == expected


@pytest.mark.parametrize("event", [None, "failover", "unpin"])
def test_a_later_pin_returns_although_its_first_holder_lacks_the_row(event):
    world = build_world()
    job_id, _ = train_two_histories(world, 25, 12)
    world.agents["node0"].store.disk.rows.clear()
    restart_nodes(world, ["node0"])
    world.queue.run_for(20)
    if event == "failover":
        world.controllers[-1].kill()
        world.queue.run_for(20)
    elif event == "unpin":
        world.coordinator.jobs[job_id].writer.record_unpin("old")
    restart_nodes(world, HOLDERS[1:])
    world.queue.run_for(60)
    _, step, _, pins = summarize_job(world, job_id)
    assert step >= 25 and ("kept-20", 20) in pins
    assert (("old", step) in pins) == (event != "unpin")


@pytest.mark.parametrize("divergence", [None, "fault"])
def test_a_deferred_pin_applies_to_a_step_that_is_trained_again_with_its_digest(divergence):
    world = build_world()
    job_id, _ = train_two_histories(world, 25, 12, divergence)
    world.agents["node0"].store.disk.rows.clear()
    restart_nodes(world, ["node0"])
    world.queue.run_for(20)
    assert world.checker.records[job_id].deferred_pins
    resume_job(world, job_id)
    world.wait_for_status(job_id, "finished")
    world.queue.run_for(60)
    names = [name for name, _ in summarize_job(world, job_id, log_count=2)[-1]]
    assert names == ["common", "kept-10", "kept-20", "new", *([] if divergence else ["old"])]


def train_with_missing_rows(world):
    """Only the absent `HOLDERS` have the job's missing rows. All but the last are drained."""
    job_id = start_job(world, min_step=5)
    snapshot = descendants.pause_and_snapshot(world, job_id)
    pause_at_step(world, job_id, 18, "old")
    for name in NEW_HOLDERS:
        world.add_node(build_node(name))
    set_drained(world.coordinator, HOLDERS, True)
    world.queue.run_for(60)
    set_drained(world.coordinator, HOLDERS, False)
    world.queue.run_for(3)
    kill_nodes(world, HOLDERS)
    for name in NEW_HOLDERS:
        world.agents[name].store.disk.rows.clear()
    restore_metadata(world, snapshot, is_detected=True)
    set_drained(world.coordinator, HOLDERS[:2], True)
    world.queue.run_for(60)
    resume_job(world, job_id)
    pause_at_step(world, job_id, 24, "new")
    assert world.checker.records[job_id].missing_rows
    return job_id


def test_a_returning_store_supplies_the_missing_rows_of_a_job_that_has_trained_on():
    world = build_world()
    job_id = train_with_missing_rows(world)
    restart_nodes(world, HOLDERS)
    world.queue.run_for(60)
    check_stored_steps(world, job_id)


@pytest.mark.parametrize("event", [None, "failover", "archive"])
def test_a_returning_drained_holder_supplies_the_only_copy_of_a_row(event, monkeypatch):
    world = build_world()
    job_id = train_with_missing_rows(world)
    set_drained(world.coordinator, HOLDERS, True)
    world.queue.run_for(20)
    assert world.checker.records[job_id].missing_rows is None
    if event == "failover":
        world.controllers[-1].kill()
        world.queue.run_for(20)
    elif event == "archive":
        monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", 0)
        resume_job(world, job_id)
        world.run_until(lambda: job_id not in world.coordinator.jobs, 1000)
    restart_nodes(world, HOLDERS)
    world.queue.run_for(60)
    check_stored_steps(world, job_id)
    steps = set(range(1, world.checker.records[job_id].step + 1))
    assert read_digests(world, job_id).keys() == steps
    for name in NEW_HOLDERS:
        assert world.agents[name].store.disk.rows[job_id].keys() == steps


def test_no_log_is_recorded_as_complete_beyond_a_row_that_may_return(monkeypatch):
    world = build_world()
    job_id = train_with_missing_rows(world)
    first_step, last_step = world.checker.records[job_id].missing_rows
    store, requests = world.agents["other"].store, []
    store.disk.rows.clear()
    store_rows = store.store_rows
    monkeypatch.setattr(store, "store_rows", lambda item: requests.append(item) or store_rows(item))
    set_drained(world.coordinator, HOLDERS, True)
    world.queue.run_for(20)
    assert max(request.last_step for request in requests) == first_step - 1
    assert last_step + 1 in store.disk.rows[job_id]
    assert world.coordinator.jobs[job_id].replicas.rows.is_idle


def train_with_abandoned_rows(world):
    job_id = train_with_missing_rows(world)
    set_drained(world.coordinator, HOLDERS, True)
    world.queue.run_for(20)
    return job_id


def check_complete_history(world, job_id):
    record = world.checker.records[job_id]
    assert read_digests(world, job_id).keys() == set(range(1, record.step + 1))
    assert (record.missing_rows, record.abandoned_rows) == (None, None)


def check_rows_are_copied(world, job_id):
    world.agents["other"].store.disk.rows.clear()
    world.restart_node("other")
    world.queue.run_for(60)
    assert (
        world.agents["other"].store.disk.rows[job_id].keys() == read_digests(world, job_id).keys()
    )


@pytest.mark.parametrize("has_failover", [False, True])
def test_an_absent_node_stops_no_row_copy_of_a_job_with_abandoned_rows(has_failover):
    world = build_world()
    job_id = train_with_abandoned_rows(world)
    world.add_node(build_node("absent"))
    world.queue.run_for(10)
    kill_nodes(world, ["absent"])
    if has_failover:
        world.restart_node("second")
        world.run_until(lambda: world.checker.records[job_id].missing_rows)
        world.controllers[-1].kill()
    check_rows_are_copied(world, job_id)
    assert world.checker.records[job_id].missing_rows is None


@pytest.mark.parametrize("fault", ["stall", "read_error"])
def test_a_returning_holder_keeps_a_log_that_it_cannot_read_yet(fault):
    world = build_world()
    job_id = train_with_abandoned_rows(world)
    world.restart_node("node0")
    agent = world.agents["node0"]
    receive, read_rows = agent.receive, agent.store.read_rows

    def stall_at_read(session, message):
        if isinstance(message, ReadRows):
            agent.store.disk.is_failing = True
        else:
            receive(session, message)

    if fault == "stall":
        agent.receive = stall_at_read
    else:
        agent.store.read_rows = lambda item: replace(read_rows(item), rows=(), has_read_error=True)
    world.queue.run_for(45)
    check_rows_are_copied(world, job_id)
    agent.receive, agent.store.disk.is_failing = receive, False
    if fault == "read_error":
        world.restart_node("node0")
    world.queue.run_for(60)
    check_complete_history(world, job_id)


@pytest.mark.parametrize(("lost_step", "new_step"), [(25, 16), (20, 20)])
def test_a_diverged_holder_supplies_the_rows_before_the_branch_point(lost_step, new_step):
    world = build_world()
    job_id, _ = train_two_histories(world, lost_step, new_step, "fault")
    expected_digests = read_digests(world, job_id)
    for name in NEW_HOLDERS:
        del world.agents[name].store.disk.rows[job_id][2]
    writer = world.coordinator.jobs[job_id].writer
    writer.update(abandoned_rows=(2, 2))
    restart_nodes(world, HOLDERS)
    for name in HOLDERS:  # A `Retain` precedes the read, as for a later page.
        drop_messages(world.agents[name], ReadRows)
    world.queue.run_for(10)
    for name in HOLDERS:
        del world.agents[name].receive
    world.queue.run_for(60)
    check_complete_history(world, job_id)
    assert summarize_job(world, job_id)[2] == expected_digests


def restore_without_own_rows(world, divergence, snapshot_index=0, lost_step=18):
    """Return the job, and its steps with a wrong row. Only the lost history's logs remain."""
    job_id, snapshots = train_two_histories(world, lost_step, 22, divergence)
    expected_digests = read_digests(world, job_id)
    for name in NEW_HOLDERS:
        world.agents[name].store.disk.rows.clear()
    restore_with_known_nodes(world, snapshots[snapshot_index], NEW_HOLDERS + HOLDERS)
    digests = read_digests(world, job_id)
    return job_id, [step for step in digests if digests[step] != expected_digests[step]]


@pytest.mark.parametrize(
    ("divergence", "lost_step", "equal_step"), [("fault", 18, 10), ("skip", 20, 10), (None, 20, 20)]
)
def test_no_row_of_a_diverged_history_replaces_a_missing_row(divergence, lost_step, equal_step):
    world = build_world()
    job_id, wrong_steps = restore_without_own_rows(world, divergence, lost_step=lost_step)
    assert wrong_steps == []
    assert read_digests(world, job_id).keys() >= set(range(1, equal_step + 1))


def test_an_adopted_last_step_without_a_manifest_is_kept():
    world = build_world()
    job_id = start_job(world, min_step=5)
    snapshot = dict(world.store.entries)
    disks = [agent.store.disk for agent in world.agents.values()]
    world.run_until(lambda: any(20 in disk.rows[job_id] for disk in disks))
    for disk in disks:
        disk.manifests.clear()
    restore_with_join_order(world, snapshot, HOLDERS)
    finish_job(world, job_id)
    assert list_pins(world, job_id) == ["kept-10", "kept-20"]


@pytest.mark.parametrize("state", ["cancelled", "failed", "finished"])
def test_a_returning_command_replaces_no_later_end(state):
    world = build_world()
    job_id = start_job(world, min_step=5)
    snapshot = dict(world.store.entries)
    request_state(world, job_id, commands.cancel_job if state == "finished" else commands.pause_job)
    rebuild_on_new_holders(world, job_id, snapshot)
    world.wait_for_status(job_id, min_step=12)
    if state == "cancelled":
        update_job(world, job_id, resources=Resources(time_limit_seconds=0.001))
    elif state == "failed":
        world.coordinator.jobs[job_id].fail("the loss is not finite")
    expected = world.wait_for_status(job_id, state)
    if state == "finished":
        world.queue.run_for(3)
        world.run_command(verify_job, job_id, VerifyRequest(from_step=1))
    restart_nodes(world, HOLDERS)
    world.queue.run_for(120)
    status = world.get_status(job_id)
    assert (status.state, status.step) == (state, expected.step)


@pytest.mark.parametrize("divergence", ["fault", "skip"])
@pytest.mark.parametrize("snapshot_index", [0, 1])
def test_a_shorter_later_history_applies_although_its_holders_join_last(divergence, snapshot_index):
    world = build_world()
    job_id, snapshots = train_two_histories(world, 27, 22, divergence)
    expected = summarize_job(world, job_id, log_count=len(NEW_HOLDERS))
    restore_with_known_nodes(world, snapshots[snapshot_index], HOLDERS + NEW_HOLDERS)
    assert summarize_job(world, job_id) == expected


@pytest.mark.parametrize("is_replaced", [True, False])
@pytest.mark.parametrize("is_child", [False, True], ids=["export", "child"])
def test_a_returned_history_is_suspect_once_a_later_one_replaces_it(is_child, is_replaced):
    world = build_world()
    job_id, snapshots = train_two_histories(world, 18, 22, "fault")
    world.add_node(build_node("idle"))  # It gets the registry with the loss, but not the job.
    world.queue.run_for(0.1)
    assert job_id not in world.agents["idle"].store.disk.records
    kill_nodes(world, NEW_HOLDERS)
    restore_metadata(world, snapshots[1], is_detected=True)
    restart_nodes(world, HOLDERS)
    world.queue.run_for(10)
    set_drained(world.coordinator, NEW_HOLDERS, True)
    set_drained(world.coordinator, HOLDERS, False)
    world.queue.run_for(20)
    assert world.get_status(job_id).step == 18
    ancestors = descendants.list_step_ancestors(world, job_id, 18)
    if is_child:
        child_id = descendants.train_child(world, job_id, 18)
        ancestors = world.checker.records[child_id].ancestors
    if is_replaced:
        restart_nodes(world, NEW_HOLDERS)
    else:
        resume_job(world, job_id)
    world.queue.run_for(60)
    assert world.get_status(job_id).step == (22 if is_replaced else 30)
    quarantine_node(world)
    descendants.clear_suspect_steps(world, job_id)
    suspicion = find_inherited_suspicion(ancestors, world.coordinator.verdicts.by_job_id, None)
    assert (suspicion is not None) == is_replaced


def restore_and_accept_step(world, job_id, snapshot):
    """Only a node with the registry joins, and the job is cancelled at the step of `snapshot`."""
    if "other" not in world.agents:
        world.add_node(build_node("other"))
    world.queue.run_for(3)
    kill_nodes(world, list(world.agents))
    disk = Disk("other-disk")
    disk.registry = world.agents["other"].store.disk.registry
    restore_metadata(world, snapshot, is_detected=True)
    world.restart_node("other", disk)
    world.queue.run_for(3)
    set_drained(world.coordinator, HOLDERS, True)
    world.run_until(lambda: world.coordinator.restoration.is_complete)
    descendants.accept_restored_step(world, job_id)
    world.run_command(commands.cancel_job, job_id)


def restart_holders(world, job_id, expected_step):
    restart_nodes(world, HOLDERS)
    set_drained(world.coordinator, HOLDERS, False)
    world.queue.run_for(20)
    assert world.get_status(job_id).step == expected_step


@pytest.mark.parametrize("restore_count", [2, 3])
@pytest.mark.parametrize("is_stale", [False, True], ids=["current registry", "stale registry"])
def test_returned_steps_are_not_suspect_once_their_continuation_returns(restore_count, is_stale):
    world = build_world()
    job_id = start_job(world, min_step=5)
    snapshot = descendants.pause_and_snapshot(world, job_id)
    pause_at_step(world, job_id, 18, "old")
    restore_and_accept_step(world, job_id, snapshot)
    if is_stale:
        kill_nodes(world, ["other"])
    restart_holders(world, job_id, 18)
    ancestors = descendants.list_step_ancestors(world, job_id, 18)
    resume_job(world, job_id)
    pause_at_step(world, job_id, 22, "new")
    for _ in range(restore_count - 1):
        restore_and_accept_step(world, job_id, snapshot)
        restart_holders(world, job_id, 22)
    (verdict,) = world.coordinator.verdicts.by_job_id.values()
    assert len(verdict.retained_steps) == restore_count
    quarantine_node(world)
    assert find_inherited_suspicion(ancestors, world.coordinator.verdicts.by_job_id, None)
    descendants.clear_suspect_steps(world, job_id)
    assert not find_inherited_suspicion(ancestors, world.coordinator.verdicts.by_job_id, None)


def test_a_history_that_the_registry_has_missed_retains_no_step_after_its_branch_point():
    world = build_world()
    job_id, _ = train_two_histories(world, 18, 22, "fault")
    record = world.checker.records[job_id]
    time = record.latest.checkpoint.row.committed_at
    steps = RetainedSteps(0.0, time - 2, 2, ((time - 1, 18), (time + 1, 2)))
    assert verdicts._update_retained_steps(steps, record, time + 2).last_step == 5


@pytest.mark.parametrize("has_earlier_loss", [False, True])
def test_steps_of_a_lost_job_stay_suspect_after_a_new_job_adopts_them(has_earlier_loss):
    world = build_world()
    job_id = start_job(world, min_step=5, wrong_steps=[14])
    snapshot = descendants.pause_and_snapshot(world, job_id)
    pause_at_step(world, job_id, 18, "old")
    ancestors = descendants.list_step_ancestors(world, job_id, 18)
    if has_earlier_loss:
        restore_and_accept_step(world, job_id, snapshot)
        restart_holders(world, job_id, 18)
    quarantine_node(world)
    tracker, record = world.coordinator.verdicts, world.coordinator.jobs[job_id].record
    unix_time = world.coordinator.environment.get_unix_time()
    tracker.publish_verdict(replace(record, submitted_at=unix_time, suspect_steps=None))
    assert find_inherited_suspicion(ancestors, tracker.by_job_id, None).steps == (1, 18)


def restore_with_stale_holder(world, wrong_step=14, prepare_job=None):
    """Return the job, and the ancestors of its lost, wrong step 18. No operator accepts step 5."""
    job_id = start_job(world, min_step=2 if prepare_job else 5, wrong_steps=[wrong_step])
    if prepare_job:
        prepare_job(job_id)
    world.checker.branched_job_ids.add(job_id)
    pause_at_step(world, job_id, 5, "common")
    world.add_node(build_node("node2"))
    world.queue.run_for(3)
    snapshot = dict(world.store.entries)
    kill_nodes(world, ["node2"])
    resume_job(world, job_id)
    pause_at_step(world, job_id, 18, "old")
    ancestors = descendants.list_step_ancestors(world, job_id, 18)
    world.miscompute = lambda name, step: 0
    world.checker.check_status = lambda status: None
    kill_nodes(world, absent_names := ["node0", "node1"])
    restore_metadata(world, snapshot, is_detected=True)
    restart_nodes(world, ["node2"])
    world.add_node(build_node("other"))
    world.queue.run_for(3)
    set_drained(world.coordinator, absent_names, True)
    world.queue.run_for(20)
    assert world.get_status(job_id).step == 5
    return job_id, ancestors


@pytest.mark.parametrize("event", [None, "failover", "archive"])
def test_a_quarantine_covers_the_lost_steps_after_that_of_a_stale_holder(event, monkeypatch):
    world = World(seed=1, node_count=2, stores_registry=True)
    job_id, lost_ancestors = restore_with_stale_holder(world)
    resume_job(world, job_id)
    world.wait_for_status(job_id, "finished")
    own_ancestors = [descendants.list_step_ancestors(world, job_id, step) for step in (5, 20)]
    if event == "failover":
        world.controllers[-1].kill()
    elif event == "archive":
        descendants.archive_jobs(world, monkeypatch)
    restart_nodes(world, ["node0"])
    world.queue.run_for(20)
    quarantine_node(world)
    world.queue.run_for(120)
    assert world.get_status(job_id).suspect_steps is None
    by_job_id = world.coordinator.verdicts.by_job_id
    assert find_inherited_suspicion(lost_ancestors, by_job_id, None).steps == (6, 18)
    assert not any(find_inherited_suspicion(item, by_job_id, None) for item in own_ancestors)


def check_quarantine_of_lost_branch(is_deleted, is_restarted=False):
    world = World(seed=1, node_count=2, stores_registry=True)
    job_id = start_job(world, min_step=5)
    world.checker.branched_job_ids.add(job_id)
    world.checker.check_status = lambda status: None
    snapshot = pause_at_step(world, job_id, 5, "common")
    for name in NEW_HOLDERS:
        world.add_node(build_node(name))
    for name in ("node0", "node1"):  # Only the lost history runs on the new nodes.
        kill_nodes(world, [name])
        world.queue.run_for(120)
    resume_job(world, job_id)
    pause_at_step(world, job_id, 18, "old")
    ancestors = descendants.list_step_ancestors(world, job_id, 18)
    kill_nodes(world, NEW_HOLDERS)
    restore_with_known_nodes(world, snapshot, ["node0", "node1"])
    set_drained(world.coordinator, NEW_HOLDERS, True)
    world.queue.run_for(20)
    resume_job(world, job_id)
    world.wait_for_status(job_id, "finished")
    own_ancestors = [descendants.list_step_ancestors(world, job_id, step) for step in (5, 30)]
    if is_restarted:
        kill_nodes(world, ["node0", "node1"])
        restore_metadata(world, dict(world.store.entries))
        world.coordinator.restoration.await_nodes(RollbackCause.RESTART)
    if is_deleted:
        commands.delete_job(world.coordinator, job_id).flush()
    if is_restarted:
        restart_nodes(world, ["node0", "node1"])
    world.queue.run_for(20)
    quarantine.quarantine_node(world.coordinator, NEW_HOLDERS[0], "core 3 is wrong")
    world.queue.run_for(120)
    by_job_id = world.coordinator.verdicts.by_job_id
    assert find_inherited_suspicion(ancestors, by_job_id, None)
    assert not any(find_inherited_suspicion(item, by_job_id, None) for item in own_ancestors)


@pytest.mark.parametrize(
    ("is_deleted", "is_restarted"), [(False, False), (True, False), (False, True)]
)
def test_a_quarantine_covers_the_lost_steps_of_a_deleted_job(is_deleted, is_restarted):
    check_quarantine_of_lost_branch(is_deleted, is_restarted)


@pytest.mark.parametrize("seed", [*range(30), 101, 566])
def test_random_restores_of_several_snapshots_change_nothing(seed):
    world, generator = build_world(seed), random.Random(seed)
    lost_step, new_step = generator.randint(9, 26), generator.randint(9, 26)
    divergence = generator.choice([None, "fault", "skip"])
    job_id, snapshots = train_two_histories(world, lost_step, new_step, divergence)
    expected_digests = read_digests(world, job_id)

    def restore_random_snapshot():
        names = generator.sample(list(world.agents), len(world.agents))
        snapshot, gap_seconds = generator.choice(snapshots), generator.choice([0, 3])
        restore_with_known_nodes(world, snapshot, names, gap_seconds)
        world.queue.run_for(60)

    if generator.random() < 0.5:
        restore_random_snapshot()
    else:
        for name in generator.sample(HOLDERS, len(HOLDERS)):
            restart_nodes(world, [name])
            world.queue.run_for(generator.choice([0, 0.1, 10]))
    set_drained(world.coordinator, HOLDERS, False)
    world.queue.run_for(60)
    assert {"common", "new"} <= set(list_pins(world, job_id))
    assert expected_digests.items() <= read_digests(world, job_id).items()
    for index in range(4):
        if (step := world.get_status(job_id).step) < 25 and generator.random() < 0.3:
            resume_job(world, job_id)
            pause_at_step(world, job_id, step + 2, f"pin{index}")
        snapshots.append(dict(world.store.entries))
        expected = summarize_job(world, job_id)
        restore_random_snapshot()
        assert summarize_job(world, job_id) == expected
