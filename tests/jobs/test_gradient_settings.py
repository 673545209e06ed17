"""The checks of `training.skip_steps` and `optimizer.epsilon`."""

import warnings

import pytest

from soapstone.jobs.resolve import resolve_job
from soapstone.jobs.update import update_settings
from soapstone.spec.errors import InputError, InputWarning
from soapstone.spec.fingerprint import compute_job_fingerprint
from tests.support.commands import write_job_file


def test_skip_steps_are_sorted_and_change_no_fingerprint(tmp_path):
    job = resolve_job(write_job_file(tmp_path, training={"skip_steps": [3, 2, 3]}))
    updated = update_settings(job, ["training.skip_steps=[4,2,3]"])
    assert (job.skip_steps, updated.skip_steps) == ((2, 3), (2, 3, 4))
    assert compute_job_fingerprint(updated) == compute_job_fingerprint(job)
    assert update_settings(job, ["name=other"]).skip_steps == (2, 3)
    with pytest.raises(InputError, match="can change"):
        update_settings(job, ["training.global_batch_size=2"])


@pytest.mark.parametrize("value", ["[0]", "[1.5]", "2", str(list(range(1, 600, 2)))], ids=range(4))
def test_invalid_skip_steps_are_refused(tmp_path, value):
    path = write_job_file(tmp_path)
    overrides = [f"training.skip_steps={value}"]
    with pytest.raises(InputError, match=r"training\.skip_steps"):
        resolve_job(path, overrides)
    with pytest.raises(InputError, match=r"training\.skip_steps"):
        update_settings(resolve_job(path), overrides)


def test_a_skipped_step_after_the_last_gets_a_warning(tmp_path):
    with pytest.warns(InputWarning, match=r"skip_steps = \[5\]: the job ends at step 4"):
        resolve_job(write_job_file(tmp_path, training={"skip_steps": [4, 5]}))


def test_an_epsilon_near_the_rounding_error_gets_a_warning(tmp_path):
    path = write_job_file(tmp_path)
    with pytest.warns(InputWarning, match=r"optimizer\.epsilon = 1e-15: .* at least 1e-09"):
        resolve_job(path, ["optimizer.epsilon=1e-15"])
    with warnings.catch_warnings(action="error", category=InputWarning):
        assert resolve_job(path, ["optimizer.epsilon=1e-9"]).optimizer.epsilon == 1e-9
