"""Verdicts and quarantines reach every job that they concern, however it is stored or related."""

import pytest
from msgspec.structs import replace

from soapstone.controller import commands, quarantine, verdicts
from soapstone.controller.archive import archiver
from soapstone.controller.check_ledger import CLEAN_RECOMPUTATION_COUNT
from soapstone.controller.job import ancestry
from soapstone.controller.queue.reservations import set_drained
from soapstone.controller.recomputation_commands import rebuild_job, verify_job
from soapstone.controller.restore import deletions
from soapstone.outputs.follow import check_finished
from soapstone.protocol import registry
from soapstone.protocol.api import PinRequest, VerifyRequest
from soapstone.protocol.messages import StepWork, WorkerFailed
from soapstone.protocol.record import Origin
from soapstone.spec.errors import InputError, SoapstoneError
from soapstone.spec.job import InitialState, InputFile
from tests.simulation.disk import Disk
from tests.simulation.test_late_nodes import kill_nodes, restart_nodes
from tests.simulation.test_restore import finish_job, restore_metadata
from tests.simulation.test_suspect_steps import quarantine_node, start_job
from tests.simulation.training import build_job
from tests.simulation.world import World, build_node


@pytest.fixture
def world():
    return World(seed=1, node_count=3, stores_registry=True)


def build_child(step, **overrides):
    return build_job(step + 3, start_step=step, start_position=4 * step, **overrides)


def train_parent(world, wrong_steps=(14,)):
    job_id = start_job(world, min_step=30, wrong_steps=wrong_steps)
    finish_job(world, job_id)
    world.miscompute = lambda name, step: 0
    return job_id


def train_child(world, parent_id, step):
    load_job(world, parent_id)
    job_id = world.submit_job(build_child(step), f"child-{step}", Origin(parent_id, step))
    world.checker.miscomputed_job_ids.add(job_id)
    finish_job(world, job_id)
    return job_id


def load_job(world, job_id):
    world.run_until(lambda: world.coordinator.archive.load_job(job_id))
    return world.coordinator.jobs[job_id]


def start_verification(world, job_id):
    machine = load_job(world, job_id)
    world.run_until(lambda: machine.replicas.is_verified)
    verify_job(machine, VerifyRequest())


def delete_job(world, job_id):
    commands.delete_job(world.coordinator, job_id).flush()
    world.queue.run_for(3)


def archive_jobs(world, monkeypatch):
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", 0)
    world.run_until(lambda: not world.coordinator.jobs)


def check_export_refusal(world, job_id):
    machine = load_job(world, job_id)
    with pytest.raises(InputError, match="needs an explicit --step"):
        commands.pin_step(machine, "export", PinRequest())


def build_backup_child(ancestors):
    files = (InputFile("/elsewhere/model.safetensors", 1, "0"),)
    state = InitialState(files, files, files, "0", 0, ancestors)
    return replace(build_child(ancestors[-1].step), initial_state=state)


def list_step_ancestors(world, job_id, step):
    machine = load_job(world, job_id)
    return ancestry.extend_ancestors(machine.record, machine.job, step)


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
    check_transaction, child_states = world.store.on_change, []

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
    parent = world.coordinator.jobs[parent_id]
    ancestors = ancestry.extend_ancestors(parent.record, parent.job, 20)
    start_verification(world, parent_id)
    world.wait_for_status(parent_id, "failed")
    job, origin = build_child(20), Origin(parent_id, 20)
    if source != "job id":
        delete_job(world, parent_id)
        files = (InputFile(f"/backups/{parent_id}/step-20/model.safetensors", 1, "0"),)
        state = InitialState(files, files, files, "0", 0, ancestors if source == "backup" else ())
        job, origin = replace(job, initial_state=state), None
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
    good_id, wrong_id = world.submit_job(good, "good"), world.submit_job(wrong, "wrong")
    for job_id in (good_id, wrong_id):
        finish_job(world, job_id)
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
    parent_id = start_job(world)
    commands.cancel_job(world.coordinator.jobs[parent_id])
    step = world.wait_for_status(parent_id, "cancelled").step
    job = build_fine_tuning(world, parent_id, step)
    quarantine_node(world)
    child_id = world.submit_job(job, "child")
    assert wait_for_suspicion(world, child_id).inherited_suspicion.job_id == parent_id


