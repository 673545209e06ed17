"""`reference` replaces its model and its logs in separate steps."""

import shutil
from pathlib import Path

import pytest

from soapstone.cli import reference
from soapstone.cli.origin import OriginOptions
from soapstone.jobs.resolve import resolve_job
from tests.support.commands import write_job_file


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one rename changes only one entry")
def test_an_interrupted_reference_leaves_a_model_with_its_logs(tmp_path, monkeypatch):
    path = write_job_file(tmp_path, steps=1)
    output = tmp_path / "output"
    options = OriginOptions(None, None, None, None, False, False)
    arguments = resolve_job(path), path, output, 1, None, options
    reference._train_and_export(*arguments)
    move_file = shutil.move

    def interrupt_before_new_logs(source, target):
        if Path(target) == output / "job.json":
            raise KeyboardInterrupt
        return move_file(source, target)

    monkeypatch.setattr(shutil, "move", interrupt_before_new_logs)
    with pytest.raises(KeyboardInterrupt):
        reference._train_and_export(*arguments)
    assert (output / "job.json").exists()
