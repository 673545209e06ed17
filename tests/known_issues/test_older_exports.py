"""Open bugs in the exports of jobs of earlier releases."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from soapstone.models.attachments import collect_tokenizer
from soapstone.models.export_layout import FILE_RECORD_NAME
from soapstone.outputs.export import _is_same_export
from tests.jobs.test_model_sources import wait_for_next_file_time
from tests.models.test_unrecorded_tokenizer import FILES, prepare_projects
from tests.support.checkpoints import write_constant_model
from tests.support.jobs import build_tiny_job

pytestmark = pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a chmod counts as a rename")
def test_a_chmod_of_the_corpus_directory_hides_no_replaced_tokenizer(tmp_path):
    job = build_tiny_job(tmp_path / "project/data")
    job = replace(job, model=replace(job.model, tokenizer=str(tmp_path / "project/tokenizer")))
    corpus_path = Path(job.data.files[0].file.url)
    (tmp_path / "other/data").mkdir(parents=True)
    (tmp_path / "other/data" / corpus_path.name).write_bytes(corpus_path.read_bytes()[::-1])
    submitted_at = prepare_projects(tmp_path)
    (tmp_path / "project").rename(tmp_path / "old")
    (tmp_path / "other").rename(tmp_path / "project")
    wait_for_next_file_time(tmp_path / "clock")
    (tmp_path / "project/notes.txt").touch()
    (tmp_path / "project/data").chmod(0o750)
    assert collect_tokenizer(job, submitted_at=submitted_at) == {}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the file record is compared too")
def test_an_export_without_a_file_record_equals_its_repetition(tmp_path):
    job = build_tiny_job(tmp_path)
    old_path, new_path = (
        write_constant_model(job, tmp_path / name, tokenizer_files=FILES) for name in ("old", "new")
    )
    (old_path / FILE_RECORD_NAME).unlink()  # The second release wrote none.
    assert _is_same_export(old_path, new_path)
