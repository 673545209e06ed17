"""Bad input gets one message and status 2, and changes no state."""

import shutil

import numpy as np
import pytest

from tests.support.commands import get_refusal, read_tree, run_command, write_job_file


@pytest.fixture(scope="module")
def trained_path(tmp_path_factory):
    """A job file beside `output`, the directory of its finished run."""
    job_path = write_job_file(tmp_path_factory.mktemp("trained"))
    run_command("train", job_path, "--output", job_path.parent / "output", "--cores-per-node", 1)
    return job_path


def misspell_key(directory):
    job_path = write_job_file(directory, optimizer={"weight_dekay": 0.1})
    return [job_path], ["job.toml", "optimizer.weight_dekay = 0.1", "optimizer.weight_decay"]


def exceed_vocabulary(directory):
    job_path = write_job_file(directory)
    tokens = np.fromfile(directory / "tokens.bin", np.uint16)
    tokens[7000] = 4321
    tokens.tofile(directory / "tokens.bin")
    return [job_path], ["tokens.bin", "4321", "7000", "101"]


def truncate_tokens(directory):
    (directory / "text.txt").write_text("abc " * 1000)
    token_path = directory / "text.bin"
    run_command("tokenize", directory / "text.txt", "--tokenizer", "bytes", "--output", token_path)
    token_path.write_bytes(token_path.read_bytes()[:-100])
    job_path = write_job_file(directory, config={"vocab_size": 256}, data={"paths": ["text.bin"]})
    return [job_path], ["text.bin", "truncated"]


def add_unsupported_config_key(directory):
    job_path = write_job_file(directory, config={"rope_scaling": {"rope_type": "longrope"}})
    return [job_path], ["config.json", "rope_scaling", "longrope"]


def exceed_memory(directory):
    config = {"hidden_size": 3072, "intermediate_size": 8192, "num_hidden_layers": 24}
    return [write_job_file(directory, config=config), "--memory-per-node", "1 GiB"], [
        "memory",
        "GiB",
    ]


MISTAKES = [misspell_key, exceed_vocabulary, truncate_tokens, add_unsupported_config_key]


@pytest.mark.parametrize("write_invalid_input", [*MISTAKES, exceed_memory])
def test_mistake_creates_and_changes_nothing(tmp_path, trained_path, write_invalid_input):
    arguments, expected_parts = write_invalid_input(tmp_path)
    message = get_refusal("train", *arguments, "--output", tmp_path / "new")
    assert [part for part in expected_parts if part not in message] == [], message
    assert not (tmp_path / "new").exists()

    output = trained_path.parent / "output"
    files = read_tree(output)
    message_with_state = get_refusal("train", *arguments, "--output", output)
    assert message_with_state == message or write_invalid_input is exceed_memory
    assert read_tree(output) == files


def test_changed_mathematics_is_refused_by_key(trained_path):
    output = trained_path.parent / "output"
    files = read_tree(output)
    changes = ["--set", "optimizer.learning_rate=1e-3", "--set", "training.global_batch_size=4"]
    message = get_refusal("train", trained_path, "--output", output, *changes)
    assert "optimizer.learning_rate (was 0.003, now 0.001)" in message
    assert "training.global_batch_size (was 8, now 4)" in message
    assert "state of a cluster" in get_refusal("reference", trained_path, "--output", output)
    assert read_tree(output) == files


def test_results_without_state_are_not_overwritten(trained_path, tmp_path):
    ignore_state = shutil.ignore_patterns("state")
    output = shutil.copytree(trained_path.parent / "output", tmp_path / "copy", ignore=ignore_state)
    assert "no training state" in get_refusal("train", trained_path, "--output", output)


@pytest.mark.parametrize(
    ("arguments", "expected"),
    [
        (["--node", "2"], "--nodes"),
        (["--memory-per-node", "2"], "unit"),
        (["--strategy", "zero"], "fsdp"),
        (["--step", "2"], "requires --resume-from"),
        (["--plan", "absent.json"], "--plan absent.json"),
        (["--resume-from", "."], "export --full-state"),
    ],
)
def test_bad_options(tmp_path, arguments, expected):
    job_path = write_job_file(tmp_path)
    result = run_command("train", job_path, "--output", tmp_path / "output", *arguments, status=2)
    assert expected in result.stderr
    assert not (tmp_path / "output").exists()


def test_client_needs_address_and_token():
    environment = {"SOAPSTONE_ADDRESS": "", "SOAPSTONE_TOKEN": ""}
    assert "SOAPSTONE_ADDRESS" in get_refusal("status", environment=environment)
    message = get_refusal("status", "--address", "unused.invalid:1", environment=environment)
    assert "SOAPSTONE_TOKEN" in message


@pytest.mark.parametrize(
    ("command", "token", "expected"),
    [
        ("status demo", "token", "'demo' is not a job id or a directory"),
        ("cancel {directory}/output", "token", "is not a job id"),
        ("status", "line\nbreak", "SOAPSTONE_TOKEN: expected one line"),
        ("status", "\N{EURO SIGN}", "SOAPSTONE_TOKEN: expected one line"),
        ("status --ca-file {directory}/job.toml", "token", "expected a certificate"),
        ("plan {directory}/job.toml --nodes 2 --output {directory}", "", "Is a directory"),
        ("export {directory}/output --output {directory}", "", "holds a config.json"),
        ("export {directory}/output --output {directory}/job.toml/model", "", "cannot write"),
        (
            "tokenize {directory}/job.toml --tokenizer bytes --output {directory}/job.toml/a.bin",
            "",
            "cannot write",
        ),
    ],
)
def test_other_commands_refuse_mistakes(trained_path, command, token, expected):
    directory = trained_path.parent
    config = (directory / "config.json").read_bytes()
    arguments = [word.format(directory=directory) for word in command.split()]
    environment = {"SOAPSTONE_ADDRESS": "unused.invalid:1", "SOAPSTONE_TOKEN": token}
    assert expected in get_refusal(*arguments, environment=environment)
    assert (directory / "config.json").read_bytes() == config
