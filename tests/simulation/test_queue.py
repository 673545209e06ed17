"""Several users' jobs in the fault simulator."""

import pytest
from msgspec.structs import replace

from soapstone.controller.commands import accounts, reservations
from soapstone.controller.environment import PlanFailure
from soapstone.controller.planning.deferred_admission import DeferredAdmission
from soapstone.controller.queue.forecast import iterate_starts
from soapstone.controller.reports import queue_reports
from soapstone.protocol.record import Sizing
from soapstone.protocol.registry import Account, Limits
from soapstone.spec.errors import InputError
from soapstone.spec.job import Model, Resources
from tests.support.simulation.shared_cluster import SharedSchedule, submit_job, wait_for_node_count
from tests.support.simulation.world import World, build_node


@pytest.mark.parametrize("first_seed", range(0, 100, 25))
def test_random_schedules_of_several_users_keep_the_promises(first_seed):
    for seed in range(first_seed, first_seed + 25):
        try:
            SharedSchedule(seed).run()
        except Exception as error:
            error.add_note(f"SharedSchedule({seed}).run() repeats this failure")
            raise


def test_a_job_shrinks_for_another_user_at_a_commit_and_grows_back():
    world = World(seed=1, node_count=4)
    first = submit_job(world, "a")
    step = world.wait_for_status(first, "running", 3).step
    second = submit_job(world, "b", last_step=5, resources=Resources(2, 2))
    wait_for_node_count(world, second, 2)
    assert step < world.get_status(first).step <= step + 2
    world.wait_for_status(second, "finished")
    wait_for_node_count(world, first, 4)
    assert world.wait_for_status(first, "finished", seconds=600).recovery_count == 0
    world.checker.check_history(first)


def test_max_nodes_defaults_to_the_sizing_unless_the_job_is_alone():
    world = World(seed=1, node_count=6)
    first = submit_job(world, "a", sizing=Sizing(1, 2, 1000, 4.0))
    wait_for_node_count(world, first, 6)
    wait_for_node_count(world, submit_job(world, "a", "second"), 4)
    wait_for_node_count(world, first, 2)


def test_a_job_asks_for_more_nodes_after_no_plan_fitted():
    world = World(seed=1, node_count=4)
    submit_job(world, "a", last_step=1000)
    large = submit_job(world, "b", last_step=5, model=Model({"min_plan_nodes": 3}))
    assert world.wait_for_status(large, "finished", seconds=300).latest.node_count >= 3


def test_a_job_waits_for_disk_space():
    world = World(seed=1, node_count=4)
    job_id = submit_job(world, "a", sizing=Sizing(1, None, 2**31, 4.0))
    world.queue.run_for(10)
    status = world.get_status(job_id)
    assert (status.state, status.reason) == ("queued", "waiting for 8.0 GiB of free disk space")


def test_a_storage_quota_refuses_new_jobs_and_holds_running_ones():
    world = World(seed=1, node_count=4)
    coordinator = world.coordinator
    sizing = Sizing(1, None, 1000, 4.0)
    accounts.add_account(coordinator, "a", Account("0" * 64, Limits(storage_quota_bytes=7000)))
    job_id = submit_job(world, "a", last_step=90, sizing=sizing)
    with pytest.raises(InputError, match=r"needs 3.9 KiB .* take 3.9 KiB of the quota of 6.8 KiB"):
        submit_job(world, "a", "second", last_step=90, sizing=sizing)
    world.wait_for_status(job_id, "running", 2)
    accounts.set_limits(coordinator, "a", Limits(storage_quota_bytes=100))
    assert "more than the quota of 100 B" in world.wait_for_status(job_id, "queued").reason
    accounts.set_limits(coordinator, "a", Limits())
    world.wait_for_status(job_id, "finished", seconds=300)


def test_a_storage_quota_counts_the_redo_log():
    world = World(seed=1, node_count=4)
    accounts.add_account(
        world.coordinator, "a", Account("0" * 64, Limits(storage_quota_bytes=7000))
    )
    with pytest.raises(InputError, match=r"needs 7.8 KiB of storage"):
        submit_job(world, "a", last_step=90, sizing=Sizing(1, None, 1000, 4.0, log_bytes=2000))


def test_a_new_quota_does_not_fail_an_unsized_job_that_has_committed():
    world = World(seed=1, node_count=4)
    accounts.add_account(world.coordinator, "a", Account("0" * 64))
    job_id = submit_job(world, "a")
    admission = DeferredAdmission(world.coordinator)
    world.wait_for_status(job_id, "running", 2)
    assert admission.find_unsized_job() is None
    accounts.set_limits(world.coordinator, "a", Limits(storage_quota_bytes=3000))
    admission.handle_sizing(*admission.find_unsized_job(), Sizing(1, None, 1000, 4.0))
    assert admission.find_unsized_job() is None
    world.wait_for_status(job_id, "running", 6)


