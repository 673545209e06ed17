"""Losses of both holders, of the metadata store, and of processes that others start."""

import contextlib
import resource
import shutil
import time

import pytest

from tests.support.faults import checker, disks, history
from tests.support.faults.scenario import in_both_formats

CRASH_INTERVAL_SECONDS = 2


@in_both_formats
def test_job_pauses_without_both_holders_and_resumes_with_one(create_scenario):
    scenario = create_scenario()
    status = scenario.pause_job()
    holders = [scenario.cluster.get_member(c.node_name) for c in scenario.find_copies(status)]
    with scenario.kill_members("kill node", holders[1:]):
        with scenario.kill_members("kill node", holders[:1], is_outage=True):
            scenario.client.resume_job(status.job_id)
            names = [f"{holder.name} (disconnected)" for holder in holders]

            def names_holders(status):
                return all(name in (status.reason or "") for name in names)

            paused = scenario.wait_for_status(names_holders)
            assert (paused.state, paused.step) == ("paused", status.step)
            assert paused.reason.startswith("chunks 0")
            scenario.wait_until(lambda: names_holders(scenario.recorder.status))
        scenario.wait_for_progress()
    scenario.check_promises()


def test_running_job_pauses_while_its_holders_are_frozen(create_scenario):
    scenario = create_scenario()
    survivor, *others = scenario.cluster.nodes
    processes = [process for node in others for process in node.list_processes()]
    with (
        scenario.freeze_processes("freeze node", others[0], processes),
        scenario.recorder.record_fault("outage", "three nodes", is_outage=True),
    ):
        assert survivor.name not in scenario.wait_for_pause().reason
        scenario.wait_until(lambda: scenario.recorder.status.state == "paused")
    scenario.check_promises()


@in_both_formats
def test_job_shrinks_to_two_nodes_one_loss_at_a_time(create_scenario):
    scenario = create_scenario(node_count=5, strategy="random")
    nodes = scenario.cluster.nodes
    with scenario.kill_members("kill node", nodes[:1]):
        scenario.wait_for_progress()
        with scenario.kill_members("kill node", nodes[1:2]):
            scenario.wait_for_progress()
            with scenario.kill_members("kill node", nodes[2:3]):
                scenario.wait_for_progress()
                for node in nodes[:3]:
                    shutil.rmtree(node.directory)
    scenario.check_promises()


@pytest.mark.parametrize("action", ["kill", "freeze"])
def test_planner_process_fails(create_scenario, action):
    scenario = create_scenario()
    (controller,) = scenario.cluster.controllers
    inject_fault = scenario.kill_processes if action == "kill" else scenario.freeze_processes
    with (
        inject_fault(f"{action} planner", controller, controller.list_children()),
        scenario.kill_members("kill node", [scenario.find_computing_node()]),
    ):
        scenario.wait_for_progress()
    scenario.check_promises()


def test_zygote_is_frozen(create_scenario):
    scenario = create_scenario()
    node = scenario.find_computing_node()
    with (
        scenario.freeze_processes("freeze zygote", node, node.list_children()),
        scenario.inject_fault("kill", "worker", node),
    ):
        scenario.wait_for_progress()
    scenario.check_promises()


@pytest.mark.parametrize("phase", ["compute", "fence", "load"])
def test_thread_hangs_while_its_process_reports(create_scenario, phase):
    scenario = create_scenario()
    node = scenario.find_computing_node()
    with (
        scenario.recorder.record_fault("hung thread", phase),
        scenario.cluster.set_breakpoint(phase) as wait_for_member,
        contextlib.nullcontext()
        if phase == "compute"
        else scenario.inject_fault("kill", "worker", node),
    ):
        wait_for_member()
        scenario.wait_for_progress()
    scenario.check_promises()


