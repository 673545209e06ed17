"""Full disks of nodes without a running job, which report no store error."""

import contextlib
import errno
import functools
import os
import shutil
from pathlib import Path

import pytest

from soapstone.client import Client, ClusterUnavailableError
from soapstone.models.attachments import collect_tokenizer
from soapstone.protocol.identity import CLUSTER_FILE_NAME
from soapstone.storage import cluster_identity
from soapstone.storage.replica import Replica
from tests.support.commands import wait_until
from tests.support.faults.cluster import TOKEN, Cluster
from tests.support.faults.patches import wrap_function
from tests.support.jobs import build_job_with_tokenizer


def refuse_writes(flag_path, pattern):
    """Fail the writes of paths that match `pattern` while `flag_path` exists, despite a reserve."""

    def check_space(path):
        if flag_path.exists() and path.match(pattern):
            flag_path.with_suffix(".refused").touch()
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def write_unless_full(original, path, *arguments, **keywords):
        check_space(path)
        original(path, *arguments, **keywords)

    def commit_unless_full(original, replica, *arguments):
        check_space(Path(replica._connection.execute("PRAGMA database_list").fetchone()[2]).parent)
        original(replica, *arguments)

    wrap_function(cluster_identity, "write_json", write_unless_full)
    wrap_function(Replica, "write_status", commit_unless_full)


def report_full_disk(flag_path, node_name):
    def get_usage(original, path):
        is_full = flag_path.exists() and str(path).endswith(node_name)
        return original(path)._replace(free=0) if is_full else original(path)

    wrap_function(shutil, "disk_usage", get_usage)


@pytest.fixture
def flag_path(tmp_path):
    return tmp_path / "full"


def build_cluster(launcher, flag_path, pattern, *mutations):
    mutations = (functools.partial(refuse_writes, flag_path, pattern), *mutations)
    return Cluster(launcher, flag_path.with_name("cluster"), 2, mutations=mutations)


def wait_for_refusal(cluster, send_command, expected_text):
    """Repeat `send_command` until a client's timeout has `expected_text`. None may succeed."""

    def is_refused():
        with pytest.raises(ClusterUnavailableError) as error:
            send_command(Client(cluster.address, TOKEN, 2))
        return expected_text in str(error.value)

    wait_until(is_refused)


def test_a_job_is_acknowledged_only_with_two_copies_of_its_tokenizer(launcher, tmp_path, flag_path):
    job = build_job_with_tokenizer(tmp_path, b"tokenizer")
    with build_cluster(launcher, flag_path, "node1/replica") as cluster:
        cluster.wait_for_witnesses(cluster.nodes)
        flag_path.touch()
        wait_for_refusal(cluster, lambda client: client.submit_job(job), "missing: node1")
        assert not cluster.client.list_jobs()
        flag_path.unlink()
        job_id = cluster.client.submit_job(job)
        assert [status.job_id for status in cluster.client.list_jobs()] == [job_id]
        (controller,) = cluster.controllers
        for member in (controller, cluster.nodes[0]):
            member.kill()
            shutil.rmtree(member.directory)
            member.start()
        shutil.rmtree(tmp_path / "tokenizer")
        tokenizer = collect_tokenizer(job, cluster.client.read_attachment_block)
        assert tokenizer == {"tokenizer.model": b"tokenizer"}


def test_a_command_is_not_acknowledged_or_shown_while_one_of_two_disks_is_full(launcher, flag_path):
    """A command that is the first write to fail applies later. Further ones change nothing."""
    mutation = functools.partial(report_full_disk, flag_path, "node1")
    with build_cluster(launcher, flag_path, "node1/*", mutation) as cluster:
        cluster.wait_for_witnesses(cluster.nodes)
        flag_path.touch()
        wait_until(lambda: any(item.free_disk_bytes == 0 for item in cluster.client.list_nodes()))
        with pytest.raises(ClusterUnavailableError, match="the token of user ada is") as error:
            Client(cluster.address, TOKEN, 2).add_user("ada")
        wait_until(lambda: cluster.client.get_metadata_health().log.problem)
        wait_for_refusal(cluster, lambda client: client.add_user("bob"), "missing: node1")
        with contextlib.suppress(ClusterUnavailableError):
            assert Client(cluster.address, TOKEN, 2).list_users() == {}
        flag_path.unlink()
        cluster.client.add_user("eve")
        names = set(cluster.client.list_users())
        assert names - {"ada"} == {"eve"}
        if "ada" in names:
            assert Client(cluster.address, str(error.value).split()[-1]).list_jobs() == []


def test_the_cluster_file_is_written_once_the_disk_has_space(launcher, flag_path):
    flag_path.touch()
    with build_cluster(launcher, flag_path, f"node1/{CLUSTER_FILE_NAME}") as cluster:
        paths = [node.directory / CLUSTER_FILE_NAME for node in cluster.nodes]
        wait_until(flag_path.with_suffix(".refused").exists)
        flag_path.unlink()
        wait_until(lambda: all(path.exists() for path in paths))
    assert paths[0].read_text() == paths[1].read_text()
