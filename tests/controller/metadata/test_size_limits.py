"""The documented limits fit etcd's transactions, and a full etcd recovers."""

import contextlib
import random
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from soapstone.controller.environment import RecordWrite
from soapstone.controller.metadata import etcd_scrub
from soapstone.controller.metadata.checksummed_store import ALL_KEYS
from soapstone.controller.metadata.etcd_member import MissingRevisionError, RangeResult
from soapstone.controller.metadata.etcd_store import EtcdStore
from soapstone.controller.metadata.layout import Metadata
from soapstone.controller.metadata.store import MAX_OPERATIONS, MAX_VALUE_BYTES, Transaction
from soapstone.protocol.checkpoint import CheckpointMetadata, StateKey
from soapstone.protocol.record import Pin, StoredCheckpoint
from soapstone.protocol.registry import Account, Quarantine, Registry, Reservation
from tests.support.etcd import EtcdCluster, call_until_available
from tests.support.metadata_writes import begin_term, build_change, build_creation, build_row

PIN_COUNT = 301  # 100 of users, 100 origins, 64 kept steps, 32 of `keep_steps` and 5 backups.


@pytest.fixture
def metadata(store):
    return Metadata(store)


def test_a_full_batch_settles_after_a_timeout(metadata):
    term = begin_term(metadata)
    writes = []
    for index in range(MAX_OPERATIONS - 1):
        record = replace(build_creation().record, job_id=f"job-{index}")
        creation = RecordWrite(expected=None, record=record)
        metadata.write_record(term, creation)
        writes.append(build_change(creation, generation=1))
    metadata.replace_records(term, writes)
    metadata.replace_records(term, writes)
    assert {record.generation for record in metadata.read_records()} == {1}


def test_a_record_with_every_pin_and_skipped_range_is_written_and_released(metadata):
    skip_steps = tuple((2**33 + 7 * index, 2**33 + 7 * index + 1) for index in range(256))
    pins = []
    for step in range(PIN_COUNT):
        checkpoint = CheckpointMetadata(
            key=StateKey(step, 1),
            chunk_count=1,
            job_hash="0" * 32,
            row=build_row(step),
            skip_steps=skip_steps,
        )
        pins.append(Pin(f"{step:0200}", StoredCheckpoint(checkpoint, f"{step:032}")))
    term = begin_term(metadata)
    write = build_creation()
    metadata.write_record(term, write)
    write = build_change(
        write, blobs={pin.stored.placement_id: b"1" for pin in pins}, pins=tuple(pins)
    )
    metadata.write_record(term, write)
    write = build_change(write, generation=2)
    metadata.replace_records(term, [write])
    assert metadata.load_jobs()[0][0] == write.record
    metadata.write_record(term, build_change(write, pins=()))
    assert len(metadata.store.read_range("blobs/", "", 1000)) == 1


def test_a_registry_with_every_account_reservation_and_quarantine_is_written(metadata):
    generator = random.Random(0)
    names = [generator.randbytes(32).hex() for _ in range(1000)]
    versions = dict.fromkeys(names, 2**50)
    registry = Registry(
        accounts={name: Account(generator.randbytes(32).hex()) for name in names},
        account_ids=versions,
        reservations={
            name: Reservation(users=tuple(generator.sample(names, 50)), node_count=1)
            for name in names[:100]
        },
        quarantines={f"node{index}": Quarantine("reason " * 40, 1.0) for index in range(1000)},
    )
    term = begin_term(metadata)
    metadata.write_registry(term, registry)
    metadata.write_registry(term, replace(registry, sequence=1))
    assert metadata.load_registry() == replace(registry, sequence=1)


@pytest.mark.process
def test_writes_continue_after_old_revisions_have_raised_the_nospace_alarm(tmp_path):
    with (
        EtcdCluster(tmp_path, 1, arguments=[f"--quota-backend-bytes={2**24}"]) as cluster,
        contextlib.closing(EtcdStore(cluster.options)) as store,
    ):
        for index in range(100):
            call_until_available(store.apply, Transaction(puts={"key": bytes([index]) * 400_000}))
        assert call_until_available(store.read_value, "key")[0] == 99


class CompactedMember:
    """An intact member that answers at `revision`, and has compacted every earlier one."""

    def __init__(self, revision):
        self._revision = revision

    def read_ranges(self, ranges, revision=None):
        if revision is not None:
            raise MissingRevisionError("etcdserver: mvcc: required revision has been compacted")
        return RangeResult([("pulse", b"%d" % self._revision)], [self._revision], self._revision)


def test_a_compaction_during_a_comparison_blames_no_member():
    members = [CompactedMember(revision) for revision in (5, 5, 6)]
    assert etcd_scrub._find_minority(etcd_scrub._read_page(members, ALL_KEYS)) == []


class MemberWithLargeValues:
    endpoint = "member"
    entries = tuple((f"blobs/{index:03}", bytes(MAX_VALUE_BYTES)) for index in range(70))
    max_response_bytes = 0

    def read_ranges(self, ranges):
        ((start, _, limit),) = ranges
        entries = [entry for entry in self.entries if entry[0] >= start][:limit]
        self.max_response_bytes = max(self.max_response_bytes, MAX_VALUE_BYTES * len(entries))
        return RangeResult(entries, [1] * len(entries), 1)


def test_a_comparison_of_members_reads_large_values_in_bounded_pages():
    members = [MemberWithLargeValues() for _ in range(3)]
    store = SimpleNamespace(members=members, corrupt_members={}, compared_at=0.0)
    list(etcd_scrub.scrub_pages(store))
    assert store.compared_at > 0
    assert members[0].max_response_bytes <= 16 << 20
