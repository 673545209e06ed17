"""Every response comes from durable state of a current term, and goes to a current token."""

import asyncio
import socket
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest

from soapstone.client import Client
from soapstone.controller.commands import accounts, job_commands
from soapstone.controller.http import application, routes
from soapstone.controller.metadata.layout import Metadata
from soapstone.protocol import api
from soapstone.protocol.record import InactiveState, Recomputation
from soapstone.protocol.registry import Account, Limits
from soapstone.spec.errors import InputError
from soapstone.spec.job import Resources
from tests.support.commands import wait_until
from tests.support.history import generate_row, store_rows
from tests.support.simulation.training import build_job
from tests.support.threaded_controller import ThreadedController


@pytest.fixture
def controller(tmp_path):
    with ThreadedController(tmp_path) as controller:
        yield controller


@pytest.mark.parametrize(
    "path",
    [
        "/jobs/ID/specification",
        "/jobs/ID/plan",
        "/jobs/ID/timeline",
        "/jobs/ID/curves",
        "/jobs/ID/picture",
        "/nodes",
        "/cluster",
        "/attachments/" + "0" * 32,
    ],
)
def test_a_deposed_controller_answers_no_read(controller, path):
    job_id = controller.client.submit_job(build_job())
    controller.store.blocked_prefix = "pulse"  # Its heartbeat would end the term.
    controller.store.has_blocked.wait()
    controller.controller._prepare_store = asyncio.Event().wait  # It begins no further term.
    metadata = Metadata(controller.store)
    assert metadata.begin_term(metadata.read_leadership(), "other")
    assert controller.send_request("GET", path.replace("ID", job_id))[0] == 503


def test_curves_omit_rows_beyond_the_committed_step(controller):
    job_id = controller.client.submit_job(build_job())
    store_rows(controller.store, job_id, [generate_row(1)])
    status, body = controller.send_request("GET", f"/jobs/{job_id}/curves")
    assert (status, msgspec.json.decode(body)["points"]) == (200, [])


def test_a_job_is_shown_until_its_deletion_is_durable(controller, monkeypatch):
    client = controller.client
    job_id = client.submit_job(build_job())
    client.cancel_job(job_id)
    controller.store.blocked_prefix = "jobs/"
    with ThreadPoolExecutor() as executor:
        deletion = executor.submit(client.delete_job, job_id)
        controller.store.has_blocked.wait()
        try:
            assert client.get_status(job_id).state == "cancelled"
            assert [status.job_id for status in client.list_jobs()] == [job_id]
            assert client.get_summary().job_counts == {"cancelled": 1}
            monkeypatch.setattr(application, "RESPONSE_TIMEOUT_SECONDS", 0.3)
            for path in ("plan", "history"):
                assert controller.send_request("GET", f"/jobs/{job_id}/{path}")[0] == 503
            monkeypatch.undo()
        finally:
            controller.store.unblock_writes()
        deletion.result()
    assert client.list_jobs() == []
    with pytest.raises(InputError, match="there is no job"):
        client.get_status(job_id)


def test_an_update_is_not_shown_before_it_is_durable(controller, monkeypatch):
    job_id = controller.client.submit_job(build_job())
    controller.store.blocked_prefix = "jobs/"
    renamed = api.Specification(build_job(name="renamed", resources=Resources(priority=1)))
    controller.call_in_loop(lambda a: job_commands.update_job(a.coordinator.jobs[job_id], renamed))
    for status in (controller.client.get_status(job_id), *controller.client.list_jobs()):
        assert (status.name, status.priority) == (build_job().name, 0)
    monkeypatch.setattr(application, "RESPONSE_TIMEOUT_SECONDS", 0.3)
    assert controller.send_request("GET", f"/jobs/{job_id}/specification")[0] == 503


def test_a_token_is_not_refused_before_its_revocation_is_durable(controller, monkeypatch):
    token = controller.client.add_user("ada")
    controller.store.blocked_prefix = "registry"
    controller.call_in_loop(lambda active: accounts.remove_account(active.coordinator, "ada"))
    monkeypatch.setattr(application, "RESPONSE_TIMEOUT_SECONDS", 0.3)
    assert controller.send_request("GET", "/jobs", token=token)[0] == 503


def test_a_token_that_is_revoked_before_the_body_arrives_does_nothing(controller):
    token = controller.client.add_user("admin", Limits(is_operator=True))
    body = msgspec.json.encode(Account("0" * 64, Limits(is_operator=True)))
    with socket.create_connection(("127.0.0.1", controller.port)) as connection:
        connection.sendall(
            f"PUT {api.API_PREFIX}/users/intruder HTTP/1.1\r\nHost: controller\r\n"
            f"Authorization: Bearer {token}\r\nContent-Length: {len(body)}\r\n"
            "Expect: 100-continue\r\n\r\n".encode()
        )
        assert connection.recv(4096).startswith(b"HTTP/1.1 100")
        controller.client.remove_user("admin")
        connection.sendall(body)
        assert connection.recv(4096).split()[1] in (b"401", b"503")
    assert controller.client.list_users() == {}


def test_a_token_that_is_revoked_during_admission_updates_nothing(controller, monkeypatch):
    async def revoke_token(active, *_):
        accounts.set_token_hash(active.coordinator, "admin", "0" * 64)
        return routes.Admission()

    job_id = controller.client.submit_job(build_job(name="old"))
    token = controller.client.add_user("admin", Limits(is_operator=True))
    monkeypatch.setattr(routes, "admit_job", revoke_token)
    with pytest.raises(InputError, match="the token is missing or wrong"):
        Client(controller.address, token).update_job(job_id, api.Specification(build_job()))
    assert controller.client.get_status(job_id).name == "old"


def submit_ended_jobs(client, job_count):
    job_ids = [client.submit_job(build_job()) for _ in range(job_count)]
    for job_id in job_ids:
        client.cancel_job(job_id)
    return job_ids


def test_listings_are_complete_while_an_ended_job_is_verified(controller, monkeypatch):
    def start_verification(active):
        previous = InactiveState("cancelled", None, False, False)
        steps = {"first_step": 1, "last_step": 1, "step": 0, "matched_step": 0}
        recomputation = Recomputation(purpose="verify", number=1, previous=previous, **steps)
        writer = active.coordinator.jobs[job_ids[0]].writer
        writer.update(state="queued", recomputation=recomputation)
        writer.flush()

    client = controller.client
    job_ids = submit_ended_jobs(client, 5)
    controller.call_in_loop(start_verification)
    wait_until(lambda: client.get_status(job_ids[0]).recomputation_state)
    monkeypatch.setattr(api, "MAX_ENDED_JOBS", 2)
    assert [status.job_id for status in client.list_jobs(None)] == job_ids
    assert [status.job_id for status in client.list_jobs(3)] == job_ids[2:]


def test_a_job_that_is_resumed_between_two_pages_is_listed(controller, monkeypatch):
    class ResumingClient(Client):
        def _call(self, method, path, *arguments):
            if "before" in path:
                controller.client.resume_job(job_ids[0])
            return super()._call(method, path, *arguments)

    job_ids = submit_ended_jobs(controller.client, 3)
    monkeypatch.setattr(api, "MAX_ENDED_JOBS", 2)
    client = ResumingClient(controller.address, controller.options.token)
    assert [status.job_id for status in client.list_jobs(None)] == job_ids
