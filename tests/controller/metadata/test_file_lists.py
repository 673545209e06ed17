"""The jobs of a sweep store, read, hold and decode their list of token files once."""

import random
from contextlib import closing

import msgspec
import pytest
from msgspec.structs import replace

from soapstone.controller.metadata.blobs import read_blobs
from soapstone.controller.metadata.layout import Metadata
from soapstone.controller.metadata.sqlite_store import SqliteStore
from soapstone.controller.metadata.store import DeposedError, MetadataUnavailableError, Transaction
from soapstone.controller.records.specification import _decode_blob
from soapstone.protocol import specification_blobs
from soapstone.protocol.api import Specification
from soapstone.protocol.encoding import decompress_value
from soapstone.protocol.identity import hash_bytes
from soapstone.protocol.specification_blobs import (
    compress_specification,
    decode_segments,
    split_segments,
)
from tests.support.commands import wait_until
from tests.support.metadata_writes import build_blob, build_sweep_job, build_write
from tests.support.threaded_controller import ThreadedController

PREFIXES = ["blobs/", "file-list"]


def test_a_takeover_reads_the_file_list_of_a_sweep_once(tmp_path, monkeypatch):
    jobs = {}
    stored_bytes = []
    with ThreadedController(tmp_path) as controller:
        for job in map(build_sweep_job, range(3)):
            jobs[controller.client.submit_job(job)] = job
            stored_bytes.append(sum(len(v) for _, v in controller.store.read_prefixes(PREFIXES)))
    assert stored_bytes[-1] < 2 * stored_bytes[0]
    decoded_lists = []
    decode_files = specification_blobs.decode_files
    specification_blobs._decode_file_list.cache_clear()
    _decode_blob.cache_clear()
    monkeypatch.setattr(
        specification_blobs, "decode_files", lambda *a: decoded_lists.append(a) or decode_files(*a)
    )
    with ThreadedController(tmp_path) as controller:
        assert {job_id: controller.client.get_job(job_id) for job_id in jobs} == jobs
        assert len(decoded_lists) == 1
        machines = controller.controller.active.coordinator.jobs.values()
        segments = [m.writer.blobs.get_segments(m.record.specification_id) for m in machines]
        assert len({id(item.file_list) for item in segments}) == 1
        for job_id in jobs:
            controller.client.cancel_job(job_id)
            controller.client.delete_job(job_id)
        wait_until(lambda: not controller.store.read_prefixes(PREFIXES))


def test_a_blob_decodes_whole_also_if_its_list_occurs_twice():
    job = build_sweep_job(0)
    config = msgspec.msgpack.decode(msgspec.msgpack.encode({"files": job.data.files}))
    for model, has_segments in ((job.model, True), (replace(job.model, config=config), False)):
        specification = Specification(replace(job, model=model, validation=job.data))
        blob = compress_specification(specification)
        assert decompress_value(blob, Specification) == specification
        assert bool(segments := split_segments(blob)) == has_segments
        assert not segments or decode_segments(segments) == specification


class LateStore(SqliteStore):
    """Times out at random, and applies those transactions before any later call."""

    def __init__(self, path, generator):
        super().__init__(path)
        self.generator = generator
        self.delayed = []

    def apply(self, transaction):
        while self.delayed and self.generator.random() < 0.3:
            super().apply(self.delayed.pop(self.generator.randrange(len(self.delayed))))
        if self.generator.random() < 0.2:
            self.delayed.append(transaction)
            raise MetadataUnavailableError("timeout")
        return super().apply(transaction)


def repeat_call(function, *arguments):
    while True:
        try:
            return function(*arguments)
        except MetadataUnavailableError:
            continue


@pytest.mark.parametrize("seed", range(5))
def test_a_list_lasts_as_long_as_its_jobs_despite_late_transactions(tmp_path, seed):
    generator = random.Random(seed)
    blobs = [build_blob(index, corpus) for index in range(2) for corpus in "ab"]
    with closing(LateStore(tmp_path / "db", generator)) as store:
        metadata = Metadata(store)
        records = {}
        term = repeat_call(metadata.begin_term, metadata.read_leadership(), "a")

        def write_job(job_id, blob):
            write = build_write(job_id, records.pop(job_id, None), blob)
            repeat_call(metadata.write_record, term, write)
            records.update({job_id: write.record} if blob else {})

        for index in range(60):
            job_id = generator.choice([*records, f"job-{index}"])
            choices = [*blobs, *[None] * 3 * (job_id in records)]
            write_job(job_id, generator.choice(choices))
            if generator.random() < 0.5:
                repeat_call(metadata.release_file_lists, term)
            for table in read_blobs(store, list(records.values())):
                assert all(hash_bytes(blob) == key for key, blob in table.items())
        for job_id in list(records):
            write_job(job_id, None)
        while repeat_call(metadata.release_file_lists, term):
            pass
        assert store.read_prefixes(PREFIXES) == []


@pytest.mark.parametrize("suffix", ["count", "data/000000"])
def test_a_corrupt_list_returns_with_one_blob_and_a_corrupt_count_deletes_nothing(tmp_path, suffix):
    with closing(SqliteStore(tmp_path / "db")) as store:
        metadata = Metadata(store)
        blob = build_blob(0)
        term = metadata.begin_term(metadata.read_leadership(), "a")
        writes = [build_write(job_id, None, blob) for job_id in "ab"]
        for write in writes:
            metadata.write_record(term, write)
        key = f"file-lists/{split_segments(blob).file_list_id}/{suffix}"
        store.apply_stored(Transaction(puts={key: b"a corrupt value"}))
        restoration = build_write("a", writes[0].record, blob)
        metadata.write_record(term, restoration)
        metadata.write_record(term, build_write("a", restoration.record, None))
        assert metadata.release_file_lists(term)
        assert read_blobs(store, [writes[1].record]) == [writes[1].blobs]
        metadata.begin_term(metadata.read_leadership(), "b")
        with pytest.raises(DeposedError):
            metadata.write_record(term, build_write("c", None, blob))
