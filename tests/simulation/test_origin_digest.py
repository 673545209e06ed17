"""A resumed job loads only the weights that it was submitted with."""

import pytest
from msgspec.structs import replace

from soapstone.controller import commands
from soapstone.controller.queue.reservations import set_drained
from soapstone.controller.recomputation_commands import verify_job
from soapstone.protocol.api import VerifyRequest
from soapstone.protocol.record import Origin
from soapstone.spec.errors import InputError
from tests.simulation.test_descendants import build_child, load_job, train_parent
from tests.simulation.test_late_nodes import kill_nodes, restart_nodes
from tests.simulation.test_lost_history import HOLDERS
from tests.simulation.test_repeated_restores import (
    NEW_HOLDERS,
    build_world,
    pause_at_step,
    read_digests,
    rebuild_on_new_holders,
)
from tests.simulation.test_restore import finish_job
from tests.simulation.test_suspect_steps import start_job
from tests.simulation.test_unacknowledged_commands import request_state, resume_job


def restore_child(is_diverged, has_steps, digest_location, is_repeated=False):
    """Return a world and a job whose origin was trained again after a restore."""
    world = build_world()
    parent_id = start_job(world, min_step=5, wrong_steps=[14 if is_diverged else None])
    world.checker.branched_job_ids.add(parent_id)
    snapshot = pause_at_step(world, parent_id, 5, "common")
    resume_job(world, parent_id)
    finish_job(world, parent_id)
    digest = read_digests(world, parent_id)[30] if digest_location == "specification" else None
    job_id = world.submit_job(build_child(30, origin_digest=digest), "child", Origin(parent_id, 30))
    world.checker.miscomputed_job_ids.add(job_id)
    if digest_location != "record":
        world.coordinator.jobs[job_id].writer.update(origin_digest=None)
    if digest_location in ("specification", None):  # The upgrade follows the restore.
        world.coordinator.jobs[job_id].startup.record_origin_digest = lambda: None
    if is_repeated:  # The manifests of a running job stay at its start_step.
        world.wait_for_status(job_id, min_step=32)
        kill_nodes(world, HOLDERS)
    elif has_steps:
        finish_job(world, job_id)
    else:
        request_state(world, job_id, commands.pause_job)
    world.miscompute = lambda name, step: 0
    rebuild_on_new_holders(world, parent_id, snapshot)
    world.wait_for_status(parent_id, "finished")
    if is_repeated:
        set_drained(world.coordinator, NEW_HOLDERS, True)
        world.submit_job(build_child(30), "child", Origin(parent_id, 30))
        world.queue.run_for(3)
    restart_nodes(world, HOLDERS)
    set_drained(world.coordinator, HOLDERS, False)
    world.queue.run_for(30)
    assert load_job(world, job_id).record.step == (33 if has_steps else 30)
    return world, job_id


@pytest.mark.parametrize("digest_location", ["record", "specification", "parent"])
@pytest.mark.parametrize("is_diverged", [False, True])
def test_a_job_starts_only_from_the_submitted_weights(is_diverged, digest_location):
    world, job_id = restore_child(is_diverged, False, digest_location)
    resume_job(world, job_id)
    world.queue.run_for(30)
    status = world.get_status(job_id)
    assert (status.state, status.step) == (("failed", 30) if is_diverged else ("finished", 33))
    assert ("has other weights" in (status.reason or "")) == is_diverged


@pytest.mark.parametrize("digest_location", ["record", "specification", "parent"])
def test_verify_is_refused_if_the_origin_has_other_weights(digest_location):
    world, job_id = restore_child(True, True, digest_location)
    with pytest.raises(InputError, match=r"step 30 of job \S+ has other weights"):
        world.run_command(verify_job, job_id, VerifyRequest())


@pytest.mark.parametrize("digest_location", ["record", "specification", "parent", None])
def test_verify_loads_an_origin_that_was_trained_again_with_the_same_digest(digest_location):
    world, job_id = restore_child(False, True, digest_location)
    world.run_command(verify_job, job_id, VerifyRequest())
    world.queue.run_for(30)
    record = load_job(world, job_id).record
    assert (record.recomputation.matched_step, record.wrong_step) == (33, None)


def test_a_submission_may_copy_the_origin_digest_of_its_parent_but_name_no_other():
    world = build_world()
    first_id = train_parent(world, wrong_steps=())
    job = build_child(20, origin_digest=read_digests(world, first_id)[20])
    second_id = world.submit_job(job, "second", Origin(first_id, 20))
    finish_job(world, second_id)
    job, origin = build_child(23, origin_digest=job.origin_digest), Origin(second_id, 23)
    with pytest.raises(InputError, match="has other weights"):
        world.submit_job(replace(job, origin_digest="other"), "third", origin)
    assert world.wait_for_status(world.submit_job(job, "third", origin), "finished").step == 26


@pytest.mark.parametrize("is_diverged", [False, True])
def test_a_repeated_submission_adopts_the_origin_digest_with_the_lost_steps(is_diverged):
    world, job_id = restore_child(is_diverged, True, "record", is_repeated=True)
    if is_diverged:
        with pytest.raises(InputError, match="has other weights"):
            world.run_command(verify_job, job_id, VerifyRequest())
    else:
        world.run_command(verify_job, job_id, VerifyRequest())
        world.queue.run_for(30)
        assert load_job(world, job_id).record.recomputation.matched_step == 33


def test_a_job_of_the_second_release_may_have_the_origin_digest_of_another_job(monkeypatch):
    world = build_world()
    parent_id = train_parent(world, wrong_steps=())
    with monkeypatch.context() as patch:  # That release neither checked nor recorded the digest.
        patch.setattr(commands.ancestry, "get_origin_digest", lambda *_: None)
        job = build_child(20, origin_digest="other")
        job_id = world.submit_job(job, "child", Origin(parent_id, 20))
    world.coordinator.jobs[job_id].writer.update(origin_digest=None)
    finish_job(world, job_id)
    world.run_command(verify_job, job_id, VerifyRequest())
    world.queue.run_for(30)
    assert load_job(world, job_id).record.recomputation.matched_step == 23
