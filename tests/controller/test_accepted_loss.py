"""Restored metadata without enough witnesses is served only after `recover --accept-loss`."""

import time
from pathlib import Path

import msgspec
import pytest
import requests
from msgspec.structs import replace

from soapstone.client import Client
from soapstone.controller.log.service import LogService
from soapstone.operations.doctor import examine_cluster
from soapstone.protocol import api
from soapstone.protocol.identity import get_timeline, replace_timeline
from soapstone.protocol.request_order import REQUEST_COUNT_HEADER, REQUEST_ID_HEADER
from soapstone.spec.errors import InputError, SoapstoneError
from soapstone.spec.job import Ancestor
from tests.support.commands import wait_until
from tests.support.controllers import TOKEN
from tests.support.local_clusters import UserSession
from tests.support.witnessed_cluster import WAITING_JOB, WitnessedCluster


@pytest.fixture
def cluster(tmp_path):
    with WitnessedCluster(tmp_path) as cluster:
        yield cluster


def lose_later_command(cluster):
    """Restore a snapshot from before a command that only absent witnesses have seen."""
    cluster.wait_for_witnesses(cluster.nodes)
    cluster.save_snapshot()
    cluster.disconnect_nodes(["node2"])
    cluster.client.add_user("lost")
    cluster.restore_snapshot(["node2"])
    cluster.wait_for_problem("1 of 3")


def test_no_command_and_no_drain_ends_the_wait(cluster):
    job_id = cluster.client.submit_job(WAITING_JOB)
    token = cluster.client.add_user("ada")
    lose_later_command(cluster)
    drain = msgspec.json.encode(api.DrainChange(("node0", "node1"), True))
    submission = msgspec.json.encode(api.Submission(api.Specification(WAITING_JOB), "key"))
    for method, path, body in (
        ("POST", "/drains", drain),
        ("POST", f"/jobs/{job_id}/rebuild", None),
        ("POST", f"/jobs/{job_id}/cancel", None),
        ("POST", "/jobs", submission),
        ("GET", f"/jobs/{job_id}", None),
        ("GET", "/jobs", None),
    ):
        status, response = cluster.controller.send_request(method, path, body)
        assert (path, status, b"node0" in response) == (path, 503, True)
    assert cluster.controller.send_request("POST", "/recovery", token=token)[0] != 200
    assert cluster.read_log_status().needed_nodes == ("node0", "node1")
    findings = examine_cluster(cluster.client, cluster.controller.address, None, None)
    assert any(item.level == "error" and "node1" in item.message for item in findings)
    cluster.connect_nodes(["node0"])
    assert [item.job_id for item in cluster.client.list_jobs()] == [job_id]
    assert list(cluster.client.list_users()) == ["ada", "lost"]


def test_an_override_seals_jobs_and_continues_the_unfinished_ones(cluster):
    queued_id, paused_id, cancelled_id = (
        cluster.client.submit_job(WAITING_JOB, idempotency_key=key) for key in "abc"
    )
    cluster.client.pause_job(paused_id)
    cluster.client.cancel_job(cancelled_id)
    lose_later_command(cluster)
    client = cluster.client
    assert set(client.get_recovery().job_ids) == {queued_id, paused_id}
    successors = client.accept_loss().successors
    timeline = cluster.read_log_status().timeline
    assert successors == {key: replace_timeline(key, timeline) for key in (queued_id, paused_id)}
    assert [client.get_status(successors[key]).is_held for key in (queued_id, paused_id)] == [
        False,
        True,
    ]
    for job_id in (queued_id, paused_id, cancelled_id):
        status = client.get_status(job_id)
        assert (status.state, status.successor_job_id) == ("cancelled", successors.get(job_id))
        with pytest.raises(InputError, match="sealed"):
            client.resume_job(job_id)
    job_ids = [client.submit_job(WAITING_JOB, idempotency_key=key) for key in "acd"]
    assert job_ids[:2] == [successors[queued_id], cancelled_id]
    assert get_timeline(job_ids[2]) == timeline != 0
    assert client.find_submission("a").job_id == successors[queued_id]


@pytest.mark.parametrize("is_restored_again", [False, True])
def test_successors_outlast_a_restart_and_a_further_restore(cluster, is_restored_again):
    job_id = cluster.client.submit_job(WAITING_JOB)
    lose_later_command(cluster)
    successor_id = cluster.client.accept_loss().successors[job_id]
    new_id = cluster.client.submit_job(WAITING_JOB)
    (cluster.restore_snapshot if is_restored_again else cluster.restart_controller)()
    states = {item.job_id: item.state == "cancelled" for item in cluster.client.list_jobs()}
    assert states == {job_id: True, successor_id: False, new_id: False}
    assert "lost" not in cluster.client.list_users()


def test_a_second_override_continues_the_successor_once(cluster):
    job_id = cluster.client.submit_job(WAITING_JOB, idempotency_key="key")
    lose_later_command(cluster)
    first_id = cluster.client.accept_loss().successors[job_id]
    for name in ("node0", "node1"):
        cluster.wipe_node(name)
    cluster.connect_nodes(["node0", "node1"])
    cluster.wait_for_witnesses(cluster.nodes)
    lose_later_command(cluster)
    successors = cluster.client.accept_loss().successors
    assert successors[job_id] == first_id != successors[first_id]
    unfinished = [item.job_id for item in cluster.client.list_jobs() if item.state != "cancelled"]
    assert unfinished == [successors[first_id]]
    assert cluster.client.submit_job(WAITING_JOB, idempotency_key="key") == successors[first_id]


