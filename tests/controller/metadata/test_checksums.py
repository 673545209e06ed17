"""Corrupt values that no other member can replace, and the migration to checksums."""

import contextlib
import os
import random
import sqlite3

import msgspec
import pytest
from msgspec.msgpack import decode, encode

from soapstone.controller.metadata.checksummed_store import ALL_KEYS
from soapstone.controller.metadata.checksums import append_checksum, correct_entry, verify_checksum
from soapstone.controller.metadata.layout import Leadership, Metadata, Term
from soapstone.controller.metadata.sqlite_store import SqliteStore
from soapstone.controller.metadata.store import (
    MAX_VALUE_BYTES,
    DeposedError,
    MetadataUnavailableError,
    RolledBackError,
    Transaction,
)
from soapstone.controller.upgrade.migration import upgrade_store
from soapstone.failpoints import clear_failpoints, set_failpoint
from soapstone.spec.errors import InputError
from tests.support.etcd import flip_file_byte

pytestmark = pytest.mark.process


def flip_byte(data, index, mask=1):
    return data[:index] + bytes([data[index] ^ mask]) + data[index + 1 :]


@pytest.mark.parametrize("value", [b"", b"2", bytes(range(0, 256, 5))])
def test_any_wrong_byte_of_a_key_value_or_checksum_is_detected_and_corrected(value):
    data = b"key" + append_checksum(b"key", value)
    for index in range(len(data)):
        for mask in range(1, 256):
            corrupt = flip_byte(data, index, mask)
            assert verify_checksum(corrupt[:3], corrupt[3:]) is None
            assert correct_entry(corrupt[:3], corrupt[3:]) == (b"key", value)


def test_one_wrong_byte_of_the_largest_value_is_corrected_and_two_are_not():
    generator = random.Random(0)
    value = generator.randbytes(MAX_VALUE_BYTES)
    stored = append_checksum(b"key", value)
    for _ in range(50):
        first, second = generator.sample(range(len(value)), 2)
        corrupt = flip_byte(stored, first, generator.randint(1, 255))
        assert correct_entry(b"key", corrupt) == (b"key", value)
        assert correct_entry(b"key", flip_byte(corrupt, second)) is None


def test_a_corrupt_byte_is_repaired_by_a_read_and_does_not_fail_a_condition(store):
    corrupt = {key: flip_byte(append_checksum(key.encode(), b"value"), 2) for key in "ab"}
    store.apply_stored(Transaction(puts=corrupt))
    assert store.read_value("a") == b"value"
    assert not store.apply(Transaction({"b": b"other"}, {"b": b"new"})).is_applied
    assert store.apply(Transaction({"b": b"value"}, {"b": b"new"})).is_applied
    assert store.repaired_keys == {"a", "b"}
    assert dict(store.read_stored([ALL_KEYS])[0])["a"] == append_checksum(b"a", b"value")


def test_an_irreparable_value_is_absent_and_named_and_ends_no_listing(store):
    store.apply(Transaction(puts={f"k/{index}": b"value" for index in range(5)}))
    store.apply_stored(Transaction(puts={"k/0": b"", "k/1": append_checksum(b"k/2", b"value")}))
    assert store.read_range("k/", "", 2) == [("k/2", b"value"), ("k/3", b"value")]
    assert store.lost_keys == {"k/0", "k/1"}
    assert store.apply(Transaction({"k/1": None}, {"k/1": b"new"})).is_applied


@pytest.mark.parametrize("occurrence", [0, 1], ids=["table", "index"])
def test_a_corrupt_key_in_an_sqlite_file_is_repaired(tmp_path, occurrence):
    path = tmp_path / "metadata.sqlite"
    values = {f"jobs/job-{index}": b"%d" % index for index in range(5)}
    with contextlib.closing(SqliteStore(path)) as store:
        store.apply(Transaction(puts=values))
    data = path.read_bytes()
    index = (data.index, data.rindex)[occurrence](b"jobs/job-2")
    path.write_bytes(flip_byte(data, index + 1, 0x80))
    with contextlib.closing(SqliteStore(path)) as store:
        assert dict(store.read_range("jobs/", "", 10)) == values
        assert store.apply(Transaction({"jobs/job-2": b"2"}, {"jobs/job-2": b"new"})).is_applied


def test_a_corrupt_version_in_an_sqlite_file_is_repaired(tmp_path):
    path = tmp_path / "metadata.sqlite"
    with contextlib.closing(SqliteStore(path)) as store:
        upgrade_store(store)
    assert flip_file_byte(path, append_checksum(b"version", b"5"), mask=3) == 1
    with contextlib.closing(SqliteStore(path)) as store:
        upgrade_store(store)
        assert store.read_value("version") == b"5"


