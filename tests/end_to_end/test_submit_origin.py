"""`submit --resume-from JOB_ID` reads the job, and can be repeated while that job trains."""

from soapstone.client import Client
from tests.support.commands import (
    BackgroundCommand,
    read_json,
    run_command,
    wait_until,
    write_job_file,
)


def test_a_repeated_submission_keeps_its_origin(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    job_path = write_job_file(tmp_path, steps=10**6, resources={"max_nodes": 1})
    arguments = ("local", "--nodes", 2, "--cores-per-node", 1, "--directory", tmp_path / "cluster")
    with BackgroundCommand(tmp_path / "log", *arguments) as local:
        local.wait_until((tmp_path / "cluster/cluster.json").exists)
        description = read_json(tmp_path / "cluster/cluster.json")
        monkeypatch.setenv("SOAPSTONE_ADDRESS", description["address"])
        monkeypatch.setenv("SOAPSTONE_TOKEN", description["token"])
        client = Client(description["address"], description["token"], 600)
        source_id = run_command("submit", job_path).stdout.strip()
        wait_until(lambda: client.get_status(source_id).step)
        (tmp_path / source_id).mkdir()  # As `logs JOB_ID --output JOB_ID` does.

        submit = ("submit", job_path, "--resume-from", source_id, "--idempotency-key", "a key&")
        job_id = run_command(*submit).stdout.strip()
        start_step = client.get_status(job_id).start_step
        wait_until(lambda: all(status.step > start_step for status in client.list_jobs()))
        assert run_command(*submit).stdout.strip() == job_id
        assert "use a new key" in run_command(*submit, "--set", "seed=2", status=2).stderr

        epoch_submit = (*submit[:-1], "new epoch")
        epoch_id = run_command(*epoch_submit, "--new-epoch").stdout.strip()
        client.cancel_job(job_id)
        wait_until(lambda: (status := client.get_status(epoch_id)).step > status.start_step)
        for stopped_id in (epoch_id, source_id):
            client.cancel_job(stopped_id)
        client.delete_job(source_id)
        (tmp_path / source_id).rmdir()
        assert run_command(*submit).stdout.strip() == job_id
        assert "use a new key" in run_command(*submit, "--set", "seed=2", status=2).stderr
        assert "use a new key" in run_command(*submit, "--new-epoch", status=2).stderr
        assert run_command(*epoch_submit, "--new-epoch").stdout.strip() == epoch_id
        assert "use a new key" in run_command(*epoch_submit, status=2).stderr
        other_source = [item if item != source_id else "job-0123456789ab" for item in submit]
        assert "use a new key" in run_command(*other_source, status=2).stderr
