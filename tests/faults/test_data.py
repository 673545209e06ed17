"""Token files that disappear or change under a running job."""

from pathlib import Path

import pytest

from tests.support.faults.scenario import check_recorded_run


def get_token_path(scenario):
    return Path(scenario.recorder.job.data.files[0].file.url)


def test_missing_file_pauses_the_job_until_it_returns(create_scenario):
    scenario = create_scenario()
    path = get_token_path(scenario)
    with scenario.recorder.record_fault("missing data", path.name):
        moved_path = path.rename(path.with_suffix(".moved"))
        assert str(path) in scenario.wait_for_pause().reason
        moved_path.rename(path)
    scenario.check_promises()


@pytest.mark.parametrize("change", ["token", "length"])
def test_changed_file_stops_the_job_before_a_wrong_step(create_scenario, change):
    scenario = create_scenario()
    path = get_token_path(scenario)
    content = path.read_bytes()
    with path.open("r+b") as file:
        if change == "token":
            file.seek(5000)
            file.write(bytes([content[5000] ^ 1]))
        else:
            file.truncate(len(content) - 2)
    status = scenario.wait_for_status(lambda status: status.state == "failed")
    assert str(path) in status.reason
    scenario.wait_until(lambda: scenario.recorder.status.state == "failed")
    path.write_bytes(content)
    scenario.client.resume_job(status.job_id)
    violations = check_recorded_run(scenario.recorder)
    assert [violation.message for violation in violations] == [
        f"{status.job_id} failed after step {status.step}: {status.reason}"
    ]
