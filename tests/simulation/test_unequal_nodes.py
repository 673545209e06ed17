"""A job gets nodes on which it fits, and holds none while it cannot run."""

from itertools import combinations

import pytest
from msgspec.structs import replace

from soapstone.controller.commands import accounts, job_commands, reservations
from soapstone.controller.commands.recomputation_commands import verify_job
from soapstone.controller.environment import PlanFailure
from soapstone.controller.queue.forecast import iterate_starts
from soapstone.controller.reports import queue_reports
from soapstone.planner.planning import plan_job as plan_real_job
from soapstone.protocol import api
from soapstone.protocol.record import Sizing
from soapstone.protocol.registry import Account, Limits
from soapstone.spec.errors import InputError
from soapstone.spec.job import Model, Resources
from tests.support.planning import describe_cluster, describe_job
from tests.support.simulation import training
from tests.support.simulation.jobs import finish_job, start_job
from tests.support.simulation.shared_cluster import SharedSchedule, submit_job, wait_for_node_count
from tests.support.simulation.world import World, build_node

GIB = 2**30
PROGRESS_SECONDS = 40.0
QUANTUM_SECONDS = 45.0


def build_world(*sizes):
    """Return a cluster whose nodes have `sizes`, which are memory and disk in GiB."""
    world = World(seed=1, node_count=0)
    for index, (memory_gib, disk_gib) in enumerate(sizes):
        node = build_node(f"node{index}")
        world.add_node(replace(node, memory_bytes=memory_gib * GIB, disk_bytes=disk_gib * GIB))
    world.queue.run_for(3)
    return world


def build_model(total_gib=1, memory_gib=0, disk_gib=0):
    sizes = {"node_memory_bytes": memory_gib * GIB, "node_disk_bytes": disk_gib * GIB}
    return Model({"min_plan_nodes": total_gib, **sizes})


def wait_for_steps(world, job_id, step_count=5, seconds=60):
    step = getattr(world.get_status(job_id), "step", 0)
    return world.wait_for_status(job_id, None, step + step_count, seconds)


class UnequalSchedule(SharedSchedule):
    """Random faults on nodes of unequal memory and disk in up to three racks.

    Then one node stays down, and some job that fits the others must always make progress.
    """

    def _submit_jobs(self):
        world = self.world
        choose = self.random.choice
        for agent in list(world.agents.values()):
            agent.kill()
            sizes = {"memory_bytes": choose([1, 1, 2, 4]) * GIB, "disk_bytes": choose([1, 4]) * GIB}
            world.add_node(replace(agent.node, **sizes))
        world.queue.run_for(3)
        self.may_lose_chunks = False
        self._jobs = {}
        while len(self._jobs) < 4:
            index = len(self._jobs)
            model = build_model(choose([1, 2, 4, 7]), choose([0, 0, 2]), choose([0, 0, 4]))
            resources = Resources(None, choose([None, 1, 2]), index % 2)
            job = training.build_job(self.random.randint(15, 40), model=model, resources=resources)
            if can_fit(job, [agent.node for agent in world.agents.values()]):
                user = f"user{index % 3}"
                job_id = submit_job(
                    world, user, str(index), job.last_step, model=model, resources=resources
                )
                self._jobs[job_id] = job
        self._job_ids = list(self._jobs)
        world.run_until(lambda: len(world.checker.records) == 4)

    def _heal_faults(self):
        super()._heal_faults()
        world = self.world
        world.queue.run_for(20)
        records = world.checker.records
        for job_id in self._job_ids:
            assert not records[job_id].is_input_error, records[job_id].reason
            world.run_command(job_commands.resume_job, job_id)
        lost = self._choose_agent()
        nodes = [agent.node for agent in world.agents.values() if agent is not lost]
        if len({node.host for node in nodes}) < 2 or not world.checker.is_disk_redundant(lost.name):
            return
        lost.kill()
        fitting_ids = [job_id for job_id, job in self._jobs.items() if can_fit(job, nodes)]
        while any(records[job_id].state != "finished" for job_id in fitting_ids):
            steps = [records[job_id].step for job_id in fitting_ids]
            world.run_until(
                lambda steps=steps: steps != [records[job_id].step for job_id in fitting_ids],
                PROGRESS_SECONDS,
                "no job that fits made progress",
            )
        assert not any(record.is_input_error for record in records.values())
        world.restart_node(lost.name)


