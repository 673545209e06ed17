"""Checks that no node exceeds its predicted memory, over a seeded sweep of what nodes also do.

Run from the repository root: python -m benchmarks.memory_sweep [--cases N] [--first-seed S]
A case draws document lengths, an expert count, a precision, the writers of one store, backups, S3,
a resume, a recovery and an earlier job. Each host is a `soapstone node` command of its own.
`reported` is the job's `peak_memory_bytes`. `sampled` is the largest sum of the proportional
anonymous memory of one node's processes, which is read from outside.
"""

import argparse
import json
import logging
import os
import secrets
import signal
import socket
import sys
import tempfile
import time
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path
from random import Random

import numpy as np
import psutil
import pytest

from benchmarks.memory_prediction import draw_config
from benchmarks.node_memory import measure_processes
from soapstone.client import Client
from soapstone.spec.errors import SoapstoneError
from tests.support.commands import BackgroundCommand, run_command, wait_until, write_job_file
from tests.support.s3 import serve_s3

STEP_COUNT = 8
TOKEN_COUNT = 1 << 22
KILL_STEP = 3
EOS_TOKEN_ID = 1
SAMPLE_SECONDS = 0.05
TIMEOUT_SECONDS = 600
MIB = 1 << 20
EXPERT_KEYS = {"mixtral": "num_local_experts", "olmoe": "num_experts"}


def draw_case(seed: int) -> dict:
    """Return the settings of case number `seed`. `hosts` has the node count of each host."""
    random = Random(seed)
    family = random.choice(["gpt2", "llama", "qwen2", "mixtral", "olmoe"])
    hosts = random.choice([[1, 1, 1], [1, 1, 1], [1, 2, 2], [1, 8], [1, 16]])
    return {
        "family": family,
        "experts": random.choice([4, 64, 1024]) if family in EXPERT_KEYS else 0,
        "precision": random.choice(["fp32", "bf16", "int8"]),
        "document_tokens": random.choice([None, 1, 4, 300]),
        "hosts": hosts,
        "cores": random.choice([1, 2]) if sum(hosts) <= 3 else 1,
        "strategy": random.choice(["search", "data", "fsdp", "pipeline"])
        if len(hosts) > 2
        else "fsdp",
        "snapshot_every": random.choice([1, 4]),
        "has_backups": random.random() < 0.4,
        "has_recovery": random.random() < 0.5,
        "has_earlier_job": random.random() < 0.5,
        "is_deep": family in ("llama", "qwen2") and random.random() < 0.4 and len(hosts) > 2,
        "is_resumed": random.random() < 0.3,
        "uses_s3": random.random() < 0.3,
    }


def write_case(directory: Path, seed: int, case: dict, s3) -> Path:
    """Write the job of `case`, with a corpus of unindexed documents of one length."""
    root = f"{s3.url}/{directory.name}" if case["uses_s3"] else directory
    config = draw_config(Random(seed), case["family"], 256)
    if count := case["experts"]:
        config |= {EXPERT_KEYS[case["family"]]: count, "num_hidden_layers": 2}
        config["intermediate_size"] = 8192 // count
    if case["is_deep"]:  # Its program is larger than its weights.
        config |= {"num_hidden_layers": 100, "hidden_size": 64, "intermediate_size": 64}
        config |= {"num_attention_heads": 2, "num_key_value_heads": 2}
    length = case["document_tokens"]
    checkpoint = {"snapshot_every": case["snapshot_every"]}
    if case["has_backups"]:
        checkpoint |= {"backup_url": f"{root}/backups", "backup_every": 2}
    node_count = sum(case["hosts"])
    path = write_job_file(
        directory,
        case["family"],
        config=config,
        steps=STEP_COUNT,
        data={
            "paths": [f"{root}/tokens.bin"],
            "sequence_length": 64,
            "eos_token_id": EOS_TOKEN_ID,
            "packing": "document" if length else "concatenate",
        },
        training={
            "global_batch_size": max(node_count, 8),
            "precision": case["precision"],
            "token_block": 64,
            "feature_block": 128,
        },
        optimizer={"learning_rate": 3e-4},
        checkpoint=checkpoint,
        resources={"min_nodes": node_count - case["has_recovery"]},
    )
    tokens = np.random.default_rng(seed).integers(2, config["vocab_size"], TOKEN_COUNT, np.uint16)
    if length:  # The first documents are long enough for samples.
        tokens[:4096:300] = tokens[4096::length] = EOS_TOKEN_ID
    tokens.tofile(directory / "tokens.bin")
    if case["uses_s3"]:
        s3.filesystem.put_file(str(directory / "tokens.bin"), f"{root}/tokens.bin")
    return path