def test_a_child_is_suspect_until_its_cancelled_parent_is_verified(world):
    parent_id = start_job(world)
    world.run_command(commands.cancel_job, parent_id)
    world.queue.run_for(5)
    child_id = train_child(world, parent_id, 20)
    quarantine_node(world)
    world.queue.run_for(40)
    status = world.get_status(child_id)
    assert (status.suspect_steps, status.is_awaiting_verification) == ((1, 20), False)
    with pytest.raises(SoapstoneError, match=f"soapstone verify {parent_id} --from-step 1"):
        check_finished(status)
    with pytest.raises(InputError, match="needs an explicit --step"):
        world.run_command(commands.pin_step, child_id, "export", PinRequest())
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
        quarantine.lift_quarantine(world.coordinator, "node0")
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


@pytest.mark.parametrize("backup_step", [None, 5])
def test_any_node_may_have_computed_adopted_steps(world, backup_step):
    world.queue.run_for(5)
    backup = dict(world.store.entries)
    world.agents["node0"].kill()
    job_id = start_job(world, min_step=5, wrong_steps=[24])
    if backup_step is not None:
        backup = dict(world.store.entries)
    world.restart_node("node0")
    world.run_command(commands.pause_job, job_id)
    world.queue.run_for(5)
    world.run_command(commands.resume_job, job_id)
    finish_job(world, job_id)
    world.miscompute = lambda name, step: 0
    restore_metadata(world, backup, is_detected=True)
    finish_job(world, job_id)
    quarantine_node(world)
    assert world.wait_for_status(job_id, "failed").wrong_step <= 24


def test_a_report_that_no_controller_has_stored_returns_with_the_node(world):
    job_id = start_job(world, wrong_steps=[14])
    world.controllers[-1].kill()
    report = WorkerFailed(job_id=job_id, generation=1, kind="miscomputation", reason="core 3")
    world.agents["node0"].store.disk.miscomputation = report
    assert world.wait_for_status(job_id, "failed").wrong_step == 14
    quarantine.lift_quarantine(world.coordinator, "node0")
    world.restart_node("node0")
    world.queue.run_for(10)
    assert not world.coordinator.queue.registry.quarantines


@pytest.mark.parametrize("is_archived", [False, True])
def test_a_child_is_suspect_however_many_jobs_were_deleted_after_its_parent(
    world, monkeypatch, is_archived
):
    monkeypatch.setattr(deletions, "MAX_DELETION_COUNT", 1)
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
    quarantine.quarantine_node(world.coordinator, "idle", "core 3 is wrong")
    world.queue.run_for(10)
    assert world.get_status(child_id).suspect_steps is None


def test_a_lifted_quarantine_suspects_no_deleted_job_that_was_submitted_after_it(world):
    world.queue.run_for(3)
    quarantine_node(world)
    world.queue.run_for(3)
    quarantine.lift_quarantine(world.coordinator, "node0")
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
    world.run_command(commands.pause_job, child_id)
    start_verification(world, parent_id)
    assert "first wrong step is step 14" in world.wait_for_status(child_id, "failed").reason


def test_a_grandchild_knows_its_ancestors_after_a_loss_of_the_metadata(world):
    root_id = train_parent(world)
    child_id = train_child(world, root_id, 20)
    grandchild_id = train_child(world, child_id, 23)
    delete_job(world, child_id)
    restore_metadata(world, {}, is_detected=True)
    world.wait_for_status(root_id)
    start_verification(world, root_id)
    world.wait_for_status(grandchild_id, "failed")
    check_export_refusal(world, grandchild_id)


def test_an_export_does_not_overtake_the_pass_over_the_archive(world, monkeypatch):
    parent_id = train_parent(world)
    child_id = train_child(world, parent_id, 20)
    archive_jobs(world, monkeypatch)
    monkeypatch.setattr(verdicts, "ENTRIES_PER_ADVANCE", 0)
    quarantine_node(world)
    machine = load_job(world, child_id)
    world.run_until(lambda: world.coordinator.verdicts.update_with_ancestors(machine))
    assert machine.record.inherited_suspicion.job_id == parent_id
    check_export_refusal(world, child_id)


