"""The releases and clusters of `benchmarks/upgrade.py`. All members listen on loopback."""

import json
import os
import re
import shlex
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any, NamedTuple

from tests.support.commands import COMMAND, read_json, run_command, wait_until

NODE_COUNT = 4
NODE_OPTIONS = ("--cores-per-node", "1", "--memory-per-node", "1GiB")


class Release(NamedTuple):
    """The package in `source`. The running cluster puts its address and token in `environment`."""

    source: Path
    environment: dict[str, str]

    def run_command(self, *arguments: object, token: str | None = None) -> str:
        """Return the standard output of a command that must succeed."""
        environment = self.environment | {"PYTHONPATH": str(self.source)}
        environment |= {"SOAPSTONE_TOKEN": token} if token else {}
        return run_command(*arguments, environment=environment).stdout

    def read_json(self, *arguments: object) -> Any:
        return json.loads(self.run_command(*arguments, "--json"))

    def start_process(self, command: list, log_path: Path, **variables: str) -> subprocess.Popen:
        environment = os.environ | variables | {"PYTHONPATH": str(self.source)}
        with log_path.open("ab") as log:
            return subprocess.Popen(
                list(map(str, command)), env=environment, stdout=log, stderr=log
            )


def stop_processes(processes: list[subprocess.Popen]) -> None:
    for process in processes:
        process.terminate()
    while processes:
        processes.pop().wait()


class LocalCluster:
    """`soapstone local`, on SQLite with one controller and on etcd with three."""

    def __init__(self, directory: Path, controller_count: int) -> None:
        self._directory = directory
        self._controller_count = controller_count
        self._processes: list[subprocess.Popen] = []

    def start_members(self, release: Release) -> None:
        directory = self._directory / "local"
        command = [
            *COMMAND,
            "local",
            "--directory",
            directory,
            "--nodes",
            NODE_COUNT,
            *NODE_OPTIONS,
        ]
        command += ["--controllers", self._controller_count]
        command += ["--data-root", self._directory / "shared"]
        self._processes = [release.start_process(command, self._directory / "local.log")]
        wait_until((directory / "cluster.json").exists)
        description = read_json(directory / "cluster.json")
        for key in ("address", "token"):
            release.environment[f"SOAPSTONE_{key.upper()}"] = description[key]

    def upgrade_members(self, release: Release) -> None:
        self.close()
        self.start_members(release)

    def close(self) -> None:
        stop_processes(self._processes)


class Site:
    """The units of `soapstone init` for one controller host and four nodes, without systemd."""

    def __init__(self, directory: Path, port: int) -> None:
        self._directory = directory
        self._port = port
        self._processes: dict[str, list] = {"controller": [], "node": [], "etcd": []}

    def start_members(self, release: Release) -> None:
        site = self._write_site(release)
        for name in ("node", "controller-127.0.0.1"):
            shutil.copytree(site / name, self._directory / "etc", dirs_exist_ok=True)
        (self._directory / "var/etcd/member").mkdir(parents=True)
        release.environment["SOAPSTONE_ADDRESS"] = f"https://127.0.0.1:{self._port}"
        release.environment["SOAPSTONE_CA_FILE"] = str(site / "ca.crt")
        release.environment["SOAPSTONE_TOKEN"] = (site / "token").read_text().strip()
        self._start_unit(release, "etcd")
        self._start_services(release)

    def upgrade_members(self, release: Release) -> None:
        """Follow docs/operations.md, and then install the files that the changelog names."""
        for role in ("controller", "node"):
            stop_processes(self._processes[role])
        self._start_services(release)
        site = self._write_site(release)
        for name in ("node/soapstone-node.service", "controller-127.0.0.1/soapstone-etcd.service"):
            shutil.copy(site / name, self._directory / "etc")
        stop_processes(self._processes["etcd"])
        self._start_unit(release, "etcd")
        self._wait_for_nodes(release)

    def close(self) -> None:
        for processes in self._processes.values():
            stop_processes(processes)

    def _write_site(self, release: Release) -> Path:
        directory = self._directory
        options = ["--controller", "127.0.0.1", "--port", self._port]
        options += ["--data-root", directory / "shared", "--config-directory", directory / "etc"]
        options += ["--state-directory", directory / "var"]
        options += ["--executable", Path(sys.executable).with_name("soapstone")]
        release.run_command("init", "--output", directory / "site", *options)
        return directory / "site"

    def _start_services(self, release: Release) -> None:
        for index in range(NODE_COUNT):
            options = ["--name", f"node{index}", "--host", f"host{index}", *NODE_OPTIONS]
            options += ["--directory", self._directory / f"var/node{index}"]
            self._start_unit(release, "node", *options, "--port", self._port + 10 + index)
        self._start_unit(release, "controller")
        self._wait_for_nodes(release)

    def _wait_for_nodes(self, release: Release) -> None:
        def has_all_nodes() -> bool:
            try:
                release.run_command("doctor")
                nodes = release.read_json("nodes")
            except AssertionError:
                return False
            return sum(node["is_connected"] for node in nodes) == NODE_COUNT

        wait_until(has_all_nodes)

    def _start_unit(self, release: Release, role: str, *options: object) -> None:
        directory = self._directory / "etc"
        unit = (directory / f"soapstone-{role}.service").read_text().replace("\\\n", "")
        variables = dict(
            item.split("=", 1) for item in shlex.split((directory / f"{role}.env").read_text())
        )
        variables.pop("XDG_CACHE_HOME", None)  # All members share the compiled kernels.
        (line,) = re.findall(r"^ExecStart=(.*)", unit, re.MULTILINE)
        command = shlex.split(line.replace("$OPTIONS", variables.get("OPTIONS", "")))
        log_path = self._directory / f"{role}.log"
        self._processes[role].append(
            release.start_process([*command, *options], log_path, **variables)
        )
