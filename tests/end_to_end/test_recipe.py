"""A job with sources and phases equals the reference through a node loss and a resume."""

import contextlib

import pytest

from tests.support.commands import (
    BackgroundCommand,
    check_equals_reference,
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
    job_path = write_recipe(tmp_path, VALIDATED_SOURCES, steps=8, **settings)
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

    sources = {"books": {"paths": ["books.bin"]}, "math": VALIDATED_SOURCES["math"]}
    write_recipe(tmp_path, sources, steps=12, **settings | {"phases": []})
    second = tmp_path / "second"
    assert "source web: removed" in run_command(*train, second, "--resume-from", first).stdout
    check_equals_reference(second, run_reference(job_path, "--resume-from", first))
    steps = read_steps(first) + read_steps(second)
    samples = [tuple(sample) for step in steps for sample in step["samples"]]
    assert len(set(samples)) == len(samples)
    assert {name for _, _, name in samples} == {"web", "math", "code", "books"}
