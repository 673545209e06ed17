"""Endpoint failover, reads, the quota, TLS and credentials, against real etcd processes."""

import dataclasses
import signal

import pytest
import requests

from soapstone.client import Client, ClusterUnavailableError
from soapstone.controller.metadata.etcd_store import EtcdStore
from soapstone.controller.metadata.store import (
    MetadataUnavailableError,
    RolledBackError,
    Transaction,
)
from soapstone.controller.options import EtcdOptions
from soapstone.spec.errors import InputError
from tests.support.commands import wait_until
from tests.support.controllers import TOKEN, ControllerProcess
from tests.support.errors import get_exception_text
from tests.support.etcd import EtcdCluster, call_until_available
from tests.support.simulation.training import build_job

pytestmark = pytest.mark.process


def post_request(options, path, **body):
    with requests.Session() as session:
        session.trust_env = False
        response = session.post(f"{options.endpoints[0]}/v3/{path}", json=body, timeout=60)
    response.raise_for_status()
    return response.json()


def test_reads_are_ordered_by_the_log_and_make_no_revision(etcd_options):
    """Only a read that is a log entry is safe from etcd's stale reads after a pause."""
    store = EtcdStore(dataclasses.replace(etcd_options, endpoints=etcd_options.endpoints[:1]))
    call_until_available(store.apply, Transaction(puts={"key": b"value"}))
    before = post_request(etcd_options, "maintenance/status")
    assert call_until_available(store.read_value, "key") == b"value"
    assert call_until_available(store.read_range, "k", "", 5) == [("key", b"value")]
    after = post_request(etcd_options, "maintenance/status")
    assert int(after["raftIndex"]) >= int(before["raftIndex"]) + 2
    assert after["header"]["revision"] == before["header"]["revision"]


def test_an_exceeded_quota_is_named_and_a_larger_one_restores_the_jobs(tmp_path):
    with (
        EtcdCluster(tmp_path, 1, arguments=[f"--quota-backend-bytes={2**20}"]) as cluster,
        ControllerProcess(tmp_path / "controller", etcd=cluster.options) as controller,
    ):
        job_id = controller.client.submit_job(build_job())
        store = EtcdStore(cluster.options)
        filler = Transaction(puts={"filler": bytes(2**19)})
        wait_until(
            lambda: "space" in get_exception_text(MetadataUnavailableError, store.apply, filler)
        )
        list_nodes = Client(controller.address, TOKEN, timeout_seconds=1).list_nodes
        wait_until(lambda: "space" in get_exception_text(ClusterUnavailableError, list_nodes))
    with EtcdCluster(tmp_path, 1) as cluster:
        for alarm in post_request(cluster.options, "maintenance/alarm")["alarms"]:
            post_request(cluster.options, "maintenance/alarm", action="DEACTIVATE", **alarm)
        with ControllerProcess(tmp_path / "controller", etcd=cluster.options) as controller:
            assert controller.client.cancel_job(job_id).state == "cancelled"


def test_a_nearly_full_etcd_refuses_only_new_jobs_until_space_is_released(tmp_path):
    with (
        EtcdCluster(tmp_path, 1, arguments=[f"--quota-backend-bytes={2**25}"]) as cluster,
        ControllerProcess(tmp_path / "controller", etcd=cluster.options) as controller,
    ):
        client = controller.client
        store = EtcdStore(cluster.options)
        job_id = client.submit_job(build_job())
        for index in range(54):
            store.apply(
                Transaction(puts={f"filler/{index:02}/{n}": bytes(63_000) for n in range(8)})
            )
        wait_until(lambda: store.read_used_fraction() > 0.8, 60)
        with pytest.raises(InputError, match=r"takes [89]\d% of etcd's quota.*`delete`"):
            client.submit_job(build_job())
        assert client.cancel_job(job_id).state == "cancelled"
        client.delete_job(job_id)
        store.apply(Transaction(deleted_prefixes=("filler/",)))
        store.compact()
        wait_until(lambda: not get_exception_text(InputError, client.submit_job, build_job()), 60)


def test_a_frozen_or_dead_member_is_skipped_and_a_minority_answers_nothing(tmp_path):
    with EtcdCluster(tmp_path) as cluster:
        store = EtcdStore(cluster.options)
        for index, process in enumerate(cluster.processes):
            process.send_signal(signal.SIGSTOP)
            call_until_available(store.apply, Transaction(puts={f"key{index}": b"%d" % index}))
            assert call_until_available(store.read_value, f"key{index}") == b"%d" % index
            process.send_signal(signal.SIGCONT)
        cluster.processes[0].kill()
        assert call_until_available(store.read_value, "key2") == b"2"
        cluster.processes[1].kill()
        cluster.processes[1].wait()
        with pytest.raises(MetadataUnavailableError, match=cluster.options.endpoints[2]):
            store.read_value("key2")


def test_tls_requires_the_authority_and_the_client_certificate(tmp_path):
    with EtcdCluster(tmp_path, 1, has_tls=True) as cluster:
        store = EtcdStore(cluster.options)
        call_until_available(store.apply, Transaction(puts={"key": b"value"}))
        assert call_until_available(store.read_value, "key") == b"value"
        for missing in ({"ca_file": None}, {"certificate_file": None, "key_file": None}):
            with pytest.raises(MetadataUnavailableError):
                EtcdStore(dataclasses.replace(cluster.options, **missing)).read_value("key")


def test_credentials_are_required_and_an_invalidated_token_is_renewed(tmp_path):
    with EtcdCluster(tmp_path, 1) as cluster, requests.Session() as session:
        session.trust_env = False

        def post(path, **body):
            response = session.post(f"{cluster.options.endpoints[0]}/v3/auth/{path}", json=body)
            response.raise_for_status()
            return response.json()

        credentials = {"name": "root", "password": "right"}
        post("user/add", **credentials)
        post("role/add", name="root")
        post("user/grant", user="root", role="root")
        post("enable")
        options = dataclasses.replace(
            cluster.options, user="root", password="right", timeout_seconds=30.0
        )
        store = EtcdStore(options)
        store.apply(Transaction(puts={"key": b"value"}))
        session.headers["Authorization"] = post("authenticate", **credentials)["token"]
        post("user/changepw", **credentials)
        assert store.read_value("key") == b"value"
        for invalid in ({"user": None}, {"password": "wrong"}):
            with pytest.raises(MetadataUnavailableError) as raised:
                EtcdStore(dataclasses.replace(options, **invalid)).read_value("key")
            assert "wrong" not in str(raised.value)


@pytest.mark.parametrize("endpoint", ["127.0.0.1:2379", "http://127.0.0.1", "http://127.0.0.1:x"])
def test_an_invalid_endpoint_is_named(endpoint):
    with pytest.raises(InputError, match=f"etcd endpoint '{endpoint}'"):
        EtcdStore(EtcdOptions(endpoints=(endpoint,)))


def test_a_read_records_the_id_of_the_etcd_cluster(etcd_options):
    store = EtcdStore(etcd_options)
    call_until_available(store.read_value, "key")
    header = store.members[0].post_request("/cluster/member/list", {})["header"]
    assert store.mark.cluster_id == header["cluster_id"] != ""
    store.mark.cluster_id = "before the restore"
    for _ in range(2):
        with pytest.raises(RolledBackError):
            call_until_available(store.read_value, "key")
    store.mark.accept_rollback()
    call_until_available(store.read_value, "key")
