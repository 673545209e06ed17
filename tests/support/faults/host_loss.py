"""Destroys two hosts at once. The files of the others decide which steps the cluster must keep."""

import shutil
import tempfile
from pathlib import Path

import pytest

from soapstone.client import Client
from soapstone.optimizer.state import format_digest
from soapstone.outputs.export import PinnedStep
from soapstone.spec.errors import SoapstoneError
from tests.support.faults import checker, disks
from tests.support.faults.cluster import TOKEN
from tests.support.faults.recorder import REQUEST_TIMEOUT_SECONDS, compute_backup_digest


def check_host_loss(scenario, generator, hosts=None):
    """Erase two `hosts` under a running job, after the recorders of `scenario` have finished.

    A step whose chunks all remain returns to two copies, and exports with its digest. Any other is
    reported as lost, and its job pauses. No history changes, and a new job trains correctly.
    Return the (job id, step) of each lost step.
    """
    client = scenario.client
    cluster = scenario.cluster
    job = scenario.recorder.job
    running_id = client.submit_job(job, strategy="fsdp")
    min_step = generator.randint(1, job.last_step // 2)
    scenario.wait_until(lambda: client.get_status(running_id).step >= min_step)
    histories = {status.job_id: client.get_history(status.job_id) for status in client.list_jobs()}
    kept_rows = {job_id: _list_kept_rows(client, job_id) for job_id in histories}
    hosts = hosts or generator.sample(sorted({node.host for node in cluster.nodes}), 2)
    nodes = [node for node in cluster.nodes if node.host in hosts]
    with scenario.kill_members("two empty hosts", nodes):
        for node in nodes:
            shutil.rmtree(node.directory)
    scenario.wait_for_nodes()
    new_id = client.submit_job(job)
    scenario.wait_until(lambda: client.get_status(new_id).is_final)
    assert client.get_status(new_id).state == "finished"

    def has_settled():
        status = client.get_status(running_id)
        if _is_stored(cluster.nodes, running_id, status.latest):
            return status.state == "finished"
        return status.state == "paused" and "no reachable valid copy" in status.reason

    scenario.wait_until(has_settled)
    reference = checker.Reference(job).get_steps(job.last_step)
    for job_id in (running_id, new_id):
        expected = [reference[step].digest for step in range(1, client.get_status(job_id).step + 1)]
        assert [row.digest for row in client.get_history(job_id)] == expected
    # The running job may have released steps since.
    latest = client.get_status(running_id).latest
    kept_rows[running_id] = {*_list_kept_rows(client, running_id), latest}
    lost_steps = []
    for job_id, rows in histories.items():
        assert client.get_history(job_id)[: len(rows)] == rows
        steps = _check_checkpoints(scenario, job_id, kept_rows[job_id])
        lost_steps += [(job_id, step) for step in steps]
    return lost_steps


def _list_kept_rows(client, job_id):
    return {item.row for item in client.list_checkpoints(job_id)}


def _is_stored(nodes, job_id, row):
    copies = disks.find_valid_copies(nodes, job_id, row).values()
    digest = sum(int(first.entry.links[-1].digest, 16) for first, *_ in copies)
    return format_digest(digest) == row.digest


def _check_checkpoints(scenario, job_id, rows):
    """Return the lost steps among `rows`, which a listing after the loss would omit."""
    client = scenario.client
    nodes = scenario.cluster.nodes
    lost_steps = []
    for row in rows:
        step = row.metrics.step
        if _is_stored(nodes, job_id, row):
            scenario.wait_until(lambda row=row: disks.has_two_copies(nodes, job_id, row))
            assert _export_digest(client, job_id, step) == row.digest
            assert row in _list_kept_rows(client, job_id)
            continue
        lost_steps.append(step)
        scenario.wait_until(lambda row=row: row not in _list_kept_rows(client, job_id))
        status = client.get_status(job_id)
        assert status.copy_count == 0 or step < status.step, status
        address = scenario.cluster.address
        other_client = Client(address, token=TOKEN, timeout_seconds=REQUEST_TIMEOUT_SECONDS)
        with pytest.raises(SoapstoneError, match="no reachable valid copy"):
            _export_digest(other_client, job_id, step)
    return lost_steps


def _export_digest(client, job_id, step):
    with tempfile.TemporaryDirectory() as directory:
        with PinnedStep(client, job_id, step) as pinned:
            pinned.write_backup(Path(directory))
        return compute_backup_digest(Path(directory))