class SweepCluster:
    """A controller, and one command for each of `case["hosts"]`. `stack` ends them."""

    def __init__(self, stack: ExitStack, directory: Path, case: dict) -> None:
        with socket.create_server(("127.0.0.1", 0)) as listener:
            port = listener.getsockname()[1]
        token = secrets.token_hex(16)
        self._environment = {
            "SOAPSTONE_ADDRESS": f"127.0.0.1:{port}",
            "SOAPSTONE_TOKEN": token,
            "SOAPSTONE_SECRET": secrets.token_hex(16),
        }
        self._stack, self._directory = stack, directory
        self._start_command("controller", "controller", "--port", port)
        options = ("--cores-per-node", case["cores"], "--memory-per-node", "4GiB")
        hosts = [
            self._start_command(
                name, "node", "--name", name, "--host", name, "--count", count, *options
            )
            for name, count in ((f"host{i}", count) for i, count in enumerate(case["hosts"]))
        ]
        self.client = Client(f"127.0.0.1:{port}", token, 120)
        wait_until(lambda: self._count_nodes() == sum(case["hosts"]))
        self.agents = [
            agent
            for host, count in zip(hosts, case["hosts"], strict=True)
            for agent in (host.children() if count > 1 else [host])
        ]

    def submit_job(self, path: Path, strategy: str, *options: object) -> str:
        """Return the id of the new job."""
        arguments = ("submit", path, "--strategy", strategy, *options)
        return run_command(*arguments, environment=self._environment).stdout.strip()

    def write_origin(self, path: Path, strategy: str) -> tuple[object, ...]:
        """Back up the job's first step, and return the options that resume from that backup."""
        root = self._directory / "origin"
        settings = ("--set", "steps=1", "--set", f"checkpoint.backup_url={root}")
        backup_path = root / self.submit_job(path, strategy, *settings) / "step-1"
        wait_until(backup_path.exists)
        return "--resume-from", backup_path

    def _count_nodes(self) -> int:
        with suppress(SoapstoneError):
            return sum(node.is_connected for node in self.client.list_nodes())
        return 0

    def _start_command(self, name: str, *arguments: object) -> psutil.Process:
        arguments = (*arguments, "--directory", self._directory / name)
        command = BackgroundCommand(
            self._directory / f"{name}.log", *arguments, environment=self._environment
        )
        return psutil.Process(self._stack.enter_context(command).process.pid)


def run_case(seed: int, directory: Path, overrides: dict) -> dict:
    """Train case number `seed`, and return its settings with the memory figures in MiB."""
    case = draw_case(seed) | overrides
    with ExitStack() as stack:
        monkeypatch = stack.enter_context(pytest.MonkeyPatch.context())
        s3 = stack.enter_context(serve_s3(directory, monkeypatch))
        monkeypatch.setenv("FSSPEC_S3_ENDPOINT_URL", s3.endpoint)
        cluster = SweepCluster(stack, directory, case)
        client = cluster.client
        if case["has_earlier_job"]:
            earlier = case | {
                "family": "llama",
                "experts": 0,
                "snapshot_every": 4,
                "strategy": "fsdp",
            }
            earlier_id = cluster.submit_job(
                write_case(directory / "earlier", seed + 1, earlier, s3), "fsdp"
            )
            wait_until(lambda: client.get_status(earlier_id).is_final)
        path = write_case(directory / "job", seed, case, s3)
        options = cluster.write_origin(path, case["strategy"]) if case["is_resumed"] else ()
        job_id = cluster.submit_job(path, case["strategy"], *options)
        predicted_bytes = 0
        peak: Counter[str] = Counter()
        is_kill_due = case["has_recovery"]
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not (status := client.get_status(job_id)).is_final or status.pending_backup_step:
            assert time.monotonic() < deadline, status
            if plan := client.get_plan(job_id):
                predicted_bytes = max(predicted_bytes, plan.predicted.peak_memory_bytes)
            if is_kill_due and status.step >= KILL_STEP:
                is_kill_due = False
                os.kill(cluster.agents.pop().pid, signal.SIGKILL)
            peak = max([peak, *map(measure_processes, cluster.agents)], key=Counter.total)
            time.sleep(SAMPLE_SECONDS)
        assert status.state == "finished", status
    figures = {"predicted": predicted_bytes, "reported": status.peak_memory_bytes}
    figures["sampled"] = peak.total()
    figures["margin"] = predicted_bytes - max(status.peak_memory_bytes, peak.total())
    mebibytes = {name: round(size / MIB, 1) for name, size in figures.items()}
    parts = {name: size // MIB for name, size in peak.items()}
    return {"seed": seed, **mebibytes, "processes": parts, **case}


def main() -> None:
    """Run the cases, and exit with status 1 if a node exceeded its prediction."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cases", type=int, default=24)
    parser.add_argument("--first-seed", type=int, default=100, help="tuning used seeds below 100")
    parser.add_argument("--set", type=json.loads, default={}, help="settings of all cases, as JSON")
    arguments = parser.parse_args()
    logging.getLogger("werkzeug").setLevel(logging.ERROR)
    margins = []
    for seed in range(arguments.first_seed, arguments.first_seed + arguments.cases):
        with tempfile.TemporaryDirectory() as directory:
            record = run_case(seed, Path(directory), arguments.set)
        print(json.dumps(record), flush=True)
        margins.append(record["margin"])
    print(f"{len(margins)} predictions were {min(margins)} to {max(margins)} MiB above the peak")
    sys.exit(0 if min(margins) >= 0 else 1)


if __name__ == "__main__":
    main()
