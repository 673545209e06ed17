"""The schedule of snapshots."""

import pytest

from soapstone.spec.job import Checkpoint
from soapstone.storage.snapshots import SnapshotSchedule
from tests.simulation.training import build_job

SIZES = {3: 30, 4: 10, 5: 20, 8: 15, 9: 15, 20: 30}


def list_snapshots(schedule, step):
    return sorted(SIZES.keys() - schedule.list_logged_chunks(step))


def test_each_step_takes_a_snapshot_of_an_equal_share():
    schedule = SnapshotSchedule(build_job(50), 1, 4, SIZES)
    snapshots = [list_snapshots(schedule, step) for step in range(4, 9)]
    assert snapshots == [[3], [4, 5], [8, 9], [20], [3]]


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
