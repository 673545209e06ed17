"""The API shows no job whose step absent nodes may have passed, until an operator accepts it."""

import threading

import msgspec
import pytest
import requests

from soapstone.client import Client
from soapstone.controller.metadata.layout import Metadata
from soapstone.controller.metadata.rollback import RESTORED_KEY, read_rollback
from soapstone.controller.restore.evidence import RollbackCause
from soapstone.controller.restore.host_file import HostFile
from soapstone.operations.doctor import examine_cluster
from soapstone.protocol import api
from soapstone.protocol.identity import derive_job_id
from soapstone.protocol.registry import Limits
from soapstone.protocol.request_order import REQUEST_COUNT_HEADER, REQUEST_ID_HEADER
from tests.simulation.training import build_job
from tests.support.commands import wait_until
from tests.support.controllers import TOKEN
from tests.support.threaded_controller import GatedStore, ThreadedController


@pytest.fixture
def restored(tmp_path):
    """Yield a restored controller, a job id and a user's token. Two nodes are absent."""
    with ThreadedController(tmp_path) as controller:
        job_id = controller.client.submit_job(build_job())
        token = controller.client.add_user("ada", Limits())
        assert Metadata(controller.store).read_nodes() == []
        controller.store.mark.raise_revision(10**6)
        HostFile(tmp_path / "hosts.json").add_hosts({"node0": "host0", "node1": "host1"})
    with ThreadedController(tmp_path) as controller:
        yield controller, job_id, token


def test_nodes_that_only_the_controllers_directory_knows_are_awaited(restored):
    controller, job_id, _ = restored
    assert controller.client.get_metadata_health().awaited_nodes == ("node0", "node1")
    assert controller.send_request("GET", f"/jobs/{job_id}")[0] == 503


def test_a_controller_that_missed_writes_suspects_the_majority_until_all_members_agree(tmp_path):
    with ThreadedController(tmp_path):
        HostFile(tmp_path / "hosts.json").add_hosts({"node0": "host0", "node1": "host1"})
    store, are_members_equal = GatedStore(tmp_path / "metadata.sqlite"), threading.Event()
    store.mark.suspicion = RollbackCause.ABSENCE
    store.is_on_all_replicas = lambda key: are_members_equal.is_set()
    with ThreadedController(tmp_path, store) as controller:
        evidence = controller.controller.active.coordinator.restoration.evidence
        wait_until(lambda: evidence.may_be_stale_majority, 60)
        are_members_equal.set()
        wait_until(lambda: not evidence.may_be_stale_majority, 60)


def drain_absent_nodes(controller):
    controller.client.set_draining(["node0", "node1"], True)
    wait_until(lambda: controller.call_in_loop(lambda a: a.coordinator.restoration.is_complete))


def test_a_refused_rebuild_accepts_no_unconfirmed_step(restored):
    controller, job_id, _ = restored
    drain_absent_nodes(controller)
    status, body = controller.send_request("POST", f"/jobs/{job_id}/rebuild")
    assert (status, b"`cancel` accepts its recorded step" in body) == (400, True)
    assert controller.send_request("GET", f"/jobs/{job_id}")[0] == 503


def test_doctor_names_an_unconfirmed_job_and_checks_the_nodes(restored):
    controller, job_id, _ = restored
    drain_absent_nodes(controller)
    findings = examine_cluster(controller.client, controller.address, None, None)
    errors = {item.check: item.message for item in findings if item.level == "error"}
    assert job_id in errors["metadata"]
    assert "healthy hosts: 0" in errors["nodes"]


def test_only_an_operators_command_accepts_an_unconfirmed_step(restored):
    controller, job_id, token = restored
    drain_absent_nodes(controller)
    for method, path in [("GET", ""), ("GET", f"/{job_id}"), ("POST", f"/{job_id}/cancel")]:
        status, body = controller.send_request(method, f"/jobs{path}", token=token)
        assert (status, job_id.encode() in body) == (503, True)
    assert controller.client.cancel_job(job_id).state == "cancelled"
    assert Client(controller.address, token).get_status(job_id).state == "cancelled"


def submit_queued_job(controller):
    """Return the id of a job that is stored, whether or not its submission was answered."""
    body = msgspec.json.encode(api.Submission(api.Specification(build_job()), "key"))
    controller.send_request("POST", "/jobs", body)
    return derive_job_id("key", "operator")


def test_a_job_that_is_submitted_after_a_restore_is_confirmed(restored):
    controller, job_id, _ = restored
    drain_absent_nodes(controller)
    new_id = submit_queued_job(controller)
    assert controller.client.get_metadata_health().unconfirmed_job_ids == (job_id,)
    assert controller.client.get_status(new_id).state == "queued"


@pytest.mark.parametrize("is_restored_again", [False, True])
def test_accepted_steps_outlast_a_restart_but_no_further_restore(tmp_path, is_restored_again):
    with ThreadedController(tmp_path) as controller:
        job_ids = [controller.client.submit_job(build_job()) for _ in range(2)]
        controller.store.mark.raise_revision(10**6)
        HostFile(tmp_path / "hosts.json").add_hosts({"node0": "host0", "node1": "host1"})
    with ThreadedController(tmp_path) as controller:
        drain_absent_nodes(controller)
        job_ids.append(submit_queued_job(controller))
        controller.client.cancel_job(job_ids[0])
    store = GatedStore(tmp_path / "metadata.sqlite")
    if is_restored_again:
        store.mark.suspicion = RollbackCause.NEW_CLUSTER
    with ThreadedController(tmp_path, store) as controller:
        drain_absent_nodes(controller)
        expected_ids = job_ids if is_restored_again else job_ids[1:2]
        assert controller.client.get_metadata_health().unconfirmed_job_ids == tuple(expected_ids)


@pytest.mark.parametrize("command", ["submit", "cancel"])
def test_a_command_waits_until_its_accepted_step_is_stored(restored, command):
    controller, job_id, _ = restored
    drain_absent_nodes(controller)
    wait_until(lambda: read_rollback(controller.store).abandoned_nodes)
    controller.store.blocked_prefix = RESTORED_KEY
    if command == "submit":
        assert Metadata(controller.store).read_record(submit_queued_job(controller)) is None
    else:
        assert controller.send_request("POST", f"/jobs/{job_id}/cancel")[0] == 503


def test_a_duplicate_of_a_cancel_from_before_the_restore_accepts_no_step(tmp_path):
    def send_cancel(count):
        headers = {"Authorization": f"Bearer {TOKEN}", REQUEST_ID_HEADER: "first"}
        url = f"http://{controller.address}{api.API_PREFIX}/jobs/{job_id}/cancel"
        return session.post(url, headers=headers | {REQUEST_COUNT_HEADER: str(count)})

    with requests.Session() as session:
        session.trust_env = False
        with ThreadedController(tmp_path) as controller:
            job_id = controller.client.submit_job(build_job())
            count = send_cancel(0).json()["request_count"]
            assert send_cancel(count).status_code == 200
            controller.client.resume_job(job_id)
            controller.store.mark.raise_revision(10**6)
            HostFile(tmp_path / "hosts.json").add_hosts({"node0": "host0", "node1": "host1"})
        with ThreadedController(tmp_path) as controller:
            drain_absent_nodes(controller)
            assert send_cancel(count).status_code == 503
            assert controller.client.get_metadata_health().unconfirmed_job_ids == (job_id,)
