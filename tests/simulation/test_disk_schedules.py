"""On small disks, the jobs that fit finish, and no step is released without need."""

import re

import pytest

from soapstone.controller.coordination import disk_relief
from soapstone.controller.job import disk_space
from soapstone.controller.replication import optional_steps
from soapstone.controller.replication.offload import OffloadPlanner
from soapstone.controller.replication.trimming import Trim
from tests.support.simulation.disk_schedule import DiskSchedule
from tests.support.simulation.events import ViolationError

SCHEDULE_COUNT = 20
BATCH_SIZE = 5


@pytest.mark.parametrize("first_seed", range(0, SCHEDULE_COUNT, BATCH_SIZE))
def test_jobs_on_small_disks_finish_and_release_only_what_they_need(first_seed):
    for seed in range(first_seed, first_seed + BATCH_SIZE):
        try:
            DiskSchedule(seed).run()
        except Exception as error:
            error.add_note(f"DiskSchedule({seed}).run() repeats this failure")
            raise


def release_at_once(monkeypatch):
    monkeypatch.setattr(disk_space, "RELEASE_PERIODS", 0)


def release_all_candidates(monkeypatch):
    select_releases = disk_relief.select_releases
    monkeypatch.setattr(
        disk_relief, "select_releases", lambda items, size: select_releases(items, size) and items
    )


def release_named_steps(monkeypatch):
    def list_pinned_steps(job, record):
        return optional_steps.list_optional_steps(job, record) and record.list_checkpoints()[1:]

    monkeypatch.setattr(disk_relief, "list_optional_steps", list_pinned_steps)


def skip_other_measures(monkeypatch):
    monkeypatch.setattr(OffloadPlanner, "plan_moves", lambda *arguments: Trim({}, {}))
    monkeypatch.setattr(disk_space.DiskSpace, "_select_avoided_disks", lambda *arguments: {})


def release_nothing(monkeypatch):
    monkeypatch.setattr(disk_relief, "select_releases", lambda *arguments: [])


@pytest.mark.parametrize(
    ("mutate", "first_seed", "expected_violation"),
    [
        (release_at_once, 8, "release: the job has not waited"),
        (release_all_candidates, 8, "release: no run needs"),
        (release_named_steps, 10, "retention: the named steps"),
        (skip_other_measures, 8, "hang: |release: .* have room"),
        (release_nothing, 8, "hang: "),
    ],
)
def test_the_schedules_catch_a_mutant(mutate, first_seed, expected_violation, monkeypatch):
    mutate(monkeypatch)
    for seed in range(first_seed, first_seed + 100):
        try:
            DiskSchedule(seed).run()
        except ViolationError as error:
            if re.search(expected_violation, str(error)):
                return
    pytest.fail(f"no schedule found {expected_violation!r}")
