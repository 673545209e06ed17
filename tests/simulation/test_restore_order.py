"""No write of the controller's own, and no order of the stores' answers, undoes a command."""

import pytest
from msgspec.structs import replace

from soapstone.controller import commands
from soapstone.controller.archive import archiver
from soapstone.controller.job.writer import RecordWriter
from soapstone.controller.metadata.layout import Metadata
from soapstone.controller.queue.reservations import set_drained
from soapstone.controller.recomputation_commands import rebuild_job, verify_job
from soapstone.protocol import api, registry
from soapstone.protocol.record import Origin
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint, Resources
from tests.simulation.test_late_nodes import kill_nodes, kill_nodes_at_commit, restart_nodes
from tests.simulation.test_restore import finish_job, list_pins, restore_metadata
from tests.simulation.test_scenarios import hold_job, start_job
from tests.simulation.training import build_job
from tests.simulation.world import World


@pytest.fixture
def world():
    return World(seed=1, node_count=3, stores_registry=True)


def load_job(world, job_id):
    world.run_until(lambda: world.coordinator.archive.load_job(job_id))
    world.wait_for_status(job_id)
    return world.coordinator.jobs[job_id]


def rename_job(world, job_id, name):
    machine = load_job(world, job_id)
    commands.update_job(machine, api.Specification(replace(machine.job, name=name)))
    world.queue.run_for(1)


def cancel_job(world, job_id):
    commands.cancel_job(load_job(world, job_id))
    world.wait_for_status(job_id, "cancelled")
    world.queue.run_for(2)


def submit_paused_child(world, parent_id):
    step = load_job(world, parent_id).record.step
    job = build_job(1000, start_step=step, start_position=4 * step)
    child_id = world.submit_job(job, "child", Origin(parent_id, step))
    world.run_command(commands.pause_job, child_id)
    world.queue.run_for(2)
    return child_id


def restore_with_join_order(world, backup, names, gap_seconds=10):
    kill_nodes(world, list(world.agents))
    restore_metadata(world, backup, is_detected=True)
    for name in names:
        world.restart_node(name)
        world.queue.run_for(gap_seconds)


def get_settings(world, job_id):
    status = world.wait_for_status(job_id)
    return status.name, status.state


@pytest.mark.parametrize("resident_count", [0, 32], ids=["archived", "resident"])
def test_the_release_of_an_origin_pin_undoes_no_command(world, monkeypatch, resident_count):
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", resident_count)
    job_id = start_job(world, last_step=1000, checkpoint=Checkpoint(keep_every=5, keep_latest=64))
    cancel_job(world, job_id)
    child_id = submit_paused_child(world, job_id)
    world.queue.run_for(20)
    backup = dict(world.store.entries)
    cancel_job(world, child_id)
    commands.delete_job(world.coordinator, child_id).flush()
    rename_job(world, job_id, "renamed")
    world.run_command(commands.resume_job, job_id)
    world.wait_for_status(job_id, min_step=22)
    hold_job(world, job_id)
    expected = list_pins(world, job_id)
    restore_with_join_order(world, backup, list(world.agents), gap_seconds=0)
    assert get_settings(world, job_id) == ("renamed", "paused")
    assert list_pins(world, job_id) == expected


@pytest.mark.parametrize("gap_seconds", [0, 10])
@pytest.mark.parametrize("max_verdict_count", [0, 2000], ids=["manifests", "registry"])
def test_the_release_of_an_origin_pin_undoes_no_verdict(
    world, monkeypatch, max_verdict_count, gap_seconds
):
    monkeypatch.setattr(registry, "MAX_VERDICT_COUNT", max_verdict_count)
    world.miscompute = lambda name, step: step == 5
    job_id = world.submit_job(build_job(1000))
    world.checker.miscomputed_job_ids.add(job_id)
    world.wait_for_status(job_id, min_step=7)
    hold_job(world, job_id)
    world.miscompute = lambda name, step: 0
    child_id = submit_paused_child(world, job_id)
    cancel_job(world, child_id)
    backup = dict(world.store.entries)
    world.run_command(verify_job, job_id, api.VerifyRequest())
    world.wait_for_status(job_id, "failed")
    commands.delete_job(world.coordinator, child_id).flush()
    world.queue.run_for(3)
    restore_with_join_order(world, backup, list(world.agents), gap_seconds)
    status = world.wait_for_status(job_id)
    assert (status.state, status.wrong_step) == ("failed", 5)
    with pytest.raises(InputError, match="needs an explicit --step"):
        world.run_command(commands.pin_step, job_id, "export", api.PinRequest())
    with pytest.raises(InputError, match="cannot continue"):
        world.run_command(commands.resume_job, job_id)


