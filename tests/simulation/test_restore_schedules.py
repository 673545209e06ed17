"""Random restores undo no acknowledged command and show no older step, unless a fix is removed."""

import re

import pytest

from soapstone.controller.archive import archiver
from soapstone.controller.job.writer import RecordWriter
from soapstone.controller.restore import deletions
from soapstone.controller.restore.acknowledgement import PendingCommand
from soapstone.controller.restore.missing_rows import MissingRows
from soapstone.controller.restore.node_reports import NodeReports
from soapstone.protocol import registry
from soapstone.protocol.lineage import get_version
from soapstone.protocol.record import JobRecord
from tests.simulation.events import ViolationError
from tests.simulation.restore_schedule import DescendantSchedule, RestoreSchedule

SCHEDULE_COUNT = 200
BATCH_SIZE = 10


def run_schedule(seed, monkeypatch, schedule_type=RestoreSchedule):
    monkeypatch.setattr(archiver, "RESIDENT_JOB_COUNT", seed % 2)
    monkeypatch.setattr(deletions, "MAX_DELETION_COUNT", 1 if seed % 5 < 2 else 256)
    schedule_type(seed).run()


@pytest.mark.parametrize("first_seed", range(0, SCHEDULE_COUNT, BATCH_SIZE))
def test_random_restores_undo_nothing(first_seed, monkeypatch):
    for seed in range(first_seed, first_seed + BATCH_SIZE):
        try:
            run_schedule(seed, monkeypatch)
        except Exception as error:
            error.add_note(f"run_schedule({seed}, monkeypatch) repeats this failure")
            raise


@pytest.mark.parametrize("seed", range(30))
def test_random_restores_undo_no_verdict(seed, monkeypatch):
    monkeypatch.setattr(registry, "MAX_VERDICT_COUNT", 1 if seed % 7 < 3 else 2000)
    run_schedule(seed, monkeypatch, DescendantSchedule)


def add_versions_before_the_inventories(monkeypatch):
    """Any write gets the current time, and the record with the later one wins."""
    add_version = RecordWriter.add_version

    def add_version_now(writer, kind):
        is_versioning, writer.is_versioning = writer.is_versioning, True
        add_version(writer, kind)
        writer.is_versioning = is_versioning

    monkeypatch.setattr(RecordWriter, "add_version", add_version_now)
    monkeypatch.setattr(JobRecord, "get_settings_version", lambda item: get_version(item.lineage))


def count_empty_nodes_as_reported(monkeypatch):
    monkeypatch.setattr(NodeReports, "find_empty_nodes", lambda reports: set())
    monkeypatch.setattr(NodeReports, "has_intact_member", True)


def count_joins_as_reports(monkeypatch):
    monkeypatch.setattr(NodeReports, "find_silent_nodes", lambda reports: set())


def acknowledge_from_the_metadata_alone(monkeypatch):
    monkeypatch.setattr(PendingCommand, "is_durable", lambda command: command._writer.is_idle)


def ignore_the_rows_of_the_stores(monkeypatch):
    monkeypatch.setattr(MissingRows, "_request_page", lambda rows, page: False)


@pytest.mark.parametrize(
    ("mutate", "expected_violation"),
    [
        (add_versions_before_the_inventories, "undone: job"),
        (count_empty_nodes_as_reported, "P2: clients saw step|undone"),
        (count_joins_as_reports, "P2: clients saw step|undone"),
        (acknowledge_from_the_metadata_alone, "undone: job"),
        (ignore_the_rows_of_the_stores, "P3: the history has a gap"),
    ],
)
def test_the_schedules_catch_a_mutant(mutate, expected_violation, monkeypatch):
    mutate(monkeypatch)
    for seed in range(SCHEDULE_COUNT):
        try:
            run_schedule(seed, monkeypatch)
        except ViolationError as error:
            if re.match(expected_violation, str(error)):
                return
    pytest.fail(f"no schedule found {expected_violation!r}")
