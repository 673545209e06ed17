"""Backups that a node writes from stored chunks."""

import os
import queue
import threading
from contextlib import suppress
from unittest.mock import Mock

import fsspec
import psutil
import pytest
from msgspec.structs import replace

from soapstone.jobs.backup import MANIFEST_NAME
from soapstone.node import backup_destination, backup_process, backup_uploads, backups
from soapstone.node.background_process import MIN_CPU_SECONDS, NICENESS, BackgroundProcess
from soapstone.node.backup_service import BackupService
from soapstone.protocol.encoding import compress_value
from soapstone.spec.errors import InputError
from soapstone.storage.errors import StoreError
from tests.support import stores
from tests.support.backups import run_backup, run_backup_in_process
from tests.support.commands import wait_until
from tests.support.faults.recorder import compute_backup_digest
from tests.support.jobs import build_tiny_job

SYSTEM_CALL_NAMES = ("stat", "lstat", "mkdir", "scandir", "open")


@pytest.fixture(autouse=True)
def clear_memory_filesystem():
    """Empty fsspec's in-memory filesystem, which outlives a test."""
    fsspec.filesystem("memory").store.clear()


def test_backup_to_a_path_restores_the_digest_and_is_written_once(store, backup_request, tmp_path):
    run_backup(store, backup_request)
    store.store.delete_job(stores.JOB_ID)
    run_backup(store, backup_request)
    assert compute_backup_digest(tmp_path / "backups/step-3") == backup_request.digest


def test_backup_to_a_url_leaves_no_staged_files(store, backup_request, tmp_path):
    url = f"memory://{tmp_path}/step-3"
    run_backup_in_process(store, replace(backup_request, url=url))
    fsspec.filesystem("memory").get(url, str(tmp_path / "download"), recursive=True)
    assert compute_backup_digest(tmp_path / "download") == backup_request.digest
    run_backup(store, replace(backup_request, url=url))  # Only the agent removes staged files.
    assert not list((store.directory / "temporary").iterdir())


@pytest.mark.parametrize(
    ("protocol", "module", "late_function"),
    [
        ("", backup_process, "_write_directory"),
        ("memory://", backup_destination, "upload_directory"),
        ("memory://", backup_uploads, "_upload_file"),
    ],
)
def test_a_deposed_writer_does_not_damage_its_successors_backup(
    store, backup_request, tmp_path, monkeypatch, protocol, module, late_function
):
    """The successor completes the backup just before the first writer calls `late_function`."""
    request = replace(backup_request, url=protocol + backup_request.url)
    original = getattr(module, late_function)
    is_cancelled = threading.Event()

    def run_successor_first(*arguments):
        monkeypatch.setattr(module, late_function, original)
        run_backup_in_process(store, request)
        is_cancelled.set()
        original(*arguments)

    monkeypatch.setattr(backup_uploads, "BUFFER_BYTES", 100)
    monkeypatch.setattr(module, late_function, run_successor_first)
    with suppress(StoreError):
        run_backup_in_process(store, request, is_cancelled)
    filesystem, path = fsspec.url_to_fs(request.url)
    filesystem.get(path, str(tmp_path / "download"), recursive=True)
    assert compute_backup_digest(tmp_path / "download") == request.digest


def test_a_deposed_agents_cleanup_keeps_its_successors_backup(store, backup_request, tmp_path):
    is_cancelled = threading.Event()

    def run_successor():
        run_backup(store, backup_request)
        is_cancelled.set()

    with pytest.raises(StoreError, match="cancelled"):
        backups.back_up_state(
            store.store, backup_request, stores.SECRET, is_cancelled, run_successor
        )
    assert compute_backup_digest(tmp_path / "backups/step-3") == backup_request.digest


def test_a_staging_directory_of_the_first_release_is_removed(store, backup_request, tmp_path):
    staging = tmp_path / "backups/step-3/optimizer/.export-abcd1234"
    (staging / "model").mkdir(parents=True)
    staging.chmod(0o700)
    (staging / "model/model.safetensors").write_bytes(b"partial")
    run_backup(store, backup_request)
    assert compute_backup_digest(tmp_path / "backups/step-3") == backup_request.digest
    assert not staging.exists()


def test_a_backup_reports_the_checked_steps_without_one(store, backup_request):
    service = BackupService(store.store, stores.SECRET)
    replies = queue.Queue()
    service.start_backup(replace(backup_request, checked_steps=(1, 2, 3)), replies.put)
    answer = replies.get()
    assert (answer.error, answer.absent_steps) == (None, (1, 2))


