"""Neither a request without a token nor one user's text or pins harm the cluster's other users."""

import gzip
import http.client
import io
import logging
import socket
import stat
from contextlib import closing

import pytest
from aiohttp import http_parser

from soapstone.controller.commands import accounts, job_commands
from soapstone.controller.metadata.sqlite_store import SqliteStore
from soapstone.controller.replication.retention import MAX_PIN_COUNT, MAX_READER_PIN_COUNT
from soapstone.controller.resident.admission import count_stored_bytes
from soapstone.local.roles import LogFormatter
from soapstone.outputs.progress import ProgressDisplay
from soapstone.protocol import api
from soapstone.protocol.registry import Account, Limits
from soapstone.spec.errors import InputError
from tests.support.controllers import TOKEN
from tests.support.simulation.shared_cluster import submit_job
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World
from tests.support.threaded_controller import ThreadedController

PATH = api.API_PREFIX + "/verdict"


@pytest.mark.parametrize("token", ["wrong", TOKEN])
def test_a_compressed_body_is_refused_and_not_expanded(tmp_path, monkeypatch, token):
    expanded_chunks = []
    monkeypatch.setattr(
        http_parser.DeflateBuffer, "feed_data", lambda _, chunk, *__: expanded_chunks.append(chunk)
    )
    headers = {"Authorization": f"Bearer {token}", "Content-Encoding": "gzip"}
    with (
        ThreadedController(tmp_path) as controller,
        closing(http.client.HTTPConnection("127.0.0.1", controller.port, timeout=120)) as client,
    ):
        client.request("POST", PATH, gzip.compress(b" " * 2**20), headers)
        response = client.getresponse()
        assert response.status == 415 and b"uncompressed" in response.read()
    assert not expanded_chunks


def test_a_refused_body_of_unknown_length_ends_its_connection(tmp_path):
    request = f"POST {PATH} HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n1\r\n \r\n"
    with (
        ThreadedController(tmp_path) as controller,
        socket.create_connection(("127.0.0.1", controller.port), 120) as connection,
    ):
        connection.sendall(request.encode())
        response = http.client.HTTPResponse(connection)
        response.begin()
        assert response.status == 401 and response.will_close and b"token" in response.read()
        assert connection.recv(1) == b""


def test_the_metadata_files_are_private_even_if_they_were_not(tmp_path):
    path = tmp_path / "metadata.sqlite"
    path.touch()
    path.chmod(0o644)
    with closing(SqliteStore(path)):
        modes = [stat.S_IMODE(item.stat().st_mode) for item in tmp_path.iterdir()]
    assert modes == [0o600] * 3


def test_a_log_has_no_credentials_or_control_characters():
    message = "cannot read https://ada:secret@host/\x1b[2J\x9b.bin?signature=secret"
    text = LogFormatter().format(logging.makeLogRecord({"msg": message}))
    assert "secret" not in text and text.isprintable()
    assert r"host/\x1b[2J\x9b.bin" in text


def test_a_followed_job_cannot_control_the_terminal():
    stream = io.StringIO()
    ProgressDisplay(build_job(), stream).show_message("paused: \x1b[2J\r\u202e\nGrüße")
    assert stream.getvalue() == "paused: \\x1b[2J\\r\\u202e\nGrüße\n"


def test_the_pins_of_readers_take_neither_the_owners_pins_nor_the_quota():
    world = World(seed=1)
    accounts.add_account(world.coordinator, "a", Account("0" * 64, Limits()))
    job_id = submit_job(world, "a", last_step=9)
    machine = world.coordinator.jobs[job_id]
    world.wait_for_status(job_id, "running", 2)
    stored_bytes = count_stored_bytes(machine)

    def pin_step(index, reader):
        world.run_command(job_commands.pin_step, job_id, f"p{index}", api.PinRequest(), reader)

    for index in range(MAX_READER_PIN_COUNT):
        pin_step(index, "b")
    with pytest.raises(InputError, match="user b has the maximum"):
        pin_step(MAX_READER_PIN_COUNT, "b")
    pin_step(0, "b")
    pin_step(MAX_READER_PIN_COUNT, "c")
    world.wait_for_status(job_id, "finished")
    assert len(machine.record.list_checkpoints()) == 2
    assert count_stored_bytes(machine) <= stored_bytes
    for index in range(MAX_PIN_COUNT):
        pin_step(f"-own-{index}", None)
