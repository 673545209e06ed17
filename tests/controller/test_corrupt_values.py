"""A metadata value that its checksum cannot correct is not treated as absent."""

import contextlib
import sqlite3

import pytest
from msgspec.structs import replace

from soapstone.controller.environment import ArchiveJobs, RecordWrite, RestoreJobs
from soapstone.controller.metadata.archive import ArchiveStore
from soapstone.controller.metadata.attachments import AttachmentStore
from soapstone.controller.metadata.blobs import read_blobs
from soapstone.controller.metadata.compaction import compact_next_job
from soapstone.controller.metadata.history import pack_block, read_rows
from soapstone.controller.metadata.layout import Metadata
from soapstone.controller.metadata.sqlite_store import SqliteStore
from soapstone.controller.metadata.store import MetadataUnavailableError, Transaction
from soapstone.controller.metadata.threads import CallKind, classify_write
from soapstone.controller.records.tombstones import build_tombstone
from soapstone.protocol.api import Specification
from soapstone.protocol.encoding import compress_value
from soapstone.spec.job import InputFile, TokenFile
from tests.support.history import generate_row, store_rows
from tests.support.metadata_writes import begin_term, build_change, build_creation
from tests.support.simulation.training import build_job


@pytest.fixture
def store(tmp_path):
    with contextlib.closing(SqliteStore(tmp_path / "metadata.sqlite")) as store:
        yield store


def corrupt_values(store, prefix, suffix=""):
    keys = [key for key, _ in store.read_prefixes([prefix]) if key.endswith(suffix)]
    assert keys
    store.apply_stored(Transaction(puts=dict.fromkeys(keys, b"corrupt value")))


def pack_history(store, step):
    assert not all(pack_block(store, "job", step) for _ in range(100))


@pytest.mark.parametrize("repeated_steps", [(50, 150, 250, 349), range(90, 130)])
def test_rows_that_return_from_the_nodes_are_read_once_and_in_order(store, repeated_steps):
    rows = [generate_row(step) for step in range(1, 351)]
    store_rows(store, "job", rows)
    pack_history(store, 350)
    store_rows(store, "job", [rows[step - 1] for step in repeated_steps])
    for after_step in range(0, 350, 7):
        for limit in (1, 20, 1000):
            assert read_rows(store, "job", after_step, limit) == rows[after_step:][:limit]


def test_packing_continues_after_its_cursor_is_corrupt(store):
    rows = [generate_row(step) for step in range(1, 351)]
    store_rows(store, "job", rows)
    pack_history(store, 250)
    corrupt_values(store, "history/job/-packed")
    pack_history(store, 350)
    assert store.read_value("history/job/-packed") == b"3"
    assert read_rows(store, "job", 0, 1000) == rows


class SharingJobs:
    """Archives jobs that share one list of token files."""

    def __init__(self, store):
        self.metadata = Metadata(store)
        self.term = begin_term(self.metadata)
        self.archive = ArchiveStore(self.metadata, self.term)
        files = tuple(TokenFile(InputFile(f"/{i}", 2, "0"), "uint16", 0, 1) for i in range(100))
        job = build_job(data=replace(build_job().data, files=files))
        self.blob = compress_value(Specification(job))

    def add_job(self, job_id):
        write = build_creation(self.blob)
        write = replace(write, record=replace(write.record, job_id=job_id))
        self.metadata.write_record(self.term, write)
        return self.archive_record(write.record)

    def delete_job(self, record):
        self.archive.execute_request(RestoreJobs([record.job_id]))
        deleted = replace(record, is_deleted=True)
        self.metadata.write_record(self.term, RecordWrite(expected=record, record=deleted))
        return self.archive_record(deleted)

    def archive_record(self, record):
        self.archive.execute_request(ArchiveJobs([(record, build_tombstone(record))]))
        while compact_next_job(self.metadata.store, self.term):
            pass
        return record

    def read_specification(self, record):
        return read_blobs(self.metadata.store, [record])[0][record.specification_id]


@pytest.mark.parametrize("suffix", ["count", "000000"])
def test_a_corrupt_count_or_list_of_files_costs_no_other_job_its_files(store, suffix):
    jobs = SharingJobs(store)
    first = jobs.add_job("first")
    corrupt_values(store, "file-lists/", suffix)
    jobs.delete_job(jobs.add_job("second"))
    assert jobs.read_specification(first) == jobs.blob


def test_a_specification_that_returns_from_a_node_is_stored(store):
    jobs = SharingJobs(store)
    record = jobs.add_job("job")
    corrupt_values(store, "file-lists/", "000000")
    jobs.archive.execute_request(RestoreJobs(["job"]))
    write = build_change(
        RecordWrite(expected=None, record=record), blobs={record.specification_id: jobs.blob}
    )
    assert classify_write(write) is not CallKind.BATCH
    jobs.metadata.write_record(jobs.term, write)
    assert jobs.read_specification(record) == jobs.blob


def test_no_block_is_deleted_while_a_list_of_used_blocks_is_corrupt(store):
    metadata = Metadata(store)
    attachments = AttachmentStore(metadata, begin_term(metadata))
    attachments.write_block("0" * 32, b"block")
    attachments.retain_blocks("job", ["0" * 32])
    corrupt_values(store, "attachments/jobs/")
    assert [attachments.delete_unused_blocks() for _ in range(2)] == [set(), set()]


def test_an_sqlite_file_that_no_rebuild_repairs_is_left_as_it_is(tmp_path):
    path = tmp_path / "metadata.sqlite"
    with contextlib.closing(SqliteStore(path)) as store:
        store.apply(Transaction(puts={"key": b"value"}))
    with contextlib.closing(sqlite3.connect(path)) as database:
        query = "SELECT rootpage FROM sqlite_master WHERE name = 'revision'"
        (page_number,) = database.execute(query).fetchone()
        (page_bytes,) = database.execute("PRAGMA page_size").fetchone()
    content = bytearray(path.read_bytes())
    content[(page_number - 1) * page_bytes] ^= 64
    path.write_bytes(content)
    with pytest.raises(MetadataUnavailableError, match="move this corrupt file"):
        SqliteStore(path)
    assert path.read_bytes() == content
