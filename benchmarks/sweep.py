"""Time a sweep of learning rates with the default `max_nodes`, and with one job on all nodes.

    python -m benchmarks.sweep --nodes 4 --pin

Each time runs from the first submission until the last job has finished. It counts only if every
job's digests equal the reference's.
"""

import argparse
import tempfile
import time
from pathlib import Path

from benchmarks.loopback_cluster import LoopbackCluster, add_cluster_arguments
from benchmarks.main_job import add_job_arguments, read_steps, run_soapstone, write_job
from tests.support.commands import wait_until

TIMEOUT_SECONDS = 1800
POLL_SECONDS = 0.2


def time_sweep(
    cluster: LoopbackCluster, job_path: Path, expected: dict[str, list[str]], *arguments: str
) -> tuple[float, list[float]]:
    """Return the sweep's seconds, and each job's mean node count. `expected` is by override."""
    started_at = time.monotonic()
    job_ids = [cluster.run_command("submit", job_path, item, *arguments) for item in expected]

    def have_finished() -> bool:
        time.sleep(POLL_SECONDS)
        return all(cluster.get_json(f"/jobs/{key}")["state"] == "finished" for key in job_ids)

    wait_until(have_finished, TIMEOUT_SECONDS)
    seconds = time.monotonic() - started_at
    histories = list(map(cluster.get_history, job_ids))
    if [[row["digest"] for row in rows] for rows in histories] != list(expected.values()):
        raise SystemExit("the digests differ from the reference's")
    for job_id in job_ids:
        cluster.run_command("delete", job_id, "--force")
    return seconds, [round(sum(r["node_count"] for r in rows) / len(rows), 1) for rows in histories]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_job_arguments(parser)
    add_cluster_arguments(parser)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--rounds", type=int, default=3)
    config = Path(__file__).parents[1] / "examples/demo/config.json"
    parser.set_defaults(nodes=4, config=config, global_batch=8, sequence_length=128, steps=100)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory() as directory,
        LoopbackCluster(options, Path(directory)) as cluster,
    ):
        job_path = write_job(options, cluster.data_root)
        expected = {}
        for index in range(options.jobs):
            override = f"--set=optimizer.learning_rate={index + 1}e-4"
            output = Path(directory, f"reference{index}")
            run_soapstone("reference", job_path, override, "--output", output)
            expected[override] = [line["digest"] for line in read_steps(output)]
        variants = {"default": (), "all nodes": (f"--set=resources.max_nodes={options.nodes}",)}
        for _ in range(options.rounds):
            for name, arguments in variants.items():
                seconds, node_counts = time_sweep(cluster, job_path, expected, *arguments)
                print(f"{name}: {seconds:.1f} s, on {node_counts} nodes", flush=True)


if __name__ == "__main__":
    main()
