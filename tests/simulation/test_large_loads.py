"""One user's large job, or many waiting ones, delay neither the nodes nor the other jobs."""

import random

import msgspec
from msgspec.structs import replace

from soapstone.controller.commands import job_commands
from soapstone.controller.job import run
from soapstone.protocol import messages
from soapstone.protocol.job_transfer import PIECE_BYTES
from soapstone.spec.job import Checkpoint, InputFile, Resources, TokenFile
from soapstone.storage.record_file import RecordFile
from tests.support.simulation.agent import Agent
from tests.support.simulation.controller import SimulatedController
from tests.support.simulation.jobs import finish_job, hold_job, start_job
from tests.support.simulation.shared_cluster import submit_job
from tests.support.simulation.training import build_job
from tests.support.simulation.world import World


def test_a_large_job_reaches_each_node_once_in_small_messages(monkeypatch):
    received = []
    receive = Agent.receive
    compress_value = run.compress_value

    def record_message(agent, session, message):
        received.append((type(message), len(msgspec.msgpack.encode(message))))
        receive(agent, session, message)

    def compress_small_value(value):
        assert len(msgspec.msgpack.encode(value)) < PIECE_BYTES
        return compress_value(value)

    monkeypatch.setattr(Agent, "receive", record_message)
    monkeypatch.setattr(run, "compress_value", compress_small_value)
    generator = random.Random(0)
    paths = [f"/{generator.randbytes(150).hex()}" for _ in range(2000)]
    files = tuple(TokenFile(InputFile(path, 200, "0"), "uint16", 0, 100) for path in paths)
    world = World(seed=1)
    job_id = start_job(world, data=replace(build_job().data, files=files), skip_steps=(9,))
    machine = world.coordinator.jobs[job_id]
    assert all(agent.worker._job == machine.job for agent in world.agents.values())
    world.agents["node0"].worker.fail("crash")
    assert world.wait_for_status(job_id, "finished").recovery_count == 1
    assert max(size for _, size in received) < 2 * PIECE_BYTES
    blob_bytes = len(machine.writer.blobs[machine.record.specification_id])
    sent_bytes = sum(size for kind, size in received if kind is messages.SpecificationPiece)
    assert 2 * PIECE_BYTES < blob_bytes < sent_bytes / len(world.agents) < 1.01 * blob_bytes


def test_a_failover_with_many_paused_jobs_avoids_no_node():
    world = World(seed=1, node_count=3)
    for index in range(30):
        job_id = submit_job(world, "a", str(index))
        world.wait_for_status(job_id, "running", 1)
        hold_job(world, job_id)
    job_id = submit_job(world, "a", "running", 40, resources=Resources(min_nodes=3))
    step = world.wait_for_status(job_id, "running", 2).step
    for agent in world.agents.values():
        agent.fence_seconds = world.timeouts.silence_seconds / 10
    world.controllers[-1].kill()
    world.take_over()
    world.wait_for_status(job_id, "running", step + 3, seconds=6)
    assert finish_job(world, job_id).recovery_count == 0
    assert "node_avoided" not in {e.kind for e in world.coordinator.membership.events.pending}


def test_the_listing_has_what_doctor_and_export_need_of_each_job():
    world = World(seed=1)
    weights = tuple(InputFile(url, 1, "0") for url in ("/a/1", "/a/2", "/b/1", "s3://c/1"))
    model = replace(build_job().model, weights=weights)
    job_id = start_job(world, model=model, checkpoint=Checkpoint(backup_url="url"))
    assert world.get_status(job_id).backup_url == "url"
    assert finish_job(world, job_id).initial_weight_directories == ("/a", "/b")


def test_the_stores_can_record_a_step_of_the_deepest_model(tmp_path):
    world = World(seed=1, node_count=2)
    statistics = tuple((name, (0.1,) * 2048) for name in ("gradients", "weights", "loads"))
    for agent in world.agents.values():

        def send_message(message, send=agent.send):
            if isinstance(message, messages.StepStored):
                message = replace(message, metrics=replace(message.metrics, statistics=statistics))
            send(message)

        agent.send = send_message
    job_id = submit_job(world, "a", last_step=3)
    assert finish_job(world, job_id).latest.metrics.statistics == statistics
    record = world.agents["node0"].store.disk.records[job_id]
    RecordFile(tmp_path / "record").write_record(record)
    assert RecordFile(tmp_path / "record").read_record().confirmed.key.step == 3


def test_the_search_of_a_job_that_stops_is_cancelled(monkeypatch):
    cancelled_ids = []
    monkeypatch.setattr(SimulatedController, "cancel_plans", lambda _, i: cancelled_ids.append(i))
    world = World(seed=1)
    world.plan_seconds = 20.0
    job_id = submit_job(world, "a", last_step=3)
    world.wait_for_status(job_id, "starting")
    world.run_command(job_commands.cancel_job, job_id)
    assert cancelled_ids == [job_id]
    world.run_command(job_commands.resume_job, job_id)
    finish_job(world, job_id)


def test_a_new_job_that_keeps_failing_is_urgent_only_once():
    world = World(seed=1, node_count=2)
    job_id = submit_job(world, "heavy", "long", 100_000, resources=Resources(min_nodes=2))
    world.wait_for_status(job_id, "running", 20)
    world.step_errors[1] = "data_unavailable"
    submit_job(world, "light", "broken", resources=Resources(max_nodes=1))
    world.queue.run_for(30)
    events = world.coordinator.membership.events.pending
    assert sum(event.kind == "preempted" for event in events) in (1, 2)
