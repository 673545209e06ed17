"""The HTTP API, the client and the election, on real controller processes without nodes."""

import asyncio
import signal
import socket
from contextlib import closing

import pytest
from msgspec.structs import replace

from soapstone.client import Client
from soapstone.client.arguments import parse_address
from soapstone.client.http import send_request
from soapstone.controller.options import ControllerOptions, EtcdOptions
from soapstone.controller.server import serve_controller
from soapstone.protocol import api, messages
from soapstone.protocol.versions import VERSIONS
from soapstone.spec.errors import InputError
from soapstone.spec.job import Resources
from soapstone.transport.channel import open_channel
from soapstone.transport.connection import open_connection
from tests.support.commands import wait_until
from tests.support.controllers import SECRET, TOKEN, ControllerProcess
from tests.support.etcd import write_certificate
from tests.support.simulation.training import build_job
from tests.support.simulation.world import build_node

pytestmark = pytest.mark.process


@pytest.fixture(scope="module")
def controller(tmp_path_factory):
    with ControllerProcess(tmp_path_factory.mktemp("controller")) as process:
        wait_until(process.find_channel_address)
        yield process


@pytest.fixture
def client(controller):
    return controller.client


def test_a_repeated_submission_makes_one_job(client):
    job = build_job(name="once")
    job_id = client.submit_job(job, idempotency_key="once", strategy="fsdp", search_seed=3)
    assert client.submit_job(job, idempotency_key="once") == job_id
    assert [status.job_id for status in client.list_jobs() if status.name == "once"] == [job_id]
    assert client.get_specification(job_id) == api.Specification(job, api.Planning("fsdp", 3))
    assert (client.get_plan(job_id), client.get_history(job_id)) == (None, [])
    assert client.list_checkpoints(job_id) == []


def test_pause_resume_cancel_and_delete(client):
    job_id = client.submit_job(build_job(), idempotency_key="commands")
    assert client.pause_job(job_id).reason == "paused by a user"
    assert client.resume_job(job_id).reason != "paused by a user"
    with pytest.raises(InputError, match="cancel it before deleting it"):
        client.delete_job(job_id)
    assert client.cancel_job(job_id).state == client.cancel_job(job_id).state == "cancelled"
    client.delete_job(job_id)
    client.delete_job(job_id)
    with pytest.raises(InputError, match=f"no job with the id '{job_id}'"):
        client.get_status(job_id)
    with pytest.raises(InputError, match="was deleted"):
        client.submit_job(build_job(), idempotency_key="commands")


def test_an_update_may_not_change_the_mathematics(client):
    job = build_job()
    job_id = client.submit_job(job)
    changed = replace(job, name="renamed", resources=Resources(max_nodes=3))
    assert client.update_job(job_id, api.Specification(changed)).name == "renamed"
    with pytest.raises(InputError, match="only the name"):
        client.update_job(job_id, api.Specification(replace(job, seed=2)))
    assert client.get_job(job_id) == changed


@pytest.mark.parametrize(
    ("overrides", "message"),
    [
        ({"arithmetic_version": 999}, "arithmetic_version 999"),
        ({"last_step": 0}, "last_step 0 is not after start_step 0"),
        ({"start_step": 2}, "no state to start from"),
        ({"name": "x" * 201}, "201 characters"),
        ({"resources": Resources(3, 2)}, "max_nodes 2 is less than min_nodes 3"),
        ({"seed": "one"}, "Expected `int`, got `str`.*seed"),
        ({"seed": 2**70}, "integer"),
    ],
)
def test_an_invalid_job_is_refused(client, overrides, message):
    with pytest.raises(InputError, match=message):
        client.submit_job(build_job(**overrides))


def test_pins_need_a_committed_step_and_a_free_name(client):
    job_id = client.submit_job(build_job())
    with pytest.raises(InputError, match="has no committed step"):
        client.pin_step(job_id, "a/b")
    with pytest.raises(InputError, match="reserved 'kept-'"):
        client.pin_step(job_id, "kept-1")


@pytest.mark.parametrize(
    ("method", "path", "body", "token", "expected_status"),
    [
        ("GET", "/jobs", None, None, 401),
        ("GET", "/jobs", None, "wrong", 401),
        ("GET", "/unknown", None, TOKEN, 404),
        ("GET", "/jobs/unknown", None, TOKEN, 404),
        ("GET", "/jobs/unknown/history?after_step=-1", None, TOKEN, 400),
        ("POST", "/jobs", b"{", TOKEN, 400),
        ("POST", "/jobs", b'{"\xff": 1}', TOKEN, 400),
    ],
)
def test_a_bad_request_gets_a_json_error(controller, method, path, body, token, expected_status):
    url = parse_address(controller.address)
    status, response = send_request(url, method, path, None, 60, body, token)
    assert (status, response[:9]) == (expected_status, b'{"error":')


def send_submission_headers(controller, body_bytes, other_headers="") -> socket.socket:
    url = parse_address(controller.address)
    connection = socket.create_connection((url.hostname, url.port), timeout=60)
    connection.sendall(
        f"POST {api.API_PREFIX}/jobs HTTP/1.1\r\nHost: test\r\n"
        f"Authorization: Bearer {TOKEN}\r\n"
        f"Content-Length: {body_bytes}\r\n{other_headers}\r\n".encode()
    )
    return connection


def test_an_oversized_request_is_refused_before_its_body_arrives(controller):
    with send_submission_headers(controller, api.MAX_REQUEST_BYTES + 1) as connection:
        assert connection.recv(12) == b"HTTP/1.1 413"


