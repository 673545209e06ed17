"""Metadata of versions 1 to 3 is checked against the nodes, and then converted."""

import pytest
from msgspec.msgpack import decode, encode
from msgspec.structs import asdict, replace

from soapstone.controller.backups.backup_schedule import list_missing_steps
from soapstone.controller.environment import ReadIndex
from soapstone.controller.metadata.archive import ArchiveStore, get_entry_key
from soapstone.controller.metadata.blobs import get_blob_prefix, get_part_key
from soapstone.controller.metadata.checksummed_store import ALL_KEYS
from soapstone.controller.metadata.history import get_row_key
from soapstone.controller.metadata.layout import Metadata, Term, get_archived_key
from soapstone.controller.metadata.store import Transaction
from soapstone.controller.records.ancestry import find_inherited_suspicion
from soapstone.controller.upgrade import migration
from soapstone.controller.upgrade.migration import upgrade_store
from soapstone.controller.upgrade.upgrade_check import explain_upgrade_wait
from soapstone.protocol.api import JobStatus, Specification
from soapstone.protocol.archive import ArchiveTotals, format_sort_key
from soapstone.protocol.checkpoint import CheckpointMetadata, StateKey
from soapstone.protocol.encoding import compress_value, decompress_value
from soapstone.protocol.identity import hash_bytes
from soapstone.protocol.record import JobRecord, Origin, Pin, StoredCheckpoint
from soapstone.protocol.registry import Quarantine
from soapstone.protocol.versions import VERSIONS
from soapstone.protocol.witness import ReplicaStatus, WitnessHello
from soapstone.spec.job import Ancestor
from tests.support.history import generate_row
from tests.support.simulation.training import build_job
from tests.support.simulation.world import build_node

NODE_NAMES = ("node0", "node1", "node2", "node3")
LINEAGE = ((0, 0), (50, 52))


class LegacyMetadata:
    """Writes values as metadata `version` did. Keywords are fields, also of dropped ones."""

    def __init__(self, store, version=3):
        self.store = store
        self.version = version
        self.totals = ArchiveTotals()
        nodes = {f"nodes/{name}": encode(build_node(name)) for name in NODE_NAMES}
        self.put_values({"version": b"%d" % version, "term": encode(Term(7, "old")), **nodes})

    def put_values(self, puts):
        apply = self.store.apply_stored if self.version == 1 else self.store.apply
        apply(Transaction(puts=puts))

    def add_job(self, job_id, step=20, job=None, is_archived=False, **fields):
        job = job or build_job()
        blob = compress_value(Specification(job))
        row = replace(generate_row(step), committed_at=100.0)
        checkpoint = CheckpointMetadata(
            key=StateKey(step, 1), chunk_count=1, job_hash="hash", row=row
        )
        record = JobRecord(
            job_id=job_id,
            name=job_id,
            submitted_at=fields.pop("submitted_at", 10.0),
            start_step=0,
            last_step=job.last_step,
            specification_id=hash_bytes(blob),
            generation=3,
            state=fields.pop("state", "cancelled" if is_archived else "running"),
            latest=StoredCheckpoint(checkpoint, "placement"),
            submission_hash="hash",
        )
        values = asdict(record) | {"is_rebuilding": False, "lineage": LINEAGE} | fields
        puts = {
            get_part_key(get_blob_prefix(job_id, record.specification_id), 0): blob,
            get_row_key(job_id, step): encode(row),
        }
        if is_archived:
            puts[get_archived_key(job_id)] = compress_value(values)
            puts |= self._build_entry(record, fields.get("is_deleted", False))
        else:
            puts[f"jobs/{job_id}"] = encode(values)
        self.put_values(puts)
        return record

    def _build_entry(self, record, is_deleted):
        """Return the puts of an entry of version 2, which has no ancestors or verdicts."""
        status = dict.fromkeys(JobStatus.__struct_fields__[:20], None) | {
            "job_id": record.job_id,
            "name": record.name,
            "state": record.state,
            "is_input_error": False,
            "nodes": (),
            "step": record.step,
            **dict.fromkeys(("submitted_at", "generation", "start_step", "last_step"), 0),
            **dict.fromkeys(("step_fraction", "recovery_count", "peak_memory_bytes"), 0),
        }
        entry = {
            "job_id": record.job_id,
            "sort_key": format_sort_key(record.submitted_at, record.job_id),
            "owner": record.owner,
            "state": None if is_deleted else record.state,
            "status": encode(status),
            "ancestors": None,
        }
        count = self.totals.job_counts.get(record.state, 0) + (not is_deleted)
        self.totals = ArchiveTotals(self.totals.sequence + 1, {record.state: count})
        return {get_entry_key(record): compress_value(entry), "archive/totals": encode(self.totals)}

    def set_registry(self, **fields):
        self.put_values({"registry": encode(fields)})


def build_hellos(names=NODE_NAMES, **fields):
    status = ReplicaStatus(replica_id="new")
    return {
        name: WitnessHello(
            versions=VERSIONS, name=name, host=name, rack=None, status=status, **fields
        )
        for name in names
    }


def read_entries(store):
    return store.read_stored([ALL_KEYS])[0]


