"""Disks that fail reads, logs that fail replay, and a directory of another cluster."""

import functools
import re
import shutil

from soapstone.protocol.identity import CLUSTER_FILE_NAME
from soapstone.spec.job import Checkpoint
from soapstone.storage import snapshots, writer
from soapstone.storage.cluster_identity import ClusterIdentityFile
from soapstone.storage.replica_files import REPLICA_DIRECTORY_NAME
from tests.support.commands import read_tree, wait_until
from tests.support.engines import run_reference
from tests.support.faults import disks
from tests.support.faults.cluster import Cluster
from tests.support.faults.patches import wrap_function
from tests.support.jobs import build_tiny_job
from tests.support.replica_files import ENTRIES, build_copy, open_files


def get_problem(scenario, node):
    statuses = scenario.client.list_nodes()
    return next(status.problem or "" for status in statuses if status.node.name == node.name)


def wait_for_copies_elsewhere(scenario, node, status):
    others = [other for other in scenario.cluster.nodes if other is not node]
    scenario.wait_until(lambda: disks.has_two_copies(others, status.job_id, status.latest))


def test_an_unreadable_disk_is_replaced_and_its_copies_are_trimmed_later(create_scenario):
    scenario = create_scenario(node_count=3)
    status = scenario.pause_job()
    node = scenario.cluster.get_member(scenario.find_copies(status)[0].node_name)
    with scenario.break_disks("unreadable", [node]):
        scenario.wait_until(lambda: "Input/output error" in get_problem(scenario, node))
        wait_for_copies_elsewhere(scenario, node, status)

    def has_exactly_two_copies():
        copies = disks.find_valid_copies(scenario.cluster.nodes, status.job_id, status.latest)
        return {len(holders) for holders in copies.values()} == {2}

    scenario.wait_until(has_exactly_two_copies)
    scenario.client.resume_job(status.job_id)
    scenario.check_promises()


def test_a_job_continues_after_read_errors_on_all_holders(create_scenario):
    scenario = create_scenario(node_count=2)
    with scenario.break_disks("unreadable", scenario.cluster.nodes):
        scenario.wait_for_status(lambda status: status.state == "paused" and not status.copy_count)
    scenario.wait_for_progress()
    scenario.check_promises()


def log_wrong_coefficients(flag_path, is_once=False):
    """Write logs with valid checksums that replay to wrong states, while `flag_path` exists."""

    def build_update(original, coefficients, digest):
        divisor = 2 if flag_path.exists() else 1
        if is_once:
            flag_path.unlink(missing_ok=True)
        return original(tuple(value / divisor for value in coefficients), digest)

    wrap_function(writer, "LoggedUpdate", build_update)


def skip_replay():
    """Commit logs without a replay, as the releases with format versions 1 and 2 did."""
    wrap_function(writer.StateWriter, "_request_replay", lambda *_: None)
    wrap_function(snapshots, "derives_snapshots", lambda *_: False)


def test_a_step_whose_log_fails_replay_is_not_committed(launcher, tmp_path):
    job = build_tiny_job(tmp_path, last_step=6, checkpoint=Checkpoint(snapshot_every=8))
    flag_path = tmp_path / "wrong-logs"
    flag_path.touch()
    mutations = [functools.partial(log_wrong_coefficients, flag_path, is_once=True)]
    with Cluster(launcher, tmp_path / "cluster", 2, mutations=mutations) as cluster:
        job_id = cluster.client.submit_job(job, strategy="fsdp")
        wait_until(lambda: cluster.client.get_status(job_id).state == "finished")
        status = cluster.client.get_status(job_id)
    assert status.recovery_count >= 1
    assert status.latest.digest == run_reference(job)[-1][1]
    reports = [
        (node.name, holder)
        for node in cluster.nodes
        for holder in re.findall(
            r"replays to another state on node (\w+)", node.log_path.read_text()
        )
    ]
    assert reports and all(owner != holder for owner, holder in reports)


def test_a_job_whose_logs_fail_replay_pauses_until_a_rebuild(launcher, tmp_path):
    checkpoint = Checkpoint(keep_every=10**5, snapshot_every=8)
    job = build_tiny_job(tmp_path, last_step=10**6, checkpoint=checkpoint)
    flag_path = tmp_path / "wrong-logs"
    flag_path.touch()
    mutations = [functools.partial(log_wrong_coefficients, flag_path), skip_replay]
    with Cluster(launcher, tmp_path / "cluster", 3, mutations=mutations) as cluster:
        client = cluster.client
        job_id = client.submit_job(job, strategy="fsdp")
        wait_until(lambda: client.get_status(job_id).step >= 3)
        step = client.pause_job(job_id).step
        flag_path.unlink()
        client.resume_job(job_id)
        wait_until(lambda: "copy lost or corrupt" in (client.get_status(job_id).reason or ""))
        status = client.get_status(job_id)
        assert (status.state, status.step, status.copy_count) == ("paused", step, 0)
        assert not any(node.problem for node in client.list_nodes())
        client.rebuild_job(job_id)
        wait_until(lambda: client.get_status(job_id).step > step)


def test_a_directory_of_another_cluster_is_neither_counted_nor_changed(create_scenario, tmp_path):
    scenario = create_scenario(node_count=3)
    status = scenario.pause_job()
    node = scenario.cluster.get_member(scenario.find_copies(status)[0].node_name)
    with scenario.inject_fault("kill", "agent", node):
        ClusterIdentityFile(node.directory, "another secret").record_join("another-id")
        shutil.rmtree(node.directory / REPLICA_DIRECTORY_NAME)
        with open_files(tmp_path / "replica") as replica:
            replica.handle_request(build_copy(ENTRIES))
            shutil.copytree(tmp_path / "replica", node.directory / REPLICA_DIRECTORY_NAME)
        (node.directory / "jobs" / status.job_id / "1-1-1.partial").touch()
        files = read_tree(node.directory)
    scenario.wait_until(lambda: "another cluster" in get_problem(scenario, node))
    wait_for_copies_elsewhere(scenario, node, status)
    scenario.client.resume_job(status.job_id)
    scenario.wait_for_progress()
    assert read_tree(node.directory) == files
    with scenario.inject_fault("kill", "agent", node):
        (node.directory / CLUSTER_FILE_NAME).unlink()
    scenario.cluster.wait_for_witnesses(scenario.cluster.nodes)
    (diverged_path,) = node.directory.glob("replica.diverged-*")
    scenario.wait_until(
        lambda: any(str(diverged_path) in n.set_aside_paths for n in scenario.client.list_nodes())
    )
    scenario.check_promises()
