"""An update from a client of the previous release keeps the fields that it does not know."""

import json
import re

import msgspec
from msgspec.structs import replace

from soapstone.controller.http.older_clients import restore_omitted_fields
from soapstone.protocol.api import Specification
from soapstone.spec.job import Ancestor, InitialState
from tests.jobs.test_repeated_samples import Corpus
from tests.simulation.training import build_job
from tests.support.threaded_controller import ThreadedController


def test_an_update_keeps_the_fields_that_it_omits(tmp_path):
    job = build_job(
        gradient_version=2,
        data=replace(build_job().data, patterns_hash="hash"),
        model=replace(build_job().model, ancestors=(Ancestor("job-0", 1),)),
        initial_state=InitialState((), (), (), "0", ancestors=(Ancestor("job-1", 1),)),
    )
    with ThreadedController(tmp_path) as controller:
        job_id = controller.client.submit_job(job)
        path = f"/jobs/{job_id}/specification"
        sent = json.loads(controller.send_request("GET", path)[1])["job"] | {"name": "new"}
        del sent["gradient_version"], sent["data"]["patterns_hash"]
        del sent["initial_state"]["ancestors"], sent["model"]["ancestors"]
        assert controller.send_request("PUT", path, json.dumps({"job": sent}).encode())[0] == 200
        assert controller.client.get_job(job_id) == replace(job, name="new")
        body = json.dumps({"job": sent | {"gradient_version": 1}}).encode()
        assert controller.send_request("PUT", path, body)[0] == 400


def test_an_update_keeps_the_excerpt_hashes_of_present_and_removed_files(tmp_path):
    corpus = Corpus(tmp_path)
    stored = Specification(
        corpus.resolve_job({"": "b"}, origin=(corpus.resolve_job({"": "ab"}), 5))
    )
    body, count = re.subn(rb',"excerpt_hashes":"[^"]*"', b"", msgspec.json.encode(stored))
    assert count == 2
    sent = msgspec.json.decode(body, type=Specification)
    assert restore_omitted_fields(body, sent, stored) == stored