@pytest.mark.parametrize("result", [Sizing(4, None, 1000, 4.0), PlanFailure("no fit", True)])
def test_a_job_above_a_lowered_node_quota_is_sized_again_when_a_node_joins(result):
    world = World(seed=1, node_count=4)
    accounts.add_account(world.coordinator, "a", Account("0" * 64))
    job_id = submit_job(world, "a", sizing=Sizing(3, None, 1000, 4.0))
    admission = DeferredAdmission(world.coordinator)
    world.wait_for_status(job_id, "running", 2)
    assert admission.find_unsized_job() is None
    accounts.set_limits(world.coordinator, "a", Limits(node_quota=2))
    step = world.wait_for_status(job_id, "queued").step
    admission.handle_sizing(*admission.find_unsized_job(), result)
    assert admission.find_unsized_job() is None
    assert world.coordinator.jobs[job_id].record.sizing.min_nodes == 3
    world.add_node(replace(build_node("large"), memory_bytes=1 << 40))
    world.run_until(admission.find_unsized_job)
    admission.handle_sizing(*admission.find_unsized_job(), Sizing(1, None, 1000, 4.0))
    world.wait_for_status(job_id, "running", step + 2)
    assert admission.find_unsized_job() is None


def test_a_preempting_job_waits_for_the_node_quota_although_nodes_are_idle():
    world = World(seed=1, node_count=4)
    accounts.add_account(world.coordinator, "a", Account("0" * 64, Limits(node_quota=2)))
    low_id = submit_job(world, "a", "low", resources=Resources(2, 2))
    world.wait_for_status(low_id, "running", 2)
    high_id = submit_job(world, "a", "high", resources=Resources(2, 2, 5))

    def has_committed():
        assert queue_reports.list_usage(world.coordinator)[0].node_count <= 2
        return world.coordinator.jobs[high_id].record.latest is not None

    world.run_until(has_committed)


def test_usage_counts_the_redo_log_until_the_last_step():
    world = World(seed=1, node_count=4)
    job_id = submit_job(
        world, "a", last_step=9, model=Model({"min_plan_nodes": 1, "log_bytes": 500})
    )
    world.wait_for_status(job_id, "running", 2)
    assert queue_reports.list_usage(world.coordinator)[0].stored_bytes == 2 * (1000 + 500)
    world.wait_for_status(job_id, "finished")
    assert queue_reports.list_usage(world.coordinator)[0].stored_bytes == 2 * 1000


@pytest.mark.parametrize("kind", ["peer", "store", "load"])
def test_a_job_that_keeps_failing_says_so_yields_its_nodes_and_still_finishes(kind):
    world = World(seed=1, node_count=4)
    world.step_errors[6] = kind
    failing = submit_job(world, "a", last_step=8, resources=Resources(min_nodes=4))

    def get_reason():
        return getattr(world.get_status(failing), "reason", None) or ""

    world.run_until(lambda: "step 6 failed 3 times, last: node" in get_reason(), 120)
    world.run_until(lambda: "retrying every 60 s" in get_reason(), 300)
    status = world.get_status(failing)
    assert (status.state, status.step) == ("paused", 5)
    assert status.reason.startswith("step 6 failed 10 times, last: node")
    other = submit_job(world, "a", "other", last_step=3, resources=Resources(min_nodes=4))
    world.wait_for_status(other, "finished", seconds=40)
    world.run_until(lambda: "failed 12 times" in get_reason(), 300)
    world.step_errors.clear()
    assert world.wait_for_status(failing, "finished", seconds=120).reason is None
    world.checker.check_history(failing)


@pytest.mark.parametrize("max_nodes", [1, None])
def test_drained_nodes_can_be_destroyed_together(max_nodes):
    world = World(seed=1, node_count=5)
    finished = submit_job(world, "a", last_step=3)
    world.wait_for_status(finished, "finished")
    running = submit_job(world, "b", last_step=40, resources=Resources(max_nodes=max_nodes))
    world.wait_for_status(running, "running", 2)
    names = ["node1", "node2", "node3"]
    reservations.set_drained(world.coordinator, names, True)
    world.run_until(lambda: all(queue_reports.is_drained(world.coordinator, n) for n in names))
    for name in names:
        world.agents.pop(name).kill()
    for job_id in (finished, running):
        key = world.checker.records[job_id].latest.checkpoint.key
        assert world.checker.count_copies(job_id, key) == 2
    assert world.wait_for_status(running, "finished", seconds=300).recovery_count == 0


