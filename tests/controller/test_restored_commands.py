"""What the HTTP API has acknowledged survives a restore, and nothing else is acknowledged."""

import re
import sqlite3
import zlib
from contextlib import closing

import msgspec
import pytest
from msgspec.structs import replace

from soapstone.client import Client, ClusterUnavailableError, http
from soapstone.controller.archive import archiver
from soapstone.controller.metadata.checksums import append_checksum, verify_checksum
from soapstone.controller.metadata.values import decode_stored, encode_stored
from soapstone.protocol import api
from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.identity import hash_token
from soapstone.protocol.record import Pin, StoredCheckpoint
from soapstone.protocol.registry import Account, Limits, Registry
from soapstone.protocol.usage import Usage
from soapstone.protocol.witness import Append, KeyChanges, Progress, ReadPage
from soapstone.spec.attachments import hash_block
from soapstone.spec.errors import InputError
from tests.support.commands import wait_until
from tests.support.jobs import build_job_with_tokenizer
from tests.support.stores import build_retain
from tests.support.threaded_controller import ThreadedController
from tests.support.witnessed_cluster import WAITING_JOB, WitnessedCluster, WitnessNode


@pytest.fixture
def cluster(tmp_path):
    with WitnessedCluster(tmp_path) as cluster:
        yield cluster


def add_pins(cluster, job_id, *names):
    def update_record(active):
        writer = active.coordinator.jobs[job_id].writer
        checkpoint = build_retain(1, StateKey(1, 1)).confirmed
        stored = StoredCheckpoint(checkpoint, writer.add_blob(zlib.compress(b"\x90")))
        writer.update(pins=tuple(Pin(name, stored) for name in names))

    cluster.controller.call_in_loop(update_record)
    cluster.client.get_specification(job_id)  # It returns once the record is confirmed.


def list_pin_names(cluster, job_id):
    return [name for item in cluster.client.list_checkpoints(job_id) for name in item.pins]


def rename_job(client, job_id, name="new"):
    client.modify_job(job_id, lambda old: replace(old, job=replace(old.job, name=name)))


def corrupt_values(cluster, prefix):
    with closing(sqlite3.connect(cluster.database_path)) as database, database:
        query = "UPDATE entries SET value = ? WHERE key LIKE ?"
        assert database.execute(query, (b"corrupt value", f"{prefix}%")).rowcount


def is_accepted(cluster, token):
    cluster.client.list_users()  # It returns once the controller serves.
    return cluster.controller.send_request("GET", "/jobs", token=token)[0] == 200


@pytest.mark.parametrize("connected_count", [0, 1, 2])
def test_an_acknowledged_cancel_survives_a_restore_and_a_lost_disk(tmp_path, connected_count):
    with WitnessedCluster(tmp_path, node_count=2) as cluster:
        job_id = cluster.client.submit_job(WAITING_JOB)
        cluster.save_snapshot()
        names = list(cluster.nodes)
        cluster.restart_controller(names[:connected_count])
        if connected_count < 2:
            cluster.wait_for_problem()
            assert cluster.controller.send_request("POST", f"/jobs/{job_id}/cancel")[0] == 503
            cluster.connect_nodes(names[connected_count:])
        cluster.client.cancel_job(job_id)
        cluster.stop_controller()
        cluster.wipe_node("node0")
        cluster.restore_snapshot()
        assert cluster.client.get_status(job_id).state == "cancelled"


@pytest.mark.parametrize("absent_name", ["node0", "node1", "node2"])
def test_commands_on_jobs_survive_a_restore_without_one_witness(cluster, absent_name):
    client = cluster.client
    paused, resumed, renamed, unpinned, deleted = (client.submit_job(WAITING_JOB) for _ in range(5))
    client.pause_job(resumed)
    add_pins(cluster, unpinned, "best", "other")
    cluster.save_snapshot()
    client.pause_job(paused)
    client.resume_job(resumed)
    rename_job(client, renamed)
    client.unpin_step(unpinned, "best")
    client.cancel_job(deleted)
    client.delete_job(deleted)
    added = client.submit_job(WAITING_JOB)
    cluster.restore_snapshot(cluster.nodes.keys() - {absent_name})
    statuses = {item.job_id: item for item in cluster.client.list_jobs()}
    assert statuses.keys() == {paused, resumed, renamed, unpinned, added}
    assert (statuses[paused].is_held, statuses[resumed].is_held) == (True, False)
    assert statuses[renamed].name == "new"
    assert list_pin_names(cluster, unpinned) == ["other"]


