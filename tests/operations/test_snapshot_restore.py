"""The restore of an etcd snapshot as docs/operations.md describes it, on the units of `init`."""

import json
import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest
from msgspec.structs import replace

from soapstone.client import Client, ClusterUnavailableError
from soapstone.models.attachments import collect_tokenizer
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint
from tests.support.commands import run_command, wait_until
from tests.support.errors import get_exception_text
from tests.support.jobs import build_job_with_tokenizer, build_tiny_job

pytestmark = pytest.mark.process

GUIDE = (Path(__file__).parents[2] / "docs/operations.md").read_text()
RESTORE_SCRIPT = ". $1 && mv $ETCD_DATA_DIR $ETCD_DATA_DIR.old && " + (
    re.search(r"\$\(command -v etcdutl .*? snapshot restore .*?_PEER_URLS", GUIDE, re.DOTALL)[0]
    .replace("snapshot.db", "$2")
    .replace("'$cluster_token'", "restored-1")
)


def create_client(environment, token=None, timeout_seconds=120):
    token = token or environment["SOAPSTONE_TOKEN"]
    ca_file = Path(environment["SOAPSTONE_CA_FILE"])
    return Client(environment["SOAPSTONE_ADDRESS"], token, timeout_seconds, ca_file)


def describe_jobs(client):
    return [
        (job.job_id, job.name, job.user, job.state, job.latest, client.list_checkpoints(job.job_id))
        for job in client.list_jobs()
    ]


def test_a_restored_snapshot_loses_no_job_kept_step_or_revocation(servers, tmp_path):
    for address in servers.addresses:
        servers.install_files(address)
        for role in ("etcd", "controller", "node"):
            servers.start_service(address, role)
    environment = servers.environment
    operator = create_client(environment)
    wait_until(lambda: len(operator.get_cluster().nodes) == 3)
    removed = create_client(environment, operator.add_user("eve"))
    revoked = create_client(environment, operator.add_user("ada"))
    checkpoint = Checkpoint(keep_every=5, keep_latest=2)
    old_id = revoked.submit_job(build_tiny_job(tmp_path, last_step=10**6, checkpoint=checkpoint))
    wait_until(lambda: operator.get_status(old_id).step > 5)
    endpoint = {"ETCDCTL_ENDPOINTS": environment["ETCDCTL_ENDPOINTS"].split(",")[0]}
    command = ["etcdctl", "snapshot", "save", tmp_path / "snapshot.db"]
    subprocess.run(command, env=os.environ | environment | endpoint, check=True)

    operator.remove_user("eve")
    ada_token = operator.replace_token("ada")
    ada = create_client(environment, ada_token)
    later_step = operator.get_status(old_id).step + 15
    wait_until(lambda: operator.get_status(old_id).step > later_step)
    ada.cancel_job(old_id)
    new_job = build_job_with_tokenizer(tmp_path / "new", b"vocabulary")
    new_id = ada.submit_job(replace(new_job, last_step=12, checkpoint=checkpoint))
    shutil.rmtree(tmp_path / "new/tokenizer")
    wait_until(lambda: operator.get_status(new_id).state == "finished")
    servers.wait_for_problems(set())
    expected = describe_jobs(operator)
    histories = {job_id: operator.get_history(job_id) for job_id in (old_id, new_id)}

    for role in ("controller", "node", "etcd"):
        for address in servers.addresses:
            servers.stop_service(address, role)
    for address in servers.addresses:
        arguments = [tmp_path / address / "config/etcd.env", tmp_path / "snapshot.db"]
        subprocess.run(["sh", "-c", RESTORE_SCRIPT, "sh", *arguments], check=True)
        servers.start_service(address, "etcd")
        servers.start_service(address, "controller")
    get_status = create_client(environment, timeout_seconds=1).get_status
    wait_until(
        lambda: "witnesses" in get_exception_text(ClusterUnavailableError, get_status, old_id)
    )
    findings = servers.wait_for_problems({"controllers", "witnesses", "nodes"})
    assert all(address in findings["witnesses"] for address in servers.addresses)
    for address in servers.addresses:
        servers.start_service(address, "node")
    for client in (removed, revoked):
        with pytest.raises(InputError, match="the token is missing or wrong"):
            client.list_jobs()
    # A witness answers before its node joins, and kept steps without a copy are not listed.
    for (*job, steps), (*expected_job, kept) in zip(describe_jobs(operator), expected, strict=True):
        assert job == expected_job and steps[-1] == kept[-1] and all(s in kept for s in steps)
    wait_until(lambda: sum(status.is_connected for status in operator.list_nodes()) == 3)
    assert describe_jobs(operator) == expected
    assert {job_id: operator.get_history(job_id) for job_id in histories} == histories
    tokenizer = collect_tokenizer(new_job, ada.read_attachment_block)
    assert tokenizer == {"tokenizer.model": b"vocabulary"}
    assert f"attachments/jobs/{new_id}" in servers.run_etcdctl(
        "get", "--prefix", "--keys-only", "/"
    )
    servers.wait_for_problems(set())
    export = ("export", new_id, "--step", 5, "--output", tmp_path / "model")
    run_command(*export, environment=environment | {"SOAPSTONE_TOKEN": ada_token})


def test_a_member_that_missed_the_restore_does_not_rejoin(servers, tmp_path):
    *restored, missed = servers.addresses
    for address in servers.addresses:
        servers.install_files(address)
        servers.start_service(address, "etcd")
    servers.run_etcdctl("put", "key", "first")
    endpoints = servers.environment["ETCDCTL_ENDPOINTS"].split(",")

    def read_cluster_id(endpoint):
        servers.environment["ETCDCTL_ENDPOINTS"] = endpoint
        status = json.loads(servers.run_etcdctl("endpoint", "status", "-w", "json"))
        return status[0]["Status"]["header"]["cluster_id"]

    old_id = read_cluster_id(endpoints[0])
    servers.run_etcdctl("snapshot", "save", tmp_path / "snapshot.db")
    for address in servers.addresses:
        servers.stop_service(address, "etcd")
    for address in restored:
        arguments = [tmp_path / address / "config/etcd.env", tmp_path / "snapshot.db"]
        subprocess.run(["sh", "-c", RESTORE_SCRIPT, "sh", *arguments], check=True)
    for address in (*restored, missed):
        servers.start_service(address, "etcd")
    assert read_cluster_id(endpoints[0]) != old_id
    servers.run_etcdctl("put", "key", "second")

    servers.stop_service(missed, "etcd")
    selection = re.search(r"etcdctl member remove \$\((.*)\)", GUIDE)[1]
    environment = os.environ | servers.environment | {"host": missed}
    member_id = subprocess.check_output(["sh", "-c", selection], env=environment, text=True).strip()
    assert member_id
    servers.run_etcdctl("member", "remove", member_id)
    assert f"//{missed}:" not in servers.run_etcdctl("member", "list")
