"""A request applies at most once, and never after a later one, whatever the network does."""

import shutil
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from soapstone.client import Client, ClusterUnavailableError, UpdateConflictError, http
from soapstone.client.arguments import parse_address
from soapstone.protocol.registry import Limits
from soapstone.protocol.request_order import RECENT_ID_COUNT
from soapstone.spec.errors import InputError
from tests.support.controllers import TOKEN
from tests.support.simulation.training import build_job
from tests.support.threaded_controller import ThreadedController

fetch_response = http.fetch_response


class FaultyNetwork:
    """Records the client's attempts, and loses the requests or responses that a test selects."""

    def __init__(self):
        self.attempts = []
        self.should_lose_request = lambda: False
        self._on_lost_response = None

    def fetch_response(self, url, method, path, context, timeout_seconds, body, headers):
        attempt = (method, path, context, 120, body, dict(headers))
        if method != "GET":
            self.attempts.append(attempt)
            if self.should_lose_request():
                raise TimeoutError("the request is delayed")
        response = fetch_response(url, *attempt)
        if method != "GET" and response.status == 200 and (callback := self._on_lost_response):
            self._on_lost_response = None
            callback()
            raise TimeoutError("the response is lost")
        return response

    def lose_next_response(self, callback=lambda: None):
        """Lose the next response to a command that has applied, after calling `callback`."""
        self._on_lost_response = callback

    def deliver_again(self, controller, attempts):
        for attempt in attempts:
            fetch_response(parse_address(controller.address), *attempt)


@pytest.fixture
def network(monkeypatch):
    network = FaultyNetwork()
    monkeypatch.setattr(http, "fetch_response", network.fetch_response)
    return network


@pytest.fixture
def controller(tmp_path):
    with ThreadedController(tmp_path) as controller:
        yield controller


def rename_job(client, job_id, name):
    return client.modify_job(job_id, lambda old: replace(old, job=replace(old.job, name=name)))


def read_state(client, job_id):
    status = client.get_status(job_id)
    job_state = status.is_final, status.is_held, status.name
    return job_state, client.list_users()


COMMAND_PAIRS = {
    "resume, cancel": (Client.resume_job, Client.cancel_job),
    "pause, resume": (Client.pause_job, Client.resume_job),
    "cancel, resume": (Client.cancel_job, Client.resume_job),
    "update": (lambda c, key: rename_job(c, key, "a"), lambda c, key: rename_job(c, key, "job")),
    "quota": (
        lambda c, _: c.set_limits("ada", Limits(node_quota=1)),
        lambda c, _: c.set_limits("ada", Limits(node_quota=2)),
    ),
    "remove, add": (
        lambda c, _: c.remove_user("ada"),
        lambda c, _: (c.remove_user("ada"), c.add_user("ada")),
    ),
}


@pytest.mark.parametrize("name", COMMAND_PAIRS)
def test_a_delayed_attempt_does_not_undo_a_later_command_after_a_failover(tmp_path, network, name):
    first_command, second_command = COMMAND_PAIRS[name]
    with ThreadedController(tmp_path) as controller:
        client = controller.client
        job_id = client.submit_job(build_job(name="job"))
        client.add_user("ada")
        network.attempts.clear()
        first_command(client, job_id)
        delayed = list(network.attempts)
        second_command(client, job_id)
        expected = read_state(client, job_id)
    with ThreadedController(tmp_path) as controller:
        network.deliver_again(controller, delayed)
        assert read_state(controller.client, job_id) == expected


@pytest.mark.parametrize("lost_index", [0, 1])
def test_an_abandoned_request_does_not_apply_after_a_later_one(controller, network, lost_index):
    client = controller.client
    job_id = client.submit_job(build_job())
    client.cancel_job(job_id)
    network.attempts.clear()
    network.should_lose_request = lambda: len(network.attempts) > lost_index
    with pytest.raises(ClusterUnavailableError):
        Client(controller.address, TOKEN, timeout_seconds=0).resume_job(job_id)
    delayed = list(network.attempts)
    network.should_lose_request = lambda: False
    client.cancel_job(job_id)  # It changes nothing but the request count.
    network.deliver_again(controller, delayed)
    assert client.get_status(job_id).state == "cancelled"


def test_a_refused_request_does_not_apply_later(controller, network):
    client = controller.client
    job_id = client.submit_job(build_job())
    with pytest.raises(InputError, match="cancel it before deleting it"):
        client.delete_job(job_id)
    controller.call_in_loop(lambda active: active.coordinator.jobs[job_id].fail("injected"))
    network.deliver_again(controller, network.attempts)
    assert client.get_status(job_id).job_id == job_id


def test_an_attempt_whose_id_was_evicted_does_not_apply_again(controller, network):
    client = controller.client
    job_id = client.submit_job(build_job())
    client.pause_job(job_id)
    client.resume_job(job_id)
    delayed = list(network.attempts)
    for _ in range(RECENT_ID_COUNT + 1):
        client.cancel_job(job_id)
    network.deliver_again(controller, delayed)
    assert client.get_status(job_id).state == "cancelled"

    network.lose_next_response(lambda: [client.cancel_job(job_id) for _ in range(RECENT_ID_COUNT)])
    with pytest.raises(ClusterUnavailableError, match="no longer knows whether"):
        client.resume_job(job_id)
    assert client.get_status(job_id).state == "cancelled"

    network.attempts.clear()
    network.should_lose_request = lambda: len(network.attempts) == 1
    assert client.resume_job(job_id).state == "queued"


