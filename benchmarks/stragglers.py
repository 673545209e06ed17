"""Measures step times before, while and after busy loops take two thirds of one node's core.

    python -m benchmarks.stragglers --nodes 8 --modes static data search

`static` runs the `data` plan as a given plan, which is never adapted. Every run's digests must
equal the reference's. Each node needs a core of its own.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from statistics import median

from tests.support.commands import (
    BackgroundCommand,
    read_json,
    read_results,
    read_steps,
    run_command,
    write_job_file,
)

CONFIG = {
    "vocab_size": 2048,
    "hidden_size": 256,
    "intermediate_size": 704,
    "num_hidden_layers": 4,
    "num_attention_heads": 4,
    "num_key_value_heads": 4,
}
LOOP_COUNT = 2
ADAPTATION_STEPS = 3


@contextlib.contextmanager
def occupy_cores(cpu_ids: set[int]) -> Iterator[None]:
    """Run `LOOP_COUNT` busy loops on each of `cpu_ids`, each in a scheduling group of its own."""
    with contextlib.ExitStack() as stack:
        for cpu_id in [*cpu_ids] * LOOP_COUNT:
            command = [sys.executable, "-c", "while True: pass"]
            process = stack.enter_context(subprocess.Popen(command, start_new_session=True))
            stack.callback(process.kill)
            os.sched_setaffinity(process.pid, {cpu_id})
        yield


def run_mode(job_path: Path, output: Path, mode: str, options: argparse.Namespace) -> list[dict]:
    """Train with the last node slowed in the middle third of the steps. Return the steps."""
    nodes = ("--nodes", options.nodes, "--cores-per-node", 1)
    planning: tuple[object, ...] = ("--strategy", mode)
    if mode == "static":
        planning = ("--plan", output.with_suffix(".json"))
        run_command("plan", job_path, *nodes, "--strategy", "data", "--output", planning[1])
    arguments = ("train", job_path, "--output", output, *nodes, *planning)
    with BackgroundCommand(output.with_suffix(".log"), *arguments) as command:
        command.wait_for_step(output, options.phase_steps)
        node = read_json(output / "cluster.json")["nodes"][-1]
        with occupy_cores(os.sched_getaffinity(node["pid"])):
            command.wait_for_step(output, 2 * options.phase_steps)
        command.wait_for_exit()
    return read_steps(output)


def summarize_run(rows: list[dict], options: argparse.Namespace) -> dict:
    """Return the median step time of each phase, and what the remaining capacity allows."""
    times, count = [row["committed_at"] for row in rows], options.phase_steps
    seconds = [later - earlier for earlier, later in pairwise([times[0], *times])]
    normal, slowed, recovered = (
        median(seconds[start + ADAPTATION_STEPS : start + count]) for start in (0, count, 2 * count)
    )
    allowed = normal * options.nodes / (options.nodes - LOOP_COUNT / (LOOP_COUNT + 1))
    return {
        "normal_seconds": round(normal, 3),
        "slowed_seconds": round(slowed, 3),
        "slowed_over_allowed": round(slowed / allowed, 3),
        "recovered_seconds": round(recovered, 3),
        "node_counts": sorted({row["node_count"] for row in rows}),
        "step_seconds": [round(value, 2) for value in seconds[1:]],
    }


def main() -> None:
    """Run the modes alternately, and print one line of JSON for each run."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument("--modes", nargs="+", default=["static", "data", "search"])
    parser.add_argument("--samples-per-node", type=int, default=16)
    parser.add_argument("--phase-steps", type=int, default=10)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--directory", type=Path, help="keep the runs' files here")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary:
        directory = options.directory or Path(temporary)
        batch_size = options.nodes * options.samples_per_node
        job_path = write_job_file(
            directory,
            config=CONFIG,
            token_count=200_000,
            steps=3 * options.phase_steps,
            data={"sequence_length": 256},
            training={"global_batch_size": batch_size, "token_block": 256, "feature_block": 128},
        )
        run_command("reference", job_path, "--output", directory / "reference")
        for repeat in range(options.repeats):
            for mode in options.modes:
                output = directory / f"{mode}-{repeat}"
                rows = run_mode(job_path, output, mode, options)
                assert read_results(output) == read_results(directory / "reference")
                print(json.dumps({"mode": mode} | summarize_run(rows, options)), flush=True)


if __name__ == "__main__":
    main()
