"""A resume is submitted without its tokenizer's files only if its source has lost them too."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from soapstone.client import Client
from soapstone.jobs.backup import read_backup
from soapstone.protocol.record import Origin
from soapstone.spec.errors import InputError
from tests.support.checkpoints import write_constant_backup
from tests.support.jobs import build_job_with_tokenizer


@pytest.fixture(params=["job", "backup", "private backup"])
def submit_resume(request, tmp_path, monkeypatch):
    """Return a function that resumes, with a missing tokenizer, a job that has lost its own."""
    source = build_job_with_tokenizer(tmp_path, b"lost")
    write_constant_backup(source, tmp_path / "backup")
    backup = read_backup(tmp_path / "backup")
    (tmp_path / "backup/tokenizer.model").unlink()
    responses = {"/jobs": Mock(job_id="job-2")}
    if request.param == "private backup":
        (tmp_path / "backup/state.json").unlink()
        responses["/backup"] = backup

    def get_response(method, path, response_type, body=None):
        return body if path == "/attachments/missing" else responses[path.partition("?")[0]]

    client = Client("127.0.0.1:1", "token")
    monkeypatch.setattr(client, "_call_api", get_response)
    monkeypatch.setattr(client, "get_job", {"job-1": source}.get)

    def submit_job(content):
        job = replace(build_job_with_tokenizer(tmp_path, content), start_step=backup.step)
        (tmp_path / "tokenizer/tokenizer.model").unlink()
        if request.param == "job":
            return client.submit_job(job, origin=Origin("job-1", backup.step))
        return client.submit_job(replace(job, initial_state=backup.state))

    return submit_job


def test_a_resume_with_a_new_tokenizer_that_cannot_be_stored_is_refused(submit_resume):
    with pytest.raises(InputError, match="resolve it again"):
        submit_resume(b"new")


def test_a_lost_tokenizer_prevents_no_resume(submit_resume):
    assert submit_resume(b"lost") == "job-2"
