"""`rebuild` and `verify` in the fault simulator."""

import pytest

from soapstone.controller.commands import job_commands
from soapstone.controller.commands.recomputation_commands import (
    cancel_verification,
    rebuild_job,
    verify_job,
)
from soapstone.protocol.api import PinRequest, VerifyRequest
from soapstone.protocol.record import Origin
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint, Resources
from tests.support.simulation.jobs import finish_job, hold_job, start_job
from tests.support.simulation.recomputation import (
    replace_nodes,
    run_verification,
    start_child,
    start_rebuild,
    wait_for_recomputed_step,
    wait_for_result,
)
from tests.support.simulation.schedules import Schedule
from tests.support.simulation.shared_cluster import submit_job
from tests.support.simulation.stored_steps import list_stored_steps
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World


@pytest.fixture(params=[1, 4], ids=["full-state", "redo-log"])
def world(request):
    return World(seed=1, node_count=2, snapshot_interval=request.param)


def wait_for_load(world, job_id):
    """Return the first reason that names a load. Polling would miss one that lasts under 0.1 s."""
    reasons = []

    def handle_change(puts):
        world.checker.check_transaction(puts)
        if "loading" in (reason := world.checker.records[job_id].reason or ""):
            reasons.append(reason)

    world.store.on_change = handle_change
    world.run_until(lambda: reasons)
    return reasons[0]


def kill_node(world, job_id):
    world.restart_node("node3")


def kill_controller(world, job_id):
    world.controllers[-1].kill()


def cancel_and_resume(world, job_id):
    world.run_command(job_commands.cancel_job, job_id)
    world.queue.run_for(1)
    world.run_command(job_commands.resume_job, job_id)


@pytest.mark.parametrize("interrupt", [kill_node, kill_controller, cancel_and_resume])
def test_a_rebuild_keeps_its_progress(world, interrupt):
    job_id, step = start_rebuild(world)
    interrupt(world, job_id)
    assert wait_for_load(world, job_id) in ("loading step 20", "loading step 21")
    wait_for_recomputed_step(world, job_id, 60)
    assert world.get_status(job_id).step == step
    assert len([s for s in list_stored_steps(world, job_id) if s < 100]) <= 6
    finish_job(world, job_id)
    assert world.checker.records[job_id].pins == ()


def test_a_rebuild_yields_nodes_under_fair_share(world):
    job_id, _ = start_rebuild(world, 1)
    world.wait_for_status(submit_job(world, "bob", last_step=3), "finished", seconds=20)
    assert world.checker.records[job_id].is_recomputing
    finish_job(world, job_id)


def test_a_rebuild_ends_when_intact_copies_return(world):
    job_id, step = start_rebuild(world)
    world.restart_node("node0")
    world.wait_for_status(job_id, min_step=step + 1, seconds=6)
    finish_job(world, job_id)


def test_a_cancelled_rebuild_ends_when_intact_copies_return(world):
    job_id, _ = start_rebuild(world)
    world.run_command(job_commands.cancel_job, job_id)
    world.restart_node("node0")
    assert wait_for_result(world, job_id).state == "cancelled"
    world.run_command(job_commands.resume_job, job_id)
    finish_job(world, job_id)


def test_a_rebuild_restores_the_kept_steps_that_it_passes(world):
    job_id = start_job(world, checkpoint=Checkpoint(keep_every=10))
    finish_job(world, job_id)
    replace_nodes(world, job_id)
    world.run_command(rebuild_job, job_id)
    assert wait_for_result(world, job_id).state == "finished"
    keys = [stored.checkpoint.key for stored in world.checker.records[job_id].list_checkpoints()]
    counts = {key.step: world.checker.count_copies(job_id, key) for key in keys}
    assert counts == {10: 2, 20: 2, 30: 2}
    assert all(key.generation > 1 for key in keys)


def test_a_rebuild_without_its_origin_is_refused_and_loses_nothing(world):
    parent_id, job_id = start_child(world)
    job_commands.delete_job(world.coordinator, parent_id).flush()
    replace_nodes(world, job_id)
    with pytest.raises(InputError, match=f"step 10 of job {parent_id} is no longer stored. Noth"):
        world.run_command(rebuild_job, job_id)
    assert world.get_status(job_id).state == "paused"
    world.restart_node("node1")
    finish_job(world, job_id)


def test_verify_starts_from_the_origin_or_else_from_the_oldest_kept_step(world):
    parent_id, job_id = start_child(world)
    finish_job(world, job_id)
    assert run_verification(world, job_id).recomputation.first_step == 11
    world.queue.run_for(2)
    job_commands.delete_job(world.coordinator, parent_id).flush()
    result = run_verification(world, job_id).recomputation
    assert (result.first_step, result.matched_step, result.error) == (21, 40, None)
    with pytest.raises(InputError, match=r"step 15 .* cannot be recomputed.*kept steps: \[20\]"):
        run_verification(world, job_id, 15)


def test_verify_uses_other_nodes_and_leaves_a_finished_job_as_it_was():
    world = World(seed=1, node_count=4)
    job_id = start_job(world, resources=Resources(max_nodes=2), checkpoint=Checkpoint(10))
    finish_job(world, job_id)
    before = world.checker.records[job_id]
    world.run_command(verify_job, job_id, VerifyRequest(15, 25))
    wait_for_recomputed_step(world, job_id, 12)
    status = world.get_status(job_id)
    assert (status.state, status.step, status.nodes) == ("finished", 30, ("node2", "node3"))
    status = wait_for_result(world, job_id)
    result = status.recomputation
    assert (status.state, status.reason, status.wrong_step) == ("finished", None, None)
    assert (result.first_step, result.matched_step, result.has_shared_nodes) == (11, 25, False)
    world.queue.run_for(2)
    after = world.checker.records[job_id]
    assert (after.latest, after.pins, after.plan_id) == (before.latest, before.pins, before.plan_id)
    assert list_stored_steps(world, job_id) == [10, 20, 30]


