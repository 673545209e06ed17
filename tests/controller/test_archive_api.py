"""The API and the commands on a real cluster whose older jobs are archived."""

import json

import pytest
from msgspec.structs import replace

from soapstone.client import Client
from soapstone.client.arguments import parse_address
from soapstone.client.http import send_request
from soapstone.controller.archive.archiver import RESIDENT_JOB_COUNT
from soapstone.controller.metadata.layout import get_archived_key
from soapstone.controller.metadata.sqlite_store import SqliteStore
from soapstone.jobs.resolve import resolve_job
from soapstone.protocol import api
from soapstone.spec.errors import InputError
from tests.support.commands import run_command, run_reference, wait_until, write_job_file
from tests.support.controllers import TOKEN, ControllerProcess
from tests.support.ended_jobs import write_finished_jobs
from tests.support.local_clusters import start_local
from tests.support.simulation.training import build_job

pytestmark = pytest.mark.process


def test_listings_are_paged_and_old_jobs_stay_reachable(tmp_path):
    with ControllerProcess(tmp_path / "controller") as controller:
        paused_id = controller.client.submit_job(build_job())
        controller.client.pause_job(paused_id)
    store = SqliteStore(tmp_path / "controller/metadata.sqlite")
    job_ids = write_finished_jobs(store, (), build_job(), api.MAX_ENDED_JOBS + 5)
    store.close()
    for _ in range(2):  # The first start builds the archive, and the second one reads it.
        with ControllerProcess(tmp_path / "controller") as controller:
            client = controller.client
            assert client.get_status(job_ids[0]).name == "ended-0"
            assert client.submit_job(build_job(), idempotency_key="ended-1") == job_ids[1]
            assert client.get_job(job_ids[2]) == build_job()
            for limit, start in [(None, 0), (1002, 3), (1000, 5), (2, 1003), (0, 1005)]:
                listed_ids = [status.job_id for status in client.list_jobs(limit)]
                listed_ids.remove(paused_id)
                assert listed_ids == job_ids[start:]
    with ControllerProcess(tmp_path / "controller") as controller:
        environment = {"SOAPSTONE_ADDRESS": controller.address, "SOAPSTONE_TOKEN": TOKEN}
        assert "5 older ended jobs" in run_command("status", environment=environment).stderr
        output = run_command("status", "--all", "--json", environment=environment).stdout
        assert len(json.loads(output)) == 1006
        wait_until(lambda: controller.client.get_summary().underreplicated_count == 1005)
        controller.client.delete_job(job_ids[3])
        assert controller.client.get_summary().job_counts == {"finished": 1004, "paused": 1}
        for job_id in (job_ids[3], "job-unknown", "Not an id"):
            with pytest.raises(InputError, match="there is no job"):
                controller.client.get_status(job_id)
        for query in ("limit=-1", "limit=1001", "limit=x", "before=job-unknown"):
            url = parse_address(controller.address)
            assert send_request(url, "GET", f"/jobs?{query}", None, 60, token=TOKEN)[0] == 400


def test_an_archived_job_is_exported_and_resumed_from(tmp_path):
    job_path = write_job_file(tmp_path, checkpoint={"keep_every": 2})
    weights = (run_reference(job_path) / "model/model.safetensors").read_bytes()
    with start_local(tmp_path / "cluster") as session:
        client = Client(*(session.environment[f"SOAPSTONE_{key}"] for key in ("ADDRESS", "TOKEN")))
        job_ids = [session.run("submit", job_path, "--wait").strip() for _ in range(2)]
        long_job = replace(resolve_job(job_path, ()), last_step=100)
        for _ in range(RESIDENT_JOB_COUNT):
            client.cancel_job(client.submit_job(long_job))
        store = SqliteStore(next(tmp_path.rglob("metadata.sqlite")))
        wait_until(lambda: all(store.read_value(get_archived_key(key)) for key in job_ids))
        store.close()
        session.run("export", job_ids[0], "--output", tmp_path / "export")
        resume = ("--resume-from", job_ids[1], "--step", 2)
        session.run("submit", job_path, *resume, "--wait", "--output", tmp_path / "resumed")
    assert (tmp_path / "export/model.safetensors").read_bytes() == weights
    assert (tmp_path / "resumed/model/model.safetensors").read_bytes() == weights
