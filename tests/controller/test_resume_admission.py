"""A resumed job must continue its origin's sample order, and does not need its `init_from`."""

import pytest
from msgspec.structs import replace

from soapstone.controller.services import backup_reader
from soapstone.data.roots import iterate_job_urls
from soapstone.jobs.backup import read_backup
from soapstone.jobs.continuation import is_continuation
from soapstone.jobs.resolve import resolve_job
from soapstone.protocol.record import Origin
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint
from tests.support.checkpoints import write_constant_backup, write_constant_model
from tests.support.commands import write_job_file
from tests.support.jobs import build_tiny_job
from tests.support.models import read_model
from tests.support.resumes import Corpus
from tests.support.threaded_controller import ThreadedController


def test_a_submission_that_only_sets_start_step_is_refused(tmp_path):
    job = build_tiny_job(tmp_path)
    with ThreadedController(tmp_path) as controller:
        origin = Origin(controller.client.submit_job(job), 1)
        with pytest.raises(InputError, match="start_position = 0 would repeat the samples"):
            controller.client.submit_job(replace(job, start_step=1), origin=origin)


@pytest.mark.parametrize("gradient_version", [1, 2])
def test_a_job_with_initial_state_must_continue_the_sample_order(tmp_path, gradient_version):
    path = write_job_file(tmp_path, steps=8)
    origin = replace(resolve_job(path), gradient_version=gradient_version)
    state = read_backup(write_constant_backup(origin, tmp_path / "backup")).state
    with ThreadedController(tmp_path, data_roots=(str(tmp_path),)) as controller:
        for job in (origin, resolve_job(path, ["seed=3"])):
            with pytest.raises(InputError, match="start_position = 0 would repeat the samples"):
                controller.client.submit_job(replace(job, start_step=1, initial_state=state))
        for overrides in ([], ["seed=3"], ["data.sequence_length=16"]):
            job = resolve_job(path, overrides, origin=(origin, 1))
            controller.client.submit_job(replace(job, initial_state=state))
        assert len(controller.client.list_jobs()) == 3


@pytest.mark.parametrize("gradient_version", [1, 2])
def test_a_job_with_changed_data_does_not_start_at_position_0(tmp_path, gradient_version):
    path = write_job_file(tmp_path, steps=8)
    state = read_backup(write_constant_backup(resolve_job(path), tmp_path / "backup")).state
    job = replace(resolve_job(path, ["data.sequence_length=16"]), start_step=1, initial_state=state)
    with (
        ThreadedController(tmp_path) as controller,
        pytest.raises(InputError, match="would repeat the samples"),
    ):
        controller.client.submit_job(replace(job, gradient_version=gradient_version))


@pytest.mark.parametrize("fault", ["missing_manifest", "crash", "timeout"])
def test_an_unreadable_backup_prevents_a_submission_but_no_update(tmp_path, monkeypatch, fault):
    path = write_job_file(tmp_path, steps=8)
    backup = read_backup(write_constant_backup(resolve_job(path), tmp_path / "backup"))
    job = resolve_job(path, origin=(backup.job, backup.step))
    job = replace(job, initial_state=backup.state)
    with ThreadedController(tmp_path) as controller:
        job_id = controller.client.submit_job(job)
        if fault == "missing_manifest":
            (tmp_path / "backup/state.json").unlink()
        elif fault == "crash":
            monkeypatch.setattr(backup_reader, "COMMAND", ("false",))
        else:
            monkeypatch.setattr(backup_reader, "COMMAND", ("sleep", "600"))
            monkeypatch.setattr(backup_reader, "TIMEOUT_SECONDS", 0.5)
        with pytest.raises(InputError, match="cannot check whether start_position = 8 would"):
            controller.client.submit_job(job)
        renamed = replace(job, name="renamed")
        status = controller.client.modify_job(job_id, lambda old: replace(old, job=renamed))
        assert status.name == "renamed"


@pytest.mark.parametrize("files", [{"": "a"}, {"": "ab"}, {"web": "a", "code": "b"}])
def test_only_a_resolved_resume_continues_the_order(tmp_path, files):
    corpus = Corpus(tmp_path)
    first = corpus.resolve_job({"": "a"})
    initial = corpus.resolve_job(files)
    resumed = corpus.resolve_job(files, origin=(first, 2))
    for origin in (first, initial, resumed):
        job = corpus.resolve_job(files, origin=(origin, 5))
        assert is_continuation(job, origin)
        assert not is_continuation(replace(job, start_step=6), origin)
        assert not is_continuation(replace(job, seed=9), origin)
        assert not is_continuation(replace(job, start_position=job.start_position + 1), origin)
        assert not is_continuation(replace(initial, start_step=5), origin)
        assert not is_continuation(replace(origin, start_step=5), origin)


def test_a_resumed_job_names_its_init_from_only_if_a_backup_reads_it(tmp_path):
    job = build_tiny_job(tmp_path)
    model = read_model(init_from=str(write_constant_model(job, tmp_path / "base")))
    job = replace(job, model=model, checkpoint=Checkpoint(backup_url="/backups"))
    assert "model.init_from" in dict(iterate_job_urls(job))
    job = replace(job, start_step=1)
    assert "model.init_from" not in dict(iterate_job_urls(job))
    for old_model in (replace(model, sources={}), replace(model, tokenizer="/tokenizer")):
        assert "model.init_from" in dict(iterate_job_urls(replace(job, model=old_model)))
