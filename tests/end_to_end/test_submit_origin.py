"""`submit --resume-from JOB_ID` reads the job, and can be repeated while that job trains."""

import numpy as np
import pytest
from msgspec.structs import replace

from soapstone.client import Client
from soapstone.data.tokenizer_files import read_tokenizer_files
from soapstone.jobs.backup import read_backup
from soapstone.jobs.resolve import resolve_job
from soapstone.models.config import attach_tokenizer
from soapstone.protocol.record import Origin
from soapstone.spec.errors import InputWarning
from soapstone.spec.job import Invocation
from tests.support.commands import (
    BackgroundCommand,
    read_json,
    run_command,
    wait_until,
    write_job_file,
)
from tests.support.local_clusters import start_cluster, wait_for_end
from tests.support.unigram import UNPARSABLE_SCORE, write_t5_tokenizer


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
    """That release needed no option to replace a file."""
    job_path = tmp_path / "data/job.toml"
    backup_path = tmp_path / "data/backup"
    with start_cluster(tmp_path) as cluster:
        client = cluster.operator
        source_id = client.submit_job(cluster.job)
        step = wait_for_end(client, source_id).step
        cluster.run("export", source_id, "--full-state", "--output", backup_path)
        np.full(2000, 7, np.uint16).tofile(tmp_path / "data/other.bin")
        overrides = ["steps=8", "data.paths=other.bin"]
        job = resolve_job(job_path, overrides, origin=(cluster.job, step), continues_epoch=True)
        job = replace(job, gradient_version=1, invocation=Invocation())
        state = read_backup(str(backup_path)).state
        for source, stored, origin in (
            (source_id, replace(job, origin_digest=state.digest), Origin(source_id, step)),
            (str(backup_path), replace(job, initial_state=state), None),
        ):
            job_id = client.submit_job(stored, idempotency_key=source, origin=origin)
            submit = ("submit", job_path, "--set", "steps=8", "--resume-from", source)
            submit += ("--set", "data.paths=other.bin", "--idempotency-key", source)
            assert cluster.run(*submit).strip() == job_id
            cluster.run(*submit, "--set", "seed=2", status=2)
            cluster.run(*submit, "--new-epoch", status=2)


def test_a_submission_with_an_accepted_tokenizer_can_be_repeated(tmp_path, monkeypatch):
    source = str(tmp_path / "source")
    write_t5_tokenizer(source, {"a": -8.125, "!": UNPARSABLE_SCORE})
    path = write_job_file(tmp_path, "qwen2")
    job = resolve_job(path)
    files = read_tokenizer_files(source)
    with pytest.warns(InputWarning, match="Unigram scores"):
        job = replace(job, model=attach_tokenizer(job.model, source, files, may_round_scores=True))
    arguments = ("local", "--nodes", 2, "--cores-per-node", 1, "--directory", tmp_path / "cluster")
    with BackgroundCommand(tmp_path / "log", *arguments) as local:
        local.wait_until((tmp_path / "cluster/cluster.json").exists)
        description = read_json(tmp_path / "cluster/cluster.json")
        monkeypatch.setenv("SOAPSTONE_ADDRESS", description["address"])
        monkeypatch.setenv("SOAPSTONE_TOKEN", description["token"])
        client = Client(description["address"], description["token"], 600)
        job_id = client.submit_job(job, idempotency_key="key")
        options = ("--idempotency-key=key", f"--set=model.tokenizer={source}")
        assert run_command("submit", path, *options).stdout.strip() == job_id
