"""Checks that the resident memory of every process is flat over a long run of a small job.

Run from the repository root: python -m benchmarks.memory_growth [--steps N] [--strategy NAME]
It prints each process's median RSS in every tenth of the run, and compares with the reference.
"""

import argparse
import contextlib
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from statistics import median

import psutil

from tests.support.commands import (
    COMMAND,
    BackgroundCommand,
    check_equals_reference,
    read_json,
    write_job_file,
)

INTERVAL_COUNT = 10
MAX_GROWTH_BYTES = 2 << 20
"""The most that a process may gain from the second interval to the last."""


def name_processes(command: BackgroundCommand, output: Path) -> dict[str, psutil.Process]:
    """Return the processes of the running `train`. A child is named after its parent."""
    members = read_json(output / "cluster.json")
    processes = {"train": psutil.Process(command.process.pid)}

    def add_tree(name: str, process: psutil.Process) -> None:
        processes[name] = process
        for index, child in enumerate(process.children()):
            add_tree(f"{name}/{index}", child)

    add_tree("controller", psutil.Process(members["controllers"][0]["pid"]))
    for node in members["nodes"]:
        add_tree(node["name"], psutil.Process(node["pid"]))
    return processes


def sample_memory(command: BackgroundCommand, output: Path, step_count: int) -> dict[str, dict]:
    """Return the RSS samples of each process, by interval of the run."""
    samples = defaultdict(lambda: defaultdict(list))
    command.wait_for_step(output, 1)
    step = 0
    with (output / "steps.jsonl").open("rb") as log:
        while command.process.poll() is None:
            step += log.read().count(b"\n")
            with contextlib.suppress(psutil.NoSuchProcess, FileNotFoundError):
                for name, process in name_processes(command, output).items():
                    if step < step_count:
                        interval = step * INTERVAL_COUNT // step_count
                        memory = process.memory_info()
                        samples[name][interval].append(memory.rss)
                        samples[f"{name} anonymous"][interval].append(memory.rss - memory.shared)
            time.sleep(0.5)
    return samples


def report_growth(name: str, intervals: dict[int, list[int]]) -> bool:
    """Print one process's medians in MiB, and return whether they are flat."""
    medians = [median(intervals[index]) for index in sorted(intervals)]
    growth_bytes = medians[-1] - medians[min(1, len(medians) - 1)]
    columns = " ".join(f"{value / 2**20:6.1f}" for value in medians)
    print(f"{name:24} {columns}  growth {growth_bytes / 2**20:+.1f} MiB", flush=True)
    return growth_bytes <= MAX_GROWTH_BYTES


def main() -> None:
    """Run the job, and exit with status 1 if any process grows."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=20_000)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--strategy", default="random")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        job_path = write_job_file(
            directory,
            config={"num_hidden_layers": 1},
            steps=arguments.steps,
            token_count=400_000,
            data={"packing": "document", "eos_token_id": 0},
            training={"global_batch_size": 4},
        )
        output = directory / "output"
        expected = directory / "reference"
        options = ("--nodes", arguments.nodes, "--cores-per-node", 1)
        with BackgroundCommand(
            directory / "train.log",
            *("train", job_path, "--output", output, *options, "--strategy", arguments.strategy),
        ) as command:
            samples = sample_memory(command, output, arguments.steps)
            command.wait_for_exit()
        print("NODE is an agent, NODE/0 its zygote and NODE/0/0 its worker")
        results = [report_growth(name, intervals) for name, intervals in samples.items()]
        print(read_json(output / "summary.json"), flush=True)
        reference = (*COMMAND, "reference", job_path, "--output", expected, "--threads", "1")
        subprocess.run(reference, check=True, stdout=subprocess.DEVNULL)
        check_equals_reference(output, expected)
    print("every step equals the reference")
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
