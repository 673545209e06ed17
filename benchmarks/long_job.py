"""Runs a small job for many steps with kept steps, and destroys one of its nodes near the end.

Run from the repository root: python -m benchmarks.long_job --directory DIR [--steps N] [--kept N]
The number of kept steps is constant after the first quarter, so later growth comes from the job's
age. It prints the costs of each tenth of the run and of the repair, and checks every digest.
"""

import argparse
import json
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import psutil

from benchmarks.loopback_cluster import LoopbackCluster, add_cluster_arguments
from benchmarks.main_job import run_soapstone
from tests.support.commands import read_steps, write_job_file

INTERVAL_COUNT = 10
LOSS_FRACTION = 0.95
POLL_SECONDS = 0.1
MODEL_CONFIG = {
    "vocab_size": 16,
    "hidden_size": 16,
    "intermediate_size": 16,
    "num_hidden_layers": 1,
    "num_attention_heads": 1,
    "num_key_value_heads": 1,
    "tie_word_embeddings": True,
}


def measure_members(cluster: LoopbackCluster) -> dict[str, Counter[str]]:
    """Return the resources of each member's process, and of its descendants as NAME/children."""
    usage: dict[str, Counter[str]] = {}
    for name, member in cluster.processes.items():
        leader = psutil.Process(member.pid)
        for process in (leader, *leader.children(recursive=True)):
            with suppress(psutil.NoSuchProcess):
                memory = process.memory_info()
                usage.setdefault(
                    name if process is leader else f"{name}/children", Counter()
                ).update(
                    cpu_seconds=sum(process.cpu_times()[:2]),
                    anonymous_mib=(memory.rss - memory.shared) / 2**20,
                    thread_count=process.num_threads(),
                    descriptor_count=process.num_fds(),
                )
        for path in (cluster.directory / name).rglob("*"):
            with suppress(FileNotFoundError):
                usage[name].update(disk_mib=path.stat().st_size / 2**20)
    return usage


def wait_for_status(
    cluster: LoopbackCluster, job_id: str, condition: Callable[[dict], bool]
) -> dict:
    """Return the first status of the job that meets `condition`."""
    while not condition(status := cluster.get_json(f"/jobs/{job_id}")):
        assert status["state"] != "failed", status["reason"]
        time.sleep(POLL_SECONDS)
    return status


def measure_phase(
    cluster: LoopbackCluster, job_id: str, phase: str, condition: Callable[[dict], bool]
) -> dict:
    """Print the time and resources that pass until the job's status meets `condition`."""
    before, started_at = measure_members(cluster), time.monotonic()
    status = wait_for_status(cluster, job_id, condition)
    print(f"{phase}: {time.monotonic() - started_at:.1f} s, to step {status['step']}")
    for name, usage in measure_members(cluster).items():
        usage["cpu_seconds"] -= before.get(name, Counter())["cpu_seconds"]
        print(f"  {name:20}", json.dumps({k: round(v, 1) for k, v in usage.items()}), flush=True)
    return status


def is_replicated(status: dict) -> bool:
    """Return whether every stored step is known to have two copies."""
    has_copies = (status["copy_count"] or 0) >= 2 and not status["kept_copy_counts"]
    return has_copies and status["are_copies_counted"]


def run_job(cluster: LoopbackCluster, job_path: Path, step_count: int) -> list[dict]:
    """Run the job with one loss, and return its history."""
    job_id = cluster.run_command("submit", job_path)
    loss_step = int(LOSS_FRACTION * step_count)
    steps = [step_count * index // INTERVAL_COUNT for index in range(1, INTERVAL_COUNT)]
    for step in (1, *steps, loss_step):
        status = measure_phase(cluster, job_id, "training", lambda s, step=step: s["step"] >= step)
    generation = status["generation"]
    cluster.kill_member(status["nodes"][0], deletes_directory=True)
    measure_phase(
        cluster, job_id, "repair", lambda s: s["generation"] > generation and is_replicated(s)
    )
    measure_phase(cluster, job_id, "end", lambda status: status["state"] == "finished")
    started_at = time.monotonic()
    rows = cluster.get_history(job_id)
    print(f"history: {time.monotonic() - started_at:.1f} s for {len(rows)} rows", flush=True)
    return rows


def main() -> None:
    """Run the job, and compare its digests with the reference's."""
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.set_defaults(nodes=3)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--steps", type=int, default=50_000)
    parser.add_argument("--kept", type=int, default=64, help="the job's keep_latest")
    parser.add_argument("--snapshot-every", type=int, default=1)
    options = parser.parse_args()
    with LoopbackCluster(options, options.directory) as cluster:
        keep_every = max(1, options.steps // (4 * options.kept))
        job_path = write_job_file(
            cluster.data_root,
            config=MODEL_CONFIG,
            steps=options.steps,
            token_count=400_000,
            data={"sequence_length": 8},
            training={"global_batch_size": 1},
            resources={"max_nodes": 1},
            checkpoint={
                "keep_every": keep_every,
                "keep_latest": options.kept,
                "snapshot_every": options.snapshot_every,
            },
        )
        rows = run_job(cluster, job_path, options.steps)
    reference = options.directory / "reference"
    run_soapstone("reference", job_path, "--output", reference, "--threads", 1)
    expected_rows = read_steps(reference)
    assert [row["digest"] for row in rows] == [row["digest"] for row in expected_rows]
    print("every digest equals the reference's")


if __name__ == "__main__":
    main()
