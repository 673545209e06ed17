"""`submit` and `logs` may write a job's output again after another job has started from it."""

import io
from unittest.mock import MagicMock, Mock

import numpy as np
import pytest

from soapstone.cli.connection import JobConnection
from soapstone.cli.jobs import _mirror_job
from soapstone.jobs.resolve import resolve_job
from soapstone.models.export_layout import FILE_RECORD_NAME
from soapstone.outputs.directory import OutputDirectory
from soapstone.outputs.export import PinnedStep
from soapstone.spec.errors import InputError
from tests.support.checkpoints import read_relative_tree, write_constant_model
from tests.support.commands import write_job_file


@pytest.mark.filterwarnings("ignore:.*the tokenizer has settings")
@pytest.mark.parametrize("has_file_record", [True, False])
def test_the_initial_weights_of_another_job_are_accepted_only_if_equal(
    tmp_path, monkeypatch, has_file_record
):
    job = resolve_job(job_path := write_job_file(tmp_path))
    directory = OutputDirectory(tmp_path / "output")
    files = {"chat_template.jinja": b"old"}
    write_constant_model(job, directory.model_path, 0.5, tokenizer_files=files)
    if not has_file_record:  # The second release wrote none.
        (directory.model_path / FILE_RECORD_NAME).unlink()
    monkeypatch.setattr(PinnedStep, "_collect_tokenizer", Mock(return_value=files))
    child = resolve_job(job_path, ["model.config=", "model.init_from=output/model"])
    client = Mock(get_job={"parent": job, "child": child}.get)
    client.list_jobs.return_value = [
        Mock(job_id=name, initial_weight_directories=None) for name in ("parent", "child")
    ]
    client.pin_step.return_value = Mock(warning=None, ancestors=())
    follower = MagicMock()
    follower().__enter__().poll.return_value = Mock(
        state="finished", suspect_steps=None, reason=None
    )
    monkeypatch.setattr("soapstone.outputs.follow.JobFollower", follower)

    def write_output(value):
        def read_part(_, chunk):
            return np.full(chunk.region.element_count, value, np.float32)

        monkeypatch.setattr(PinnedStep, "_read_part", read_part)
        _mirror_job(JobConnection(client, "parent"), job, directory, io.StringIO(), False, False)

    def read_state():
        status = (directory.model_path / "model.safetensors").stat()
        return read_relative_tree(directory.path), status.st_ino, status.st_ctime_ns

    expected = read_state()
    write_output(0.5)
    with pytest.raises(InputError, match="of the job child"):
        write_output(0.25)
    for files in ({"chat_template.jinja": b"new"}, {}):
        monkeypatch.setattr(PinnedStep, "_collect_tokenizer", Mock(return_value=files))
        with pytest.raises(InputError, match="of the job child"):
            write_output(0.5)
    assert read_state() == expected