def test_an_unreadable_sqlite_file_is_left_as_it_is_with_advice(tmp_path):
    path = tmp_path / "metadata.sqlite"
    SqliteStore(path).close()
    flip_file_byte(path, b"SQLite format")
    content = path.read_bytes()
    with pytest.raises(MetadataUnavailableError, match="move this corrupt file"):
        SqliteStore(path)
    assert path.read_bytes() == content


def test_a_restored_file_is_refused_until_the_rollback_is_accepted(tmp_path):
    path = tmp_path / "metadata.sqlite"
    with (
        contextlib.closing(SqliteStore(path)) as store,
        contextlib.closing(sqlite3.connect(path)) as connection,
        contextlib.closing(sqlite3.connect(":memory:")) as snapshot,
    ):
        store.apply(Transaction(puts={"key": b"old"}))
        connection.backup(snapshot)
        store.apply(Transaction(puts={"key": b"new"}))
        snapshot.backup(connection)
        with pytest.raises(RolledBackError, match="from revision 3 to 2"):
            store.read_value("key")
        store.mark.accept_rollback()
        assert store.read_value("key") == b"old"


@pytest.fixture
def version_1_values(store):
    """The content of `store`, without checksums, in more than one page and one response."""
    values = {f"history/job/{index:03}": b"%d" % index for index in range(200)}
    values |= {f"blobs/{index}": os.urandom(MAX_VALUE_BYTES) for index in range(9)}
    values |= {"term": encode(Term(1, "old")), "empty": b""}
    for key, value in (values | {"version": b"1"}).items():
        store.apply_stored(Transaction(puts={key: value}))
    return values | {"version": b"5", "term": encode(Term(1, "old", metadata_version=5))}


def read_all_values(store):
    return dict(store.read_prefixes(["blobs/", "empty", "history/", "term", "version"]))


def test_a_migration_that_crashes_after_every_batch_completes(open_store, version_1_values):
    def crash_process(index):
        if index == 2:  # The first batch is the term's, even if that has its checksum.
            raise SystemExit

    crash_count = 0
    set_failpoint("metadata.batch_migrated", crash_process)
    try:
        while open_store().read_value("version") != b"5":
            try:
                upgrade_store(open_store())
            except SystemExit:
                crash_count += 1
    finally:
        clear_failpoints()
    assert crash_count >= 10
    assert read_all_values(open_store()) == version_1_values


def test_a_migration_that_another_controller_overtakes_changes_nothing(
    open_store, version_1_values
):
    other = open_store()

    def overtake_migration(index):
        if index == 2:
            clear_failpoints()
            upgrade_store(other)
            other.apply(Transaction(deleted_keys=("blobs/1",)))

    set_failpoint("metadata.batch_migrated", overtake_migration)
    with pytest.raises(MetadataUnavailableError, match="another controller is migrating"):
        upgrade_store(open_store())
    del version_1_values["blobs/1"]
    assert read_all_values(other) == version_1_values


def test_version_2_becomes_the_current_version_with_its_values(store):
    store.apply(Transaction(puts={"version": b"2", "blobs/1": b"blob"}))
    upgrade_store(store)
    assert read_all_values(store).items() >= {"version": b"5", "blobs/1": b"blob"}.items()


def test_no_running_controller_of_version_2_writes_after_the_migration(store):
    """It conditions each write and takeover on the term, in an encoding of these three fields."""
    old_type = msgspec.defstruct("Term", ["number", "controller", "process_token"])
    store.apply(Transaction(puts={"version": b"2", "term": encode(old_type(7, "old", "token"))}))
    upgrade_store(store)
    metadata = Metadata(store)
    for _ in range(2):
        stored = store.read_value("term")
        assert encode(decode(stored, type=old_type)) != stored
        assert metadata.begin_term(metadata.read_leadership(), "new") is not None
    with pytest.raises(DeposedError, match="a later release"):
        metadata.begin_term(Leadership(Term(10, "later", "token", 6), None), "new")


@pytest.mark.parametrize("stored", [b"99", append_checksum(b"version", b"99")])
def test_another_metadata_version_is_refused(store, stored):
    store.apply_stored(Transaction(puts={"version": stored}))
    with pytest.raises(InputError, match="has version 99, expected version 5"):
        upgrade_store(store)
    assert store.read_stored([ALL_KEYS])[0] == [("version", stored)]
