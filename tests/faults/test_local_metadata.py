"""A corrupt and a rolled-back etcd member of `soapstone local --controllers 3`."""

import contextlib
import json
import shutil

import psutil

from soapstone.client import Client
from soapstone.spec.job import Checkpoint
from tests.support.commands import (
    BackgroundCommand,
    kill_member,
    read_json,
    run_command,
    wait_until,
)
from tests.support.etcd import flip_database_byte
from tests.support.faults.cluster import kill_processes
from tests.support.jobs import build_tiny_job


@contextlib.contextmanager
def run_local(directory):
    """Yield a client and `cluster.json`, and kill every process afterwards."""
    (directory / "cluster.json").unlink(missing_ok=True)
    with BackgroundCommand(
        *(directory.parent / "local.log", "local", "--directory", directory, "--port", 0),
        *("--nodes", 2, "--cores-per-node", 1, "--controllers", 3),
    ) as local:
        local.wait_until((directory / "cluster.json").exists)
        description = read_json(directory / "cluster.json")
        yield Client(description["address"], description["token"], 120), description
        kill_processes([psutil.Process(local.process.pid), *local.list_descendants()])


def list_history_steps(client, job_id):
    return [row.metrics.step for row in client.get_history(job_id)]


def test_a_corrupt_member_is_named_and_changes_nothing(tmp_path):
    directory = tmp_path / "cluster"
    checkpoint = Checkpoint(keep_every=10, keep_latest=2)
    job = build_tiny_job(tmp_path, name="job-name", last_step=10**6, checkpoint=checkpoint)
    with run_local(directory) as (client, _):
        job_id = client.submit_job(job)
        reason = client.pause_job(job_id).reason.encode()
        wait_until(lambda: reason in (directory / "state/etcd0/member/snap/db").read_bytes())
    assert flip_database_byte(directory / "state/etcd0", b"job-name") > 0
    with run_local(directory) as (client, description):
        first_step = client.resume_job(job_id).step
        wait_until(lambda: client.get_status(job_id).step > first_step + 20)
        expected = client.cancel_job(job_id)
        checkpoints = client.list_checkpoints(job_id)
        doctor = ("doctor", "--json", "--address", description["address"])
        result = run_command(
            *doctor, status=1, environment={"SOAPSTONE_TOKEN": description["token"]}
        )
        (finding,) = (item for item in json.loads(result.stdout) if item["check"] == "metadata")
        assert "corrupt" in finding["message"] and "etcd0" in finding["message"]
        kill_member(description["etcd"][0])
        status = client.get_status(job_id)
        assert (status.name, status.state, status.step) == ("job-name", "cancelled", expected.step)
        assert client.list_checkpoints(job_id) == checkpoints
        assert list_history_steps(client, job_id) == list(range(1, status.step + 1))


def test_a_rolled_back_member_and_a_stale_one_do_not_outvote_the_current_one(tmp_path):
    """Only etcd holds the history, so the stores could not hide its loss."""
    directory = tmp_path / "cluster"
    with run_local(directory):
        pass
    shutil.copytree(directory / "state/etcd1", tmp_path / "old")
    with run_local(directory) as (client, description):
        kill_member(description["etcd"][0])
        job_id = client.submit_job(build_tiny_job(tmp_path, last_step=20))
        wait_until(lambda: client.get_status(job_id).state == "finished")
    shutil.rmtree(directory / "state/etcd1")
    (tmp_path / "old").rename(directory / "state/etcd1")
    with run_local(directory) as (client, description):
        kill_member(description["etcd"][2])
        assert list_history_steps(client, job_id) == list(range(1, 21))
