"""The check of the first release's backups, if some hosts lack their mount."""

import pytest

from tests.simulation.test_migrated_backups import prepare_job, upgrade_job, wait_for_missing_steps


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the backups name no writer")
@pytest.mark.parametrize(
    ("node_count", "unmounted_indices"),
    [(2, [0]), (2, [1]), (3, [0, 1]), (4, [0, 2]), (5, [0, 1, 2]), (8, range(6))],
)
def test_no_backup_that_another_host_finds_is_reported(node_count, unmounted_indices):
    world, job_id = prepare_job(node_count)
    world.local_backups = {f"node{index}": {} for index in unmounted_indices}
    upgrade_job(world, job_id)
    assert wait_for_missing_steps(world, job_id) == (5,)
