"""What a store keeps for a restore of the metadata is acknowledged only once it is on the disk."""

import errno
import queue
import threading
from contextlib import suppress
from pathlib import Path

import pytest
from msgspec.structs import replace

from soapstone.protocol import messages
from soapstone.protocol.checkpoint import Checkpoint, HistoryRow, StateKey
from soapstone.protocol.identity import hash_bytes
from soapstone.protocol.record import JobRecord, Manifest
from soapstone.protocol.registry import Deletion
from soapstone.spec.metrics import StepMetrics
from soapstone.storage.append_log import append_values, compress_log, read_values
from soapstone.storage.service import StoreService
from soapstone.storage.store import ChunkStore
from tests.support.stores import fail_call

JOB = {"job_id": "job", "generation": 1}


@pytest.fixture
def service(tmp_path):
    service = StoreService(ChunkStore(tmp_path, "node", 600, print), "secret", 600)
    call_service(service, messages.Fence(**JOB))
    yield service
    service.close()


def call_service(service, request):
    answers = queue.SimpleQueue()
    service.submit_request(request, answers.put)
    return answers.get()


def build_checkpoint(step):
    row = HistoryRow(
        metrics=StepMetrics(step, 1 / step, 1.0, 0.001, 32),
        digest=f"{step:032x}",
        generation=1,
        node_count=2,
        committed_at=float(step),
        step_seconds=0.1,
    )
    return Checkpoint(key=StateKey(step, 1), chunk_count=1, job_hash="hash", row=row)


def build_record(specification):
    return JobRecord(
        job_id="job",
        name="name",
        submitted_at=0.0,
        start_step=0,
        last_step=1,
        specification_id=hash_bytes(specification),
    )


@pytest.mark.parametrize("fsync_count", [0, 2], ids=["specification", "manifest"])
def test_a_full_disk_keeps_the_previous_manifest(service, tmp_path, monkeypatch, fsync_count):
    old, new = (
        messages.StoreManifest(**JOB, record=build_record(content), specification=content)
        for content in (b"old", b"new")
    )
    assert call_service(service, old).is_durable
    with monkeypatch.context() as patch:
        fail_call(patch, "fsync", errno.ENOSPC, fsync_count)
        assert not call_service(service, new).is_durable
    assert not list(tmp_path.rglob("*.partial"))
    monkeypatch.setattr(JobRecord, "is_ancestor_of", lambda *_: False)
    inventory = call_service(service, messages.Fence(**JOB, lineage=()))
    assert inventory.manifest == Manifest(old.record, b"old")


def test_a_manifest_is_acknowledged_only_with_its_specification(service):
    record = build_record(b"specification")
    request = messages.StoreManifest(**JOB, record=record, specification=None)
    complete = replace(request, specification=b"specification")
    requests = [request, replace(complete, generation=2), complete, request]
    assert [call_service(service, item).is_durable for item in requests] == [0, 0, 1, 1]


def test_the_row_of_every_retain_can_be_read(service):
    checkpoints = [build_checkpoint(step) for step in range(995, 1005)]
    for checkpoint in checkpoints:
        service.submit_request(messages.Retain(**JOB, confirmed=checkpoint), print)
    pages = [call_service(service, messages.ReadRows(**JOB, page=page)).rows for page in range(3)]
    rows = tuple(checkpoint.row for checkpoint in checkpoints)
    assert pages == [rows[:5], rows[5:], ()]


def test_deletions_outlast_the_registry_that_listed_them(service):
    deletions = [Deletion(float(index), f"job{index}", 0.0, "ada") for index in range(3)]
    for index in range(2):
        request = messages.StoreRegistry(registry=b"", deletions=deletions[index : index + 2])
        assert call_service(service, request).is_durable
    assert sorted(call_service(service, messages.ReadDeletions()).deletions) == deletions


def test_copied_deletions_are_logged_once(service):
    deletions = [Deletion(0.0, f"job{index}", 0.0, "ada") for index in range(3)]
    known = (replace(deletions[0], deleted_at=1.0, submitted_at=1e-8),)
    for request in (known, deletions, deletions):
        assert call_service(service, messages.StoreDeletions(deletions=request)).is_durable
    logged = call_service(service, messages.ReadDeletions()).deletions
    assert sorted(item.job_id for item in logged) == ["job0", "job1", "job2"]


def build_manifest_request(version):
    record = JobRecord(
        job_id="job",
        name="name",
        submitted_at=0.0,
        start_step=0,
        last_step=1,
        specification_id=hash_bytes(b"specification"),
        lineage=((0, version),),
    )
    return messages.StoreManifest(**JOB, record=record, specification=b"specification")


