"""Terms, record writes, blobs and history, on both stores."""

import os

import msgspec
import pytest
from msgspec.structs import replace

from soapstone.controller.environment import RecordWrite
from soapstone.controller.metadata.layout import DeposedError, Metadata
from soapstone.controller.metadata.store import Transaction
from soapstone.protocol.identity import hash_bytes
from tests.support.metadata_writes import begin_term, build_change, build_creation, build_row
from tests.support.simulation.world import build_node


@pytest.fixture
def metadata(store):
    return Metadata(store)


def test_only_one_of_two_candidates_wins_and_a_pulse_defeats_both(metadata):
    observed = metadata.read_leadership()
    term = metadata.begin_term(observed, "first")
    assert metadata.begin_term(observed, "first") == term
    assert metadata.begin_term(observed, "second") is None
    observed = metadata.read_leadership()
    metadata.write_pulse(term)
    assert metadata.begin_term(observed, "second") is None


def test_only_one_of_two_clones_wins(metadata):
    observed = metadata.read_leadership()
    assert metadata.begin_term(observed, "same name") is not None
    assert Metadata(metadata.store).begin_term(observed, "same name") is None


def test_a_deposed_controller_writes_nothing(metadata):
    term = begin_term(metadata)
    creation = build_creation()
    metadata.write_record(term, creation)
    begin_term(metadata, "second")
    with pytest.raises(DeposedError):
        metadata.write_record(term, build_change(creation, (build_row(1),)))
    with pytest.raises(DeposedError):
        metadata.write_pulse(term)
    assert metadata.read_record("job") == creation.record
    assert metadata.read_history("job", 0, 10) == []


def test_a_repeated_write_succeeds_and_a_late_one_changes_nothing(metadata):
    term = begin_term(metadata)
    creation = build_creation()
    change = build_change(creation, state="running")
    for write in (creation, creation, change, change):
        metadata.write_record(term, write)
    with pytest.raises(DeposedError):
        metadata.write_record(term, creation)
    assert metadata.read_record("job") == change.record


def test_a_batch_beyond_one_transaction_may_be_repeated_but_not_in_a_later_term(metadata):
    term = begin_term(metadata)
    changes = []
    for index in range(30):
        creation = build_creation()
        record = replace(creation.record, job_id=f"job{index:02}", reason=50_000 * "x")
        creation = replace(creation, record=record)
        metadata.write_record(term, creation)
        changes.append(build_change(creation, generation=1))
    for _ in range(2):
        metadata.replace_records(term, changes)
    begin_term(metadata, "second")
    with pytest.raises(DeposedError):
        metadata.replace_records(term, [build_change(change) for change in changes])
    assert [record for record, _ in metadata.load_jobs()] == [change.record for change in changes]


def test_a_missing_blob_is_empty_and_does_not_prevent_a_takeover(metadata):
    creation = build_creation()
    metadata.write_record(begin_term(metadata), creation)
    metadata.store.apply(Transaction(deleted_prefixes=("blobs/",)))
    assert metadata.load_jobs() == [(creation.record, {creation.record.specification_id: b""})]


def test_large_blobs_are_split_and_unused_ones_are_deleted(metadata):
    large = os.urandom(5 * 2**20)
    term = begin_term(metadata)
    creation = build_creation(large)
    metadata.write_record(term, creation)
    assert metadata.load_jobs() == [(creation.record, creation.blobs)]
    blobs = {hash_bytes(b"small"): b"small"}
    metadata.write_record(
        term, build_change(creation, blobs=blobs, specification_id=hash_bytes(b"small"))
    )
    assert [value for _, value in metadata.store.read_range("blobs/", "", 100)] == [b"small"]


def test_history_is_ordered_by_step_and_deleted_with_its_job(metadata):
    term = begin_term(metadata)
    creation = build_creation()
    change = build_change(creation, tuple(map(build_row, (9, 10, 11, 100))))
    metadata.write_record(term, creation)
    metadata.write_record(term, change)
    assert metadata.read_history("job", 9, 2) == [build_row(10), build_row(11)]
    metadata.write_record(term, build_change(change, is_deleted=True))
    assert metadata.read_history("job", 0, 10) == []
    assert metadata.store.read_range("blobs/", "", 10) == []


def test_a_record_with_fewer_fields_from_an_older_release_can_be_changed(metadata):
    term = begin_term(metadata)
    creation = build_creation()
    metadata.write_record(term, creation)
    fields = msgspec.to_builtins(creation.record)
    del fields["used_seconds"]
    metadata.store.apply(Transaction(puts={"jobs/job": msgspec.msgpack.encode(fields)}))
    ((record, _),) = metadata.load_jobs()
    metadata.write_record(term, RecordWrite(expected=record, record=replace(record, sequence=1)))
    assert metadata.read_record("job").sequence == 1


def test_a_thousand_nodes_are_stored(metadata):
    nodes = [build_node(f"node{index:04}") for index in range(1000)]
    metadata.write_nodes(begin_term(metadata), nodes)
    assert metadata.read_nodes() == nodes
