"""Kills nodes of `soapstone train` in mid-step, deletes their disks, and checks every digest.

Run from the repository root: python -m benchmarks.node_loss --directory DIR --nodes 4 --lost 1

No chunk loses both holders. A client polls the status throughout, and no reply may show a lower
step than an earlier one. The last line of standard output is one JSON object.
"""

import argparse
import contextlib
import json
import shutil
import subprocess
import time
from pathlib import Path

from benchmarks.main_job import add_job_arguments, run_soapstone, write_job
from soapstone.client import Client, ClusterUnavailableError
from tests.support.commands import (
    BackgroundCommand,
    kill_member,
    read_json,
    read_results,
    read_steps,
)
from tests.support.commit_gate import choose_lost_holders

POLL_SECONDS = 0.5


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_job_arguments(parser)
    add = parser.add_argument
    add("--directory", type=Path, required=True)
    add("--nodes", type=int, required=True)
    add("--lost", type=int, default=1, help="the number of nodes to kill")
    add("--after-step", type=int, default=2, help="they are killed once this step is committed")
    add("--memory-per-node")
    add("--strategy", default="search")
    return parser.parse_args()


def destroy_nodes(output: Path, count: int) -> list[str]:
    """Kill `count` holders of the last committed step, delete their files, and return the names."""
    names = sorted(choose_lost_holders(output, count))
    assert len(names) == count, f"only {len(names)} of {count} holders can be lost"
    for node in read_json(output / "cluster.json")["nodes"]:
        if node["name"] in names:
            kill_member(node)
    for name in names:
        shutil.rmtree((output / "state" / name).resolve())
    return names


def train_with_loss(options: argparse.Namespace, job_path: Path, output: Path) -> dict:
    """Train to the last step, and return the lost nodes and the number of status replies."""
    arguments = ["--output", output, "--nodes", options.nodes, "--strategy", options.strategy]
    arguments += ["--memory-per-node", options.memory_per_node] * bool(options.memory_per_node)
    lost_names: list[str] = []
    seen_steps = [0]
    with BackgroundCommand(output.with_suffix(".log"), "train", job_path, *arguments) as train:
        train.wait_until((output / "cluster.json").exists)
        cluster = read_json(output / "cluster.json")
        client = Client(cluster["address"], cluster["token"], timeout_seconds=10)
        while train.process.poll() is None:
            with contextlib.suppress(ClusterUnavailableError):
                seen_steps += [status.step for status in client.list_jobs()]
            if seen_steps[-1] >= options.after_step and not lost_names:
                lost_names = destroy_nodes(output, options.lost)
                lost_at = time.time()
            with contextlib.suppress(subprocess.TimeoutExpired):
                train.process.wait(POLL_SECONDS)
        train.wait_for_exit()
    assert seen_steps == sorted(seen_steps), f"the step has gone backward: {seen_steps}"
    later_steps = [row["step"] for row in read_steps(output) if row["committed_at"] > lost_at]
    assert len(later_steps) >= 2, f"only the steps {later_steps} were committed after the loss"
    return {"lost": lost_names, "later_steps": later_steps, "reply_count": len(seen_steps) - 1}


def main() -> None:
    options = parse_arguments()
    options.directory.mkdir(parents=True, exist_ok=True)
    job_path = write_job(options, options.directory)
    output = options.directory / "train"
    reference = options.directory / "reference"
    report = train_with_loss(options, job_path, output)
    shutil.rmtree(output / "state")
    shutil.rmtree(output / "model")
    run_soapstone("reference", job_path, "--output", reference)
    shutil.rmtree(reference / "model")
    if read_results(output) != read_results(reference):
        raise SystemExit(f"the steps of {output} differ from those of {reference}")
    rows = read_steps(output)
    report["node_counts"] = [row["node_count"] for row in rows]
    report["recovery_count"] = read_json(output / "summary.json")["recovery_count"]
    print(json.dumps(report | {"digest": rows[-1]["digest"]}))


if __name__ == "__main__":
    main()
