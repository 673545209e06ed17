"""Verdicts and quarantines reach every job that they concern, however it is stored or related."""

import pytest
from msgspec.structs import replace

from soapstone.controller.archive import archiver
from soapstone.controller.commands import job_commands, node_commands
from soapstone.controller.commands.recomputation_commands import verify_job
from soapstone.controller.commands.reservations import set_drained
from soapstone.controller.nodes.check_ledger import CLEAN_RECOMPUTATION_COUNT
from soapstone.controller.records import ancestry
from soapstone.controller.verdicts import quarantine, tracker
from soapstone.outputs.follow import check_finished
from soapstone.protocol import registry
from soapstone.protocol.api import PinRequest, VerifyRequest
from soapstone.protocol.messages import StepWork, WorkerFailed
from soapstone.protocol.record import Origin
from soapstone.spec.errors import InputError, SoapstoneError
from soapstone.spec.job import InitialState, InputFile
from tests.support.simulation.actions import wait_until_finished
from tests.support.simulation.faulty_nodes import (
    build_child,
    quarantine_node,
    start_job_on_faulty_node,
    train_parent,
)
from tests.support.simulation.jobs import delete_job
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World, build_node


@pytest.fixture
def world():
    return World(seed=1, node_count=3)


def train_child(world, parent_id, step):
    load_job(world, parent_id)
    job_id = world.submit_job(build_child(step), f"child-{step}", Origin(parent_id, step))
    world.checker.miscomputed_job_ids.add(job_id)
    wait_until_finished(world, job_id)
    return job_id


def load_job(world, job_id):
    world.run_until(lambda: world.coordinator.archive.load_job(job_id))
    return world.coordinator.jobs[job_id]


def start_verification(world, job_id):
    machine = load_job(world, job_id)
    world.run_until(lambda: machine.replicas.is_surveyed)
    verify_job(machine, VerifyRequest())


def archive_jobs(world, monkeypatch):
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", 0)
    world.run_until(lambda: not world.coordinator.jobs)


def check_export_refusal(world, job_id):
    machine = load_job(world, job_id)
    with pytest.raises(InputError, match="needs an explicit --step"):
        job_commands.pin_step(machine, "export", PinRequest())


def build_backup_child(ancestors):
    files = (InputFile("/elsewhere/model.safetensors", 1, "0"),)
    state = InitialState(files, files, files, "0", 0, ancestors)
    return replace(build_child(ancestors[-1].step), initial_state=state)


def list_step_ancestors(world, job_id, step):
    machine = load_job(world, job_id)
    return ancestry.extend_ancestors(machine.record, step, world.coordinator.membership.cluster_id)


def wait_for_suspicion(world, job_id):
    world.run_until(lambda: getattr(world.get_status(job_id), "suspect_steps", None))
    return world.get_status(job_id)


def test_an_archived_child_fails(world, monkeypatch):
    parent_id = train_parent(world)
    good_id, wrong_id = (train_child(world, parent_id, step) for step in (10, 20))
    archive_jobs(world, monkeypatch)
    start_verification(world, parent_id)
    assert "first wrong step is step 14" in world.wait_for_status(wrong_id, "failed").reason
    assert world.get_status(good_id).state == "finished"
    check_export_refusal(world, wrong_id)


def test_a_grandchild_fails_although_its_parent_was_deleted(world):
    root_id = train_parent(world)
    child_id = train_child(world, root_id, 20)
    grandchild_id = train_child(world, child_id, 23)
    delete_job(world, child_id)
    start_verification(world, root_id)
    world.wait_for_status(grandchild_id, "failed")
    check_export_refusal(world, grandchild_id)


def test_a_child_fails_if_the_controller_dies_at_the_verdict(world):
    parent_id = train_parent(world)
    child_id = train_child(world, parent_id, 20)
    check_transaction = world.store.on_change
    child_states = []

    def kill_at_verdict(puts):
        check_transaction(puts)
        if world.checker.records[parent_id].wrong_step is not None:
            world.store.on_change = check_transaction
            child_states.append(world.checker.records[child_id].state)
            world.controllers[-1].kill()

    world.store.on_change = kill_at_verdict
    start_verification(world, parent_id)
    world.wait_for_status(child_id, "failed")
    assert child_states == ["finished"]
    check_export_refusal(world, child_id)


@pytest.mark.parametrize("source", ["job id", "backup", "backup of version 2"])
def test_a_new_job_from_a_wrong_step_is_refused(world, source):
    parent_id = train_parent(world)
    ancestors = list_step_ancestors(world, parent_id, 20)
    start_verification(world, parent_id)
    world.wait_for_status(parent_id, "failed")
    job = build_child(20)
    origin = Origin(parent_id, 20)
    if source != "job id":
        delete_job(world, parent_id)
        files = (InputFile(f"/backups/{parent_id}/step-20/model.safetensors", 1, "0"),)
        state = InitialState(files, files, files, "0", 0, ancestors if source == "backup" else ())
        job = replace(job, initial_state=state)
        origin = None
    with pytest.raises(InputError, match="first wrong step is step 14"):
        world.submit_job(job, "child", origin)


