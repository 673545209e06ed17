"""Times backups and restores, and measures how much backups slow training.

Run from the repository root: python -m benchmarks.backups --nodes 8 --pin [--python OTHER]

A training job is backed up `--rounds` times, with `--gap-steps` before and after each backup. The
slowdown compares the steps that overlap a backup with the others. The cancelled job is then backed
up and restored `--rounds` times on idle nodes; workers check a restored state's digest. The last
line of standard output is one JSON object, in seconds.
"""

import argparse
import json
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np
import psutil

from benchmarks.loopback_cluster import LoopbackCluster, add_cluster_arguments
from benchmarks.main_job import add_job_arguments, write_job
from soapstone.client import Client
from tests.support.commands import wait_until

TIMEOUT_SECONDS = 1800
WARM_UP_STEP_COUNT = 2
POLL_SECONDS = 0.1
ENDLESS_STEP_COUNT = 100_000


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
    add("--gap-steps", type=int, default=12, help="0: measure no slowdown")
    add("--rounds", type=int, default=3)
    add("--strategy", default="search")
    add("--directory", type=Path, help="for the nodes and the backups; default: a temporary one")
    parser.set_defaults(nodes=8, memory_per_node="4GB", global_batch=16, sequence_length=256)
    return parser.parse_args()


class JobWatcher:
    """Polls a job, and collects `cpu_samples`, whose `seconds` are Unix times."""

    def __init__(self, cluster: LoopbackCluster, job_id: str) -> None:
        self.cpu_samples: list[CpuSample] = []
        self._cluster = cluster
        self._path = f"/jobs/{job_id}"
        self._agents = [psutil.Process(cluster.processes[name].pid) for name in cluster.node_names]
        self._worker_seconds: dict[psutil.Process, float] = {}
        self.wait_for_status(lambda status: status["step"] >= WARM_UP_STEP_COUNT)
        children = (child for agent in self._agents for child in agent.children(recursive=True))
        self._worker_seconds = dict.fromkeys(children, 0.0)  # With the zygotes and the replayers.
        self.cpu_samples.clear()

    def wait_for_status(self, condition: Callable[[dict], bool]) -> dict:
        """Return the first status that meets `condition`."""

        def poll_status() -> dict | None:
            time.sleep(POLL_SECONDS)
            self._record_cpu_sample()
            status = self._cluster.get_json(self._path)
            if status["state"] == "failed" or status["backup_error"]:
                raise RuntimeError(status["backup_error"] or status["reason"])
            return status if condition(status) else None

        return wait_until(poll_status, TIMEOUT_SECONDS)

    def wait_for_steps(self, step_count: int) -> None:
        """Return once `step_count` further steps are committed."""
        step = self._cluster.get_json(self._path)["step"] + step_count
        self.wait_for_status(lambda status: status["step"] >= step)

    def time_pending_backup(self) -> tuple[float, float]:
        """Return the present Unix time, and that at which no backup is pending any more."""
        started_at = time.time()
        self.wait_for_status(lambda status: status["pending_backup_step"] is None)
        return started_at, time.time()

    def _record_cpu_sample(self) -> None:
        for worker in self._worker_seconds:
            with suppress(psutil.NoSuchProcess):
                self._worker_seconds[worker] = sum(worker.cpu_times()[:2])
        times = [agent.cpu_times() for agent in self._agents]
        agent_seconds = sum(item.user + item.system for item in times)
        writer_seconds = sum(item.children_user + item.children_system for item in times)
        worker_seconds = sum(self._worker_seconds.values())
        self.cpu_samples.append(
            CpuSample(time.time(), agent_seconds, writer_seconds, worker_seconds)
        )


def measure_slowdown(
    rows: list[dict], spans: list[tuple[float, float]], cpu_samples: list[CpuSample]
) -> dict:
    """Return the mean time of the steps that overlap `spans`, against that of the others."""
    times, *totals = np.array(cpu_samples).T
    steps: dict[bool, list[list[float]]] = {False: [], True: []}
    for row in rows:
        end = row["committed_at"]
        start = end - row["step_seconds"]
        if start < times[0] or end > times[-1]:
            continue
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
    arguments = (
        "--resume-from",
        backup,
        f"--set=steps={ENDLESS_STEP_COUNT}",
        "--strategy",
        strategy,
    )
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
    arguments = ["--strategy", options.strategy, f"--set=steps={ENDLESS_STEP_COUNT}"]
    arguments.append(f"--set=checkpoint.backup_every={ENDLESS_STEP_COUNT}")
    job_id = cluster.run_command(
        "submit", job_path, *arguments, f"--set=checkpoint.backup_url={root}"
    )
    watcher = JobWatcher(cluster, job_id)
    result: dict = {"nodes": options.nodes, "backup": [], "restore": []}
    if options.gap_steps:
        client = Client(*cluster.credentials, TIMEOUT_SECONDS)
        spans = []
        for _ in range(options.rounds):
            watcher.wait_for_steps(options.gap_steps)
            client.back_up_step(job_id)
            spans.append(watcher.time_pending_backup())
            shutil.rmtree(root / job_id)
        watcher.wait_for_steps(options.gap_steps)
        result |= measure_slowdown(cluster.get_history(job_id), spans, watcher.cpu_samples)
    cluster.run_command("cancel", job_id)
    step = watcher.wait_for_status(lambda status: status["state"] == "cancelled")["step"]
    for index in range(options.rounds):
        shutil.rmtree(root, ignore_errors=True)
        cluster.run_command("update", job_id, f"--set=checkpoint.backup_url={root}/{index}")
        first, last = watcher.time_pending_backup()
        result["backup"].append(round(last - first, 2))
        backup = root / f"{index}/{job_id}/step-{step}"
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