def can_fit(job, nodes):
    count = min(job.resources.max_nodes or len(nodes), len(nodes))
    return any(training.select_fitting_nodes(job, subset) for subset in combinations(nodes, count))


@pytest.mark.parametrize("first_seed", range(0, 60, 15))
def test_some_job_that_fits_makes_progress_in_random_schedules(first_seed):
    for seed in range(first_seed, first_seed + 15):
        try:
            UnequalSchedule(seed).run()
        except Exception as error:
            error.add_note(f"UnequalSchedule({seed}).run() repeats this failure")
            raise


def test_a_job_that_no_longer_fits_leaves_the_nodes_to_others():
    world = build_world((1, 1), (1, 1), (1, 1))
    large_id = submit_job(world, "a", model=build_model(3))
    wait_for_steps(world, large_id)
    world.agents["node2"].kill()
    world.wait_for_status(large_id, "paused")
    small_id = submit_job(world, "b", last_step=150)
    assert finish_job(world, small_id).latest.node_count == 2
    assert "does not fit on 2 nodes; unavailable: node2" in world.get_status(large_id).reason
    world.restart_node("node2")
    wait_for_steps(world, large_id)


def test_a_job_passes_over_a_node_with_a_small_disk():
    world = build_world((1, 4), (1, 1), (1, 4), (1, 4))
    job_id = submit_job(world, "a", model=build_model(disk_gib=4), resources=Resources(1, 1))
    assert wait_for_steps(world, job_id).nodes == ("node0",)
    reservations.set_drained(world.coordinator, ["node0"], True)
    assert wait_for_steps(world, job_id).nodes == ("node2",)


def test_a_job_pauses_while_only_small_disks_are_left():
    world = build_world((1, 4), (1, 1), (1, 1))
    job_id = submit_job(world, "a", model=build_model(disk_gib=4), resources=Resources(1, 1))
    wait_for_steps(world, job_id)
    world.agents["node0"].kill()
    world.queue.run_for(20)
    assert world.get_status(job_id).state == "paused"
    world.restart_node("node0")
    wait_for_steps(world, job_id)


def test_a_job_fails_once_no_set_of_nodes_is_left():
    world = build_world((4, 1), (1, 4), (2, 2))
    job_id = submit_job(world, "a", model=build_model(1, 3, 3), resources=Resources(1, 1))
    assert world.wait_for_status(job_id, "failed").is_input_error


@pytest.mark.parametrize("node_quota", [None, 1])
def test_a_small_job_gives_up_the_only_large_node(node_quota):
    world = build_world((4, 1), (1, 1), (1, 1))
    accounts.add_account(world.coordinator, "b", Account("0" * 64, Limits(node_quota=node_quota)))
    small_id = submit_job(world, "a", last_step=10_000, resources=Resources(1, 1))
    assert wait_for_steps(world, small_id).nodes == ("node0",)
    resources = Resources(max_nodes=None if node_quota else 1)
    large_id = submit_job(world, "b", model=build_model(4), resources=resources)
    assert wait_for_steps(world, large_id).nodes == ("node0",)
    wait_for_steps(world, small_id)


def test_users_take_turns_on_the_only_large_node():
    world = build_world((4, 1), (1, 1), (1, 1))
    fields = {"last_step": 10_000, "model": build_model(4), "resources": Resources(1, 1)}
    job_ids = [submit_job(world, user, **fields) for user in "ab"]
    world.queue.run_for(400)
    statuses = [world.get_status(job_id) for job_id in job_ids]
    assert min(status.step for status in statuses) > 250
    assert max(status.generation for status in statuses) < 15


def test_a_repair_that_ends_after_its_lost_node_has_returned_is_ignored():
    world = World(seed=0, node_count=4)
    machine = world.coordinator.jobs[start_job(world, 10, 10_000)]
    plan = machine.plans.current
    cluster = machine.queue_view.cluster
    assert machine.plans.find_plan(cluster.select_nodes(cluster.nodes[1:]), is_urgent=True) is None
    assert machine.plans.find_plan(cluster, is_urgent=True) == plan.outline
    world.queue.run_for(60)
    assert machine.plans.current == plan


def test_a_verification_uses_the_original_node_if_the_others_are_too_small():
    world = build_world((4, 1), (1, 1), (1, 1))
    job_id = submit_job(world, "a", model=build_model(4), resources=Resources(1, 1))
    wait_for_steps(world, job_id)
    world.run_command(verify_job, job_id, api.VerifyRequest())
    wait_for_steps(world, job_id)
    assert world.get_status(job_id).recomputation.error is None


