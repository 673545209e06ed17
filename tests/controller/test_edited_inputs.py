"""An update may move a job's files, but not replace their content."""

import pytest
from msgspec.structs import replace

from soapstone.jobs.compare import list_changes
from soapstone.protocol import api
from soapstone.spec.errors import InputError
from soapstone.spec.job import InputFile, TokenFile
from tests.support.simulation.training import build_job
from tests.support.threaded_controller import ThreadedController


def build_job_with_file(url, content_hash):
    file = InputFile(url, 16002, "sampled:0", content_hash=content_hash)
    return build_job(data=replace(build_job().data, files=(TokenFile(file, "uint16", 0, 8001),)))


def test_an_update_with_another_hash_and_equal_probes_is_refused(tmp_path):
    job = build_job_with_file("/a.bin", "1")
    edited = build_job_with_file("/a.bin", "2")
    assert [change.key for change in list_changes(job, edited)] == ["hash of /a.bin"]
    with ThreadedController(tmp_path) as controller:
        client = controller.client
        job_id = client.submit_job(job)
        with pytest.raises(InputError, match=r"data\.paths: the content of /a\.bin has changed"):
            client.update_job(job_id, api.Specification(edited))
        moved = build_job_with_file("/b.bin", "1")
        client.update_job(job_id, api.Specification(moved))
        assert client.get_job(job_id) == moved
