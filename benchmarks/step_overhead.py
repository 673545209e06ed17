"""The fixed cost of a step: committed steps a second of a tiny job, for several commands in turn.

    python -m benchmarks.step_overhead soapstone /path/to/other/soapstone --nodes 1 3

A rate is the inverse of the median time between two commits. All runs must have equal digests.
"""

import argparse
import json
import shutil
import statistics
import subprocess
import tempfile
from itertools import pairwise
from pathlib import Path

from benchmarks.main_job import read_steps
from tests.support.commands import write_job_file


def measure_rate(command: str, job_path: Path, node_count: int) -> tuple[float, str]:
    """Return the steps a second, and the last digest."""
    output = job_path.parent / "output"
    arguments = ["--nodes", str(node_count), "--cores-per-node", "1", "--strategy", "data"]
    subprocess.run(
        [command, "train", job_path, "--output", output, *arguments],
        check=True,
        capture_output=True,
    )
    rows = read_steps(output)
    shutil.rmtree(output)
    seconds = statistics.median(b["committed_at"] - a["committed_at"] for a, b in pairwise(rows))
    return round(1 / seconds, 1), rows[-1]["digest"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("commands", nargs="+")
    parser.add_argument("--nodes", type=int, nargs="+", default=[1, 3])
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    digests = set()
    with tempfile.TemporaryDirectory() as directory:
        job_path = write_job_file(directory, steps=options.steps)
        for node_count in options.nodes:
            rates: dict[str, list[float]] = {command: [] for command in options.commands}
            for command in options.commands * options.repeats:
                rate, digest = measure_rate(command, job_path, node_count)
                rates[command].append(rate)
                digests.add(digest)
            print(json.dumps({"node_count": node_count, "steps_per_second": rates}), flush=True)
    if len(digests) > 1:
        raise SystemExit(f"the runs ended with different digests: {sorted(digests)}")


if __name__ == "__main__":
    main()
