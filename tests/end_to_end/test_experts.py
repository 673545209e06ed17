"""A sparse model through the commands, and its memory when all tokens select the same experts."""

import json

import pytest

from soapstone.jobs.resolve import resolve_job
from tests.support.commands import (
    check_equals_reference,
    read_json,
    read_steps,
    run_command,
    run_reference,
    write_job_file,
)
from tests.support.experts import write_collapsed_model


def test_a_resumed_run_equals_the_reference(tmp_path):
    job_path = write_job_file(tmp_path, "qwen3_moe", steps=6, optimizer={"schedule": "constant"})
    expected = read_steps(run_reference(job_path))
    first = tmp_path / "first"
    second = tmp_path / "second"
    run_command("train", job_path, "--output", first, "--nodes", 2, "--set", "steps=3")
    run_command("export", first, "--output", tmp_path / "backup", "--full-state")
    options = ("--nodes", 3, "--strategy", "tensor", "--set", "steps=6")
    run_command(
        "train", job_path, "--output", second, "--resume-from", tmp_path / "backup", *options
    )
    rows = read_steps(first) + read_steps(second)
    for key in ("digest", "statistics"):
        assert [row[key] for row in rows] == [row[key] for row in expected]
    lengths = {name: len(values) for name, values in rows[-1]["statistics"].items()}
    assert lengths == {"balancing_loss": 1, "expert_load": 2}


@pytest.mark.parametrize("precision", ["fp32", "int8"])
def test_no_node_exceeds_its_memory_when_its_experts_get_every_token(tmp_path, precision):
    """The first of two nodes has 8 of 16 experts, and so twice its mean load."""
    config = {"num_experts": 16, "num_experts_per_tok": 8, "intermediate_size": 512}
    job_path = write_job_file(
        tmp_path,
        "olmoe",
        config=config | {"num_hidden_layers": 1},
        steps=2,
        data={"sequence_length": 2048},
        training={
            "global_batch_size": 2,
            "token_block": 2048,
            "feature_block": 512,
            "precision": precision,
        },
        optimizer={"learning_rate": 0.0},
    )
    write_collapsed_model(resolve_job(job_path), tmp_path / "model")
    job_path.write_text(
        job_path.read_text().replace('config = "config.json"', 'init_from = "model"')
    )
    output = tmp_path / "output"
    options = ("--nodes", 2, "--cores-per-node", 1, "--strategy", "tensor")
    run_command("train", job_path, "--output", output, *options)
    assert [row["statistics"]["expert_load"] for row in read_steps(output)] == [[2.0]] * 2
    predicted_bytes = read_json(output / "plan.json")["predicted"]["peak_memory_bytes"]
    assert read_json(output / "summary.json")["peak_memory_bytes"] <= predicted_bytes
    check_equals_reference(output, run_reference(job_path))


def test_plan_shows_the_tokens_of_a_time_limit_in_each_precision(tmp_path):
    job_path = write_job_file(tmp_path, "mixtral", resources={"time_limit": "2h"})
    arguments = ("plan", job_path, "--nodes", 2, "--strategy", "data")
    report = json.loads(run_command(*arguments, "--json").stdout)
    rows = {row["precision"]: row for row in report["time_limit"]}
    assert rows.keys() >= {"fp32", "bf16"}
    assert rows["fp32"]["token_count"] == pytest.approx(7200 * report["tokens_per_second"], abs=256)
    assert "Tokens within time_limit" in run_command(*arguments).stdout
