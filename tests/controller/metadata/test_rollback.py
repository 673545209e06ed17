"""Each restore is recorded once, by whichever controller is the first to notice it."""

import asyncio
import contextlib
import shutil

import pytest
from msgspec.msgpack import encode

from soapstone.controller.election import Controller
from soapstone.controller.metadata.high_water_mark import HighWaterMark
from soapstone.controller.metadata.layout import Metadata, Term
from soapstone.controller.metadata.rollback import RollbackDetector, read_rollback, write_rollback
from soapstone.controller.metadata.sqlite_store import SqliteStore
from soapstone.controller.metadata.store import RolledBackError, Transaction
from soapstone.controller.options import ControllerOptions
from soapstone.controller.restore.evidence import RollbackCause, StoredRollback
from soapstone.controller.restore.host_file import HostFile


@contextlib.contextmanager
def open_store(directory, controller):
    with (
        contextlib.closing(HighWaterMark(directory / controller, controller)) as mark,
        contextlib.closing(SqliteStore(directory / "metadata.sqlite", mark)) as store,
    ):
        yield store


def run_controller(directory, controller="first", write_count=1):
    """Return the rollback that a term of `controller` finds, and resolve it."""
    with open_store(directory, controller) as store:
        detector = RollbackDetector(store)
        with contextlib.suppress(RolledBackError):
            detector.prepare_store()
        detector.prepare_store()
        rollback = read_rollback(store)
        metadata = Metadata(store)
        write_rollback(store, metadata.begin_term(metadata.read_leadership(), controller), None)
        for index in range(write_count):
            store.apply(Transaction(puts={"key": b"%d" % index}))
    return rollback and rollback.cause


def save_snapshot(directory, name):
    shutil.copy(directory / "metadata.sqlite", directory / name)


def restore_snapshot(directory, name):
    shutil.copy(directory / name, directory / "metadata.sqlite")


@pytest.fixture
def directory(tmp_path):
    """Has the snapshots `older` and `newer`, and the marks of controllers `first` and `late`."""
    for name in ("older", "newer", "last"):
        assert run_controller(tmp_path, write_count=30) is None
        save_snapshot(tmp_path, name)
    assert run_controller(tmp_path, "late") is None
    return tmp_path


def test_a_newer_snapshot_after_an_older_one_is_a_rollback(directory):
    for name in ("older", "newer"):
        restore_snapshot(directory, name)
        assert run_controller(directory) is RollbackCause.ROLLBACK
    assert run_controller(directory) is None


def test_a_late_controller_does_not_record_a_resolved_rollback_again(directory):
    restore_snapshot(directory, "older")
    assert run_controller(directory) is RollbackCause.ROLLBACK
    assert run_controller(directory, "late") is None


def test_a_crash_before_the_rollback_is_recorded_does_not_hide_it(directory):
    restore_snapshot(directory, "older")
    with open_store(directory, "first") as store:
        with pytest.raises(RolledBackError):
            store.read_value("key")
        store.mark.reset_revision()
        store.read_value("key")
    assert run_controller(directory) is RollbackCause.ROLLBACK


def test_a_deposed_controller_changes_no_rollback(directory):
    with open_store(directory, "first") as store:
        metadata = Metadata(store)
        old_term, term = (metadata.begin_term(metadata.read_leadership(), "c") for _ in range(2))
        expected = StoredRollback(RollbackCause.ROLLBACK, frozenset({"node 0", "node1"}))
        write_rollback(store, term, expected)
        write_rollback(store, old_term, None)
        assert read_rollback(store) == expected


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_metadata_of_version_1_may_be_a_copy(tmp_path, is_interrupted):
    with open_store(tmp_path, "old") as store:
        store.apply(Transaction(puts={"term": encode(Term(1, "old"))}))
    if is_interrupted:
        with open_store(tmp_path, "new") as store:
            RollbackDetector(store).prepare_store()
    with open_store(tmp_path, "new") as store:
        options = ControllerOptions(directory=tmp_path, secret="secret", token="token")
        asyncio.run(Controller("new", options, Metadata(store), None)._win_election())
        assert read_rollback(store).cause is RollbackCause.NEW_DIRECTORY
        assert store.mark.suspicion is None


def test_the_host_file_forgets_no_node(tmp_path):
    for name in ("a", "b"):
        HostFile(tmp_path / "hosts.json").add_hosts({name: f"host {name}"})
    assert HostFile(tmp_path / "hosts.json").hosts == {"a": "host a", "b": "host b"}


@pytest.mark.parametrize("suspicion", [None, RollbackCause.ABSENCE])
def test_a_failover_waits_for_the_nodes_only_after_missed_writes(directory, suspicion):
    with open_store(directory, "first") as store:
        options = ControllerOptions(directory=directory, secret="secret", token="token")
        controller = Controller("first", options, Metadata(store), None)
        controller._has_seen_active, store.mark.suspicion = True, suspicion
        asyncio.run(controller._win_election())
        assert read_rollback(store) == (suspicion and StoredRollback(suspicion))


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_gap_in_a_controllers_own_term_is_an_outage(directory, is_restarted):
    with open_store(directory, "first") as store:
        options = ControllerOptions(directory=directory, secret="secret", token="token")
        controller = Controller("first", options, Metadata(store), None)
        term = asyncio.run(controller._win_election())
        write_rollback(store, term, StoredRollback(RollbackCause.RESTART) if is_restarted else None)
        controller._has_seen_active, store.mark.suspicion = True, RollbackCause.ABSENCE
        asyncio.run(controller._win_election())
        expected = RollbackCause.ABSENCE if is_restarted else RollbackCause.OUTAGE
        assert read_rollback(store).cause is expected
