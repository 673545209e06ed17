"""A job's faults cost other jobs no node, and defective nodes fail no job."""

import pytest
from msgspec.structs import replace

from soapstone.controller.commands import node_commands
from soapstone.controller.job.phases import JobPhase
from soapstone.controller.nodes.check_ledger import CLEAN_RECOMPUTATION_COUNT, CheckLedger
from soapstone.controller.reports import node_reports
from soapstone.operations.doctor import assess_nodes
from soapstone.protocol.messages import StepStored, StepWork
from soapstone.protocol.registry import SuspectSteps
from soapstone.spec.errors import InputError
from soapstone.spec.job import Resources
from tests.support.simulation.jobs import finish_job, start_job
from tests.support.simulation.shared_cluster import submit_job
from tests.support.simulation.world import World


def list_problems(world):
    statuses = node_reports.list_nodes(world.coordinator)
    return {item.node.name: item.problem for item in statuses if item.problem}


@pytest.mark.parametrize(
    "kind", ["data_unavailable", "overflow", "memory", "internal", "allocation", "crash", "system"]
)
def test_the_faults_of_one_job_withhold_no_node(kind):
    world = World(seed=1)
    world.step_errors[6] = kind
    failing = submit_job(world, "a", last_step=8)
    world.wait_for_status(failing, min_step=5)
    for _ in range(300):
        world.queue.run_for(0.1)
        assert not list_problems(world)
    other = submit_job(world, "b", last_step=3, resources=Resources(min_nodes=4))
    assert finish_job(world, other).latest.node_count == 4


def test_the_stalls_of_one_job_withhold_no_node():
    world = World(seed=1)
    world.slow_seconds = 5 * world.timeouts.stall_seconds
    world.count_slow_progress = lambda: 0
    job_id = submit_job(world, "a", last_step=1)
    while world.wait_for_status(job_id).state != "finished":
        world.queue.run_for(0.1)
        assert not list_problems(world)
    assert world.get_status(job_id).recovery_count == 3


@pytest.mark.parametrize("max_nodes", [None, 1, 2])
@pytest.mark.parametrize("defective_count", [2, 5])
@pytest.mark.parametrize("kind", ["system", "allocation", "internal", "crash", "data_unavailable"])
def test_defective_nodes_fail_no_job(kind, defective_count, max_nodes):
    world = World(seed=1, node_count=6)
    world.node_errors = {f"node{index}": kind for index in range(defective_count)}
    job_id = submit_job(world, "a", last_step=8, resources=Resources(max_nodes=max_nodes))
    world.wait_for_status(job_id, "finished", seconds=400)
    world.checker.check_history(job_id)


@pytest.mark.parametrize(("kind", "defective_count"), [("system", 4), ("allocation", 2)])
def test_a_job_that_needs_the_defective_nodes_pauses_until_their_repair(kind, defective_count):
    world = World(seed=1)
    world.node_errors = {f"node{index}": kind for index in range(defective_count)}
    job_id = submit_job(world, "a", last_step=3, resources=Resources(min_nodes=4))
    world.queue.run_for(400)
    assert f"simulated {kind}" in world.wait_for_status(job_id, "paused").reason
    world.node_errors.clear()
    finish_job(world, job_id)


@pytest.mark.parametrize("max_nodes", [None, 1])
def test_an_exception_on_every_node_fails_the_job(max_nodes):
    world = World(seed=1)
    world.step_errors[3] = "internal"
    job_id = submit_job(world, "a", resources=Resources(max_nodes=max_nodes))
    failed = world.wait_for_status(job_id, "failed")
    assert failed.step == 2
    assert failed.reason.startswith(f"step 3 failed {4 if max_nodes else 3} times")


@pytest.mark.parametrize("max_nodes", [None, 1])
@pytest.mark.parametrize("kind", ["overflow", "memory"])
def test_three_nodes_that_overflow_or_exceed_their_memory_fail_no_job(kind, max_nodes):
    world = World(seed=1, node_count=6)
    world.slow_seconds = 100
    job_id = submit_job(world, "a", last_step=3, resources=Resources(max_nodes=max_nodes))
    for _ in range(3):
        name = world.wait_for_status(job_id, "running").nodes[0]
        world.agents[name].worker.fail(kind)
        world.run_until(lambda: world.get_status(job_id).state != "running")
    world.slow_seconds = 0
    finish_job(world, job_id)