def build_fine_tuning(world, parent_id, step):
    job = build_job(3)
    ancestors = list_step_ancestors(world, parent_id, step)
    return replace(job, model=replace(job.model, ancestors=ancestors))


@pytest.mark.parametrize("is_archived", [False, True])
def test_an_init_from_of_a_wrong_step_fails_or_is_refused(world, monkeypatch, is_archived):
    parent_id = train_parent(world)
    good, wrong = (build_fine_tuning(world, parent_id, step) for step in (10, 20))
    good_id = world.submit_job(good, "good")
    wrong_id = world.submit_job(wrong, "wrong")
    for job_id in (good_id, wrong_id):
        wait_until_finished(world, job_id)
    if is_archived:
        archive_jobs(world, monkeypatch)
    start_verification(world, parent_id)
    status = world.wait_for_status(wrong_id, "failed")
    assert status.wrong_step == 1 and "first wrong step is step 14" in status.reason
    assert world.get_status(good_id).state == "finished"
    check_export_refusal(world, wrong_id)
    with pytest.raises(InputError, match=r"model\.init_from: .* first wrong step is step 14"):
        world.submit_job(wrong, "later")
    archive_jobs(world, monkeypatch)


def test_an_init_from_of_a_suspect_step_is_suspect(world):
    parent_id = start_job_on_faulty_node(world)
    job_commands.cancel_job(world.coordinator.jobs[parent_id])
    step = world.wait_for_status(parent_id, "cancelled").step
    job = build_fine_tuning(world, parent_id, step)
    quarantine_node(world)
    child_id = world.submit_job(job, "child")
    assert wait_for_suspicion(world, child_id).inherited_suspicion.job_id == parent_id


def test_a_child_is_suspect_until_its_cancelled_parent_is_verified(world):
    parent_id = start_job_on_faulty_node(world)
    world.run_command(job_commands.cancel_job, parent_id)
    world.queue.run_for(5)
    child_id = train_child(world, parent_id, 20)
    quarantine_node(world)
    world.queue.run_for(40)
    status = world.get_status(child_id)
    assert (status.suspect_steps, status.is_awaiting_verification) == ((1, 20), False)
    with pytest.raises(SoapstoneError, match=f"soapstone verify {parent_id} --from-step 1"):
        check_finished(status)
    with pytest.raises(InputError, match="needs an explicit --step"):
        world.run_command(job_commands.pin_step, child_id, "export", PinRequest())
    start_verification(world, parent_id)
    world.run_until(lambda: world.get_status(child_id).suspect_steps is None)


def test_a_child_is_suspect_if_its_parent_was_deleted_before_the_quarantine(world):
    parent_id = train_parent(world)
    child_id = train_child(world, parent_id, 20)
    delete_job(world, parent_id)
    quarantine_node(world)
    world.queue.run_for(40)
    assert wait_for_suspicion(world, child_id).inherited_suspicion.job_id == parent_id


@pytest.mark.parametrize("is_lifted", [False, True])
def test_a_quarantine_without_a_clean_check_reaches_an_archived_job(world, monkeypatch, is_lifted):
    job_id = train_parent(world)
    archive_jobs(world, monkeypatch)
    quarantine_node(world)
    if is_lifted:
        node_commands.lift_quarantine(world.coordinator, "node0")
    assert world.wait_for_status(job_id, "failed").wrong_step == 14


def test_a_clean_check_outlasts_its_controller(world, monkeypatch):
    monkeypatch.setattr(quarantine, "CLEAN_TIME_INTERVAL_SECONDS", 1.0)
    world.work["node0"] = StepWork(recomputation_count=CLEAN_RECOMPUTATION_COUNT)
    old_id = train_parent(world, wrong_steps=())
    recent_id = train_child(world, old_id, 20)
    world.controllers[-1].kill()
    world.wait_for_status(old_id, "finished")
    quarantine_node(world)
    world.queue.run_for(40)
    assert world.get_status(old_id).recomputation is None
    assert world.get_status(recent_id).recomputation.matched_step == 23


def test_a_report_that_no_controller_has_stored_returns_with_the_node(world):
    job_id = start_job_on_faulty_node(world, wrong_steps=[14])
    world.controllers[-1].kill()
    report = WorkerFailed(job_id=job_id, generation=1, kind="miscomputation", reason="core 3")
    world.agents["node0"].store.disk.miscomputation = report
    assert world.wait_for_status(job_id, "failed").wrong_step == 14
    node_commands.lift_quarantine(world.coordinator, "node0")
    world.restart_node("node0")
    world.queue.run_for(10)
    assert not world.coordinator.queue.registry.quarantines