def test_a_background_search_whose_planner_fails_is_repeated(monkeypatch):
    world = World(seed=1, node_count=2)
    job_id = start_job(world, last_step=10_000)
    failures = [PlanFailure("the planner was killed", False)]
    plan_job = training.plan_job
    monkeypatch.setattr(
        training,
        "plan_job",
        lambda *arguments: failures.pop() if failures else plan_job(*arguments),
    )
    world.add_node(build_node("node2", rack="rack0"))
    wait_for_node_count(world, job_id, 3)


@pytest.mark.parametrize("may_improve", [False, True])
def test_a_plan_that_may_improve_gets_one_background_search(monkeypatch, may_improve):
    requests = []
    search_steps = []
    plan_job = training.plan_job

    def record_request(request, generator):
        requests.append(request)
        if request.is_background:
            search_steps.append(world.coordinator.jobs[request.job_id].writer.desired.step)
        return replace(plan_job(request, generator), may_improve=may_improve)

    monkeypatch.setattr(training, "plan_job", record_request)
    world = World(seed=1, node_count=2)
    wait_for_steps(world, start_job(world, last_step=10_000), 20, 200)
    assert sum(request.is_background for request in requests) == may_improve
    assert [step > 0 for step in search_steps] == [True] * may_improve


@pytest.mark.parametrize(
    ("is_preliminary", "gain", "is_replaced"),
    [(True, 0.03, True), (True, 0.01, False), (False, 0.03, False)],
)
def test_a_small_gain_replaces_only_a_preliminary_plan(
    monkeypatch, is_preliminary, gain, is_replaced
):
    plan_job = training.plan_job

    def improve_plan(request, generator):
        outline = plan_job(request, generator)
        if request.is_background:
            return replace(outline, step_seconds=(1 - gain) * outline.step_seconds)
        return replace(outline, may_improve=True, is_preliminary=is_preliminary)

    monkeypatch.setattr(training, "plan_job", improve_plan)
    world = World(seed=1, node_count=2)
    job_id = start_job(world, last_step=10_000)
    wait_for_steps(world, job_id, 20, 200)
    assert world.coordinator.jobs[job_id].plans.current.outline.may_improve != is_replaced


def test_a_job_without_its_data_keeps_that_reason_while_it_waits_for_nodes():
    world = World(seed=1, node_count=4)
    other_id = submit_job(world, "a", "other", 10_000, resources=Resources(max_nodes=1))
    (busy_name,) = wait_for_steps(world, other_id).nodes
    world.node_errors = {name: "data_unavailable" for name in world.agents if name != busy_name}
    job_id = submit_job(world, "a", sizing=Sizing(1, None, 1000, 4.0))
    world.wait_for_status(job_id, "paused")
    for _ in range(100):
        world.queue.run_for(0.5)
        assert "simulated data_unavailable" in world.get_status(job_id).reason
        assert not any(iterate_starts(queue_reports.build_queue_model(world.coordinator)))


def test_a_job_without_its_data_is_queued_once_other_jobs_have_all_nodes():
    world = World(seed=1, node_count=4)
    world.step_errors[1] = "data_unavailable"
    job_id = submit_job(world, "a", sizing=Sizing(1, None, 1000, 4.0))
    world.wait_for_status(job_id, "paused")
    world.run_until(lambda: not world.coordinator.jobs[job_id].queue_view.needs_nodes)
    world.step_errors.clear()
    other_id = submit_job(world, "b", "other", 10_000, resources=Resources(4, priority=1))
    wait_for_steps(world, other_id)
    assert "other users' jobs" in world.wait_for_status(job_id, "queued").reason
    starts = iterate_starts(queue_reports.build_queue_model(world.coordinator))
    assert any(job_id in decided for decided in starts)


def test_a_removed_users_job_is_not_charged_to_a_namesake():
    world = World(seed=1, node_count=4)
    accounts.add_account(world.coordinator, "a", Account("0" * 64))
    job_id = submit_job(world, "a")
    world.run_command(job_commands.cancel_job, job_id)
    accounts.remove_account(world.coordinator, "a")
    accounts.add_account(world.coordinator, "a", Account("1" * 64, Limits(node_quota=1)))
    world.run_command(job_commands.resume_job, job_id)
    wait_for_steps(world, job_id)
    node_counts = {
        usage.user: usage.node_count for usage in queue_reports.list_usage(world.coordinator)
    }
    assert node_counts == {"a": 0, "a (removed)": 4}