def test_an_incompatible_node_is_refused_and_a_silent_one_is_disconnected(tmp_path):
    async def join_controller(address, versions):
        channel = await open_channel(address, SECRET, messages.CHANNEL_LABEL, messages.ToAgent)
        node = build_node("node")
        channel.send(
            messages.Join(versions=versions, node=node, disk_id="d", store_address=("127.0.0.1", 1))
        )
        reply = await channel.receive()
        with pytest.raises(ConnectionError):
            while True:
                assert isinstance(await channel.receive(), messages.SetGrants)
        channel.close()
        return reply

    with ControllerProcess(tmp_path) as controller:
        address = wait_until(controller.find_channel_address)
        refusal = asyncio.run(join_controller(address, replace(VERSIONS, protocol=0)))
        assert refusal.reason.startswith("node node is incompatible: protocol version 0")
        assert controller.client.list_nodes() == []
        assert isinstance(asyncio.run(join_controller(address, VERSIONS)), messages.Welcome)
        assert [status.is_connected for status in controller.client.list_nodes()] == [False]


def test_jobs_survive_a_kill_and_sigterm_exits_cleanly(tmp_path):
    with ControllerProcess(tmp_path) as controller:
        job_id = controller.client.submit_job(build_job())
        before = controller.client.pause_job(job_id)
    with ControllerProcess(tmp_path) as controller:
        wait_until(lambda: controller.client.get_status(job_id).generation > before.generation)
        assert controller.client.get_status(job_id).reason == "paused by a user"
        controller.send_signal(signal.SIGTERM)
        controller.process.join()
        assert controller.process.exitcode == 0


def test_a_client_that_leaves_before_its_body_is_not_logged(tmp_path, capfd):
    with ControllerProcess(tmp_path) as controller:
        wait_until(controller.find_channel_address)
        with send_submission_headers(controller, 1, "Expect: 100-continue\r\n") as connection:
            assert connection.recv(12) == b"HTTP/1.1 100"
        assert controller.client.list_jobs() == []
    assert "Traceback" not in capfd.readouterr().err


def test_sigterm_before_a_connected_node_joins_is_not_logged(tmp_path, capfd):
    with ControllerProcess(tmp_path) as controller:
        address = wait_until(controller.find_channel_address)
        with closing(open_connection(address, SECRET, messages.CHANNEL_LABEL, 60)):
            controller.send_signal(signal.SIGTERM)
            controller.process.join()
    assert "Traceback" not in capfd.readouterr().err


def test_a_standby_takes_over_and_the_frozen_controller_stands_by(tmp_path, etcd_options):
    with ControllerProcess(tmp_path / "first", etcd=etcd_options) as first:
        job_id = first.client.submit_job(build_job())
        with ControllerProcess(tmp_path / "second", etcd=etcd_options) as second:
            client = Client(f"{first.address},{second.address}", TOKEN, 120)
            first.send_signal(signal.SIGSTOP)
            assert client.cancel_job(job_id).state == "cancelled"
            first.send_signal(signal.SIGCONT)
            reply = send_request(
                parse_address(first.address), "GET", f"/jobs/{job_id}", None, 60, token=TOKEN
            )
            assert reply[0] == 503 or b'"state":"cancelled"' in reply[1]
            wait_until(lambda: first.find_channel_address() is None)
            second.send_signal(signal.SIGKILL)
            assert client.get_status(job_id).state == "cancelled"


def test_the_api_uses_tls_with_a_certificate(tmp_path):
    certificate, key = write_certificate(tmp_path)
    with ControllerProcess(tmp_path, certificate_file=certificate, key_file=key) as controller:
        assert controller.address.startswith("https://")
        assert controller.client.list_jobs() == []
        with pytest.raises(InputError, match="CERTIFICATE_VERIFY_FAILED"):
            Client(controller.address, TOKEN, timeout_seconds=120).list_jobs()


def test_unsafe_options_are_refused_before_anything_listens(controller, tmp_path):
    etcd = EtcdOptions(endpoints=(controller.address,))
    for overrides, message in [
        ({"host": "0.0.0.0"}, "needs etcd"),
        ({"host": "0.0.0.0", "etcd": etcd}, "needs a TLS certificate"),
        ({"token": ""}, "not empty"),
        ({"directory": controller.options.directory}, "another controller is using"),
        ({"port": parse_address(controller.address).port}, "cannot listen"),
    ]:
        fields = {"directory": tmp_path, "secret": SECRET, "token": TOKEN} | overrides
        with pytest.raises(InputError, match=message):
            asyncio.run(serve_controller(ControllerOptions(**fields)))


@pytest.mark.parametrize(
    ("address", "expected_scheme"),
    [
        ("10.0.0.1:7480", "https"),
        ("localhost.example:7480", "https"),
        ("http://10.0.0.1:7480", "http"),
        ("127.0.0.2:7480", "http"),
        ("localhost:7480", "http"),
        ("[::1]:7480", "http"),
        ("https://localhost:7480", "https"),
    ],
)
def test_an_address_without_a_scheme_means_https_except_on_loopback(address, expected_scheme):
    assert parse_address(address).scheme == expected_scheme


@pytest.mark.parametrize("address", ["", "host", "ftp://host:1", "host:port"])
def test_an_invalid_address_is_named(address):
    with pytest.raises(InputError, match=f"address '{address}'"):
        Client(address, TOKEN)
