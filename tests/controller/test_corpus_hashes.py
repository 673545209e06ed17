"""A job that an earlier release stored without hashes gets them, and keeps its identity."""

import os
import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.controller.upgrade import token_hashes
from soapstone.data import dataset, fingerprints
from soapstone.jobs.resolve import resolve_job
from soapstone.spec.errors import DataChangedError
from soapstone.spec.fingerprint import compute_job_fingerprint
from tests.support.commands import wait_until, write_job_file
from tests.support.hidden_edits import (
    EDITED_SAMPLE,
    TOKEN_COUNT,
    edit_token,
    open_copy,
    wait_for_clock_tick,
)
from tests.support.threaded_controller import ThreadedController


@pytest.fixture
def unhashed_job(tmp_path, monkeypatch):
    """A job whose corpus has a differing `copy.bin`, with the same modification time."""
    monkeypatch.setattr(dataset, "FULL_SCAN_BYTES", 0)
    monkeypatch.setattr(fingerprints, "MAX_HASHED_BYTES", 0)
    monkeypatch.setattr(token_hashes, "POLL_SECONDS", 0.05)
    data = {"full_hash": False, "validation_paths": ["validation.bin"]}
    job_path = write_job_file(tmp_path, data=data)
    shutil.copy(tmp_path / "tokens.bin", tmp_path / "validation.bin")
    np.full(TOKEN_COUNT, 2, np.uint16).tofile(tmp_path / "tokens.bin")
    os.utime(tmp_path / "tokens.bin", (1, 1))
    edit_token(shutil.copy2(tmp_path / "tokens.bin", tmp_path / "copy.bin"))
    wait_for_clock_tick()
    return resolve_job(job_path)


def test_a_differing_copy_is_detected_after_the_upgrade(tmp_path, unhashed_job):
    stored = replace(unhashed_job, gradient_version=1)
    with ThreadedController(tmp_path) as controller:
        client = controller.client
        new_id = client.submit_job(unhashed_job)
        job_id = client.submit_job(stored, idempotency_key="key")
        client.pause_job(job_id)
        wait_until(lambda: client.get_job(job_id).validation.files[0].file.content_hash)
        job = client.get_job(job_id)
        assert client.get_status(job_id).state == "paused"
        assert client.submit_job(job, idempotency_key="key") == job_id
        assert client.get_job(new_id) == unhashed_job
    assert compute_job_fingerprint(job) == compute_job_fingerprint(stored)
    with pytest.raises(DataChangedError):
        open_copy(job, tmp_path / "copy.bin").read_tokens(EDITED_SAMPLE)


def test_a_file_that_has_changed_since_submission_is_not_hashed(tmp_path, unhashed_job, caplog):
    stored = replace(unhashed_job, gradient_version=1)
    edit_token(tmp_path / "tokens.bin")
    with ThreadedController(tmp_path) as controller:
        job_id = controller.client.submit_job(stored)
        wait_until(lambda: f"job {job_id} has no hashes" in caplog.text)
        assert controller.client.get_job(job_id) == stored
