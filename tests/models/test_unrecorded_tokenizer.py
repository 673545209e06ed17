"""A job of the first release stored no tokenizer, and exports none until its owner names one."""

from contextlib import nullcontext

import pytest
from msgspec.structs import replace

from soapstone.cli import export
from soapstone.jobs.model_sources import replace_tokenizer
from soapstone.models.attachments import collect_tokenizer
from soapstone.spec.errors import InputWarning, SoapstoneError
from tests.support.jobs import build_tiny_job
from tests.support.threaded_controller import ThreadedController

FILES = {"tokenizer.model": b"present"}


@pytest.fixture
def job(tmp_path):
    (tmp_path / "tokenizer").mkdir()
    (tmp_path / "tokenizer/tokenizer.model").write_bytes(FILES["tokenizer.model"])
    job = build_tiny_job(tmp_path)
    return replace(job, model=replace(job.model, tokenizer=str(tmp_path / "tokenizer"), sources={}))


def test_the_source_directory_is_never_exported(job):
    with pytest.warns(InputWarning, match="export --tokenizer"):
        assert collect_tokenizer(job) == {}


def test_an_earlier_export_supplies_the_tokenizer(job, tmp_path):
    (tmp_path / "export").mkdir()
    (tmp_path / "export/tokenizer.model").write_bytes(b"exported")
    with pytest.warns(InputWarning, match="present files of .*export"):
        files = collect_tokenizer(job, earlier_exports=[str(tmp_path / "export")])
    assert files == {"tokenizer.model": b"exported"}


def test_a_named_tokenizer_is_stored_with_an_ended_job(job, tmp_path):
    with ThreadedController(tmp_path) as controller:
        client = controller.client
        job_id = client.submit_job(job)
        client.cancel_job(job_id)
        named = replace_tokenizer(client.get_job(job_id), job.model.tokenizer)
        client.modify_job(job_id, lambda specification: replace(specification, job=named))
        (tmp_path / "tokenizer/tokenizer.model").write_bytes(b"replaced")
        assert collect_tokenizer(client.get_job(job_id), client.read_attachment_block) == FILES
        assert client.get_status(job_id).state == "cancelled"


def test_a_refused_export_keeps_the_stored_tokenizer(job, tmp_path, monkeypatch):
    with ThreadedController(tmp_path) as controller:
        client = controller.client
        job_id = client.submit_job(job)
        client.cancel_job(job_id)
        stored = client.get_job(job_id)
        monkeypatch.setattr(export, "open_job", lambda *_: nullcontext((client, job_id)))
        with pytest.raises(SoapstoneError, match="step"):
            export.run_export(job_id, tmp_path / "model", 99, tokenizer=job.model.tokenizer)
        assert client.get_job(job_id) == stored
