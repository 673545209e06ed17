"""Measures a job's goodput while one random node of a cluster fails at a fixed interval.

Run this on each machine, instead of `soapstone node`. Arguments after `--` go to each node:

    python -m benchmarks.goodput --machine-index I --machine-count 32 --nodes-per-machine 4 \\
        --directory DIR --address ADDRESS -- --cores-per-node 1 --memory-per-node 3GiB

Then submit one job with `benchmarks/measure_job.py`, which compares its digests. Every machine
draws the same faults, counts their times from the commit of step `--fault-free-steps`, and injects
those of its own nodes. So the machines' clocks must agree to about a second. The token and the
secret are read from the environment. At the end, machine 0 prints one JSON object.
"""

import argparse
import json
import os
import random
import signal
import statistics
import subprocess
import sys
import time
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple

from soapstone.cli.connection import create_client

POLL_SECONDS = 2.0
WARM_UP_STEP_COUNT = 3


class Fault(NamedTuple):
    """Node `node_index` fails `seconds` after the last fault-free commit."""

    kind: str
    seconds: float
    node_index: int


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--machine-index", type=int, required=True)
    add("--machine-count", type=int, required=True)
    add("--nodes-per-machine", type=int, default=1)
    add("--directory", type=Path, required=True)
    add("--address", required=True)
    add("--ca-file", type=Path)
    add("--fault-free-steps", type=int, default=20)
    add("--kills", type=int, default=6, help="faults that close the node's connections")
    add("--freezes", type=int, default=0, help="silent faults, which follow the kills")
    add("--interval-seconds", type=float, default=60.0)
    add("--outage-seconds", type=float, default=15.0, help="until the node is started again")
    add("--seed", type=int, default=1)
    add("node_arguments", nargs="*")
    return parser.parse_args()


def draw_faults(options: argparse.Namespace) -> list[Fault]:
    """Return one fault for each interval, at a random time in its first third."""
    draws = random.Random(options.seed)
    node_count = options.machine_count * options.nodes_per_machine
    return [
        Fault(
            kind,
            (index + draws.random() / 3) * options.interval_seconds,
            draws.randrange(node_count),
        )
        for index, kind in enumerate(["kill"] * options.kills + ["freeze"] * options.freezes)
    ]


def start_node(options: argparse.Namespace, node_index: int) -> subprocess.Popen:
    name = f"node{node_index:04}"
    host = f"machine{options.machine_index}" if options.machine_count > 1 else name
    command = [sys.executable, "-m", "soapstone", "node", "--name", name, "--host", host]
    command += ["--directory", options.directory / name, "--address", options.address]
    command += ["--ca-file", options.ca_file] if options.ca_file else []
    cpu_ids = sorted(os.sched_getaffinity(0))
    node_count = options.nodes_per_machine
    own_cpu_ids = cpu_ids[node_index % node_count :: node_count] or cpu_ids
    pinning = ["taskset", "--cpu-list", ",".join(map(str, own_cpu_ids))]
    return subprocess.Popen([*pinning, *command, *options.node_arguments], process_group=0)


def kill_node(node: subprocess.Popen) -> None:
    os.killpg(node.pid, signal.SIGKILL)
    node.wait()


def sleep_until(unix_time: float) -> None:
    time.sleep(max(0.0, unix_time - time.time()))


def wait_for_commit(client, step: int) -> tuple[str, float]:
    """Return the id of the first unfinished job that commits `step`, and the commit's time."""
    while True:
        for status in client.list_jobs():
            if status.step >= step and not status.is_final:
                return status.job_id, client.get_history(status.job_id)[step - 1].committed_at
        time.sleep(POLL_SECONDS)


def count_steps(rows, start_time: float, stop_time: float) -> float:
    """Return the steps between two times. A step at either end counts by its share of the time."""
    return sum(
        max(0.0, min(stop_time, after.committed_at) - max(start_time, before.committed_at))
        / (after.committed_at - before.committed_at)
        for before, after in pairwise(rows)
    )


def get_steady_seconds(rows, start_time: float, stop_time: float) -> float:
    """Return the median of the steps between two times that follow one of their own generation."""
    return statistics.median(
        after.step_seconds
        for before, after in pairwise(rows)
        if before.generation == after.generation and start_time < after.committed_at <= stop_time
    )


def build_report(options: argparse.Namespace, rows, faults: list[Fault], moved_bytes) -> dict:
    """Compare the intervals of each kind of fault with the fault-free steps.

    A change of plan can make later steps faster than the fault-free ones. So `steady_goodput`
    compares each interval with its own `steady_step_seconds`, the median outside recoveries.
    """
    first = rows[WARM_UP_STEP_COUNT - 1]
    last = rows[options.fault_free_steps - 1]
    step_count = last.metrics.step - first.metrics.step
    step_seconds = (last.committed_at - first.committed_at) / step_count
    report = {"fault_free_step_seconds": round(step_seconds, 2), "step_count": len(rows)}
    for kind in dict.fromkeys(fault.kind for fault in faults):
        indices = [index for index, fault in enumerate(faults) if fault.kind == kind]
        times = [
            last.committed_at + index * options.interval_seconds
            for index in range(indices[0], indices[-1] + 2)
        ]
        counts = [count_steps(rows, *interval) for interval in pairwise(times)]
        steady_seconds = [get_steady_seconds(rows, *interval) for interval in pairwise(times)]
        fractions = [
            count * seconds / options.interval_seconds
            for count, seconds in zip(counts, steady_seconds, strict=True)
        ]
        report[kind] = {
            "relative_goodput": round(sum(counts) * step_seconds / (times[-1] - times[0]), 3),
            "steady_goodput": round(statistics.mean(fractions), 3),
            "steady_goodput_by_interval": [round(value, 2) for value in fractions],
            "steady_step_seconds": [round(seconds, 2) for seconds in steady_seconds],
            "moved_bytes": [moved_bytes[index + 1] - moved_bytes[index] for index in indices],
        }
    return report


def run_faults(options: argparse.Namespace, nodes: dict[int, subprocess.Popen]) -> dict:
    """Inject the faults of `nodes`, and return the report once the last interval has a commit."""
    client = create_client(options.address, options.ca_file)
    faults = draw_faults(options)
    job_id, start_time = wait_for_commit(client, options.fault_free_steps)
    moved_bytes = [client.get_status(job_id).moved_bytes]
    for index, (kind, seconds, node_index) in enumerate(faults):
        if node_index in nodes:
            sleep_until(start_time + seconds)
            os.killpg(nodes[node_index].pid, signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
            time.sleep(options.outage_seconds)
            kill_node(nodes[node_index])
            nodes[node_index] = start_node(options, node_index)
        sleep_until(start_time + (index + 1) * options.interval_seconds)
        moved_bytes.append(client.get_status(job_id).moved_bytes)
    wait_for_commit(client, client.get_status(job_id).step + 1)
    return build_report(options, client.get_history(job_id), faults, moved_bytes)


def main() -> None:
    options = parse_arguments()
    first_index = options.machine_index * options.nodes_per_machine
    indices = range(first_index, first_index + options.nodes_per_machine)
    nodes = {index: start_node(options, index) for index in indices}
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    try:
        report = run_faults(options, nodes)
        if options.machine_index == 0:
            print(json.dumps(report), flush=True)
        time.sleep(2 * POLL_SECONDS)  # The other machines still wait for the same commit.
    finally:
        for node in nodes.values():
            kill_node(node)


if __name__ == "__main__":
    main()
