"""Measures what an update, a controller's restart and a rolling reboot cost a running job.

Run from the repository root: python -m benchmarks.planned_events --pin [--python OTHER]

Each event comes at a random moment of a step. Its cost is the time until the second commit after
it, less the committed steps times T, the fault-free step. A recovery is a restart that discards the
step in flight. The last line of standard output is one JSON object.
"""

import argparse
import json
import random
import signal
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from benchmarks.churn import add_run_arguments, check_digests, run_benchmark, start_long_job
from benchmarks.loopback_cluster import LoopbackCluster
from tests.support.commands import wait_until


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_run_arguments(parser)
    parser.add_argument("--repeats", type=int, default=3, help="of each event but the reboot")
    return parser.parse_args()


def restart_member(cluster: LoopbackCluster, name: str, signal_number: int) -> None:
    """Signal the main process of `name`, start it again once it has ended, and wait for joins."""
    process = cluster.processes[name]
    process.send_signal(signal_number)
    process.wait()
    cluster.start_member(name)
    wait_until(lambda: len(cluster.list_connected_nodes()) == len(cluster.node_names))


def reboot_nodes(cluster: LoopbackCluster) -> None:
    for name in cluster.node_names:
        restart_member(cluster, name, signal.SIGTERM)


def measure_event(
    cluster: LoopbackCluster, job_id: str, event: Callable[[], object], delay: float, unit: float
) -> dict:
    """Return the cost of `event`, which begins `delay` seconds after a commit."""

    def wait_for_commits(count: int) -> dict:
        step = cluster.get_json(f"/jobs/{job_id}")["step"] + count
        wait_until(lambda: cluster.get_json(f"/jobs/{job_id}")["step"] >= step)
        return cluster.get_json(f"/jobs/{job_id}")

    before = wait_for_commits(1)
    time.sleep(delay)
    event()
    after = wait_for_commits(2)
    seconds = after["latest"]["committed_at"] - before["latest"]["committed_at"]
    return {
        "seconds": round(seconds, 1),
        "cost_seconds": round(seconds - (after["step"] - before["step"]) * unit, 1),
        "restart_count": after["generation"] - before["generation"],
        "recovery_count": after["recovery_count"] - before["recovery_count"],
    }


def measure_events(options: argparse.Namespace, directory: Path) -> dict:
    generator = random.Random(options.seed)
    results: dict[str, list[dict]] = {}
    with LoopbackCluster(options, directory) as cluster:
        job_path, job_id, unit = start_long_job(cluster, options)

        def rename_job() -> None:
            cluster.run_command("update", job_id, f"--set=name=job{generator.getrandbits(32)}")

        events = [
            ("update", rename_job),
            ("controller_sigkill", partial(restart_member, cluster, "controller", signal.SIGKILL)),
            ("controller_sigterm", partial(restart_member, cluster, "controller", signal.SIGTERM)),
        ] * options.repeats
        for name, event in [*events, ("rolling_reboot", partial(reboot_nodes, cluster))]:
            result = measure_event(cluster, job_id, event, generator.uniform(0, unit), unit)
            results.setdefault(name, []).append(result)
            print(name, json.dumps(result), file=sys.stderr)
        rows = cluster.get_history(job_id)
    reference_directory = options.reference_directory or directory / "reference"
    return {
        "step_seconds": round(unit, 2),
        **{
            name: {key: [item[key] for item in items] for key in items[0]}
            for name, items in results.items()
        },
        "digests_equal": check_digests(cluster, job_path, rows, reference_directory),
    }


if __name__ == "__main__":
    sys.exit(run_benchmark(measure_events, parse_arguments()))
