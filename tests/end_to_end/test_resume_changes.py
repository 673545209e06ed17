"""`--resume-from` with other files and seeds, through `train`, `reference` and `submit`."""

import numpy as np

from tests.support.commands import (
    BackgroundCommand,
    check_equals_reference,
    get_refusal,
    read_json,
    read_steps,
    run_command,
    run_reference,
    write_job_file,
)
from tests.support.jobs import generate_tokens

NODE_OPTIONS = ("--nodes", 2, "--cores-per-node", 1)


def write_corpus(directory):
    """Write a job of one epoch on `a.bin` and `b.bin`, with 30 and 10 samples. `c.bin` has 12."""
    job_path = write_job_file(
        directory,
        epochs=1,
        data={"paths": ["a.bin", "b.bin"]},
        training={"global_batch_size": 4},
        checkpoint={"keep_every": 3},
        config={"attention_dropout": 0.1},
    )
    for seed, (name, token_count) in enumerate({"a": 960, "b": 321, "c": 385}.items()):
        generate_tokens(token_count, 50, seed).astype(np.uint16).tofile(directory / f"{name}.bin")
    return job_path


def list_samples(*parts):
    return sorted(tuple(sample) for steps in parts for step in steps for sample in step["samples"])


def test_a_chain_through_a_directory_and_a_backup_trains_each_sample_once(tmp_path):
    job_path = write_corpus(tmp_path)
    first, second, third, backup = (tmp_path / name for name in ("1", "2", "3", "backup"))
    run_command("train", job_path, "--output", first, *NODE_OPTIONS)

    removal = ("--resume-from", first, "--step", 3, "--set", "data.paths=b.bin", "--set", "seed=2")
    removal += ("--set", "training.global_batch_size=2")
    result = run_command("train", job_path, "--output", second, *NODE_OPTIONS, *removal)
    assert "14 steps remaining, to step 17; data position 12 of 40 samples" in result.stdout
    assert f"removed or changed: {tmp_path}/a.bin" in result.stdout
    assert {step["loss"] for step in read_steps(second) if not step["samples"]} == {None}
    check_equals_reference(second, run_reference(job_path, *removal))

    run_command("export", second, "--step", 9, "--full-state", "--output", backup)
    addition = ("--resume-from", backup, "--set", 'data.paths=["c.bin", "b.bin", "a.bin"]')
    for _ in range(2):  # The second run finds the same job in its directory.
        run_command("train", job_path, "--output", third, *NODE_OPTIONS, *addition)
    check_equals_reference(third, run_reference(job_path, *addition))
    samples = list_samples(read_steps(first)[:3], read_steps(second)[:6], read_steps(third))
    assert samples == [(0, index) for index in range(52)]


def test_an_extended_file_needs_a_new_epoch(tmp_path):
    job_path = write_corpus(tmp_path)
    first = tmp_path / "1"
    second = tmp_path / "2"
    run_command("train", job_path, "--output", first, *NODE_OPTIONS)
    with (tmp_path / "b.bin").open("ab") as file:
        file.write((tmp_path / "c.bin").read_bytes())
    command = ("train", job_path, "--output", second, *NODE_OPTIONS)
    options = ("--resume-from", first, "--step", 3)
    assert "b.bin has changed" in get_refusal(*command, *options)
    options += ("--new-epoch",)
    assert "--new-epoch: a new epoch starts, epoch 1" in run_command(*command, *options).stdout
    assert list_samples(read_steps(second)) == [(1, index) for index in range(52)]
    check_equals_reference(second, run_reference(job_path, *options))


def test_a_submitted_job_continues_with_an_added_file_and_a_new_seed(tmp_path):
    job_path = write_corpus(tmp_path)
    first, second, directory = (tmp_path / name for name in ("1", "2", "cluster"))
    arguments = ("local", *NODE_OPTIONS, "--directory", directory)
    with BackgroundCommand(tmp_path / "local.log", *arguments) as command:
        command.wait_until((directory / "cluster.json").exists)
        cluster = read_json(directory / "cluster.json")
        environment = {"SOAPSTONE_ADDRESS": cluster["address"], "SOAPSTONE_TOKEN": cluster["token"]}
        submit = ("submit", job_path, "--wait", "--output")
        job_id = run_command(*submit, first, environment=environment).stdout.strip()
        changes = ("--step", 6, "--set", "seed=2", "--set", "data.paths=?.bin")
        result = run_command(
            *submit, second, "--resume-from", job_id, *changes, environment=environment
        )
    assert "the new seed orders the 28 samples that remain" in result.stderr
    samples = list_samples(read_steps(first)[:6], read_steps(second))
    assert samples == [(0, index) for index in range(52)]
