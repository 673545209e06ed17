"""Credentials in a job's URLs reach only its owner and operators."""

import json

import pytest
from msgspec.structs import replace

from soapstone.client import Client
from soapstone.controller.job import status
from soapstone.data import roots
from soapstone.spec.errors import DataUnavailableError, InputError
from soapstone.spec.job import InputFile
from soapstone.spec.redaction import redact_urls
from tests.support.simulation.training import build_job
from tests.support.threaded_controller import ThreadedController

ROOT = "https://files.invalid/"
URL = f"{ROOT}model.safetensors?signature=secret"


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("https://a:b@c@host/x@y", "https://REDACTED@host/x@y"),
        ('http://host/é 1.bin?name="a b"&key=\\', "http://host/é 1.bin?REDACTED"),
        (
            "read http://h/a?k=1 failed: url /a?k=1",
            "read http://h/a?REDACTED failed: url /a?REDACTED",
        ),
        ("/data/a?b@c.bin", "/data/a?b@c.bin"),
    ],
)
def test_only_user_information_and_queries_are_removed(text, expected):
    assert json.loads(redact_urls(json.dumps([text, "a?b"]).encode())) == [expected, "a?b"]


def test_another_user_reads_no_credential_in_a_specification_or_reason(tmp_path, monkeypatch):
    build_status = status.build_job_status
    monkeypatch.setattr(
        status,
        "build_job_status",
        lambda *arguments: replace(build_status(*arguments), reason=f"cannot read {URL}"),
    )
    job = build_job(model=replace(build_job().model, weights=(InputFile(URL, 1, "0"),)))
    with ThreadedController(tmp_path, data_roots=(ROOT,)) as controller:
        operator = controller.client
        owner, other = (Client(controller.address, operator.add_user(n)) for n in ("ada", "bob"))
        job_id = owner.submit_job(job)
        assert owner.get_job(job_id) == operator.get_job(job_id) == job
        assert URL in operator.get_status(job_id).reason
        for answer in (other.get_job(job_id), other.get_status(job_id), other.list_jobs()):
            assert "secret" not in repr(answer) and "safetensors?REDACTED" in repr(answer)
        assert "secret" not in repr(owner.pause_job(job_id))


def test_a_refusal_shows_credentials_only_to_operators(tmp_path):
    job = build_job(model=replace(build_job().model, weights=(InputFile(URL, 1, "0"),)))
    with ThreadedController(tmp_path, data_roots=("https://ada:password@host/",)) as controller:
        with pytest.raises(InputError, match="signature=secret"):
            controller.client.submit_job(job)
        with pytest.raises(InputError, match="https://REDACTED@host/") as refusal:
            Client(controller.address, controller.client.add_user("bob")).submit_job(job)
        assert "secret" not in str(refusal.value)


def test_a_node_lists_the_data_roots_without_passwords(monkeypatch):
    monkeypatch.setattr(roots, "_process_roots", ("https://ada:pass word@host/a@b", "/data"))
    expected = r"\(https://REDACTED@host/a@b, /data\)"
    with pytest.raises(InputError, match=expected):
        roots.check_access(URL)
    with pytest.raises(DataUnavailableError, match=expected):
        roots.check_redirect(ROOT, URL)