@pytest.mark.parametrize("max_deletion_count", [1, 256], ids=["log", "registry"])
@pytest.mark.parametrize("is_lost", [False, True], ids=["snapshot", "lost"])
@pytest.mark.parametrize("max_verdict_count", [0, 2000])
def test_the_verdict_on_a_deleted_job_survives_a_restore(
    world, monkeypatch, max_verdict_count, is_lost, max_deletion_count
):
    monkeypatch.setattr(registry, "MAX_VERDICT_COUNT", max_verdict_count)
    monkeypatch.setattr(deletions, "MAX_DELETION_COUNT", max_deletion_count)
    parent_id = train_parent(world)
    other_id = train_child(world, parent_id, 10)
    job = build_backup_child(list_step_ancestors(world, parent_id, 20))
    backup = {} if is_lost else dict(world.store.entries)
    start_verification(world, parent_id)
    world.wait_for_status(parent_id, "failed")
    for job_id in (parent_id, other_id):
        delete_job(world, job_id)
    restore_metadata(world, backup, is_detected=True)
    world.run_until(lambda: world.coordinator.restoration.is_complete)
    with pytest.raises(InputError, match="first wrong step is step 14"):
        world.submit_job(job, "child")


@pytest.mark.parametrize("is_quarantined_before", [False, True])
def test_a_restore_of_an_early_snapshot_hides_no_suspect_step_of_a_deleted_job(
    world, is_quarantined_before
):
    world.queue.run_for(3)
    set_drained(world.coordinator, ["node0"], True)
    parent_id = start_job(world, min_step=5)
    backup = dict(world.store.entries)
    set_drained(world.coordinator, ["node0"], False)
    world.run_command(commands.pause_job, parent_id)
    world.queue.run_for(5)
    world.run_command(commands.resume_job, parent_id)
    world.wait_for_status(parent_id, min_step=22)
    world.run_command(commands.cancel_job, parent_id)
    world.queue.run_for(5)
    child_id = train_child(world, parent_id, 20)
    if is_quarantined_before:
        quarantine_node(world)
    delete_job(world, parent_id)
    restore_metadata(world, backup, is_detected=True)
    finish_job(world, child_id)
    quarantine_node(world)
    world.queue.run_for(40)
    assert wait_for_suspicion(world, child_id).inherited_suspicion.job_id == parent_id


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


def test_a_wrong_step_of_a_job_that_the_second_release_deleted_is_refused(world, monkeypatch):
    parent_id = train_parent(world)
    job = build_backup_child(list_step_ancestors(world, parent_id, 20))
    build_tombstone = archiver.build_tombstone
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", 0)
    with monkeypatch.context() as patch:
        patch.setattr(registry, "MAX_VERDICT_COUNT", 0)
        patch.setattr(
            archiver,
            "build_tombstone",
            lambda record: replace(build_tombstone(record), ancestors=None, wrong_step=None),
        )
        start_verification(world, parent_id)
        world.wait_for_status(parent_id, "failed")
        load_job(world, parent_id)
        delete_job(world, parent_id)
        world.run_until(lambda: not world.coordinator.deleted)
        world.queue.run_for(2)
        world.controllers[-1].kill()
    world.take_over()
    world.queue.run_for(30)
    with pytest.raises(InputError, match="first wrong step is step 14"):
        world.submit_job(job, "child")
    assert not world.coordinator.archive.index.entries[parent_id].is_of_version_2


@pytest.mark.parametrize("is_archived", [False, True])
def test_a_restore_without_the_holders_of_a_job_keeps_its_verdict(world, monkeypatch, is_archived):
    parent_id = train_parent(world)
    job = build_backup_child(list_step_ancestors(world, parent_id, 20))
    if is_archived:
        archive_jobs(world, monkeypatch)
        world.queue.run_for(1)
    backup = dict(world.store.entries)
    start_verification(world, parent_id)
    world.wait_for_status(parent_id, "failed")
    restore_without_holders(world, backup)
    assert world.wait_for_status(parent_id, "failed").wrong_step == 14
    check_export_refusal(world, parent_id)
    with pytest.raises(InputError, match="first wrong step is step 14"):
        world.submit_job(job, "child")


@pytest.mark.parametrize("is_archived", [False, True])
@pytest.mark.parametrize("is_detected", [False, True])
@pytest.mark.parametrize("is_suspect_in_snapshot", [False, True])
def test_a_restore_does_not_suspect_a_verified_and_deleted_job_again(
    world, monkeypatch, is_suspect_in_snapshot, is_detected, is_archived
):
    parent_id = train_parent(world, wrong_steps=())
    child_id = train_child(world, parent_id, 20)
    if is_archived:
        archive_jobs(world, monkeypatch)
    backup = dict(world.store.entries)
    quarantine_node(world)
    wait_for_suspicion(world, child_id)
    world.queue.run_for(1)
    if is_suspect_in_snapshot:
        backup = dict(world.store.entries)
    world.run_until(lambda: world.get_status(child_id).suspect_steps is None, 200)
    load_job(world, parent_id)
    delete_job(world, parent_id)
    restore_metadata(world, backup, is_detected)
    world.queue.run_for(60)
    assert world.get_status(child_id).suspect_steps is None