def test_a_check_of_backups_writes_none(store, backup_request, tmp_path):
    request = replace(backup_request, checked_steps=(3,), is_check_only=True, job=b"")
    report = backups.back_up_state(store.store, request, stores.SECRET, threading.Event())
    assert report.absent_steps == (3,)
    assert not (tmp_path / "backups").exists()


def request_answer(store, request):
    service = BackupService(store.store, stores.SECRET)
    replies = queue.Queue()
    service.start_backup(request, replies.put)
    answer = replies.get()
    assert answer.error is None
    return answer


def test_a_check_finds_no_backup_with_another_digest(store, backup_request):
    run_backup_in_process(store, backup_request)
    check = replace(backup_request, checked_steps=(3,), is_check_only=True, job=b"")
    assert request_answer(store, check).absent_steps == ()
    assert request_answer(store, replace(check, digest="0" * 32)).absent_steps == (3,)


@pytest.mark.parametrize("content", [b"", b"{}", b'{"digest": "\xff"}'])
def test_a_check_finds_no_backup_with_a_malformed_manifest(backup_request, tmp_path, content):
    (tmp_path / "backups/step-2").mkdir(parents=True)
    (tmp_path / "backups/step-2" / MANIFEST_NAME).write_bytes(content)
    check = replace(backup_request, checked_steps=(2,), is_check_only=True)
    assert backup_destination.inspect_destination(check, Mock()).absent_steps == (2,)


def test_a_check_finds_no_backup_with_an_unreadable_manifest(backup_request, tmp_path, monkeypatch):
    (tmp_path / "backups/step-2").mkdir(parents=True)
    (tmp_path / "backups/step-2" / MANIFEST_NAME).write_text('{"digest": "a"}')
    monkeypatch.setattr(backup_destination, "read_file", Mock(side_effect=InputError("I/O error")))
    check = replace(backup_request, checked_steps=(2,), is_check_only=True)
    assert backup_destination.inspect_destination(check, Mock()).absent_steps == (2,)


def test_each_checked_step_raises_the_progress_count(store, backup_request):
    previous_count = store.store.disk.transferred_bytes
    request_answer(store, replace(backup_request, checked_steps=(1, 2), is_check_only=True))
    assert store.store.disk.transferred_bytes >= previous_count + 2


def test_a_check_reports_the_digests_of_other_steps(store, backup_request, tmp_path):
    run_backup_in_process(store, backup_request)
    url = str(tmp_path / "backups/step-4")
    check = replace(backup_request, url=url, checked_steps=(2, 3), is_check_only=True)
    assert request_answer(store, check).step_digests == ((3, backup_request.digest),)


def test_a_check_reports_the_backups_that_name_no_writer(backup_request, tmp_path):
    for step, content in [(1, '{"digest": "a"}'), (2, '{"digest": "b", "writer_nodes": ["n"]}')]:
        (tmp_path / f"backups/step-{step}").mkdir(parents=True)
        (tmp_path / f"backups/step-{step}" / MANIFEST_NAME).write_text(content)
    check = replace(backup_request, checked_steps=(1, 2), is_check_only=True)
    assert backup_destination.inspect_destination(check, Mock()).writerless_steps == (1,)


@pytest.mark.parametrize("is_check_only", [False, True])
def test_an_answer_names_the_first_writer(store, backup_request, is_check_only):
    run_backup_in_process(store, replace(backup_request, writer_nodes=("a-0", "a-1")))
    request = replace(backup_request, writer_nodes=("b-0",), is_check_only=is_check_only)
    assert request_answer(store, request).writer_nodes == ("a-0", "a-1")


def test_a_backup_without_a_writer_gains_the_first_one_that_is_asked_to_write(
    store, backup_request
):
    run_backup_in_process(store, backup_request)
    check = replace(backup_request, writer_nodes=("b-0",), is_check_only=True)
    assert request_answer(store, check).writer_nodes == ()
    run_backup_in_process(store, replace(backup_request, writer_nodes=("a-0",)))
    assert request_answer(store, check).writer_nodes == ("a-0",)


def test_staging_leaves_the_reserved_disk_space(store, backup_request):
    request = replace(backup_request, reserved_bytes=2**60)
    with pytest.raises(StoreError, match="staging it beside the next steps"):
        run_backup_in_process(store, replace(request, url=f"memory://{request.url}"))
    run_backup_in_process(store, request)


def find_writer():
    children = psutil.Process().children()
    return next(child for child in children if backup_process.__name__ in child.cmdline())


