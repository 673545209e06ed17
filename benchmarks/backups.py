"""Times backups and restores, and measures how much backups slow training.

Run from the repository root: python -m benchmarks.backups --nodes 8 --pin [--python OTHER]

A job trains for `--rounds` periods of `--backup-every` steps, and one more. The slowdown compares
the steps that overlap a backup with the others. The finished job is then backed up and restored
`--rounds` times on idle nodes; workers check a restored state's digest. The last line of standard
output is one JSON object, in seconds.
"""

import argparse
import json
import shutil
import signal
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil

from benchmarks.loopback_cluster import LoopbackCluster, add_cluster_arguments
from benchmarks.main_job import add_job_arguments, write_job
from tests.support.commands import wait_until

TIMEOUT_SECONDS = 1800
WARM_UP_STEP_COUNT = 2


class CpuSample(NamedTuple):
    """Elapsed `seconds`, and the CPU time of the agents with their stores, writers and workers."""

    seconds: float
    agent_seconds: float
    writer_seconds: float
    worker_seconds: float


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_job_arguments(parser)
    add_cluster_arguments(parser)
    add = parser.add_argument
    add("--backup-every", type=int, default=8, help="0: train two steps, and measure no slowdown")
    add("--rounds", type=int, default=3)
    add("--strategy", default="search")
    add("--directory", type=Path, help="for the nodes and the backups; default: a temporary one")
    parser.set_defaults(nodes=8, memory_per_node="4GB", global_batch=16, sequence_length=256)
    options = parser.parse_args()
    options.steps = (options.rounds + 1) * options.backup_every or 2
    return options


def watch_backups(
    cluster: LoopbackCluster, job_id: str, cpu_samples: list[CpuSample]
) -> dict[int, tuple[float, float]]:
    """Return the Unix times between which each step was pending, once all has ended."""
    spans: dict[int, tuple[float, float]] = {}
    agents = [psutil.Process(cluster.processes[name].pid) for name in cluster.node_names]

    workers: dict[psutil.Process, float] = {}  # With the zygotes and the replayers.

    def has_ended() -> bool:
        for worker in workers:
            with suppress(psutil.NoSuchProcess):
                workers[worker] = sum(worker.cpu_times()[:2])
        times = [agent.cpu_times() for agent in agents]
        agent_seconds = sum(item.user + item.system for item in times)
        writer_seconds = sum(item.children_user + item.children_system for item in times)
        cpu_samples.append(
            CpuSample(time.time(), agent_seconds, writer_seconds, sum(workers.values()))
        )
        status = cluster.get_json(f"/jobs/{job_id}")
        if status["state"] == "failed" or status["backup_error"]:
            raise RuntimeError(status["backup_error"] or status["reason"])
        if not workers and status["step"] > 0:
            workers.update({child: 0.0 for agent in agents for child in agent.children(True)})
        if (step := status["pending_backup_step"]) is not None:
            spans[step] = (spans.get(step, [time.time()])[0], time.time())
        time.sleep(0.03)
        return status["state"] == "finished" and step is None

    wait_until(has_ended, TIMEOUT_SECONDS)
    return spans


def measure_slowdown(
    rows: list[dict], spans: list[tuple[float, float]], cpu_samples: list[CpuSample]
) -> dict:
    """Return the mean time of the steps that overlap `spans`, against that of the others."""
    times, *totals = np.array(cpu_samples).T
    steps: dict[bool, list[list[float]]] = {False: [], True: []}
    for row in rows[WARM_UP_STEP_COUNT:-1]:
        end = row["committed_at"]
        start = end - row["step_seconds"]
        overlaps = any(end > first and start < last for first, last in spans)
        cpu_seconds = (np.ptp(np.interp([start, end], times, total)) for total in totals)
        steps[overlaps].append([end - start, *cpu_seconds])
    normal, slowed = (CpuSample(*np.mean(steps[key], axis=0)) for key in (False, True))
    step_count = len(steps[True]) / len(spans)
    # Other load on the machine changes the cores' speed, and with it all times of a step.
    scale = slowed.worker_seconds / normal.worker_seconds
    store_seconds = slowed.agent_seconds - scale * normal.agent_seconds
    figures = {
        "step": normal.seconds,
        "step_during_backup": slowed.seconds,
        "steps_during_backup": step_count,
        "slowdown": slowed.seconds / normal.seconds - 1,
        "slowdown_at_equal_worker_cpu": slowed.seconds / (scale * normal.seconds) - 1,
        "store_cpu_per_backup": store_seconds * step_count,
        "writer_cpu_per_backup": (slowed.writer_seconds - normal.writer_seconds) * step_count,
    }
    return {name: round(value, 3) for name, value in figures.items()} | {
        "backup_during_training": [round(last - first, 1) for first, last in spans]
    }


def time_restore(cluster: LoopbackCluster, job_path: Path, backup: Path, strategy: str) -> float:
    """Return the time from the start of the workers until they have loaded `backup`."""
    arguments = ("--resume-from", backup, "--set=steps=100000", "--strategy", strategy)
    job_id = cluster.run_command("submit", job_path, *arguments)
    path = f"/jobs/{job_id}"
    wait_until(lambda: cluster.get_json(path)["nodes"], TIMEOUT_SECONDS)
    started_at = time.monotonic()
    wait_until(lambda: cluster.get_json(path)["state"] == "running", TIMEOUT_SECONDS)
    seconds = time.monotonic() - started_at
    cluster.run_command("cancel", job_id)
    cluster.run_command("delete", job_id, "--force")
    return seconds


def measure_backups(options: argparse.Namespace, cluster: LoopbackCluster) -> dict:
    job_path = write_job(options, cluster.data_root)
    root = cluster.data_root / "backups"
    arguments = ["--strategy", options.strategy]
    if options.backup_every:
        settings = (f"backup_url={root}", f"backup_every={options.backup_every}")
        arguments += [f"--set=checkpoint.{setting}" for setting in settings]
    job_id = cluster.run_command("submit", job_path, *arguments)
    cpu_samples: list[CpuSample] = []
    spans = watch_backups(cluster, job_id, cpu_samples)
    result: dict = {"nodes": options.nodes, "backup": [], "restore": []}
    if options.backup_every:
        del spans[options.steps]
        result |= measure_slowdown(cluster.get_history(job_id), list(spans.values()), cpu_samples)
    for index in range(options.rounds):
        shutil.rmtree(root, ignore_errors=True)
        cluster.run_command("update", job_id, f"--set=checkpoint.backup_url={root}/{index}")
        ((first, last),) = watch_backups(cluster, job_id, []).values()
        result["backup"].append(round(last - first, 2))
        backup = root / f"{index}/{job_id}/step-{options.steps}"
        restore_seconds = time_restore(cluster, job_path, backup, options.strategy)
        result["restore"].append(round(restore_seconds, 2))
    return result


def main() -> None:
    options = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with (
        tempfile.TemporaryDirectory(prefix="backups-", dir=options.directory) as directory,
        LoopbackCluster(options, Path(directory)) as cluster,
    ):
        print(json.dumps(measure_backups(options, cluster)))


if __name__ == "__main__":
    main()
