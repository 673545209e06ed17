"""Split the steps of `soapstone train` into kernels, waits and background CPU time, by node.

    taskset -c 0-15 python -m benchmarks.step_breakdown [job options] [options of train]

Rows are mean seconds per step, without the first. Those before "CPU of" are wall time of the
executor thread and add up to the step. "kernels" is its time in the pool's jobs of all kinds; a
kind's own row is Python code. main_job.py measures the throughput and checks the digests.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from statistics import mean

from benchmarks.main_job import add_job_arguments, write_job
from soapstone.atomic_files import write_json
from soapstone.jobs.resolve import resolve_job
from soapstone.local.machine import divide_machine
from soapstone.models.build import build_graph
from soapstone.planner.planning import build_plan
from soapstone.spec.plan import Split, Stage, Strategy

TIMERS_DIRECTORY = Path(__file__).resolve().parent / "worker_timers"
MIN_PRINTED_FRACTION = 0.002


def write_data_parallel_plan(job_path: Path, replica_count: int, tokens: int) -> Path:
    """Write a plan with resident weights and accumulators, and micro-batches of `tokens`."""
    job, path = resolve_job(job_path, ()), job_path.with_name("plan.json")
    splits = (Split(),) * len(build_graph(job).operators)
    stage = Stage(splits, tuple((node,) for node in range(replica_count)))
    cluster = divide_machine(None, max(2, replica_count)).estimate_cluster()
    write_json(path, build_plan(job, cluster, Strategy((stage,), tokens)))
    return path


def describe_plan(plan: dict) -> str:
    """Return one line with the strategy and the predicted step time."""
    stages = [
        f"{len(stage['replicas'])}x{len(stage['replicas'][0])}"
        + "".join(f" {key}={value}" for key, value in stage.items() if isinstance(value, bool))
        for stage in plan["strategy"]["stages"]
    ]
    tokens, seconds = plan["strategy"]["micro_batch_tokens"], plan["predicted"]["step_seconds"]
    return f"{len(plan['nodes'])} nodes, {tokens} tokens, {stages}, predicted {seconds:.2f} s"


def print_breakdown(rows: list[dict]) -> None:
    """Print each part's mean over all nodes, and the range of the nodes' means."""
    rows = [row for row in rows if row["step"] > 1]
    step_count = len({row["step"] for row in rows})
    parts = defaultdict(lambda: dict.fromkeys((row["node"] for row in rows), 0.0))
    for row in rows:
        for name, seconds in row["seconds"].items():
            parts[name][row["node"]] += seconds / step_count
    for name, by_node in sorted(parts.items(), key=lambda part: part[0].startswith("CPU")):
        values = by_node.values()
        if mean(values) > MIN_PRINTED_FRACTION * mean(parts["step"].values()):
            print(f"{name}: {mean(values):.2f} ({min(values):.2f}-{max(values):.2f})")


def read_timers(path: Path) -> list[dict]:
    """Return the rows of a `timers.jsonl`."""
    return list(map(json.loads, path.read_text().splitlines()))


def add_training_arguments(parser: argparse.ArgumentParser) -> None:
    """Add the options that `train_with_timers` reads."""
    add_job_arguments(parser)
    parser.add_argument("--data-parallel", type=int, nargs=2, metavar=("REPLICAS", "TOKENS"))


def train_with_timers(options: argparse.Namespace, train_options: list) -> list[dict]:
    """Train once with the timers installed, print the plan and return the timers' rows."""
    with tempfile.TemporaryDirectory(prefix="soapstone-breakdown-") as name:
        directory = Path(name)
        job_path = write_job(options, directory)
        if options.data_parallel:
            train_options += ["--plan", write_data_parallel_plan(job_path, *options.data_parallel)]
        paths = [str(TIMERS_DIRECTORY), *sys.path]
        subprocess.run(
            [
                sys.executable,
                "-m",
                "soapstone",
                "train",
                job_path,
                "--output",
                "out",
                *train_options,
            ],
            cwd=directory,
            env=os.environ | {"PYTHONPATH": os.pathsep.join(paths)},
            stdout=sys.stderr,
            check=True,
        )
        print(describe_plan(json.loads((directory / "out/plan.json").read_text())))
        return read_timers(directory / "timers.jsonl")


def main() -> None:
    """Train, and print the plan and the breakdown."""
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add_training_arguments(parser)
    print_breakdown(train_with_timers(*parser.parse_known_args()))


if __name__ == "__main__":
    main()
