"""`soapstone local --controllers 3` as users run it, without patches, under the recorder."""

import contextlib
import shutil
import socket

import psutil
import pytest

from soapstone.spec.job import Checkpoint
from tests.support.commands import BackgroundCommand, kill_member, read_json, wait_until
from tests.support.faults.cluster import kill_processes
from tests.support.faults.recorder import Recorder
from tests.support.faults.scenario import (
    ENDLESS_STEP_COUNT,
    RECOVERY_LIMIT_SECONDS,
    check_recorded_run,
)
from tests.support.jobs import build_tiny_job


def reserve_ports(stack, count):
    """Return the first of `count` consecutive ports, or None if one of them is in use."""
    first_port = 0
    with contextlib.suppress(OSError, OverflowError):
        for index in range(count):
            reservation = stack.enter_context(socket.socket())
            reservation.bind(("127.0.0.1", first_port + index))
            reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            first_port = first_port or reservation.getsockname()[1]
        return first_port


@pytest.mark.parametrize("wiped_names", [(), ("etcd0", "node1", "controller2")])
def test_everything_is_killed_and_started_again(tmp_path, wiped_names, snapshot_interval):
    """etcd2 is killed early, so after the wipe of etcd0 only etcd1 has the last commits."""
    directory = tmp_path / "cluster"
    checkpoint = Checkpoint(snapshot_every=snapshot_interval)
    job = build_tiny_job(tmp_path, last_step=ENDLESS_STEP_COUNT, checkpoint=checkpoint)
    with contextlib.ExitStack() as stack:
        port = wait_until(lambda: reserve_ports(stack, 3))

        def start_local():
            (directory / "cluster.json").unlink(missing_ok=True)
            local = BackgroundCommand(
                *(tmp_path / "local.log", "local", "--directory", directory, "--port", port),
                *("--nodes", 3, "--cores-per-node", 1, "--controllers", 3),
            )
            stack.enter_context(local).wait_until((directory / "cluster.json").exists)
            return local, read_json(directory / "cluster.json")

        local, description = start_local()
        address = description["address"]
        token = description["token"]
        recorder = Recorder(tmp_path / "record.jsonl", address, token, job, strategy="data")
        assert stack.enter_context(recorder).wait_for_commits(5, RECOVERY_LIMIT_SECONDS)
        with recorder.record_fault("kill etcd", "etcd2"):
            kill_member(description["etcd"][2])
        assert recorder.wait_for_commits(20, RECOVERY_LIMIT_SECONDS)
        with recorder.record_fault("kill all", "local"):
            kill_processes([psutil.Process(local.process.pid), *local.list_descendants()])
            for name in wiped_names:
                shutil.rmtree(directory / "state" / name)
            _, description = start_local()
        assert recorder.wait_for_commits(5, RECOVERY_LIMIT_SECONDS)
        with recorder.record_fault("kill etcd", "etcd1"):
            kill_member(description["etcd"][1])
        violations = check_recorded_run(recorder)
        assert not violations, violations[:10]