def read_index(store):
    archive = ArchiveStore(Metadata(store), Term(0, ""))
    return {entry.job_id: entry for entry in archive.execute_request(ReadIndex("")).entries}


def upgrade_job(store, job_id):
    upgrade_store(store)
    return Metadata(store).read_record(job_id)


def build_backed_up_job():
    settings = replace(build_job().checkpoint, backup_url="/backups", backup_every=5)
    return build_job(checkpoint=settings)


@pytest.mark.parametrize("version", [1, 2, 3])
def test_the_upgrade_waits_for_all_hosts_but_one_and_writes_nothing(store, version):
    LegacyMetadata(store, version).add_job("job")
    entries = read_entries(store)
    assert "node2, node3" in explain_upgrade_wait(store, build_hellos(NODE_NAMES[:2]))
    assert explain_upgrade_wait(store, build_hellos(NODE_NAMES[:3])) is None
    assert read_entries(store) == entries
    assert upgrade_job(store, "job").step == 20
    assert explain_upgrade_wait(store, {}) is None


def test_drained_nodes_and_those_that_an_embedded_cluster_omits_are_not_awaited(store):
    LegacyMetadata(store).set_registry(drained_nodes=("node1",))
    hellos = build_hellos(["node0"])
    assert "node1" not in explain_upgrade_wait(store, hellos)
    assert explain_upgrade_wait(store, hellos, drained_names=["node2"]) is None
    assert explain_upgrade_wait(store, hellos, max_node_count=1) is None
    assert explain_upgrade_wait(store, build_hellos(NODE_NAMES[:3]), max_node_count=4)


@pytest.mark.parametrize(
    ("fields", "is_ahead"),
    [
        ({"legacy_jobs": {"job": (20, 52), "archived": (19, 0), "deleted": (25, 99)}}, False),
        ({"legacy_jobs": {"job": (21, 52)}}, True),
        ({"legacy_jobs": {"archived": (21, None)}}, True),
        ({"legacy_jobs": {"job": (20, 53)}}, True),
        ({"legacy_jobs": {"unknown": (-1, 0)}}, True),
        ({"legacy_jobs": {"unknown": (20, None)}}, False),
        ({"legacy_jobs": {"unknown": (20, 0)}, "has_other_secret": True}, True),
        (
            {"legacy_registry": encode({"registry": {"account_versions": {"a": 5}}}) + bytes(32)},
            False,
        ),
        (
            {"legacy_registry": encode({"registry": {"account_versions": {"a": 6}}}) + bytes(32)},
            True,
        ),
        ({"legacy_registry": b"corrupt"}, False),
    ],
)
def test_a_node_that_is_ahead_of_the_metadata_prevents_the_upgrade(store, fields, is_ahead):
    legacy = LegacyMetadata(store)
    legacy.add_job("job")
    legacy.add_job("archived", is_archived=True)
    legacy.add_job("deleted", is_deleted=True)
    legacy.set_registry(account_versions={"a": 5})
    reason = explain_upgrade_wait(store, build_hellos() | build_hellos(["node1"], **fields))
    assert (reason is not None) == is_ahead
    assert not is_ahead or ("node1" in reason and "previous release" in reason)


def test_a_directory_of_another_cluster_prevents_no_upgrade(store):
    LegacyMetadata(store)
    foreign = build_hellos(["foreign"], legacy_jobs={"job": (20, 0)}, has_other_secret=True)
    assert explain_upgrade_wait(store, build_hellos() | foreign) is None


def test_version_4_keeps_its_values_and_bars_its_controllers(store):
    values = {"jobs/job": b"record", "position": b"head", "registry": b"registry"}
    term = Term(7, "old", "token", metadata_version=4)
    store.apply(Transaction(puts={"version": b"4", "term": encode(term), **values}))
    assert explain_upgrade_wait(store, {}) is None
    upgrade_store(store)
    expected = {"version": b"5", "term": encode(replace(term, metadata_version=5)), **values}
    assert dict(store.read_range("", "", 10)) == expected


def test_an_unfinished_restore_prevents_the_upgrade(store):
    legacy = LegacyMetadata(store)
    legacy.put_values({"restored": b"ROLLBACK\0node1", "epoch": b"5"})
    assert "it was restored" in explain_upgrade_wait(store, build_hellos())
    legacy.put_values({"restored": b"RESTART"})
    legacy.add_job("job", missing_rows=(3, 19))
    assert "history of job job" in explain_upgrade_wait(store, build_hellos())
    legacy.add_job("job")
    assert explain_upgrade_wait(store, build_hellos()) is None
    upgrade_store(store)
    assert store.read_prefixes(["restored", "epoch"]) == []


