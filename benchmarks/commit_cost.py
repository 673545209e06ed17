"""Full state against the redo log in `soapstone train`: step time, CPU, disk and recovery.

    python -m benchmarks.commit_cost --directory DIR

Formats alternate. Each run trains past its first chain, then its workers are killed, and it must
end with the reference's digests. `stores_cpu_seconds` is that of the agents, which do little else.
"""

import argparse
import contextlib
import json
import statistics
import tempfile
import time
from itertools import pairwise
from pathlib import Path

import psutil

from benchmarks.main_job import MODELS, read_steps, run_soapstone, write_job
from soapstone.client import Client
from soapstone.node.processes import REPLAYER_PROCESS_NAME
from tests.support.commands import BackgroundCommand, read_json


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--directory", type=Path, required=True)
    add("--config", type=Path, default=MODELS / "llama_135m.json")
    add("--global-batch", type=int, default=8)
    add("--sequence-length", type=int, default=512)
    add("--steps", type=int, default=9, help="the workers are killed two steps before the end")
    add("--nodes", type=int, default=2)
    add("--cores-per-node", type=int, default=2)
    add("--intervals", type=int, nargs="+", default=[1, 4])
    add("--repeats", type=int, default=3)
    parser.set_defaults(precision="fp32")
    return parser.parse_args()


def sum_cpu_seconds(processes) -> float:
    return sum(sum(process.cpu_times()[:2]) for process in processes)


def measure_disk_bytes(output: Path) -> int:
    sizes = []
    for path in output.glob("state/*/jobs/*/*"):
        with contextlib.suppress(FileNotFoundError):
            sizes.append(path.stat().st_size)
    return sum(sizes)


def measure_run(options: argparse.Namespace, train: BackgroundCommand, output: Path) -> dict:
    first_step = 2
    last_step = options.steps - 2
    peak_bytes = 0
    train.wait_for_step(output, first_step)
    cluster = read_json(output / "cluster.json")
    agents = [psutil.Process(node["pid"]) for node in cluster["nodes"]]
    workers = [worker for a in agents for zygote in a.children() for worker in zygote.children()]
    agents += [process for process in workers if process.name() == REPLAYER_PROCESS_NAME]
    workers = [process for process in workers if process not in agents]

    def read_counters():
        written_gb = sum(agent.io_counters().write_bytes for agent in agents) / 1e9
        return sum_cpu_seconds(agents), sum_cpu_seconds(workers), written_gb

    start_counters = read_counters()
    while len(rows := read_steps(output)) < last_step:
        peak_bytes = max(peak_bytes, measure_disk_bytes(output))
        time.sleep(0.05)
    changes = [stop - start for start, stop in zip(start_counters, read_counters(), strict=True)]
    names = ("stores_cpu_seconds", "workers_cpu_seconds", "written_gb")
    figures = {n: c / (last_step - first_step) for n, c in zip(names, changes, strict=True)}
    seconds = [b["committed_at"] - a["committed_at"] for a, b in pairwise(rows[1:])]
    return figures | {
        "step_seconds": statistics.median(seconds),
        "peak_disk_gb": peak_bytes / 1e9,
        "recovery_seconds": time_recovery(train, cluster, workers),
    }


def time_recovery(train: BackgroundCommand, cluster: dict, workers) -> float:
    """Return the time from killing `workers` until new ones have loaded and verified the state."""
    client = Client(cluster["address"], cluster["token"])
    (before,) = client.list_jobs()
    start = time.monotonic()
    for worker in workers:
        with contextlib.suppress(psutil.NoSuchProcess):
            worker.kill()

    def is_running():
        status = client.get_status(before.job_id)
        return status.generation > before.generation and status.state == "running"

    train.wait_until(is_running)
    return time.monotonic() - start


def main() -> None:
    options = parse_arguments()
    with tempfile.TemporaryDirectory(dir=options.directory) as name:
        job = write_job(options, Path(name))
        reference = Path(name, "reference")
        run_soapstone("reference", job, "--output", reference)
        for interval in options.intervals * options.repeats:
            with (
                tempfile.TemporaryDirectory(dir=name) as output,
                BackgroundCommand(
                    *(Path(name, "train.log"), "train", job, "--output", output),
                    *("--nodes", options.nodes, "--cores-per-node", options.cores_per_node),
                    *("--strategy", "data", "--set", f"checkpoint.snapshot_every={interval}"),
                ) as train,
            ):
                figures = measure_run(options, train, Path(output))
                train.wait_for_exit()
                digests = [[r["digest"] for r in read_steps(Path(d))] for d in (output, reference)]
                if digests[0] != digests[1]:
                    raise SystemExit("the digests differ from the reference's")
            rounded = {key: round(value, 2) for key, value in figures.items()}
            print(json.dumps({"interval": interval} | rounded), flush=True)


if __name__ == "__main__":
    main()
