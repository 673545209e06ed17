"""Periodic backups of a job on real nodes."""

from soapstone.client import Client
from soapstone.jobs.backup import read_backup
from soapstone.spec.job import Checkpoint
from tests.support.commands import BackgroundCommand, read_json
from tests.support.jobs import build_tiny_job, compute_reference_digests


def test_due_steps_are_backed_up_and_a_failed_backup_is_reported(tmp_path):
    directory = tmp_path / "cluster"
    backups = tmp_path / "backups"
    job = build_tiny_job(tmp_path, last_step=5, checkpoint=Checkpoint(None, None, str(backups), 3))
    arguments = ("local", "--nodes", 2, "--cores-per-node", 1, "--directory", directory)
    with BackgroundCommand(tmp_path / "log", *arguments) as command:
        command.wait_until((directory / "cluster.json").exists)
        description = read_json(directory / "cluster.json")
        client = Client(description["address"], description["token"])
        job_id = client.submit_job(job)

        def is_backed_up():
            status = client.get_status(job_id)
            assert status.backup_error is None
            return status.is_final and status.pending_backup_step is None

        command.wait_until(is_backed_up)
        assert [item.row.metrics.step for item in client.list_checkpoints(job_id)] == [5]

        unwritable = Checkpoint(backup_url=str(tmp_path / "train.bin"))
        failing_id = client.submit_job(build_tiny_job(tmp_path, checkpoint=unwritable))
        assert "train.bin" in command.wait_until(lambda: client.get_status(failing_id).backup_error)
        status = client.get_status(failing_id)
        assert (status.state, status.pending_backup_step) == ("finished", 4)
    digests = compute_reference_digests(job)
    paths = sorted((backups / job_id).iterdir())
    assert [path.name for path in paths] == ["step-3", "step-5"]
    assert [read_backup(path).state.digest for path in paths] == [digests[2], digests[4]]
