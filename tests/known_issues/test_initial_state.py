"""A job that a program has built from a backup is not checked if that backup is unreadable."""

import pytest
from msgspec.structs import replace

from soapstone.jobs.backup import read_backup
from soapstone.spec.errors import InputError
from tests.support.checkpoints import write_constant_backup
from tests.support.jobs import build_tiny_job
from tests.support.threaded_controller import ThreadedController


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the backup's job is unknown")
def test_a_job_that_rewinds_the_order_of_an_unreadable_backup_is_refused(tmp_path):
    backup = read_backup(write_constant_backup(build_tiny_job(tmp_path), tmp_path / "backup"))
    job = replace(backup.job, start_step=backup.step, initial_state=backup.state)
    (tmp_path / "backup/state.json").unlink()
    with (
        ThreadedController(tmp_path) as controller,
        pytest.raises(InputError, match="start_position = 0 would repeat the samples"),
    ):
        controller.client.submit_job(job)
