"""Accounts, permissions, data roots and operators' commands on `soapstone local`."""

import contextlib
import json
import time

import msgspec
import pytest
from msgspec.structs import replace

from soapstone.client import Client
from soapstone.client.arguments import parse_address
from soapstone.client.http import send_request
from soapstone.jobs.resolve import resolve_job
from soapstone.models.build import build_graph
from soapstone.protocol import api
from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.credentials import derive_credential
from soapstone.protocol.record import Origin
from soapstone.protocol.registry import Limits, Reservation
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint, Resources
from soapstone.storage import messages
from soapstone.storage.client import StateReader
from soapstone.storage.errors import ChunksUnavailableError
from soapstone.transport.connection import open_connection
from soapstone.transport.handshake import AuthenticationError
from tests.support.commands import (
    read_tree,
    wait_until,
    write_job_file,
)
from tests.support.local_clusters import start_cluster, wait_for_end


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("shared")) as cluster:
        cluster.token = cluster.run("user", "add", "alice").strip()
        cluster.alice = Client(cluster.address, cluster.token, 120)
        cluster.bob = Client(cluster.address, cluster.operator.add_user("bob"), 120)
        cluster.job_id = cluster.alice.submit_job(cluster.job, idempotency_key="key")
        assert wait_for_end(cluster.alice, cluster.job_id).state == "finished"
        yield cluster


def test_missing_wrong_and_revoked_tokens_are_refused(cluster):
    revoked = cluster.operator.add_user("carol")
    removed = cluster.operator.replace_token("carol")
    assert Client(cluster.address, removed).list_usage()
    cluster.operator.remove_user("carol")
    for token in (None, "", "wrong", revoked, removed):
        for path in ("/jobs", "/usage"):
            url = parse_address(cluster.address)
            assert send_request(url, "GET", path, None, 60, token=token)[0] == 401
    contents = read_tree(cluster.directory / "cluster/state/controller0").values()
    assert any(b"alice" in content for content in contents)
    assert not any(cluster.token.encode() in content for content in contents)


def test_a_user_changes_only_its_own_jobs(cluster):
    bob = cluster.bob
    job_id = cluster.job_id
    child = replace(cluster.job, start_step=4, start_position=32, last_step=8)
    for call in (
        bob.pause_job,
        bob.resume_job,
        bob.cancel_job,
        bob.delete_job,
        lambda job_id: bob.pin_step(job_id, "pin"),
        lambda job_id: bob.unpin_step(job_id, "pin"),
        lambda job_id: bob.update_job(job_id, api.Specification(cluster.job)),
        lambda job_id: bob.submit_job(child, origin=Origin(job_id, 4)),
    ):
        with pytest.raises(InputError, match="belongs to user alice, not to bob"):
            call(job_id)
    own_id = bob.submit_job(cluster.job, idempotency_key="key")
    assert own_id != job_id
    assert cluster.operator.cancel_job(own_id).user == "bob"


def test_a_shared_job_can_be_exported_and_resumed_but_not_changed(cluster, tmp_path):
    token = cluster.operator.add_user("reader")
    reader = Client(cluster.address, token, 120)
    job_path = cluster.directory / "data/job.toml"
    settings = ("--set", "seed=5", "--set", 'data.validation_paths=["tokens.bin"]')
    job_id = cluster.run("submit", job_path, *settings, token=cluster.token).strip()
    status = wait_for_end(reader, job_id)
    listing = cluster.run("status", job_id)
    assert "seed=5" in listing and f"{status.latest.metrics.validation_loss:.4f}" in listing
    export = ("export", job_id, "--output", tmp_path / "model")
    cluster.run(*export, token=token, status=2)
    cluster.run("share", job_id, "--user", "nobody", token=cluster.token, status=2)
    output = cluster.run("share", job_id, "--user", "reader", "bob", token=cluster.token)
    assert "shared with bob, reader" in output
    cluster.run(*export, token=token)
    resume = ("submit", job_path, "--resume-from", job_id, "--set", "steps=6")
    assert wait_for_end(reader, cluster.run(*resume, token=token).strip()).step == 6

    cluster.alice.pin_step(job_id, "best", lifetime_seconds=None)
    reader.unpin_step(job_id, "best")
    reader.pin_step(job_id, "mine", lifetime_seconds=None)
    assert {"best", "mine@reader"} <= set(reader.list_checkpoints(job_id)[-1].pins)
    for call in (reader.delete_job, lambda job_id: reader.share_job(job_id, ["reader"])):
        with pytest.raises(InputError, match="belongs to user alice"):
            call(job_id)
    cluster.run("share", job_id, "--user", "reader", "--revoke", token=cluster.token)
    with pytest.raises(InputError, match="belongs to user alice"):
        reader.pin_step(job_id, "mine")


