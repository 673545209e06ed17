"""A cluster that runs from the units of `soapstone init`, on loopback addresses."""

import shutil
import socket
import ssl
import subprocess

import pytest

from tests.support.commands import (
    check_equals_reference,
    run_command,
    run_reference,
    wait_until,
    write_job_file,
)


def test_first_job_lost_disks_and_a_wiped_etcd_member(servers, tmp_path):
    assert "no answer" in servers.wait_for_problems({"etcd", "controllers", "nodes"})["etcd"]
    for address in servers.addresses:
        servers.install_files(address)
        for role in ("etcd", "controller", "node"):
            servers.start_service(address, role)
    wait_until(lambda: servers.wait_for_problems(set())["nodes"] == "3 connected, on 3 hosts")
    job_path = write_job_file(tmp_path / "job", steps=120)
    output = tmp_path / "output"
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
