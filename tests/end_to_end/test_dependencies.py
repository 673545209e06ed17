"""Uses every runtime dependency once. `make test` also runs this at their minimum versions."""

import json

import pyarrow.parquet
import pytest
from tokenizers import Tokenizer, models, pre_tokenizers
from typer.testing import CliRunner

from soapstone.cli.main import COMMANDS, app
from tests.support.commands import (
    BackgroundCommand,
    check_equals_reference,
    read_json,
    run_command,
    run_reference,
    write_job_file,
)


@pytest.mark.parametrize("command", [name for names in COMMANDS.values() for name in names])
def test_help(command):
    result = CliRunner().invoke(app, [command, "--help"], catch_exceptions=False)
    assert (result.exit_code, "Usage" in result.output) == (0, True)


def test_init_writes_certificates(tmp_path):
    run_command("init", "--output", tmp_path, "--controller", "127.0.0.1", "--data-root", "/data")
    files = [path for path in tmp_path.rglob("*") if path.is_file()]
    assert any(b"BEGIN CERTIFICATE" in path.read_bytes() for path in files)


def write_tokenized_job(directory):
    tokenizer = Tokenizer(models.WordLevel({"<eos>": 0, "same": 1, "bits": 2}, "<eos>"))
    tokenizer.pre_tokenizer = pre_tokenizers.Whitespace()
    tokenizer_path = directory / "tokenizer"
    tokenizer_path.mkdir()
    tokenizer.save(str(tokenizer_path / "tokenizer.json"))
    (tokenizer_path / "tokenizer_config.json").write_text(json.dumps({"eos_token": "<eos>"}))
    template = "{{ messages | join(' ', 'content') }}{{ eos_token }}"
    (tokenizer_path / "chat_template.jinja").write_text(template)
    chats = pyarrow.Table.from_pylist([{"prompt": "same", "completion": "bits bits"}] * 500)
    pyarrow.parquet.write_table(chats, directory / "chats.parquet")
    arguments = ("--tokenizer", tokenizer_path, "--output", directory / "text.bin")
    run_command("tokenize", directory / "chats.parquet", "--chat", *arguments)
    return write_job_file(directory, data={"paths": ["text.bin"]}, model={"tokenizer": "tokenizer"})


def test_job_on_etcd_equals_the_reference(tmp_path):
    job_path = write_tokenized_job(tmp_path)
    assert run_command("plan", job_path).stdout
    cluster_path = tmp_path / "cluster/cluster.json"
    arguments = ("--controllers", 2, "--nodes", 2, "--cores-per-node", 1)
    arguments += ("--directory", cluster_path.parent)
    with BackgroundCommand(tmp_path / "log", "local", *arguments) as command:
        command.wait_until(cluster_path.exists)
        cluster = read_json(cluster_path)
        environment = {"SOAPSTONE_ADDRESS": cluster["address"], "SOAPSTONE_TOKEN": cluster["token"]}
        output_directory = tmp_path / "output"
        run_command(
            "submit", job_path, "--wait", "--output", output_directory, environment=environment
        )
    check_equals_reference(output_directory, run_reference(job_path))
    assert list((output_directory / "tensorboard").iterdir())
