"""A cluster that runs from the units of `soapstone init`, on loopback addresses."""

import json
import os
import random
import shlex
import shutil
import socket
import ssl
import subprocess

import pytest

from tests.support.commands import (
    COMMAND,
    check_equals_reference,
    run_command,
    run_reference,
    wait_until,
    write_job_file,
)
from tests.support.services import start_unit


class Servers:
    """Three servers with all three roles. Random addresses keep the default ports free."""

    def __init__(self, directory):
        self.directory, self.processes = directory, {}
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
        root, site = self.directory / address, self.directory / "site"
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
            command, environment = [*COMMAND, "doctor", "--json"], os.environ | self.environment
            result = subprocess.run(command, env=environment, capture_output=True, text=True)
            findings = json.loads(result.stdout)
            print(findings)
            assert result.returncode == any(item["level"] == "error" for item in findings)
            problems = {item["check"] for item in findings if item["level"] != "ok"}
            return problems == expected and {item["check"]: item["message"] for item in findings}

        return wait_until(run_doctor, timeout_seconds=300)


@pytest.fixture
def servers(tmp_path):
    servers = Servers(tmp_path)
    yield servers
    for address, role in list(servers.processes):
        servers.stop_service(address, role)


def test_first_job_lost_disks_and_a_wiped_etcd_member(servers, tmp_path):
    assert "no answer" in servers.wait_for_problems({"etcd", "controllers", "nodes"})["etcd"]
    for address in servers.addresses:
        servers.install_files(address)
        for role in ("etcd", "controller", "node"):
            servers.start_service(address, role)
    wait_until(lambda: servers.wait_for_problems(set())["nodes"] == "3 connected, on 3 hosts")
    job_path, output = write_job_file(tmp_path / "job", steps=120), tmp_path / "output"
    submit = ("submit", job_path, "--strategy", "data", "--wait", "--output", output)
    job_id = run_command(*submit, environment=servers.environment).stdout.strip()
    reference = run_reference(job_path)
    check_equals_reference(output, reference)
    assert "8.0 GiB" in servers.wait_for_problems(set())["etcd"]
    wait_until(lambda: "~" in servers.run_etcdctl("get", "--prefix", "--keys-only", "/"))

    address = servers.addresses[1]
    for role in ("node", "controller", "etcd"):
        servers.stop_service(address, role)
    shutil.rmtree(tmp_path / address / "state")
    checks = {"etcd", "controllers", "witnesses", "nodes"}
    wait_until(lambda: "disconnected" in servers.wait_for_problems(checks)["nodes"])
    findings = servers.wait_for_problems(checks)
    assert all(address in findings[check] for check in checks)
    with pytest.raises(subprocess.CalledProcessError):
        servers.start_service(address, "etcd")

    members = [line.split(", ") for line in servers.run_etcdctl("member", "list").splitlines()]
    (member,) = (member for member in members if member[2] == address)
    servers.run_etcdctl("member", "remove", member[0])
    lines = servers.run_etcdctl("member", "add", address, "--peer-urls", member[3]).splitlines()
    servers.append_settings(address, "etcd", "".join(f"{x}\n" for x in lines if "ETCD_" in x))
    (tmp_path / address / "state/etcd/member").mkdir(parents=True)
    for role in ("etcd", "controller", "node"):
        servers.start_service(address, role)
    assert "two copies of it (jobs: 1)" in servers.wait_for_problems(set())["replication"]
    run_command("logs", job_id, "--output", tmp_path / "again", environment=servers.environment)
    check_equals_reference(tmp_path / "again", reference)


def test_a_renewal_with_an_added_name_works_with_the_installed_authority(servers, tmp_path):
    def connect_by_name(name, ca_path):
        context = ssl.create_default_context(cafile=ca_path)
        with socket.create_connection((servers.addresses[0], 7480), 60) as connection:
            context.wrap_socket(connection, server_hostname=name).close()

    servers.run_init("--dns-name=Old.example")
    for address in servers.addresses:
        servers.install_files(address)
    old_ca_path = shutil.copy(tmp_path / "site/ca.crt", tmp_path / "old.crt")
    servers.environment |= dict.fromkeys(("SOAPSTONE_CA_FILE", "ETCDCTL_CACERT"), str(old_ca_path))
    servers.run_init("--dns-name=Old.example", "--dns-name=added.example")
    for address in servers.addresses:
        for path in tmp_path.glob(f"site/controller-{address}/host.*"):
            shutil.copy(path, tmp_path / address / "config")
        for role in ("etcd", "controller"):
            servers.start_service(address, role)
    servers.run_etcdctl("member", "list")
    servers.wait_for_problems({"nodes"})
    connect_by_name("old.EXAMPLE", old_ca_path)
    connect_by_name("added.example", tmp_path / "site/ca.crt")
    with pytest.raises(ssl.SSLCertVerificationError, match="mismatch"):
        connect_by_name("other.example", tmp_path / "site/ca.crt")
