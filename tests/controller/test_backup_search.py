"""Which backup a recomputation starts from, and which error it reports for a later one."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from soapstone.controller.backups import written_backups
from soapstone.controller.backups.written_backups import build_backup_list, record_backups
from soapstone.controller.job.backup_source import BackupQuery
from soapstone.controller.records.writer import RecordWriter
from soapstone.controller.services.backup_reader import ReadTimeoutError
from soapstone.controller.services.backup_search import BackupSearch
from soapstone.protocol.checkpoint import CheckpointMetadata, HistoryRow, StateKey
from soapstone.protocol.record import JobRecord, Pin, StoredCheckpoint
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint
from soapstone.spec.metrics import StepMetrics
from tests.support.simulation.recomputation import describe_backup
from tests.support.simulation.training import build_job


def build_checkpoint(step):
    metrics = StepMetrics(step, 1.0, 1.0, 0.1, 1)
    times = {"committed_at": 0.0, "step_seconds": 1.0}
    row = HistoryRow(metrics=metrics, digest=f"digest{step}", generation=1, node_count=1, **times)
    checkpoint = CheckpointMetadata(key=StateKey(step, 1), chunk_count=1, job_hash="", row=row)
    return StoredCheckpoint(checkpoint, "")


def create_writer(step):
    names = {"job_id": "job", "name": "", "specification_id": ""}
    record = JobRecord(submitted_at=0, start_step=0, last_step=10**6, **names)
    return RecordWriter(None, replace(record, latest=build_checkpoint(step)), {}, is_new=False)


class FakeReader:
    """`steps` has the backups of each root. `errors` are raised for a URL."""

    def __init__(self, steps, errors):
        self.steps, self.errors, self.read_count = steps, errors, 0

    async def list_steps(self, url, user):
        if url in self.errors:
            raise self.errors[url]
        return self.steps.get(url.removesuffix("/job"), [])

    async def describe_backup(self, url, user):
        self.read_count += 1
        root, step = url.split("/job/step-")
        if url in self.errors or int(step) not in self.steps.get(root, []):
            raise self.errors.get(url, InputError("access denied"))
        return describe_backup(url, int(step), f"digest{step}")


def find_backup(listed_steps, stored_steps, errors=(), load_errors=(), wrong_steps=()):
    """Search steps 1 to 50 of a job whose `backup_url` is /new, and return the URL and error."""
    writer = create_writer(50)
    for root, steps in listed_steps.items():
        record_backups(writer, root, steps)

    def read_history(job_id, after_step, limit):
        row = build_checkpoint(after_step + 1).checkpoint.row
        return [replace(row, digest="other") if after_step + 1 in wrong_steps else row]

    reader = FakeReader(stored_steps, dict(errors))
    job = build_job(10**6, checkpoint=Checkpoint(backup_url="/new", backup_every=20))
    query = BackupQuery(range(1, 51), dict(load_errors))
    backup, error = asyncio.run(
        BackupSearch(reader, read_history).find_backup(writer.desired, job, query)
    )
    url = backup and backup.state.weights[0].url
    return SimpleNamespace(url=url, error=error, read_count=reader.read_count)


@pytest.mark.parametrize(("listed_steps", "step"), [({"/new": [20, 40, 43]}, 43), ({}, 40)])
def test_backups_are_found_without_a_listing_also_those_of_earlier_releases(listed_steps, step):
    errors = {"/new/job": InputError("access denied")}
    result = find_backup(listed_steps, {"/new": [20, 40, 43]}, errors)
    assert (result.url, result.error) == (f"/new/job/step-{step}", None)


@pytest.mark.parametrize("listed_steps", [[47], []])
def test_the_newest_backup_may_be_at_an_earlier_location(listed_steps):
    result = find_backup({"/old": listed_steps, "/new": [20]}, {"/old": [47], "/new": [20, 60]})
    assert (result.url, result.error) == ("/old/job/step-47", None)


def test_moved_backups_are_found_at_the_present_location():
    result = find_backup({"/old": [20, 47]}, {"/new": [20, 47]})
    assert (result.url, result.error) == ("/new/job/step-47", None)


@pytest.mark.parametrize(
    ("fault", "expected"),
    [
        ({"errors": {"/new/job/step-40": InputError("I/O error")}}, "I/O error"),
        ({"load_errors": {"/new/job/step-40": "another digest"}}, "another digest"),
        ({"wrong_steps": [40]}, "not in the job's history"),
        ({"stored_steps": {"/new": [20]}}, "is gone"),
    ],
)
def test_an_unusable_backup_is_reported_and_the_next_older_one_is_used(fault, expected):
    result = find_backup({"/new": [20, 40]}, **{"stored_steps": {"/new": [20, 40]}} | fault)
    assert result.url == "/new/job/step-20"
    assert "step-40" in result.error and expected in result.error


@pytest.mark.parametrize("listed_steps", [{"/new": [20, 40]}, {}])
@pytest.mark.parametrize("error", [InputError("no route"), ReadTimeoutError("no answer")])
def test_an_unreadable_location_is_an_error_and_not_an_empty_one(listed_steps, error):
    result = find_backup(listed_steps, {}, {"/new/job": error})
    assert result.url is None and "/new/job" in result.error


def test_a_location_that_hangs_hides_no_other_one():
    steps = {"/old": [20], "/new": range(21, 50)}
    result = find_backup(steps, steps, {"/new/job": ReadTimeoutError("no answer")})
    assert (result.url, result.read_count) == ("/old/job/step-20", 1)
    assert "no answer" in result.error


def test_the_list_is_bounded_and_retains_the_backups_of_pinned_steps():
    writer = create_writer(10**6)
    writer.update(pins=(Pin("keep-step-9", build_checkpoint(9)),))
    for index in range(100):
        record_backups(writer, f"/root{index}", [1])
    for index in range(1, 1000):
        record_backups(writer, "/saves", [index**2])
    locations = writer.desired.written_backups
    assert len(locations) == written_backups.MAX_ROOT_COUNT
    assert len(locations[-1].ranges) == written_backups.MAX_RANGE_COUNT + 1
    assert {9, 998**2, 999**2} <= set(build_backup_list(writer.desired).written_steps)
    record_backups(writer, "/" * written_backups.MAX_URL_LENGTH)
    assert len(writer.desired.written_backups) == 1


def test_a_repeated_request_needs_no_further_search():
    reader = FakeReader({"/new": [20]}, {})
    search = BackupSearch(reader, lambda *_: [build_checkpoint(20).checkpoint.row])
    job = build_job(100, checkpoint=Checkpoint(backup_url="/new"))
    machine = SimpleNamespace(record=create_writer(50).desired, settings=job)

    async def request_twice():
        return [await search.await_backup(machine, range(1, 51)) for _ in range(2)]

    assert [result.backup.step for result in asyncio.run(request_twice())] == [20, 20]
    assert reader.read_count == 1
