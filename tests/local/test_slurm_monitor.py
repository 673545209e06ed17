"""A finished job under Slurm is requeued if its saves or its export lack the time."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from soapstone.cli.slurm_monitor import REQUEUE_SECONDS, follow_saved_job
from soapstone.cli.stored_job import relocate_saves
from soapstone.local.allocation import StopReason
from soapstone.outputs.directory import OutputDirectory
from soapstone.spec.job import Checkpoint
from tests.support.simulation.training import build_job

SAVE_SECONDS = 12.0


def follow_job(state, has_pending_saves, remaining_seconds):
    """Follow a job that has ended near the time limit. Return whether it is requeued."""
    status = SimpleNamespace(state=state, is_final=True)

    def follow(monitor):
        if has_pending_saves:
            monitor(status, Mock())
        return status

    saves = Mock(longest_seconds=SAVE_SECONDS)
    allocation = Mock(needs_requeue=False)
    allocation.find_stop_reason.return_value = StopReason.TIME_LIMIT
    allocation.get_remaining_seconds.return_value = remaining_seconds
    try:
        follow_saved_job(Mock(follow=follow), Mock(), Mock(), saves, allocation)
    except KeyboardInterrupt:
        assert allocation.needs_requeue
    saves.save_all_steps.assert_called_once()
    return allocation.needs_requeue


@pytest.mark.parametrize(
    ("state", "has_pending_saves", "spare_seconds", "is_requeued"),
    [
        ("finished", True, 60, True),
        ("finished", False, -1, True),
        ("finished", False, 1, False),
        ("cancelled", False, -1, False),
    ],
)
def test_only_a_finished_job_with_work_left_is_requeued(
    state, has_pending_saves, spare_seconds, is_requeued
):
    remaining_seconds = REQUEUE_SECONDS + SAVE_SECONDS + spare_seconds
    assert follow_job(state, has_pending_saves, remaining_seconds) == is_requeued


def test_the_result_is_the_status_after_the_last_saves():
    follower, saves = Mock(), Mock(longest_seconds=0.0)
    allocation = Mock(get_remaining_seconds=lambda: 3600)
    assert follow_saved_job(follower, Mock(), Mock(), saves, allocation) is follower.poll()


@pytest.mark.parametrize(
    ("backup_url", "is_moved"),
    [("/old/run/saves", True), ("/shared/backups", False), ("s3://bucket/saves", False)],
)
def test_the_saves_move_with_their_directory(tmp_path, backup_url, is_moved):
    directory = OutputDirectory(tmp_path)
    job = build_job(checkpoint=Checkpoint(backup_url=backup_url))
    assert relocate_saves(directory, "job-1", job) == job
    (directory.saves_path / "job-1").mkdir(parents=True)
    expected_url = str(directory.saves_path) if is_moved else backup_url
    assert relocate_saves(directory, "job-1", job).checkpoint.backup_url == expected_url
