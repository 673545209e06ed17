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
import statistics
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.loopback_cluster import LoopbackCluster, add_cluster_arguments
from benchmarks.main_job import add_job_arguments, write_job
from tests.support.commands import wait_until

TIMEOUT_SECONDS = 1800
WARM_UP_STEP_COUNT = 2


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


def watch_backups(cluster: LoopbackCluster, job_id: str) -> dict[int, tuple[float, float]]:
    """Return the Unix times between which each step was pending, once all has ended."""
    spans: dict[int, tuple[float, float]] = {}

    def has_ended() -> bool:
        status = cluster.get_json(f"/jobs/{job_id}")
        if status["state"] == "failed" or status["backup_error"]:
            raise RuntimeError(status["backup_error"] or status["reason"])
        if (step := status["pending_backup_step"]) is not None:
            spans[step] = (spans.get(step, [time.time()])[0], time.time())
        time.sleep(0.03)
        return status["state"] == "finished" and step is None

    wait_until(has_ended, TIMEOUT_SECONDS)
    return spans


def measure_slowdown(rows: list[dict], spans: list[tuple[float, float]]) -> dict:
    """Return the mean time of the steps that overlap `spans`, against that of the others."""
    seconds: dict[bool, list[float]] = {False: [], True: []}
    for row in rows[WARM_UP_STEP_COUNT:]:
        end = row["committed_at"]
        overlaps = any(end > first and end - row["step_seconds"] < last for first, last in spans)
        seconds[overlaps].append(row["step_seconds"])
    normal, slowed = (statistics.mean(seconds[key]) for key in (False, True))
    return {
        "step": round(normal, 3),
        "step_during_backup": round(slowed, 3),
        "steps_during_backups": len(seconds[True]),
        "slowdown": round(slowed / normal - 1, 4),
        "backup_during_training": [round(last - first, 1) for first, last in spans],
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
    spans = watch_backups(cluster, job_id)
    result: dict = {"nodes": options.nodes, "backup": [], "restore": []}
    if options.backup_every:
        del spans[options.steps]
        result |= measure_slowdown(cluster.get_history(job_id), list(spans.values()))
    for index in range(options.rounds):
        shutil.rmtree(root, ignore_errors=True)
        cluster.run_command("update", job_id, f"--set=checkpoint.backup_url={root}/{index}")
        ((first, last),) = watch_backups(cluster, job_id).values()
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
