"""No request makes the event loop traverse a long list of token files."""

import asyncio
from contextlib import suppress

import msgspec
import pytest
from msgspec.structs import replace

from soapstone.controller import shared_calls
from soapstone.controller.http import application
from soapstone.protocol import file_lists, specification_blobs
from soapstone.protocol.api import Specification, Submission
from soapstone.spec import fingerprint
from soapstone.spec.errors import InputError
from soapstone.spec.job import Dataset, InputFile, TokenFile
from tests.support.simulation.training import build_job
from tests.support.threaded_controller import ThreadedController

TRAVERSALS = (
    (Dataset, "list_input_files"),
    (file_lists, "_decode_value"),
    (specification_blobs, "_deflate_segment"),
    (fingerprint, "_encode_files"),
)


@pytest.fixture
def loop_calls(monkeypatch):
    """The `TRAVERSALS` that an event loop has called."""
    names = []
    for owner, name in TRAVERSALS:

        def record_call(*arguments, name=name, function=getattr(owner, name)):  # noqa: B008
            with suppress(RuntimeError):
                asyncio.get_running_loop()
                names.extend([name] * (name != "_decode_value" or len(arguments[0]) > 10_000))
            return function(*arguments)

        monkeypatch.setattr(owner, name, record_call)
    return names


def build_large_job(directory):
    paths = (f"{directory}/data/{index}.bin" for index in range(3000))
    files = tuple(TokenFile(InputFile(path, 200, "0"), "uint16", 0, 100) for path in paths)
    return build_job(data=replace(build_job().data, files=files), gradient_version=2)


def test_submissions_and_updates_process_their_files_in_a_thread(tmp_path, loop_calls):
    job = build_large_job(tmp_path)
    with ThreadedController(tmp_path, data_roots=(str(tmp_path),)) as controller:
        client = controller.client
        client.check_job(Specification(job))
        job_id = client.submit_job(job, idempotency_key="key")
        assert client.submit_job(job, idempotency_key="key") == job_id
        with pytest.raises(InputError, match="already belongs"):
            client.submit_job(replace(job, name="other"), idempotency_key="key")
        client.update_job(job_id, Specification(replace(job, name="new")))
        assert client.get_job(job_id) == replace(job, name="new")
    assert not loop_calls


def test_a_large_request_is_not_sent_again_while_it_is_checked(tmp_path, monkeypatch):
    monkeypatch.setattr(shared_calls, "RESULT_WAIT_SECONDS", 0)
    monkeypatch.setattr(application, "REPETITION_BYTES_PER_SECOND", 1000)
    body = msgspec.json.encode(Submission(Specification(build_large_job(tmp_path)), "key"))
    with ThreadedController(tmp_path, data_roots=(str(tmp_path),)) as controller:
        assert controller.send_request("POST", "/jobs", body)[0] == 200
