"""Faults that the real members survive, and that expose a deliberate bug to the checker."""

import contextlib
import shutil

import pytest

from tests.support.faults import checker, history, mutations
from tests.support.faults.patches import get_disk_fault_path
from tests.support.faults.scenario import check_recorded_run

PAUSED_TIMEOUT_SECONDS = 2


def cut_all_power(scenario):
    with scenario.cut_power(scenario.cluster.members):
        pass


def wipe_one_disk(scenario):
    node = scenario.find_computing_node()
    with scenario.kill_members("empty disk", [node]):
        shutil.rmtree(node.directory)


def list_requests(scenario):
    return checker.Record(history.read_events(scenario.recorder.path)).requests


def wake_old_controller(scenario):
    """Freeze the controller before a commit, and wake it after its successor has gone further."""
    cluster = scenario.cluster
    with contextlib.ExitStack() as freeze:
        with cluster.set_breakpoint("before_commit") as wait_for_member:
            controller = wait_for_member()
            freeze.enter_context(scenario.inject_fault("freeze", "controller", controller))
        scenario.wait_for_progress()
        progress_time = history.get_time()
        watcher = f"watcher{cluster.controllers.index(controller)}"

        def list_later_clients():
            return {r.client for r in list_requests(scenario) if r.sent_at > progress_time}

        scenario.wait_until(lambda: {watcher, "historian"} <= list_later_clients())
    scenario.wait_until(lambda: "standing by" in controller.log_path.read_text())


def test_old_controller_that_wakes_changes_nothing(create_scenario):
    scenario = create_scenario(controller_count=3, mutations=[mutations.delay_deposition])
    wake_old_controller(scenario)
    scenario.check_promises()


@pytest.mark.parametrize(
    ("mutate", "promise", "text"),
    [
        (mutations.drop_fencing, "P1", "has different rows"),
        (mutations.serve_status_from_memory, "P2", "shows step"),
    ],
)
def test_checker_catches_an_old_controller(create_scenario, mutate, promise, text):
    scenario = create_scenario(controller_count=3, mutations=[mutations.delay_deposition, mutate])
    wake_old_controller(scenario)
    violations = check_recorded_run(scenario.recorder)
    assert any(item.promise == promise and text in item.message for item in violations), violations


@pytest.mark.parametrize(
    ("mutate", "inject_fault"),
    [(mutations.remove_fsync, cut_all_power), (mutations.commit_on_one_copy, wipe_one_disk)],
)
def test_checker_catches_a_lost_step(create_scenario, mutate, inject_fault):
    scenario = create_scenario(mutations=[mutate])
    scenario.wait_for_progress()
    inject_fault(scenario)
    scenario.wait_for_status(lambda status: "copy lost" in (status.reason or ""))
    violations = check_recorded_run(scenario.recorder, PAUSED_TIMEOUT_SECONDS)
    assert {"P1", "hang"} <= {violation.promise for violation in violations}


def test_checker_catches_workers_that_repeat_samples(create_scenario):
    violations = create_scenario(mutations=[mutations.repeat_samples]).list_violations()
    (message,) = (item.message for item in violations if item.promise == "P3")
    assert message.startswith("step 3 of") and "computed samples" in message


def stop_controller_without_record(scenario):
    (controller,) = scenario.cluster.controllers
    controller.kill()
    wait_for_unavailability(scenario, "ClusterUnavailableError")
    controller.start()


def fail_reads_without_record(scenario):
    paths = [get_disk_fault_path(node.directory, "unreadable") for node in scenario.cluster.nodes]
    for path in paths:
        path.touch()
    wait_for_unavailability(scenario, "no reachable valid copy")
    for path in paths:
        path.unlink()


def wait_for_unavailability(scenario, expected_text):
    def has_violation():
        record = checker.Record(history.read_events(scenario.recorder.path))
        return any(expected_text in item.message for item in checker.check_availability(record))

    scenario.wait_until(has_violation)


@pytest.mark.parametrize(
    "cause_outage", [stop_controller_without_record, fail_reads_without_record]
)
def test_checker_catches_unavailability_without_a_fault(create_scenario, cause_outage):
    scenario = create_scenario(node_count=2)
    cause_outage(scenario)
    assert {violation.promise for violation in scenario.list_violations()} == {"unavailable"}