def test_verify_does_not_wait_for_ever_for_other_nodes():
    world = World(seed=1, node_count=4)
    job_id = start_job(world, resources=Resources(2, 2))
    submit_job(world, "bob", last_step=10_000, resources=Resources(2, 2))
    finish_job(world, job_id)
    result = run_verification(world, job_id).recomputation
    assert (result.matched_step, result.has_shared_nodes) == (30, True)


def test_a_running_job_continues_after_verify_and_a_paused_one_does_not(world):
    job_id = start_job(world, min_step=10, last_step=40)
    assert run_verification(world, job_id).recomputation.error is None
    world.wait_for_status(job_id, "running", 15)
    hold_job(world, job_id)
    status = run_verification(world, job_id)
    world.queue.run_for(10)
    assert world.get_status(job_id).step == status.step
    assert (status.state, status.reason) == ("paused", "paused by a user")


@pytest.mark.parametrize(
    "command", [cancel_verification, job_commands.cancel_job, job_commands.pause_job]
)
def test_an_interrupted_verification_leaves_the_job_finished(world, command):
    job_id = start_job(world)
    finish_job(world, job_id)
    world.run_command(verify_job, job_id, VerifyRequest())
    wait_for_recomputed_step(world, job_id, 5)
    world.run_command(command, job_id)
    status = wait_for_result(world, job_id)
    assert status.state == "finished"
    assert status.recomputation.error.endswith("by a user")
    world.run_until(lambda: list_stored_steps(world, job_id) == [30])


@pytest.mark.parametrize("kind", ["data_unavailable", "data_changed"])
def test_a_verification_that_cannot_run_does_not_stop_the_job(world, kind):
    job_id = start_job(world, min_step=10)
    world.step_errors[4] = kind
    assert f"simulated {kind}" in run_verification(world, job_id).recomputation.error
    finish_job(world, job_id)


@pytest.mark.parametrize(("from_step", "to_step"), [(5, 4), (1, 31), (31, None), (-1, None)])
def test_verify_refuses_steps_that_are_not_committed(from_step, to_step):
    world = World(seed=1)
    job_id = start_job(world)
    finish_job(world, job_id)
    with pytest.raises(InputError, match="has committed steps 1 to 30"):
        run_verification(world, job_id, from_step, to_step)


@pytest.mark.parametrize("is_finished", [False, True])
def test_verify_names_the_first_wrong_step_and_keeps_the_one_before(world, is_finished):
    world.miscompute = lambda name, step: int(name == "node0" and step == 14)
    job_id = world.submit_job(build_job(30, checkpoint=Checkpoint(keep_every=10)))
    world.checker.miscomputed_job_ids.add(job_id)
    world.wait_for_status(job_id, min_step=30 if is_finished else 22)
    status = run_verification(world, job_id)
    assert (status.state, status.wrong_step) == ("failed", 14)
    assert status.step >= 22
    assert status.reason.endswith(f"--resume-from {job_id} --step 13")
    with pytest.raises(InputError, match="the first wrong step is step 14"):
        world.run_command(job_commands.resume_job, job_id)
    with pytest.raises(InputError, match="needs an explicit --step"):
        world.run_command(job_commands.pin_step, job_id, "export", PinRequest())
    world.controllers[-1].kill()
    world.queue.run_for(10)
    assert run_verification(world, job_id).reason == status.reason
    world.miscompute = lambda name, step: 0
    job = build_job(30, start_step=13, start_position=52)
    finish_job(world, world.submit_job(job, "child", Origin(job_id, 13)))


def test_a_miscomputation_during_verify_condemns_no_step(world):
    job_id = start_job(world)
    finish_job(world, job_id)
    miscomputed_steps = []

    def miscompute(name, step):
        if name == "node1" and step >= 7:
            miscomputed_steps.append(step)
        return int(name == "node1" and step >= 7)

    world.miscompute = miscompute
    status = run_verification(world, job_id)
    assert miscomputed_steps == [7]
    assert (status.state, status.recomputation.matched_step) == ("finished", 30)


def test_verify_gives_no_verdict_if_its_recomputations_never_agree(world):
    job_id = start_job(world)
    finish_job(world, job_id)
    world.miscompute = lambda name, step: next(world.sequence)
    status = run_verification(world, job_id)
    assert (status.state, status.wrong_step) == ("finished", None)
    assert "recomputations of step 1 differ from each other" in status.recomputation.error


def test_verify_reads_a_long_history_in_pages(monkeypatch):
    monkeypatch.setattr("soapstone.controller.records.digests.MAX_HISTORY_ROWS", 7)
    world = World(seed=1)
    job_id = start_job(world)
    finish_job(world, job_id)
    assert run_verification(world, job_id).recomputation.matched_step == 30


class VerifyingSchedule(Schedule):
    def inject_verification(self):
        self._send_command(verify_job, VerifyRequest(self.random.choice([None, 4, 7])))

    inject_second_verification = inject_verification
    inject_third_verification = inject_verification
    inject_fourth_verification = inject_verification


@pytest.mark.parametrize("snapshot_interval", [1, 4])
def test_verifications_under_random_faults_break_no_promise(snapshot_interval):
    verified_count = 0
    for seed in range(120):
        schedule = VerifyingSchedule(seed, snapshot_interval)
        schedule.run()
        records = schedule.world.checker.records.values()
        errors = {record.recomputation.error for record in records if record.recomputation}
        assert errors <= {None, "paused by a user", "cancelled by a user"}, seed
        verified_count += None in errors
    assert verified_count >= 20
