"""Times recoveries of `soapstone local --controllers 3`, and compares digests with the reference.

Run from the repository root: python -m benchmarks.recovery [--repeats 3]

A recovery's overhead is the time from the fault to the next commit, minus one normal step.
`timeline` has the seconds at which each status was first seen; at "running" the workers compute.
The last line of standard output is one JSON object.
"""

import argparse
import contextlib
import json
import os
import signal
import sys
import tempfile
import time
from pathlib import Path

from benchmarks.main_job import MODELS, write_job
from soapstone.client import Client, ClusterUnavailableError
from soapstone.client.http import find_channel_address
from soapstone.jobs.resolve import resolve_job
from tests.support.commands import BackgroundCommand, kill_member, read_json, wait_until
from tests.support.faults.checker import Reference

TARGET_SECONDS = {
    "kill": ("overhead_seconds", 3),
    "freeze": ("overhead_seconds", 10),
    "failover": ("overhead_seconds", 10),
    "return": ("next_commit_seconds", 10),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--config", type=Path, default=MODELS / "llama_135m.json")
    add("--global-batch", type=int, default=8)
    add("--sequence-length", type=int, default=128)
    add("--nodes", type=int, default=8)
    add("--cores-per-node", type=int, default=2)
    add("--memory-per-node", default="6GiB")
    add("--strategy", default="fsdp", help="A fixed strategy keeps every node computing.")
    add("--repeats", type=int, default=1)
    add("--faults", nargs="+", choices=TARGET_SECONDS, default=[*TARGET_SECONDS])
    add("--directory", type=Path, help="Where the temporary directory is created.")
    parser.set_defaults(steps=10_000, precision="fp32")
    return parser.parse_args()


class RecoveryTimer:
    """Runs one job on a local cluster, and starts killed members again with the real commands."""

    def __init__(self, options: argparse.Namespace, directory: Path, stack: contextlib.ExitStack):
        self._options = options
        self._directory = directory
        self._stack = stack
        self._node_arguments = (
            *("--cores-per-node", options.cores_per_node),
            *("--memory-per-node", options.memory_per_node),
        )
        local = self._start_command(
            *("local", "--directory", directory, "--nodes", options.nodes, "--controllers", 3),
            *self._node_arguments,
        )
        local.wait_until((directory / "cluster.json").exists)
        self._cluster = read_json(directory / "cluster.json")
        self._pids = {node["name"]: node["pid"] for node in self._cluster["nodes"]}
        self.client = Client(self._cluster["address"], self._cluster["token"])
        self.job = resolve_job(write_job(options, directory.parent), ["checkpoint.keep_latest=0"])
        self.job_id = self.client.submit_job(self.job, strategy=options.strategy)

    def time_kill(self) -> dict:
        status = self._wait_until_steady()
        started_at = time.monotonic()
        os.killpg(self._pids[status.nodes[-1]], signal.SIGKILL)
        result = self._time_recovery(status, started_at)
        self._start_node(status.nodes[-1])
        return result

    def time_freeze(self) -> dict:
        status = self._wait_until_steady()
        os.killpg(self._pids[status.nodes[-1]], signal.SIGSTOP)
        result = self._time_recovery(status, time.monotonic())
        os.killpg(self._pids[status.nodes[-1]], signal.SIGCONT)
        return result

    def time_failover(self) -> dict:
        """Time the recovery from a frozen controller, which is slower than from a killed one."""
        status = self._wait_until_steady()
        pairs = zip(self._cluster["controllers"], self._cluster["address"].split(","), strict=True)
        (pid,) = (member["pid"] for member, address in pairs if find_channel_address([address]))
        os.killpg(pid, signal.SIGSTOP)
        result = self._time_recovery(status, time.monotonic())
        os.killpg(pid, signal.SIGCONT)
        return result

    def time_return(self) -> dict:
        """Kill a pair of holders, and count from the start of their commands."""
        nodes = sorted(self._wait_until_steady().nodes)
        names = nodes[0], nodes[(len(nodes) + 1) // 2]
        for name in names:
            os.killpg(self._pids[name], signal.SIGSTOP)
        for name in names:
            kill_member({"pid": self._pids[name]})
        wait_until(lambda: self.client.get_status(self.job_id).state == "paused", 60)
        status = self.client.get_status(self.job_id)
        started_at = time.monotonic()
        for name in names:
            self._start_node(name)
        return self._time_recovery(status, started_at)

    def _wait_until_steady(self):
        """Return just after the second commit of a generation in which every node computes."""
        first_steps = {}

        def get_steady_status():
            status = self.client.get_status(self.job_id)
            assert not status.is_final, status
            if status.state == "running" and len(status.nodes) == self._options.nodes:
                first_step = first_steps.setdefault(status.generation, status.step)
                return status.step >= first_step + 2 and status

        return wait_until(get_steady_status)

    def _time_recovery(self, before, started_at: float) -> dict:
        client = Client(self._cluster["address"], self._cluster["token"], timeout_seconds=0.2)
        timeline = {}

        def get_recovered_status():
            with contextlib.suppress(ClusterUnavailableError):
                status = client.get_status(self.job_id)
                if before.state == "paused" or status.generation > before.generation:
                    timeline.setdefault(
                        status.reason or status.state, time.monotonic() - started_at
                    )
                return "running" in timeline and status.latest.generation > before.latest.generation

        wait_until(get_recovered_status)
        commit_seconds = time.monotonic() - started_at
        return {
            "overhead_seconds": round(commit_seconds - before.latest.step_seconds, 2),
            "next_commit_seconds": round(commit_seconds, 2),
            "step_seconds": round(before.latest.step_seconds, 2),
            "computing_node_count": self.client.get_status(self.job_id).latest.node_count,
            "timeline": {text[:60]: round(seconds, 2) for text, seconds in timeline.items()},
        }

    def _start_node(self, name: str) -> None:
        state = self._directory / "state"
        command = self._start_command(
            *("node", "--directory", state / name, "--name", name, "--host", name),
            *("--address", self._cluster["address"], "--secret-file", state / "secret"),
            *self._node_arguments,
        )
        self._pids[name] = command.process.pid

    def _start_command(self, *arguments: object) -> BackgroundCommand:
        log_path = self._directory.parent / f"{time.monotonic_ns()}.log"
        return self._stack.enter_context(BackgroundCommand(log_path, *arguments, process_group=0))


def measure_recoveries(options: argparse.Namespace, directory: Path) -> dict:
    """Return each kind's results. Exit unless every digest equals the reference's."""
    results = {kind: [] for kind in options.faults}
    with contextlib.ExitStack() as stack:
        timer = RecoveryTimer(options, directory / "cluster", stack)
        for kind in options.faults * options.repeats:
            results[kind].append(getattr(timer, f"time_{kind}")())
            print(kind, json.dumps(results[kind][-1]), file=sys.stderr, flush=True)
        rows = timer.client.get_history(timer.job_id)
    reference = Reference(timer.job, len(os.sched_getaffinity(0))).get_steps(len(rows))
    if [row.digest for row in rows] != [step.digest for step in reference.values()]:
        raise SystemExit("the digests differ from the reference's")
    return {
        kind: {key: [result[key] for result in results[kind]], "target_seconds": target_seconds}
        for kind, (key, target_seconds) in TARGET_SECONDS.items()
        if kind in results
    } | {"verified_step_count": len(rows)}


def main() -> None:
    options = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="soapstone-", dir=options.directory) as directory:
        print(json.dumps(measure_recoveries(options, Path(directory))))


if __name__ == "__main__":
    main()