def test_operators_routes_refuse_users(cluster):
    alice = cluster.alice
    for call in (
        lambda: alice.add_user("other"),
        lambda: alice.set_limits("alice", Limits(is_operator=True)),
        lambda: alice.replace_token("bob"),
        lambda: alice.remove_user("bob"),
        lambda: alice.set_reservation("mine", Reservation(users=("alice",), node_count=1)),
        lambda: alice.remove_reservation("mine"),
        lambda: alice.set_draining(["node0"], True),
        lambda: alice.rebuild_job(cluster.job_id),
    ):
        with pytest.raises(InputError, match="user alice is not an operator"):
            call()


def test_paths_outside_the_data_roots_are_refused(cluster):
    directory = cluster.directory
    job = cluster.job
    outside = resolve_job(write_job_file(directory / "outside"), ())
    (directory / "data/link").symlink_to(directory / "outside")
    for name in ("outside", "data/link", "data/../outside"):
        item = outside.data.files[0]
        item = replace(item, file=replace(item.file, url=f"{directory}/{name}/tokens.bin"))
        moved = replace(job, data=replace(job.data, files=(item,)))
        with pytest.raises(InputError, match=r"data\.paths: .* outside the cluster's data_roots"):
            cluster.alice.submit_job(moved)
        backed_up = replace(job, checkpoint=Checkpoint(backup_url=f"{directory}/{name}"))
        with pytest.raises(InputError, match=r"checkpoint\.backup_url: .* outside"):
            cluster.alice.update_job(cluster.job_id, api.Specification(backed_up))


def test_nodes_refuse_links_that_appear_after_submission(cluster):
    directory = cluster.directory
    alice = cluster.alice
    job = resolve_job(write_job_file(directory / "data/later"), ())
    checkpoint = Checkpoint(backup_url=f"{directory}/data/backups")
    (directory / "private").mkdir()
    names = ["node0", "node1", "node2"]
    cluster.operator.set_draining(names, True)
    reader = alice.submit_job(job)
    writer = alice.submit_job(replace(cluster.job, checkpoint=checkpoint))
    (directory / "data/later").rename(directory / "moved")
    (directory / "data/later").symlink_to(directory / "moved")
    (directory / "data/backups").symlink_to(directory / "private")
    cluster.operator.set_draining(names, False)
    status = wait_for_end(alice, reader)
    assert (status.state, status.step) == ("failed", 0)
    assert "outside the cluster's data_roots" in status.reason
    assert "data_roots" in wait_until(lambda: alice.get_status(writer).backup_error)
    assert not list((directory / "private").iterdir())


@pytest.mark.parametrize("change", ["token", "removal", "role"])
def test_an_export_credential_ends_with_its_token_or_role(cluster, change):
    operator = cluster.operator
    name = f"admin-{change}"
    client = Client(cluster.address, operator.add_user(name, Limits(is_operator=True)), 120)
    pinned, other = (c.pin_step(cluster.job_id, name) for c in (client, cluster.alice))

    def read_chunk(credential):
        with StateReader(pinned.location, credential) as reader:
            reader.read_part(build_graph(cluster.job).chunks[0], "weights")

    read_chunk(pinned.credential)
    if change == "role":
        operator.set_limits(name, Limits())
    else:
        (operator.replace_token if change == "token" else operator.remove_user)(name)
    with pytest.raises(ChunksUnavailableError, match="revoked"):
        read_chunk(pinned.credential)
    read_chunk(other.credential)
    operator.unpin_step(cluster.job_id, name)
    operator.remove_user(name)


