"""The stored event log, its route, the client and the `events` command."""

import asyncio
import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from soapstone.controller.events import index
from soapstone.controller.events.log import EVENT_PREFIX, EventLog
from tests.support.commands import BackgroundCommand, get_refusal, run_command, wait_until
from tests.support.controllers import TOKEN
from tests.support.metadata_writes import build_sweep_job
from tests.support.simulation.training import build_job
from tests.support.threaded_controller import ThreadedController
from tests.support.witnessed_cluster import WitnessedCluster

pytestmark = pytest.mark.process


def record_faults(controller, numbers):
    """Record one event for each of `numbers`, on the node of its last digit."""

    def record_events(active):
        for number in numbers:
            events = active.coordinator.membership.events
            events.record_event("fault", str(number), [f"node{number % 10}"])

    controller.call_in_loop(record_events)


def list_faults(controller, **query):
    return [
        int(event.message) for event in controller.client.list_events(only_problems=True, **query)
    ]


def test_the_newest_events_outlast_controllers_in_bounded_space(tmp_path, monkeypatch):
    monkeypatch.setattr(index, "MAX_EVENT_COUNT", 2500)
    for start in range(0, 6000, 1500):
        with ThreadedController(tmp_path) as controller:
            record_faults(controller, range(start, start + 1500))
            assert list_faults(controller, limit=1) == [start + 1499]
    with ThreadedController(tmp_path) as controller:
        numbers = list_faults(controller, limit=None)
        assert numbers == list(range(numbers[0], 6000))
        assert 2490 < len(numbers) <= 2600
        assert len(controller.store.read_prefixes([EVENT_PREFIX])) == 26
        assert list_faults(controller, node="node3", limit=3) == [5973, 5983, 5993]
        assert list_faults(controller, limit=2000) == numbers[-2000:]
        first = controller.client.list_events(only_problems=True, after=0, limit=1)[0]
        assert list_faults(controller, after=first.number, limit=None) == numbers[1:]
        assert list_faults(controller, after=first.number, limit=1001) == numbers[1:1002]
        for query in ("limit=1001", "after=x", "job=job-1"):
            assert controller.send_request("GET", f"/events?{query}")[0] == 400


def test_an_event_is_shown_only_once_it_is_stored(tmp_path):
    with ThreadedController(tmp_path) as controller, ThreadPoolExecutor() as executor:
        controller.client.list_events()
        controller.store.blocked_prefix = EVENT_PREFIX
        record_faults(controller, [7])
        assert controller.send_request("GET", "/events")[0] == 503
        listing = executor.submit(list_faults, controller)
        controller.store.unblock_writes()
        assert listing.result() == [7]


def test_losses_are_shown_while_too_few_witnesses_remain(tmp_path):
    with WitnessedCluster(tmp_path) as cluster:
        names = list(cluster.nodes)
        cluster.wait_for_witnesses(names)
        cluster.client.set_draining(names[:1], True)
        cluster.client.set_draining(names[:1], False)
        cluster.wait_for_witnesses(names)
        cluster.disconnect_nodes(names[1:])
        cluster.wait_for_problem()
        for name in names[1:]:
            wait_until(lambda name=name: cluster.client.list_events(None, name, True))
        kinds = [event.kind for event in cluster.client.list_events(node=names[0])]
        assert kinds == ["node_joined", "node_drained", "node_undrained"]


def test_the_command_filters_follows_and_refuses_unknown_names(tmp_path):
    with ThreadedController(tmp_path) as controller:
        environment = {"SOAPSTONE_ADDRESS": controller.address, "SOAPSTONE_TOKEN": TOKEN}
        job_id = controller.client.submit_job(build_job(name="a\x1b[2J"))
        record_faults(controller, range(20))
        result = run_command("events", "--node", "node3", "--limit", 1, environment=environment)
        _, row = result.stdout.splitlines()
        assert row.split()[2:] == ["fault", "node3", "13"]
        assert "older events" in result.stderr
        assert "no node" in get_refusal("events", "--node", "node10", environment=environment)
        assert "no job" in get_refusal("events", "job-unknown", environment=environment)
        arguments = (tmp_path / "follow.log", "events", job_id, "--follow")
        with BackgroundCommand(*arguments, environment=environment) as follower:
            follower.wait_until(lambda: "paused" in follower.read_log())
            controller.client.cancel_job(job_id)
            follower.wait_for_exit()
        kinds = ["submitted", "paused", "cancelled"]  # The cluster has no node.
        rows = [line.split()[2:5] for line in follower.read_log().splitlines()[1:]]
        assert rows == [[kind, job_id, r"a\x1b[2J"] for kind in kinds]
        controller.client.delete_job(job_id)
        lines = run_command("events", job_id, "--json", environment=environment).stdout.splitlines()
        assert [json.loads(line)["kind"] for line in lines] == [*kinds, "deleted"]


def test_a_new_term_continues_a_recovery_from_the_stored_events(tmp_path):
    def record_fault(active):
        active.coordinator.jobs[job_id].context.record_event("fault", "a worker crashed")
        active.event_log.take_pending_events()
        return active.event_log.index.last_number

    with ThreadedController(tmp_path) as controller:
        job_id = controller.client.submit_job(build_sweep_job(0))
        number = controller.call_in_loop(record_fault)
        wait_until(lambda: controller.controller.active.event_log.stored_number >= number)
    with ThreadedController(tmp_path) as controller:
        recorder = controller.controller.active.coordinator.membership.events
        wait_until(lambda: job_id in recorder.interrupted_at)
        assert list(recorder.interrupted_at) == [job_id]


def test_the_events_of_stored_changes_outlast_a_crash(tmp_path, monkeypatch):
    async def wait_forever(_):
        await asyncio.Event().wait()

    with ThreadedController(tmp_path) as controller, monkeypatch.context() as patch:
        client = controller.client
        job_ids = [client.submit_job(build_sweep_job(seed)) for seed in range(2)]
        client.list_events()
        patch.setattr(EventLog, "_write_blocks", wait_forever)
        client.pause_job(job_ids[0])
        client.resume_job(job_ids[0])
        client.cancel_job(job_ids[1])
        client.delete_job(job_ids[1])
    for _ in range(2):
        with ThreadedController(tmp_path) as controller:
            events = controller.client.list_events()
            assert [[item.kind for item in events if item.job_id == key] for key in job_ids] == [
                ["submitted", "paused", "resumed"],
                ["submitted", "cancelled", "deleted"],
            ]