@pytest.mark.parametrize("kind", ["overflow", "memory"])
def test_one_attempt_finds_all_nodes_with_the_same_error(kind):
    world = World(seed=1, node_count=6)
    world.node_errors = {f"node{index}": kind for index in range(4)}
    finish_job(world, submit_job(world, "a", last_step=3))


@pytest.mark.parametrize(("node_count", "min_nodes"), [(6, 4), (30, 1)])
@pytest.mark.parametrize("kind", ["internal", "overflow", "memory"])
def test_an_error_that_follows_one_rank_from_node_to_node_fails_the_job(
    kind, node_count, min_nodes
):
    world = World(seed=1, node_count=node_count)
    world.slow_seconds = 100
    job_id = submit_job(world, "a", resources=Resources(min_nodes=min_nodes))
    machine = world.coordinator.jobs[job_id]
    for index in range(25):
        world.run_until(lambda: machine.phase in (JobPhase.RUNNING, JobPhase.ENDED), 100)
        if machine.run is not None:
            world.agents[machine.run.outline.nodes[0]].worker.fail(kind, f"error {index}")
            world.run_until(lambda: machine.phase is not JobPhase.RUNNING)
    assert machine.record.state == "failed"


def test_a_disconnected_node_does_not_keep_an_exception_from_failing_its_job():
    world = World(seed=1)
    world.step_errors[3] = "internal"
    job_id = start_job(world, min_step=1)
    world.agents["node3"].kill()
    assert "failed 20 times" in world.wait_for_status(job_id, "failed", seconds=900).reason


def test_a_node_without_descriptors_is_excluded_once_other_nodes_have_done_the_step():
    world = World(seed=1)
    world.node_errors["node1"] = "system"
    start_job(world, min_step=1)
    assert list_problems(world) == {"node1": "node1: simulated system"}


def test_a_node_on_which_the_jobs_of_two_users_crash_is_excluded():
    world = World(seed=1)
    world.node_errors["node0"] = "crash"
    for key in "xy":
        finish_job(world, submit_job(world, "a", key, last_step=1))
        assert not list_problems(world)
    world.wait_for_status(submit_job(world, "b"), min_step=1)
    assert list(list_problems(world)) == ["node0"]


def test_another_user_gets_the_nodes_that_a_job_avoids():
    world = World(seed=1)
    world.node_errors = dict.fromkeys(["node0", "node1"], "data_unavailable")
    first = submit_job(world, "a")
    assert world.wait_for_status(first, "running", 1).nodes == ("node2", "node3")
    world.node_errors.clear()
    assert world.wait_for_status(submit_job(world, "b"), "running").nodes == ("node0", "node1")


@pytest.mark.parametrize("reporters", [["node2"] * 3, ["node0", "node1", "node3"]])
def test_repeated_corruption_points_to_a_node_and_quarantines_none(reporters):
    world = World(seed=1)
    job_id = start_job(world)
    for name in reporters:
        running = world.wait_for_status(job_id, "running", world.get_status(job_id).step + 2)
        assert len(running.nodes) == 4
        world.agents[name].worker.fail("corruption", peer=None if name == "node2" else "node2")
        world.wait_for_status(job_id, "starting")
    assert world.wait_for_status(job_id, "running").nodes == ("node0", "node1", "node3")
    assert not finish_job(world, job_id).quarantines
    assert not list_problems(world)


