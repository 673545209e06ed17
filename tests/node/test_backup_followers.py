"""Backups whose parts several nodes write. The leader runs in this process."""

import threading
from contextlib import ExitStack, closing
from types import SimpleNamespace

import psutil
import pytest
import torch
from msgspec.structs import replace
from transformers import AutoModelForCausalLM

from soapstone.jobs.backup import MANIFEST_NAME, read_backup
from soapstone.models import weight_files, weights
from soapstone.models.build import build_graph
from soapstone.node import backup_leader, backup_process
from soapstone.node.backup_messages import FollowerTask, PartRequest
from soapstone.node.backup_parts import PartWriter
from soapstone.node.backup_service import BackupService
from soapstone.node.backups import back_up_state
from soapstone.optimizer.state import ChunkState
from soapstone.planner.planning import plan_job
from soapstone.protocol.checkpoint import ChunkShard
from soapstone.protocol.encoding import compress_broadcast, compress_value, decompress_value
from soapstone.protocol.messages import BackupFollower, WriteBackup
from soapstone.protocol.ranges import build_ranges
from soapstone.spec.job import Job
from soapstone.storage.errors import StoreError
from tests.support import stores
from tests.support.backups import run_backup_in_process
from tests.support.commands import wait_until
from tests.support.faults.recorder import compute_backup_digest
from tests.support.jobs import build_tiny_job
from tests.support.planning import describe_cluster, describe_job
from tests.support.s3 import serve_s3


@pytest.fixture
def nodes(tmp_path, monkeypatch):
    """A leader and two followers."""
    monkeypatch.setattr(weight_files, "MIN_BACKUP_FILE_ELEMENTS", 12_000)
    with ExitStack() as stack:
        nodes = [
            stack.enter_context(closing(stores.ServedStore(tmp_path / name))) for name in "abc"
        ]
        for node in nodes:
            node.apply_fence(1)
            node.server.follow_backup = BackupService(node.store, stores.SECRET).follow_backup
        yield nodes
        wait_until(lambda: not list_writers())


def list_writers():
    return [child for child in psutil.Process().children() if is_writer(child)]


def is_writer(process):
    try:
        return backup_process.__name__ in process.cmdline()
    except psutil.NoSuchProcess:
        return False


def store_state(nodes, tmp_path, family="llama", link_count=1):
    job = build_tiny_job(tmp_path, family)
    sizes = {chunk.number: chunk.region.element_count for chunk in build_graph(job).chunks}
    training = stores.LoggedTraining(stores.generate_states(sizes))
    key = training.write_chains(nodes[:2], link_count)
    return WriteBackup(
        job_id=stores.JOB_ID,
        generation=1,
        copy_id=1,
        source=stores.build_location(nodes[:2], key, sizes),
        job=compress_value(job),
        digest=stores.compute_digest(training.history[key.step], key.step),
        url=str(tmp_path / "backups/step"),
        followers=tuple(BackupFollower(node.name, node.address, 2**30) for node in nodes[1:]),
    )


def delay_leader(monkeypatch, condition):
    """Return the leader's parts. It writes none until `condition(queue)` holds."""
    take_part = backup_leader.PartQueue.take_part
    write_part = PartWriter.write_part
    indices = []

    def take_late(queue, name):
        if threading.current_thread() is threading.main_thread():
            wait_until(lambda: condition(queue))
        return take_part(queue, name)

    monkeypatch.setattr(backup_leader.PartQueue, "take_part", take_late)
    monkeypatch.setattr(
        PartWriter,
        "write_part",
        lambda writer, index, *paths: indices.append(index) or write_part(writer, index, *paths),
    )
    return indices


def check_backup(request, tmp_path):
    assert compute_backup_digest(tmp_path / "backups/step") == request.digest
    assert list(tmp_path.glob("backups/*")) == [tmp_path / "backups/step"]