def test_the_manifests_of_queued_fences_are_read_concurrently(service, monkeypatch):
    barrier, answers = threading.Barrier(8, timeout=30), queue.SimpleQueue()

    def wait_for_other_reads(path):
        barrier.wait()

    monkeypatch.setattr(service.manifests, "_read_file", wait_for_other_reads)
    for index in range(barrier.parties):
        service.submit_request(messages.Fence(job_id=f"job{index}", generation=1), answers.put)
    assert len({answers.get().job_id for _ in range(barrier.parties)}) == barrier.parties
    assert not barrier.broken


def test_a_write_invalidates_a_prefetched_manifest(service):
    call_service(service, build_manifest_request(1))
    inventory = call_service(service, messages.Fence(**JOB))
    service.manifests.prefetch_manifest("job")
    service.manifests._prefetched["job"].result()
    call_service(service, build_manifest_request(2))
    assert service.manifests.attach_manifest(inventory, None).manifest_version == 2


def test_copied_rows_fill_the_gap_before_the_logged_ones(service):
    def store_rows(last_step, steps=(), generation=1):
        rows = tuple(build_checkpoint(step).row for step in steps)
        request = messages.StoreRows(**JOB, last_step=last_step, rows=rows)
        return call_service(service, replace(request, generation=generation)).last_step

    for step in (1002, 1003):
        service.manifests.store_row(messages.Retain(**JOB, confirmed=build_checkpoint(step)))
    assert store_rows(990) == 990
    assert store_rows(999, range(991, 1000), generation=2) is None
    assert store_rows(999, range(991, 1000)) == store_rows(990) == 999
    assert store_rows(1002, range(1000, 1003)) == store_rows(990) == 1003
    pages = [call_service(service, messages.ReadRows(**JOB, page=page)).rows for page in (0, 1)]
    assert sorted(row.metrics.step for rows in pages for row in rows) == list(range(991, 1004))


def test_rows_beyond_a_gap_are_logged_in_their_own_page(service):
    rows = (build_checkpoint(1002).row,)
    assert call_service(service, messages.StoreRows(**JOB, last_step=5, rows=rows)).last_step == 5
    assert call_service(service, messages.ReadRows(**JOB, page=1)).rows == rows


def test_an_unreadable_page_differs_from_an_absent_one(service):
    request = messages.ReadRows(**JOB, page=0)
    assert not call_service(service, request).has_read_error
    service.store.get_rows_path("job", 0).mkdir()
    assert call_service(service, request).has_read_error


@pytest.mark.parametrize("unreadable_name", ["log", "log.zlib"])
def test_a_read_error_during_compression_loses_no_value(tmp_path, monkeypatch, unreadable_name):
    path, read_bytes = tmp_path / "log", Path.read_bytes

    def read_or_fail(file_path):
        if file_path.name == unreadable_name:
            raise OSError(errno.EIO, "Input/output error")
        return read_bytes(file_path)

    append_values(path, [1, 2])
    compress_log(path)
    append_values(path, [3])
    with monkeypatch.context() as patch, suppress(OSError):
        patch.setattr(Path, "read_bytes", read_or_fail)
        compress_log(path)
    assert read_values(path, int) == [1, 2, 3]


def mark_log_unchecked(service):
    """Log the steps 1 to 3, and return the `Retain` after a restore that deletes them."""
    for step in (1, 2, 3):
        service.submit_request(messages.Retain(**JOB, confirmed=build_checkpoint(step)), print)
    latest = build_checkpoint(4)
    latest = replace(latest, key=StateKey(4, 9), row=replace(latest.row, generation=9))
    call_service(
        service, messages.Fence(job_id="job", generation=9, latest=latest, min_generation=8)
    )
    return messages.Retain(job_id="job", generation=9, confirmed=latest)


def test_a_log_is_not_counted_before_the_deletion_of_a_superseded_retain(service):
    retain = mark_log_unchecked(service)
    is_submitted, answers = threading.Event(), queue.SimpleQueue()
    service.submit_request(messages.ReadDeletions(), lambda _: is_submitted.wait())
    count_request = messages.StoreRows(job_id="job", generation=9, last_step=0)
    for request in (retain, count_request, replace(retain)):
        service.submit_request(request, answers.put)
    is_submitted.set()
    assert answers.get().last_step == 0


def test_a_log_is_not_counted_after_its_deletion_has_failed(service, monkeypatch):
    retain = mark_log_unchecked(service)
    monkeypatch.setattr(service.store, "apply_retain", lambda *_: False)
    service.submit_request(retain, print)
    request = messages.StoreRows(job_id="job", generation=9, last_step=0)
    assert call_service(service, request).last_step is None
