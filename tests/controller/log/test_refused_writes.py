"""A write that can never succeed fails its caller, and no other."""

import random

import pytest
from msgspec.structs import replace

from soapstone.controller.environment import ArchiveJobs
from soapstone.controller.metadata.archive import ArchiveStore
from soapstone.controller.metadata.blobs import read_blobs
from soapstone.controller.metadata.compaction import compact_next_job
from soapstone.controller.metadata.etcd_store import EtcdStore
from soapstone.controller.metadata.history import BLOCK_STEPS, pack_block, read_rows
from soapstone.controller.metadata.layout import Metadata
from soapstone.controller.metadata.store import (
    MAX_OPERATIONS,
    MAX_TRANSACTION_BYTES,
    MAX_VALUE_BYTES,
    Transaction,
    WriteRefusedError,
)
from soapstone.controller.records.tombstones import build_tombstone
from soapstone.protocol.api import Specification
from soapstone.protocol.encoding import compress_value
from soapstone.spec.job import InputFile, TokenFile
from tests.support.commands import wait_until
from tests.support.history import generate_row, store_rows
from tests.support.metadata_log import LogCluster
from tests.support.metadata_writes import begin_term, build_creation
from tests.support.simulation.metadata_store import MemoryStore
from tests.support.simulation.training import build_job
from tests.support.threaded_controller import ThreadedController
from tests.support.witnessed_cluster import WAITING_JOB

OVERSIZED = {
    "bytes": Transaction(puts={"large": bytes(2 << 20)}),
    "operations": Transaction(deleted_keys=tuple(map(str, range(2 * MAX_OPERATIONS)))),
}


def generate_text(byte_count):
    """Return text that compresses to about `byte_count` bytes."""
    return random.Random(byte_count).randbytes(byte_count).hex()


def find_largest_value(store):
    return max(map(len, store.entries.values()))


@pytest.mark.parametrize("transaction", OVERSIZED.values(), ids=OVERSIZED)
def test_the_log_refuses_an_oversized_transaction_and_continues(transaction):
    cluster = LogCluster()
    request = cluster.log.submit(transaction)
    cluster.write_entries({"small": b""})
    assert isinstance(request.refusal, WriteRefusedError)
    assert "large" not in cluster.store.entries


def test_a_refusal_of_the_store_fails_one_request_of_a_batch():
    cluster = LogCluster()
    apply = cluster.store.apply

    def refuse_one_key(transaction):
        if "b" in transaction.puts:
            raise WriteRefusedError("refused")
        return apply(transaction)

    cluster.store.apply = refuse_one_key
    requests = [cluster.log.submit(Transaction(puts={key: b""})) for key in "abc"]
    cluster.run_until(lambda: all(request.is_settled for request in requests))
    assert [request.refusal is not None for request in requests] == [False, True, False]
    assert {"a", "b", "c"} & cluster.read_replica("node0").keys() == {"a", "c"}


@pytest.mark.process
def test_etcd_accepts_what_the_log_admits_and_reports_its_refusals(etcd_options):
    store = EtcdStore(etcd_options)
    assert store.apply(Transaction(puts={"key": bytes(MAX_TRANSACTION_BYTES)})).is_applied
    for transaction in (*OVERSIZED.values(), Transaction(puts={"large": bytes(8 << 20)})):
        with pytest.raises(WriteRefusedError):
            store.apply(transaction)
    store.close()


def test_a_specification_too_large_to_compact_stays_in_its_parts():
    store = MemoryStore()
    metadata = Metadata(store)
    term = begin_term(metadata)
    files = tuple(TokenFile(InputFile(f"/{i}", 2, "0"), "uint16", 0, 1) for i in range(100))
    job = build_job(name=generate_text(2 << 20), data=replace(build_job().data, files=files))
    write = build_creation(blob := compress_value(Specification(job)))
    metadata.write_record(term, write)
    record = write.record
    ArchiveStore(metadata, term).execute_request(ArchiveJobs([(record, build_tombstone(record))]))
    assert compact_next_job(store, term)
    assert not compact_next_job(store, term)
    assert find_largest_value(store) <= MAX_VALUE_BYTES
    assert read_blobs(store, [record])[0][record.specification_id] == blob


@pytest.mark.parametrize("step_count", [BLOCK_STEPS - 10, 2 * BLOCK_STEPS + 50])
def test_rows_too_large_to_pack_stay_as_they_are(step_count):
    store = MemoryStore()
    rows = [
        replace(generate_row(step), digest=generate_text(20_000 + step))
        for step in range(1, step_count + 1)
    ]
    store_rows(store, "job", rows)
    while pack_block(store, "job", step_count, has_ended=True):
        pass
    assert find_largest_value(store) <= MAX_VALUE_BYTES
    assert read_rows(store, "job", 0, 1000) == rows


@pytest.mark.parametrize(
    "name", [generate_text(1 << 20), 7], ids=["too-large", "cannot-be-decoded"]
)
def test_a_record_that_cannot_be_stored_fails_only_its_job(tmp_path, name):
    with ThreadedController(tmp_path) as controller:
        client = controller.client
        failing_id, other_id = (client.submit_job(WAITING_JOB, idempotency_key=k) for k in "ab")

        def change_record(active):
            writer = active.coordinator.jobs[failing_id].writer
            writer.update(name=name)
            writer.flush()

        controller.call_in_loop(change_record)
        wait_until(lambda: client.get_status(failing_id).state == "failed")
        assert "cannot store this job" in client.get_status(failing_id).reason
        assert client.cancel_job(other_id).state == "cancelled"
