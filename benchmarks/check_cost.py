"""Print each integrity check's share of the workers' CPU time in a real job.

On one machine, this trains with `soapstone train`:

    python -m benchmarks.check_cost [job options] [options of train]

On separate machines, start each node with `PYTHONPATH=REPOSITORY/benchmarks/worker_timers`, and
train any job. Each worker appends to `timers.jsonl` in its node's working directory. Collect those:

    python -m benchmarks.check_cost --timers FILE...

The first step is left out, because no step is stored during it. The checksums that are fused into
other kernels cannot be timed in a job: fused_checksums.py measures them.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

from benchmarks.main_job import add_job_arguments, write_job
from soapstone.atomic_files import write_json
from soapstone.jobs.resolve import resolve_job
from soapstone.local.machine import divide_machine
from soapstone.models.build import build_graph
from soapstone.planner.planning import build_plan
from soapstone.spec.plan import Split, Stage, Strategy

TIMERS_DIRECTORY = Path(__file__).resolve().parent / "worker_timers"


def write_data_parallel_plan(job_path: Path, replica_count: int, tokens: int) -> Path:
    """Write a plan with resident weights and accumulators, and micro-batches of `tokens`."""
    job = resolve_job(job_path, ())
    path = job_path.with_name("plan.json")
    splits = (Split(),) * len(build_graph(job).operators)
    stage = Stage(splits, tuple((node,) for node in range(replica_count)))
    cluster = divide_machine(None, max(2, replica_count)).estimate_cluster()
    write_json(path, build_plan(job, cluster, Strategy((stage,), tokens)))
    return path


def read_timers(path: Path) -> list[dict]:
    """Return the rows of a `timers.jsonl`."""
    return list(map(json.loads, path.read_text().splitlines()))


def train_with_timers(options: argparse.Namespace, train_options: list) -> list[dict]:
    """Train once with the timers installed, and return the timers' rows."""
    with tempfile.TemporaryDirectory(prefix="soapstone-checks-") as name:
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
        return read_timers(directory / "timers.jsonl")


def print_shares(rows: list[dict]) -> None:
    """Print the sums over all workers, for the mean step and then for each step."""
    rows = [row for row in rows if row["step"] > 1]
    steps = sorted({row["step"] for row in rows})
    cpu_seconds = sum(row["cpu_seconds"] for row in rows) / len(steps)
    print(f"{len({row['node'] for row in rows})} workers: {cpu_seconds:.1f} CPU seconds a step")
    totals = Counter()
    for row in rows:
        totals.update(row["check_seconds"])
    for name, total in [*totals.items(), ("all checks", totals.total())]:
        seconds = total / len(steps)
        print(f"{name}: {seconds:.2f} s, {seconds / cpu_seconds:.2%}")
    for step in steps:
        step_rows = [row for row in rows if row["step"] == step]
        seconds = sum(sum(row["check_seconds"].values()) for row in step_rows)
        print(f"step {step}: {seconds / sum(row['cpu_seconds'] for row in step_rows):.2%}")


def main() -> None:
    """Train, or read the timers of an earlier job, and print the shares."""
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    add_job_arguments(parser)
    parser.add_argument("--data-parallel", type=int, nargs=2, metavar=("REPLICAS", "TOKENS"))
    parser.add_argument("--timers", type=Path, nargs="+", metavar="FILE")
    options, train_options = parser.parse_known_args()
    if options.timers:
        print_shares([row for path in options.timers for row in read_timers(path)])
    else:
        print_shares(train_with_timers(options, train_options))


if __name__ == "__main__":
    main()
