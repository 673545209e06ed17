"""`submit --resume-from JOB_ID` reads the job, and can be repeated while that job trains."""

from msgspec.structs import replace

from soapstone.client import Client
from soapstone.jobs.backup import read_backup
from soapstone.jobs.resolve import resolve_job
from soapstone.protocol.record import Origin
from tests.end_to_end.test_shared_cluster import start_cluster, wait_for_end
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


def test_a_resume_that_an_earlier_release_has_resolved_can_be_repeated(tmp_path):
    """Its sample order may differ from the one that this release derives from the source."""
    job_path, backup_path = tmp_path / "data/job.toml", tmp_path / "data/backup"
    with start_cluster(tmp_path) as cluster:
        client = cluster.operator
        source_id = client.submit_job(cluster.job)
        step = wait_for_end(client, source_id).step
        cluster.run("export", source_id, "--full-state", "--output", backup_path)
        job = resolve_job(job_path, ["steps=8"], origin=(cluster.job, step))
        job = replace(job, gradient_version=1, start_position=job.start_position + 1)
        state = read_backup(str(backup_path)).state
        for source, stored, origin in (
            (source_id, replace(job, origin_digest=state.digest), Origin(source_id, step)),
            (str(backup_path), replace(job, initial_state=state), None),
        ):
            job_id = client.submit_job(stored, idempotency_key=source, origin=origin)
            submit = ("submit", job_path, "--set", "steps=8", "--resume-from", source)
            submit += ("--idempotency-key", source)
            assert cluster.run(*submit).strip() == job_id
            cluster.run(*submit, "--set", "seed=2", status=2)
            cluster.run(*submit, "--new-epoch", status=2)