def restore_without_holders(world, backup):
    """Only a new node, which has the registry, joins. The others are drained."""
    world.queue.run_for(3)
    holders = list(world.agents)
    kill_nodes(world, holders)
    world.add_node(build_node("other"))
    world.queue.run_for(3)
    kill_nodes(world, ["other"])
    disk = Disk("other-disk")
    disk.registry = world.agents["other"].store.disk.registry
    restore_metadata(world, backup, is_detected=True)
    world.restart_node("other", disk)
    set_drained(world.coordinator, holders, True)
    world.run_until(lambda: world.coordinator.restoration.is_complete)


def test_a_new_job_with_the_id_of_a_lost_one_keeps_its_verdict(world):
    world.queue.run_for(3)
    backup = dict(world.store.entries)
    parent_id = train_parent(world)
    job = build_backup_child(list_step_ancestors(world, parent_id, 20))
    start_verification(world, parent_id)
    world.wait_for_status(parent_id, "failed")
    restore_without_holders(world, backup)
    world.checker.check_status = lambda status: None
    assert world.submit_job(build_job(30)) == parent_id
    world.coordinator.restoration.accept_step(parent_id)
    world.queue.run_for(10)
    assert world.get_status(parent_id).wrong_step is None
    with pytest.raises(InputError, match="first wrong step is step 14"):
        world.submit_job(job, "child")


@pytest.mark.parametrize("has_holders", [False, True])
def test_only_steps_that_a_restore_has_lost_stay_suspect(world, has_holders):
    parent_id = start_job(world, min_step=5)
    world.run_command(commands.pause_job, parent_id)
    world.queue.run_for(3)
    backup = dict(world.store.entries)
    world.run_command(commands.resume_job, parent_id)
    world.wait_for_status(parent_id, min_step=22)
    world.run_command(commands.cancel_job, parent_id)
    ancestors = list_step_ancestors(world, parent_id, 20)
    quarantine_node(world)
    if has_holders:
        world.queue.run_for(3)
        restore_metadata(world, backup, is_detected=True)
    else:
        restore_without_holders(world, backup)
        world.checker.check_status = lambda status: None
        world.coordinator.restoration.accept_step(parent_id)
    step = wait_for_suspicion(world, parent_id).step
    world.coordinator.jobs[parent_id].writer.update(suspect_steps=None)  # As `verify` does.
    world.queue.run_for(3)
    verdicts = world.coordinator.verdicts.by_job_id
    suspicion = ancestry.find_inherited_suspicion(ancestors, verdicts, None)
    assert (suspicion and suspicion.steps) == (None if has_holders else (step + 1, 20))


def test_suspect_steps_return_with_their_holders(world):
    parent_id = start_job(world, min_step=5)
    world.run_command(commands.pause_job, parent_id)
    world.queue.run_for(3)
    backup, holders = dict(world.store.entries), list(world.agents)
    world.run_command(commands.resume_job, parent_id)
    world.wait_for_status(parent_id, min_step=22)
    world.run_command(commands.cancel_job, parent_id)
    quarantine_node(world)
    restore_without_holders(world, backup)
    world.checker.check_status = lambda status: None
    world.coordinator.restoration.accept_step(parent_id)
    wait_for_suspicion(world, parent_id)
    world.coordinator.jobs[parent_id].writer.update(suspect_steps=None)  # As `verify` does.
    world.queue.run_for(3)
    restart_nodes(world, holders)
    assert world.wait_for_status(parent_id, min_step=22).suspect_steps[1] == 22
    check_export_refusal(world, parent_id)


def pause_and_snapshot(world, job_id):
    world.run_command(commands.pause_job, job_id)
    world.queue.run_for(3)
    backup = dict(world.store.entries)
    world.run_command(commands.resume_job, job_id)
    return backup


def accept_restored_step(world, job_id):
    world.checker.check_status = lambda status: None
    world.coordinator.restoration.accept_step(job_id)
    world.run_until(lambda: load_job(world, job_id).replicas.is_verified)
    world.queue.run_for(1)


def clear_suspect_steps(world, job_id):
    """Change the record as a successful `verify` does."""
    world.coordinator.jobs[job_id].writer.update(suspect_steps=None)
    world.queue.run_for(3)


