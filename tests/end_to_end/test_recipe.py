"""A job with sources and phases equals the reference through a node loss and a resume."""

import contextlib
import json
from pathlib import Path

import pytest

from tests.support.commands import (
    BackgroundCommand,
    check_equals_reference,
    get_refusal,
    kill_member,
    read_json,
    read_steps,
    run_command,
    run_reference,
)
from tests.support.commit_gate import block_commit
from tests.support.recipes import PHASES, VALIDATED_SOURCES, write_recipe

pytestmark = pytest.mark.process


def test_a_recipe_survives_a_node_loss_and_resumes_with_other_sources(tmp_path):
    settings = {"family": "gpt2", "phases": PHASES, "training": {"validate_every": 2}}
    settings |= {"config": {"vocab_size": 256}, "model": {"tokenizer": "bytes"}}
    checkpoint = {"keep_steps": [3], "snapshot_every": 4}
    job_path = write_recipe(tmp_path, VALIDATED_SOURCES, steps=8, checkpoint=checkpoint, **settings)
    first = tmp_path / "first"
    train = ("train", job_path, "--nodes", 3, "--cores-per-node", 1, "--output")
    with contextlib.ExitStack() as gate:
        gate.enter_context(block_commit(first, 5))
        with BackgroundCommand(tmp_path / "train.log", *train, first) as command:
            command.wait_for_step(first, 4)
            kill_member(read_json(first / "cluster.json")["nodes"][0])
            gate.close()
            command.wait_for_exit()
    assert "source code: 1.62 epochs, 21 samples" in command.read_log()
    assert read_json(first / "summary.json")["recovery_count"] >= 1
    check_equals_reference(first, run_reference(job_path))
    assert list(read_steps(first)[-1]["validation_losses"]) == ["web", "math", "code"]

    output = run_command("samples", first, "--step", 4, "--json").stdout
    lines = [json.loads(line) for line in output.split("\n")[:-1]]
    labels = [[line["epoch"], line["index"], line["source"]] for line in lines]
    assert labels == read_steps(first)[3]["samples"]
    line = next(line for line in lines if line["source"] == "math")
    stored_text = Path(line["file"]).read_bytes()[2 * line["offset"] :: 2].decode()
    assert line["text"] == stored_text[: len(line["tokens"])]
    assert "trains steps 1 to 8" in get_refusal("samples", first, "--step", 9)

    sources = {"books": {"paths": ["books.bin"]}, "math": VALIDATED_SOURCES["math"]}
    write_recipe(tmp_path, sources, steps=12, **settings | {"phases": []})
    second = tmp_path / "second"
    origin = ("--resume-from", first, "--step", 3, "--continue-epoch")
    assert "source web: removed" in run_command(*train, second, *origin).stdout
    check_equals_reference(second, run_reference(job_path, *origin))
    steps = read_steps(first)[:3] + read_steps(second)
    samples = [tuple(sample) for step in steps for sample in step["samples"]]
    assert len(set(samples)) == len(samples)
    assert {name for _, _, name in samples} == {"web", "math", "code", "books"}
