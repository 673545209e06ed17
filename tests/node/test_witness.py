"""A node's witness session under a scripted controller, and the files of earlier releases."""

import shutil
from contextlib import closing

import pytest

from soapstone.protocol import messages
from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.versions import STORAGE_VERSION
from soapstone.protocol.witness import FromWitness, ReadPage, ReadStatus
from soapstone.storage.envelope import pack_envelope
from soapstone.storage.identity import Identity, read_identity, save_identity
from tests.support.commands import read_tree
from tests.support.replica_files import ENTRIES, build_copy, build_state
from tests.support.scripted_controller import ScriptedController
from tests.support.stores import JOB_ID, ServedStore, build_retain, wait_until


@pytest.fixture
def controller(tmp_path):
    with closing(ScriptedController(tmp_path)) as controller:
        yield controller


def call_witness(connection, request):
    connection.send(request)
    return connection.receive(FromWitness)


def test_a_replica_keeps_its_id_until_its_directory_is_deleted(controller, tmp_path):
    process = controller.start_nodes("a", store_only=True, host="host", rack="rack")
    connection, hello = controller.accept_witness()
    assert (hello.name, hello.host, hello.rack, hello.has_joined) == ("a", "host", "rack", False)
    status = call_witness(connection, build_copy(ENTRIES))
    assert (status.replica_id, status.state) == (hello.status.replica_id, build_state(1))
    process.kill()
    process.wait()
    with closing(ScriptedController(tmp_path)) as successor:
        successor.start_nodes("a", store_only=True)
        connection, hello = successor.accept_witness()
        assert hello.status == status
        assert call_witness(connection, ReadPage("")).entries == ENTRIES
        shutil.rmtree(tmp_path / "a/replica")
        with pytest.raises(ConnectionError):
            call_witness(connection, ReadStatus(3600))
        empty = successor.accept_witness()[1].status
        assert empty.replica_id != status.replica_id and empty.state is None


def test_a_silent_controller_gets_a_new_session(controller):
    controller.start_nodes("a", store_only=True)
    connection, hello = controller.accept_witness()
    assert call_witness(connection, ReadStatus(0.1)) == hello.status
    assert controller.accept_witness()[1].status == hello.status


def test_legacy_files_are_reported_and_unchanged_until_the_node_is_welcomed(controller, tmp_path):
    directory = tmp_path / "a"
    with closing(ServedStore(directory)) as served:
        served.apply_fence(1)
        served.store.apply_retain(build_retain(1, StateKey(7, 1)))
    save_identity(directory, Identity(3, "0" * 32, "a"))
    (directory / "blocks").mkdir()
    job_names = ["manifest", "0.specification", "rows-0.zlib", "rows-complete"]
    names = ["registry", "deletions", "blocks/0", *(f"jobs/{JOB_ID}/{name}" for name in job_names)]
    paths = [directory / name for name in names]
    content = pack_envelope({"job_id": JOB_ID, "lineage": [[0, 0], [5, 9]]})
    for path in paths:
        path.write_bytes(content)
    files = read_tree(directory)
    controller.start_nodes("a", store_only=True)
    _, hello = controller.accept_witness()
    assert (hello.legacy_jobs, hello.legacy_registry) == ({JOB_ID: (7, 9)}, content)
    refused = controller.accept_session(messages.Refusal(reason="later", is_permanent=False))
    assert refused.join.has_legacy_jobs and read_tree(directory) == files
    controller.accept_session()
    wait_until(lambda: not any(path.exists() for path in paths))
    assert read_identity(directory).storage_version == STORAGE_VERSION
    assert (directory / "jobs" / JOB_ID / "record").exists()
