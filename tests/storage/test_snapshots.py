"""The schedule of snapshots."""

import random

import pytest

from soapstone.spec.job import Checkpoint
from soapstone.storage.snapshots import SnapshotSchedule
from tests.support.simulation.training import build_job

SIZES = {3: 30, 4: 10, 5: 20, 8: 15, 9: 15, 20: 30}


def list_snapshots(schedule, step):
    return sorted(SIZES.keys() - schedule.list_logged_chunks(step))


def test_each_step_takes_a_snapshot_of_an_equal_share():
    schedule = SnapshotSchedule(build_job(50), 1, 4, SIZES)
    snapshots = [list_snapshots(schedule, step) for step in range(4, 9)]
    assert snapshots == [[3], [4, 5], [8, 9], [20], [3]]


@pytest.mark.parametrize("interval", [4, 5, 8])
def test_a_long_log_derives_each_snapshot_that_follows_a_chain(interval):
    schedule = SnapshotSchedule(build_job(20), 3, interval, SIZES, {3: interval, 4: 1, 5: 1, 8: 1})
    assert schedule.list_derived_chunks(3) == [3] * (interval > 4)
    for step in range(4, 20):
        assert schedule.list_derived_chunks(step) == list_snapshots(schedule, step) * (interval > 4)
    assert schedule.list_derived_chunks(20) == []


def test_a_restart_with_the_same_chunks_continues_the_schedule():
    schedule = SnapshotSchedule(build_job(50), 9, 4, SIZES, {3: 1, 4: 4, 5: 4, 8: 3, 9: 3, 20: 2})
    assert [list_snapshots(schedule, step) for step in range(9, 13)] == [[4, 5], [8, 9], [20], [3]]


def test_no_sequence_of_restarts_makes_a_chain_longer_than_the_interval():
    generator = random.Random(0)
    link_counts = {}
    step = 1
    while step < 900:
        interval = generator.choice([1, 4, 4, 8, 8, 8])
        sizes = dict(generator.sample(sorted(SIZES.items()), 5))
        link_counts = {number: count for number, count in link_counts.items() if number in sizes}
        schedule = SnapshotSchedule(build_job(1000), step, interval, sizes, link_counts)
        for _ in range(generator.randint(1, 3)):
            logged = schedule.list_logged_chunks(step)
            link_counts = {n: link_counts[n] + 1 if n in logged else 1 for n in sizes}
            assert max(link_counts.values()) <= interval
            step += 1


@pytest.mark.parametrize(
    ("interval", "checkpoint", "expected_steps"),
    [
        (1, Checkpoint(), list(range(3, 21))),
        (4, Checkpoint(), [3, 20]),
        (4, Checkpoint(keep_every=7, backup_url="url", backup_every=9), [3, 7, 9, 14, 18, 20]),
    ],
)
def test_first_last_kept_and_backed_up_steps_are_full(interval, checkpoint, expected_steps):
    schedule = SnapshotSchedule(build_job(20, checkpoint=checkpoint), 3, interval, SIZES)
    assert [s for s in range(3, 21) if not schedule.list_logged_chunks(s)] == expected_steps