@pytest.mark.parametrize("is_lifted", [False, True])
def test_steps_of_a_holder_that_missed_the_quarantine_are_suspect(world, is_lifted):
    job_id = start_job(world, min_step=5, wrong_steps=[14])
    backup = pause_and_snapshot(world, job_id)
    world.wait_for_status(job_id, min_step=22)
    world.run_command(commands.cancel_job, job_id)
    world.queue.run_for(3)
    kill_nodes(world, ["node1"])
    quarantine_node(world)
    restore_without_holders(world, backup)
    accept_restored_step(world, job_id)
    world.run_command(commands.cancel_job, job_id)
    clear_suspect_steps(world, job_id)
    if is_lifted:
        quarantine.lift_quarantine(world.coordinator, "node0")
    restart_nodes(world, ["node1"])
    world.queue.run_for(10)
    assert world.wait_for_status(job_id, min_step=22).suspect_steps == (1, 22)
    check_export_refusal(world, job_id)


@pytest.mark.parametrize("verdict", ["wrong", "suspect", "lifted", None])
def test_a_new_job_adopts_the_steps_of_a_lost_one_with_their_verdict(world, verdict):
    world.queue.run_for(3)
    backup = dict(world.store.entries)
    job_id = train_parent(world)
    world.queue.run_for(3)
    kill_nodes(world, ["node1"])
    if verdict == "wrong":
        start_verification(world, job_id)
        world.wait_for_status(job_id, "failed")
    elif verdict is not None:
        quarantine_node(world)
    if verdict == "lifted":
        quarantine.lift_quarantine(world.coordinator, "node0")
    restore_without_holders(world, backup)
    world.checker.records.clear()
    world.checker.check_status = lambda status: None
    assert world.submit_job(build_job(30)) == job_id
    accept_restored_step(world, job_id)
    restart_nodes(world, ["node1"])
    world.queue.run_for(10)
    status = world.wait_for_status(job_id, min_step=30)
    if verdict is None:
        assert (status.state, status.wrong_step, status.suspect_steps) == ("finished", None, None)
    else:  # Suspect steps are verified automatically.
        assert world.wait_for_status(job_id, "failed").wrong_step == 14
        check_export_refusal(world, job_id)


def verify_returned_steps(world):
    """Return the id of a job whose lost steps have returned, and its ancestors before the loss."""
    job_id = start_job(world, min_step=5)
    backup, holders = pause_and_snapshot(world, job_id), list(world.agents)
    world.wait_for_status(job_id, min_step=22)
    world.run_command(commands.cancel_job, job_id)
    ancestors = list_step_ancestors(world, job_id, 22)
    quarantine_node(world)
    restore_without_holders(world, backup)
    accept_restored_step(world, job_id)
    world.run_command(commands.cancel_job, job_id)
    restart_nodes(world, holders)
    set_drained(world.coordinator, holders, False)
    world.wait_for_status(job_id, min_step=22)
    start_verification(world, job_id)
    world.run_until(lambda: world.get_status(job_id).suspect_steps is None, 300)
    return job_id, ancestors


def test_a_resume_from_a_returned_and_verified_step_is_not_suspect(world):
    parent_id, _ = verify_returned_steps(world)
    child_id = train_child(world, parent_id, 22)
    grandchild_id = train_child(world, child_id, 25)
    assert world.get_status(child_id).suspect_steps is None
    assert world.get_status(grandchild_id).suspect_steps is None


def test_a_backup_of_a_returned_and_verified_step_is_not_suspect(world):
    job_id, ancestors = verify_returned_steps(world)
    world.run_command(commands.resume_job, job_id)
    for _ in range(2):
        verdicts = world.coordinator.verdicts.by_job_id
        assert ancestry.find_inherited_suspicion(ancestors, verdicts, None) is None
        finish_job(world, job_id)
        world.controllers[-1].kill()
        world.queue.run_for(10)


