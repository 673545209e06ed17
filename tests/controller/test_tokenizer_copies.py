"""A job is acknowledged only once two hosts have stored its tokenizer files."""

import asyncio
import zlib
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from soapstone.client import Client, ClusterUnavailableError
from soapstone.controller import active
from soapstone.controller.queue import reports, reservations
from soapstone.controller.restore.block_mirror import BlockMirror
from soapstone.protocol import api
from soapstone.protocol.messages import BlockRead, BlockStored, ReadBlock, StoreBlock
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
    for content, expected_status in ((b"first", 200), (b"second", 503)):
        block_id, compressed = hash_block(content), zlib.compress(content)
        assert send_request("PUT", f"/attachments/{block_id}", compressed)[0] == expected_status
        assert send_request("POST", "/attachments/missing", [block_id])[0] == expected_status
    assert send_request("PUT", path, api.Specification(replace(job, name="renamed")))[0] == 200
    client, specification = Client(controller.address, TOKEN, 20), api.Specification(job)
    assert client.update_job(msgspec.json.decode(body)["job_id"], specification).name == job.name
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


def test_no_request_reports_a_block_without_copies_as_stored(controller, tmp_path):
    """After status 200 a client would not repeat the upload, which a restore can undo."""
    job, block_id = build_job_with_tokenizer(tmp_path, b"block"), hash_block(b"block")
    for method, path, body in (
        ("PUT", f"/attachments/{block_id}", zlib.compress(b"block")),
        ("POST", "/attachments/missing", [block_id]),
        ("POST", "/jobs", api.Submission(api.Specification(job), "key")),
    ):
        status, response = controller.send_request(method, path, msgspec.json.encode(body))
        assert (path, status, b"tokenizer files" in response) == (path, 503, True)


class InlineThreads:
    async def repeat_call(self, kind, function, *arguments):
        return function(*arguments)


def build_mirror(coordinator, blocks):
    store = SimpleNamespace(
        write_block=blocks.__setitem__, read_block=blocks.get, list_blocks=lambda: set(blocks)
    )
    return BlockMirror(coordinator, store, InlineThreads())


@pytest.mark.parametrize("is_connected", [True, False])
def test_a_drain_waits_for_two_completed_copies_of_each_block(is_connected):
    world = World(seed=1, node_count=5)
    world.queue.run_for(3)
    coordinator, block_id, blocks, names = world.coordinator, hash_block(b"block"), {}, []
    mirror, send = build_mirror(coordinator, blocks), coordinator.environment.send
    coordinator.environment.send = lambda targets, message: (
        names.extend(targets) if isinstance(message, StoreBlock) else send(targets, message)
    )

    def answer_write(name, is_durable=True):
        mirror.handle_stored(name, BlockStored(block_id=block_id, is_durable=is_durable))

    def count_drained_nodes():
        world.queue.run_for(30)
        return sum(reports.is_drained(coordinator, name) for name in holders)

    asyncio.run(mirror.write_block(block_id, zlib.compress(b"block")))
    holders = list(names)
    for name in holders:
        answer_write(name)
        if not is_connected:
            world.agents.pop(name).kill()
    reservations.set_drained(coordinator, holders, True)
    assert count_drained_nodes() == 0
    asyncio.run(mirror._synchronize_blocks())
    first, second = names[3:]
    answer_write(first)
    assert count_drained_nodes() == 0
    answer_write(second, is_durable=False)
    assert count_drained_nodes() == 0
    asyncio.run(mirror._synchronize_blocks())
    answer_write(second)
    assert count_drained_nodes() == 3


def test_synchronization_is_repeated_after_an_unanswered_read(monkeypatch):
    world = World(seed=1, node_count=3)
    world.queue.run_for(30)
    block_id, compressed, blocks, read_targets = (
        hash_block(b"block"),
        zlib.compress(b"block"),
        {},
        [],
    )
    world.coordinator.membership.members["node0"].block_ids.add(block_id)
    mirror, sleep_durations = build_mirror(world.coordinator, blocks), []

    def send_message(targets, message):
        if isinstance(message, ReadBlock):
            read_targets.extend(targets)
            if len(read_targets) > 1:
                mirror.handle_answer("node0", BlockRead(block_id=block_id, compressed=compressed))

    async def skip_sleep(seconds):
        sleep_durations.append(seconds)
        if len(sleep_durations) > 20:
            raise TimeoutError

    async def expire_wait(futures, timeout):
        return set(), set(futures)

    world.coordinator.environment.send = send_message
    monkeypatch.setattr(
        "soapstone.controller.restore.block_mirror.asyncio",
        SimpleNamespace(sleep=skip_sleep, wait=expire_wait, Future=asyncio.Future),
    )
    with pytest.raises(TimeoutError):
        asyncio.run(mirror.synchronize_forever())
    assert (blocks, read_targets) == ({block_id: compressed}, ["node0", "node0"])


@pytest.mark.parametrize("is_update", [False, True])
def test_blocks_that_a_restore_without_nodes_loses_are_uploaded_again(tmp_path, is_update):
    """One controller acknowledges the upload, and another one gets all later requests."""
    previous = build_job_with_tokenizer(tmp_path, b"previous")
    for name in ("original", "restored"):
        (tmp_path / name).mkdir()
    with (
        ThreadedController(tmp_path / "original") as original,
        ThreadedController(tmp_path / "restored") as restored,
    ):
        client, call = restored.client, restored.client._call
        job_id = client.submit_job(previous)
        job = build_job_with_tokenizer(tmp_path, b"block")

        def lose_first_upload(method, path, *arguments, **options):
            if method == "PUT" and path.startswith("/attachments/"):
                client._call = call
                return original.client._call(method, path, *arguments, **options)
            return call(method, path, *arguments, **options)

        client._call = lose_first_upload
        if is_update:
            client.modify_job(
                job_id, lambda old: replace(old, job=replace(old.job, model=job.model))
            )
        else:
            client.submit_job(job)
        for controller in (original, restored):
            assert hash_block(b"block") in controller.controller.active.attachments.list_blocks()
