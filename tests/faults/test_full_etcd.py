"""A job pauses before etcd is full, commands keep working, and the job continues afterwards."""

import contextlib
import itertools

from msgspec.structs import replace

from soapstone.client import Client
from soapstone.controller.metadata.etcd_store import EtcdStore
from soapstone.controller.metadata.store import Transaction
from soapstone.local import etcd
from tests.support.commands import wait_until
from tests.support.etcd import call_until_available
from tests.support.faults.cluster import TOKEN, Cluster
from tests.support.faults.scenario import ENDLESS_STEP_COUNT, RECOVERY_LIMIT_SECONDS
from tests.support.jobs import build_tiny_job

ALARM_TIMEOUT_SECONDS = 25


def raise_space_alarm(store):
    """Activate etcd's NOSPACE alarm, which a compaction can trigger below the quota."""
    member_id = store._post_request("/maintenance/status", {})["header"]["member_id"]
    alarm = {"action": "ACTIVATE", "memberID": member_id, "alarm": "NOSPACE"}
    store._post_request("/maintenance/alarm", alarm)


def test_a_job_pauses_near_the_quota_and_continues_below_it(launcher, tmp_path, monkeypatch):
    def fill_until_paused():
        if call_until_available(store.read_used_fraction) < 0.92:
            index = next(indices)
            puts = {f"filler/{index:04}/{part}": bytes(63_000) for part in range(4)}
            call_until_available(store.apply, Transaction(puts=puts))
        return "of its quota" in (client.get_status(job_id).reason or "")

    monkeypatch.setattr(etcd, "ETCD_QUOTA_BYTES", 32 << 20)
    job = build_tiny_job(tmp_path, last_step=ENDLESS_STEP_COUNT)
    indices = itertools.count()
    with (
        Cluster(launcher, tmp_path / "cluster", node_count=2, controller_count=2) as cluster,
        contextlib.closing(EtcdStore(cluster.etcd_options)) as store,
    ):
        client = cluster.client
        finished_id = client.submit_job(replace(job, last_step=5))
        wait_until(lambda: client.get_status(finished_id).is_final, RECOVERY_LIMIT_SECONDS)
        job_id, other_id = (client.submit_job(job) for _ in range(2))
        client.pause_job(other_id)
        wait_until(lambda: client.get_status(job_id).step, RECOVERY_LIMIT_SECONDS)
        wait_until(fill_until_paused, RECOVERY_LIMIT_SECONDS)
        assert client.cancel_job(other_id).state == "cancelled"
        client.delete_job(other_id)
        call_until_available(raise_space_alarm, store)
        alarm_client = Client(cluster.address, TOKEN, ALARM_TIMEOUT_SECONDS)
        alarm_client.get_status(job_id)
        step = alarm_client.cancel_job(job_id).step
        alarm_client.delete_job(finished_id)
        client.resume_job(job_id)
        call_until_available(store.apply, Transaction(deleted_prefixes=("filler/",)))
        wait_until(lambda: client.get_status(job_id).step > step, RECOVERY_LIMIT_SECONDS)
