"""Measures step times before, while and after busy loops take two thirds of one node's cores.

    python -m benchmarks.stragglers job.toml --address ADDRESS --reference steps.jsonl

Run it on the machine of the node that is to be slowed, under `taskset` if nodes share that machine.
The token is read from SOAPSTONE_TOKEN. A mode is a strategy, or `routed`: a given data-parallel
plan with small micro-batches. `--loops 0` compares the modes at the machines' own drift.
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from itertools import pairwise
from pathlib import Path
from statistics import mean, median

import psutil
from msgspec.structs import replace

from benchmarks.measure_job import compare_digests
from soapstone.cli.connection import create_client
from soapstone.client import Client
from soapstone.jobs.resolve import resolve_job
from soapstone.planner.planning import build_plan, plan_job
from soapstone.spec.job import Job

ADAPTATION_STEPS = 3
POLL_SECONDS = 0.2


@contextlib.contextmanager
def occupy_cores(loop_count: int) -> Iterator[list[psutil.Popen]]:
    """Run `loop_count` busy loops on each usable CPU, each in a scheduling group of its own."""
    with contextlib.ExitStack() as stack:
        processes = []
        for cpu_id in [*os.sched_getaffinity(0)] * loop_count:
            command = [sys.executable, "-S", "-c", "while True: pass"]
            process = psutil.Popen(command, stdin=subprocess.DEVNULL, start_new_session=True)
            processes.append(stack.enter_context(process))
            stack.callback(process.kill)
            process.cpu_affinity([cpu_id])
        yield processes


def submit_mode(client: Client, job: Job, mode: str, micro_batch_tokens: int) -> str:
    if mode != "routed":
        return client.submit_job(job, strategy=mode)
    cluster = client.get_cluster()
    strategy = replace(
        plan_job(job, cluster, "data").strategy, micro_batch_tokens=micro_batch_tokens
    )
    plan = build_plan(job, cluster, strategy)
    return client.submit_job(job, plan=plan)


def wait_for_step(client: Client, job_id: str, step: int) -> None:
    while (status := client.get_status(job_id)).step < step:
        if status.is_final:
            raise SystemExit(f"job {job_id} is {status.state}: {status.reason}")
        time.sleep(POLL_SECONDS)


def run_mode(client: Client, job: Job, mode: str, options: argparse.Namespace) -> dict:
    """Train with the loops running in the middle phase, and return the figures of the run."""
    job_id = submit_mode(client, job, mode, options.micro_batch_tokens)
    first_count, slowed_count, _ = options.phase_steps
    wait_for_step(client, job_id, first_count)
    with occupy_cores(options.loops) as loops:
        start_time = time.monotonic()
        wait_for_step(client, job_id, first_count + slowed_count)
        loop_seconds = sum(sum(loop.cpu_times()[:2]) for loop in loops)
        lost_cores = loop_seconds / (time.monotonic() - start_time)
        speeds = [item.speed.cpu for item in client.list_nodes() if item.speed]
    wait_for_step(client, job_id, job.last_step)
    rows = client.get_history(job_id)
    plan = client.get_plan(job_id)
    while not client.get_status(job_id).is_final:
        time.sleep(POLL_SECONDS)
    client.delete_job(job_id)
    times = [row.committed_at for row in rows]
    seconds = [rows[0].step_seconds, *(b - a for a, b in pairwise(times))]
    normal = median(seconds[1:first_count])
    slowed = seconds[first_count : first_count + slowed_count][ADAPTATION_STEPS:]
    core_count = sum(node.cores for node in client.get_cluster().nodes)
    allowed = normal / (
        1 - options.loops / (options.loops + 1) * len(os.sched_getaffinity(0)) / core_count
    )
    return {
        "mode": mode,
        "normal_seconds": round(normal, 3),
        "slowed_seconds": round(median(slowed), 3),
        "slowed_over_allowed": round(median(slowed) / allowed, 3),
        "mean_seconds": round(mean(seconds[1:-1]), 3),
        "cores_of_the_loops": round(lost_cores, 3),
        "lowest_measured_speed": round(min(speeds), 3),
        "stage_count": len(plan.strategy.stages),
        "micro_batch_count": plan.schedule.micro_batch_count,
        "step_seconds": [round(value, 2) for value in seconds],
        "node_counts": [row.node_count for row in rows],
        "generations": [row.generation for row in rows],
        "digests": compare_digests(rows, options.reference) if options.reference else None,
        "last_digest": rows[-1].digest,
    }


def main() -> None:
    """Run the modes alternately, and print one line of JSON for each run."""
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("job", type=Path)
    parser.add_argument("--address", required=True)
    parser.add_argument("--ca-file", type=Path)
    parser.add_argument("--reference", type=Path, help="the reference's steps.jsonl")
    parser.add_argument("--modes", nargs="+", default=["routed", "data", "search"])
    parser.add_argument("--phase-steps", type=int, nargs=3, default=[6, 8, 2])
    parser.add_argument("--loops", type=int, default=2, help="for each CPU; see cores_of_the_loops")
    parser.add_argument("--micro-batch-tokens", type=int, default=512)
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    client = create_client(options.address, options.ca_file)
    job = resolve_job(options.job, [f"steps={sum(options.phase_steps)}"])
    for mode in options.modes * options.repeats:
        print(json.dumps(result := run_mode(client, job, mode, options)), flush=True)
        if result["digests"] and result["digests"]["different_steps"]:
            raise SystemExit(f"mode {mode} differs from {options.reference}")


if __name__ == "__main__":
    main()