def test_the_agent_makes_no_system_call_on_the_destination(
    store, backup_request, tmp_path, monkeypatch
):
    calls = [Mock(wraps=getattr(os, name)) for name in SYSTEM_CALL_NAMES]
    for name, call in zip(SYSTEM_CALL_NAMES, calls, strict=True):
        monkeypatch.setattr(os, name, call)
    run_backup(store, backup_request)
    assert str(tmp_path / "backups") not in str([call.call_args_list for call in calls])


@pytest.mark.parametrize("protocol", ["", "memory://"])
def test_a_writer_that_hangs_is_killed_and_its_staged_files_are_removed(
    store, backup_request, tmp_path, protocol
):
    request = replace(backup_request, url=protocol + backup_request.url)
    is_cancelled = threading.Event()

    def freeze_writer():
        if any(tmp_path.rglob("*.safetensors")):
            find_writer().suspend()
            is_cancelled.set()

    with pytest.raises(StoreError, match="cancelled"):
        backups.back_up_state(store.store, request, stores.SECRET, is_cancelled, freeze_writer)
    assert not list(tmp_path.rglob("*.safetensors"))


def test_a_restarted_node_removes_what_it_had_staged(store, backup_request, tmp_path):
    def crash_node():
        if any(tmp_path.rglob("*.safetensors")):
            find_writer().kill()
            raise SystemExit

    with pytest.raises(SystemExit):
        backups.back_up_state(
            store.store, backup_request, stores.SECRET, threading.Event(), crash_node
        )
    assert list(tmp_path.rglob("*.safetensors"))
    (record_path,) = backups.list_destination_records(store.store.disk)
    backups.clean_destination(record_path, stores.TIMEOUT_SECONDS)
    assert not list((tmp_path / "backups").iterdir())
    assert not record_path.exists()


def test_failed_backup_leaves_the_previous_one_in_its_directory(store, backup_request, tmp_path):
    run_backup(store, backup_request)
    with pytest.raises(StoreError, match=f"expected {'0' * 32}"):
        run_backup(store, replace(backup_request, digest="0" * 32))
    assert compute_backup_digest(tmp_path / "backups/step-3") == backup_request.digest


def test_cancelled_or_mismatched_backup_has_no_manifest(store, backup_request, tmp_path):
    with pytest.raises(StoreError, match=f"expected {'0' * 32}"):
        run_backup(store, replace(backup_request, digest="0" * 32))
    is_cancelled = threading.Event()
    is_cancelled.set()
    with pytest.raises(StoreError, match="cancelled"):
        run_backup(store, backup_request, is_cancelled)
    assert not list(tmp_path.rglob(MANIFEST_NAME))


@pytest.mark.filterwarnings("ignore::soapstone.spec.errors.InputWarning")
def test_a_backup_omits_an_unstored_tokenizer(store, backup_request, tmp_path):
    job = build_tiny_job(tmp_path, "gpt2")
    (tmp_path / "tokenizer.model").write_text("vocabulary")
    job = replace(job, model=replace(job.model, tokenizer=str(tmp_path)))
    request = replace(backup_request, job=compress_value(job))
    run_backup_in_process(store, request)
    assert (tmp_path / "backups/step-3/state.json").exists()
    assert not (tmp_path / "backups/step-3/tokenizer.model").exists()


@pytest.mark.parametrize("has_low_priority", [False, True])
def test_a_writer_has_its_priority_before_its_first_report(store, backup_request, has_low_priority):
    request = replace(backup_request, has_low_priority=has_low_priority)
    values = []
    is_cancelled = threading.Event()

    def record_niceness():
        values.append(find_writer().nice())
        is_cancelled.set()

    with pytest.raises(StoreError, match="cancelled"):
        backups.back_up_state(store.store, request, stores.SECRET, is_cancelled, record_niceness)
    assert values == [NICENESS if has_low_priority else os.nice(0)]


def test_only_cpu_time_shows_that_a_background_process_has_not_hung():
    with psutil.Popen(["sh", "-c", "while :; do :; done"]) as process:
        try:
            background = BackgroundProcess()
            wait_until(lambda: process.cpu_times().user > MIN_CPU_SECONDS)
            background.lower_priority(process.pid)
            assert background.has_computed()
            process.suspend()
            wait_until(lambda: process.status() == psutil.STATUS_STOPPED)
            background.has_computed()
            assert not background.has_computed()
        finally:
            process.kill()
    assert not background.has_computed()