def test_a_late_witness_undoes_no_command_since_the_restore(cluster):
    job_id = cluster.client.submit_job(WAITING_JOB)
    cluster.client.add_user("ada")
    cluster.save_snapshot()
    cluster.client.pause_job(job_id)
    rename_job(cluster.client, job_id, "earlier")
    token = cluster.client.replace_token("ada")
    cluster.restore_snapshot(["node1", "node2"])
    cluster.client.resume_job(job_id)
    rename_job(cluster.client, job_id, "later")
    cluster.client.remove_user("ada")
    cluster.connect_nodes(["node0"])
    cluster.wait_for_witnesses(cluster.nodes)
    for _ in range(2):
        status = cluster.client.get_status(job_id)
        assert (status.is_held, status.name, is_accepted(cluster, token)) == (False, "later", False)
        cluster.restore_snapshot(["node0", "node1"])


def test_accounts_and_usage_survive_a_restore(cluster):
    def charge_usage(active):
        active.coordinator.queue.scheduler.usages = {"ada": Usage(9, 5), "bob": Usage(4, 4)}

    client = cluster.client
    old_tokens = [client.add_user(name) for name in ("ada", "bob", "eve")]
    cluster.controller.call_in_loop(charge_usage)
    client.remove_user("eve")
    cluster.save_snapshot()
    client.remove_user("bob")
    tokens = [client.replace_token("ada"), client.add_user("bob", Limits(node_quota=1))]
    owner = cluster.controller.controller.active.coordinator.queue.registry.get_owner("bob")
    cluster.restore_snapshot()
    assert [is_accepted(cluster, token) for token in old_tokens + tokens] == [False] * 3 + [
        True
    ] * 2
    registry = cluster.controller.controller.active.coordinator.queue.registry
    assert (registry.get_owner("bob"), registry.get_limits("bob").node_quota) == (owner, 1)
    assert {user: usage.total for user, usage in registry.usages.items()} == {"ada": 9}
    assert registry.request_count == 7


def test_a_replica_with_an_invalid_signature_adds_no_account(cluster):
    cluster.save_snapshot()
    cluster.client.add_user("ada")
    cluster.wait_for_witnesses(cluster.nodes)
    cluster.stop_controller()
    for node in cluster.nodes.values():
        status = node.replica.status
        stored = node.replica.handle_request(ReadPage("regis")).entries["registry"]
        registry = decode_stored(verify_checksum(b"registry", stored) or stored, Registry)
        value = encode_stored(replace(registry, accounts={"rob": Account(hash_token("rob"))}))
        if verify_checksum(b"registry", stored):
            value = append_checksum(b"registry", value)
        append = Append(
            epoch=status.promised_epoch,
            previous=Progress(status.state.position),
            state=status.state,
            change=KeyChanges(puts={"registry": value}),
        )
        node.replica.write_status(status, append)
    cluster.restore_snapshot()
    assert not is_accepted(cluster, "rob")
    assert cluster.client.list_users() == {}


def test_the_key_of_a_deleted_job_stays_used_after_a_loss_of_the_metadata(cluster):
    job_id = cluster.client.submit_job(WAITING_JOB, idempotency_key="key")
    cluster.client.cancel_job(job_id)
    cluster.client.delete_job(job_id)
    cluster.stop_controller()
    cluster.database_path.unlink()
    cluster.start_controller()
    with pytest.raises(InputError, match="was deleted"):
        cluster.client.submit_job(WAITING_JOB, idempotency_key="key")


@pytest.mark.parametrize("prefix", ["jobs/", "blobs/", "registry"])
def test_a_corrupt_value_returns_from_a_witness(cluster, prefix):
    job_id = cluster.client.submit_job(WAITING_JOB)
    token = cluster.client.add_user("ada")
    cluster.stop_controller()
    corrupt_values(cluster, prefix)
    cluster.start_controller()
    assert cluster.client.get_job(job_id) == WAITING_JOB
    assert is_accepted(cluster, token)


@pytest.fixture
def archives_at_once(monkeypatch):
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", 0)
    monkeypatch.setattr(archiver, "MIN_IDLE_SECONDS", 0.5)


def test_a_deleted_job_whose_archived_record_is_corrupt_stays_deleted(cluster, archives_at_once):
    job_id = cluster.client.submit_job(WAITING_JOB, idempotency_key="key")
    cluster.client.cancel_job(job_id)
    cluster.client.delete_job(job_id)
    wait_until(lambda: cluster.controller.store.read_prefixes(["archive/jobs/"]))
    cluster.stop_controller()
    corrupt_values(cluster, "archive/jobs/")
    cluster.start_controller()
    with pytest.raises(InputError, match="was deleted"):
        cluster.client.submit_job(WAITING_JOB, idempotency_key="key")