def test_only_its_own_jobs_block_the_removal_of_an_account():
    world = World(seed=1, node_count=4)
    accounts.add_account(world.coordinator, "a", Account("0" * 64))
    job_id = submit_job(world, "a")
    with pytest.raises(InputError, match="has not ended"):
        accounts.remove_account(world.coordinator, "a")
    world.run_command(job_commands.cancel_job, job_id)
    accounts.remove_account(world.coordinator, "a")
    world.run_command(job_commands.resume_job, job_id)
    accounts.add_account(world.coordinator, "a", Account("1" * 64))
    accounts.remove_account(world.coordinator, "a")
    assert not world.coordinator.queue.registry.accounts


def test_the_forecast_averages_the_recent_steps():
    world = World(seed=1, node_count=2)
    job_id = start_job(world, 20, 10_000)
    world.slow_seconds = 3.0
    world.run_until(lambda: world.get_status(job_id).latest.step_seconds > 3)
    (job,) = queue_reports.build_queue_model(world.coordinator).jobs
    assert job.step_seconds < 1


def test_a_huge_time_limit_hides_no_estimate():
    world = World(seed=1, node_count=4)
    fields = {"sizing": Sizing(1, None, 1000, 0.004)}
    wait_for_steps(world, submit_job(world, "a", resources=Resources(4), **fields))
    job_id = submit_job(world, "b", resources=Resources(4, time_limit_seconds=1e308), **fields)
    world.queue.run_for(1)
    assert any(
        job_id in item
        for item in iterate_starts(queue_reports.build_queue_model(world.coordinator))
    )


def test_a_given_plan_that_has_run_is_repaired_after_an_update(monkeypatch):
    plan_job = training.plan_job

    def plan_as_given(request, generator):
        if request.previous is None and len(request.cluster.nodes) < 3:
            return PlanFailure("the plan needs 3 nodes", is_input_error=True)
        return plan_job(request, generator)

    monkeypatch.setattr(training, "plan_job", plan_as_given)
    world = World(seed=1, node_count=3)
    planning = api.Planning(plan=plan_real_job(describe_job(64, 1), describe_cluster(3), "data"))
    specification = api.Specification(training.build_job(1000), planning)
    job_id = job_commands.submit_job(
        world.coordinator, api.Submission(specification, "a")
    ).record.job_id
    world.seeds[job_id] = specification.job.seed
    wait_for_steps(world, job_id)
    world.agents["node2"].kill()
    wait_for_steps(world, job_id)
    renamed = replace(specification, job=replace(specification.job, name="renamed"))
    world.run_command(job_commands.update_job, job_id, renamed)
    wait_for_steps(world, job_id)


def submit_narrow_jobs(world, user, step_counts):
    """Submit jobs that each need one large node, and return their ids."""
    options = {"model": build_model(memory_gib=2), "resources": Resources(1, 1)}
    return [submit_job(world, user, f"narrow{n}", n, **options) for n in step_counts]


def test_idle_small_nodes_do_not_let_a_later_job_preempt_an_earlier_one():
    world = build_world((2, 1), (1, 1), (1, 1))
    (first_id,) = submit_narrow_jobs(world, "a", [10_000])
    wait_for_steps(world, first_id)
    (later_id,) = submit_narrow_jobs(world, "a", [10_001])
    # The first job has yet to find that it needs its node, and then gets that back.
    world.queue.run_for(3 * QUANTUM_SECONDS)
    step = world.get_status(later_id).step
    world.queue.run_for(4 * QUANTUM_SECONDS)
    assert world.get_status(later_id).step == step


def test_nodes_that_fit_no_other_users_job_cause_no_excess():
    world = build_world((2, 1), (1, 1), (1, 1), (1, 1))
    submit_narrow_jobs(world, "b", range(10_000, 10_003))
    world.queue.run_for(10)
    wait_for_steps(world, submit_job(world, "a", last_step=10_000, resources=Resources(3, 3)))
    usages = world.coordinator.queue.scheduler.usages
    world.queue.run_for(30)
    assert world.coordinator.queue.scheduler.usages["a"].excess < usages["a"].excess + 1