@pytest.mark.parametrize(("family", "link_count"), [("gpt2", 1), ("qwen3_moe", 3)])
def test_the_parts_of_followers_restore_and_load_as_a_model(
    nodes, tmp_path, monkeypatch, family, link_count
):
    request = store_state(nodes, tmp_path, family, link_count)
    leader_parts = delay_leader(monkeypatch, lambda queue: len(queue.digests) >= 3)
    run_backup_in_process(nodes[0], request)
    check_backup(request, tmp_path)
    paths = list((tmp_path / "backups/step").glob("*.safetensors"))
    assert len(leader_parts) <= len(paths) - 3
    assert {path.stat().st_mode & 0o777 for path in paths} == {0o600}
    _, report = AutoModelForCausalLM.from_pretrained(
        tmp_path / "backups/step", dtype=torch.float32, output_loading_info=True
    )
    assert not report["missing_keys"] and not report["unexpected_keys"]


def test_followers_upload_their_parts_before_the_manifest(nodes, tmp_path, monkeypatch):
    monkeypatch.setattr(weight_files, "MIN_BACKUP_FILE_ELEMENTS", 45_000)
    with serve_s3(tmp_path, monkeypatch) as s3:
        monkeypatch.setenv("FSSPEC_S3_ENDPOINT_URL", s3.endpoint)  # For the followers' processes.
        names = []
        s3.intercept = lambda item: names.append(item.path) if item.method == "PUT" else None
        request = replace(store_state(nodes, tmp_path), url=f"{s3.url}/job/step")
        delay_leader(monkeypatch, lambda queue: queue.digests)
        run_backup_in_process(nodes[0], request)
        assert len(names) == len(set(names))
        assert names[-1].endswith(MANIFEST_NAME)
        assert compute_backup_digest(request.url) == request.digest
    wait_until(lambda: not any(list(node.directory.glob("temporary/*")) for node in nodes))


def test_the_part_of_a_killed_follower_is_written_by_another_node(nodes, tmp_path, monkeypatch):
    request = store_state(nodes, tmp_path)
    request = replace(request, followers=request.followers[:1])
    follow_backup = nodes[1].server.follow_backup
    is_killed = threading.Event()

    def kill_in_second_part(leader):
        def send_report(report):
            if list(tmp_path.glob("backups/.*/model/*.safetensors")) and report == 12 * 48:
                list_writers()[0].kill()
                is_killed.set()
            leader.send(report)

        follow_backup(
            SimpleNamespace(send=send_report, receive=leader.receive, socket=leader.socket)
        )

    nodes[1].server.follow_backup = kill_in_second_part
    delay_leader(monkeypatch, lambda _: is_killed.is_set())
    run_backup_in_process(nodes[0], request)
    check_backup(request, tmp_path)


@pytest.mark.parametrize("fault", ["silence", "wrong digest"])
def test_a_follower_that_only_takes_a_part(nodes, tmp_path, monkeypatch, fault):
    has_part = threading.Event()

    def take_part(leader):
        leader.receive(FollowerTask)
        leader.send(PartRequest(""))
        leader.receive(int)
        has_part.set()
        if fault == "wrong digest":
            leader.send(PartRequest("1"))
            leader.receive(int | None)
            leader.interrupt()

    nodes[1].server.follow_backup = take_part
    request = store_state(nodes, tmp_path)
    request = replace(request, followers=request.followers[:1])
    delay_leader(monkeypatch, lambda _: has_part.is_set())
    if fault == "silence":
        run_backup_in_process(nodes[0], replace(request, timeout_seconds=6))
        check_backup(request, tmp_path)
    else:
        with pytest.raises(StoreError, match=f"expected {request.digest}"):
            run_backup_in_process(nodes[0], request)
        assert not list(tmp_path.glob("backups/*"))


def test_a_follower_without_the_mount_writes_nothing(nodes, tmp_path, monkeypatch, caplog):
    follow_backup = nodes[1].server.follow_backup

    def use_other_path(leader):
        task = leader.receive(FollowerTask)
        task = replace(task, request=replace(task.request, url=str(tmp_path / "local/step")))
        follow_backup(
            SimpleNamespace(send=leader.send, receive=lambda _: task, socket=leader.socket)
        )

    nodes[1].server.follow_backup = use_other_path
    request = store_state(nodes, tmp_path)
    followers = (request.followers[0], replace(request.followers[1], free_memory_bytes=2**20))
    delay_leader(monkeypatch, lambda _: "without node b" in caplog.text and not list_writers())
    run_backup_in_process(nodes[0], replace(request, followers=followers))
    check_backup(request, tmp_path)
    assert not (tmp_path / "local").exists()


