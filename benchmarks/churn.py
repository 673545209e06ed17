"""Measures the goodput of one job while random nodes are killed and come back.

Run from the repository root: python -m benchmarks.churn --pin [--gaps 2 1 0.5] [--python OTHER]

Times in the options are multiples of T, the fault-free step. For each of `--gaps`, nodes get
SIGKILL at uniformly random times with that mean gap. Goodput is the committed steps times T, over
the elapsed time. The first steps of a job can be slow, so the final figures use the fastest steps
of the whole run as T. A run counts only if its digests equal the reference's. The last line
of standard output is one JSON object.
"""

import argparse
import json
import random
import signal
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path

from benchmarks.churn_profile.report import describe_period
from benchmarks.loopback_cluster import LoopbackCluster, add_cluster_arguments
from benchmarks.main_job import MODELS, add_job_arguments, read_steps, write_job
from tests.support.commands import wait_until

TARGETS = {2: 0.85, 1: 0.75}
"""The least goodput on 24 nodes, by the mean gap between kills."""

POLL_SECONDS = 0.05
MAX_STEP_COUNT = 100_000
FINAL_PAUSE_SECONDS = 10


def add_run_arguments(parser: argparse.ArgumentParser) -> None:
    """Add the options of the cluster, of `start_long_job` and of `run_benchmark`."""
    add_job_arguments(parser)
    add_cluster_arguments(parser)
    add = parser.add_argument
    add("--seed", type=int, default=1, help="of the times and the nodes of the events")
    add("--baseline-steps", type=int, default=4, help="over which T is measured")
    add("--strategy", default="search")
    add("--set", action="append", default=[], help="a setting of the long job, as for `submit`")
    add("--reference-directory", type=Path, help="reuse the reference's output for this job")
    add("--directory", type=Path, help="keep the logs and the nodes' files here")
    parser.set_defaults(config=MODELS / "llama_28m.json", global_batch=120, sequence_length=256)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_run_arguments(parser)
    add = parser.add_argument
    add("--gaps", type=float, nargs="+", default=[2, 1, 0.5], help="mean times between kills")
    add("--duration", type=float, default=32, help="of the kills at each gap")
    add("--downtime", type=float, default=2, help="from a kill until the node's command starts")
    add("--empty-disks", action="store_true", help="delete the directory of each killed node")
    return parser.parse_args()


def measure_step_seconds(cluster: LoopbackCluster, job_id: str, step_count: int) -> float:
    """Return the mean time of the next `step_count` steps that one generation commits in a row."""
    earlier_count = len(cluster.get_history(job_id))

    def compute_mean() -> float | None:
        time.sleep(4 * POLL_SECONDS)
        rows = cluster.get_history(job_id)[earlier_count:][-step_count - 1 :]
        if len(rows) <= step_count or rows[0]["generation"] != rows[-1]["generation"]:
            return None
        return (rows[-1]["committed_at"] - rows[0]["committed_at"]) / step_count

    return wait_until(compute_mean)


def write_long_job(options: argparse.Namespace, directory: Path) -> Path:
    """Write a job whose digests do not depend on its step count, and return its file."""
    job_path = write_job(options, directory)
    job_path.write_text(job_path.read_text() + '[optimizer]\nschedule = "constant"\n')
    return job_path


def start_long_job(
    cluster: LoopbackCluster, options: argparse.Namespace
) -> tuple[Path, str, float]:
    """Return the file and the id of a job that outlasts the benchmark, and its T in seconds."""
    job_path = write_long_job(options, cluster.data_root)
    settings = (f"--set={setting}" for setting in (f"steps={MAX_STEP_COUNT}", *options.set))
    job_id = cluster.run_command("submit", job_path, *settings, "--strategy", options.strategy)
    unit = measure_step_seconds(cluster, job_id, options.baseline_steps)
    return job_path, job_id, unit


def inject_kills(
    cluster: LoopbackCluster, job_id: str, options: argparse.Namespace, gap: float, unit: float
) -> tuple[float, float, Counter[str]]:
    """Kill and start nodes. Return the Unix start and end times, and the seconds in each state.

    `unit` is T in seconds. The key `absent_nodes` has the node-seconds without a connection.
    """
    generator = random.Random(f"{options.seed} {gap}")
    start_time = now = time.time()
    end_time = start_time + options.duration * unit
    kill_count = round(options.duration / gap)
    kill_times = sorted(generator.uniform(start_time, end_time) for _ in range(kill_count))
    return_times: dict[str, float] = {}
    seconds: Counter[str] = Counter()
    while now < end_time:
        running_names = [name for name in cluster.node_names if name not in return_times]
        if kill_times and kill_times[0] <= now and running_names:
            name = generator.choice(running_names)
            cluster.kill_member(name, options.empty_disks)
            return_times[name] = kill_times.pop(0) + options.downtime * unit
        for name in [name for name, due_time in return_times.items() if due_time <= now]:
            del return_times[name]
            cluster.start_member(name)
        state = cluster.get_json(f"/jobs/{job_id}")["state"]
        absent_count = len(cluster.node_names) - len(cluster.list_connected_nodes())
        time.sleep(POLL_SECONDS)
        elapsed_seconds = time.time() - now
        seconds[state] += elapsed_seconds
        seconds["absent_nodes"] += elapsed_seconds * absent_count
        now += elapsed_seconds
    for name in return_times:
        cluster.start_member(name)
    return start_time, now, seconds


