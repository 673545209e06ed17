"""No command loses a file that a user or another job has in its output directory."""

import shutil
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import create_autospec

import pytest
from safetensors.numpy import load_file, save_file
from typer.testing import CliRunner

from soapstone.atomic_files import write_json
from soapstone.cli.main import app
from soapstone.client import Client
from soapstone.data.tokenize import tokenize_files
from soapstone.failpoints import clear_failpoints, set_failpoint
from soapstone.jobs.resolve import resolve_job
from soapstone.models.publishing import remove_stagings
from soapstone.outputs.directory import OutputDirectory
from soapstone.outputs.export import check_other_jobs
from soapstone.outputs.protection import check_output_directory
from soapstone.spec.errors import InputError
from tests.support.checkpoints import (
    read_relative_tree,
    write_constant_backup,
    write_constant_model,
)
from tests.support.commands import write_job_file

RESULT_NAMES = (
    "summary.json",
    "plan.json",
    "timeline.json",
    "predicted_timeline.json",
    "tensorboard/events.out.tfevents.0",
)
BPE_FILES = {"tokenizer.json": b'{"model": {"type": "BPE"}}', "merges.txt": b"a b"}


@pytest.fixture(autouse=True)
def job(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("SOAPSTONE_ADDRESS", raising=False)
    return resolve_job(write_job_file(tmp_path))


def write_user_file(name):
    Path(name).parent.mkdir(parents=True, exist_ok=True)
    Path(name).write_text('{"author": "user"}')


def invoke_command(line):
    return CliRunner().invoke(app, line.split()).exception


def check_refusal(line, expected):
    before = read_relative_tree(Path())
    error = invoke_command(line)
    assert isinstance(error, InputError) and expected in str(error), error
    assert read_relative_tree(Path()) == before


@pytest.mark.parametrize("name", [*RESULT_NAMES, "cluster.json"])
def test_train_keeps_a_file_with_the_name_of_a_result(name):
    write_user_file(f"run/{name}")
    check_refusal("train job.toml --output run", f"{name} is not an earlier output")


@pytest.mark.parametrize("name", RESULT_NAMES[:-1])
def test_a_resumed_run_keeps_a_file_with_the_name_of_a_result(job, name):
    write_user_file(f"run/{name}")
    write_json(Path("run/job.json"), job)
    with pytest.raises(InputError, match=f"{name} is not an earlier output"):
        check_output_directory(OutputDirectory(Path("run")), job, {})


def test_local_keeps_a_cluster_file():
    write_user_file("run/cluster.json")
    check_refusal("local --directory run", "cluster.json is not an earlier output")


def test_the_output_of_plan_may_precede_training(job):
    Path("run").mkdir()
    assert invoke_command("plan job.toml --output run/plan.json") is None
    check_output_directory(OutputDirectory(Path("run")), job, {})


@pytest.mark.parametrize("name", ["config.json", "tokenizer.json"])
def test_a_text_output_does_not_replace_part_of_a_model(job, name):
    write_constant_model(job, Path("model"), tokenizer_files=BPE_FILES)
    Path("link").symlink_to(f"model/{name}")
    check_refusal(f"plan job.toml --output model/{name}", "part of the model")
    check_refusal("profile --output link", "part of the model")


def test_an_export_keeps_the_initial_weights_of_any_job(job):
    directory = write_constant_model(job, Path("base"))
    client = create_autospec(Client, instance=True)
    overrides = ["model.config=", "model.init_from=base"]
    client.get_job.return_value = resolve_job(Path("job.toml"), overrides)
    status = SimpleNamespace(job_id="job-2", state="queued", initial_weight_directories=None)
    client.list_jobs.return_value = [status]
    with pytest.raises(InputError, match=r"\(model.init_from\) of the job job-2"):
        check_other_jobs(client, "job-1", directory)
    check_other_jobs(client, "job-1", write_constant_model(job, Path("other")))
    status.state = "finished"
    with pytest.raises(InputError, match="of the job job-2"):
        check_other_jobs(client, "job-1", directory)
    client.list_jobs.assert_called_with(limit=None)


def test_an_export_fetches_only_the_jobs_that_may_start_from_its_directory(job):
    directory = write_constant_model(job, Path("base"))
    other_directory = write_constant_model(job, Path("other"))
    Path("links").mkdir()
    Path("links/model.safetensors").symlink_to(Path("base/model.safetensors").absolute())
    client = create_autospec(Client, instance=True)
    client.get_job.return_value = job
    sources = [[], [other_directory], ["absent"], [directory], [other_directory, "links"]]
    client.list_jobs.return_value = [
        SimpleNamespace(job_id=index, initial_weight_directories=list(map(str, paths)))
        for index, paths in enumerate(sources)
    ]
    check_other_jobs(client, "job-1", directory)
    assert [call.args for call in client.get_job.call_args_list] == [(3,), (4,)]


def test_simultaneous_tokenize_runs_leave_a_matching_pair():
    Path("first.txt").write_text("short")
    Path("second.txt").write_text("a longer document")
    tokenize_files(["second.txt"], "bytes", "expected/a.bin")
    futures = []
    with ThreadPoolExecutor(1) as executor:

        def start_second_run(output):
            clear_failpoints()
            futures.append(executor.submit(tokenize_files, ["second.txt"], "bytes", output))
            wait(futures, timeout=0.5)

        set_failpoint("tokenize.publishing", start_second_run)
        tokenize_files(["first.txt"], "bytes", "actual/a.bin")
    futures[0].result()
    assert read_relative_tree(Path("actual")) == read_relative_tree(Path("expected"))


@pytest.mark.parametrize("name", ["old/model.txt", "previous/model.txt", "previous/model/a.json"])
def test_only_staging_directories_are_removed(job, name):
    write_user_file(f".export-{name}")
    write_constant_model(job, Path("model"))
    remove_stagings(Path())
    assert Path(f".export-{name}").exists()


@pytest.mark.parametrize("has_record", [False, True])
@pytest.mark.parametrize("files", [{}, BPE_FILES])
def test_an_export_removes_only_exported_tokenizer_files(job, has_record, files):
    directory = write_constant_model(job, Path("model"), tokenizer_files=files)
    if not has_record:
        directory = shutil.copytree(directory, Path("copy"), copy_function=shutil.copyfile)
    write_user_file(directory / "vocab.txt")
    for write_export in (write_constant_model, write_constant_backup):
        with pytest.raises(InputError, match=r"vocab\.txt is not part of the earlier export"):
            write_export(job, directory)
    (directory / "vocab.txt").unlink()
    write_constant_model(job, directory)
    assert sorted(read_relative_tree(directory)) == ["config.json", "model.safetensors"]


@pytest.mark.parametrize("is_saved_again", [False, True])
def test_an_export_keeps_a_template_that_was_added_to_a_copy(job, is_saved_again):
    write_constant_model(job, Path("model"), tokenizer_files=BPE_FILES)
    directory = shutil.copytree("model", Path("copy"), copy_function=shutil.copyfile)
    if is_saved_again:
        save_file(load_file("model/model.safetensors"), "copy/model.safetensors")
    write_user_file("copy/chat_template.jinja")
    expected = read_relative_tree(directory)
    with pytest.raises(InputError, match=r"copy/chat_template\.jinja"):
        write_constant_model(job, directory, tokenizer_files=BPE_FILES)
    assert read_relative_tree(directory) == expected
    (directory / "chat_template.jinja").unlink()
    write_constant_model(job, directory, tokenizer_files=BPE_FILES)


@pytest.mark.parametrize("name", ["notes.txt", "plots/a.png", "first_moment/norms.json"])
def test_a_backup_keeps_a_file_that_was_added_to_its_optimizer_directory(job, name):
    directory = write_constant_backup(job, Path("backup"), 1)
    write_user_file(directory / "optimizer" / name)
    expected = read_relative_tree(directory)
    with pytest.raises(InputError, match="is not part of a backup"):
        write_constant_backup(job, directory, 2)
    assert read_relative_tree(directory) == expected


def test_reference_replaces_earlier_results_only_on_success():
    def fail_export(**_):
        raise InputError("injected failure")

    line = "reference job.toml --threads 1 --set steps=2 --output run --set seed="
    assert invoke_command(f"{line}1") is None
    before = read_relative_tree(Path("run"))
    set_failpoint("export.staged", fail_export)
    check_refusal(f"{line}2", "injected failure")
    clear_failpoints()
    assert invoke_command(f"{line}2") is None
    after = read_relative_tree(Path("run"))
    (events_name,) = after.keys() - before.keys()
    assert [name for name in after if "tfevents" in name and after[name]] == [events_name]
    assert [name for name in before if after[name] == before[name]] == ["model/config.json"]