def test_sqlite_cannot_write(create_scenario):
    """The limit on file sizes lets the log grow, but not the write-ahead log, which is longer."""
    scenario = create_scenario()
    (controller,) = scenario.cluster.controllers
    limits = controller.process.rlimit(resource.RLIMIT_FSIZE)
    with scenario.recorder.record_fault("full disk", controller.name):
        size_limit = controller.log_path.stat().st_size + 4096
        controller.process.rlimit(resource.RLIMIT_FSIZE, (size_limit, limits[1]))
        scenario.wait_until(lambda: controller.log_path.read_text().count("repeating") >= 5)
        controller.process.rlimit(resource.RLIMIT_FSIZE, limits)
    scenario.check_promises()


def test_etcd_loses_its_quorum(create_scenario):
    scenario = create_scenario(controller_count=3)
    cluster = scenario.cluster
    controller = cluster.find_active_controller()
    with scenario.kill_members("kill etcd", cluster.etcd_members[:2]):
        scenario.wait_until(lambda: "store is unreachable" in controller.log_path.read_text())
    scenario.check_promises()


def test_wiped_etcd_member_is_replaced_and_carries_the_quorum(create_scenario):
    scenario = create_scenario(controller_count=3)
    cluster = scenario.cluster
    wiped = cluster.find_etcd_leader()
    with scenario.kill_members("empty etcd disk", [wiped]):
        shutil.rmtree(wiped.directory)
        scenario.wait_for_progress()
        cluster.replace_etcd_member(wiped)
    cluster.find_etcd_leader()
    other = next(member for member in cluster.etcd_members if member is not wiped)
    with scenario.kill_members("kill etcd", [other]):
        scenario.wait_for_progress()
    scenario.check_promises()


def test_restored_metadata_never_shows_an_earlier_step(create_scenario):
    """The witnesses supply the last step, the pause, every history row and the exports' pins."""
    scenario = create_scenario()
    (controller,) = scenario.cluster.controllers
    with scenario.kill_members("kill controller", [controller]):
        disks.save_snapshot(controller)
    scenario.wait_for_progress()
    scenario.wait_for_progress()
    status = scenario.pause_job()
    scenario.wait_until(lambda: scenario.get_status().copy_count == 2)
    with scenario.kill_members("old metadata", [controller]):
        disks.restore_snapshot(controller)
    restored = scenario.get_status()
    assert (restored.step, restored.reason) == (status.step, "paused by a user")
    scenario.client.resume_job(status.job_id)
    scenario.wait_for_progress()
    scenario.check_promises()


@pytest.mark.parametrize("role", ["agent", "controller"])
def test_export_survives_a_fault_while_it_reads(create_scenario, role):
    scenario = create_scenario(controller_count=3 if role == "controller" else 1)
    cluster = scenario.cluster
    scenario.wait_for_progress()
    controller = cluster.find_active_controller()
    with cluster.set_breakpoint("export") as wait_for_member:
        node = wait_for_member()
        fault_time = history.get_time()
        with scenario.inject_fault("kill", role, node if role == "agent" else controller):
            scenario.wait_for_progress()
    scenario.check_promises()
    requests = checker.Record(history.read_events(scenario.recorder.path)).requests
    (export,) = (
        request
        for request in requests
        if request.operation == "export" and request.sent_at < fault_time < request.received_at
    )
    assert isinstance(export.reply, history.Exported), export


def test_paused_job_is_repaired_while_another_node_keeps_crashing(create_scenario):
    scenario = create_scenario()
    cluster = scenario.cluster
    status = scenario.pause_job()
    lost, holder = (cluster.get_member(copy.node_name) for copy in scenario.find_copies(status))
    crashing, spare = (node for node in cluster.nodes if node not in (lost, holder))

    def restart_node_and_count_copies():
        with scenario.kill_members("kill node", [crashing]):
            pass
        time.sleep(CRASH_INTERVAL_SECONDS)
        return len(
            disks.find_valid_copies([holder, crashing, spare], status.job_id, status.latest)[0]
        )

    with scenario.kill_members("kill node", [lost]):
        scenario.wait_until(lambda: restart_node_and_count_copies() >= 2)
    scenario.client.resume_job(status.job_id)
    scenario.check_promises()