@pytest.mark.parametrize("prefix", ["archive/jobs/", "archive/index/", "blobs/"])
def test_a_corrupt_archived_job_returns_from_a_witness(cluster, archives_at_once, prefix):
    job_id = cluster.client.submit_job(WAITING_JOB)
    cluster.client.cancel_job(job_id)
    wait_until(lambda: cluster.controller.store.read_prefixes(["archive/jobs/"]))
    cluster.stop_controller()
    corrupt_values(cluster, prefix)
    cluster.start_controller()
    assert cluster.client.get_job(job_id) == WAITING_JOB
    assert [item.state for item in cluster.client.list_jobs()] == ["cancelled"]


@pytest.mark.parametrize("is_update", [False, True])
def test_blocks_that_an_accepted_loss_has_dropped_are_uploaded_again(tmp_path, is_update):
    """One controller acknowledges the upload, and another one gets all later requests."""
    previous = build_job_with_tokenizer(tmp_path, b"previous")
    for name in ("original", "restored"):
        (tmp_path / name).mkdir()
    with (
        ThreadedController(tmp_path / "original") as original,
        ThreadedController(tmp_path / "restored") as restored,
    ):
        client = restored.client
        call = restored.client._call_api
        job_id = client.submit_job(previous)
        job = build_job_with_tokenizer(tmp_path, b"block")

        def lose_first_upload(method, path, *arguments, **options):
            if method == "PUT" and path.startswith("/attachments/"):
                client._call_api = call
                return original.client._call_api(method, path, *arguments, **options)
            return call(method, path, *arguments, **options)

        client._call_api = lose_first_upload
        if is_update:
            client.modify_job(
                job_id, lambda old: replace(old, job=replace(old.job, model=job.model))
            )
        else:
            client.submit_job(job)
        for controller in (original, restored):
            assert hash_block(b"block") in controller.controller.active.attachments.list_blocks()


def test_a_command_says_which_nodes_it_waits_for_and_changes_nothing(cluster, tmp_path):
    client = cluster.client
    job_id = client.submit_job(WAITING_JOB)
    add_pins(cluster, job_id, "best")
    token = client.add_user("bob")
    cluster.disconnect_nodes(["node0", "node1"])
    cluster.wait_for_problem("node1")
    job = build_job_with_tokenizer(tmp_path, b"block")
    for method, path, body in (
        ("POST", f"/jobs/{job_id}/pause", None),
        ("POST", f"/jobs/{job_id}/resume", None),
        ("POST", f"/jobs/{job_id}/cancel", None),
        ("DELETE", f"/jobs/{job_id}/pins/best", None),
        ("DELETE", f"/jobs/{job_id}", None),
        ("PUT", f"/jobs/{job_id}/specification", api.Specification(job)),
        ("PUT", f"/attachments/{hash_block(b'block')}", zlib.compress(b"block")),
        ("POST", "/jobs", api.Submission(api.Specification(job), "key")),
        ("PUT", "/users/ada", {"token_hash": "0" * 64}),
        ("PUT", "/users/bob/token", {"token_hash": "1" * 64}),
    ):
        encoded = body and msgspec.json.encode(body)
        status, response = cluster.controller.send_request(method, path, encoded)
        assert (path, status, b"node1" in response) == (path, 503, True)
    cluster.connect_nodes(["node0"])
    assert [item.state for item in client.list_jobs()] in (["queued"], ["paused"])
    assert (list_pin_names(cluster, job_id), list(client.list_users())) == (["best"], ["bob"])
    assert is_accepted(cluster, token)
    assert client.read_attachment_block(hash_block(b"block")) is None


def test_a_node_that_joins_a_blocked_cluster_is_listed(cluster):
    queue = cluster.controller.controller.active.coordinator.queue
    cluster.disconnect_nodes(["node0", "node1"])
    cluster.wait_for_problem("node1")
    cluster.wipe_node("new")
    cluster.connect_nodes(["new"])
    wait_until(lambda: "new" in queue.registry.clean_times)
    status, body = cluster.controller.send_request("GET", "/nodes")
    assert (status, b'"new"' in body) == (200, True)


def test_a_drain_of_the_absent_witnesses_ends_the_wait(cluster):
    job_id = cluster.client.submit_job(WAITING_JOB)
    cluster.disconnect_nodes(["node0", "node1"])
    cluster.wait_for_problem("node1")
    cluster.client.set_draining(["node0", "node1"], True)
    cluster.client.cancel_job(job_id)
    cluster.client.delete_job(job_id)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_drain_of_an_absent_server_by_its_name_ends_the_wait(tmp_path, is_restarted):
    cluster = WitnessedCluster(tmp_path, node_count=1)
    cluster.nodes["server-0"] = WitnessNode("server-0")
    with cluster:
        job_id = cluster.client.submit_job(WAITING_JOB)
        wait_until(lambda: len(cluster.client.list_nodes()) == 2)
        maintenance = cluster.controller.controller.active.maintenance
        cluster.controller.run_in_loop(maintenance.store_changed_nodes()).result()
        cluster.disconnect_nodes(["server-0"])
        if is_restarted:
            cluster.stop_controller()
            cluster.start_controller(["node0"])
        cluster.wait_for_problem("server-0")
        cluster.client.set_draining(["server"], True)
        assert list(cluster.client.list_drains()) == ["server-0"]
        assert cluster.client.cancel_job(job_id).state == "cancelled"