def test_a_child_does_not_fail_for_the_origin_that_it_no_longer_needs(world):
    parent_id = start_job(world)
    cancel_job(world, parent_id)
    child_id = submit_paused_child(world, parent_id)
    world.run_command(commands.resume_job, child_id)
    world.run_until(lambda: not world.checker.records[child_id].is_held)
    backup = dict(world.store.entries)
    assert world.checker.records[child_id].latest is None
    world.wait_for_status(child_id, min_step=15)
    rename_job(world, child_id, "renamed")
    commands.delete_job(world.coordinator, parent_id).flush()
    world.queue.run_for(2)
    restore_with_join_order(world, backup, list(world.agents), gap_seconds=0)
    assert world.wait_for_status(child_id, "running", min_step=25).name == "renamed"


@pytest.mark.parametrize("is_specification", [False, True], ids=["manifest", "specification"])
@pytest.mark.parametrize("first_names", [["node0"], ["node0", "node1"]])
def test_corrupt_manifests_of_the_first_nodes_undo_no_command(world, first_names, is_specification):
    job_id = start_job(world, last_step=1000)
    backup = dict(world.store.entries)
    rename_job(world, job_id, "renamed")
    world.wait_for_status(job_id, min_step=12)
    cancel_job(world, job_id)
    manifests = world.agents["node0"].store.disk.manifests
    manifest = manifests.pop(job_id)
    if is_specification:
        manifests[job_id] = replace(manifest, specification=None)
    restore_with_join_order(world, backup, first_names)
    restart_nodes(world, sorted(world.agents.keys() - first_names))
    assert get_settings(world, job_id) == ("renamed", "cancelled")


def test_kept_steps_since_the_restore_do_not_outrank_the_commands_of_a_late_node(world):
    job_id = start_job(world, last_step=1000, checkpoint=Checkpoint(keep_every=2))
    backup = dict(world.store.entries)
    rename_job(world, job_id, "renamed")
    cancel_job(world, job_id)
    for name in ("node0", "node1"):
        world.agents[name].store.disk.manifests.clear()
    restore_with_join_order(world, backup, ["node0", "node1"])
    assert world.coordinator.restoration.list_awaited_nodes() == ["node2"]
    set_drained(world.coordinator, ["node2"], True)
    world.wait_for_status(job_id, min_step=20)
    world.restart_node("node2")
    world.queue.run_for(10)
    assert get_settings(world, job_id) == ("renamed", "cancelled")


def test_a_resume_during_a_verify_survives(world):
    job_id = start_job(world, min_step=8, last_step=1000)
    cancel_job(world, job_id)
    backup = dict(world.store.entries)
    world.run_command(verify_job, job_id, api.VerifyRequest())
    world.queue.run_for(1.5)
    world.run_command(commands.resume_job, job_id)
    world.wait_for_status(job_id, min_step=15)
    restore_with_join_order(world, backup, list(world.agents))
    world.wait_for_status(job_id, "running", min_step=60)


def test_the_renewal_of_a_time_limit_survives(world):
    job_id = start_job(world, last_step=1000, resources=Resources(time_limit_seconds=20))
    step = world.wait_for_status(job_id, "cancelled").step
    world.queue.run_for(1)
    backup = dict(world.store.entries)
    world.run_command(commands.resume_job, job_id)
    world.wait_for_status(job_id, min_step=step + 2)
    restore_with_join_order(world, backup, list(world.agents))
    assert world.wait_for_status(job_id, "cancelled").step > 1.5 * step