@pytest.mark.parametrize("outcome", ["verified", "wrong", "lost again"])
def test_the_verdict_on_returned_steps_applies_to_an_earlier_descendant(world, outcome):
    job_id = start_job(world, min_step=5, wrong_steps=[14] if outcome == "wrong" else [])
    backup, holders = pause_and_snapshot(world, job_id), list(world.agents)
    world.wait_for_status(job_id, min_step=22)
    world.run_command(commands.cancel_job, job_id)
    child_id = train_child(world, job_id, 20)
    ancestors = list_step_ancestors(world, job_id, 20)
    quarantine_node(world)
    restore_without_holders(world, backup)
    accept_restored_step(world, job_id)
    world.run_command(commands.cancel_job, job_id)
    restart_nodes(world, holders)
    set_drained(world.coordinator, holders, False)
    world.queue.run_for(20)
    assert world.get_status(child_id).suspect_steps is not None
    if outcome == "lost again":
        world.agents.pop("other").kill()
        restore_without_holders(world, backup)
        accept_restored_step(world, job_id)
        clear_suspect_steps(world, job_id)
        verdicts = world.coordinator.verdicts.by_job_id
        assert ancestry.find_inherited_suspicion(ancestors, verdicts, None).steps == (6, 20)
        return
    start_verification(world, job_id)
    world.run_until(lambda: world.get_status(child_id).suspect_steps is None, 300)
    assert world.get_status(child_id).state == ("failed" if outcome == "wrong" else "finished")


def test_a_resume_before_a_restore_stays_suspect_for_the_lost_steps(world):
    parent_id = start_job(world, min_step=5)
    backup = pause_and_snapshot(world, parent_id)
    world.wait_for_status(parent_id, min_step=22)
    world.run_command(commands.cancel_job, parent_id)
    ancestors = list_step_ancestors(world, train_child(world, parent_id, 22), 25)
    quarantine_node(world)
    restore_without_holders(world, backup)
    accept_restored_step(world, parent_id)
    clear_suspect_steps(world, parent_id)
    verdicts = world.coordinator.verdicts.by_job_id
    assert ancestry.find_inherited_suspicion(ancestors, verdicts, None).job_id == parent_id


def test_only_a_backup_of_the_lost_steps_is_suspect_after_they_are_trained_again(world):
    job_id = start_job(world, min_step=5)
    backup = pause_and_snapshot(world, job_id)
    world.wait_for_status(job_id, min_step=22)
    world.run_command(commands.cancel_job, job_id)
    lost_ancestors = list_step_ancestors(world, job_id, 20)
    quarantine_node(world)
    restore_without_holders(world, backup)
    accept_restored_step(world, job_id)
    world.checker.records.clear()
    world.add_node(build_node("second"))
    world.queue.run_for(3)
    rebuild_job(world.coordinator.jobs[job_id])
    world.run_command(commands.resume_job, job_id)
    world.wait_for_status(job_id, "finished")
    verdicts = world.coordinator.verdicts.by_job_id
    assert ancestry.find_inherited_suspicion(lost_ancestors, verdicts, None) is not None
    ancestors = list_step_ancestors(world, job_id, 20)
    assert ancestry.find_inherited_suspicion(ancestors, verdicts, None) is None


@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_quarantine_that_lists_a_job_covers_the_steps_that_return(world, is_deleted):
    job_id = start_job(world, min_step=5, wrong_steps=[14])
    backup = pause_and_snapshot(world, job_id)
    world.wait_for_status(job_id, min_step=16)
    kill_nodes(world, ["node0"])
    finish_job(world, job_id)
    ancestors = list_step_ancestors(world, job_id, 30)
    if is_deleted:
        delete_job(world, job_id)
    kill_nodes(world, holders := ["node1", "node2"])
    restore_metadata(world, backup, is_detected=True)
    world.restart_node("node0", is_wiped=True)
    set_drained(world.coordinator, holders, True)
    world.run_until(lambda: world.coordinator.restoration.is_complete)
    quarantine_node(world)
    assert world.coordinator.queue.registry.quarantines["node0"].suspect_steps[0].last_step < 14
    restart_nodes(world, holders)
    set_drained(world.coordinator, holders, False)
    if is_deleted:
        world.run_until(lambda: job_id in world.coordinator.deleted)
        verdicts = world.coordinator.verdicts.by_job_id
        assert ancestry.find_inherited_suspicion(ancestors, verdicts, None).steps == (1, 30)
    else:
        assert world.wait_for_status(job_id, "failed").wrong_step == 14


@pytest.mark.parametrize("is_first", [False, True])
def test_a_forgotten_node_with_an_empty_disk_may_have_computed(world, is_first):
    job_id = train_parent(world)
    kill_nodes(world, list(world.agents))
    restore_metadata(world, {}, is_detected=True)
    for name in sorted(world.agents, reverse=not is_first):
        world.restart_node(name, is_wiped=name == "node0")
        world.queue.run_for(5)
    quarantine_node(world)
    assert world.wait_for_status(job_id, "failed").wrong_step == 14