def test_a_miscomputing_node_is_quarantined_until_an_operator_lifts_it():
    world = World(seed=1)
    job_id = start_job(world, last_step=60)
    world.agents["node2"].worker.fail("miscomputation", "core 3 is wrong")
    step = world.wait_for_status(job_id, "starting").step
    world.wait_for_registry()
    world.controllers[-1].kill()
    world.restart_node("node2")
    running = world.wait_for_status(job_id, "running", step + 20)
    assert running.nodes == ("node0", "node1", "node3")
    assert running.quarantines["node2"].suspect_steps == (SuspectSteps(job_id, 1, step),)
    (finding,) = assess_nodes(node_reports.list_nodes(world.coordinator))
    assert "node2 (quarantined: core 3 is wrong" in finding.message
    assert f"soapstone verify {job_id} --from-step 1 --to-step {step}" in finding.message
    with pytest.raises(InputError, match="no node named 'node9'"):
        node_commands.lift_quarantine(world.coordinator, "node9")
    node_commands.lift_quarantine(world.coordinator, "node2")
    assert finish_job(world, job_id).latest.node_count == 4


@pytest.mark.parametrize(
    ("node_count", "wrong_count", "is_quarantined"), [(3, 2, True), (3, 1, False), (2, 2, False)]
)
def test_a_node_that_a_majority_outvotes_twice_is_quarantined(
    monkeypatch, node_count, wrong_count, is_quarantined
):
    world = World(seed=1, node_count=node_count)
    job_id = start_job(world)
    wrong_losses = [7.0] * wrong_count
    send = world.agents["node1"].send

    def send_wrong_loss(message):
        if isinstance(message, StepStored) and wrong_losses:
            message = replace(message, metrics=replace(message.metrics, loss=wrong_losses.pop()))
        send(message)

    monkeypatch.setattr(world.agents["node1"], "send", send_wrong_loss)
    status = finish_job(world, job_id)
    assert list(status.quarantines) == ["node1"] * is_quarantined
    assert (status.recomputation is not None) == is_quarantined


def test_a_quarantined_node_stores_second_copies_if_no_other_host_can():
    world = World(seed=1, node_count=2)
    world.work["node1"] = StepWork(recomputation_count=CLEAN_RECOMPUTATION_COUNT // 3)
    job_id = start_job(world, min_step=10)
    world.agents["node1"].worker.fail("miscomputation")
    step = world.wait_for_status(job_id, "starting").step
    finished = finish_job(world, job_id)
    assert finished.latest.node_count == 1
    assert finished.quarantines["node1"].suspect_steps == (SuspectSteps(job_id, step - 2, step),)


def test_only_later_checks_clear_a_step():
    ledger = CheckLedger()
    ledger.add_step("node", "a", 1, CLEAN_RECOMPUTATION_COUNT - 1)
    assert ledger.list_suspect_steps("node") is None
    ledger.add_step("node", "a", 2, 10 * CLEAN_RECOMPUTATION_COUNT)
    ledger.add_step("node", "a", 3, 0)
    ledger.add_step("node", "b", 7, 0)
    ledger.add_step("node", "b", 8, CLEAN_RECOMPUTATION_COUNT - 1)
    assert ledger.list_suspect_steps("node") == [SuspectSteps("a", 2, 3), SuspectSteps("b", 7, 8)]
    ledger.add_step("node", "b", 9, 1)
    assert ledger.list_suspect_steps("node") == [SuspectSteps("b", 7, 9)]


@pytest.mark.parametrize("defective_count", [5, 9])
def test_nodes_that_exceed_their_memory_fail_no_job_while_one_is_untried(defective_count):
    world = World(seed=1, node_count=defective_count + 1)
    world.node_errors = {f"node{index}": "memory" for index in range(defective_count)}
    job_id = submit_job(world, "a", last_step=3, resources=Resources(max_nodes=1))
    world.wait_for_status(job_id, "finished", seconds=400)


def test_a_job_returns_to_an_isolated_node_only_once_its_links_work():
    world = World(seed=1, node_count=3)
    job_id = start_job(world, last_step=100_000)
    links = {("node2", "node0"), ("node2", "node1")}
    world.network.blocked |= links
    step = world.wait_for_status(job_id, "starting").step
    world.wait_for_status(job_id, "running", step + 2, seconds=300)
    world.run_until(lambda: len(world.get_status(job_id).nodes) > 1)
    running = world.wait_for_status(job_id, "running")
    assert running.nodes == ("node0", "node1")
    world.queue.run_for(100)
    assert world.get_status(job_id).generation == running.generation
    world.network.blocked -= links
    world.run_until(lambda: len(world.get_status(job_id).nodes) == 3)