def test_a_quarantined_host_is_expected_to_store_a_command(tmp_path):
    with WitnessedCluster(tmp_path, node_count=2) as cluster:
        controller = cluster.controller
        job_id = cluster.client.submit_job(WAITING_JOB)
        controller.call_in_loop(
            lambda active: active.coordinator.quarantines.quarantine_node("node0", "wrong")
        )
        cluster.client.list_users()
        cluster.disconnect_nodes(["node0"])
        cluster.wait_for_problem("node0")
        assert controller.send_request("POST", f"/jobs/{job_id}/cancel")[0] == 503
        cluster.client.set_draining(["node0"], True)
        assert cluster.client.cancel_job(job_id).state == "cancelled"


@pytest.fixture
def late_failure(cluster, monkeypatch):
    """The witnesses fail as a command is written, and the client fails at its first 503."""

    def fetch_response(url, method, *arguments):
        if method == "GET" or cluster.failing_prefix is None:
            return original(url, method, *arguments)
        response = original(url, method, *arguments)
        if response.status == 503:
            cluster.failing_prefix = None
            cluster.connect_nodes(["node0", "node1"])
            raise ClusterUnavailableError(response.body.decode())
        return response

    def apply(transaction):
        prefix = cluster.failing_prefix
        if prefix and any(key.startswith(prefix) for key in transaction.puts) and not has_failed:
            has_failed.append(True)
            cluster.disconnect_nodes(["node0", "node1"])
        return apply_transaction(transaction)

    has_failed = []
    original = http.fetch_response
    apply_transaction = cluster.controller.store.apply
    cluster.failing_prefix = None
    monkeypatch.setattr(http, "fetch_response", fetch_response)
    monkeypatch.setattr(cluster.controller.store, "apply", apply)
    return cluster


@pytest.mark.parametrize("method", ["add_user", "replace_token"])
def test_an_unacknowledged_command_reports_its_new_token(late_failure, method):
    client = late_failure.client
    if method == "replace_token":
        client.add_user("ada")
    client.list_users()
    late_failure.failing_prefix = "registry"
    with pytest.raises(ClusterUnavailableError) as error:
        getattr(client, method)("ada")
    (token,) = re.findall("[0-9a-f]{64}", str(error.value))
    assert Client(late_failure.controller.address, token, 120).list_users() == {"ada": Limits()}


def test_an_unacknowledged_submission_reports_its_key(late_failure):
    late_failure.failing_prefix = "jobs/"
    with pytest.raises(ClusterUnavailableError) as error:
        late_failure.client.submit_job(WAITING_JOB)
    (key,) = re.findall("idempotency key ([0-9a-f]+)", str(error.value))
    job_id = late_failure.client.submit_job(WAITING_JOB, idempotency_key=key)
    assert [item.job_id for item in late_failure.client.list_jobs()] == [job_id]


def test_an_unreleased_block_is_not_reported_as_stored(late_failure):
    """After status 200 a client would not repeat the upload, which a restore could undo."""
    controller = late_failure.controller
    block_id = hash_block(b"block")
    late_failure.failing_prefix = "attachments/"
    late_failure.connect_nodes = lambda names: None
    with pytest.raises(ClusterUnavailableError):
        body = msgspec.json.encode(zlib.compress(b"block"))
        controller.send_request("PUT", f"/attachments/{block_id}", body)
    body = msgspec.json.encode([block_id])
    status, response = controller.send_request("POST", "/attachments/missing", body)
    assert status == 503 or block_id.encode() in response


@pytest.mark.parametrize("is_connected", [True, False])
def test_a_drain_waits_until_other_hosts_have_a_tokenizer(cluster, tmp_path, is_connected):
    client = cluster.client
    cluster.save_snapshot()
    model = build_job_with_tokenizer(tmp_path, b"block").model
    client.submit_job(replace(WAITING_JOB, model=model))
    old_names = list(cluster.nodes)
    new_names = ["node3", "node4"]
    for name in new_names:
        cluster.wipe_node(name)
    if not is_connected:
        cluster.disconnect_nodes(old_names)
    cluster.connect_nodes(new_names)
    wait_until(lambda: len(client.list_nodes()) == 5)
    client.set_draining(old_names, True)
    wait_until(lambda: not any(client.list_drain_blockers().values()))
    cluster.restore_snapshot(new_names)
    assert zlib.decompress(cluster.client.read_attachment_block(hash_block(b"block"))) == b"block"
