"""Trains on four local nodes, kills one with its disk, and compares the result with one process's.

Usage: python examples/demo/run.py DIRECTORY [KEY=VALUE ...], where the settings override job.toml.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from write_text import write_text

SOAPSTONE = (sys.executable, "-m", "soapstone")
NODES = ("--nodes", "4")
PRINTED_STEP_COUNT = 6


def run_command(*arguments: str | Path, is_quiet: bool = False) -> None:
    """Run `soapstone` with `arguments`, and exit if it fails."""
    output = subprocess.DEVNULL if is_quiet else None
    if exit_status := subprocess.run([*SOAPSTONE, *arguments], stdout=output).returncode:
        sys.exit(exit_status)


def kill_node(output_directory: Path) -> None:
    """Kill the first node of the current plan with its worker, and delete its data."""
    names = json.loads((output_directory / "plan.json").read_text())["nodes"]
    nodes = json.loads((output_directory / "cluster.json").read_text())["nodes"]
    node = next(node for node in nodes if node["name"] in names)
    os.killpg(node["pid"], signal.SIGKILL)
    shutil.rmtree(node["directory"], ignore_errors=True)
    print(f">>> killed {node['name']} with SIGKILL, and deleted its disk")


def train_with_node_loss(job_arguments: list[str], output_directory: Path) -> None:
    """Run `train`, and kill a node after a third of the steps. Print only a few step lines."""
    command = [*SOAPSTONE, "train", *job_arguments, *NODES, "--output", str(output_directory)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout is not None
        for line in process.stdout:
            if not line.startswith("step "):
                print(line, end="")
                continue
            step, last_step = map(int, line.split()[1].split("/"))
            if step == 1 or step % max(1, last_step // PRINTED_STEP_COUNT) == 0:
                print(line, end="")
            if step == last_step // 3:
                kill_node(output_directory)
    if process.returncode:
        sys.exit(process.returncode)


def read_digests(output_directory: Path) -> list[str]:
    """Return the hash of all weights and optimizer moments after each step."""
    lines = (output_directory / "steps.jsonl").read_text().splitlines()
    return [json.loads(line)["digest"] for line in lines]


def main(directory: Path, settings: list[str]) -> None:
    """Run the demo in the new `directory`."""
    directory.mkdir(parents=True)
    for name in ("job.toml", "config.json"):
        shutil.copy(Path(__file__).with_name(name), directory)
    job_arguments = [str(directory / "job.toml"), *(f"--set={item}" for item in settings)]
    text_path = directory / "text.jsonl"

    print("1. Tokenize the docstrings of Python's standard library\n")
    write_text(text_path)
    run_command("tokenize", text_path, "--tokenizer", "bytes", "--output", directory / "tokens.bin")

    print("\n2. Search for a plan on 4 nodes\n")
    run_command("plan", *job_arguments, *NODES)

    print("3. Train, and lose a node on the way (the first run compiles the kernels)\n")
    train_with_node_loss(job_arguments, directory / "output")
    print()
    run_command("events", directory / "output")

    print("\n4. Train the same job in a single process, without a failure\n")
    run_command("reference", *job_arguments, "--output", directory / "reference", is_quiet=True)
    actual = read_digests(directory / "output")
    expected = read_digests(directory / "reference")
    print(f"digest of step {len(actual)} on the cluster:  {actual[-1]}")
    print(f"digest of step {len(expected)} in one process: {expected[-1]}")
    if actual != expected:
        sys.exit("the digests differ")
    print(f"All {len(actual)} steps are bitwise equal. The model is in {directory}/output/model.")


if __name__ == "__main__":
    sys.stdout.reconfigure(line_buffering=True)
    main(Path(sys.argv[1]), sys.argv[2:])
