"""A job of the first release exports no tokenizer that has replaced its own at a URL."""

import time
from email.utils import formatdate

import fsspec
import pytest
from msgspec.structs import replace

from soapstone.models.attachments import collect_tokenizer
from tests.data.test_remote import s3_server  # noqa: F401
from tests.support.file_server import serve_directory
from tests.support.jobs import build_tiny_job

pytestmark = pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")

FILES = {"tokenizer.model": b"present"}


def collect_from_url(directory, url, **options):
    job = build_tiny_job(directory)
    return collect_tokenizer(replace(job, model=replace(job.model, tokenizer=url)), **options)


@pytest.mark.parametrize("protocol", ["memory", "s3"])
def test_an_object_that_is_newer_than_the_job_is_not_exported(tmp_path, request, protocol):
    url = f"memory://{tmp_path}/tokenizer"
    if protocol == "s3":
        request.getfixturevalue("s3_server").upload()
        url = "s3://corpus/tokenizer"
    fsspec.filesystem(protocol).pipe(f"{url}/tokenizer.model", FILES["tokenizer.model"])
    assert collect_from_url(tmp_path, url, submitted_at=time.time() - 600) == {}
    assert collect_from_url(tmp_path, url, submitted_at=time.time() + 600) == FILES


def test_a_served_file_counts_only_if_it_is_old_and_the_job_has_no_export(tmp_path):
    (tmp_path / "tokenizer.model").write_bytes(FILES["tokenizer.model"])
    (tmp_path / "export").mkdir()
    (tmp_path / "export/tokenizer.model").write_bytes(b"exported")
    with serve_directory(tmp_path) as server:
        server.get_headers = lambda: {"Last-Modified": formatdate(1000, usegmt=True)}
        assert collect_from_url(tmp_path, server.url, submitted_at=999) == {}
        assert collect_from_url(tmp_path, server.url, submitted_at=1001) == FILES
        files = collect_from_url(tmp_path, server.url, earlier_exports=[str(tmp_path / "export")])
        assert files == {"tokenizer.model": b"exported"}
