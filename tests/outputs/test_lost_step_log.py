"""The cluster, and not `steps.jsonl`, decides whether the job of `train` has started."""

import shutil
from unittest.mock import MagicMock

import pytest
from typer.testing import CliRunner

from soapstone.atomic_files import write_json
from soapstone.cli import stored_job, training
from soapstone.cli.main import app
from soapstone.jobs.resolve import resolve_job
from soapstone.spec.errors import InputError
from tests.support.checkpoints import write_constant_model
from tests.support.commands import write_job_file


def run_until_submission(monkeypatch, job_path, job, committed_step, start_step=0):
    """Return the job that `train` runs if its cluster has `job`, and its log has no step."""
    cluster = MagicMock()
    cluster.__enter__.return_value.create_client.return_value.get_job.return_value = job
    status = MagicMock(step=committed_step, start_step=start_step)
    submit = MagicMock(side_effect=RuntimeError("submitted"))
    monkeypatch.setattr(training, "EmbeddedCluster", lambda *_, **__: cluster)
    monkeypatch.setattr(stored_job, "find_stored_job", lambda *_: status)
    monkeypatch.setattr(training.Training, "_submit_or_resume", submit)
    arguments = ["train", str(job_path), "--output", str(job_path.parent / "run")]
    error = CliRunner().invoke(app, arguments).exception
    if not submit.called:
        raise error
    return submit.call_args.args[-1].job


@pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")
@pytest.mark.parametrize(
    ("committed_step", "start_step", "expected_file_count"),
    [(0, 0, 2), (1, 0, 1), pytest.param(1, 1, 1, id="successor")],
)
def test_only_a_started_job_keeps_its_files(
    tmp_path, monkeypatch, committed_step, start_step, expected_file_count
):
    job_path = write_job_file(tmp_path, data={"paths": ["*.bin"]})
    job = resolve_job(job_path)
    shutil.copy(tmp_path / "tokens.bin", tmp_path / "further.bin")
    resumed = run_until_submission(monkeypatch, job_path, job, committed_step, start_step)
    assert len(resumed.data.files) == expected_file_count


@pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")
@pytest.mark.parametrize("deleted_name", ["config.json", "base"])
def test_only_a_started_job_resumes_without_its_model_files(tmp_path, monkeypatch, deleted_name):
    job_path = write_job_file(tmp_path)
    if deleted_name == "base":
        write_constant_model(resolve_job(job_path), tmp_path / "base")
        text = job_path.read_text().replace('config = "config.json"', 'init_from = "base"')
        job_path.write_text(text)
    job = resolve_job(job_path)
    (tmp_path / "run/state").mkdir(parents=True)
    write_json(tmp_path / "run/job.json", job)
    (tmp_path / deleted_name).rename(tmp_path / "moved")
    assert run_until_submission(monkeypatch, job_path, job, 1).model == job.model
    with pytest.raises(InputError, match=deleted_name):
        run_until_submission(monkeypatch, job_path, job, 0)


def test_an_edited_tokenizer_is_refused(tmp_path, monkeypatch):
    job_path = write_job_file(tmp_path, model={"tokenizer": "lab"})
    (tmp_path / "lab").mkdir()
    (tmp_path / "lab/tokenizer.model").write_text("first")
    job = resolve_job(job_path)
    (tmp_path / "lab/tokenizer.model").write_text("second")
    with pytest.raises(InputError, match="has changed since submission"):
        run_until_submission(monkeypatch, job_path, job, 1)
