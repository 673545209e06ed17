"""The commands of `examples/recipe` run as written, and equal the reference through a node loss."""

import contextlib
import json
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

from transformers import AutoModelForCausalLM

from tests.support.commands import (
    BackgroundCommand,
    check_equals_reference,
    kill_member,
    read_json,
    run_command,
)
from tests.support.commit_gate import block_commit

EXAMPLE_PATH = Path(__file__).parents[2] / "examples/recipe"


def train_through_node_loss(arguments, output, step):
    with contextlib.ExitStack() as gate:
        gate.enter_context(block_commit(output, step + 1))
        with BackgroundCommand(Path("train.log"), *arguments) as command:
            command.wait_for_step(output, step)
            kill_member(read_json(output / "cluster.json")["nodes"][0])
            gate.close()
            command.wait_for_exit()
    assert read_json(output / "summary.json")["recovery_count"] >= 1


def test_the_recipe_runs(tmp_path, monkeypatch):
    monkeypatch.chdir(shutil.copytree(EXAMPLE_PATH, tmp_path / "recipe"))
    losses = []
    for program, *arguments in filter(
        None, map(split_line, Path("run.sh").read_text().split("\n"))
    ):
        if program == "python":
            subprocess.run([sys.executable, *arguments], check=True)
        elif arguments[0] == "train":
            output = Path(arguments[-3])
            if output.name == "extended":
                run_command(*arguments, "--cores-per-node=1")
            else:
                train_through_node_loss([*arguments, "--cores-per-node=1"], output.absolute(), 12)
            run_command("reference", *arguments[1:-3], f"{output}-reference")
            check_equals_reference(output, Path(f"{output}-reference"))
        elif (result := run_command(*arguments)) and arguments[0] == "eval":
            losses.append(json.loads(result.stdout)["loss"])
    assert losses[1] < losses[0]
    model = AutoModelForCausalLM.from_pretrained("tuned/model")
    assert (model.config.max_position_embeddings, model.generation_config.eos_token_id) == (
        256,
        [0, 2],
    )


def split_line(line):
    return shlex.split(line, comments=True)
