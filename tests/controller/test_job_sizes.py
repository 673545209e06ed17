"""A value that is too large is refused at admission, and one user occupies one planner."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from soapstone.controller.environment import SizingRequest
from soapstone.controller.http import admission, job_bodies
from soapstone.controller.planning.estimates import Estimates
from soapstone.controller.records.writer import RecordWriter
from soapstone.controller.services import maintenance
from soapstone.protocol import api, messages
from soapstone.protocol.checkpoint import StateKey
from soapstone.protocol.record import Pin, StoredCheckpoint
from soapstone.spec.cluster import Cluster
from soapstone.spec.errors import InputError
from soapstone.spec.job import Checkpoint, EpochOrder, InputFile, Mixture, SampleSource
from tests.support.commands import wait_until
from tests.support.metadata_writes import build_creation
from tests.support.simulation.jobs import finish_job, start_job
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World
from tests.support.stores import build_retain
from tests.support.threaded_controller import ThreadedController


@pytest.fixture(scope="module")
def controller(tmp_path_factory):
    with ThreadedController(tmp_path_factory.mktemp("controller")) as controller:
        yield controller


def change_model(**changes):
    return build_job(model=replace(build_job().model, **changes))


def build_large_mixture():
    return Mixture((SampleSource((), 1, EpochOrder(0), removed_samples=(0,) * 2**21),))


@pytest.mark.parametrize(
    ("build_large_job", "message"),
    [
        (lambda: change_model(weights=(InputFile("/" * 16385, 1, "0"),)), "init_from has 16385"),
        (lambda: build_job(checkpoint=Checkpoint(backup_url="/" * 16385)), "backup_url has 16385"),
        (lambda: change_model(config={"key": "x" * 2**20}), "model.config has"),
        (lambda: change_model(base_config={"key": "x" * 2**20}), "model.base_config has"),
        (lambda: build_job(skip_steps=tuple(range(1, 2**16 + 2))), "skip_steps has 65537"),
        (lambda: build_job(mixture=build_large_mixture()), "values beside its token files"),
        (lambda: change_model(generation_config="x" * (48 << 20)), "the limit is 50331648"),
    ],
)
def test_an_oversized_job_is_refused(controller, build_large_job, message):
    with pytest.raises(InputError, match=message):
        controller.client.submit_job(build_large_job())


def test_an_oversized_config_is_refused_before_it_is_decoded(controller, monkeypatch):
    monkeypatch.setattr(job_bodies, "decode_submission", None)
    job = change_model(config={"key": [[]] * 2**20})
    body = msgspec.json.encode(api.Submission(api.Specification(job), "key"))
    assert controller.send_request("POST", "/jobs", body)[0] == 400


def test_only_an_update_that_grows_needs_space_in_the_metadata(controller, monkeypatch):
    client = controller.client
    job_id = client.submit_job(build_job())
    monkeypatch.setattr(admission, "MAX_METADATA_FRACTION", -1.0)
    controller.call_in_loop(lambda active: setattr(active, "has_free_space_until", 0.0))
    large_job = change_model(base_config={"key": list(range(10_000))})
    with pytest.raises(InputError, match="of etcd's quota"):
        client.update_job(job_id, api.Specification(large_job))
    assert client.update_job(job_id, api.Specification(build_job(name="new"))).name == "new"


def test_one_user_occupies_one_planner():
    async def list_started_sizings():
        started = []

        async def size_job(request):
            started.append(request.specification)
            await asyncio.Event().wait()

        estimates = Estimates(None, SimpleNamespace(size_job=size_job))
        tasks = [
            asyncio.create_task(estimates.size_job(SizingRequest(name, Cluster(())), name[:3]))
            for name in (b"bob1", b"bob2", b"ada1")
        ]
        for _ in range(10 * len(tasks)):
            await asyncio.sleep(0)
        return started

    assert asyncio.run(list_started_sizings()) == [b"bob1", b"ada1"]


def test_a_message_that_is_too_large_fails_only_its_job(controller):
    client = controller.client
    job_id, other_id = (client.submit_job(build_job()) for _ in range(2))
    message = messages.StartWorker(
        job_id=job_id,
        generation=1,
        job=b"",
        plan=bytes(64 << 20),
        node_index=0,
        step=0,
        source=None,
        holders={},
    )
    controller.call_in_loop(lambda active: active.send([], message))
    wait_until(lambda: client.get_status(job_id).state == "failed", 60)
    assert "exceeds the limit" in client.get_status(job_id).reason
    assert not client.get_status(other_id).is_final


def test_reasons_and_pins_keep_a_record_small():
    checkpoint = build_retain(1, StateKey(1, 1)).confirmed
    metrics = replace(checkpoint.row.metrics, validation_losses=(0.1,) * 1000)
    metrics = replace(metrics, statistics=(("weight_norm/layers", (0.1,) * 2048),))
    checkpoint = replace(checkpoint, row=replace(checkpoint.row, metrics=metrics))
    stored = StoredCheckpoint(checkpoint, "placement")
    environment = SimpleNamespace(get_unix_time=lambda: 1.0)
    writer = RecordWriter(environment, build_creation().record, {}, is_new=False)
    pins = tuple(Pin(f"pin{index}", stored) for index in range(100))
    for _ in range(2):
        sequence = writer.desired.sequence
        writer.update(latest=stored, pins=pins, reason=f"cannot read {'x' * 2_000_000}: cause")
    assert writer.desired.sequence == sequence
    assert len(msgspec.msgpack.encode(writer.desired)) < 64 << 10
    assert writer.desired.latest == stored
    assert writer.desired.reason.endswith("x: cause")


def test_jobs_pause_near_the_quota_of_the_metadata(tmp_path, monkeypatch):
    def get_pause_reason():
        return controller.controller.active.coordinator.membership.pause_reason

    monkeypatch.setattr(maintenance, "SPACE_CHECK_SECONDS", 0.01)
    with ThreadedController(tmp_path) as controller:
        controller.store.read_used_fraction = lambda: 0.91
        assert "90% of its quota" in wait_until(get_pause_reason)
        controller.store.read_used_fraction = lambda: 0.84
        wait_until(lambda: get_pause_reason() is None)


def test_a_job_commits_nothing_while_the_metadata_is_full_and_then_continues():
    world = World(seed=1, node_count=3)
    job_id = start_job(world)
    world.coordinator.membership.pause_reason = "full"
    step = world.wait_for_status(job_id, "paused").step
    world.queue.run_for(30)
    status = world.wait_for_status(job_id, "paused")
    assert (status.step, status.reason) == (step, "full")
    world.coordinator.membership.pause_reason = None
    finish_job(world, job_id)
