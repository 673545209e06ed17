"""While the nodes are away, no command that a restore must keep is acknowledged."""

import re

import msgspec
import pytest
from msgspec.structs import replace

from soapstone import client as client_module
from soapstone.client import Client, ClusterUnavailableError
from soapstone.controller.quarantine import quarantine_node
from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.record import Pin, StoredCheckpoint
from soapstone.protocol.registry import Limits
from tests.simulation.training import build_job
from tests.simulation.world import build_node
from tests.support.controllers import TOKEN
from tests.support.stores import build_retain
from tests.support.threaded_controller import ThreadedController

# The controller has no planner, and sizes no job for nodes that only store.
NODES = {name: replace(build_node(name), gflops_per_core=0) for name in ("node0", "node1")}


@pytest.fixture
def cluster(tmp_path):
    """Yield a controller whose two nodes are absent, and the id of a queued job."""
    with ThreadedController(tmp_path) as controller:
        job_id = controller.client.submit_job(build_job())
        controller.call_in_loop(lambda active: active.coordinator.membership.known.update(NODES))
        yield controller, job_id


def test_a_command_says_which_nodes_it_waits_for(cluster):
    controller, job_id = cluster
    controller.client.set_draining(["node0"], False)  # It returns once the nodes are overdue.
    account = msgspec.json.encode({"token_hash": "0" * 64})
    for method, path, body in (
        ("POST", f"/jobs/{job_id}/pause", None),
        ("POST", f"/jobs/{job_id}/resume", None),
        ("PUT", "/users/ada", account),
    ):
        status, response = controller.send_request(method, path, body)
        assert (status, b"node1 (disconnected)" in response) == (503, True)
    with pytest.raises(ClusterUnavailableError):
        Client(controller.address, TOKEN, 1).submit_job(build_job())
    assert (len(controller.client.list_jobs()), controller.client.list_users()) == (1, {})
    controller.client.set_draining(["node0"], True)
    client = Client(controller.address, controller.client.add_user("bob", Limits()))
    controller.client.set_draining(["node0"], False)
    body = msgspec.json.encode({"token_hash": "1" * 64})
    assert controller.send_request("PUT", "/users/bob/token", body)[0] == 503
    assert client.get_status(job_id).state != "cancelled"


def test_cancel_unpin_and_delete_take_effect_but_are_acknowledged_only_with_copies(cluster):
    controller, job_id = cluster
    client = controller.client

    def assert_unacknowledged(method, path):
        status, response = controller.send_request(method, f"/jobs/{job_id}{path}")
        assert (status, b"has taken effect" in response) == (503, True)
        assert [item.state for item in client.list_jobs()] == (["cancelled"] if path else [])

    def add_pins(active):
        writer = active.coordinator.jobs[job_id].writer
        checkpoint = build_retain(1, StateKey(1, 1)).confirmed
        stored = StoredCheckpoint(checkpoint, writer.add_blob(msgspec.msgpack.encode(())))
        writer.update(pins=(Pin("best", stored), Pin("export", stored, 3600), Pin("other", stored)))

    def list_pin_names(active):
        return [pin.name for pin in active.coordinator.jobs[job_id].writer.confirmed.pins]

    assert_unacknowledged("POST", "/cancel")
    controller.call_in_loop(add_pins)
    # A pin with `lifetime_seconds` expires if a restore brings it back, so it needs no copies.
    for _ in range(2):
        assert controller.send_request("DELETE", f"/jobs/{job_id}/pins/export")[0] == 200
    assert controller.call_in_loop(list_pin_names) == ["best", "other"]
    for _ in range(2):  # The repeated request finds no pin, and still needs the copies.
        assert_unacknowledged("DELETE", "/pins/best")
        assert controller.call_in_loop(list_pin_names) == ["other"]
    assert_unacknowledged("DELETE", "")
    client.set_draining(["node0"], True)
    client.delete_job(job_id)


def test_a_quarantined_host_is_expected_to_store_a_command(cluster):
    controller, job_id = cluster
    controller.client.set_draining(["node0"], False)  # It returns once the nodes are overdue.
    controller.call_in_loop(lambda active: quarantine_node(active.coordinator, "node0", "wrong"))
    status, response = controller.send_request("POST", f"/jobs/{job_id}/cancel")
    assert (status, b"has taken effect" in response) == (503, True)
    controller.client.set_draining(["node0"], True)
    assert controller.client.cancel_job(job_id).state == "cancelled"


@pytest.fixture
def late_failure(cluster, monkeypatch):
    """A host fails just after the check, and the client's timeout ends at the first such answer."""

    def fetch_response(*arguments):
        response = original(*arguments)
        if b"has taken effect" in response.body:
            raise ClusterUnavailableError(response.body.decode())
        return response

    original = client_module._fetch_response
    monkeypatch.setattr(client_module, "_fetch_response", fetch_response)
    cluster[0].controller.active.check_two_hosts = lambda: None
    return cluster[0]


@pytest.mark.parametrize("method", ["add_user", "replace_token"])
def test_an_unacknowledged_command_reports_its_new_token(late_failure, method):
    client = late_failure.client
    if method == "replace_token":
        client.set_draining(["node0"], True)
        client.add_user("ada")
        client.set_draining(["node0"], False)
    with pytest.raises(ClusterUnavailableError) as error:
        getattr(client, method)("ada")
    (token,) = re.findall("[0-9a-f]{64}", str(error.value))
    assert Client(late_failure.address, token, 120).list_users() == {"ada": Limits()}


def test_an_unacknowledged_submission_reports_its_key(late_failure):
    with pytest.raises(ClusterUnavailableError) as error:
        late_failure.client.submit_job(build_job())
    (key,) = re.findall("idempotency key ([0-9a-f]+)", str(error.value))
    assert late_failure.client.find_submission(key).job_id in str(error.value)