@pytest.mark.parametrize("is_lost", [False, True], ids=["snapshot", "lost"])
def test_a_job_that_was_stopped_under_metadata_version_1_stays_stopped(world, monkeypatch, is_lost):
    with monkeypatch.context() as patch:
        patch.setattr(RecordWriter, "add_version", lambda writer, kind: None)
        job_id = start_job(world)
        backup = {} if is_lost else dict(world.store.entries)
        cancel_job(world, job_id)
    for agent in world.agents.values():
        agent.store.disk.manifests.clear()
    restore_metadata(world, world.store.entries)  # The upgraded controller writes the manifests.
    world.queue.run_for(10)
    restore_with_join_order(world, backup, list(world.agents))
    assert world.wait_for_status(job_id).state == "cancelled"


def test_a_late_manifest_completes_a_kept_step_that_was_listed_without_metrics(world):
    job_id = start_job(world, checkpoint=Checkpoint(keep_every=10))
    backup = dict(world.store.entries)
    finish_job(world, job_id)
    expected = [pin.stored.checkpoint for pin in world.checker.records[job_id].pins]
    for name in ("node0", "node1"):
        world.agents[name].store.disk.manifests.clear()
    restore_with_join_order(world, backup, ["node0", "node1"])
    set_drained(world.coordinator, ["node2"], True)
    world.wait_for_status(job_id)
    world.restart_node("node2")
    world.queue.run_for(10)
    assert [pin.stored.checkpoint for pin in world.checker.records[job_id].pins] == expected


def test_a_commit_without_samples_that_no_store_has_heard_of_survives(world):
    world.empty_steps = {30}
    job_id = start_job(world)
    backup = dict(world.store.entries)
    expected = kill_nodes_at_commit(world, job_id, 30).latest
    assert expected.metrics.is_skipped
    restore_with_join_order(world, backup, list(world.agents), gap_seconds=0)
    assert world.wait_for_status(job_id).latest == expected


def test_a_rebuilt_step_gets_no_second_history_row(world, monkeypatch):
    job_id = start_job(world)
    finish_job(world, job_id)
    backup = dict(world.store.entries)
    for name, agent in list(world.agents.items()):
        agent.store.disk.segments.clear()
        world.restart_node(name)
    world.queue.run_for(5)
    world.run_command(rebuild_job, job_id)
    world.run_until(lambda: world.checker.records[job_id].recomputation)
    world.run_until(lambda: not world.checker.records[job_id].is_recomputing)
    world.queue.run_for(2)
    rows = []
    monkeypatch.setattr(RecordWriter, "append_row", lambda writer, row: rows.append(row))
    restore_with_join_order(world, backup, list(world.agents))
    assert (world.wait_for_status(job_id).copy_count, rows) == (2, [])
    assert len(Metadata(world.store).read_history(job_id, 0, 100)) == 30


@pytest.mark.parametrize("is_moved", [False, True])
def test_a_pin_does_not_get_its_earlier_lifetime_again(world, is_moved):
    job_id = start_job(world, last_step=1000)
    world.run_command(commands.pin_step, job_id, "best", api.PinRequest(None, 600))
    world.queue.run_for(5)
    backup = dict(world.store.entries)
    if is_moved:
        world.run_command(commands.unpin_step, job_id, "best")
    world.run_command(commands.pin_step, job_id, "best", api.PinRequest(None, None))
    expected_pins = list_best_pins(world, job_id)
    cancel_job(world, job_id)
    restore_with_join_order(world, backup, list(world.agents))
    world.wait_for_status(job_id)
    assert list_best_pins(world, job_id) == expected_pins


def list_best_pins(world, job_id):
    pins = world.coordinator.jobs[job_id].record.pins
    return [(p.name, p.stored.step, p.lifetime_seconds) for p in pins if "best" in p.name]
