"""A new term reads the list of token files of a job without workers only when it is needed."""

import math
from contextlib import nullcontext
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from soapstone.controller.job.run import Run
from soapstone.controller.metadata import file_lists
from soapstone.controller.metadata.store import Transaction
from soapstone.controller.services import corpus_hashes
from soapstone.controller.term.active import ActiveController
from soapstone.protocol import specification_blobs
from soapstone.protocol.api import Specification
from soapstone.spec.job import BlockChecksums, Resources
from tests.support.metadata_writes import build_sweep_job
from tests.support.recording_store import RecordingStore
from tests.support.simulation import schedules
from tests.support.simulation.controller import SimulatedController
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World
from tests.support.threaded_controller import ThreadedController


def list_read_file_lists(store):
    return {key.split("/")[1] for key in store.read_keys if key.startswith("file-lists/")}


def build_current_job(corpus):
    """The lists of jobs with `gradient_version` 1 are read at once, to add their hashes."""
    return replace(build_sweep_job(0, corpus), gradient_version=2)


@pytest.fixture
def job_ids(tmp_path):
    """The ids of three queued jobs with different corpora, whose controller has stopped."""
    with ThreadedController(tmp_path) as controller:
        return [controller.client.submit_job(build_current_job(name)) for name in "abc"]


def test_a_restarted_controller_serves_before_it_has_read_the_lists_of_waiting_jobs(
    tmp_path, job_ids
):
    store = RecordingStore(tmp_path / "metadata.sqlite")
    with ThreadedController(tmp_path, store) as controller:
        assert {status.job_id for status in controller.client.list_jobs()} == set(job_ids)
        assert not list_read_file_lists(store)
        assert controller.client.get_specification(job_ids[1]).job == build_current_job("b")
        assert len(list_read_file_lists(store)) == 1


def build_large_corpus_job(corpus, patterns_hash, is_hashed=True):
    job = build_current_job(corpus)
    hashes = {"content_hash": "1" * 32, "blocks": BlockChecksums(2**30, bytes(4))}
    files = tuple(
        replace(
            item,
            file=replace(item.file, size_bytes=2**30, version="1", **(hashes if is_hashed else {})),
        )
        for item in job.data.files
    )
    return replace(job, data=replace(job.data, files=files, patterns_hash=patterns_hash))


@pytest.mark.parametrize(("patterns_hash", "read_count"), [("a", 1), ("other", 3)])
def test_a_submission_reads_lists_until_it_has_found_its_hashes(
    tmp_path, patterns_hash, read_count
):
    with ThreadedController(tmp_path) as controller:
        for name in "abc":
            controller.client.submit_job(build_large_corpus_job(name, name))
    store = RecordingStore(tmp_path / "metadata.sqlite")
    with ThreadedController(tmp_path, store) as controller:
        job = build_large_corpus_job("a", patterns_hash, is_hashed=False)
        files = controller.client.check_job(Specification(job))
        assert files == build_large_corpus_job("a", "a").data.list_input_files()
        assert len(list_read_file_lists(store)) == read_count


def test_a_submission_waits_for_lists_no_longer_than_its_hashing_takes(
    tmp_path, job_ids, monkeypatch
):
    monkeypatch.setattr(ActiveController, "request_file_list", lambda *_: None)
    monkeypatch.setattr(corpus_hashes, "HASH_BYTES_PER_SECOND", math.inf)
    monkeypatch.setattr(corpus_hashes, "MIN_SEARCH_SECONDS", 0.01)
    with ThreadedController(tmp_path) as controller:
        job = build_large_corpus_job("d", "d", is_hashed=False)
        assert controller.client.check_job(Specification(job)) == []


def test_a_lost_list_fails_only_its_job_once_it_is_needed(tmp_path, job_ids):
    store = RecordingStore(tmp_path / "metadata.sqlite")
    ((_, list_id),) = store.read_prefixes([f"file-list-references/{job_ids[0]}/"])
    store.apply(Transaction(puts={f"file-lists/{list_id.decode()}/data/000000": b"corrupt"}))
    with ThreadedController(tmp_path, store) as controller:
        for job_id in job_ids:
            controller.run_in_loop(controller.controller.active.load_job(job_id)).result()
        states = controller.call_in_loop(
            lambda active: [active.coordinator.jobs[job_id].record.state for job_id in job_ids]
        )
        assert states == ["failed", "queued", "queued"]


@pytest.fixture
def requested_ids(monkeypatch):
    """The jobs whose lists a simulated controller requests. Every list becomes a segment."""
    job_ids = []
    request_file_list = SimulatedController.request_file_list
    start_run = Run.start

    def record_request(controller, job_id, segments):
        job_ids.append(job_id)
        request_file_list(controller, job_id, segments)

    def start_checked_run(run, job, *arguments):
        assert job.data.files
        start_run(run, job, *arguments)

    monkeypatch.setattr(specification_blobs, "MIN_SEGMENT_BYTES", 1)
    # Simulated calls share one thread, and none of them deletes a list.
    monkeypatch.setattr(file_lists, "threading", SimpleNamespace(Lock=nullcontext))
    monkeypatch.setattr(SimulatedController, "request_file_list", record_request)
    monkeypatch.setattr(Run, "start", start_checked_run)
    return job_ids


def build_job_with_file(seed, **overrides):
    data = build_sweep_job(seed, f"corpus{seed}").data
    return build_job(seed=seed, data=replace(data, files=data.files[:1]), **overrides)


def test_a_waiting_job_reads_its_list_when_it_gets_nodes(requested_ids):
    world = World(seed=1)
    jobs = [build_job_with_file(seed, resources=Resources(min_nodes=4)) for seed in range(3)]
    job_ids = [world.submit_job(job, f"key{job.seed}") for job in jobs]
    world.wait_for_status(job_ids[0], min_step=2)
    world.controllers[-1].kill()
    world.take_over()
    world.wait_for_status(job_ids[0], min_step=6)
    assert not requested_ids
    for job_id in job_ids:
        world.wait_for_status(job_id, "finished")
    assert sorted(requested_ids) == sorted(job_ids[1:])


def test_random_schedules_keep_the_promises_with_unread_lists(requested_ids, monkeypatch):
    monkeypatch.setattr(schedules, "build_job", build_job_with_file)
    for seed in range(30):
        schedules.Schedule(seed).run()
    assert len(requested_ids) >= 5
