"""`reference` reproduces a job that an earlier release has stored."""

from msgspec.structs import replace
from typer.testing import CliRunner

from soapstone.cli.main import app
from soapstone.jobs.resolve import resolve_job
from soapstone.outputs.directory import OutputDirectory
from soapstone.spec.errors import InputError
from tests.support.commands import read_steps, write_job_file
from tests.support.jobs import compute_reference_digests


def test_the_stored_job_selects_the_arithmetic(tmp_path):
    path = write_job_file(tmp_path, steps=2, training={"skip_steps": [1]})
    job = resolve_job(path)
    stored = replace(job, gradient_version=2)
    run = tmp_path / "run"
    run.mkdir()
    arguments = f"reference {path} --output {tmp_path}/output --threads 1 --arithmetic-from {run}"
    assert isinstance(CliRunner().invoke(app, arguments).exception, InputError)
    OutputDirectory(run).write_job(stored)
    assert CliRunner().invoke(app, arguments).exception is None
    digests = [row["digest"] for row in read_steps(tmp_path / "output")]
    assert digests == compute_reference_digests(stored) != compute_reference_digests(job)