def count_steps_until(rows: list[dict], unix_time: float) -> float:
    """Return the steps committed by `unix_time`, with a proportional part of the next one."""
    times = [row["committed_at"] for row in rows]
    count = sum(commit_time <= unix_time for commit_time in times)
    return count + (unix_time - times[count - 1]) / (times[count] - times[count - 1])


def wait_for_next_commit(cluster: LoopbackCluster, job_id: str) -> bool:
    """Return whether the job commits once all nodes are back, instead of staying paused."""
    wait_until(lambda: len(cluster.list_connected_nodes()) == len(cluster.node_names))
    step = cluster.get_json(f"/jobs/{job_id}")["step"]
    active_time = time.monotonic()
    while (status := cluster.get_json(f"/jobs/{job_id}"))["step"] == step:
        if status["state"] in ("starting", "running"):
            active_time = time.monotonic()
        elif time.monotonic() - active_time > FINAL_PAUSE_SECONDS:
            print(f"{status['state']}: {status['reason']}", file=sys.stderr)
            return False
        time.sleep(POLL_SECONDS)
    return True


def measure_gap(
    cluster: LoopbackCluster, job_id: str, options: argparse.Namespace, gap: float, unit: float
) -> dict:
    """Return the figures of one period of kills.

    If empty disks have taken both copies of a chunk, the period ends with the last commit.
    """
    start_time, end_time, seconds = inject_kills(cluster, job_id, options, gap, unit)
    is_stopped = not wait_for_next_commit(cluster, job_id)
    rows = cluster.get_history(job_id)
    end_time = min(end_time, rows[-1]["committed_at"] - POLL_SECONDS)
    step_count = count_steps_until(rows, end_time) - count_steps_until(rows, start_time)
    duration = end_time - start_time
    if options.trace:
        text = describe_period(cluster.directory, options.nodes, start_time, end_time, step_count)
        print(text, file=sys.stderr)
    pairs = [
        (earlier, later)
        for earlier, later in pairwise(rows)
        if later["committed_at"] > start_time and earlier["committed_at"] < end_time
    ]
    intervals = [later["committed_at"] - earlier["committed_at"] for earlier, later in pairs]
    absent_seconds = seconds.pop("absent_nodes") / len(cluster.node_names)
    total_seconds = seconds.total()
    return {
        "gap": gap,
        "steps_per_second": round(step_count / duration, 5),
        "target": TARGETS.get(gap),
        "connected_fraction": round(1 - absent_seconds / total_seconds, 3),
        "state_fractions": {key: round(value / total_seconds, 3) for key, value in seconds.items()},
        "is_stopped": is_stopped,
        "slowest_step_seconds": round(max(intervals), 1),
        "step_seconds": [round(interval, 1) for interval in intervals],
        "node_counts": [later["node_count"] for _, later in pairs],
    }


def find_fastest_step_seconds(rows: list[dict], step_count: int) -> float:
    """Return the least mean time of `step_count` steps that one generation commits in a row."""
    return min(
        (last["committed_at"] - first["committed_at"]) / step_count
        for first, last in zip(rows, rows[step_count:], strict=False)
        if first["generation"] == last["generation"]
    )


def check_digests(
    cluster: LoopbackCluster, job_path: Path, rows: list[dict], directory: Path
) -> bool:
    """Return whether `rows` have the reference's digests. `directory` may have those already."""
    if not (directory / "steps.jsonl").exists() or len(read_steps(directory)) < len(rows):
        cluster.run_command(
            "reference", job_path, f"--set=steps={len(rows)}", "--output", directory
        )
    expected = [(row["step"], row["digest"]) for row in read_steps(directory)]
    return [(row["metrics"]["step"], row["digest"]) for row in rows] == expected[: len(rows)]


def measure_churn(options: argparse.Namespace, directory: Path) -> dict:
    with LoopbackCluster(options, directory) as cluster:
        job_path, job_id, unit = start_long_job(cluster, options)
        stages = cluster.get_json(f"/jobs/{job_id}/plan")["strategy"]["stages"]
        shape = [f"{len(stage['replicas'])}x{len(stage['replicas'][0])}" for stage in stages]
        print(f"fault-free step: {unit:.2f} s; replicas x ranks: {shape}", file=sys.stderr)
        periods = []
        for gap in options.gaps:
            periods.append(measure_gap(cluster, job_id, options, gap, unit))
            print(json.dumps(periods[-1]), file=sys.stderr)
            if periods[-1]["is_stopped"]:
                break
        rows = cluster.get_history(job_id)
    reference_directory = options.reference_directory or directory / "reference"
    fastest_seconds = find_fastest_step_seconds(rows, options.baseline_steps)
    return {
        "step_seconds": round(fastest_seconds, 2),
        "stages": shape,
        "goodput": {p["gap"]: round(p["steps_per_second"] * fastest_seconds, 3) for p in periods},
        "digests_equal": check_digests(cluster, job_path, rows, reference_directory),
    }


def run_benchmark(
    measure: Callable[[argparse.Namespace, Path], dict], options: argparse.Namespace
) -> int:
    """Print the result of `measure` in a temporary directory, and return the exit status."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with tempfile.TemporaryDirectory(prefix="churn-") as directory:
        result = measure(options, options.directory or Path(directory))
    print(json.dumps(result))
    return 0 if result["digests_equal"] else 1


if __name__ == "__main__":
    sys.exit(run_benchmark(measure_churn, parse_arguments()))
