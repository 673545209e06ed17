"""A server that denies every request for a time never makes an optional file count as absent."""

import shutil
from contextlib import suppress

import numpy as np
import pytest

from soapstone.data.fingerprints import Check, freeze_file
from soapstone.data.formats import freeze_token_file
from soapstone.jobs.resolve import resolve_job
from soapstone.models.ancestor_file import write_ancestors
from soapstone.models.config import find_tokenizer, freeze_model
from soapstone.spec.errors import InputError, InputWarning, SoapstoneError
from soapstone.spec.job import Ancestor
from tests.support.checkpoints import write_constant_model
from tests.support.commands import write_job_file
from tests.support.file_server import serve_directory
from tests.support.models import read_model
from tests.support.token_files import write_megatron

DENIAL_COUNTS = (2, 4, 30, 60, 10_000)


@pytest.fixture
def base(tmp_path):
    files = {
        "tokenizer.model": b"model",
        "tokenizer_config.json": b"{}",
        "chat_template.jinja": b"{{ default }}",
        "additional_chat_templates/tools.jinja": b"{{ tools }}",
    }
    job = resolve_job(write_job_file(tmp_path))
    directory = write_constant_model(job, tmp_path / "base", tokenizer_files=files)
    write_ancestors((Ancestor("job-1", 3),), directory)
    return directory


def deny_requests(server, status, name, denial_count):
    """Deny `denial_count` requests, from the first for `name`. Return the list of their paths."""
    denied_paths = []

    def build_response(request):
        has_started = denied_paths or name in request.path
        if has_started and len(denied_paths) < denial_count:
            denied_paths.append(request.path)
            return status, b"", {}
        return None

    server.override_answer = build_response
    return denied_paths


@pytest.mark.parametrize("status", [403, 410])
@pytest.mark.parametrize(
    "name",
    ["tokenizer.json", "chat_template.jinja", "additional_chat_templates", "ancestors.json"],
)
def test_a_checkpoint_is_read_whole_or_refused(base, status, name):
    with serve_directory(base.parent) as server:
        expected = read_model(init_from=f"{server.url}/base")
        assert (len(expected.attachments), len(expected.ancestors)) == (4, 1)
        for denial_count in DENIAL_COUNTS:
            denied_paths = deny_requests(server, status, name, denial_count)
            with suppress(InputError):
                assert read_model(init_from=f"{server.url}/base") == expected
            assert denied_paths


@pytest.mark.parametrize("denial_count", [1, *DENIAL_COUNTS])
def test_a_briefly_absent_directory_keeps_its_chat_templates(base, denial_count):
    with serve_directory(base.parent) as server:
        denied_paths = deny_requests(server, 404, "additional_chat_templates", denial_count)
        with suppress(InputError):
            assert len(read_model(init_from=f"{server.url}/base").attachments) == 4
        assert denied_paths


def test_a_named_tokenizer_that_is_denied_after_its_listing_is_refused(base):
    with serve_directory(base) as server:

        def deny_later_requests(request):
            if "additional_chat_templates" in request.path:
                server.override_answer = lambda _: (403, b"", {})

        server.override_answer = deny_later_requests
        with pytest.raises(InputError, match="became unreadable"):
            read_model(str(base / "config.json"), tokenizer=server.url)


@pytest.mark.parametrize("status", [403, 404, 410])
def test_a_token_file_keeps_its_index_or_is_refused(tmp_path, status):
    write_megatron(tmp_path / "a.bin", [np.arange(20)])
    with serve_directory(tmp_path) as server:
        for denial_count in DENIAL_COUNTS:
            denied_paths = deny_requests(server, status, "a.idx", denial_count)
            with suppress(SoapstoneError):
                file = freeze_token_file(
                    f"{server.url}/a.bin", "uint16", lambda url: freeze_file(url, Check.FULL), False
                )
                assert file.index is not None
            assert denied_paths


def test_a_server_may_deny_every_absent_file(base):
    shutil.rmtree(base / "additional_chat_templates")
    (base / "chat_template.jinja").unlink()
    with serve_directory(base.parent) as server:
        server.override_answer = lambda request: (
            not (base.parent / request.path[1:]).is_file() and (403, b"", {})
        )
        assert len(read_model(init_from=f"{server.url}/base").attachments) == 2
        for path in base.glob("tokenizer*"):
            path.unlink()
        assert read_model(init_from=f"{server.url}/base").tokenizer is None


def test_a_checkpoint_that_is_deleted_before_its_tokenizer_is_read_is_refused(base):
    model = freeze_model({"init_from": str(base)}, True, {})
    shutil.rmtree(base)
    with pytest.raises(InputError, match=r"model\.safetensors"):
        find_tokenizer(model)


def test_a_resume_may_drop_its_tokenizer_after_its_checkpoint_is_deleted(base):
    path = write_job_file(base.parent)
    overrides = ["model.config=", f"model.init_from={base}"]
    job = resolve_job(path, [*overrides, f"model.tokenizer={base}"])
    shutil.rmtree(base)
    with pytest.warns(InputWarning, match=r"stored state|changes from .* to none"):
        assert resolve_job(path, [*overrides, "model.tokenizer="], job).model.tokenizer is None
