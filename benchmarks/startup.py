"""Times `soapstone train` from its start to its first commit, with a cold and a warm kernel cache.

Run from the repository root: python -m benchmarks.startup [--nodes N] [--repeats R]
"""

import argparse
import tempfile
import time
from pathlib import Path

from tests.support.commands import read_steps, run_command, write_job_file


def list_digests(output: Path) -> list[str]:
    """Return the digest of each step in the output directory."""
    return [row["digest"] for row in read_steps(output)]


def measure_start(job_path: Path, output: Path, node_count: int, cache: Path) -> str:
    """Train the job, and return the seconds to its first commit and to the command's exit."""
    start_time = time.time()
    environment = {"XDG_CACHE_HOME": str(cache)}
    run_command(
        "train", job_path, "--output", output, "--nodes", node_count, environment=environment
    )
    first_commit_seconds = read_steps(output)[0]["committed_at"] - start_time
    return f"first commit {first_commit_seconds:.1f} s, exit {time.time() - start_time:.1f} s"


def main() -> None:
    """Print one cold and several warm starts."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        job_path = write_job_file(directory, steps=2)
        run_command("reference", job_path, "--output", directory / "reference")
        for run in range(1 + arguments.repeats):
            result = measure_start(
                job_path, directory / f"{run}", arguments.nodes, directory / "cache"
            )
            if list_digests(directory / f"{run}") != list_digests(directory / "reference"):
                raise SystemExit("the digests differ from the reference's")
            print(f"{'warm' if run else 'cold'}: {result}", flush=True)


if __name__ == "__main__":
    main()