def test_an_update_with_a_lost_response_applies_once(controller, network):
    client = controller.client
    other = Client(controller.address, TOKEN)
    job_id = client.submit_job(build_job())
    stale = client.get_specification(job_id)
    network.lose_next_response(lambda: rename_job(other, job_id, "second"))
    rename_job(client, job_id, "first")
    assert client.get_status(job_id).name == "second"
    with pytest.raises(UpdateConflictError):
        client.update_job(job_id, stale)


def test_a_revoked_token_stays_revoked(controller, network):
    controller.client.add_user("ada")
    revoked_token = controller.client.replace_token("ada")
    delayed = list(network.attempts)
    new_token = controller.client.replace_token("ada")
    network.deliver_again(controller, delayed)
    assert controller.send_request("GET", "/users", token=revoked_token)[0] == 401
    assert controller.send_request("GET", "/users", token=new_token)[0] == 200


def test_a_user_gets_its_own_new_token_after_a_lost_response(controller, network):
    admin = Client(controller.address, controller.client.add_user("ada", Limits(is_operator=True)))
    network.lose_next_response()
    assert "ada" in Client(controller.address, admin.replace_token("ada")).list_users()


def test_concurrent_requests_all_apply(controller):
    names = [f"user{index:02}" for index in range(16)]
    with ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(controller.client.add_user, names))
    assert list(controller.client.list_users()) == names


RESPONSE = b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length: 2\r\n\r\n{}"


def test_a_response_that_is_cut_anywhere_is_repeated():
    def serve_responses(listener):
        for length in range(len(RESPONSE) + 1):
            with listener.accept()[0] as connection, connection.makefile("rb") as reader:
                while reader.readline().strip():
                    pass
                connection.sendall(RESPONSE[:length])

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve_responses, args=[listener], daemon=True).start()
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        assert Client(",".join([address] * len(RESPONSE)), TOKEN, 120).list_users() == {}


@pytest.mark.parametrize(
    "name", ["recomputation-progress", "verified-1", "recent-step-1", "before-spike-1"]
)
def test_the_names_of_the_controllers_pins_are_reserved(controller, name):
    with pytest.raises(InputError, match="reserved"):
        controller.client.pin_step(controller.client.submit_job(build_job()), name)


def test_an_update_that_admission_has_refused_does_not_apply_later(tmp_path, network):
    job = build_job()
    with ThreadedController(tmp_path) as controller:
        job_id = controller.client.submit_job(job)
    with ThreadedController(tmp_path, data_roots=("/other",)) as controller:
        network.attempts.clear()
        with pytest.raises(InputError, match="data_roots"):
            controller.client.modify_job(job_id, lambda old: replace(old, job=add_backups(old.job)))
    with ThreadedController(tmp_path, data_roots=("/backups",)) as controller:
        network.deliver_again(controller, network.attempts)
        assert controller.client.get_job(job_id) == job


def test_a_refused_submission_creates_no_job_later(tmp_path, network):
    job = add_backups(build_job())
    with (
        ThreadedController(tmp_path, data_roots=("/other",)) as controller,
        pytest.raises(InputError, match="data_roots"),
    ):
        controller.client.submit_job(job, idempotency_key="key")
    with ThreadedController(tmp_path, data_roots=("/backups",)) as controller:
        network.deliver_again(controller, network.attempts)
        assert controller.client.list_jobs() == []
        job_id = controller.client.submit_job(job, idempotency_key="key")
        network.deliver_again(controller, network.attempts)
        assert [status.job_id for status in controller.client.list_jobs()] == [job_id]


def add_backups(job):
    return replace(job, checkpoint=replace(job.checkpoint, backup_url="/backups"))


def test_a_stale_update_conflicts_also_if_it_equals_the_current_specification(controller):
    client = controller.client
    other = Client(controller.address, TOKEN)
    job_id = client.submit_job(build_job())
    stale = client.get_specification(job_id)
    rename_job(other, job_id, "new")
    with pytest.raises(UpdateConflictError):
        client.update_job(job_id, replace(stale, job=replace(stale.job, name="new")))


@pytest.mark.parametrize("has_earlier_request", [False, True])
def test_a_delayed_attempt_does_not_apply_after_a_restore(tmp_path, network, has_earlier_request):
    original_path = tmp_path / "original"
    restored_path = tmp_path / "restored"
    original_path.mkdir()
    with ThreadedController(original_path) as controller:
        job_id = controller.client.submit_job(build_job())
        if has_earlier_request:
            controller.client.resume_job(job_id)
    shutil.copytree(original_path, restored_path)
    with ThreadedController(original_path) as controller:
        network.attempts.clear()
        controller.client.pause_job(job_id)
        delayed = list(network.attempts)
        controller.client.resume_job(job_id)
    shutil.copytree(restored_path, original_path, dirs_exist_ok=True)
    with ThreadedController(original_path) as controller:
        network.deliver_again(controller, delayed)
        assert not controller.client.get_status(job_id).is_held
