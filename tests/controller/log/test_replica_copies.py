"""Copies between the store and the replicas, with more entries than one message holds."""

import pytest

from soapstone.controller.log.stored_log import JOURNAL_LENGTH
from soapstone.controller.log.witness_sets import NodeRoles
from soapstone.controller.metadata.store import DeposedError
from soapstone.controller.metadata.values import decode_stored, encode_stored
from soapstone.protocol.registry import Account, Registry
from soapstone.protocol.witness import EPOCH_END_COUNT, MAX_PAGE_BYTES, Append
from tests.support.metadata_log import LogCluster, build_hello, create_replica


@pytest.fixture
def cluster():
    cluster = LogCluster()
    for group in range(10):
        cluster.write_entries({f"history/{group}/{index:03}": b"row" for index in range(100)})
        cluster.write_entries({f"blobs/{group}": bytes([group]) * (MAX_PAGE_BYTES // 3)})
    cluster.requests.clear()
    return cluster


def count_new_copies(cluster):
    return sum(isinstance(item, Append) and item.previous is None for _, item in cluster.requests)


def wait_for_replica(cluster, name):
    replica = cluster.replicas[name]
    cluster.run_until(
        lambda: replica.status.state and replica.status.state.position == cluster.log.state.position
    )
    assert cluster.read_replica(name) == cluster.read_store()


def wait_for_service(cluster):
    cluster.run_until(lambda: cluster.log.is_serving)


def select_entries(entries):
    return {key: value for key, value in entries.items() if not key.startswith("log/")}


def test_a_later_controller_sends_a_witness_only_what_it_has_missed(cluster):
    cluster.disconnect_node("node2")
    cluster.write_entries({"jobs/a": b"1"}, deleted_prefixes=("history/3/",))
    cluster.write_entries({"history/3/050": b"new"}, deleted_keys=("jobs/a", "blobs/0"))
    cluster.take_over()
    wait_for_service(cluster)
    cluster.connect_node("node2")
    wait_for_replica(cluster, "node2")
    assert count_new_copies(cluster) == 0


def test_a_witness_that_has_missed_more_than_the_journal_gets_a_whole_copy(cluster):
    cluster.disconnect_node("node2")
    cluster.write_entries({}, deleted_prefixes=("history/3/",))
    for index in range(JOURNAL_LENGTH):
        cluster.write_entries({"jobs/a": b"%d" % index})
    cluster.connect_node("node2")
    wait_for_replica(cluster, "node2")
    assert count_new_copies(cluster) == 1


def test_a_copy_continues_under_writes_after_a_disconnection_and_a_takeover(cluster):
    replica = cluster.replicas["node3"] = create_replica("new")
    roles = NodeRoles(frozenset(cluster.replicas))
    cluster.connect_node("node3")
    cluster.log.update_nodes(roles)
    cluster.run_until(lambda: replica.status.copy)
    cluster.write_entries({"blobs/0": b"behind", "history/9/000": b"ahead"})
    cluster.disconnect_node("node3")
    assert replica.status.copy is not None
    cluster.write_entries({}, deleted_keys=("blobs/1", "history/9/000"))
    cluster.take_over()
    wait_for_service(cluster)
    cluster.connect_node("node3")
    cluster.log.update_nodes(roles)
    wait_for_replica(cluster, "node3")
    assert count_new_copies(cluster) == 1


@pytest.mark.parametrize("advance_count", range(2, 9))
def test_an_interrupted_restore_is_not_served_and_continues(cluster, advance_count):
    snapshot = dict(cluster.store.entries)
    cluster.write_entries({"blobs/9": b"new", "zeta": b"last"}, deleted_prefixes=("history/3/",))
    cluster.write_entries({}, deleted_keys=("blobs/0", "jobs/first"))
    expected = select_entries(cluster.read_store())
    cluster.store.entries = snapshot
    cluster.take_over()
    for _ in range(advance_count):
        cluster.advance()
    cluster.connected_names = {"node0"}
    cluster.take_over()
    cluster.run_for(10)
    assert not cluster.log.is_serving
    cluster.connect_node("node1")
    wait_for_service(cluster)
    assert select_entries(cluster.read_store()) == expected
    wait_for_replica(cluster, "node0")


def test_a_corrupt_value_reaches_no_replica_and_is_restored(cluster):
    expected = select_entries(cluster.read_store())
    cluster.store.corrupt_values("history/4/")
    with pytest.raises(DeposedError, match="'history/4/000' is corrupt"):
        cluster.run_for(1)
    cluster.take_over()
    wait_for_service(cluster)
    assert select_entries(cluster.read_store()) == expected


def test_a_restore_waits_while_all_replicas_lack_what_the_controller_has_released(cluster):
    cluster.disconnect_node("node2")
    cluster.write_entries({"jobs/a": b"acknowledged"})
    last_state = cluster.log.state
    cluster.replicas["node1"] = LogCluster().replicas["node1"]  # An old disk, with the same id.
    cluster.connected_names = {"node1", "node2"}
    cluster.store.entries = {}
    cluster.take_over(last_state=last_state)
    cluster.run_for(10)
    assert "lack acknowledged changes: start node0" in cluster.log.get_status().problem
    cluster.connect_node("node0")
    wait_for_service(cluster)
    assert cluster.store.entries["jobs/a"] == b"acknowledged"


def begin_new_cluster(cluster):
    """Lose the metadata and the controller's directory, and serve before any node connects."""
    cluster.store.entries = {}
    cluster.connected_names = set()
    cluster.take_over()
    wait_for_service(cluster)
    cluster.write_entries({"jobs/new": b""})


def test_a_cluster_that_began_before_the_witnesses_connected_gives_way(cluster):
    expected = select_entries(cluster.read_store())
    begin_new_cluster(cluster)
    for name in cluster.replicas:
        cluster.connect_node(name)
    with pytest.raises(DeposedError, match="later epoch or history"):
        cluster.run_for(1)
    cluster.take_over()
    wait_for_service(cluster)
    assert select_entries(cluster.read_store()) == expected


def test_a_cluster_with_a_replicated_job_leaves_the_replicas_of_another_alone(cluster):
    begin_new_cluster(cluster)
    cluster.replicas["new"] = create_replica("new")
    cluster.connect_node("new")
    cluster.log.update_nodes(NodeRoles(frozenset(["new"])))
    wait_for_replica(cluster, "new")
    cluster.write_entries({"jobs/new": b"starting"})
    cluster.connect_node("node0")
    cluster.run_for(10)
    cluster.take_over()
    wait_for_service(cluster)
    assert {name for name, _ in cluster.requests} == {"new"}


@pytest.mark.parametrize(
    ("tokens", "has_account"), [(["token"], True), (["new"], False), (["new", "new"], True)]
)
def test_restored_accounts_need_the_signature_of_the_current_token(cluster, tokens, has_account):
    registry = Registry(accounts={"ada": Account(token_hash=64 * "a")}, drained_nodes=("node9",))
    cluster.write_entries({"registry": encode_stored(registry)})
    for token in tokens[:-1]:
        cluster.take_over(token)
        wait_for_service(cluster)
    cluster.store.entries = {}
    cluster.take_over(tokens[-1])
    wait_for_service(cluster)
    restored = decode_stored(cluster.store.entries["registry"], Registry)
    assert ("ada" in restored.accounts, restored.drained_nodes) == (has_account, ("node9",))


def test_witnesses_that_connect_just_after_a_takeover_are_not_replaced():
    cluster = LogCluster(node_count=5)
    witnesses = cluster.log.state.witness_sets
    cluster.replicas |= {name: create_replica(name) for name in ("spare0", "spare1")}
    cluster.connected_names = {"node0", "node1", "spare0", "spare1"}
    cluster.take_over()
    wait_for_service(cluster)
    cluster.log.update_nodes(NodeRoles(frozenset(cluster.connected_names)))
    cluster.run_for(2)
    assert cluster.log.state.witness_sets == witnesses
    cluster.run_for(5)
    assert {"spare0", "spare1"} < {item.name for item in cluster.log.get_status().witnesses}


def test_hosts_that_were_replaced_one_at_a_time_are_not_needed_for_a_restore():
    cluster = LogCluster(node_count=3)
    for index in range(2):
        cluster.disconnect_node(f"node{index}")
        cluster.replicas[f"new{index}"] = create_replica(f"new{index}")
        cluster.connect_node(f"new{index}")
        cluster.log.update_nodes(NodeRoles(frozenset(cluster.connected_names)))
        cluster.run_for(10)
    cluster.write_entries({"jobs/last": b"acknowledged"})
    cluster.store.entries = {}
    cluster.take_over()
    wait_for_service(cluster)
    assert cluster.store.entries["jobs/last"] == b"acknowledged"


def test_concurrent_copies_read_each_page_once(cluster):
    reads = []
    read_range = cluster.store.read_range
    cluster.store.read_range = lambda *request: reads.append(request) or read_range(*request)
    for name in ("new0", "new1"):
        cluster.replicas[name] = create_replica(name)
        cluster.connect_node(name)
    cluster.log.update_nodes(NodeRoles(frozenset(cluster.replicas)))
    for name in ("new0", "new1"):
        wait_for_replica(cluster, name)
    cursors = [after for prefix, after, _ in reads if prefix == ""]
    assert len(cursors) == len(set(cursors)) > 2


def test_a_rollback_during_a_restore_ends_the_term(cluster):
    expected = select_entries(cluster.read_store())
    cluster.store.entries = {}
    cluster.take_over()
    cluster.run_until(lambda: "blobs/0" in cluster.store.entries)
    snapshot = dict(cluster.store.entries)
    cluster.run_until(lambda: "blobs/5" in cluster.store.entries)
    cluster.store.entries = snapshot
    with pytest.raises(DeposedError):
        wait_for_service(cluster)
    cluster.take_over()
    wait_for_service(cluster)
    assert select_entries(cluster.read_store()) == expected


@pytest.mark.parametrize("takeover_count", [0, 3 * EPOCH_END_COUNT])
@pytest.mark.parametrize("lost_count", [0, 1, 2])
def test_a_witness_with_a_lost_transaction_is_reported(cluster, lost_count, takeover_count):
    cluster.disconnect_node("node2")
    for index in range(lost_count):
        cluster.write_entries({"jobs/a": b"%d" % index})
    cluster.store.entries = {}
    cluster.connected_names = {"node2"}
    cluster.take_over()
    cluster.run_for(1)
    cluster.log.override()
    for _ in range(takeover_count):
        wait_for_service(cluster)
        cluster.take_over()
    wait_for_service(cluster)
    cluster.connect_node("node0")
    cluster.run_for(1)
    assert cluster.log.get_status().diverged_nodes == (("node0",) if lost_count else ())


@pytest.mark.parametrize("has_job", [True, False])
def test_a_stand_in_gives_way_although_its_clock_was_set_back(has_job):
    cluster = LogCluster(start_time=1000.0, has_job=has_job)
    cluster.write_entries({"accounts": b"ada"})
    log_id = cluster.log.state.log_id
    cluster.now = 0.0
    cluster.store.entries = {}
    cluster.connected_names = set()
    cluster.take_over(has_stored_replicas=None)
    wait_for_service(cluster)
    hello = build_hello("other", create_replica("other"), has_joined=True, joined_log_id=log_id)
    cluster.log.handle_message("other", hello)
    with pytest.raises(DeposedError, match="has joined this cluster before"):
        cluster.run_for(1)
    cluster.connected_names = set(cluster.replicas)
    cluster.take_over(has_stored_replicas=None)
    wait_for_service(cluster)
    assert cluster.store.entries["accounts"] == b"ada"


def test_a_deposed_controller_reports_no_witness_of_its_successor(cluster):
    deposed = cluster.log
    cluster.take_over()
    cluster.write_entries({"jobs/a": b"1"})
    deposed.handle_message("node0", cluster.replicas["node0"].status)
    assert deposed.get_status().diverged_nodes == ()
