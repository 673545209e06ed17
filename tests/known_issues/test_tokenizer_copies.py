"""The open bug in the acknowledgement of a job with a tokenizer."""

import pytest

from soapstone.client import Client, ClusterUnavailableError
from soapstone.controller import active
from tests.controller.test_attachments import build_job_with_tokenizer
from tests.support.controllers import TOKEN
from tests.support.threaded_controller import ThreadedController


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="only a failed write of a block refuses a job"
)
def test_a_job_is_not_acknowledged_without_a_copy_of_its_tokenizer(tmp_path, monkeypatch):
    """The patches model two hosts that reconnect between the upload and the submission."""
    monkeypatch.setattr(active, "expects_two_hosts", lambda _: True)
    monkeypatch.setattr(active.ActiveController, "check_two_hosts", lambda _: None)
    job = build_job_with_tokenizer(tmp_path, b"tokenizer")
    with ThreadedController(tmp_path) as controller, pytest.raises(ClusterUnavailableError):
        Client(controller.address, TOKEN, 20).submit_job(job)
