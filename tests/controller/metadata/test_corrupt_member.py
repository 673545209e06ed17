"""One corrupt byte in the database of one of three real etcd members."""

import itertools
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pytest
from msgspec.msgpack import encode

from soapstone.controller.metadata.checksummed_store import select_key
from soapstone.controller.metadata.etcd_scrub import scrub_pages
from soapstone.controller.metadata.etcd_store import EtcdStore
from soapstone.controller.metadata.layout import Term
from soapstone.controller.metadata.store import RolledBackError, Transaction
from soapstone.controller.upgrade.migration import upgrade_store
from soapstone.local.etcd import build_check_argument, list_lagging_members
from soapstone.operations.etcd_checks import check_etcd
from tests.support.commands import wait_until
from tests.support.etcd import (
    RECORD_KEY,
    call_until_available,
    corrupt_member,
    flip_database_byte,
    run_etcd_cluster,
)

pytestmark = pytest.mark.process


def commit_steps(store, first_step, last_step):
    for step in range(first_step, last_step + 1):
        puts = {RECORD_KEY: b"record-%d" % step, f"history/{step}": b"row"}
        transaction = Transaction({RECORD_KEY: b"record-%d" % (step - 1)}, puts)
        outcome = call_until_available(store.apply, transaction)
        assert outcome.is_applied or outcome.values[RECORD_KEY] == puts[RECORD_KEY]


def check_steps(store, step):
    assert len(call_until_available(store.read_range, "history/", "", 100)) == step
    assert call_until_available(store.read_value, RECORD_KEY) == b"record-%d" % step


@pytest.mark.parametrize(
    ("index", "pattern"), [(0, b"record-0"), (0, b"record-key"), (2, b"record-0")]
)
def test_a_corrupt_member_is_outvoted_and_named(tmp_path, index, pattern):
    """The member skips every commit, and its history, though empty, has no invalid checksum."""
    with run_etcd_cluster(tmp_path) as cluster:
        corrupt_member(cluster, tmp_path, index, pattern)
        commit_steps(EtcdStore(cluster.options), 1, 5)
        store = EtcdStore(cluster.options)
        check_steps(store, 5)
        (finding,) = [item for item in check_etcd(cluster.options) if "corrupt" in item.message]
        assert finding.level == "error"
        assert [name for name in cluster.names if name in finding.message] == [f"etcd{index}"]

        wait_until(lambda: list(scrub_pages(store)) or store.corrupt_members)
        cluster.processes[1].kill()
        commit_steps(store, 6, 8)
        check_steps(store, 8)


@pytest.mark.parametrize("index", [0, 1], ids=["writer", "witness"])
def test_one_members_inflated_revision_causes_no_rollback(tmp_path, index):
    """A starting member takes its revision from the last key of its database."""
    with run_etcd_cluster(tmp_path) as cluster:
        store = EtcdStore(cluster.options)
        call_until_available(store.apply, Transaction(puts={RECORD_KEY: b"record-0"}))
        check_steps(store, 0)
        with cluster.stop_members(index):
            pattern = store.mark.revision.to_bytes(8) + b"_"
            assert flip_database_byte(tmp_path / cluster.names[index], pattern, offset=5) > 0
        store = EtcdStore(cluster.options)
        commit_steps(store, 1, 3)
        check_steps(store, 3)
        assert store.members[index].read_ranges([select_key(RECORD_KEY)]).revision > 2**16
        cluster.processes[index].kill()
        commit_steps(store, 4, 5)
        check_steps(store, 5)


@pytest.mark.parametrize("is_read", [False, True])
def test_a_revision_below_the_mark_on_all_members_is_a_rollback(etcd_options, is_read):
    store = EtcdStore(etcd_options)
    transaction = Transaction({RECORD_KEY: None}, {RECORD_KEY: b"record-0"})
    assert store.read_value(RECORD_KEY) is None
    revision = store.mark.revision
    store.apply(transaction)
    assert store.mark.revision == revision + 1
    store.mark.raise_revision(revision + 100)
    with pytest.raises(RolledBackError):
        store.read_value(RECORD_KEY) if is_read else store.apply(transaction)


def test_version_1_is_migrated_from_the_majority(tmp_path):
    with run_etcd_cluster(tmp_path) as cluster:
        store = EtcdStore(cluster.options)
        values = {"version": b"1", "term": encode(Term(1, "old")), RECORD_KEY: b"record-0"}
        call_until_available(store.apply_stored, Transaction(puts=values))
        with cluster.stop_members(0):
            for pattern in (b"record-0", b"/soapstone/version"):
                assert flip_database_byte(tmp_path / "etcd0", pattern) > 0
        store = EtcdStore(cluster.options)
        call_until_available(upgrade_store, store)
        commit_steps(store, 1, 3)
        check_steps(store, 3)
        wait_until(lambda: list(scrub_pages(store)) or store.corrupt_members)
        assert list(store.corrupt_members) == [cluster.options.endpoints[0]]


def test_a_replaced_member_is_used_again(etcd_options):
    store = EtcdStore(etcd_options)
    store.exclude_member(store.members[0], "its predecessor was corrupt")
    list(scrub_pages(store))
    assert store.corrupt_members == {}


def test_the_alarm_of_etcds_own_check_stops_no_write(tmp_path):
    with run_etcd_cluster(tmp_path, [build_check_argument("etcd", "1s")]) as cluster:
        corrupt_member(cluster, tmp_path, 0, b"record-0")
        store = EtcdStore(cluster.options)
        wait_until(lambda: any("alarm:CORRUPT" in f.message for f in check_etcd(cluster.options)))
        commit_steps(store, 1, 3)
        check_steps(store, 3)
        assert store.alarm_seen_at > 0


def test_no_intact_member_is_suspected_while_keys_change(etcd_options):
    store = EtcdStore(etcd_options)
    store.apply(Transaction(puts={RECORD_KEY: b"record-0"}))
    with ThreadPoolExecutor() as executor:
        commits = executor.submit(commit_steps, EtcdStore(etcd_options), 1, 300)
        while not commits.done():
            list(scrub_pages(store))
            assert store.read_value(RECORD_KEY).startswith(b"record-")
            assert store.corrupt_members == {}
        commits.result()


def test_a_rolled_back_member_is_not_in_the_first_majority_with_a_stale_one(tmp_path):
    with run_etcd_cluster(tmp_path) as cluster:
        store = EtcdStore(cluster.options)
        call_until_available(store.apply, Transaction(puts={RECORD_KEY: b"record-0"}))
        cluster.processes[0].kill()
        shutil.copytree(
            tmp_path / "etcd1", tmp_path / "old", ignore=shutil.ignore_patterns("*.tmp")
        )
        commit_steps(store, 1, 5)
        for process in cluster.processes:
            process.kill()
            process.wait()
        shutil.rmtree(tmp_path / "etcd1")
        (tmp_path / "old").rename(tmp_path / "etcd1")
        for names in itertools.permutations(cluster.names):
            assert list_lagging_members(tmp_path, names) in (["etcd0"], ["etcd1"])


def test_no_read_waits_for_the_timeout_of_a_frozen_witness(tmp_path):
    with ThreadPoolExecutor() as executor, run_etcd_cluster(tmp_path) as cluster:
        cluster.processes[1].send_signal(signal.SIGSTOP)
        call_until_available(
            EtcdStore(cluster.options).apply, Transaction(puts={RECORD_KEY: b"value"})
        )
        store = EtcdStore(replace(cluster.options, timeout_seconds=3600))
        assert executor.submit(store.read_value, RECORD_KEY).result(timeout=120) == b"value"
