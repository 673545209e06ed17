"""A request that cannot take effect as given is refused by name."""

import json
import zlib

import msgspec
import pytest
from msgspec.structs import replace

from soapstone.data.roots import is_under_roots, list_backups
from soapstone.spec.attachments import BLOCK_BYTES, decompress_block, hash_block
from soapstone.spec.errors import InputError
from soapstone.spec.job import InputFile
from tests.support.simulation.training import build_job
from tests.support.threaded_controller import ThreadedController


@pytest.mark.parametrize("keys", [(), ("resources",), ("data",), ("model", "weights", 0)])
def test_unknown_key_of_a_job_is_refused(tmp_path, keys):
    job = build_job(model=replace(build_job().model, weights=(InputFile("/weights", 1, "0"),)))
    table = sent = json.loads(msgspec.json.encode(job))
    for key in keys:
        table = table[key]
    table["misspelled"] = 1
    with ThreadedController(tmp_path) as controller:
        for method, path, body in (
            ("PUT", f"/jobs/{controller.client.submit_job(job)}/specification", {"job": sent}),
            ("POST", "/jobs", {"specification": {"job": sent}, "idempotency_key": "key"}),
        ):
            status, response = controller.send_request(method, path, json.dumps(body).encode())[:2]
            assert status == 400 and "misspelled" in str(response)


def test_concatenated_samples_must_have_the_sequence_length(tmp_path):
    data = build_job().data
    data = replace(data, packing="concatenate", sequence_length=data.max_sample_tokens + 1)
    with ThreadedController(tmp_path) as controller, pytest.raises(InputError, match="max_sample"):
        controller.client.submit_job(build_job(data=data))


def test_a_block_is_exactly_one_whole_stream():
    content = bytes(BLOCK_BYTES)
    block_id = hash_block(content)
    stream = zlib.compress(content)
    assert decompress_block(block_id, stream) == content
    for invalid_stream in (zlib.compress(content + b"1"), stream + b"1", stream[:-1]):
        assert decompress_block(block_id, invalid_stream) is None


def test_a_path_through_hundreds_of_backups_is_refused():
    with pytest.raises(InputError, match="600 backup directories"):
        list_backups("/job-0123456789ab/step-1" * 600)
    assert not is_under_roots("/job-0123456789ab/step-1" * 600, ["/"])