def test_an_export_credential_only_reads_one_job_until_it_expires(cluster):
    pinned = cluster.alice.pin_step(cluster.job_id, "pin")
    secret = (cluster.directory / "cluster/state/secret").read_text()
    assert secret.encode() not in msgspec.json.encode(pinned)
    valid = pinned.credential
    key = pinned.location.key
    shard = pinned.location.shards[0]
    address = pinned.location.stores[shard.holders[0]]

    def send_to_store(credential, request):
        arguments = (credential.key, messages.STORE_LABEL, 60, credential.expires_at)
        with contextlib.closing(open_connection(address, *arguments)) as connection:
            connection.send(request)
            return connection.receive(messages.Failure).reason

    def build_read(job_id, credential):
        return messages.ReadChunks(job_id, key, (shard.chunks[0][0],), ticket=credential.ticket)

    assert "not for job job-other" in send_to_store(valid, build_read("job-other", valid))
    write = messages.WriteSegment(cluster.job_id, StateKey(9, key.generation), ())
    assert "only reading" in send_to_store(valid, write)
    expired = derive_credential(secret, cluster.job_id, int(time.time()) - 10, valid.ticket[:16])
    assert "expired" in send_to_store(expired, build_read(cluster.job_id, expired))
    for expires_at in (0, valid.expires_at + 1):
        with pytest.raises(AuthenticationError):
            send_to_store(replace(valid, expires_at=expires_at), write)
    output = cluster.directory / "model"
    cluster.run("export", cluster.job_id, "--output", output, token=cluster.token)
    assert (output / "model.safetensors").exists()


def test_jobs_that_can_never_run_and_large_requests_are_refused(cluster):
    job = cluster.job
    huge = replace(job.model, config=job.model.config | {"vocab_size": 2**22, "hidden_size": 6144})
    limited = cluster.operator.add_user("dave", Limits(node_quota=1, storage_quota_bytes=1000))
    for changes, message in [
        ({"resources": Resources(min_nodes=4)}, "the cluster has 3 nodes"),
        ({"resources": Resources(min_nodes=2)}, "node quota of user dave is 1"),
        ({"model": huge}, "does not fit"),
        ({}, "of the quota of 1000 B"),
    ]:
        with pytest.raises(InputError, match=message):
            Client(cluster.address, limited, 120).submit_job(replace(job, **changes))
    url = parse_address(cluster.address)
    body = b" " * (api.MAX_SMALL_REQUEST_BYTES + 1)
    path = f"/jobs/{cluster.job_id}/pins/pin"
    assert send_request(url, "PUT", path, None, 60, body, cluster.token)[0] == 413


def test_the_queue_and_the_registry_survive_a_restart(tmp_path):
    with start_cluster(tmp_path) as cluster:
        token = cluster.run("user", "add", "alice", "--node-quota", 1).strip()
        cluster.run("reservation", "add", "paper", "--user", "alice", "--nodes", 1)
        alice = Client(cluster.address, token, 120)
        first, second = (alice.submit_job(replace(cluster.job, last_step=10**5)) for _ in "12")
        wait_until(lambda: alice.list_usage()[0].node_seconds.total > 3)
        wait_until(lambda: alice.get_status(first).step > 0)
        (name,) = alice.get_status(first).nodes
        assert cluster.run("drain", name, "--wait") == f"{name}: drained\n"
        assert name not in alice.get_status(first).nodes
        entry = wait_until(lambda: [e for e in alice.list_queue() if e.estimated_start_at])[0]
        assert (entry.job_id, entry.estimated_start_at > time.time()) == (second, True)
        assert "exceed the node quota of user alice" in cluster.run("queue", token=token)
    with start_cluster(tmp_path) as cluster:
        (usage,) = json.loads(cluster.run("usage", "--json", token=token))
        assert (usage["limits"]["node_quota"], usage["node_seconds"]["total"] > 3) == (1, True)
        assert "paper" in cluster.run("reservation", "list")
        assert list(cluster.operator.list_drains()) == [name]
        cluster.run("undrain", name)
        assert cluster.operator.list_drains() == {}