def test_the_followers_of_a_failed_leader_end_and_leave_no_backup(nodes, tmp_path, monkeypatch):
    request = store_state(nodes, tmp_path)
    is_cancelled = threading.Event()
    delay_leader(monkeypatch, lambda queue: queue.digests and not is_cancelled.set())
    finish_part = backup_leader.PartQueue.finish_part
    monkeypatch.setattr(
        backup_leader.PartQueue,
        "finish_part",
        lambda *arguments: (finish_part(*arguments), is_cancelled.wait()),
    )
    with pytest.raises(StoreError, match="cancelled"):
        run_backup_in_process(nodes[0], request, is_cancelled)
    wait_until(lambda: not list_writers())
    assert not (tmp_path / "backups/step").exists()
    monkeypatch.setattr(backup_leader.PartQueue, "finish_part", finish_part)
    run_backup_in_process(nodes[0], request)
    check_backup(request, tmp_path)


def test_a_node_prefers_the_parts_that_it_stores(tmp_path):
    graph = build_graph(build_tiny_job(tmp_path))
    parts = [[chunk] for chunk in graph.chunks if chunk.region.element_count == 48][:3]
    placement = [
        ChunkShard(build_ranges([c.number]), (n,)) for (c,), n in zip(parts, "abc", strict=True)
    ]
    queue = backup_leader.PartQueue(parts, placement)
    assert [queue.take_part(name) for name in "bca"] == [1, 2, 0]


def test_an_owner_opens_only_the_files_of_its_chunks(nodes, tmp_path, monkeypatch):
    request = replace(store_state(nodes, tmp_path), followers=())
    run_backup_in_process(nodes[0], request)
    backup = read_backup(request.url)
    job = replace(decompress_value(request.job, Job), initial_state=backup.state)
    graph = build_graph(job)
    urls = []
    list_file_tensors = weights.list_file_tensors
    monkeypatch.setattr(
        weights, "list_file_tensors", lambda file: urls.append(file.url) or list_file_tensors(file)
    )
    chunk = graph.chunks[-1]
    state = ChunkState(*torch.zeros(3, chunk.region.element_count).numpy())
    weights.load_initial_state(job, graph, {chunk.number: state})
    assert urls == [getattr(backup.state, field)[-1].url for field in ChunkState._fields]
    assert all(values.any() for values in state)


def test_a_follower_leaves_its_memory_to_the_worker_of_another_job(
    nodes, tmp_path, monkeypatch, caplog
):
    service = BackupService(nodes[1].store, stores.SECRET)
    nodes[1].server.follow_backup = service.follow_backup
    plan = plan_job(describe_job(64, 1), describe_cluster(1), "data")
    start = SimpleNamespace(job_id="other", plan=compress_broadcast(plan))
    service.writers.get_start = lambda: start
    service.writers.limit_bytes = plan.predicted.peak_memory_bytes + (1 << 20)
    request = store_state(nodes, tmp_path)
    delay_leader(monkeypatch, lambda _: "job other needs the node's memory" in caplog.text)
    run_backup_in_process(nodes[0], replace(request, followers=request.followers[:1]))
    check_backup(request, tmp_path)


def test_an_upload_is_completed_only_while_it_is_requested(nodes, tmp_path):
    path = tmp_path / "bucket/step"
    request = replace(store_state(nodes, tmp_path), url=f"local://{path}", followers=())
    is_requested = threading.Event()
    listings = []

    def record_listing_and_wait(timeout_seconds):
        listings.append({item.suffix for item in path.rglob("*.*")})
        return len(listings) > 1

    is_requested.wait = record_listing_and_wait
    back_up_state(
        nodes[0].store, request, stores.SECRET, threading.Event(), is_requested=is_requested
    )
    assert listings == [{".safetensors"}] * 2
    assert (path / "state.json").exists()
