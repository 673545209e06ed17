"""Compare predicted step times and memory with runs of `soapstone train` on this machine.

    taskset -c 0-3 python benchmarks/prediction.py --cases 30 --records records.jsonl

Each case is a random model, batch, node count and strategy. The machine should run nothing else.
The last lines give the median and worst errors, also with the simulator's contention turned off.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path
from random import Random
from statistics import median

import msgspec
import numpy as np

from soapstone.client import Client
from soapstone.jobs.resolve import resolve_job
from soapstone.planner.planning import simulate_plan
from soapstone.spec.cluster import Cluster
from soapstone.spec.plan import Plan

STRATEGIES = ("data", "fsdp", "pipeline", "tensor", "3d", "search", "random")
STEP_COUNT = 7
TIMEOUT_SECONDS = 900


def write_job(directory: Path, random: Random, core_count: int) -> Path:
    """Write a Llama whose step takes about a second on `core_count` cores."""
    head_count, length = random.choice([4, 6, 8, 12]), random.choice([128, 256, 512])
    config = {
        "model_type": "llama",
        "vocab_size": random.choice([2048, 8192, 16384]),
        "hidden_size": 64 * head_count,
        "intermediate_size": 176 * head_count,
        "num_hidden_layers": random.randint(3, 8),
        "num_attention_heads": head_count,
        "num_key_value_heads": random.choice([2, head_count]),
        "tie_word_embeddings": random.random() < 0.5,
    }
    hidden_size = config["hidden_size"]
    weight_count = hidden_size * (
        config["vocab_size"] + 12 * hidden_size * config["num_hidden_layers"]
    )
    batch_size = max(2, round(1e11 * core_count / (6 * weight_count * length) / 2) * 2)
    token_count = STEP_COUNT * batch_size * length + 1
    tokens = np.random.default_rng(0).zipf(1.1, token_count) % config["vocab_size"]
    tokens.astype("<u2").tofile(directory / "tokens.bin")
    (directory / "config.json").write_text(json.dumps(config))
    (directory / "job.toml").write_text(
        f'seed = 1\nsteps = {STEP_COUNT}\n[model]\nconfig = "config.json"\n'
        f'[data]\npaths = ["tokens.bin"]\ndtype = "uint16"\nsequence_length = {length}\n'
        f"[training]\nglobal_batch_size = {batch_size}\n"
    )
    return directory / "job.toml"


def run_training(job_path: Path, output: Path, *options: object) -> Cluster:
    """Train to the end, and return the cluster as its nodes measured it before the first commit."""
    command = [sys.executable, "-m", "soapstone", "train", job_path, "--output", output, *options]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.DEVNULL) as process:
        steps_path = output / "steps.jsonl"
        while not (steps_path.exists() and steps_path.stat().st_size):
            if process.poll() is not None:
                raise SystemExit(f"{command} exited with status {process.returncode}")
            time.sleep(0.05)
        members = json.loads((output / "cluster.json").read_text())
        cluster = Client(members["address"], members["token"]).get_cluster()
        if process.wait(TIMEOUT_SECONDS):
            raise SystemExit(f"{command} exited with status {process.returncode}")
    return cluster


def measure_case(seed: int, directory: Path) -> dict:
    """Run case number `seed`, and return its inputs, predictions and measurements."""
    random, core_count = Random(seed), len(os.sched_getaffinity(0))
    job_path, output = write_job(directory, random, core_count), directory / "output"
    node_count = random.choice([count for count in (2, 3, 4, 4, 8) if count <= core_count])
    strategy = STRATEGIES[seed % len(STRATEGIES)]
    options = ("--nodes", node_count, "--strategy", strategy, "--search-seed", seed)
    cluster = run_training(job_path, output, *options, "--memory-per-node", "8GiB")
    job = resolve_job(job_path, ())
    plan = msgspec.json.decode((output / "plan.json").read_bytes(), type=Plan)
    lines = (output / "steps.jsonl").read_text().splitlines()
    # The first step warms the caches, and the last commit overlaps no computation.
    times = [json.loads(line)["committed_at"] for line in lines[:-1]]
    return {
        "seed": seed,
        "strategy": strategy,
        "node_count": node_count,
        "measured_seconds": median(stop - start for start, stop in pairwise(times)),
        "predicted_seconds": plan.predicted.step_seconds,
        "ideal_seconds": simulate_plan(job, cluster, plan, False).simulation.step_seconds,
        "measured_bytes": json.loads((output / "summary.json").read_text())["peak_memory_bytes"],
        "predicted_bytes": plan.predicted.peak_memory_bytes,
        "inputs": {"commit_times": times, "job": job, "cluster": cluster, "plan": plan},
    }


def report_errors(label: str, records: list[dict], predicted: str, measured: str) -> None:
    errors = [record[predicted] / record[measured] - 1 for record in records]
    print(
        f"{label}: median absolute error {median(map(abs, errors)):.1%}, "
        f"from {min(errors):+.1%} to {max(errors):+.1%}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", type=int, default=30)
    parser.add_argument("--first-seed", type=int, default=100, help="rates were fitted below 100")
    parser.add_argument("--records", type=Path, default=Path(os.devnull), help="append cases here")
    options = parser.parse_args()
    records = []
    for seed in range(options.first_seed, options.first_seed + options.cases):
        with tempfile.TemporaryDirectory(prefix="soapstone-prediction-") as directory:
            records.append(record := measure_case(seed, Path(directory)))
        with options.records.open("ab") as file:
            file.write(msgspec.json.encode(record) + b"\n")
        print(json.dumps({key: record[key] for key in record if key != "inputs"}), flush=True)
    report_errors("step time", records, "predicted_seconds", "measured_seconds")
    report_errors("step time without contention", records, "ideal_seconds", "measured_seconds")
    report_errors("peak memory", records, "predicted_bytes", "measured_bytes")
    if large := [record for record in records if record["measured_bytes"] >= 2**30]:
        report_errors("peak memory from 1 GiB", large, "predicted_bytes", "measured_bytes")


if __name__ == "__main__":
    main()
