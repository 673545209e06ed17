"""A resumed job must continue its origin's sample order, and does not need its `init_from`."""

import pytest
from msgspec.structs import replace

from soapstone.data.roots import iterate_job_urls
from soapstone.jobs.resolve import resolve_job
from soapstone.jobs.rewinds import rewinds_order
from soapstone.models.config import read_model
from soapstone.protocol.record import Origin
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint
from tests.jobs.test_repeated_samples import Corpus
from tests.support.checkpoints import write_constant_model
from tests.support.commands import write_job_file
from tests.support.jobs import build_tiny_job
from tests.support.threaded_controller import ThreadedController


def test_a_submission_that_only_sets_start_step_is_refused(tmp_path):
    job = build_tiny_job(tmp_path)
    with ThreadedController(tmp_path) as controller:
        origin = Origin(controller.client.submit_job(job), 1)
        with pytest.raises(InputError, match="start_position = 0 would repeat the samples"):
            controller.client.submit_job(replace(job, start_step=1), origin=origin)


@pytest.mark.parametrize("files", [{"": "a"}, {"": "ab"}, {"web": "a", "code": "b"}])
def test_only_an_edited_job_rewinds_the_order(tmp_path, files):
    corpus = Corpus(tmp_path)
    first, initial = corpus.resolve_job({"": "a"}), corpus.resolve_job(files)
    resumed = corpus.resolve_job(files, origin=(first, 2))
    for origin in (first, initial, resumed):
        for step in (2, 5):
            assert not rewinds_order(corpus.resolve_job(files, origin=(origin, step)), origin)
            assert rewinds_order(replace(initial, start_step=step), origin)
        assert rewinds_order(replace(origin, start_step=5), origin)
        assert not rewinds_order(replace(corpus.resolve_job({"": "c"}), start_step=5), origin)


def test_a_job_that_was_resolved_for_an_earlier_step_rewinds_the_order(tmp_path):
    path = write_job_file(tmp_path, steps=8)
    origin = resolve_job(path)
    job = resolve_job(path, ["seed=3"], origin=(origin, 1))
    assert not rewinds_order(job, origin)
    assert rewinds_order(replace(job, start_step=2), origin)


def test_a_resumed_job_names_its_init_from_only_if_a_backup_reads_it(tmp_path):
    job = build_tiny_job(tmp_path)
    model = read_model(init_from=str(write_constant_model(job, tmp_path / "base")))
    job = replace(job, model=model, checkpoint=Checkpoint(backup_url="/backups"))
    assert "model.init_from" in dict(iterate_job_urls(job))
    job = replace(job, start_step=1)
    assert "model.init_from" not in dict(iterate_job_urls(job))
    for old_model in (replace(model, sources={}), replace(model, tokenizer="/tokenizer")):
        assert "model.init_from" in dict(iterate_job_urls(replace(job, model=old_model)))
