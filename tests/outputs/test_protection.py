"""No output option overwrites an input or a backup, or turns a URL into a local path."""

import os
import shutil
from pathlib import Path

import pytest
from transformers import AutoConfig
from typer.testing import CliRunner

from soapstone.cli.main import app
from soapstone.jobs.resolve import resolve_job
from soapstone.outputs.directory import OutputDirectory
from soapstone.outputs.protection import check_export_directory, check_output_directory
from soapstone.spec.errors import InputError
from tests.support.checkpoints import write_constant_backup, write_constant_model
from tests.support.commands import read_tree, write_job_file

FINE_TUNING = "job.toml --set model.config= --set model.init_from="


@pytest.fixture(autouse=True)
def project(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("SOAPSTONE_ADDRESS", raising=False)
    job = resolve_job(write_job_file(tmp_path))
    write_constant_model(job, Path("project/model"))
    write_constant_backup(job, Path("saved/model"))
    Path("link").symlink_to("project")
    shutil.copytree(tmp_path / "project/model", "snapshot", copy_function=os.symlink)
    Path("hard.toml").hardlink_to("job.toml")
    shutil.copy("config.json", "summary.json")
    for name in ("a.txt", "b.idx"):
        Path(name).write_text("text")
    Path("a.bin").symlink_to("a.txt")


@pytest.mark.parametrize(
    ("line", "expected"),
    [
        (f"train {FINE_TUNING}project/model --output project", "(model.init_from)"),
        (f"train {FINE_TUNING}project/model --output link", "(model.init_from)"),
        (f"reference {FINE_TUNING}snapshot --output project", "(model.init_from)"),
        ("reference job.toml --output project", "not an earlier output"),
        ("train job.toml --set model.config=summary.json --output .", "(model.config)"),
        ("train job.toml --output saved", "full-state backup"),
        ("train job.toml --output saved --resume-from saved/model", "backup"),
        ("reference job.toml --output saved/model/optimizer", "part of the backup"),
        ("plan job.toml --output hard.toml", "(JOB)"),
        ("plan job.toml --timeline config.json", "(model.config)"),
        ("plan job.toml --picture tokens.bin", "(data.paths)"),
        ("plan job.toml --without-data --output tokens.bin", "binary file"),
        (f"plan {FINE_TUNING}link/model --output project/model/config.json", "(model.init_from)"),
        ("plan job.toml --output plan.json --timeline ./plan.json", "both name"),
        ("plan job.toml --output saved/model/state.json", "part of the backup"),
        ("profile --output saved/model/state.json", "part of the backup"),
        ("tokenize a.bin --tokenizer bytes --output a.txt", "is an input"),
        ("tokenize b.idx --tokenizer bytes --output b.bin", "is an input"),
        ("tokenize a.txt --tokenizer bytes --output job.toml", "not a token file"),
        ("tokenize a.txt --tokenizer bytes --output saved/model/model.safetensors", "backup"),
        (
            "tokenize a.txt --tokenizer bytes --output s3://bucket/a.bin",
            "s3://bucket/a.bin is a URL",
        ),
        ("train job.toml --output s3://bucket", "is a URL"),
        ("export job-1 --output gs://bucket/model", "is a URL"),
        ("plan job.toml --picture memory://plan.svg", "is a URL"),
        ("local --directory s3://bucket/state", "is a URL"),
    ],
)
def test_a_damaging_output_is_refused(tmp_path, line, expected):
    before = read_tree(tmp_path)
    error = CliRunner().invoke(app, line.split()).exception
    assert isinstance(error, InputError) and expected in str(error), error
    assert read_tree(tmp_path) == before


@pytest.mark.parametrize("is_full_state", [False, True])
def test_an_export_does_not_replace_its_initial_weights(is_full_state):
    job = resolve_job(Path("job.toml"), ["model.config=", "model.init_from=project/model"])
    with pytest.raises(InputError, match=r"\(model\.init_from\)"):
        check_export_directory(Path("link/model"), job, is_full_state)
    check_export_directory(Path("project/model/tuned"), job, is_full_state)


@pytest.mark.parametrize("is_full_state", [False, True])
def test_an_export_does_not_replace_a_model_that_transformers_saved(is_full_state):
    job = resolve_job(Path("job.toml"))
    path = Path("project/model")
    check_export_directory(path, job, is_full_state)
    AutoConfig.from_pretrained(path).save_pretrained(path)
    with pytest.raises(InputError, match="not an earlier export"):
        check_export_directory(path, job, is_full_state)


def test_reference_does_not_replace_the_results_of_a_cluster_for_another_job(tmp_path):
    arguments = ["reference", "job.toml", "--output", "run", "--threads", "1", "--set"]
    assert CliRunner().invoke(app, [*arguments, "steps=1"]).exception is None
    Path("run/summary.json").write_text("{}")
    before = read_tree(tmp_path)
    error = CliRunner().invoke(app, [*arguments, "steps=2"]).exception
    assert isinstance(error, InputError) and "results of another job: steps" in str(error), error
    assert read_tree(tmp_path) == before


def test_a_given_plan_in_the_output_directory_is_kept():
    directory = OutputDirectory(Path("run"))
    directory.path.mkdir()
    directory.plan_path.write_text("{}")
    arguments = {"--plan": Path("run/plan.json")}
    check_output_directory(directory, resolve_job(Path("job.toml")), arguments)
    assert directory.plan_path.name == "running_plan.json"


def test_an_export_to_the_path_of_a_backup_is_refused():
    job = resolve_job(Path("job.toml"))
    with pytest.raises(InputError, match="private backup"):
        check_export_directory(Path("exports/job-0123456789ab/step-2"), job, is_full_state=True)
