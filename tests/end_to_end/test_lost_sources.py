"""A job is exported, backed up and resumed after its `init_from` directory is deleted."""

import shutil

from soapstone.jobs.resolve import resolve_job
from tests.support.checkpoints import read_relative_tree, write_constant_model
from tests.support.commands import get_refusal, run_command, write_job_file
from tests.support.tokenizers import write_tokenizer

NODE_OPTIONS = ("--nodes", 1, "--cores-per-node", 1)


def test_small_files_outlive_their_source(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    base = write_constant_model(resolve_job(write_job_file(tmp_path)), tmp_path / "base")
    files = {"generation_config.json": {"eos_token_id": [2, 9]}}
    write_tokenizer(base, files=files, tokenizer_class="PreTrainedTokenizerFast")
    expected = read_relative_tree(base)
    del expected["model.safetensors"]
    train = ("train", "job.toml", "--set", "model.config=", "--set", "model.init_from=base")
    run_command(*train, "--output", "first", *NODE_OPTIONS)
    shutil.rmtree(base)
    shutil.rmtree("first/model")

    run_command(*train, "--output", "first", *NODE_OPTIONS)
    resume = (*train, "--set", "steps=6", "--set", "checkpoint.backup_url=backups", *NODE_OPTIONS)
    run_command(*resume, "--output", "second", "--resume-from", "first")
    (backup,) = tmp_path.glob("backups/*/step-6")
    for directory in (tmp_path / "first/model", tmp_path / "second/model", backup):
        assert read_relative_tree(directory).items() >= expected.items()
    assert "starts a new job" in get_refusal(*resume, "--output", "second", "--resume-from", backup)
