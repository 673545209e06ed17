"""A cluster of each release upgrades on etcd and SQLite, and its job continues to its digests."""

import contextlib
import dataclasses
import uuid
from pathlib import Path

import pytest
from msgspec.msgpack import decode, encode

from soapstone.controller.metadata.checksummed_store import ALL_KEYS
from soapstone.controller.metadata.checksums import append_checksum, verify_checksum
from soapstone.controller.metadata.etcd_store import EtcdStore
from soapstone.controller.metadata.sqlite_store import SqliteStore
from soapstone.controller.metadata.store import Transaction
from tests.support import fixture_job
from tests.support.commands import BackgroundCommand, read_json, wait_until
from tests.support.commit_gate import get_metadata_path
from tests.support.controllers import ControllerProcess
from tests.support.etcd import (
    call_until_available,
    shared_etcd,  # noqa: F401
)

pytestmark = pytest.mark.process

DIRECTORY = Path("full_state")
SECRET = "s" * 32


def read_entries(state):
    """Return the fixture's stored entries, with its job in `state`."""
    with contextlib.closing(SqliteStore(get_metadata_path(DIRECTORY))) as store:
        entries = dict(store.read_stored([ALL_KEYS])[0])
    (key,) = (key for key in entries if key.startswith("jobs/"))
    value = verify_checksum(key.encode(), entries[key])
    record = encode(decode(value or entries[key]) | {"state": state, "is_held": state == "paused"})
    return entries | {key: append_checksum(key.encode(), record) if value else record}


def start_node(name, address):
    options = ("--directory", DIRECTORY / "state" / name, "--name", name, "--host", name)
    environment = {"SOAPSTONE_ADDRESS": address, "SOAPSTONE_SECRET": SECRET}
    arguments = ("node", *options, "--cores-per-node", 1, "--memory-per-node", "2GiB")
    return BackgroundCommand(f"{name}.log", *arguments, environment=environment)


@pytest.mark.parametrize("release", ["1", "2", "3"])
@pytest.mark.parametrize(
    ("store_name", "state"), [("etcd", "running"), ("etcd", "paused"), ("sqlite", "cancelled")]
)
def test_a_job_continues_after_the_upgrade(request, tmp_path, release, store_name, state):
    path = fixture_job.FIXTURES_PATH / release
    expected = read_json(path / "expected.json")
    etcd = None
    if store_name == "etcd":
        options = request.getfixturevalue("shared_etcd").options
        etcd = dataclasses.replace(options, prefix=f"/{uuid.uuid4().hex}/", timeout_seconds=30.0)
    with fixture_job.extract_fixtures(path, tmp_path), contextlib.ExitStack() as stack:
        entries = read_entries(state)
        store = EtcdStore(etcd) if etcd else SqliteStore(get_metadata_path(DIRECTORY))
        with contextlib.closing(store):
            for key, value in entries.items():
                call_until_available(store.apply_stored, Transaction(puts={key: value}))
        directory = get_metadata_path(tmp_path / DIRECTORY).parent
        controller = stack.enter_context(ControllerProcess(directory, etcd=etcd, secret=SECRET))
        client = controller.client
        assert "node0, node1" in wait_until(lambda: client.get_metadata_health().log.problem)
        for name in ("node0", "node1"):
            stack.enter_context(start_node(name, controller.address))
        (status,) = client.list_jobs()
        if state != "running":
            assert (status.state, status.step) == (state, expected["stored_step"])
            client.resume_job(status.job_id)
        wait_until(lambda: client.get_status(status.job_id).state in ("finished", "failed"))
        digests = {str(row.metrics.step): row.digest for row in client.get_history(status.job_id)}
        assert expected["digests"].items() <= digests.items()
        assert len(digests) == status.last_step
