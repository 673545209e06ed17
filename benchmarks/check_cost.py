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
from collections import Counter
from pathlib import Path

from benchmarks.step_breakdown import add_training_arguments, read_timers, train_with_timers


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
    add_training_arguments(parser)
    parser.add_argument("--timers", type=Path, nargs="+", metavar="FILE")
    options, train_options = parser.parse_known_args()
    if options.timers:
        print_shares([row for path in options.timers for row in read_timers(path)])
    else:
        print_shares(train_with_timers(options, train_options))


if __name__ == "__main__":
    main()
