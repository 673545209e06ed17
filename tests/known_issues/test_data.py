"""The limit of `full_hash = false`, which docs/promises.md states."""

import os
import shutil

import numpy as np
import pytest

from soapstone.data import dataset, fingerprints
from soapstone.jobs.resolve import resolve_job
from soapstone.spec.errors import DataChangedError
from tests.support.commands import write_job_file
from tests.support.hidden_edits import (
    EDITED_SAMPLE,
    TOKEN_COUNT,
    edit_token,
    open_copy,
    wait_for_clock_tick,
)


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="submission has not read the edited bytes"
)
def test_a_differing_copy_is_detected_without_full_hash(tmp_path, monkeypatch):
    monkeypatch.setattr(dataset, "FULL_SCAN_BYTES", 0)
    monkeypatch.setattr(fingerprints, "MAX_HASHED_BYTES", 0)
    job_path = write_job_file(tmp_path, data={"full_hash": False})
    np.full(TOKEN_COUNT, 2, np.uint16).tofile(tmp_path / "tokens.bin")
    os.utime(tmp_path / "tokens.bin", (1, 1))
    copy_path = shutil.copy2(tmp_path / "tokens.bin", tmp_path / "copy.bin")
    edit_token(copy_path)
    wait_for_clock_tick()
    with pytest.raises(DataChangedError):
        open_copy(resolve_job(job_path), copy_path).read_tokens(EDITED_SAMPLE)
