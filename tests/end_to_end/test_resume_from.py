"""`train --resume-from` starts a new job from a kept step of a directory or a backup."""

import re

import pytest

from tests.support.commands import (
    get_refusal,
    read_json,
    read_results,
    read_steps,
    run_command,
    run_reference,
    write_job_file,
)

NODE_OPTIONS = ("--cores-per-node", 1)


@pytest.fixture(scope="module")
def job_path(tmp_path_factory):
    """A job of 9 steps beside `reference`, and `first`, a run of 6 steps that kept step 4."""
    path = write_job_file(
        tmp_path_factory.mktemp("job"),
        "gpt2",
        steps=9,
        optimizer={"schedule": "constant"},
        checkpoint={"keep_every": 4},
    )
    run_reference(path)
    run_command("train", path, "--output", path.parent / "first", "--set", "steps=6", *NODE_OPTIONS)
    return path


def test_extension_of_a_train_directory(job_path, tmp_path):
    first = job_path.parent / "first"
    output = tmp_path / "output"
    train = ("train", job_path, "--resume-from", first, *NODE_OPTIONS)
    for _ in range(2):
        run_command(*train, "--output", output, "--nodes", 3)
        assert read_results(output) == read_results(job_path.parent / "reference")[6:]
    assert "starts a new job" in get_refusal(*train, "--output", first)
    assert "starts a new job" in get_refusal(*train, "--output", output, "--step", 4)


def test_backup_with_a_changed_optimizer(job_path, tmp_path):
    backup = tmp_path / "backup"
    output = tmp_path / "output"
    run_command(
        "export", job_path.parent / "first", "--step", 4, "--full-state", "--output", backup
    )
    train = ("train", job_path, "--resume-from", backup, "--set", "steps=9", *NODE_OPTIONS)
    run_command(*train, "--output", output, "--set", "optimizer.learning_rate=1e-4")
    row = read_steps(output)[0]
    expected = read_steps(job_path.parent / "reference")[4]
    assert [row[key] for key in ("step", "loss", "samples")] == [
        5,
        expected["loss"],
        expected["samples"],
    ]
    assert (row["learning_rate"], expected["learning_rate"]) == (1e-4, 3e-3)

    moments = backup / "optimizer/second_moment/model.safetensors"
    content = bytearray(moments.read_bytes())
    content[-4] ^= 1
    moments.write_bytes(content)
    assert "digest" in get_refusal(*train, "--output", tmp_path / "corrupt")
    assert read_steps(tmp_path / "corrupt") == []


def test_last_step_is_backed_up_before_train_exits(job_path, tmp_path):
    train = ("train", job_path, "--output", tmp_path / "output", *NODE_OPTIONS)
    (tmp_path / "file").touch()
    result = run_command(*train, "--set", f"checkpoint.backup_url={tmp_path}/file", status=1)
    assert re.search(r"the backup of step \d failed: .*Not a directory", result.stderr)
    assert (tmp_path / "output/model/config.json").exists()
    run_command(*train, "--set", f"checkpoint.backup_url={tmp_path}/backups")
    (manifest_path,) = tmp_path.glob("backups/*/step-9/state.json")
    assert (
        read_json(manifest_path)["digest"] == read_steps(job_path.parent / "reference")[8]["digest"]
    )


def test_precision_changes_to_int8_and_back(job_path, tmp_path):
    source = job_path.parent / "first"
    losses = []
    for precision, last_step in (("int8", 8), ("bf16", 9)):
        options = ("--resume-from", source, "--set", f"training.precision={precision}")
        options += ("--set", f"steps={last_step}")
        source = tmp_path / precision
        run_command("train", job_path, "--output", source, "--nodes", 2, *NODE_OPTIONS, *options)
        run_command("reference", job_path, "--output", tmp_path / f"{precision}.exact", *options)
        assert read_results(source) == read_results(tmp_path / f"{precision}.exact")
        assert read_json(source / "job.json")["precision"] == precision
        losses += [row["loss"] for row in read_steps(source)]
    expected = [row["loss"] for row in read_steps(job_path.parent / "reference")[6:]]
    assert losses != expected
    assert losses == pytest.approx(expected, rel=5e-3)
