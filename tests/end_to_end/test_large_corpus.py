"""Same-size edits and new timestamps in sparse corpora that are too large to scan on each node."""

import os
import re

import pytest
from msgspec.structs import replace

from soapstone.client import Client
from soapstone.data import dataset, fingerprints
from soapstone.data.fingerprints import MAX_HASHED_BYTES
from soapstone.jobs.resolve import resolve_job
from soapstone.reference import ReferenceTrainer
from soapstone.spec.errors import InputError
from tests.support.commands import (
    BackgroundCommand,
    get_refusal,
    read_json,
    read_steps,
    run_command,
    wait_until,
    write_job_file,
)
from tests.support.local_clusters import start_cluster
from tests.support.token_files import extend_file

UNHASHED_SETTINGS = {"steps": 1_000_000, "data": {"full_hash": False}}


def write_large_job(directory, size_bytes, **settings):
    job_path = write_job_file(directory, **settings)
    resize_file = os.truncate if size_bytes > MAX_HASHED_BYTES else extend_file
    resize_file(directory / "tokens.bin", size_bytes)
    os.utime(directory / "tokens.bin", (1, 1))
    return job_path


def change_token(directory):
    with (directory / "tokens.bin").open("r+b") as file:
        file.seek(1_000_000)
        file.write(b"\1")


def test_a_hashed_corpus_resumes_after_a_touch_but_not_after_an_edit(tmp_path):
    job_path = write_large_job(tmp_path, 260 << 20)
    previous = resolve_job(job_path)
    (tmp_path / "tokens.bin").touch()
    assert resolve_job(job_path, (), previous).last_step == 4
    change_token(tmp_path)
    with pytest.raises(InputError, match=r"content of .*tokens\.bin has changed"):
        resolve_job(job_path, (), previous, accepts_timestamps=True)


def test_an_edit_that_keeps_the_modification_time_names_the_file_and_the_node(tmp_path):
    job_path = write_large_job(tmp_path, 300 << 20, steps=1_000_000)
    output = tmp_path / "output"
    arguments = ("train", job_path, "--output", output, "--cores-per-node", 1)
    with BackgroundCommand(tmp_path / "train.log", *arguments) as command:
        command.wait_for_step(output, 1)
        edited_path = write_large_job(tmp_path / "edited", 300 << 20).with_name("tokens.bin")
        change_token(edited_path.parent)
        os.utime(edited_path, (1, 1))
        edited_path.replace(tmp_path / "tokens.bin")
        command.wait_for_exit(status=1)
        assert re.search(r"node-?\d+: the content of \S+tokens\.bin has", command.read_log())
    assert "tokens.bin has changed" in get_refusal(*arguments, "--accept-timestamps")


def test_an_edit_stops_the_job_until_the_timestamps_are_accepted(tmp_path):
    job_path = write_large_job(tmp_path, MAX_HASHED_BYTES + 2, **UNHASHED_SETTINGS)
    output = tmp_path / "output"
    arguments = ("train", job_path, "--output", output, "--cores-per-node", 1)
    with BackgroundCommand(tmp_path / "first.log", *arguments) as command:
        command.wait_for_step(output, 1)
        change_token(tmp_path)
        command.wait_for_exit(status=1)
        assert "tokens.bin has changed" in command.read_log()
    assert "--accept-timestamps" in get_refusal(*arguments)
    step_count = len(read_steps(output))
    with BackgroundCommand(tmp_path / "second.log", *arguments, "--accept-timestamps") as command:
        command.wait_for_step(output, step_count + 1)


def test_resume_accepts_timestamps_on_a_cluster(tmp_path):
    job_path = write_large_job(tmp_path, MAX_HASHED_BYTES + 2, **UNHASHED_SETTINGS)
    directory = tmp_path / "cluster"
    arguments = ("local", "--nodes", 2, "--cores-per-node", 1, "--directory", directory)
    with BackgroundCommand(tmp_path / "local.log", *arguments) as command:
        command.wait_until((directory / "cluster.json").exists)
        cluster = read_json(directory / "cluster.json")
        environment = {"SOAPSTONE_ADDRESS": cluster["address"], "SOAPSTONE_TOKEN": cluster["token"]}
        client = Client(cluster["address"], cluster["token"])
        job_id = client.submit_job(resolve_job(job_path))
        (tmp_path / "tokens.bin").touch()
        command.wait_until(lambda: client.get_status(job_id).state == "failed")
        status = client.get_status(job_id)
        assert "--accept-timestamps" in status.reason
        run_command("resume", job_id, "--accept-timestamps", environment=environment)
        command.wait_until(lambda: client.get_status(job_id).step > status.step)


def test_an_old_job_gains_hashes_while_it_trains_to_the_same_digests(tmp_path, monkeypatch):
    monkeypatch.setattr(dataset, "FULL_SCAN_BYTES", 0)
    monkeypatch.setattr(fingerprints, "MAX_HASHED_BYTES", 0)
    with start_cluster(tmp_path) as cluster:
        client = cluster.operator
        job = resolve_job(tmp_path / "data/job.toml", ["steps=1000000", "data.full_hash=false"])
        job_id = client.submit_job(replace(job, gradient_version=1))
        wait_until(lambda: client.get_job(job_id).data.files[0].file.blocks)
        step = client.get_status(job_id).step + 2
        wait_until(lambda: client.get_status(job_id).step >= step)
        client.cancel_job(job_id)
        rows = client.get_history(job_id)[:step]
    trainer = ReferenceTrainer(replace(job, gradient_version=1), 1)
    assert [row.digest for row in rows] == [trainer.run_step(n + 1)[1] for n in range(step)]