@pytest.mark.parametrize("is_archived", [False, True])
def test_a_child_is_suspect_however_many_jobs_were_deleted_after_its_parent(
    world, monkeypatch, is_archived
):
    parent_id = train_parent(world)
    child_id = train_child(world, parent_id, 20)
    other_id = train_child(world, parent_id, 10)
    for job_id in (parent_id, other_id):
        delete_job(world, job_id)
    if is_archived:
        archive_jobs(world, monkeypatch)
        world.run_until(lambda: not world.coordinator.deleted)
        world.controllers[-1].kill()
        world.take_over()
    quarantine_node(world)
    world.queue.run_for(40)
    assert wait_for_suspicion(world, child_id).inherited_suspicion.job_id == parent_id


@pytest.mark.parametrize("is_joined_late", [False, True])
def test_a_quarantine_suspects_no_deleted_job_that_the_node_never_computed(world, is_joined_late):
    if not is_joined_late:
        world.add_node(build_node("idle"))
        world.queue.run_for(3)
        set_drained(world.coordinator, ["idle"], True)
    parent_id = train_parent(world, wrong_steps=())
    child_id = train_child(world, parent_id, 20)
    if is_joined_late:
        world.add_node(build_node("idle"))
        world.queue.run_for(3)
    delete_job(world, parent_id)
    world.coordinator.quarantines.quarantine_node("idle", "core 3 is wrong")
    world.queue.run_for(10)
    assert world.get_status(child_id).suspect_steps is None


def test_a_lifted_quarantine_suspects_no_deleted_job_that_was_submitted_after_it(world):
    world.queue.run_for(3)
    quarantine_node(world)
    world.queue.run_for(3)
    node_commands.lift_quarantine(world.coordinator, "node0")
    parent_id = train_parent(world, wrong_steps=())
    child_id = train_child(world, parent_id, 20)
    delete_job(world, parent_id)
    assert world.get_status(child_id).suspect_steps is None


def test_a_job_that_was_verified_before_its_deletion_is_not_suspected_again(world, monkeypatch):
    parent_id = train_parent(world, wrong_steps=())
    child_id = train_child(world, parent_id, 20)
    quarantine_node(world)
    wait_for_suspicion(world, child_id)
    world.run_until(lambda: world.get_status(child_id).suspect_steps is None, 200)
    delete_job(world, parent_id)
    archive_jobs(world, monkeypatch)
    world.controllers[-1].kill()
    world.queue.run_for(30)
    assert world.get_status(child_id).suspect_steps is None


def test_a_child_of_a_backup_fails_at_a_later_verdict(world):
    parent_id = train_parent(world)
    child_id = world.submit_job(
        build_backup_child(list_step_ancestors(world, parent_id, 20)), "child"
    )
    world.run_command(job_commands.pause_job, child_id)
    start_verification(world, parent_id)
    assert "first wrong step is step 14" in world.wait_for_status(child_id, "failed").reason


def test_an_export_does_not_overtake_the_pass_over_the_archive(world, monkeypatch):
    parent_id = train_parent(world)
    child_id = train_child(world, parent_id, 20)
    archive_jobs(world, monkeypatch)
    monkeypatch.setattr(tracker, "ENTRIES_PER_ADVANCE", 0)
    quarantine_node(world)
    machine = load_job(world, child_id)
    world.run_until(lambda: world.coordinator.verdicts.update_with_ancestors(machine))
    assert machine.record.inherited_suspicion.job_id == parent_id
    check_export_refusal(world, child_id)


@pytest.mark.parametrize("is_archived", [False, True])
@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_verdict_that_the_registry_has_no_space_for_applies(
    world, monkeypatch, is_deleted, is_archived
):
    monkeypatch.setattr(registry, "MAX_VERDICT_COUNT", 0)
    parent_id = train_parent(world)
    child_id = train_child(world, parent_id, 20)
    job = build_backup_child(list_step_ancestors(world, parent_id, 20))
    start_verification(world, parent_id)
    world.wait_for_status(child_id, "failed")
    if is_deleted:
        delete_job(world, parent_id)
    if is_archived:
        archive_jobs(world, monkeypatch)
        world.run_until(lambda: not world.coordinator.deleted)
    world.controllers[-1].kill()
    world.take_over()
    world.queue.run_for(30)
    assert not world.coordinator.queue.registry.verdicts
    with pytest.raises(InputError, match="first wrong step is step 14"):
        world.submit_job(job, "child")


def test_a_wrong_step_is_refused_after_many_newer_verdicts(world):
    parent_id = train_parent(world)
    job = build_backup_child(list_step_ancestors(world, parent_id, 20))
    start_verification(world, parent_id)
    world.wait_for_status(parent_id, "failed")
    delete_job(world, parent_id)
    queue = world.coordinator.queue
    verdict = registry.Verdict(world.queue.now, 1)
    newer = {f"job-{index}": verdict for index in range(registry.MAX_VERDICT_COUNT)}
    queue.update_registry(verdicts=registry.limit_verdicts(queue.registry.verdicts | newer))
    world.queue.run_for(2)
    world.controllers[-1].kill()
    world.take_over()
    world.queue.run_for(2)
    with pytest.raises(InputError, match="first wrong step is step 14"):
        world.submit_job(job, "child")
