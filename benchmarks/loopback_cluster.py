"""A cluster of separately started processes on this machine, for benchmarks that end them.

Only commands and the HTTP API are used, so the cluster may run another release.
"""

import argparse
import json
import os
import secrets
import shutil
import signal
import socket
import subprocess
import sys
import urllib.request
from contextlib import suppress
from pathlib import Path
from typing import Any

import psutil

from benchmarks.time_profile.trace import TRACE_SUFFIX
from tests.support.commands import wait_until

_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def add_cluster_arguments(parser: argparse.ArgumentParser) -> None:
    """Add the options that `LoopbackCluster` reads."""
    add = parser.add_argument
    add("--nodes", type=int, default=24, help="one-core nodes, each on a host of its own")
    add("--memory-per-node", default="1200MB")
    add("--python", default=sys.executable, help="an interpreter with the release to measure")
    add("--pin", action="store_true", help="give each node a CPU, so that a loss frees none")
    add("--trace", action="store_true", help="print where the time goes; for this release only")


class LoopbackCluster:
    """A context manager for a controller and nodes. Jobs' files belong under `data_root`.

    `commands` has the arguments of each member by name, and `processes` those that are running.
    """

    def __init__(self, options: argparse.Namespace, directory: Path) -> None:
        self.directory = directory
        self.data_root = directory / "data"
        self.node_names = [f"n{index:02}" for index in range(options.nodes)]
        self.processes: dict[str, subprocess.Popen] = {}
        self._is_pinned = options.pin
        self._program = [options.python, "-m", "soapstone"]
        self._is_traced = options.trace
        cpu_ids = sorted(os.sched_getaffinity(0))
        if options.pin and len(cpu_ids) < options.nodes:
            raise ValueError(f"--pin needs {options.nodes} CPUs, but there are {len(cpu_ids)}")
        with socket.create_server(("127.0.0.1", 0)) as listener:
            port = listener.getsockname()[1]
        self._environment = os.environ | {
            "SOAPSTONE_ADDRESS": f"http://127.0.0.1:{port}",
            "SOAPSTONE_TOKEN": secrets.token_hex(16),
            "SOAPSTONE_SECRET": secrets.token_hex(16),
        }
        self.commands: dict[str, list[Any]] = {
            "controller": [
                *self._build_program("controller"),
                *("controller", "--directory", directory / "controller"),
                *("--port", port, "--expected-nodes", options.nodes, "--data-root", self.data_root),
            ]
        }
        for index, name in enumerate(self.node_names):
            self.commands[name] = [
                *(("taskset", "-c", cpu_ids[index]) if options.pin else ()),
                *self._build_program(name),
                *("node", "--directory", directory / name, "--name", name),
                *("--host", f"host-{name}", "--cores-per-node", 1),
                *("--memory-per-node", options.memory_per_node),
            ]

    def __enter__(self) -> "LoopbackCluster":
        """Start the members. Nodes that share CPUs start in turn, to measure their own speed."""
        self.data_root.mkdir(parents=True, exist_ok=True)
        try:
            self.start_member("controller")
            for name in self.node_names:
                self.start_member(name)
                if not self._is_pinned or name == self.node_names[0]:  # That one may compile.
                    wait_until(lambda name=name: name in self.list_connected_nodes())
            wait_until(lambda: len(self.list_connected_nodes()) == len(self.node_names))
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for name in list(self.processes):
            self.kill_member(name)

    @property
    def credentials(self) -> tuple[str, str]:
        """The controller's address, and the operator's token."""
        return self._environment["SOAPSTONE_ADDRESS"], self._environment["SOAPSTONE_TOKEN"]

    def start_member(self, name: str) -> None:
        """Run the command of `name`, and append its output to `name`.log."""
        with (self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                list(map(str, self.commands[name])),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=self._environment,
                start_new_session=True,
            )

    def signal_member(self, name: str, signal_number: int) -> None:
        """Send a signal to the process of `name` and to all its descendants."""
        leader = psutil.Process(self.processes[name].pid)
        for process in (leader, *leader.children(recursive=True)):
            with suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)

    def kill_member(self, name: str, deletes_directory: bool = False) -> None:
        """End all processes of `name` with SIGKILL."""
        self.signal_member(name, signal.SIGKILL)
        self.processes.pop(name).wait()
        if deletes_directory:
            shutil.rmtree(self.directory / name, ignore_errors=True)

    def run_command(self, *arguments: object, token: str | None = None) -> str:
        """Return the standard output of a `soapstone` command, by default the operator's."""
        environment = self._environment | ({"SOAPSTONE_TOKEN": token} if token else {})
        command = [*self._program, *map(str, arguments)]
        return subprocess.check_output(command, env=environment, text=True).strip()

    def get_json(self, path: str) -> Any:
        """Return the API's response for `path`, or raise OSError."""
        request = urllib.request.Request(
            f"{self._environment['SOAPSTONE_ADDRESS']}/api/v1{path}",
            headers={"Authorization": f"Bearer {self._environment['SOAPSTONE_TOKEN']}"},
        )
        with _OPENER.open(request, timeout=10) as response:
            return json.load(response)

    def list_connected_nodes(self) -> list[str]:
        """Return the names of the connected nodes, or none if the controller does not answer."""
        with suppress(OSError):
            return [row["node"]["name"] for row in self.get_json("/nodes") if row["is_connected"]]
        return []

    def get_history(self, job_id: str) -> list[dict]:
        """Return the rows of all committed steps of a job."""
        rows: list[dict] = []
        while page := self.get_json(f"/jobs/{job_id}/history?after_step={len(rows)}"):
            rows += page
        return rows

    def _build_program(self, name: str) -> list[Any]:
        if not self._is_traced:
            return self._program
        trace_path = self.directory / f"{name}{TRACE_SUFFIX}"
        return [self._program[0], "-m", "benchmarks.churn_profile.traced_member", trace_path]
