"""Open bugs in the choice of a job's samples."""

import os
import shutil

import numpy as np
import pytest

from soapstone.data import dataset, fingerprints
from soapstone.jobs.resolve import resolve_job
from soapstone.spec.errors import DataChangedError, InputError
from tests.data.test_hidden_edits import (
    EDITED_SAMPLE,
    TOKEN_COUNT,
    edit_token,
    open_copy,
    wait_for_clock_tick,
)
from tests.jobs.test_reordered_tokens import draw_short_documents, write_shards
from tests.jobs.test_repeated_samples import Corpus
from tests.support.commands import write_job_file


@pytest.mark.xfail(strict=True, reason="the shuffle cuts every excerpt of 16 tokens")
def test_a_resume_on_shuffled_short_documents_is_refused(tmp_path):
    corpus = Corpus(tmp_path)
    origin = corpus.resolve_job({"": "a"})
    np.fromfile(tmp_path / "a.bin", np.uint16).reshape(-1, 10)[::-1].tofile(tmp_path / "e.bin")
    (tmp_path / "a.bin").unlink()
    with pytest.raises(InputError, match="--new-epoch"):
        corpus.resolve_job({"": "e"}, origin=(origin, 5))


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


@pytest.mark.xfail(strict=True, raises=InputError, reason="most excerpts are parts of the prompt")
@pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")
def test_a_resume_accepts_new_documents_with_the_same_prompt(tmp_path):
    corpus = Corpus(tmp_path)
    for seed, name in enumerate("ae"):
        write_shards(tmp_path, name, draw_short_documents(seed, 200)[:101], separator=range(400))
    corpus.resolve_job({"": "e"}, origin=(corpus.resolve_job({"": "a"}), 5))