@pytest.mark.parametrize("failing_index", [1, 2, 3])
def test_an_interrupted_migration_continues_to_the_same_values(store, monkeypatch, failing_index):
    def fail_batch(name, index):
        if index == failing_index:
            raise KeyboardInterrupt

    legacy = LegacyMetadata(store)
    for index in range(6):
        fields = {"submission_hash": None, "is_archived": index >= 3}
        legacy.add_job(f"job{index}", job=build_backed_up_job(), **fields)
    legacy.set_registry(min_generation=1000)
    monkeypatch.setattr(migration, "RECORDS_PER_BATCH", 2)
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(migration, "reach_failpoint", fail_batch)
        upgrade_store(store)
    assert store.read_value("version") == b"3-to-4"
    upgrade_store(store)
    records = Metadata(store).read_records()
    assert [item.generation for item in records] == [1000] * 6
    assert [item.missing_backups.count for item in records] == [4] * 3 + [3] * 3
    assert all(b"lineage" not in value for _, value in read_entries(store))
    assert Metadata(store).read_term().metadata_version == 5


@pytest.mark.parametrize(
    ("fields", "missing_steps", "pin_names"),
    [
        ({}, (5, 10, 15, 20), []),
        ({"is_archived": True}, (5, 10, 15), ["backup-20"]),
        ({"unrecorded_backups": (5, 11, 5)}, (5, 10), []),
        ({"state": "failed", "unrecorded_backups": (0, 0, 1)}, (), []),
        ({"state": "failed", "submission_hash": "hash"}, (), []),
    ],
)
def test_backups_that_version_1_may_have_skipped_are_checked(
    store, fields, missing_steps, pin_names
):
    fields = {"submission_hash": None} | fields
    LegacyMetadata(store).add_job("job", job=build_backed_up_job(), **fields)
    record = upgrade_job(store, "job")
    assert list_missing_steps(record.missing_backups) == missing_steps
    assert [pin.name for pin in record.pins] == pin_names
    assert read_index(store) == {}


def test_a_rebuild_of_version_1_continues(store):
    LegacyMetadata(store, 1).add_job("job", is_rebuilding=True)
    rebuild = upgrade_job(store, "job").recomputation
    assert (rebuild.purpose, rebuild.step, rebuild.last_step) == ("rebuild", 0, 20)
    assert rebuild.is_active


@pytest.mark.parametrize(("submitted_at", "has_digest"), [(200.0, True), (50.0, False)])
def test_an_archived_child_gains_its_ancestors_and_origin_digest(store, submitted_at, has_digest):
    legacy = LegacyMetadata(store, 2)
    parent = legacy.add_job("parent", is_archived=True)
    fields = {"origin": Origin("parent", 20), "start_step": 20, "submitted_at": submitted_at}
    legacy.add_job("child", step=25, is_archived=True, **fields)
    upgrade_store(store)
    child = decompress_value(store.read_value(get_archived_key("child")), JobRecord)
    assert child.origin_digest == (parent.latest.checkpoint.row.digest if has_digest else None)
    assert read_index(store)["child"].ancestors == child.ancestors == (Ancestor("parent", 20),)
    assert decode(read_index(store)["child"].status, type=JobStatus).step == 25


def test_an_archived_tombstone_gains_its_verdict_and_the_time_of_its_deletion(store):
    legacy = LegacyMetadata(store, 2)
    legacy.add_job("job", is_archived=True, is_deleted=True, wrong_step=14)
    quarantines = {"early": Quarantine("", 200.0), "late": Quarantine("", 400.0)}
    legacy.set_registry(deleted_jobs=[(300.0, "job", 10.0, "operator")], quarantines=quarantines)
    upgrade_store(store)
    entry = read_index(store)["job"]
    assert (entry.wrong_step, entry.deleted_steps.committed_at) == (14, 300.0)
    assert entry.examined_quarantine_ids == (("early", 200.0),)


def test_states_that_a_restore_could_not_list_stay_stored(store):
    legacy = LegacyMetadata(store)
    latest = legacy.add_job("plain").latest
    legacy.add_job("deferred", deferred_pins=(Pin("best", latest),))
    legacy.add_job("protected", protected_steps=(5, 20))
    upgrade_store(store)
    generations = {r.job_id: r.protected_generation for r in Metadata(store).read_records()}
    assert generations == {"plain": 0, "deferred": 3, "protected": 3}


def test_lost_steps_become_suspect_except_for_children_of_retained_steps(store):
    legacy = LegacyMetadata(store)
    for job_id, committed_at in (("lost", 50.0), ("retrained", 150.0)):
        legacy.add_job(job_id, ancestors=[("parent", 18, 10.0, committed_at)])
    verdict = (10.0, None, None, None, False, 100.0, (6, 30, 20.0), ())
    legacy.set_registry(verdicts={format_sort_key(10.0, "parent"): verdict})
    upgrade_store(store)
    verdicts = Metadata(store).load_registry().verdicts
    suspicions = {
        record.job_id: find_inherited_suspicion(record.ancestors, verdicts, None)
        for record in Metadata(store).read_records()
    }
    assert (suspicions["lost"].steps, suspicions["retrained"]) == ((6, 18), None)


def test_a_wrong_step_that_only_the_registry_has_fails_its_archived_job(store):
    legacy = LegacyMetadata(store)
    legacy.add_job("job", is_archived=True, state="finished")
    legacy.set_registry(verdicts={"job": (10.0, 14)})
    record = upgrade_job(store, "job")
    assert (record.state, record.wrong_step) == ("failed", 14)
