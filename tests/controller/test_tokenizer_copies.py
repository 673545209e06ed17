"""A job is acknowledged only once two hosts have stored its tokenizer files."""

import zlib

import msgspec
import pytest
from msgspec.structs import replace

from soapstone.client import Client, ClusterUnavailableError
from soapstone.controller import active
from soapstone.controller.restore.block_mirror import BlockMirror
from soapstone.protocol import api
from soapstone.spec.attachments import hash_block
from tests.controller.test_attachments import build_job_with_tokenizer
from tests.simulation.world import World
from tests.support.controllers import TOKEN
from tests.support.threaded_controller import ThreadedController


@pytest.fixture
def controller(tmp_path, monkeypatch):
    """The patches model two hosts that reconnect between the upload and the submission."""
    monkeypatch.setattr(active, "expects_two_hosts", lambda _: True)
    monkeypatch.setattr(active.ActiveController, "check_two_hosts", lambda _: None)
    with ThreadedController(tmp_path) as controller:
        yield controller


def test_a_job_is_not_acknowledged_without_a_copy_of_its_tokenizer(controller, tmp_path):
    job = build_job_with_tokenizer(tmp_path, b"tokenizer")
    with pytest.raises(ClusterUnavailableError):
        Client(controller.address, TOKEN, 20).submit_job(job)
    assert not controller.client.list_jobs()


def test_only_blocks_that_exist_and_are_new_to_the_job_are_awaited(controller, tmp_path):
    def send_request(method, path, body):
        return controller.send_request(method, path, msgspec.json.encode(body))

    job = build_job_with_tokenizer(tmp_path, b"first")
    status, body = send_request("POST", "/jobs", api.Submission(api.Specification(job), "key"))
    assert status == 200
    path = f"/jobs/{msgspec.json.decode(body)['job_id']}/specification"
    for content in (b"first", b"second"):
        send_request("PUT", f"/attachments/{hash_block(content)}", zlib.compress(content))
    assert send_request("PUT", path, api.Specification(replace(job, name="renamed")))[0] == 200
    model = build_job_with_tokenizer(tmp_path / "other", b"second").model
    status, body = send_request("PUT", path, api.Specification(replace(job, model=model)))
    assert (status, b"tokenizer files" in body) == (503, True)


@pytest.mark.parametrize(("drained_count", "expected_count"), [(1, 3), (2, 2), (3, 2), (4, 2)])
def test_drained_hosts_supply_only_the_first_two_copies(drained_count, expected_count):
    world = World(seed=1, node_count=4)
    world.queue.run_for(3)
    members, names = list(world.coordinator.membership.members.values()), []
    for member in members[:drained_count]:
        member.is_drained = True
    world.coordinator.environment.send = lambda targets, _: names.extend(targets)
    mirror = BlockMirror(world.coordinator, None, None)
    for _ in range(2):
        mirror._send_block(hash_block(b"block"), zlib.compress(b"block"))
    assert len(names) == len(set(names)) == expected_count
    assert {member.node.name for member in members[drained_count:]} <= set(names)