def test_only_lost_steps_of_this_cluster_are_suspect(cluster):
    job_id = cluster.client.submit_job(WAITING_JOB)
    lose_later_command(cluster)
    client = cluster.client
    client.accept_loss()
    own = Ancestor("job-0123456789ab", 5, cluster_id=cluster.nodes["node2"].cluster_id, digest="1")
    for ancestor in (own, replace(own, job_id=job_id)):
        assert "has lost" in client.get_verdict([ancestor]).warning
    assert client.get_verdict([replace(own, cluster_id="other")]) == api.AncestorVerdict(None, None)


def test_a_duplicate_of_a_cancel_from_before_the_restore_cancels_no_successor(cluster):
    def send_cancel(count):
        headers = {"Authorization": f"Bearer {TOKEN}", REQUEST_ID_HEADER: "first"}
        url = f"http://{cluster.controller.address}{api.API_PREFIX}/jobs/{job_id}/cancel"
        return session.post(url, headers=headers | {REQUEST_COUNT_HEADER: str(count)})

    with requests.Session() as session:
        session.trust_env = False
        job_id = cluster.client.submit_job(WAITING_JOB)
        count = send_cancel(0).json()["request_count"]
        assert send_cancel(count).status_code == 200
        cluster.client.resume_job(job_id)
        lose_later_command(cluster)
        assert send_cancel(count).status_code == 503
        successor_id = cluster.client.accept_loss().successors[job_id]
        send_cancel(count)
        assert cluster.client.get_status(successor_id).state != "cancelled"


def test_an_override_gets_witnesses_after_the_clock_was_set_back(tmp_path, monkeypatch):
    monkeypatch.setattr(LogService, "get_unix_time", lambda _: time.time() + 10**6)
    with WitnessedCluster(tmp_path) as cluster:
        cluster.client.submit_job(WAITING_JOB)
        lose_controller_directory(cluster)
        monkeypatch.undo()
        cluster.start_controller([], is_embedded=True, has_stored_replicas=True)
        cluster.wait_for_problem("witness")
        cluster.client.accept_loss()
        cluster.connect_nodes(cluster.nodes)
        wait_until(lambda: sum(w.is_current for w in cluster.read_log_status().witnesses) == 3)
        assert cluster.client.submit_job(WAITING_JOB)


def lose_controller_directory(cluster):
    cluster.stop_controller()
    for path in filter(Path.is_file, cluster.database_path.parent.iterdir()):
        path.unlink()


def test_an_empty_store_answers_nothing_until_a_node_has_connected(cluster):
    job_id = cluster.client.submit_job(WAITING_JOB)
    lose_controller_directory(cluster)
    cluster.start_controller([], has_stored_replicas=None)
    wait_until(lambda: cluster.controller.controller.active)
    submission = msgspec.json.encode(api.Submission(api.Specification(WAITING_JOB), "key"))
    for request in (("POST", "/jobs", submission), ("GET", f"/jobs/{job_id}"), ("GET", "/jobs")):
        status, response = cluster.controller.send_request(*request)
        assert (status, b"start the nodes" in response) == (503, True)
    assert cluster.client.list_nodes() == []
    output = UserSession(cluster.controller.address, TOKEN).run("status")
    assert output == "no node has joined yet, so the jobs are not known; start the nodes\n"
    cluster.connect_nodes(cluster.nodes)
    assert [item.job_id for item in cluster.client.list_jobs()] == [job_id]


def test_users_who_are_added_again_after_a_restore_keep_their_jobs(cluster):
    def connect_user(token):
        return Client(cluster.controller.address, token, 120)

    old_tokens = {name: cluster.client.add_user(name) for name in ("ada", "bob")}
    job_ids = {n: connect_user(token).submit_job(WAITING_JOB) for n, token in old_tokens.items()}
    cluster.client.cancel_job(job_ids["bob"])
    lose_controller_directory(cluster)
    cluster.start_controller(token="new", has_stored_replicas=True)
    operator = connect_user("new")
    assert not operator.list_users()
    assert cluster.controller.send_request("GET", "/jobs", token=old_tokens["ada"])[0] == 401
    operator.add_user("carol")
    operator.remove_user("bob")
    assert connect_user(operator.add_user("ada")).pause_job(job_ids["ada"]).is_held
    with pytest.raises(SoapstoneError, match="removed account"):
        connect_user(operator.add_user("bob")).resume_job(job_ids["bob"])


def test_a_new_disk_that_joins_first_locks_out_no_old_node(cluster):
    cluster.client.submit_job(WAITING_JOB)
    lost_id = cluster.nodes["node1"].cluster_id
    lose_controller_directory(cluster)
    for name in ("node0", "node1"):
        cluster.wipe_node(name)
    cluster.nodes["node1"].cluster_id = lost_id
    cluster.start_controller(["node0"], has_stored_replicas=True)
    cluster.wait_for_problem("witness")
    cluster.client.accept_loss()
    cluster.wait_for_witnesses(["node0"])
    cluster.connect_nodes(["node1"])
    cluster.wait_for_witnesses(["node0", "node1"])
    cluster.restart_controller(["node0", "node1"])
    wait_until(lambda: sum(node.is_connected for node in cluster.client.list_nodes()) == 2)
    wait_until(lambda: cluster.nodes["node0"].cluster_id == cluster.nodes["node1"].cluster_id)
    assert cluster.nodes["node0"].cluster_id == lost_id
