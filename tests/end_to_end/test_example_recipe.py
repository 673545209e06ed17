"""The commands of `examples/recipe` give the reference's digests, through a node loss."""

import contextlib
import json
import runpy
import shlex
import shutil
from pathlib import Path

import pytest

from tests.support.commands import (
    BackgroundCommand,
    check_equals_reference,
    kill_member,
    read_json,
    read_steps,
    run_command,
)
from tests.support.commit_gate import block_commit

pytestmark = pytest.mark.process

NODES = ("--nodes", 3, "--cores-per-node", 1)


def list_commands(name):
    lines = Path("run.sh").read_text().replace("\\\n", "").splitlines()
    return [shlex.split(line)[1:] for line in lines if line.startswith(f"soapstone {name} ")]


def test_the_example_recipe_equals_the_reference(tmp_path, monkeypatch):
    example = Path(__file__).parents[2] / "examples/recipe"
    monkeypatch.chdir(shutil.copytree(example, tmp_path / "recipe"))
    runpy.run_path("write_inputs.py", run_name="__main__")
    for arguments in list_commands("tokenize"):
        run_command(*arguments)
    pretraining, *later_stages = list_commands("train")
    base = Path("base").absolute()
    with contextlib.ExitStack() as gate:
        gate.enter_context(block_commit(base, 31))
        with BackgroundCommand("train.log", *pretraining, *NODES) as command:
            command.wait_for_step(base, 30)
            kill_member(read_json(base / "cluster.json")["nodes"][0])
            gate.close()
            command.wait_for_exit()
    assert read_json(base / "summary.json")["recovery_count"] >= 1
    for arguments in later_stages:
        run_command(*arguments, *NODES)
    for _, job_name, _, output, *arguments in list_commands("train"):
        reference = Path(f"{output}-reference")
        run_command("reference", job_name, "--output", reference, "--threads", 1, *arguments)
        check_equals_reference(Path(output), reference)
    (evaluation,) = list_commands("eval")
    loss = json.loads(run_command(*evaluation, "--json").stdout)["loss"]
    steps = read_steps("chat")
    assert loss == steps[-1]["validation_loss"] < steps[0]["loss"] / 2