@pytest.mark.parametrize("jump_seconds", [86400, -86400])
def test_a_jump_of_the_controllers_clock_is_not_charged_as_usage(jump_seconds):
    world = World(seed=1, node_count=4)
    jobs = [submit_job(world, user, last_step=10_000, resources=Resources(4)) for user in "ab"]
    world.wait_for_status(jobs[0], "running", 3)
    world.coordinator.environment.get_unix_time = lambda: world.queue.now + jump_seconds
    for job_id in jobs * 2:
        world.wait_for_status(job_id, "running", world.get_status(job_id).step + 1, seconds=120)
    usages = world.coordinator.queue.scheduler.usages.values()
    assert sum(usage.total for usage in usages) <= 4 * world.queue.now


def test_a_failover_keeps_the_time_for_which_a_wide_job_was_passed():
    world = World(seed=1)
    for index in range(4):
        key = f"early{index}"
        resources = Resources(max_nodes=1)
        early = submit_job(world, "a", key, last_step=100_000, resources=resources)
        world.wait_for_status(early, "running")
    wide = submit_job(world, "b", resources=Resources(min_nodes=4))
    queue = world.coordinator.queue
    world.run_until(lambda: queue.scheduler.aging.select_longest_waits().get(wide, 0) > 5, 300)
    queue.update_registry()
    expected_seconds = queue.scheduler.aging.select_longest_waits()[wide]
    world.wait_for_registry()
    world.controllers[-1].kill()
    world.take_over()
    world.run_until(lambda: wide in world.coordinator.queue.grants)
    waits = world.coordinator.queue.scheduler.aging.select_longest_waits()
    assert waits.get(wide, 0.0) >= expected_seconds > 5


@pytest.mark.parametrize(("efficient_nodes", "expected_counts"), [(1, [2, 2]), (None, [4, 0])])
def test_a_sweep_runs_side_by_side_unless_it_scales_linearly(efficient_nodes, expected_counts):
    world = World(seed=1, node_count=4)
    sizing = Sizing(1, None, 1000, 4.0, efficient_nodes=efficient_nodes)
    job_ids = [submit_job(world, "a", key, 10_000, sizing) for key in "12"]
    world.queue.run_for(30)
    assert [len(world.get_status(job_id).nodes) for job_id in job_ids] == expected_counts


def test_the_estimated_start_counts_on_a_node_that_is_avoided_only_for_a_while():
    world = World(seed=1, node_count=2)
    other = submit_job(world, "a", "other", 100_000, resources=Resources(1, 1))
    (held_name,) = world.wait_for_status(other, "running", 1).nodes
    (idle_name,) = world.agents.keys() - {held_name}
    job_id = submit_job(world, "a", last_step=100_000, resources=Resources(1, 1))
    world.wait_for_status(job_id, "running", 1)

    def is_avoiding_idle_node():
        return idle_name in world.coordinator.jobs[job_id].policy.avoidance.list_avoided()

    world.step_errors[world.get_status(job_id).step + 2] = "system"
    world.run_until(is_avoiding_idle_node, 60)
    world.step_errors.clear()
    world.wait_for_status(job_id, "queued")
    world.queue.run_for(2)
    model = queue_reports.build_queue_model(world.coordinator)
    estimated_at = next(starts[job_id] for starts in iterate_starts(model) if job_id in starts)
    world.wait_for_status(job_id, "running", seconds=600)
    assert estimated_at == pytest.approx(world.coordinator.environment.get_unix_time(), abs=5)


@pytest.mark.parametrize("min_nodes", [3, 4])
def test_a_provisional_sizing_is_replaced_once(min_nodes):
    world = World(seed=1, node_count=4)
    accounts.add_account(world.coordinator, "a", Account("0" * 64))
    job_id = submit_job(world, "a", sizing=Sizing(4, None, 1000, 4.0, is_provisional=True))
    admission = DeferredAdmission(world.coordinator)
    world.wait_for_status(job_id, "running", 2)
    machine, request = admission.find_unsized_job()
    assert not request.allows_provisional
    admission.handle_sizing(machine, request, exact := Sizing(min_nodes, None, 1000, 4.0))
    world.wait_for_status(job_id, "running", 4)
    assert machine.record.sizing == exact
    assert admission.find_unsized_job() is None
