"""Measures how well a cluster is used while a large job shares it with a stream of short ones.

Run from the repository root: python -m benchmarks.short_jobs --pin [--python OTHER]

Each short job has a user of its own, and asks for one or two nodes. The committed fraction is the
node time of all committed steps, over all node time. A short job's wait lasts from its submission
to the start of its first step. The last line of standard output is one JSON object.
"""

import argparse
import json
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import mean, median

from benchmarks.churn import (
    add_run_arguments,
    check_digests,
    count_steps_until,
    measure_step_seconds,
    run_benchmark,
    start_long_job,
)
from benchmarks.churn_profile.report import describe_period
from benchmarks.loopback_cluster import LoopbackCluster
from tests.support.commands import wait_until


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_run_arguments(parser)
    add = parser.add_argument
    add("--job-count", type=int, default=30)
    add("--interval-seconds", type=float, default=4, help="between two submissions")
    add("--job-seconds", type=float, default=8, help="the steps of a short job take this long")
    add("--short-batch", type=int, default=4, help="the samples of a short job's step")
    return parser.parse_args()


def sum_node_seconds(rows: list[dict], start_time: float, end_time: float) -> float:
    """Return the node time of the steps `rows` that lies between the two Unix times."""
    return sum(
        row["node_count"] * max(0.0, min(end_time, stop) - max(start_time, stop - seconds))
        for row in rows
        for stop, seconds in [(row["committed_at"], row["step_seconds"])]
    )


def submit_short_jobs(
    cluster: LoopbackCluster, job_path: Path, options: argparse.Namespace, unit: float
) -> tuple[float, float, list[str]]:
    """Return the Unix start and end times of the stream, and the ids of its jobs."""
    generator = random.Random(options.seed)
    sample_seconds = unit * options.nodes / options.global_batch

    def submit_job(token: str, node_count: int) -> str:
        step_count = options.job_seconds * node_count / (options.short_batch * sample_seconds)
        settings = (
            f"steps={max(1, round(step_count))}",
            f"training.global_batch_size={options.short_batch}",
            f"resources.min_nodes={node_count}",
            f"resources.max_nodes={node_count}",
        )
        arguments = (f"--set={setting}" for setting in settings)
        return cluster.run_command("submit", job_path, *arguments, token=token)

    with ThreadPoolExecutor(options.nodes) as executor:
        names = [f"user{index}" for index in range(options.job_count)]
        tokens = list(executor.map(lambda name: cluster.run_command("user", "add", name), names))
        start_time = time.time()
        submissions = []
        for index, token in enumerate(tokens, 1):
            submissions.append(executor.submit(submit_job, token, generator.choice([1, 2])))
            time.sleep(max(0.0, start_time + index * options.interval_seconds - time.time()))
        return start_time, time.time(), [submission.result() for submission in submissions]


def measure_stream(options: argparse.Namespace, directory: Path) -> dict:
    with LoopbackCluster(options, directory) as cluster:
        job_path, job_id, unit = start_long_job(cluster, options)
        start_time, end_time, short_ids = submit_short_jobs(cluster, job_path, options, unit)
        wait_until(lambda: all(cluster.get_json(f"/jobs/{key}")["step"] for key in short_ids))
        measure_step_seconds(cluster, job_id, 1)
        rows = cluster.get_history(job_id)
        histories = [cluster.get_history(key) for key in short_ids]
        statuses = [cluster.get_json(f"/jobs/{key}") for key in short_ids]
    waits = [
        history[0]["committed_at"] - history[0]["step_seconds"] - status["submitted_at"]
        for history, status in zip(histories, statuses, strict=True)
    ]
    duration = end_time - start_time
    large_fraction, short_fraction = (
        sum_node_seconds(items, start_time, end_time) / duration / options.nodes
        for items in (rows, [row for history in histories for row in history])
    )
    step_count = count_steps_until(rows, end_time) - count_steps_until(rows, start_time)
    stream_rows = [row for row in rows if start_time < row["committed_at"] <= end_time]
    print(json.dumps({"waits": [round(wait, 1) for wait in waits]}), file=sys.stderr)
    if options.trace:
        text = describe_period(directory, options.nodes, start_time, end_time, step_count)
        print(text, file=sys.stderr)
    reference_directory = options.reference_directory or directory / "reference"
    return {
        "step_seconds": round(unit, 2),
        "committed_fraction": round(large_fraction + short_fraction, 3),
        "short_fraction": round(short_fraction, 3),
        "large_goodput": round(step_count * unit / duration, 3),
        "large_restart_count": stream_rows[-1]["generation"] - stream_rows[0]["generation"],
        "large_node_counts": [row["node_count"] for row in stream_rows],
        "wait_seconds": {f.__name__: round(f(waits), 2) for f in (mean, median, max)},
        "digests_equal": check_digests(cluster, job_path, rows, reference_directory),
    }


if __name__ == "__main__":
    sys.exit(run_benchmark(measure_stream, parse_arguments()))
