"""Three servers on loopback that run the services of a site file."""

import json
import os
import random
import shlex
import shutil
import subprocess

from tests.support.commands import COMMAND, run_command, wait_until
from tests.support.services import start_unit


class Servers:
    """Three servers with all three roles. Random addresses keep the default ports free."""

    def __init__(self, directory):
        self.directory = directory
        self.processes = {}
        network = f"127.{random.SystemRandom().randrange(1, 255)}.{os.getpid() % 256}"
        self.addresses = [f"{network}.{index}" for index in (1, 2, 3)]
        executable = directory / "soapstone"
        executable.write_text(f'#!/bin/sh\nexec {shlex.join(COMMAND)} "$@"\n')
        executable.chmod(0o755)
        self.run_init()
        script = f". {directory}/site/operator.sh && env | grep -E '^(SOAPSTONE|ETCDCTL)_'"
        lines = subprocess.check_output(script, shell=True, text=True).splitlines()
        self.environment = dict(line.split("=", 1) for line in lines)

    def run_init(self, *options):
        directory = self.directory
        run_command(
            *("init", "--output", directory / "site", "--data-root", directory, *options),
            *(f"--controller={address}" for address in self.addresses),
            *("--executable", directory / "soapstone", "--etcd-executable", shutil.which("etcd")),
            *("--config-directory", "/SERVER/config", "--state-directory", "/SERVER/state"),
        )

    def install_files(self, address):
        root = self.directory / address
        site = self.directory / "site"
        for name in ("config", "state/etcd/member"):
            (root / name).mkdir(parents=True)
        for path in [*site.glob(f"controller-{address}/*"), *site.glob("node/*")]:
            (root / "config" / path.name).write_text(path.read_text().replace("/SERVER", str(root)))
        options = f"--name {address} --host {address} --bind {address} --cores-per-node 1"
        self.append_settings(address, "node", f'OPTIONS="{options} --memory-per-node 2GiB"\n')

    def append_settings(self, address, role, text):
        with (self.directory / address / f"config/{role}.env").open("a") as file:
            file.write(text)

    def start_service(self, address, role):
        root = self.directory / address
        unit_path = root / f"config/soapstone-{role}.service"
        self.processes[address, role] = start_unit(unit_path, root / f"{role}.log")

    def stop_service(self, address, role):
        process = self.processes.pop((address, role))
        process.kill()
        process.wait()

    def run_etcdctl(self, *arguments):
        """Repeat the command while etcd refuses a change so soon after the previous one."""
        environment = os.environ | self.environment

        def run_once():
            command = ["etcdctl", *arguments]
            result = subprocess.run(command, env=environment, capture_output=True, text=True)
            return result.returncode == 0 and result.stdout

        return wait_until(run_once, timeout_seconds=120)

    def wait_for_problems(self, expected):
        """Return the findings of `doctor` once exactly the `expected` checks are not "ok"."""

        def run_doctor():
            command = [*COMMAND, "doctor", "--json"]
            environment = os.environ | self.environment
            result = subprocess.run(command, env=environment, capture_output=True, text=True)
            findings = json.loads(result.stdout)
            print(findings)
            assert result.returncode == any(item["level"] == "error" for item in findings)
            problems = {item["check"] for item in findings if item["level"] != "ok"}
            return problems == expected and {item["check"]: item["message"] for item in findings}

        return wait_until(run_doctor, timeout_seconds=300)
